package keel.replication;

import keel.core.Edit;

/**
 * Measures the real replicator on the simulated network, in virtual time. The argument is {@code
 * catch-up}, {@code slow-links}, the number of sides of a partition, or {@code heavy-shift}, which
 * alone has CPU costs. See journal/replication-overlay.md and journal/replication-dissemination.md.
 */
final class OverlayBenchmark {
  private static final int PEER_COUNT = 150;
  private static final int SEED_COUNT = 5;
  private static final int SAMPLE_INTERVAL_MILLIS = 10;

  private OverlayBenchmark() {}

  public static void main(String[] arguments) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster =
          new SimulatedCluster(seed, arguments[0].equals("heavy-shift") ? 50 : PEER_COUNT);
      switch (arguments[0]) {
        case "catch-up" -> measureCatchUp(cluster);
        case "slow-links" -> measureSlowLinks(cluster);
        case "heavy-shift" -> System.out.println(HeavyShift.runHeal(cluster, 20, 2000));
        default -> measurePartition(cluster, Integer.parseInt(arguments[0]));
      }
    }
  }

  private static void measurePartition(SimulatedCluster cluster, int sideCount) {
    cluster.runLoad(500, 1);
    for (int index = 0; index < PEER_COUNT; index++) {
      cluster.peers.get(index).side = index % sideCount;
    }
    long handshakeCount = cluster.network.handshakeCount;
    VisibilityMeter.Latency latency = measureVisibility(cluster);
    System.out.printf(
        "%s, %d handshakes%n", latency, cluster.network.handshakeCount - handshakeCount);
  }

  /** Returns the delays until each peer on the author's side shows the edits of the next 5 s. */
  private static VisibilityMeter.Latency measureVisibility(SimulatedCluster cluster) {
    VisibilityMeter meter = new VisibilityMeter(cluster.network);
    for (long millis = 0; millis < 5000 || meter.hasPendingSamples(); millis++) {
      SimulatedPeer author = cluster.pickPeer();
      Edit edit = author.makeEdit(30);
      if (millis < 5000 && millis % SAMPLE_INTERVAL_MILLIS == 0) {
        meter.addSample(
            edit.getId(), cluster.peers.stream().filter(peer -> peer.side == author.side).toList());
      }
      cluster.network.runFor(1);
      meter.recordArrivals();
    }
    return meter.computeLatency();
  }

  /** One peer returns with 1 MB of incompressible edits, over round trips of 50 ms. */
  private static void measureCatchUp(SimulatedCluster cluster) {
    cluster.network.delayMicros = 25_000;
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.makeEdits(2000, 480);
    cluster.network.runFor(3000);
    long before = SimulatedPeer.countReceivedBytes(cluster.peers);
    laptop.replicator.setOnline(true);
    long millis = cluster.awaitConvergence();
    cluster.network.runFor(200);
    System.out.printf(
        "catch-up: %d ms, %.2f MB received by each peer%n",
        millis,
        (SimulatedPeer.countReceivedBytes(cluster.peers) - before) / 1e6 / cluster.peers.size());
  }

  /** One peer fetches 3.3 MB from 20 authors over links of 250 KB a second, as loss makes them. */
  private static void measureSlowLinks(SimulatedCluster cluster) {
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    for (int index = 0; index < 6600; index++) {
      cluster.peers.get(index % 20).makeEdit(480);
      cluster.network.runFor(1);
    }
    cluster.network.runFor(1000);
    cluster.network.delayMicros = 25_000;
    cluster.network.linkBytesPerSecond = 250_000;
    long before = laptop.replicator.getStatus().receivedByteCount();
    laptop.replicator.setOnline(true);
    long millis = cluster.awaitConvergence();
    System.out.printf(
        "slow links: %d ms, %.2f MB received%n",
        millis, (laptop.replicator.getStatus().receivedByteCount() - before) / 1e6);
  }
}
