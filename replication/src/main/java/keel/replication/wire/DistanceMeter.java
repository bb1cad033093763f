package keel.replication.wire;

import keel.core.ByteReader;
import keel.core.ByteWriter;

/**
 * Decides whether a link is <i>far</i>: either <i>long</i>, if no round trip has taken 30 ms or
 * less, or <i>narrow</i>, if it carries less than 8 Mbit/s in one direction. Heartbeats carry what
 * each end has measured, so both agree.
 *
 * <p>The rate follows from packet pairs: the time between the arrivals of a short message and of a
 * padded one that was sent with it.
 */
public final class DistanceMeter {
  public static final long LONG_MILLIS = 30;

  private static final int PADDING_BYTES = 4000;

  /** The time of the padding at 8 Mbit/s. */
  private static final long NARROW_NANOS = 4_000_000;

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
  private long firstNanos;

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
    return balance >= NARROW_MAJORITY || isRemoteNarrow;
  }

  /** Returns whether the rates of both directions are known. */
  public boolean isMeasured() {
    return isInboundMeasured() && isRemoteMeasured;
  }

  private boolean isInboundMeasured() {
    return balance >= NARROW_MAJORITY || balance <= -WIDE_MAJORITY;
  }

  /** Returns the three flags that a heartbeat carries. */
  public int encodeFlags() {
    return (isLong ? 1 : 0) | (balance >= NARROW_MAJORITY ? 2 : 0) | (isInboundMeasured() ? 4 : 0);
  }

  public void readFlags(ByteReader reader) {
    int flags = reader.readInt(7);
    isLong &= (flags & 1) != 0;
    isRemoteNarrow = (flags & 2) != 0;
    isRemoteMeasured = (flags & 4) != 0;
  }

  /** Requests a packet pair, unless one is under way or the inbound rate is known. */
  public void requestProbe() {
    if (!isProbing && !isInboundMeasured()) {
      isProbing = true;
      connection.sendNow(MessageType.PROBE.encodeMessage(Probe.REQUEST.ordinal()));
    }
  }

  public void onProbe(ByteReader message) {
    switch (Probe.values()[message.readInt(Probe.values().length - 1)]) {
      case REQUEST -> {
        connection.sendNow(MessageType.PROBE.encodeMessage(Probe.FIRST.ordinal()));
        ByteWriter writer = MessageType.PROBE.startMessage(1 + PADDING_BYTES);
        writer.writeByte(Probe.SECOND.ordinal());
        writer.writeBytes(new byte[PADDING_BYTES]);
        connection.sendNow(writer.toByteArray());
      }
      case FIRST -> firstNanos = context.scheduler.getNanoTime();
      case SECOND -> {
        if (isProbing) {
          isProbing = false;
          balance += context.scheduler.getNanoTime() - firstNanos > NARROW_NANOS ? 1 : -1;
        }
      }
    }
  }
}
