package keel.simulator.network;

import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import keel.replication.Link;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/** The event queue, virtual clock and packet faults of one simulation. Used by one thread. */
public final class SimulatedNetwork {
  private static final long POLL_MILLIS = 5;
  private static final int HANDSHAKE_BYTES = 1200;

  /** More events without an advance of the virtual clock are a livelock. */
  private static final int MAX_SIMULTANEOUS_EVENT_COUNT = 200_000;

  private record Event(long micros, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return micros != other.micros
          ? Long.compare(micros, other.micros)
          : Long.compare(sequence, other.sequence);
    }
  }

  public final SplittableRandom random;

  /** The mean one-way delay. Each packet draws its own, so links overtake each other. */
  public long delayMicros = 200;

  public double lossRate;

  /** Whether packets still pass from a lower {@link SimulatedProcess#side} to a higher one. */
  public boolean isPartitionOneWay;

  /** Whether a forwarder accepts a connection across a partition, which then stays silent. */
  public boolean acceptsConnectionsInPartition;

  public long attemptCount;

  /** Omits the handshake by which a process finds that an address is its own. */
  public long handshakeCount;

  public long packetCount;

  private final Map<PeerAddress, SimulatedProcess> processes = new HashMap<>();
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Set<Integer>, AccessLink> zoneLinks = new HashMap<>();
  private long nowMicros;
  private long sequence;

  public SimulatedNetwork(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getMicros() {
    return nowMicros;
  }

  /** Returns the number of events that have been scheduled. */
  public long getEventCount() {
    return sequence;
  }

  /** Returns the latest process at {@code address} whose machine has power, or null. */
  public @Nullable SimulatedProcess findProcess(PeerAddress address) {
    return processes.get(address);
  }

  public void schedule(long afterMicros, Runnable task) {
    events.add(new Event(nowMicros + afterMicros, sequence++, task));
  }

  public void runFor(long millis) {
    long endMicros = nowMicros + millis * 1000;
    int simultaneousCount = 0;
    while (!events.isEmpty() && events.element().micros <= endMicros) {
      Event event = events.remove();
      simultaneousCount = event.micros == nowMicros ? simultaneousCount + 1 : 0;
      if (simultaneousCount > MAX_SIMULTANEOUS_EVENT_COUNT) {
        throw new AssertionError(
            "livelock: " + simultaneousCount + " events at virtual microsecond " + nowMicros);
      }
      nowMicros = event.micros;
      event.task.run();
    }
    nowMicros = endMicros;
  }

  /** Returns the virtual milliseconds until {@code condition} holds. */
  public long runUntil(BooleanSupplier condition, long timeoutMillis) {
    long elapsedMillis = 0;
    for (; !condition.getAsBoolean(); elapsedMillis += POLL_MILLIS) {
      if (elapsedMillis > timeoutMillis) {
        throw new AssertionError("condition is false after " + timeoutMillis + " virtual ms");
      }
      runFor(POLL_MILLIS);
    }
    return elapsedMillis;
  }

  void addProcess(SimulatedProcess process) {
    processes.put(process.address, process);
  }

  void removeProcess(SimulatedProcess process) {
    processes.remove(process.address, process);
  }

  long drawDelay() {
    return delayMicros / 2 + random.nextLong(delayMicros);
  }

  /**
   * Queues a packet on the slow links between two processes, and returns the delay that they add.
   */
  long reservePath(SimulatedProcess source, SimulatedProcess target, int byteCount) {
    long micros = reserveAccessPath(source, target, byteCount);
    AccessLink link =
        source.zone == target.zone ? null : zoneLinks.get(Set.of(source.zone, target.zone));
    if (link != null) {
      micros +=
          (source.zone < target.zone ? link.downward : link.upward).reserve(nowMicros, byteCount);
    }
    return micros;
  }

  /** Joins two zones by {@code link}, whose upward direction leads to the lower zone. */
  public void connectZones(int first, int second, AccessLink link) {
    zoneLinks.put(Set.of(first, second), link);
  }

  private long reserveAccessPath(SimulatedProcess source, SimulatedProcess target, int byteCount) {
    AccessLink first = source.accessLink;
    AccessLink last = target.accessLink;
    if (first != null && first == last) {
      return first.local.reserve(nowMicros, byteCount);
    }
    return (first == null ? 0 : first.upward.reserve(nowMicros, byteCount))
        + (last == null ? 0 : last.downward.reserve(nowMicros, byteCount));
  }

  /** Draws whether one packet arrives. */
  boolean isDelivered(SimulatedProcess source, SimulatedProcess target) {
    return (source.side == target.side || (isPartitionOneWay && source.side < target.side))
        && !(source.accessLink != null
            && source.accessLink == target.accessLink
            && source.accessLink.isolatesClients)
        && !source.isAsleep()
        && !target.isAsleep()
        && (lossRate == 0 || random.nextDouble() >= lossRate);
  }

  Link connect(SimulatedProcess client, PeerAddress address, int timeoutMillis) {
    attemptCount++;
    SimulatedLink near = new SimulatedLink(client);
    SimulatedProcess server = processes.get(address);
    if (acceptsConnectionsInPartition && server != null && server.side != client.side) {
      schedule(2 * drawDelay(), () -> client.execute(near::reportConnected));
    } else if (server == null
        || server.isInboundBlocked
        || (client.dialsOnlyOwnZone && client.zone != server.zone)
        || !isDelivered(client, server)
        || !isDelivered(server, client)) {
      if (server != null && server.zone != client.zone && server.side == client.side) {
        reservePath(client, server, 0);
      }
      client.schedule(near::reportClosed, timeoutMillis);
    } else if (server.isStopped()) {
      schedule(2 * drawDelay(), () -> client.execute(near::reportClosed));
    } else {
      handshakeCount += server.equals(client) ? 0 : 1;
      SimulatedLink far = near.createRemoteEnd(server);
      long connectMicros = reservePath(client, server, 0) + reservePath(server, client, 0);
      schedule(
          connectMicros + 2 * drawDelay(), () -> client.execute(() -> startHandshake(near, far)));
    }
    return near;
  }

  private void startHandshake(SimulatedLink near, SimulatedLink far) {
    near.reportConnected();
    if (!near.isClosed()) {
      long queueMicros =
          reservePath(near.owner, far.owner, HANDSHAKE_BYTES)
              + reservePath(far.owner, near.owner, HANDSHAKE_BYTES);
      schedule(
          queueMicros + 2 * delayMicros,
          () -> far.owner.execute(() -> completeHandshake(near, far)));
    }
  }

  private static void completeHandshake(SimulatedLink near, SimulatedLink far) {
    if (!near.isClosed() && !far.isClosed()) {
      near.owner.execute(near::reportOpened);
      far.reportOpened();
    }
  }
}
