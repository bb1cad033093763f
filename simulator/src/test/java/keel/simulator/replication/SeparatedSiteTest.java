package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The loss and the return of the root must not make a whole site dial. */
class SeparatedSiteTest {
  private static final int SITE_PEER_COUNT = 100;
  private static final int SLOW_PEER_COUNT = 6;

  @Test
  void healOpensFewFarLinksAfterAMachineWasOverloaded() {
    long count = LongStream.rangeClosed(1, 2).map(SeparatedSiteTest::countFarLinksOfHeal).sum();
    assertThat(count).isLessThan(100);
  }

  private static long countFarLinksOfHeal(long seed) {
    SimulatedSites sites =
        new SimulatedSites(seed, SITE_PEER_COUNT, SITE_PEER_COUNT, new AccessLink(50, 80));
    SimulatedCluster cluster = sites.cluster;
    // The packets of an overloaded machine wait too, so its links are measured as far.
    AccessLink delayingLink = new AccessLink(1000, 50);
    for (SimulatedPeer stopped : sites.listPeers(1).subList(0, SLOW_PEER_COUNT)) {
      SimulatedPeer peer = cluster.restartPeer(stopped, false);
      peer.accessLink = delayingLink;
      scheduleStalls(peer, sites.network.getMicros() + 20_000_000);
    }
    cluster.runLoad(5000, 500);
    cluster.peers.forEach(peer -> peer.side = peer.zone);
    cluster.runLoad(25_000, 500);

    cluster.heal();
    cluster.runLoad(4500, 500);

    long linkCount = sites.countCrossingLinks();
    cluster.awaitConvergence();
    return linkCount;
  }

  private static void scheduleStalls(SimulatedPeer peer, long endMicros) {
    long stallMicros = peer.network.random.nextLong(3_000_000);
    peer.consumeCpuTime(stallMicros);
    if (peer.network.getMicros() < endMicros) {
      peer.network.schedule(stallMicros + 50_000, () -> scheduleStalls(peer, endMicros));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "2, 100", "3, 100", "1, 300", "2, 300", "1, 600", "2, 600"})
  void peersThatAreAllFarFromEachOtherAgreeOnANewRoot(long seed, int roundTripMillis) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 30);
    List<SimulatedPeer> peers = cluster.peers;
    cluster.moveBehind(new AccessLink(1000, roundTripMillis), peers);
    cluster.runLoad(20_000, 500);
    cluster.killPeer(
        peers.stream()
            .filter(peer -> peers.stream().noneMatch(other -> other.isParentOf(peer)))
            .findFirst()
            .orElseThrow());
    cluster.runLoad(20_000, 500);
    peers.forEach(peer -> peer.adoptionCount = 0);

    cluster.runLoad(4000, 500);

    assertThat(peers.stream().mapToInt(peer -> peer.adoptionCount).sum()).isLessThan(peers.size());
  }
}
