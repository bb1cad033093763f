package keel.replication.wire;

import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * Decides whether a link is <i>far</i>: either <i>long</i>, if no round trip has taken 30 ms or
 * less, or <i>narrow</i>, if it carries less than 8 Mbit/s in one direction. Heartbeats carry what
 * each end has measured, so both agree.
 *
 * <p>The rate follows from packet trains: the time between the first and the last read of two
 * messages that were written at once, the second of them padded.
 */
public final class DistanceMeter {
  public static final long LONG_MILLIS = 30;

  private static final int PADDING_BYTES = 4200;

  /** The time of the two packets after the first, at 8 Mbit/s. */
  private static final long NARROW_NANOS = 3_000_000;

  /** The probes of a link wait this long, so that they do not delay a catch-up. */
  private static final long PROBE_DELAY_MILLIS = 3000;

  /** A busy receiver shortens or lengthens single samples, so a majority must reach these. */
  private static final int NARROW_MAJORITY = 3;

  private static final int WIDE_MAJORITY = 2;

  private enum Probe {
    REQUEST,
    FIRST,
    SECOND
  }

  private final Context context;
  private final Connection connection;
  private boolean isLong = true;
  private boolean isRemoteNarrow;
  private boolean isRemoteMeasured;
  private boolean isProbing;
  private boolean isPresumedNarrow;
  private long firstNanos;
  private long readNanos;

  /** The time of the first read after the latest complete frame. */
  private long frameStartNanos;

  private boolean isFrameComplete = true;

  /** The number of narrow samples minus that of wide ones. */
  private int balance;

  DistanceMeter(Context context, Connection connection) {
    this.context = context;
    this.connection = connection;
  }

  /** Records a round trip of a heartbeat or of the TCP handshake. */
  public void recordRoundTrip(long millis) {
    isLong &= millis > LONG_MILLIS;
  }

  public boolean isLong() {
    return isLong;
  }

  public boolean isNarrow() {
    return isInboundNarrow() || isRemoteNarrow;
  }

  private boolean isInboundNarrow() {
    return balance >= NARROW_MAJORITY || (isPresumedNarrow && !isInboundMeasured());
  }

  /** Makes the link narrow until it is measured, which then starts without a delay. */
  public void presumeNarrow() {
    isPresumedNarrow = true;
  }

  /** Takes the result of an earlier link to the same member. */
  public void markNarrow() {
    balance = NARROW_MAJORITY;
    isPresumedNarrow = false;
  }

  /** Returns whether probes, not a presumption, have shown the link to be narrow. */
  public boolean isMeasuredNarrow() {
    return balance >= NARROW_MAJORITY || (isRemoteNarrow && isRemoteMeasured);
  }

  void recordRead() {
    readNanos = context.scheduler.getNanoTime();
    frameStartNanos = isFrameComplete ? readNanos : frameStartNanos;
    isFrameComplete = false;
  }

  void recordFrame() {
    isFrameComplete = true;
  }

  private boolean isInboundMeasured() {
    return balance >= NARROW_MAJORITY || balance <= -WIDE_MAJORITY;
  }

  /** Returns the three flags that a heartbeat carries. */
  public int encodeFlags() {
    return (isLong ? 1 : 0) | (isInboundNarrow() ? 2 : 0) | (isInboundMeasured() ? 4 : 0);
  }

  public void readFlags(ByteReader reader) {
    int flags = reader.readInt(7);
    isLong &= (flags & 1) != 0;
    isRemoteNarrow = (flags & 2) != 0;
    isRemoteMeasured = (flags & 4) != 0;
  }

  /** Requests a packet train, unless one is under way, or the inbound rate does not matter. */
  public void requestProbeIfDue() {
    boolean isDue =
        isPresumedNarrow
            || !context.replica.hasManual()
            || connection.getAgeMillis() >= PROBE_DELAY_MILLIS;
    if (isDue && !isLong && !isProbing && !isInboundMeasured() && !isMeasuredNarrow()) {
      isProbing = true;
      connection.sendNow(MessageType.PROBE.encodeMessage(Probe.REQUEST.ordinal()));
    }
  }

  public void onProbe(ByteReader message) {
    switch (Probe.values()[message.readInt(Probe.values().length - 1)]) {
      case REQUEST -> {
        connection.send(MessageType.PROBE.encodeMessage(Probe.FIRST.ordinal()));
        ByteWriter writer = MessageType.PROBE.startMessage(1 + PADDING_BYTES);
        writer.writeByte(Probe.SECOND.ordinal());
        writer.writeBytes(new byte[PADDING_BYTES]);
        connection.sendNow(writer.toByteArray());
      }
      case FIRST -> firstNanos = frameStartNanos;
      case SECOND -> {
        if (isProbing) {
          isProbing = false;
          balance += readNanos - firstNanos > NARROW_NANOS ? 1 : -1;
          requestProbeIfDue();
        }
      }
    }
  }
}
