package keel.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;

/** Imports a ZIP archive of the files of one document, such as a DITA map with its topics. */
final class SourceArchive {
  private static final int MAX_ENTRY_COUNT = 100_000;
  private static final int MAX_CANDIDATE_COUNT = 200;

  /** The names that a main file may have, in order of preference. */
  private static final List<String> MAIN_FILE_PATTERNS =
      List.of(".*\\.(ditamap|bookmap)", "PM[CE]-.*\\.xml", ".*\\.(xml|dita|docbook|dbk|jsonl)");

  private static final String LITERAL = "(?:\"[^\"]*+\"|'[^']*+')";

  /**
   * Matches a comment, a processing instruction or an entity declaration. Group 1 is the quoted
   * system identifier of an external entity.
   */
  private static final Pattern DECLARATION =
      Pattern.compile(
          "(?s)<!--.*?(?:-->|\\z)|<\\?.*?(?:\\?>|\\z)|<!ENTITY\\s++(?:%\\s++)?\\S++\\s++"
              + "(?:(?:SYSTEM|PUBLIC\\s++%1$s)\\s++(%1$s)|%1$s)".formatted(LITERAL));

  private SourceArchive() {}

  static ImportedManual importArchive(Path archive, ImportOptions options) throws IOException {
    try (TemporaryDirectory directory = new TemporaryDirectory(archive + "/")) {
      List<Path> files = extractFiles(archive, directory.path);
      Path mainFile = selectMainFile(archive, files);
      ImportedManual manual = directory.importFile(mainFile, options);
      List<String> warnings = new ArrayList<>(manual.warnings());
      if (files.size() > 1) {
        warnings.addFirst(
            "%s: only %s and the files that it refers to are imported"
                .formatted(archive, getName(mainFile)));
      }
      return new ImportedManual(
          manual.root(), manual.deletedIndexes(), manual.pictures(), warnings);
    }
  }

  private static List<Path> extractFiles(Path archive, Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    long remainingBytes = ImportOptions.MAX_EXPANDED_BYTES;
    byte[] buffer = new byte[1 << 16];
    try (ZipFile index = new ZipFile(archive.toFile())) {
      if (index.size() > MAX_ENTRY_COUNT) {
        throw createSizeError(archive);
      }
      for (ZipEntry entry : Collections.list(index.entries())) {
        Path file = directory.resolve(entry.getName().replace('\\', '/')).normalize();
        if (!file.startsWith(directory)) {
          throw new ZipException("the entry " + entry.getName() + " is outside the archive");
        }
        if (entry.getName().matches("(?s).*[/\\\\]|__MACOSX/.*")) {
          continue;
        }
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        try (CheckedInputStream input =
                new CheckedInputStream(index.getInputStream(entry), new CRC32());
            OutputStream output = Files.newOutputStream(file)) {
          for (int count; (count = input.read(buffer)) >= 0; ) {
            remainingBytes -= count;
            if (remainingBytes < 0) {
              throw createSizeError(archive);
            }
            output.write(buffer, 0, count);
          }
          if (input.getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException(entry.getName() + " does not match its checksum");
          }
        }
        // macOS stores the metadata of NAME as ._NAME, which must not compete for the main file.
        if (!getName(file).startsWith("._")) {
          files.add(file);
        }
      }
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw new ImportException(
          "%s: the ZIP archive is damaged, encrypted or has file names that are not UTF-8 (%s)"
              .formatted(archive, e.getMessage()));
    }
    return files;
  }

  private static ImportException createSizeError(Path archive) {
    return new ImportException(
        "%s: the archive expands to more than %d bytes or %d files; unpack it, and import its main file with `keel import`"
            .formatted(archive, ImportOptions.MAX_EXPANDED_BYTES, MAX_ENTRY_COUNT));
  }

  /** Returns the only outermost map, publication or other XML file that no other one names. */
  private static Path selectMainFile(Path archive, List<Path> files) throws IOException {
    for (String pattern : MAIN_FILE_PATTERNS) {
      List<Path> matches =
          files.stream().filter(file -> getName(file).matches("(?is)" + pattern)).toList();
      int depth = matches.stream().mapToInt(Path::getNameCount).min().orElse(0);
      List<Path> candidates =
          matches.stream().filter(file -> file.getNameCount() == depth).toList();
      List<Path> roots = new ArrayList<>(candidates);
      if (candidates.size() > 1 && candidates.size() <= MAX_CANDIDATE_COUNT) {
        for (Path candidate : candidates) {
          String content = Files.readString(candidate, ISO_8859_1);
          roots.removeIf(other -> !other.equals(candidate) && namesFile(content, other));
        }
        if (roots.size() > 1) {
          for (Path file : files) {
            if (getName(file).matches("(?is).*\\.ent")) {
              String systemIds = extractSystemIds(Files.readString(file, ISO_8859_1));
              roots.removeIf(other -> namesFile(systemIds, other));
            }
          }
        }
      }
      if (roots.size() == 1) {
        return roots.getFirst();
      } else if (!candidates.isEmpty()) {
        throw new ImportException(
            "%s: the archive has several main files, such as %s; unpack it, and import one with `keel import`"
                .formatted(
                    archive,
                    String.join(
                        " and ",
                        (roots.isEmpty() ? candidates : roots)
                            .stream().map(SourceArchive::getName).sorted().limit(2).toList())));
      }
    }
    throw new ImportException(archive + ": the archive has no XML or JSON Lines file");
  }

  private static String extractSystemIds(String declarations) {
    return DECLARATION
        .matcher(declarations)
        .results()
        .map(match -> match.group(1))
        .filter(Objects::nonNull)
        .collect(Collectors.joining(" "));
  }

  private static boolean namesFile(String content, Path file) {
    String name = new String(getName(file).getBytes(UTF_8), ISO_8859_1);
    return content.contains('"' + name)
        || content.contains('\'' + name)
        || content.contains("./" + name);
  }

  private static String getName(Path file) {
    return String.valueOf(file.getFileName());
  }
}
