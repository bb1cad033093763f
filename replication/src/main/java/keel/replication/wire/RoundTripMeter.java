package keel.replication.wire;

import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * Measures a link's round trip, queues included, from the timestamps that heartbeats echo. They
 * also date the neighbour's messages.
 */
public final class RoundTripMeter {

  /** A round trip above this means a radio link or a remote site. */
  private static final long SLOW_MILLIS = 5;

  private static final long INITIAL_MILLIS = 50;
  private static final int SAMPLE_COUNT = 12;

  private long remoteTimestamp;
  private long remoteWallClockMillis;
  private long sightingMillis;
  private long arrivalMillis;
  private long echoedMillis;
  private long latestMillis = INITIAL_MILLIS;
  private long minMillis = INITIAL_MILLIS;
  private final long[] samples = new long[SAMPLE_COUNT];
  private long sampleCount;
  private boolean isSlow = true;

  /**
   * Writes the time plus 1, the neighbour's latest such value or 0, and the time since that came.
   * Then it writes the wall-clock time, and the neighbour's latest one.
   */
  public void writeTimestamps(ByteWriter writer, long nowMillis, long wallClockMillis) {
    writer.writeVarint(nowMillis + 1);
    writer.writeVarint(remoteTimestamp);
    writer.writeVarint(nowMillis - arrivalMillis);
    writer.writeVarint(wallClockMillis);
    writer.writeVarint(remoteWallClockMillis);
  }

  public void readTimestamps(ByteReader reader, long nowMillis, long wallClockMillis) {
    remoteTimestamp = reader.readVarint();
    arrivalMillis = nowMillis;
    long echo = reader.readVarint();
    long heldMillis = reader.readVarint();
    remoteWallClockMillis = reader.readVarint();
    long sentMillis = reader.readVarint() + heldMillis;
    sightingMillis = echo == 0 ? wallClockMillis : Math.min(wallClockMillis, sentMillis);
    echoedMillis = echo == 0 ? nowMillis : echo - 1;
    if (echo != 0) {
      latestMillis =
          Math.clamp(nowMillis - echoedMillis - heldMillis, 0, Tuning.MAX_ROUND_TRIP_MILLIS);
      samples[(int) (sampleCount++ % SAMPLE_COUNT)] = latestMillis;
      minMillis = latestMillis;
      isSlow &= latestMillis > SLOW_MILLIS;
      for (int index = 0; index < Math.min(sampleCount, SAMPLE_COUNT); index++) {
        minMillis = Math.min(minMillis, samples[index]);
      }
    }
  }

  /**
   * Returns a lower bound of the time at which the neighbour sent its latest heartbeat, and so each
   * later message, or 0. Unlike the time of arrival, it is right after a pause of this process. It
   * uses this peer's wall clock, since a monotonic clock may stand still during a suspension.
   */
  public long getSightingMillis() {
    return sightingMillis;
  }

  public long getLatestMillis() {
    return latestMillis;
  }

  /** Returns the smallest recent sample, as the round trip with empty queues. */
  public long getMinMillis() {
    return minMillis;
  }

  /** Returns false once any round trip was short, since a busy peer lengthens them too. */
  public boolean isSlow() {
    return isSlow;
  }

  /** Returns a time such that the neighbour has received all that was sent before it. */
  public long getEchoedMillis() {
    return echoedMillis;
  }
}
