package keel.storage.checkpoint;

import keel.storage.CheckpointPolicy;
import keel.storage.StorageEnvironment;

/** Applies a {@link CheckpointPolicy}. Used on the owner thread. */
public final class CheckpointSchedule {
  private static final double URGENT_LOAD = 8;
  private static final double MINIMUM_LOAD = 1.0 / 32;

  /** A log that grows by this load between two polls is receiving a backlog. */
  private static final int BACKLOG_LOAD = 3;

  /** A backlog from many peers arrives with gaps, so it counts as going on for this many polls. */
  private static final int BACKLOG_POLL_COUNT = 3;

  /** A merge of this many edits is a batch of a backlog; a round of live load has far fewer. */
  public static final int BATCH_EDIT_COUNT = 200;

  /** Polls are a second apart, so this covers the longest heal that is promised. */
  private static final int MAX_POSTPONEMENT_COUNT = 10;

  private static final long RETRY_DELAY_MILLIS = 10_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final StorageEnvironment environment;
  private long lastPollMillis;
  private long lastActivityMillis;
  private long lastLogBytes = -1;
  private long dueMillis = NEVER;
  private long retryMillis;
  private int postponementCount;
  private int remainingBacklogPollCount;

  public CheckpointSchedule(StorageEnvironment environment) {
    this.environment = environment;
  }

  /** Returns whether a checkpoint is worth writing when the replica is idle or closing. */
  public boolean isWorthwhile(int changedNodeCount, long logBytes) {
    return computeLoad(changedNodeCount, logBytes) >= MINIMUM_LOAD;
  }

  /**
   * Makes the next poll count as within a backlog, if the log has not yet grown enough to show it.
   */
  public void recordMerge(int editCount) {
    if (editCount >= BATCH_EDIT_COUNT) {
      remainingBacklogPollCount = Math.max(remainingBacklogPollCount, 2);
    }
  }

  /** Returns whether to start a checkpoint now. */
  public boolean pollDue(int changedNodeCount, long logBytes) {
    CheckpointPolicy policy = environment.checkpointPolicy();
    long nowMillis = environment.clock().millis();
    if (nowMillis < lastPollMillis) {
      // The clock was stepped back, which must not postpone the checkpoint.
      dueMillis = NEVER;
      retryMillis = 0;
      lastActivityMillis = nowMillis;
    }
    lastPollMillis = nowMillis;
    remainingBacklogPollCount =
        lastLogBytes >= 0 && logBytes - lastLogBytes > BACKLOG_LOAD * policy.logBytes()
            ? BACKLOG_POLL_COUNT
            : Math.max(0, remainingBacklogPollCount - 1);
    if (logBytes != lastLogBytes) {
      lastLogBytes = logBytes;
      lastActivityMillis = nowMillis;
    }
    double load = computeLoad(changedNodeCount, logBytes);
    boolean isIdle = nowMillis - lastActivityMillis >= policy.idleMillis();
    if (load < (isIdle ? MINIMUM_LOAD : 1) || isBackingOff()) {
      dueMillis = NEVER;
      return false;
    }
    if (dueMillis == NEVER) {
      long maxDelayMillis = policy.maxDelayMillis();
      dueMillis = nowMillis + environment.random().nextLong(maxDelayMillis / 4, maxDelayMillis + 1);
    }
    if (load < URGENT_LOAD && nowMillis < dueMillis) {
      return false;
    }
    // A checkpoint in the middle of a merge would compete with it and be out of date at once.
    if (remainingBacklogPollCount > 0 && postponementCount++ < MAX_POSTPONEMENT_COUNT) {
      return false;
    }
    postponementCount = 0;
    dueMillis = NEVER;
    return true;
  }

  public boolean isBackingOff() {
    return lastPollMillis < retryMillis;
  }

  public void recordFailure() {
    retryMillis = environment.clock().millis() + RETRY_DELAY_MILLIS;
  }

  private double computeLoad(int changedNodeCount, long logBytes) {
    CheckpointPolicy policy = environment.checkpointPolicy();
    return Math.max(
        changedNodeCount / (double) policy.changedNodeCount(),
        logBytes / (double) policy.logBytes());
  }
}
