package keel.storage.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.core.codec.TokenDictionary;
import keel.storage.CheckpointSource;
import keel.storage.Manifest;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.file.Failures;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.task.Tasks;
import keel.storage.transfer.RecentHistory;
import keel.storage.transfer.RecordChunks;
import keel.storage.transfer.TransferImage;
import org.jspecify.annotations.Nullable;

/**
 * Opens checkpoints for other peers, and keeps the latest few for transfers that resume. Used on
 * the owner thread.
 */
final class CheckpointServer {
  /** Bounds the disk space of the superseded tables that the images keep mapped. */
  private static final int MAX_IMAGE_COUNT = 4;

  private static final long IMAGE_LIFETIME_MILLIS = 600_000;

  /** A joiner gets at most this much of the log as a catch-up after its checkpoint. */
  private static final long MAX_OMITTED_BYTES = 16 << 20;

  private record OpenedImage(TransferImage image, long openedMillis) {}

  /** The dictionary of the oldest live table, which changes only in a merge of all tables. */
  private record SampledTable(RecordTable table, CompletableFuture<TokenDictionary> dictionary) {}

  private final StorageEnvironment environment;
  private final Manifest manifest;
  private final Checkpointer checkpointer;
  private final List<OpenedImage> images = new ArrayList<>();
  private @Nullable SampledTable sampledTable;

  CheckpointServer(StorageEnvironment environment, Manifest manifest, Checkpointer checkpointer) {
    this.environment = environment;
    this.manifest = manifest;
    this.checkpointer = checkpointer;
  }

  /** Implements {@link Replica#openCheckpointSource}. */
  CompletableFuture<CheckpointSource> openJoinSource(long resumedId) {
    return findImage(resumedId).orElseGet(this::openImage);
  }

  private CompletableFuture<CheckpointSource> openImage() {
    if (checkpointer.isLongMergeRunning() && canOmitLog()) {
      // The merge may end before the sampling does.
      RecentHistory history = checkpointer.createRecentHistory();
      return getDictionary().thenApply(dictionary -> createImage(history, dictionary));
    }
    return checkpointer.enqueueJob(
        () -> {
          var _ = getDictionary(); // Sampling and the checkpoint run on two workers.
          return writeCheckpoint()
              .thenCompose(_ -> getDictionary())
              .thenApply(dictionary -> createImage(checkpointer.createRecentHistory(), dictionary));
        });
  }

  private boolean canOmitLog() {
    return checkpointer.getLogBytes() <= MAX_OMITTED_BYTES;
  }

  private CompletableFuture<Void> writeCheckpoint() {
    // On a full disk, the joiner gets the previous checkpoint and then catches up.
    return checkpointer
        .writeShortCheckpoint()
        .exceptionallyCompose(
            failure ->
                Failures.translate(failure).getCode() == StorageException.Code.DISK_FULL
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  private TableStore getStore() {
    return checkpointer.getCheckpoint().store();
  }

  private Optional<CompletableFuture<CheckpointSource>> findImage(long id) {
    return images.stream()
        .map(OpenedImage::image)
        .filter(image -> image.getId() == id)
        .findFirst()
        .map(image -> CompletableFuture.completedFuture(keepImage(image)));
  }

  void expireImages() {
    long nowMillis = environment.clock().millis();
    images.removeIf(opened -> Math.abs(nowMillis - opened.openedMillis()) > IMAGE_LIFETIME_MILLIS);
    if (images.isEmpty() && sampledTable != null && sampledTable.dictionary().isDone()) {
      sampledTable = null;
    }
  }

  private CompletableFuture<TokenDictionary> getDictionary() {
    List<RecordTable> tables = getStore().liveTables();
    if (tables.isEmpty()) {
      return CompletableFuture.completedFuture(TokenDictionary.fromSample(new byte[0], 1));
    }
    RecordTable table = tables.getLast();
    if (sampledTable == null
        || !sampledTable.table().equals(table)
        || sampledTable.dictionary().isCompletedExceptionally()) {
      sampledTable =
          new SampledTable(
              table, Tasks.callOnWorker(environment, () -> RecordChunks.createDictionary(table)));
    }
    return sampledTable.dictionary();
  }

  private CheckpointSource createImage(RecentHistory history, TokenDictionary dictionary) {
    return keepImage(new TransferImage(environment, manifest, history, dictionary));
  }

  private CheckpointSource keepImage(TransferImage image) {
    images.removeIf(opened -> opened.image().getId() == image.getId());
    images.add(new OpenedImage(image, environment.clock().millis()));
    if (images.size() > MAX_IMAGE_COUNT) {
      images.removeFirst();
    }
    return image;
  }
}
