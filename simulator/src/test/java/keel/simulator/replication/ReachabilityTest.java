package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers that can reach only a few others. Durations are virtual. */
class ReachabilityTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sixtyNineLaptopsWorkThroughOneWorkstation(boolean isolatesClients) {
    SimulatedCluster cluster = new SimulatedCluster(1, 1);
    AccessLink wifi = new AccessLink(300, 10);
    wifi.isolatesClients = isolatesClients;
    for (int index = 0; index < 69; index++) {
      SimulatedPeer laptop = cluster.joinPeer(cluster.peers.getFirst());
      laptop.accessLink = wifi;
      laptop.isInboundBlocked = !isolatesClients;
      cluster.network.runUntil(() -> laptop.replica.hasManual, 1000);
    }
    cluster.network.runFor(20_000);
    cluster.peers.forEach(peer -> peer.makeEdit(30));
    assertThat(cluster.awaitConvergence()).isLessThan(200);
  }

  @Test
  void crewOfTwoMergesWithAFullWorkstation() {
    SimulatedCluster cluster = new SimulatedCluster(2, 3);
    List<SimulatedPeer> crew = List.copyOf(cluster.peers.subList(1, 3));
    for (SimulatedPeer laptop : crew) {
      laptop.side = 1;
      laptop.isInboundBlocked = true;
      laptop.makeEdits(10, 30);
    }
    for (int index = 0; index < 20; index++) {
      cluster.joinPeer(cluster.peers.getFirst()).isInboundBlocked = true;
    }
    cluster.runLoad(60_000, 1000);
    cluster.heal();
    assertThat(cluster.awaitConvergence()).isLessThan(1000);
  }

  @ParameterizedTest
  @CsvSource({"1, true, 500", "2, true, 500", "1, false, 5000", "2, false, 5000"})
  void laptopFindsTheOneRunningMemberAmong150(long seed, boolean isGiven, int timeoutMillis) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 150);
    SimulatedPeer laptop = cluster.peers.getLast();
    SimulatedPeer survivor = cluster.peers.get(77);
    laptop.side = 1;
    laptop.isInboundBlocked = true;
    if (isGiven) {
      laptop.replicator.addAddress(survivor.address);
    }
    List.copyOf(cluster.peers).stream()
        .filter(peer -> !peer.equals(laptop) && !peer.equals(survivor))
        .forEach(cluster::killPeer);
    laptop.makeEdit(30);
    cluster.network.runFor(600_000);
    cluster.heal();
    if (!isGiven) {
      laptop.replicator.onNetworkChanged();
    }
    assertThat(cluster.awaitConvergence()).isLessThan(timeoutMillis);
  }

  @Test
  void isolatedPeerBacksOffAndProbesAtOnceAfterAWake() {
    SimulatedCluster cluster = new SimulatedCluster(3, 20);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.isInboundBlocked = true;
    cluster.network.runFor(300_000);
    laptop.connectCount = 0;
    cluster.network.runFor(100_000);
    assertThat(laptop.connectCount).isBetween(50, 130);

    laptop.setAsleep(true);
    cluster.network.runFor(60_000);
    laptop.connectCount = 0;
    laptop.setAsleep(false);
    cluster.network.runFor(1500);
    assertThat(laptop.connectCount).isGreaterThan(19);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void peerBehindAFirewallReplacesALinkThatOnlyReceives(long seed, boolean hasOtherNeighbor) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 2);
    SimulatedPeer laptop = cluster.peers.getFirst();
    SimulatedPeer blocked = cluster.peers.getLast();
    cluster.network.runFor(2000);
    blocked.isInboundBlocked = true;
    laptop.setAsleep(true);
    blocked.makeEdits(1, 100);
    // The next retransmission is due 25 s after the first.
    cluster.network.runFor(9000);
    blocked.setPaused(true); // So that no probe replaces the link while it is silent.
    cluster.network.runFor(4500);
    laptop.setAsleep(false);
    if (hasOtherNeighbor) {
      cluster.joinPeer(laptop).isInboundBlocked = true;
    }
    cluster.network.runFor(1200);
    blocked.setPaused(false);

    assertThat(cluster.awaitConvergence()).isLessThan(10_000);
  }
}
