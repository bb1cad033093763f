package keel.simulator.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import keel.simulator.network.AccessLink;

/**
 * Attributes the bytes between two sites to message types, in virtual time. The arguments are the
 * seed, the peers of each site, the link's Mbit/s and round trip, and the edits a second.
 */
final class SitesBenchmark {
  private SitesBenchmark() {}

  public static void main(String[] arguments) {
    int[] values = List.of(arguments).stream().mapToInt(Integer::parseInt).toArray();
    SimulatedSites sites =
        new SimulatedSites(values[0], values[1], values[2], new AccessLink(values[3], values[4]));
    SimulatedCluster cluster = sites.cluster;
    int rate = values[5];
    System.out.println("start: " + sites.link.countBytes() / 1000 + " KB");
    runPhase(sites, "settling", () -> sites.runLoad(cluster.peers, 0, 60_000, () -> false));
    runPhase(sites, "idle", () -> sites.runLoad(cluster.peers, 0, 120_000, () -> false));
    runPhase(sites, "live", () -> sites.measureVisibility(cluster.peers, rate, 10_000));
    cluster.killPeer(sites.listGateways().getFirst());
    runPhase(sites, "gateway lost", () -> sites.measureVisibility(cluster.peers, rate, 15_000));
    cluster.killPeer(sites.findParent(sites.listGateways().getFirst()));
    runPhase(sites, "its parent lost", () -> sites.measureVisibility(cluster.peers, rate, 15_000));
    sites.editApart(Math.min(30_000, 600 * values[3]));
    cluster.heal();
    runPhase(sites, "state", () -> sites.network.runUntil(cluster::hasOneVersion, 300_000));
    runPhase(sites, "history", cluster::awaitHistory);
  }

  private static void runPhase(SimulatedSites sites, String name, Supplier<Object> phase) {
    List<SimulatedPeer> peers = sites.cluster.peers;
    peers.forEach(peer -> peer.crossingBytes.clear());
    long startMicros = sites.network.getMicros();
    long startHandshakeCount = sites.network.handshakeCount;
    List<Object> result = new ArrayList<>();
    long byteCount = sites.countBytes(() -> result.add(phase.get()));
    Map<String, Long> totals = new TreeMap<>();
    peers.forEach(
        peer ->
            peer.crossingBytes.forEach(
                (type, count) -> totals.merge(type.name(), count, Long::sum)));
    totals.values().removeIf(count -> count < byteCount / 100);
    totals.replaceAll((_, count) -> count / 1000);
    System.out.printf(
        "%s: %s; %d KB, %.0f B/s, %d links, %d gateways, %d handshakes; KB %s%n",
        name,
        result.getFirst(),
        byteCount / 1000,
        byteCount * 1e6 / (double) (sites.network.getMicros() - startMicros),
        sites.countCrossingLinks(),
        sites.listGateways().size(),
        sites.network.handshakeCount - startHandshakeCount,
        totals);
  }
}
