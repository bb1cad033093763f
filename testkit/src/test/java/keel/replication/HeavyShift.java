package keel.replication;

import static keel.replication.SimulatedPeer.countReceivedBytes;

import java.util.Arrays;
import java.util.List;

/**
 * Simulates laptops that return together under live load, install a checkpoint, and then merge each
 * other's edits. An edit has the size and the merge time of five real ones.
 */
final class HeavyShift {
  private static final int EDIT_BYTES = 450;
  private static final int MIN_MERGE_MICROS = 30;
  private static final int MAX_MERGE_MICROS = 100;
  private static final int LIVE_INTERVAL_MILLIS = 5;
  private static final int TIMEOUT_MILLIS = 30_000;

  /**
   * @param yardRatio the bytes that a connected peer received, divided by those of all laptops'
   *     edits
   * @param laptopRatio the same for a laptop
   * @param installCount the checkpoints that all peers installed
   */
  record Result(
      long slowestMillis,
      long medianMillis,
      float yardRatio,
      float laptopRatio,
      long packetCount,
      int installCount) {}

  private HeavyShift() {}

  static Result runHeal(SimulatedCluster cluster, int laptopCount, int editsPerLaptop) {
    List<SimulatedPeer> peers = cluster.peers;
    List<SimulatedPeer> yard = peers.subList(0, peers.size() - laptopCount);
    List<SimulatedPeer> laptops = peers.subList(yard.size(), peers.size());
    peers.forEach(peer -> peer.replica.recordsDependencies = false);
    for (SimulatedPeer laptop : laptops) {
      laptop.side = peers.indexOf(laptop);
      laptop.makeEdits(editsPerLaptop, EDIT_BYTES);
    }
    // These edits have nearly all ids, so only their estimated size calls for a checkpoint.
    for (int index = 0; index < 1000; index++) {
      yard.getFirst().makeEdit(1, 10_000);
    }
    cluster.network.runFor(20_000);
    Counters expected = new Counters();
    for (SimulatedPeer peer : peers) {
      peer.replica.version.forEachSite(expected::raiseCounter);
      peer.replica.estimatedEditBytes = 40 << 10;
      peer.replica.mergeMicrosPerEdit =
          cluster.network.random.nextInt(MIN_MERGE_MICROS, MAX_MERGE_MICROS);
      peer.replica.memoryAreaChunkMillis = 600;
      peer.replica.installedCheckpointCount = 0;
    }
    long yardBytes = countReceivedBytes(yard);
    long laptopBytes = countReceivedBytes(laptops);
    long packetCount = cluster.network.packetCount;

    cluster.heal();
    long[] healMillis = measureHealTimes(cluster, expected);

    float editBytes = (float) laptopCount * editsPerLaptop * EDIT_BYTES;
    return new Result(
        healMillis[healMillis.length - 1],
        healMillis[healMillis.length / 2],
        (countReceivedBytes(yard) - yardBytes) / editBytes / yard.size(),
        (countReceivedBytes(laptops) - laptopBytes) / editBytes / laptopCount,
        cluster.network.packetCount - packetCount,
        peers.stream().mapToInt(peer -> peer.replica.installedCheckpointCount).sum());
  }

  /** Runs live load, and returns the sorted times at which the peers reach {@code expected}. */
  private static long[] measureHealTimes(SimulatedCluster cluster, Counters expected) {
    long[] healMillis = new long[cluster.peers.size()];
    for (int millis = LIVE_INTERVAL_MILLIS;
        millis < TIMEOUT_MILLIS;
        millis += LIVE_INTERVAL_MILLIS) {
      cluster.runLoad(LIVE_INTERVAL_MILLIS, LIVE_INTERVAL_MILLIS);
      for (int index = 0; index < healMillis.length; index++) {
        Counters version = cluster.peers.get(index).replica.version;
        if (healMillis[index] == 0 && expected.isCoveredBy(version, version)) {
          healMillis[index] = millis;
        }
      }
      if (Arrays.stream(healMillis).allMatch(time -> time > 0)) {
        return Arrays.stream(healMillis).sorted().toArray();
      }
    }
    throw new AssertionError("the heal takes more than " + TIMEOUT_MILLIS + " ms");
  }
}
