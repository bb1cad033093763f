package keel.simulator.replication;

import java.util.List;
import java.util.function.Predicate;
import keel.replication.version.Counters;
import keel.simulator.network.AccessLink;

/**
 * Simulates laptops that return together behind one shared link, under live load. It has 300 Mbit/s
 * for 45 laptops. Edits have the compressed size, and compositions the CPU cost, of real ones.
 */
final class ReturningShift {
  static final int EDIT_BYTES = 45;
  static final int EDIT_ID_COUNT = 16;

  private static final int COMPOSE_MICROS = 5;
  private static final int MERGE_MICROS = 2;
  private static final int TIMEOUT_MILLIS = 60_000;

  /**
   * The times are those until the slowest peer has the state, and the history too.
   *
   * @param laptopBytes what a laptop receives until the first of them, on average
   * @param uploadBytes what all laptops send to the wired network until then
   */
  record Result(long healMillis, long historyMillis, long laptopBytes, long uploadBytes) {}

  private ReturningShift() {}

  /** With {@code isCrew}, the laptops reach each other while they are away. */
  static Result runHeal(
      SimulatedCluster cluster, int laptopCount, int laptopEditCount, boolean isCrew) {
    return runHeal(cluster, laptopCount, laptopEditCount, isCrew, () -> {});
  }

  /** {@code beforeBacklog} runs while the laptops are away. */
  static Result runHeal(
      SimulatedCluster cluster,
      int laptopCount,
      int laptopEditCount,
      boolean isCrew,
      Runnable beforeBacklog) {
    List<SimulatedPeer> peers = cluster.peers;
    List<SimulatedPeer> yard = peers.subList(0, peers.size() - laptopCount);
    List<SimulatedPeer> laptops = peers.subList(yard.size(), peers.size());
    AccessLink wifi = new AccessLink(300.0 * laptopCount / 45, 10);
    cluster.moveBehind(wifi, laptops);
    for (SimulatedPeer peer : peers) {
      peer.replica.recordsDependencies = false;
      peer.replica.composeMicros = COMPOSE_MICROS;
      peer.replica.mergeMicros = MERGE_MICROS;
    }
    laptops.forEach(laptop -> laptop.side = isCrew ? 1 : peers.indexOf(laptop));
    cluster.network.runFor(20_000);
    beforeBacklog.run();
    for (int index = 0; index < 4 * laptopEditCount; index++) {
      cluster.pickPeer(index % 4 == 0 ? laptops : yard).makeEdit(EDIT_BYTES, EDIT_ID_COUNT);
      cluster.network.runFor(index % 20 == 0 ? 1 : 0);
    }
    cluster.network.runFor(1000 + cluster.network.random.nextInt(500));
    Counters expected = new Counters();
    peers.forEach(peer -> peer.replica.version.forEachSite(expected::raiseCounter));
    long laptopBytes = -SimulatedPeer.countReceivedBytes(laptops);
    long uploadBytes = -wifi.countUpwardBytes();
    cluster.heal();
    long healMillis = runLoadUntil(cluster, peer -> expected.isCoveredBy(peer.replica.version));
    laptopBytes += SimulatedPeer.countReceivedBytes(laptops);
    uploadBytes += wifi.countUpwardBytes();
    long historyMillis = cluster.awaitHistory();
    return new Result(
        healMillis, healMillis + historyMillis, laptopBytes / laptopCount, uploadBytes);
  }

  private static long runLoadUntil(SimulatedCluster cluster, Predicate<SimulatedPeer> condition) {
    for (int millis = 0; millis < TIMEOUT_MILLIS; millis++) {
      if (cluster.peers.stream().allMatch(condition)) {
        return millis;
      }
      cluster.pickPeer().makeEdit(EDIT_BYTES, EDIT_ID_COUNT);
      cluster.network.runFor(1);
    }
    throw new AssertionError("the heal takes more than " + TIMEOUT_MILLIS + " ms");
  }
}
