package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Edit;
import keel.replication.ReplicationStatus;
import keel.replication.engine.Replicator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations are virtual, so they check the protocol's timers and not the machine's speed. */
class OverlayTest {
  @Test
  void thousandPeersJoinThroughOneInviter() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1000);
    assertThat(cluster.countJoinsFrom(cluster.peers.getFirst())).isBetween(1L, 99L);
    assertThat(cluster.peers)
        .allSatisfy(
            peer -> assertThat(peer.replicator.getStatus().connectedPeerCount()).isBetween(3, 12));
    cluster.runLoad(100, 1);
    assertThat(cluster.awaitConvergence()).isLessThanOrEqualTo(100);
    assertThat(cluster.listWarnings()).isEmpty();
  }

  /** A paused peer accepts connections and answers no handshake, as a forwarder in a partition. */
  @Test
  void probesContinueWhileHandshakesGetNoAnswer() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16);
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.network.runFor(10_000);
    cluster.peers.subList(0, 15).forEach(peer -> peer.setPaused(true));
    laptop.makeEdits(10, 30);
    cluster.network.runFor(10_000);

    for (int interval = 0; interval < 60; interval++) {
      int previousCount = laptop.connectCount;
      cluster.network.runFor(1000);
      assertThat(laptop.connectCount).isGreaterThan(previousCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "150, 1, 30000",
    "150, 8, 30000",
    "150, 75, 30000",
    "30, 1, 180000",
    "2, 1, 180000",
    "6, 3, 180000",
    "20, 1, 700",
    "20, 1, 1500",
    "20, 10, 3500",
    "20, 10, 7000"
  })
  void healsWithinOneSecond(int peerCount, int separatedCount, long partitionMillis) {
    SimulatedCluster cluster = new SimulatedCluster(partitionMillis, peerCount);
    for (int round = 0; round < 2; round++) {
      cluster.peers.subList(0, separatedCount).forEach(peer -> peer.side = 1);
      cluster.peers.getFirst().makeEdits(1000, 30);
      cluster.runLoad(500, 2);
      cluster.network.runFor(partitionMillis - 500 + cluster.network.random.nextInt(100));
      cluster.heal();
      assertThat(cluster.awaitConvergence()).isLessThan(1000);
      cluster.network.runFor(10_000);
    }
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 450", "4, 1, 200", "30, 1, 200", "6, 3, 350"})
  void healIsNoticedBehindAForwarderThatAcceptsConnections(
      int peerCount, int separatedCount, long timeoutMillis) {
    SimulatedCluster cluster = new SimulatedCluster(peerCount, peerCount);
    cluster.network.acceptsConnectionsInPartition = true;
    for (long partitionMillis : List.of(2000, 5100, 7230, 18_340, 61_450)) {
      cluster.peers.subList(0, separatedCount).forEach(peer -> peer.side = 1);
      cluster.peers.getFirst().makeEdits(10, 30);
      cluster.network.runFor(partitionMillis);
      cluster.heal();
      assertThat(cluster.awaitConvergence())
          .as("after %d ms", partitionMillis)
          .isLessThan(timeoutMillis);
      cluster.network.runFor(10_000);
    }
  }

  @Test
  void editsAreVisibleWithinFiftyMilliseconds() {
    SimulatedCluster cluster = new SimulatedCluster(2, 150);
    for (int index = 0; index < 20; index++) {
      cluster.runLoad(30, 1);
      Edit edit = cluster.pickPeer().makeEdit(30);
      cluster.runLoad(50, 1);
      assertThat(cluster.peers).allMatch(peer -> peer.replica.version.contains(edit.getId()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 40, 150})
  void linkCountStaysSmall(int peerCount) {
    SimulatedCluster cluster = new SimulatedCluster(2, peerCount);
    // A peer may have just lost a link, and keeps those that its neighbours cannot spare.
    assertThat(cluster.peers)
        .allSatisfy(
            peer -> assertThat(peer.replicator.getStatus().connectedPeerCount()).isBetween(3, 12));
  }

  @Test
  void editsKeepArrivingWhileTheRootIsReplaced() {
    SimulatedCluster cluster = new SimulatedCluster(2, 40);
    cluster.runLoad(500, 5);
    cluster.killPeer(cluster.peers.getFirst());
    for (int index = 0; index < 12; index++) {
      Edit edit = cluster.pickPeer().makeEdit(30);
      cluster.runLoad(700, 5);
      assertThat(cluster.peers)
          .as("edit %d", index)
          .allMatch(peer -> peer.replica.version.contains(edit.getId()));
    }
  }

  @Test
  void idlePeersSendTheirHeartbeatsTogether() {
    SimulatedCluster cluster = new SimulatedCluster(2, 30);
    int activeIntervalCount = 0;
    for (int millis = 0; millis < 5000; millis += 25) {
      long packetCount = cluster.network.packetCount;
      cluster.network.runFor(25);
      activeIntervalCount += cluster.network.packetCount > packetCount ? 1 : 0;
    }
    // Ten bursts, each of which may span two intervals.
    assertThat(activeIntervalCount).isBetween(10, 20);
  }

  @Test
  void joinerRedialsAnInviterThatLostPowerDuringTheHandshake() {
    SimulatedCluster cluster = new SimulatedCluster(9, 1);
    cluster.network.delayMicros = 10_000;
    SimulatedPeer joiner = cluster.joinPeer(cluster.peers.getFirst());
    cluster.network.runFor(35);
    cluster.restartPeer(cluster.peers.getFirst(), false);
    assertThat(cluster.network.runUntil(() -> joiner.replica.hasManual, 30_000)).isLessThan(5000);
  }

  @Test
  void formerOwnAddressIsDialedWhenItIsAnnouncedAgain() {
    SimulatedCluster cluster = new SimulatedCluster(3, 1);
    SimulatedPeer peer = cluster.peers.getFirst();
    peer.replicator.addAddress(peer.address);
    cluster.network.runFor(5000);
    long attemptCount = cluster.network.attemptCount;
    peer.replicator.addAddress(peer.address);
    cluster.network.runFor(5000);
    assertThat(cluster.network.attemptCount).isEqualTo(attemptCount + 1);
  }

  @Test
  void formerOwnAddressIsDialedAfterANetworkChange() {
    SimulatedCluster cluster = new SimulatedCluster(3, 1);
    SimulatedPeer peer = cluster.peers.getFirst();
    peer.replicator.addAddress(peer.address);
    cluster.network.runFor(5000);
    long attemptCount = cluster.network.attemptCount;
    peer.replicator.onNetworkChanged();
    cluster.network.runFor(5000);
    assertThat(cluster.network.attemptCount).isEqualTo(attemptCount + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void oneAnnouncementConnectsTwoOverlaysAtNewAddresses(int seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 12);
    for (int index = 0; index < 12; index++) {
      cluster.peers.getFirst().storedState = new byte[0];
      cluster.peers.getFirst().side = 1 + index / 6;
      SimulatedPeer previous = cluster.peers.getLast();
      SimulatedPeer restarted = cluster.restartPeer(cluster.peers.getFirst(), true);
      if (index % 6 != 0) {
        restarted.replicator.addAddress(previous.address);
      }
    }
    cluster.peers.getFirst().makeEdit(30);
    cluster.network.runFor(20_000);
    cluster.heal();

    for (SimulatedPeer listener : cluster.peers.subList(1, 12)) {
      listener.replicator.addDiscoveredAddress(cluster.peers.getFirst().address);
    }

    assertThat(cluster.awaitConvergence()).isLessThan(1000);
  }

  @Test
  void pausedPeerKeepsItsLinks() {
    SimulatedCluster cluster = new SimulatedCluster(3, 5);
    SimulatedPeer slow = cluster.peers.getLast();
    var links = slow.listOpenLinks();
    long handshakeCount = cluster.network.handshakeCount;
    slow.setPaused(true);
    cluster.network.runFor(4000);
    slow.setPaused(false);
    cluster.network.runFor(3000);
    assertThat(slow.listOpenLinks()).hasSize(4).isEqualTo(links);

    assertThat(cluster.network.handshakeCount - handshakeCount).isLessThanOrEqualTo(links.size());
  }

  @Test
  void probingOfAbsentMembersIsBounded() {
    SimulatedCluster cluster = new SimulatedCluster(4, 150);
    for (int index = 0; index < 50; index++) {
      cluster.killPeer(cluster.pickPeer());
    }
    cluster.network.runFor(30_000);
    long attemptCount = cluster.network.attemptCount;
    cluster.network.runFor(10_000);
    assertThat((cluster.network.attemptCount - attemptCount) / 100.0 / 10).isBetween(0.5, 2.0);
  }

  @Test
  void peerWhoseNeighborsAllLosePowerFindsOthers() {
    SimulatedCluster cluster = new SimulatedCluster(8, 30);
    SimulatedPeer peer = cluster.peers.getLast();
    peer.listOpenLinks()
        .forEach(link -> cluster.killPeer((SimulatedPeer) link.getRemoteEnd().owner));
    peer.makeEdit(30);
    assertThat(cluster.awaitConvergence()).isLessThan(2000);
    cluster.network.runFor(20_000);
    assertThat(cluster.peers)
        .allMatch(survivor -> survivor.replicator.getStatus().connectedPeerCount() >= 4);
  }

  @Test
  void eachSideOfAThreeWayPartitionReconnects() {
    SimulatedCluster cluster = new SimulatedCluster(4, 150);
    for (int index = 0; index < 150; index++) {
      cluster.peers.get(index).side = index % 3;
    }
    List<Edit> edits = cluster.peers.stream().limit(3).map(peer -> peer.makeEdit(30)).toList();
    cluster.network.runFor(2000);
    assertThat(cluster.peers)
        .allMatch(peer -> peer.replica.version.contains(edits.get(peer.side).getId()));
  }

  @Test
  void restartedPeerAtNewAddressFindsOthersWithoutInviter() {
    SimulatedCluster cluster = new SimulatedCluster(5, 12);
    SimulatedPeer inviter = cluster.peers.getFirst();
    cluster.killPeer(inviter);
    SimulatedPeer moved = cluster.restartPeer(cluster.peers.getLast(), true);
    moved.makeEdit(30);
    assertThat(cluster.awaitConvergence()).isLessThan(1000);
    cluster.network.runFor(30_000);
    assertThat(cluster.peers.getFirst().replicator.listMembers())
        .hasSize(11)
        .filteredOn(member -> member.deviceId() == moved.replica.getDeviceId())
        .extracting(ReplicationStatus.Member::address)
        .containsExactly(moved.address);
  }

  @Test
  void offlinePeerExchangesNothingAndCountsUnsentEditsAcrossRestart() {
    SimulatedCluster cluster = new SimulatedCluster(6, 4);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.makeEdits(7, 30);
    cluster.network.runFor(10_000);
    assertThat(cluster.peers.getFirst().replica.edits).hasSize(1);
    assertThat(laptop.replicator.getStatus().connectedPeerCount()).isZero();
    assertThat(laptop.replicator.getStatus().unsentEditCount()).isEqualTo(7);
    laptop.side = 1;
    laptop = cluster.restartPeer(laptop, false);
    laptop.makeEdits(2, 30);
    cluster.network.runFor(1000);
    assertThat(laptop.replicator.getStatus().unsentEditCount()).isEqualTo(9);
    cluster.heal();
    cluster.awaitConvergence();
    cluster.network.runFor(1500);
    assertThat(laptop.replicator.getStatus().unsentEditCount()).isZero();
  }

  @Test
  void corruptStoredAddressesAreReportedAndIgnored() {
    SimulatedCluster cluster = new SimulatedCluster(7, 3);
    SimulatedPeer peer = cluster.peers.getLast();
    assertThat(Replicator.listStoredMembers(peer.storedState, 0)).hasSizeGreaterThanOrEqualTo(2);
    peer.storedState[20] ^= 1;
    SimulatedPeer restarted = cluster.restartPeer(peer, false);
    assertThat(restarted.warnings).singleElement().asString().contains("checksum");
    restarted.makeEdit(30);
    cluster.awaitConvergence();
  }
}
