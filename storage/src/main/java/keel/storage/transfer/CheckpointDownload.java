package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Edit;
import keel.storage.CheckpointReceiver;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFileWriter;
import keel.storage.file.Failures;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.task.JobQueue;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a few chunks at once on workers, feeds them in order to a {@link ChunkDecoder}, and hands
 * the finished checkpoint to a target. Tables that the target has not committed are deleted at the
 * end. Used on the owner thread.
 */
public final class CheckpointDownload implements CheckpointReceiver {
  /** Commits received tables. After a failure other than {@code FAILED}, none is referenced. */
  public interface Target {
    /** Returns the bytes of live records that are written between two fsyncs. */
    default int getLiveSyncIntervalBytes() {
      return BlockFileWriter.SYNC_INTERVAL_BYTES;
    }

    /**
     * {@code recentEdits} are the last of {@code store} in causal order, and need not be stored.
     */
    CompletableFuture<Replica> commitCheckpoint(TableStore store, List<Edit> recentEdits);

    /** Reports that the download is closed, and that no commit is running or will start. */
    default void releaseResources() {}
  }

  /** The chunks that may be decoded and not yet stored; each takes about 1 MB. */
  private static final int MAX_DECODED_COUNT = 5;

  private final Disk disk;
  private final StorageEnvironment environment;
  private final Target target;
  private final ChunkDecoder decoder;
  private final JobQueue jobs = new JobQueue();
  private final CompletableFuture<Replica> replica = new CompletableFuture<>();
  private final List<RecordTable> committedTables = new ArrayList<>();

  /** The results of the latest chunks, the oldest first. */
  private final ArrayDeque<CompletableFuture<Boolean>> recentResults = new ArrayDeque<>();

  private @Nullable CompletableFuture<TransferChunk> firstChunk;
  private CompletableFuture<TransferChunk.Retained> retained =
      CompletableFuture.completedFuture(TransferChunk.Retained.EMPTY);
  private int acceptedCount;
  private @Nullable StorageException failure;
  private @Nullable CompletableFuture<Void> drained;
  private boolean isCommitting;

  public CheckpointDownload(
      Disk disk,
      StorageEnvironment environment,
      UUID manualId,
      AtomicLong fileNumbers,
      Target target) {
    this.disk = disk;
    this.environment = environment;
    this.target = target;
    this.decoder = new ChunkDecoder(disk, manualId, fileNumbers, target.getLiveSyncIntervalBytes());
  }

  @Override
  public CompletableFuture<Boolean> acceptChunk(byte[] chunk) {
    CompletableFuture<Boolean> result = storeChunk(decodeChunk(chunk));
    recentResults.add(result);
    return result;
  }

  @Override
  public LongSet listRetainedDigests() {
    return decoder.listDigests();
  }

  @Override
  public void restartTransfer() {
    firstChunk = null;
    acceptedCount = 0;
    recentResults.clear();
    retained =
        jobs.enqueue(
            () -> {
              checkUsable();
              return Tasks.callOnWorker(environment, decoder::restartTransfer);
            });
  }

  private CompletableFuture<TransferChunk> decodeChunk(byte[] bytes) {
    int index = acceptedCount++;
    if (firstChunk == null) {
      firstChunk = decodeOnWorker(bytes, index, null, retained);
      return firstChunk;
    }
    CompletableFuture<TransferChunk> ready =
        recentResults.size() < MAX_DECODED_COUNT
            ? firstChunk
            : recentResults.remove().thenCombine(firstChunk, (_, first) -> first);
    CompletableFuture<TransferChunk.Retained> current = retained;
    return ready.thenCompose(first -> decodeOnWorker(bytes, index, first, current));
  }

  private CompletableFuture<TransferChunk> decodeOnWorker(
      byte[] bytes,
      int index,
      @Nullable TransferChunk first,
      CompletableFuture<TransferChunk.Retained> reusable) {
    return reusable.thenCompose(
        records ->
            Tasks.callOnWorker(
                environment, () -> TransferChunk.decode(bytes, index, first, records)));
  }

  private CompletableFuture<Boolean> storeChunk(CompletableFuture<TransferChunk> decoded) {
    return jobs.enqueue(
        () -> {
          checkUsable();
          return decoded
              .thenCompose(
                  chunk -> Tasks.callOnWorker(environment, () -> decoder.storeChunk(chunk)))
              .thenCompose(this::commitIfLast)
              .whenComplete(
                  (_, cause) -> {
                    if (cause != null && failure == null) {
                      failure = Failures.translate(cause);
                      close();
                    }
                  });
        });
  }

  private CompletableFuture<Boolean> commitIfLast(boolean isLast) {
    checkUsable();
    if (!isLast) {
      return CompletableFuture.completedFuture(false);
    }
    TableStore store = decoder.getStore();
    isCommitting = true;
    return target
        .commitCheckpoint(store, decoder.getRecentEdits())
        .whenComplete(
            (committed, cause) -> {
              isCommitting = false;
              if (cause == null || Failures.translate(cause).getCode() == Code.FAILED) {
                committedTables.addAll(store.listTables());
              }
              if (cause == null) {
                replica.complete(committed);
              }
            })
        .thenApply(_ -> true);
  }

  @Override
  public CompletableFuture<Replica> getReplica() {
    return replica;
  }

  @Override
  public void close() {
    var _ = closeAndDrain();
  }

  /** Closes the download; the future completes once it no longer touches the directory. */
  public CompletableFuture<Void> closeAndDrain() {
    if (drained != null) {
      return drained;
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    drained = result;
    if (!isCommitting) {
      releaseTarget();
    }
    var _ =
        jobs.enqueue(
                () -> {
                  releaseTarget();
                  return Tasks.runOnWorker(environment, this::deleteUncommittedTables);
                })
            .whenComplete((_, _) -> result.complete(null));
    return result;
  }

  private void releaseTarget() {
    target.releaseResources();
    replica.completeExceptionally(failure != null ? failure : createClosed());
  }

  private void deleteUncommittedTables() {
    decoder.close();
    CheckpointWriter.deleteObsoleteTables(disk, decoder.getStore().listTables(), committedTables);
  }

  private void checkUsable() {
    if (drained != null) {
      throw failure != null ? failure : createClosed();
    }
  }

  private static StorageException createClosed() {
    return new StorageException(Code.CLOSED, "the checkpoint receiver is closed");
  }
}
