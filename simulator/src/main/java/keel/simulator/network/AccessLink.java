package keel.simulator.network;

/** A slow link between some processes, which share it, and the wired network. */
public final class AccessLink {
  /** Those of TLS, TCP, IP and the frame. */
  private static final int HEADER_BYTES = 80;

  /** One direction: a first-in-first-out queue in front of a fixed rate. */
  static final class Channel {
    private final long bytesPerSecond;
    private final long delayMicros;
    private long busyUntilNanos;
    private long byteCount;

    Channel(double megabitsPerSecond, long delayMicros) {
      this.bytesPerSecond = (long) (megabitsPerSecond * 125_000);
      this.delayMicros = delayMicros;
    }

    /** Queues a packet, and returns the time until it arrives. */
    long reserve(long nowMicros, int payloadBytes) {
      long packetBytes = HEADER_BYTES + (long) payloadBytes;
      byteCount += packetBytes;
      busyUntilNanos =
          Math.max(busyUntilNanos, nowMicros * 1000) + packetBytes * 1_000_000_000 / bytesPerSecond;
      return busyUntilNanos / 1000 - nowMicros + delayMicros;
    }
  }

  /** Whether packets between the processes behind this link are dropped. */
  public boolean isolatesClients;

  final Channel upward;
  final Channel downward;
  final Channel local;

  /** Among themselves, the processes have half the rate, since a packet takes the medium twice. */
  public AccessLink(double megabitsPerSecond, long roundTripMillis) {
    upward = new Channel(megabitsPerSecond, roundTripMillis * 500);
    downward = new Channel(megabitsPerSecond, roundTripMillis * 500);
    local = new Channel(megabitsPerSecond / 2, roundTripMillis * 500);
  }

  /**
   * Returns the bytes, with headers, that the processes have sent plus those they have received.
   */
  public long countBytes() {
    return upward.byteCount + downward.byteCount + 2 * local.byteCount;
  }

  /** Returns the bytes, with headers, that the processes have sent to the wired network. */
  public long countUpwardBytes() {
    return upward.byteCount;
  }
}
