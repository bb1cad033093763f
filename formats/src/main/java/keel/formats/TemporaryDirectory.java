package keel.formats;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.ImportedPictures;
import keel.formats.importer.PendingChangesException;
import keel.formats.importer.PictureImporter;

/** Holds the intermediate files of one import or export, and keeps its own path out of messages. */
final class TemporaryDirectory implements Closeable {
  final Path path;
  private final String displayPrefix;

  /** {@code displayPrefix} stands for the directory in messages. */
  TemporaryDirectory(String displayPrefix) throws IOException {
    this.displayPrefix = displayPrefix;
    path = Files.createTempDirectory("keel-formats-").toRealPath();
  }

  /** Returns a manual whose pictures are in memory, so that it outlives the directory. */
  ImportedManual importFile(Path file, ImportOptions options) throws IOException {
    Consumer<String> listener = options.missingFileListener();
    ImportedManual manual;
    try {
      manual =
          PictureImporter.isPictureFile(file)
              ? PictureImporter.importPicture(file)
              : Formats.importFile(
                  file,
                  new ImportOptions(
                      path,
                      options.progressListener(),
                      listener == null ? null : message -> listener.accept(formatMessage(message)),
                      options.trackedChanges()));
    } catch (PendingChangesException e) {
      throw new PendingChangesException(formatMessage(String.valueOf(e.getMessage())));
    } catch (ImportException e) {
      throw new ImportException(formatMessage(String.valueOf(e.getMessage())));
    }
    ImportedPictures pictures = new ImportedPictures();
    manual.pictures().forEachBlob(pictures::addEmbeddedBlob);
    manual
        .pictures()
        .listWarnings()
        .forEach(message -> pictures.addWarning(formatMessage(message)));
    return new ImportedManual(
        manual.root(),
        manual.deletedIndexes(),
        pictures,
        manual.warnings().stream().map(this::formatMessage).toList());
  }

  private String formatMessage(String message) {
    return message
        .replace(path + File.separator, displayPrefix)
        .replace(path.toString(), "the imported files");
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
