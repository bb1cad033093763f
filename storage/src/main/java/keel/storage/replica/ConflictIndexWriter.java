package keel.storage.replica;

import java.util.concurrent.CompletableFuture;
import keel.core.view.ConflictBaseline;
import keel.core.view.ConflictCache;
import keel.storage.StorageEnvironment;
import keel.storage.checkpoint.ConflictIndexFiles;
import keel.storage.task.Tasks;

/**
 * Stores the conflict index once its queries have done enough work that a start would repeat. Used
 * on the owner thread.
 */
final class ConflictIndexWriter {
  /** An index has megabytes, so constant queries write it only at this interval. */
  private static final int INTERVAL_SECONDS = 120;

  private static final int RETRY_DELAY_SECONDS = 10;

  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final ConflictIndexFiles files;
  private int secondsUntilWrite;
  private boolean hasFailed;

  ConflictIndexWriter(
      DurableReplica replica, StorageEnvironment environment, ConflictIndexFiles files) {
    this.replica = replica;
    this.environment = environment;
    this.files = files;
  }

  /** Is called once a second. Returns whether to call {@link #writeIndex} in a job. */
  boolean pollDue() {
    secondsUntilWrite = Math.max(0, secondsUntilWrite - 1);
    return secondsUntilWrite == 0 && isWorthwhile();
  }

  /** The body of a job. */
  CompletableFuture<Void> writeIndex() {
    ConflictBaseline baseline = getCache().getBaseline();
    if (baseline == null || !isWorthwhile()) {
      return CompletableFuture.completedFuture(null);
    }
    secondsUntilWrite = INTERVAL_SECONDS;
    long indexId = environment.random().nextLong();
    return Tasks.callOnWorker(environment, () -> files.writeIndex(baseline, indexId))
        .thenAccept(
            isWritten -> {
              secondsUntilWrite = isWritten || hasFailed ? INTERVAL_SECONDS : RETRY_DELAY_SECONDS;
              hasFailed = !isWritten;
            });
  }

  /** After a start, a search takes about as long as the replay of 16 changed nodes. */
  private boolean isWorthwhile() {
    return getCache().getBaseline() != null
        && (hasFailed
            || getCache().getUnstoredSearchCount()
                > environment.checkpointPolicy().changedNodeCount() / 16);
  }

  private ConflictCache getCache() {
    return replica.getDocument().header.conflicts;
  }
}
