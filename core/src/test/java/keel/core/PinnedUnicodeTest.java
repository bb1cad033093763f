package keel.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnJre;

/** Peers on different JDKs compute the same merge. */
class PinnedUnicodeTest {
  /** These answer one peer's query, plan its local edit, or format its error messages. */
  private static final Pattern LOCAL_CLASS =
      Pattern.compile("keel/core/(search/|history/|replace/|edit/context/Arguments\\.)");

  /** The flags of a pattern are not in the constant pool, so they must be written inline. */
  private static final Pattern FORBIDDEN_MEMBER =
      Pattern.compile(
          """
          (?x) java/text/ | java/lang/Character\\$
          | java/lang/Character\\.(?!is\\w*(Surrogate|CodePoint))(is|get|digit|codePointOf|to\\w+Case)
          | java/lang/String\\.(isBlank|strip|\\w+Case|regionMatches\\(Z|CASE_INSENSITIVE_ORDER)
          | java/util/regex/Pattern\\.compile\\(Ljava/lang/String;I
          """);

  private static final Pattern FORBIDDEN_REGEX = Pattern.compile("\\\\[pPbBXN]|\\(\\?[idmsx]*[uU]");

  @Test
  void mergeCodeReadsNoUnicodeTableOfTheJdk() throws IOException, URISyntaxException {
    Path directory = findClassDirectory(PinnedUnicode.class);
    List<String> uses = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        String name = directory.relativize(file).toString().replace('\\', '/');
        if (name.endsWith(".class") && !LOCAL_CLASS.matcher(name).lookingAt()) {
          listForbiddenUses(file).forEach(use -> uses.add(name + ": " + use));
        }
      }
    }
    assertThat(uses).as("uses of the JDK's Unicode tables; call PinnedUnicode instead").isEmpty();
  }

  @Test
  void scanFindsMethodReferencesAndRegexes() throws IOException, URISyntaxException {
    Path file =
        findClassDirectory(PinnedUnicode.class).resolve("keel/core/replace/NumberTokens.class");

    assertThat(listForbiddenUses(file))
        .contains("java/lang/Character.isLetter(I)Z")
        .anyMatch(use -> use.contains("\\p{N}"));
  }

  /** Release 0.3.0 ran on this JDK, whose tables its stored releases depend on. */
  @Test
  @EnabledOnJre(versions = 25)
  void classificationEqualsThatOfJdk25() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_VALUE)
                .filter(
                    unit -> {
                      String text = (char) unit + "x" + (char) unit;
                      return PinnedUnicode.isLetter(unit) != Character.isLetter(unit)
                          || PinnedUnicode.isLetterOrDigit(unit) != Character.isLetterOrDigit(unit)
                          || PinnedUnicode.isBlank(text.substring(2))
                              != Character.isWhitespace(unit)
                          || !PinnedUnicode.stripWhiteSpace(text).equals(text.strip());
                    }))
        .isEmpty();
  }

  private static Path findClassDirectory(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  private static List<String> listForbiddenUses(Path classFile) throws IOException {
    List<String> uses = new ArrayList<>();
    for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
      if (entry instanceof MemberRefEntry member) {
        String signature =
            member.owner().asInternalName()
                + "."
                + member.name().stringValue()
                + member.type().stringValue();
        if (FORBIDDEN_MEMBER.matcher(signature).lookingAt()) {
          uses.add(signature);
        }
      } else if (entry instanceof StringEntry string
          && FORBIDDEN_REGEX.matcher(string.stringValue()).find()) {
        uses.add(string.stringValue());
      }
    }
    return uses;
  }
}
