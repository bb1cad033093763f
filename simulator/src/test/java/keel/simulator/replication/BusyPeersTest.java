package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers that are short of CPU time, but have no fault, must not give each other more work. */
class BusyPeersTest {
  /** Too short to make a link suspect. */
  private static final int MAX_STALL_MICROS = 600_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stallsAlongThePathChangeNoParent(long seed) {
    SimulatedSites sites = new SimulatedSites(seed, 15, 45, new AccessLink(50, 80));
    List<SimulatedPeer> peers = sites.cluster.peers;
    peers.forEach(peer -> peer.adoptionCount = 0);

    runLoadWithStalls(sites, 20);

    // A new random link may offer a shorter path.
    assertThat(peers.stream().mapToInt(peer -> peer.adoptionCount).sum())
        .isLessThan(peers.size() / 4);
    sites.cluster.awaitConvergence();
  }

  /** Each peer stalls once a second, at a time of its own. */
  private static void runLoadWithStalls(SimulatedSites sites, int secondCount) {
    List<SimulatedPeer> peers = sites.cluster.peers;
    int[] offsets = peers.stream().mapToInt(_ -> sites.network.random.nextInt(100)).toArray();
    for (int tick = 0; tick < 100 * secondCount; tick++) {
      for (int index = 0; index < peers.size(); index++) {
        if (tick % 100 == offsets[index]) {
          peers.get(index).consumeCpuTime(sites.network.random.nextInt(MAX_STALL_MICROS));
        }
      }
      sites.runLoad(peers, 200, 10, () -> false);
    }
  }
}
