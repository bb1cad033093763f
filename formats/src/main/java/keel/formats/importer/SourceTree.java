package keel.formats.importer;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import keel.formats.xml.DitaReferences;
import org.jspecify.annotations.Nullable;

/**
 * The only access of one import to files. It confines them to one directory, symbolic links
 * included, and bounds the content that entities and includes can generate from them.
 */
final class SourceTree {
  /** The content may have this size, in characters, plus {@link #MAX_EXPANSION} per source byte. */
  private static final long BASE_CONTENT_SIZE = 32_000_000;

  private static final int MAX_EXPANSION = 20;

  /** What opening a file counts as, so that including an empty file is bounded too. */
  private static final int OPEN_COST = 1000;

  /** A reference that is not followed. The message completes the phrase "the file X". */
  static final class UnavailableException extends IOException {
    final boolean isOutside;

    UnavailableException(String reason, boolean isOutside) {
      super(reason);
      this.isOutside = isOutside;
    }
  }

  /** The content exceeds a limit; the caller adds the location. */
  static final class LimitException extends IOException {
    LimitException(String message) {
      super(message);
    }
  }

  private final Path rootDirectory;
  private final LongConsumer progressListener;
  private final Set<Path> openedFiles = new HashSet<>();
  private final Set<String> missingFileMessages = new LinkedHashSet<>();
  private final Set<String> skippedFileMessages = new LinkedHashSet<>();
  private long sourceByteCount;
  private long contentSize;

  SourceTree(Path rootDirectory, LongConsumer progressListener) throws IOException {
    this.rootDirectory = rootDirectory.toRealPath();
    this.progressListener = progressListener;
  }

  /** Returns the real path of the regular file that {@code reference} names in {@code baseFile}. */
  Path resolveFile(Path baseFile, String reference) throws IOException {
    Path file;
    try {
      if (reference.startsWith("file:///") || reference.matches("file:/[^/].*")) {
        file = Path.of(URI.create(reference.replace(" ", "%20")));
      } else if (DitaReferences.isAbsolute(DitaReferences.getPath(reference))) {
        throw new UnavailableException("is a URL, and an import never uses the network", true);
      } else {
        file = baseFile.resolveSibling(DitaReferences.getPath(reference).replace('\\', '/'));
      }
    } catch (InvalidPathException e) {
      throw new UnavailableException("is not a valid path: " + e.getReason(), false);
    } catch (IllegalArgumentException e) {
      throw new UnavailableException("is not a valid URI", false);
    }
    file = file.normalize();
    checkInside(file);
    if (!Files.exists(file)) {
      file = findEquivalentPath(file);
    }
    if (!Files.isRegularFile(file)) {
      throw new UnavailableException(
          Files.exists(file) ? "is not a regular file" : "does not exist", false);
    }
    file = file.toRealPath();
    checkInside(file);
    return file;
  }

  /**
   * Returns {@code file} in the Unicode normalization form in which it exists, or else unchanged.
   * macOS may store "ä" decomposed, and finds a file by either form.
   */
  private Path findEquivalentPath(Path file) {
    for (Normalizer.Form form : List.of(Normalizer.Form.NFD, Normalizer.Form.NFC)) {
      try {
        Path candidate = rootDirectory.resolve(Normalizer.normalize(getRelativePath(file), form));
        if (Files.exists(candidate)) {
          return candidate;
        }
      } catch (InvalidPathException ignored) {
        // The file system's encoding has no such name.
      }
    }
    return file;
  }

  /** Returns a tree for reading files that may not become part of the import. */
  SourceTree createProbe() throws IOException {
    return new SourceTree(rootDirectory, _ -> {});
  }

  /**
   * Returns the regular files of the tree down to {@code depth} levels below {@code directory},
   * sorted.
   */
  List<Path> listFiles(Path directory, int depth) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.sorted().filter(Files::isReadable).toList()) {
        if (depth > 1 && Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          files.addAll(listFiles(entry, depth - 1));
        } else if (Files.isRegularFile(entry) && entry.toRealPath().startsWith(rootDirectory)) {
          files.add(entry);
        }
      }
    }
    return files;
  }

  /** Records that a file is missing, so that the import can go on and find the others. */
  void addMissingFile(ImportException error) {
    missingFileMessages.add(String.valueOf(error.getMessage()));
  }

  /** Records that a file has a format that is not read. That does not fail the import. */
  void addSkippedFile(ImportException warning) {
    skippedFileMessages.add(String.valueOf(warning.getMessage()));
  }

  List<String> listSkippedFiles() {
    return List.copyOf(skippedFileMessages);
  }

  /**
   * Passes the missing files to {@code listener} or, if that is null, throws one error with all.
   */
  void reportMissingFiles(@Nullable Consumer<String> listener) throws ImportException {
    if (listener != null) {
      missingFileMessages.forEach(listener);
    } else if (!missingFileMessages.isEmpty()) {
      throw new ImportException(
          String.join("\n", missingFileMessages)
              + "\nNothing was imported. Supply what is listed, or add --allow-missing to import the rest;"
              + " the manual then marks each gap.");
    }
  }

  /** Returns the path of {@code file} within the tree, with forward slashes. */
  String getRelativePath(Path file) {
    return formatRelativePath(rootDirectory, file);
  }

  static String formatRelativePath(Path directory, Path file) {
    return directory.relativize(file).toString().replace(file.getFileSystem().getSeparator(), "/");
  }

  InputStream openFile(Path file) throws IOException {
    addContent(OPEN_COST);
    InputStream input = Files.newInputStream(file);
    return openedFiles.contains(file)
        ? input
        : countBytes(file, new ProgressInput(input, progressListener));
  }

  /** Counts the bytes of {@code input}, the first reading of {@code file}, as source. */
  InputStream countBytes(Path file, InputStream input) {
    openedFiles.add(file);
    return new ProgressInput(input, byteCount -> sourceByteCount += byteCount);
  }

  void addContent(int characterCount) throws LimitException {
    contentSize += characterCount;
    long limit = BASE_CONTENT_SIZE + MAX_EXPANSION * sourceByteCount;
    if (contentSize > limit) {
      throw new LimitException(
          "entities and includes expand %d source bytes to more than the limit of %d characters"
              .formatted(sourceByteCount, limit));
    }
  }

  private void checkInside(Path file) throws UnavailableException {
    if (!file.startsWith(rootDirectory)) {
      throw new UnavailableException(
          "is outside the source tree " + rootDirectory + "; --source-root names a larger tree",
          true);
    }
  }
}
