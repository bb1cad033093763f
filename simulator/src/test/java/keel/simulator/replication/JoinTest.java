package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.EditRange;
import keel.replication.version.EditRanges;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinContinuesFromAnotherSource(boolean isMemoryArea) {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    cluster.peers.getFirst().makeEdits(100, 2000);
    cluster.awaitConvergence();
    SimulatedPeer joiner = cluster.joinPeer(cluster.peers.getFirst());
    cluster.network.runUntil(
        () -> {
          var transfer = joiner.replicator.getStatus().transfer();
          return transfer != null && transfer.isMemoryArea() == isMemoryArea;
        },
        1000);
    assertThat(joiner.replica.hasManual).isFalse();
    var source = joiner.replicator.getStatus().transfer().source();
    cluster.killPeer((SimulatedPeer) cluster.network.findProcess(source));
    cluster.runLoad(2000, 10);
    cluster.network.runUntil(() -> joiner.replica.hasManual, 5000);
    cluster.awaitConvergence();
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentPeerCatchesUpFromRecentJoiner(boolean hasFetchedHistory) {
    SimulatedCluster cluster = new SimulatedCluster(2, 2);
    SimulatedPeer founder = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.makeEdits(200, 30);
    founder.makeEdits(500, 30);
    SimulatedPeer joiner = cluster.joinPeer(founder);
    joiner.replica.isHistoryWritable = hasFetchedHistory;
    cluster.network.runFor(20_000);
    cluster.killPeer(founder);
    cluster.heal();
    assertThat(cluster.awaitConvergence()).isLessThan(3000);
    assertThat(joiner.replica.servedStateCount).isEqualTo(hasFetchedHistory ? 0 : 1);
  }

  /** The pause lengthens a round trip, on which the time until the next request depends. */
  @ParameterizedTest
  @ValueSource(ints = {300, 400, 500, 600})
  void wholeStateArrivesSoonAfterAPauseOfItsSource(int millisUntilPause) {
    SimulatedCluster cluster = new SimulatedCluster(2, 2);
    SimulatedPeer founder = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.makeEdit(30);
    founder.makeEdits(500, 30);
    SimulatedPeer joiner = cluster.joinPeer(founder);
    joiner.replica.isHistoryWritable = false;
    cluster.network.runFor(20_000);
    cluster.killPeer(founder);

    cluster.heal();
    cluster.network.runFor(millisUntilPause);
    joiner.setPaused(true);
    cluster.network.runFor(4000);
    joiner.setPaused(false);

    assertThat(cluster.awaitConvergence()).isLessThan(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void wholeStateIsNotSentWhileAnotherNeighborHasTheEdits(int mergeMicrosPerEdit) {
    SimulatedCluster cluster = new SimulatedCluster(3, 2);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.replica.mergeMicros = mergeMicrosPerEdit;
    cluster.peers.getFirst().makeEdits(5000, 1000);
    SimulatedPeer joiner = cluster.joinPeer(cluster.peers.getFirst());
    joiner.replica.isHistoryWritable = false;
    cluster.network.runFor(5000);
    laptop.replicator.addAddress(joiner.address);
    laptop.replicator.setOnline(true);
    cluster.awaitConvergence();
    cluster.network.runFor(5000);
    assertThat(joiner.replica.servedStateCount).isZero();
  }

  @Test
  void joinResumesAtNextChunkFromAnotherSource() {
    SimulatedCluster cluster = new SimulatedCluster(4, 2);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(100, 2000);
    cluster.awaitConvergence();
    int chunkCount = founder.replica.openCheckpointSource(0).join().getChunkCount();
    SimulatedPeer joiner = cluster.joinPeer(founder);
    cluster.network.runUntil(() -> joiner.replica.storedChunkCount >= 30, 1000);

    cluster.killPeer(founder);
    cluster.network.runUntil(() -> joiner.replica.hasManual, 30_000);

    assertThat(joiner.replica.storedChunkCount).isEqualTo(chunkCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinResumesAtNextChunkWhenSourceRestarts(boolean isMemoryArea) {
    SimulatedCluster cluster = new SimulatedCluster(4, 1);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(100, 2000);
    int chunkCount = founder.replica.openCheckpointSource(0).join().getChunkCount();
    SimulatedPeer joiner = cluster.joinPeer(founder);
    int interruptedIndex = isMemoryArea ? 105 : 30;
    cluster.network.runUntil(() -> joiner.replica.storedChunkCount >= interruptedIndex, 1000);
    assertThat(joiner.replica.storedChunkCount).isLessThan(chunkCount - 10);

    cluster.restartPeer(founder, false);
    cluster.network.runUntil(() -> joiner.replica.hasManual, 10_000);

    assertThat(joiner.replica.storedChunkCount).isEqualTo(chunkCount);
    cluster.awaitConvergence();
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @Test
  void longJoinContinuesFromAnotherSourceWithinSecondsOfAKill() {
    SimulatedCluster cluster = new SimulatedCluster(4, 3);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(100, 20_000);
    cluster.awaitConvergence();
    SimulatedPeer joiner = cluster.joinPeer(founder);
    joiner.accessLink = new AccessLink(0.5, 0);
    cluster.network.runUntil(() -> joiner.replica.storedChunkCount >= 60, 60_000);

    cluster.killPeer(founder);
    cluster.network.runFor(6000);

    assertThat(joiner.replica.storedChunkCount).isGreaterThan(65);
  }

  @Test
  void longJoinRepeatsNoChunkAfterASilenceOfSeconds() {
    SimulatedCluster cluster = new SimulatedCluster(4, 3);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(100, 20_000);
    cluster.awaitConvergence();
    int chunkCount = founder.replica.openCheckpointSource(0).join().getChunkCount();
    SimulatedPeer joiner = cluster.joinPeer(founder);
    joiner.accessLink = new AccessLink(0.5, 0);
    cluster.network.runUntil(() -> joiner.replica.storedChunkCount >= 60, 60_000);

    founder.side = 1;
    cluster.network.runFor(6000);
    cluster.heal();
    cluster.network.runUntil(() -> joiner.replica.hasManual, 120_000);

    assertThat(joiner.replica.storedChunkCount).isEqualTo(chunkCount);
  }

  @Test
  void thirtyJoinersUseSeveralSourcesOfChunksThatAreEncodedOnce() {
    SimulatedCluster cluster = new SimulatedCluster(5, 1);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(500, 2000);
    for (int index = 0; index < 30; index++) {
      cluster.joinPeer(founder);
    }
    cluster.network.runUntil(
        () -> cluster.peers.stream().allMatch(peer -> peer.replica.hasManual), 10_000);

    assertThat(cluster.countJoinsFrom(founder)).isBetween(1L, 19L);
    assertThat(cluster.peers.stream().mapToInt(peer -> peer.replica.encodedChunkCount).sum())
        .isEqualTo(founder.replica.openCheckpointSource(0).join().getChunkCount());
    cluster.awaitConvergence();
  }

  /** Four downloads from one source take a second, so the first five sources alone would need 8. */
  @Test
  void sourcesMultiplyWithEachWaveOfJoiners() {
    SimulatedCluster cluster = new SimulatedCluster(5, 1);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(20, 50_000);
    for (int index = 0; index < 149; index++) {
      cluster.joinPeer(founder).replica.isHistoryWritable = false;
    }
    cluster.peers.forEach(peer -> peer.accessLink = new AccessLink(35, 1));
    assertThat(cluster.awaitConvergence()).isLessThan(6000);
  }

  @Test
  void historyFollowsTheStateAndSurvivesARestartOfItsSource() {
    SimulatedCluster cluster = new SimulatedCluster(6, 2);
    SimulatedPeer founder = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.makeEdits(200, 30);
    founder.makeEdits(8000, 2000);
    cluster.network.runFor(20_000);
    cluster.heal();
    assertThat(cluster.awaitConvergence()).isLessThan(1000);
    EditRange gap = laptop.replica.listHistoryGaps().getFirst();
    cluster.network.runUntil(() -> EditRanges.countIds(gap) == 0, 10_000);
    assertThat(laptop.replica.listHistoryGaps()).isNotEmpty();
    cluster.restartPeer(founder, false);
    cluster.network.runUntil(() -> laptop.replica.listHistoryGaps().isEmpty(), 10_000);
    assertThat(laptop.replica.installedCheckpointCount).isEqualTo(1);
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @Test
  void peerWithEnoughLinksStillDialsAGivenAddressThatItHasNotMet() {
    SimulatedCluster cluster = new SimulatedCluster(7, 6);
    SimulatedPeer lost = cluster.joinPeer(cluster.peers.getFirst());
    cluster.killPeer(lost);
    SimulatedPeer joiner = cluster.joinPeer(lost);

    cluster.peers.get(1).replicator.addAddress(joiner.address);
    cluster.network.runFor(3000);

    assertThat(joiner.replica.hasManual).isTrue();
  }
}
