package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The work of a restarted or stalling peer must not grow with the size of its group. */
class ReturningPeerTest {
  private static final int PEER_COUNT = 60;
  private static final int RETURNING_COUNT = 4;

  enum Fault {
    /** A power loss, and then a start with long stalls. */
    RESTART,
    /** Stalls that exceed every allowance. */
    STALLS
  }

  @ParameterizedTest
  @CsvSource({"1, RESTART", "2, RESTART", "1, STALLS", "2, STALLS"})
  void handshakesAndLinksDoNotGrowWithTheGroup(long seed, Fault fault) {
    List<SimulatedPeer> small = runFault(seed, PEER_COUNT, fault, false);
    List<SimulatedPeer> large = runFault(seed, 4 * PEER_COUNT, fault, false);

    assertBounded(small, large, peer -> peer.helloCount);
    assertBounded(small, large, peer -> peer.exchangedLinks.size());
  }

  /** Any of those peers may be the only one that can dial, so each of them tries a handshake. */
  @ParameterizedTest
  @CsvSource({"1, RESTART", "1, STALLS"})
  void linksDoNotGrowWithAGroupInWhichEveryPeerWasGivenTheAddress(long seed, Fault fault) {
    assertBounded(
        runFault(seed, PEER_COUNT, fault, true),
        runFault(seed, 4 * PEER_COUNT, fault, true),
        peer -> peer.exchangedLinks.size());
  }

  private static void assertBounded(
      List<SimulatedPeer> small, List<SimulatedPeer> large, ToIntFunction<SimulatedPeer> counter) {
    int smallCount = small.stream().mapToInt(counter).sum();
    assertThat(large.stream().mapToInt(counter).sum()).isLessThan(2 * smallCount);
  }

  /** Returns the affected peers, with their counts since the start of their stalls. */
  private static List<SimulatedPeer> runFault(
      long seed, int peerCount, Fault fault, boolean isGivenToAll) {
    SimulatedCluster cluster = new SimulatedCluster(seed, peerCount);
    List<SimulatedPeer> returning =
        new ArrayList<>(cluster.peers.subList(peerCount - RETURNING_COUNT, peerCount));
    if (isGivenToAll) {
      for (SimulatedPeer peer : cluster.peers.subList(0, peerCount - RETURNING_COUNT)) {
        returning.forEach(other -> peer.replicator.addAddress(other.address));
      }
    }
    if (fault == Fault.RESTART) {
      returning.forEach(cluster::killPeer);
      cluster.runLoad(20_000, 500);
      returning.replaceAll(peer -> cluster.restartPeer(peer, false));
    }
    for (SimulatedPeer peer : returning) {
      peer.helloCount = 0;
      peer.exchangedLinks.clear();
    }
    for (int stallMillis : List.of(8000, 5000, 3000, 1000)) {
      returning.forEach(peer -> peer.consumeCpuTime(1000L * stallMillis));
      cluster.runLoad(stallMillis + 500, 500);
    }
    cluster.runLoad(10_000, 500);
    cluster.awaitConvergence();
    return returning;
  }
}
