package keel.simulator.replication;

import java.util.List;
import java.util.function.BooleanSupplier;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedNetwork;

/** A cluster whose last peers are at a second site, behind one link. */
final class SimulatedSites {
  static final int EDIT_BYTES = 60;

  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final AccessLink link;

  private double dueEditCount;

  SimulatedSites(long seed, int firstCount, int secondCount, AccessLink link) {
    this.link = link;
    cluster =
        new SimulatedCluster(
            seed,
            firstCount + secondCount,
            created -> {
              created.network.connectZones(0, 1, link);
              created.peers.stream().skip(firstCount).forEach(peer -> peer.zone = 1);
              created.peers.forEach(peer -> peer.replica.recordsDependencies = firstCount <= 50);
            });
    network = cluster.network;
    cluster.peers.forEach(peer -> peer.makeEdit(24, 16));
    network.runFor(20_000);
  }

  List<SimulatedPeer> listPeers(int zone) {
    return cluster.peers.stream().filter(peer -> peer.zone == zone).toList();
  }

  long countCrossingLinks() {
    return listPeers(1).stream()
        .flatMap(peer -> peer.listOpenLinks().stream())
        .filter(end -> end.getRemoteEnd().owner.zone == 0)
        .count();
  }

  List<SimulatedPeer> listGateways() {
    return cluster.peers.stream()
        .filter(peer -> peer.replicator.getPlacement().uplinkDeviceId() >= 0)
        .toList();
  }

  SimulatedPeer findParent(SimulatedPeer gateway) {
    int deviceId = gateway.replicator.getPlacement().uplinkDeviceId();
    return cluster.peers.stream()
        .filter(peer -> peer.replica.getDeviceId() == deviceId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the milliseconds until {@code isDone} holds, or {@code maxMillis}. */
  long runLoad(
      List<SimulatedPeer> authors, int editsPerSecond, long maxMillis, BooleanSupplier isDone) {
    long millis = 0;
    for (; millis < maxMillis && (millis % 50 != 0 || !isDone.getAsBoolean()); millis++) {
      for (dueEditCount += editsPerSecond / 1000.0; dueEditCount >= 1; dueEditCount--) {
        cluster.pickPeer(authors).makeEdit(EDIT_BYTES, 16);
      }
      network.runFor(1);
    }
    return millis;
  }

  /** Edits on {@code peers}, and measures when all of them hold the edits. */
  VisibilityMeter.Latency measureVisibility(
      List<SimulatedPeer> peers, int editsPerSecond, int durationMillis) {
    VisibilityMeter meter = new VisibilityMeter(network);
    for (int millis = 0; millis < durationMillis || meter.hasPendingSamples(); millis++) {
      if (millis > durationMillis + 60_000) {
        throw new AssertionError("edits are missing 60,000 virtual ms after the last sample");
      }
      if (millis < durationMillis && millis % 97 == 0) {
        meter.addSample(cluster.pickPeer(peers).makeEdit(EDIT_BYTES, 16).getId(), peers);
      }
      runLoad(peers, editsPerSecond, 1, () -> false);
      meter.recordArrivals();
    }
    return meter.computeLatency();
  }

  /** Cuts the link, and makes {@code editCount} edits at each site. */
  void editApart(int editCount) {
    cluster.peers.forEach(peer -> peer.side = peer.zone);
    network.runFor(18_000);
    runLoad(cluster.peers, 2 * editCount / 6, 6000, () -> false);
    network.runFor(3000 + network.random.nextInt(500));
  }

  /** Returns the bytes that cross the link, with headers and in both directions. */
  long countBytes(Runnable phase) {
    long before = link.countBytes();
    phase.run();
    return link.countBytes() - before;
  }
}
