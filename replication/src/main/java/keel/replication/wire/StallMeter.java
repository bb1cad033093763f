package keel.replication.wire;

/**
 * Measures how late this peer's timers run. A peer that is short of CPU time announces the result,
 * and both ends of its links wait that much longer before they take a silence for a fault. Each
 * such mistake would give both more work: a second download, a new link, another parent.
 */
public final class StallMeter {
  /** The longest allowance, also for both ends of a link together. */
  public static final int MAX_ALLOWANCE_MILLIS = 3000;

  /** From this allowance on, near links are measured as long. */
  public static final int OVERLOADED_ALLOWANCE_MILLIS = 1000;

  /** The timeouts have room for shorter stalls. */
  private static final long MIN_STALL_MILLIS = Tuning.POLL_MILLIS;

  /** A stall counts for one to two of these periods. */
  private static final long PERIOD_MILLIS = 5000;

  private long periodIndex;
  private long currentMaxMillis;
  private long previousMaxMillis;

  /** Records that a timer has run {@code lateMillis} after its time. */
  void recordDelay(long nowMillis, long lateMillis) {
    long elapsedCount = nowMillis / PERIOD_MILLIS - periodIndex;
    if (elapsedCount > 0) {
      previousMaxMillis = elapsedCount == 1 ? currentMaxMillis : 0;
      currentMaxMillis = 0;
      periodIndex += elapsedCount;
    }
    if (lateMillis >= MIN_STALL_MILLIS && lateMillis < Tuning.MAX_ROUND_TRIP_MILLIS) {
      currentMaxMillis = Math.max(currentMaxMillis, lateMillis);
    }
  }

  public boolean isOverloaded() {
    return getAllowanceMillis() >= OVERLOADED_ALLOWANCE_MILLIS;
  }

  /** Returns twice the longest recent stall, since the next may be longer; usually 0. */
  public int getAllowanceMillis() {
    return Math.clamp(2 * Math.max(currentMaxMillis, previousMaxMillis), 0, MAX_ALLOWANCE_MILLIS);
  }
}
