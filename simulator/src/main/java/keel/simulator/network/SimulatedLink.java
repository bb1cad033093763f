package keel.simulator.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.replication.Link;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Each flush is one packet, or on a slow link several. A lost packet
 * holds back all later ones, and is retransmitted with exponential backoff.
 */
public final class SimulatedLink implements Link {
  private static final byte[] END_OF_STREAM = new byte[0];
  private static final int HIGH_WATER_BYTES = 256 << 10;
  private static final int SEGMENT_BYTES = 1448;
  private static final long MIN_BACKOFF_MICROS = 200_000;
  private static final long MAX_BACKOFF_MICROS = 120_000_000;

  public final SimulatedProcess owner;

  private final SimulatedNetwork network;
  private final List<byte[]> unflushed = new ArrayList<>();
  private final ArrayDeque<List<byte[]>> inFlight = new ArrayDeque<>();

  private @Nullable SimulatedLink remote;
  private boolean isOpen;
  private boolean isClosed;
  private boolean dropsPackets;

  private long unreadBytes;
  private long backoffMicros;

  public SimulatedLink(SimulatedProcess owner) {
    this.owner = owner;
    this.network = owner.network;
    owner.links.add(this);
  }

  /** Creates the other end, in {@code process}. */
  public SimulatedLink createRemoteEnd(SimulatedProcess process) {
    SimulatedLink other = new SimulatedLink(process);
    remote = other;
    other.remote = this;
    return other;
  }

  public SimulatedLink getRemoteEnd() {
    return Objects.requireNonNull(remote, "the attempt has reached no process");
  }

  public boolean isOpen() {
    return isOpen;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns the bytes that this end has sent and the other has not read. */
  public long getUnreadBytes() {
    return unreadBytes;
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new AssertionError("frame of " + frame.length + " bytes");
    }
    if (!isClosed) {
      unflushed.add(frame);
      unreadBytes += frame.length;
    }
  }

  @Override
  public void flush() {
    if (unflushed.isEmpty() || remote == null) {
      return;
    }
    boolean isSegmented =
        owner.accessLink != null
            || remote.owner.accessLink != null
            || owner.zone != remote.owner.zone;
    List<byte[]> completed = new ArrayList<>();
    int byteCount = 0;
    for (byte[] frame : unflushed) {
      for (byteCount += frame.length;
          isSegmented && byteCount > SEGMENT_BYTES;
          byteCount -= SEGMENT_BYTES) {
        sendPacket(completed, SEGMENT_BYTES);
        completed = new ArrayList<>();
      }
      completed.add(frame);
    }
    sendPacket(completed, byteCount);
    unflushed.clear();
  }

  /** Sends a packet that holds the last byte of each of the {@code completed} frames. */
  private void sendPacket(List<byte[]> completed, int byteCount) {
    inFlight.add(completed);
    network.packetCount++;
    long queueMicros = network.reservePath(owner, getRemoteEnd().owner, byteCount);
    if (backoffMicros == 0) {
      network.schedule(queueMicros + network.drawDelay(), () -> transmit(false));
    }
  }

  @Override
  public boolean isWritable() {
    return unreadBytes < HIGH_WATER_BYTES;
  }

  @Override
  public void close() {
    if (!isClosed) {
      unflushed.clear();
      unflushed.add(END_OF_STREAM);
      flush();
      reportClosed();
    }
  }

  @Override
  public String getRemoteHost() {
    return getRemoteEnd().owner.address.host();
  }

  /** Closes both ends at once, and drops what is in flight. */
  public void reset() {
    for (SimulatedLink end : List.of(this, getRemoteEnd())) {
      end.inFlight.clear();
      end.owner.execute(end::reportClosed);
    }
  }

  /** Drops all further packets of this end, and tells neither end. */
  public void dropAllPackets() {
    dropsPackets = true;
  }

  /** Drops what is unsent, as a power loss does. */
  void discardPackets() {
    inFlight.clear();
    isOpen = false;
    isClosed = true;
  }

  void reportConnected() {
    owner.getLinkListener().onLinkConnected(this);
  }

  void reportOpened() {
    if (!isClosed) {
      isOpen = true;
      owner.getLinkListener().onLinkOpened(this);
    }
  }

  void reportClosed() {
    if (!isClosed) {
      isClosed = true;
      isOpen = false;
      owner.links.remove(this);
      if (!owner.isStopped()) {
        owner.getLinkListener().onLinkClosed(this);
      }
    }
  }

  private void transmit(boolean isRetransmission) {
    if (inFlight.isEmpty() || (backoffMicros > 0 && !isRetransmission)) {
      return;
    }
    SimulatedProcess receiver = getRemoteEnd().owner;
    SimulatedProcess machine = network.findProcess(receiver.address);
    if (dropsPackets || machine == null || !network.isDelivered(owner, machine)) {
      backoffMicros = Math.clamp(2 * backoffMicros, MIN_BACKOFF_MICROS, MAX_BACKOFF_MICROS);
      network.schedule(backoffMicros, () -> transmit(true));
      return;
    }
    backoffMicros = 0;
    if (receiver.isStopped()) {
      // The machine answers a packet of an unknown connection with a reset.
      inFlight.clear();
      if (network.isDelivered(machine, owner)) {
        network.schedule(network.drawDelay(), () -> owner.execute(this::reportClosed));
      }
      return;
    }
    do {
      List<byte[]> frames = inFlight.remove();
      receiver.execute(() -> deliverFrames(frames));
    } while (isRetransmission && !inFlight.isEmpty());
  }

  private void deliverFrames(List<byte[]> frames) {
    SimulatedLink target = getRemoteEnd();
    boolean wasWritable = isWritable();
    if (!target.isClosed) {
      target.owner.getLinkListener().onBytesReceived(target);
    }
    for (byte[] frame : frames) {
      unreadBytes -= frame.length;
      if (frame.length == 0) {
        target.reportClosed();
      } else if (!target.isClosed) {
        target.owner.receiveFrame(target, frame);
      }
    }
    if (!wasWritable && isWritable()) {
      owner.execute(() -> owner.getLinkListener().onLinkWritable(this));
    }
  }
}
