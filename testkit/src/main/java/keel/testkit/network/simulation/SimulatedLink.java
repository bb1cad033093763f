package keel.testkit.network.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.replication.Link;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Each flush is one packet. A lost packet holds back all later ones,
 * and is retransmitted with exponential backoff.
 */
public final class SimulatedLink implements Link {
  private static final byte[] END_OF_STREAM = new byte[0];
  private static final int HIGH_WATER_BYTES = 256 << 10;
  private static final long MIN_BACKOFF_MICROS = 200_000;
  private static final long MAX_BACKOFF_MICROS = 120_000_000;

  public final SimulatedProcess owner;

  private final SimulatedNetwork network;
  private final List<byte[]> unflushed = new ArrayList<>();
  private final ArrayDeque<List<byte[]>> inFlight = new ArrayDeque<>();

  /** The packets that have arrived and that the other end has not read. */
  private final ArrayDeque<List<byte[]>> arrived = new ArrayDeque<>();

  private @Nullable SimulatedLink remote;
  private boolean isOpen;
  private boolean isClosed;
  private boolean isReading = true;
  private long unreadBytes;
  private long backoffMicros;
  private long busyUntilMicros;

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
    if (!unflushed.isEmpty() && remote != null) {
      inFlight.add(List.copyOf(unflushed));
      network.packetCount++;
      long queueMicros = reserveBandwidth(unflushed);
      unflushed.clear();
      if (backoffMicros == 0) {
        network.schedule(queueMicros + network.drawDelay(), () -> transmit(false));
      }
    }
  }

  @Override
  public boolean isWritable() {
    return unreadBytes < HIGH_WATER_BYTES;
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    if (isReading && remote != null && !remote.arrived.isEmpty()) {
      owner.execute(remote::deliverPackets);
    }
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

  /** Returns the time until {@code frames} have left. */
  private long reserveBandwidth(List<byte[]> frames) {
    if (network.linkBytesPerSecond == 0) {
      return 0;
    }
    long byteCount = frames.stream().mapToLong(frame -> frame.length).sum();
    busyUntilMicros =
        Math.max(busyUntilMicros, network.getMicros())
            + byteCount * 1_000_000 / network.linkBytesPerSecond;
    return busyUntilMicros - network.getMicros();
  }

  private void transmit(boolean isRetransmission) {
    if (inFlight.isEmpty() || (backoffMicros > 0 && !isRetransmission)) {
      return;
    }
    SimulatedProcess receiver = getRemoteEnd().owner;
    SimulatedProcess machine = network.findProcess(receiver.address);
    if (machine == null || !network.isDelivered(owner, machine)) {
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
      receiver.execute(
          () -> {
            arrived.add(frames);
            deliverPackets();
          });
    } while (isRetransmission && !inFlight.isEmpty());
  }

  private void deliverPackets() {
    while (getRemoteEnd().isReading && !arrived.isEmpty()) {
      deliverFrames(arrived.remove());
    }
  }

  private void deliverFrames(List<byte[]> frames) {
    SimulatedLink target = getRemoteEnd();
    boolean wasWritable = isWritable();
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
