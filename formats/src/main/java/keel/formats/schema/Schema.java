package keel.formats.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.xml.Resources;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * The element types of one DocBook version or of DITA 1.2, each compiled on first use. Thread-safe.
 *
 * <p>A line of a schema file is a name, a tab and a definition. The name {@code %N;} defines text
 * that other lines include. An element's definition is its content model, a tab, and its attributes
 * as {@code name=TYPE}, followed by {@code !} if required.
 */
public final class Schema {
  private static final Pattern MACRO = Pattern.compile("%[0-9]+;");
  private static final Map<Vocabulary, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private final Vocabulary vocabulary;
  private final @Nullable ElementType foreignType;
  private final Map<String, String> definitions = new HashMap<>();
  private final Map<String, ElementType> types = new ConcurrentHashMap<>();

  private Schema(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
    Resources.readText(Schema.class, vocabulary.getPublicName() + ".schema")
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.split("\t", 2))
        .forEach(fields -> definitions.put(fields[0], fields[1]));
    if (vocabulary == Vocabulary.DOCBOOK5) {
      // The DTD lacks meta, of DocBook 5.2, and cannot express that info admits other namespaces.
      // Without them, an info that has either would not be checked after an edit.
      definitions.put("meta", definitions.get("phrase") + " name=CDATA! content=CDATA");
      definitions.computeIfPresent(
          "info", (_, info) -> "(" + info.replace("\t", "|meta|#foreign)*\t"));
      foreignType = new ElementType(vocabulary, "", "(#text|#foreign)*", "");
    } else {
      foreignType = null;
    }
  }

  public static boolean hasSchema(Vocabulary vocabulary) {
    return vocabulary.isDocBook() || vocabulary == Vocabulary.DITA;
  }

  public static Schema getSchema(Vocabulary vocabulary) {
    Schema schema = SCHEMAS.get(vocabulary);
    return schema != null ? schema : SCHEMAS.computeIfAbsent(vocabulary, Schema::new);
  }

  /** As {@link #findType}, and also knows the content of an element of another namespace. */
  public @Nullable ElementType findContentType(String name) {
    return name.indexOf(':') > 0 ? foreignType : findType(name);
  }

  /** Returns null if this version has no element {@code name}. */
  public @Nullable ElementType findType(String name) {
    ElementType type = types.get(name);
    if (type != null || name.startsWith("%") || !definitions.containsKey(name)) {
      return type;
    }
    String[] fields =
        MACRO
            .matcher(definitions.get(name))
            .replaceAll(macro -> Matcher.quoteReplacement(definitions.get(macro.group())))
            .split("\t", -1);
    return types.computeIfAbsent(
        name, _ -> new ElementType(vocabulary, name, fields[0], fields[1]));
  }
}
