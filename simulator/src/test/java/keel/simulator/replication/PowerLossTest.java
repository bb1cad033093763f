package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Several faults at once, as after a power cut in part of the yard. Durations are virtual. */
class PowerLossTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("keel.seedCount", 2));
  }

  /**
   * Partitioned laptops lose power, and two return with empty disks. The root of the tree loses
   * power as the partition ends. Both joiners hold the backlog only as part of their state.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void healNeedsNoWholeStateAfterLaptopsAndTheRootLosePower(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 40);
    SimulatedPeer founder = cluster.peers.getFirst();
    List<SimulatedPeer> laptops = List.copyOf(cluster.peers.subList(28, 40));
    AccessLink wifi = new AccessLink(80, 10);
    cluster.moveBehind(wifi, laptops);
    for (SimulatedPeer peer : cluster.peers) {
      peer.replica.recordsDependencies = false;
      peer.replica.mergeMicros = 15;
    }
    laptops.forEach(laptop -> laptop.side = 1);
    cluster.runLoad(5000, 1);
    for (SimulatedPeer laptop : laptops.subList(2, 12)) {
      cluster.restartPeer(laptop, false).accessLink = wifi;
    }
    for (SimulatedPeer wiped : laptops.subList(0, 2)) {
      cluster.killPeer(wiped);
      SimulatedPeer joiner =
          cluster.joinPeer(seed % 2 == 0 ? laptops.getLast() : cluster.peers.get(1));
      joiner.side = 1;
      joiner.accessLink = wifi;
    }
    cluster.runLoad(5000, 1);

    cluster.killPeer(founder);
    cluster.heal();
    cluster.runLoad(1000, 1);
    long millis = 1000 + cluster.network.runUntil(cluster::hasOneVersion, 30_000);

    assertThat(cluster.peers).allMatch(peer -> peer.replica.servedStateCount == 0);
    assertThat(millis).isLessThan(5000);
  }
}
