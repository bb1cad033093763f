package keel.peer.api.review;

/**
 * Decides when conflicts are counted for a client that accepts an earlier count. {@code work} is
 * the number of changed nodes that a count has to search. Owned by the event loop.
 */
final class CountSchedule {
  /** The pause after counting, in multiples of its duration: it takes at most 5% of a core. */
  private static final int PAUSE_FACTOR = 20;

  /** About a second of searches, which the next composition of a catch-up would partly repeat. */
  private static final int LARGE_WORK = 20_000;

  /** Longer than the gaps between the compositions of one catch-up. */
  private static final int QUIET_SECONDS = 3;

  /** A peer that keeps catching up for this long counts regardless. */
  private static final int MAX_DEFERRAL_SECONDS = 120;

  private static final int BACKGROUND_INTERVAL_SECONDS = 60;
  private static final int MIN_BACKGROUND_WORK = 300;

  private int quietSeconds = BACKGROUND_INTERVAL_SECONDS;
  private int deferredSeconds;
  private int secondsSinceCount;
  private boolean hasCounted;
  private long nextCountNanos;
  private volatile boolean isSuspended;

  /** Call it once a second. */
  void recordSecond(boolean isCatchingUp, long work) {
    quietSeconds = Math.min(quietSeconds + 1, BACKGROUND_INTERVAL_SECONDS);
    secondsSinceCount = Math.min(secondsSinceCount + 1, BACKGROUND_INTERVAL_SECONDS);
    deferredSeconds = work < LARGE_WORK ? 0 : Math.min(deferredSeconds + 1, MAX_DEFERRAL_SECONDS);
    recordStatus(isCatchingUp, work);
  }

  /** Call it before a count starts, and often while it runs. */
  void recordStatus(boolean isCatchingUp, long work) {
    quietSeconds = isCatchingUp ? 0 : quietSeconds;
    isSuspended = (isCatchingUp && deferredSeconds < MAX_DEFERRAL_SECONDS) || isDeferred(work);
  }

  void recordCount(long startNanos, long endNanos) {
    hasCounted = true;
    secondsSinceCount = 0;
    deferredSeconds = 0;
    nextCountNanos = endNanos + PAUSE_FACTOR * (endNanos - startNanos);
  }

  /** Returns whether a running count is to stop, and leave the cores to a catch-up. Thread-safe. */
  boolean isSuspended() {
    return isSuspended;
  }

  boolean isDue(boolean isCatchingUp, long work, long nowNanos) {
    return !isCatchingUp && !isDeferred(work) && (!hasCounted || nowNanos - nextCountNanos >= 0);
  }

  /** Returns whether to count although no client has asked. */
  boolean isBackgroundCountDue(long work, long nowNanos) {
    return work >= MIN_BACKGROUND_WORK
        && secondsSinceCount == BACKGROUND_INTERVAL_SECONDS
        && (quietSeconds == BACKGROUND_INTERVAL_SECONDS || deferredSeconds == MAX_DEFERRAL_SECONDS)
        && isDue(quietSeconds == 0, work, nowNanos);
  }

  private boolean isDeferred(long work) {
    return work >= LARGE_WORK
        && quietSeconds < QUIET_SECONDS
        && deferredSeconds < MAX_DEFERRAL_SECONDS;
  }
}
