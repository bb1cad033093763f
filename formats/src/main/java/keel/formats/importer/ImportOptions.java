package keel.formats.importer;

import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How an import treats the files that its source refers to.
 *
 * @param sourceRoot holds every file that may be read; null for the source's own directory
 * @param progressListener receives the number of bytes in each block that is read
 * @param missingFileListener receives a message for each missing file; if null, they fail the
 *     import
 * @param trackedChanges if null, a tracked change fails the import
 */
public record ImportOptions(
    @Nullable Path sourceRoot,
    LongConsumer progressListener,
    @Nullable Consumer<String> missingFileListener,
    @Nullable TrackedChanges trackedChanges) {
  /** The limit for the content of a Word file or a ZIP archive, whose nodes take far more heap. */
  public static final long MAX_EXPANDED_BYTES =
      Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 16);

  public static final ImportOptions DEFAULT = new ImportOptions(null, _ -> {}, null);

  public ImportOptions(
      @Nullable Path sourceRoot,
      LongConsumer progressListener,
      @Nullable Consumer<String> missingFileListener) {
    this(sourceRoot, progressListener, missingFileListener, null);
  }
}
