package keel.replication.wire;

/** Measures the rate at which a link delivers the slices within the parts of a download. */
public final class ThroughputMeter {
  private static final long SAMPLE_MILLIS = Tuning.FALLBACK_MILLIS;

  /** At 2 MB/s, a shift's backlog takes a few seconds. */
  private static final long SUFFICIENT_BYTES_PER_MILLISECOND = 2000;

  private static final int RATE_RATIO_PER_RANK = 4;

  private long byteCount;
  private long elapsedMillis;
  private int slownessRank;

  /** Records a slice that came {@code intervalMillis} after the previous one of its part. */
  public void recordSlice(int sliceBytes, long intervalMillis) {
    byteCount += sliceBytes;
    // A longer interval shows a pause of either peer.
    elapsedMillis += Math.min(intervalMillis, Tuning.HEARTBEAT_MILLIS);
    if (elapsedMillis >= SAMPLE_MILLIS
        || byteCount >= SAMPLE_MILLIS * SUFFICIENT_BYTES_PER_MILLISECOND) {
      slownessRank = 0;
      for (long rate = SUFFICIENT_BYTES_PER_MILLISECOND;
          rate * elapsedMillis > byteCount;
          rate /= RATE_RATIO_PER_RANK) {
        slownessRank++;
      }
      byteCount = 0;
      elapsedMillis = 0;
    }
  }

  /** Returns 0 for a rate that is sufficient or not measured, and more for lower rates. */
  public int getSlownessRank() {
    return slownessRank;
  }
}
