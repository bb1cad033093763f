package keel.storage.checkpoint;

import keel.storage.CheckpointPolicy;
import keel.storage.StorageEnvironment;

/** Applies a {@link CheckpointPolicy}. Used on the owner thread. */
public final class CheckpointSchedule {
  private static final double URGENT_LOAD = 8;

  /** The same between the merges of a catch-up. A heavy shift stays below it. */
  private static final double URGENT_CATCH_UP_LOAD = 64;

  private static final double MINIMUM_LOAD = 1.0 / 32;

  private static final long RETRY_DELAY_MILLIS = 10_000;

  /** A peer that always lags still writes checkpoints. */
  private static final int MAX_POSTPONEMENT_COUNT = 60;

  private static final long NEVER = Long.MAX_VALUE;

  private final StorageEnvironment environment;
  private long lastPollMillis;
  private long lastActivityMillis;
  private long lastLogBytes = -1;
  private long dueMillis = NEVER;
  private long retryMillis;
  private boolean isCatchingUp;
  private int postponementCount;

  public CheckpointSchedule(StorageEnvironment environment) {
    this.environment = environment;
  }

  /** Returns whether a checkpoint is worth writing when the replica is idle or closing. */
  public boolean isWorthwhile(int changedNodeCount, long logBytes) {
    return computeLoad(changedNodeCount, logBytes) >= MINIMUM_LOAD;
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

    if (logBytes != lastLogBytes) {
      lastLogBytes = logBytes;
      lastActivityMillis = nowMillis;
    }
    double load = computeLoad(changedNodeCount, logBytes);
    boolean isIdle = nowMillis - lastActivityMillis >= policy.idleMillis();
    if (load < (isIdle ? MINIMUM_LOAD : 1) || isBackingOff()) {
      dueMillis = NEVER;
      isCatchingUp = false;
      postponementCount = 0;
      return false;
    }
    if (dueMillis == NEVER) {
      long maxDelayMillis = policy.maxDelayMillis();
      dueMillis = nowMillis + environment.random().nextLong(maxDelayMillis / 4, maxDelayMillis + 1);
    }
    if (load < (isCatchingUp ? URGENT_CATCH_UP_LOAD : URGENT_LOAD) && nowMillis < dueMillis) {
      return false;
    }
    dueMillis = NEVER;
    isCatchingUp = false;
    postponementCount = 0;
    return true;
  }

  /**
   * Restarts the delay, since the next composition of a catch-up would rewrite many of the same
   * records, and needs both cores.
   */
  public void recordComposition() {
    dueMillis = NEVER;
    isCatchingUp = true;
  }

  /** Restarts the delay, a limited number of times for each checkpoint. */
  public void postponeCheckpoint() {
    if (postponementCount < MAX_POSTPONEMENT_COUNT) {
      postponementCount++;
      dueMillis = NEVER;
    }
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
