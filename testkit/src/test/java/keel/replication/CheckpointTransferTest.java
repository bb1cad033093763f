package keel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTransferTest {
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
    assertThat(joiner.replica.hasManual).isEqualTo(isMemoryArea);
    var source = joiner.replicator.getStatus().transfer().source();
    cluster.killPeer((SimulatedPeer) cluster.network.findProcess(source));
    cluster.runLoad(2000, 10);
    cluster.network.runUntil(() -> joiner.replica.hasMemoryArea, 5000);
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
    assertThat(laptop.replica.installedCheckpointCount).isEqualTo(hasFetchedHistory ? 1 : 2);
  }

  /** A slow merge outlasts several advices, all of which are out of date at its end. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void adviceIsIgnoredWhileAnotherNeighborHasTheEdits(int mergeMicrosPerEdit) {
    SimulatedCluster cluster = new SimulatedCluster(3, 2);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.replica.mergeMicrosPerEdit = mergeMicrosPerEdit;
    cluster.peers.getFirst().makeEdits(5000, 1000);
    SimulatedPeer joiner = cluster.joinPeer(cluster.peers.getFirst());
    joiner.replica.isHistoryWritable = false;
    cluster.network.runFor(5000);
    laptop.replicator.addAddress(joiner.address);
    laptop.replicator.setOnline(true);
    cluster.awaitConvergence();
    cluster.network.runFor(5000);
    assertThat(laptop.replica.installedCheckpointCount).isEqualTo(1);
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
    assertThat(joiner.replica.hasManual).as("editable without a witness").isFalse();

    cluster.restartPeer(founder, false);
    cluster.network.runUntil(() -> joiner.replica.hasMemoryArea, 10_000);

    assertThat(joiner.replica.storedChunkCount).isEqualTo(chunkCount);
    cluster.awaitConvergence();
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinerEditsBeforeTheMemoryAreaOnlyIfAWitnessHasSyncedTheEdits(boolean isWitnessBehind) {
    SimulatedCluster cluster = new SimulatedCluster(7, 2);
    SimulatedPeer source = cluster.peers.getFirst();
    SimulatedPeer witness = cluster.peers.getLast();
    witness.replica.isDiskFull = isWitnessBehind;
    source.makeEdits(100, 2000);
    SimulatedPeer joiner = cluster.joinPeer(source);
    cluster.network.runUntil(() -> joiner.replica.hasManual, 5000);
    assertThat(joiner.replica.hasMemoryArea).isEqualTo(isWitnessBehind);
    assertThat(witness.replica.flushCount).isEqualTo(isWitnessBehind ? 0 : 1);
  }

  /** The founder has 1,000 new edits of an estimated 100 KB each. */
  @ParameterizedTest
  @CsvSource({"150, 100, 1", "300, 100, 0", "150, 600, 0"})
  void checkpointIsInstalledOnceIfFasterThanMerging(
      long checkpointMegabytes, int ownEditCount, int expectedCount) {
    SimulatedCluster cluster = new SimulatedCluster(7, 5);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.makeEdits(ownEditCount, 30);
    cluster.peers.getFirst().makeEdits(1000, 30);
    cluster.network.runFor(20_000);
    for (SimulatedPeer peer : cluster.peers) {
      peer.replica.estimatedEditBytes = 100 << 10;
      peer.replica.checkpointBytes = checkpointMegabytes << 20;
      peer.replica.installedCheckpointCount = 0;
    }

    cluster.heal();

    assertThat(cluster.awaitConvergence()).isLessThan(500);
    cluster.network.runFor(5000);
    for (SimulatedPeer peer : cluster.peers) {
      assertThat(peer.replica.installedCheckpointCount)
          .isEqualTo(peer.equals(laptop) ? expectedCount : 0);
    }
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @Test
  void laptopsThatMetEachOtherFirstExchangeWithTheYardAtOnce() {
    SimulatedCluster cluster = new SimulatedCluster(8, 12);
    SimulatedPeer founder = cluster.peers.getFirst();
    List<SimulatedPeer> laptops = cluster.peers.subList(6, 12);
    for (SimulatedPeer laptop : laptops) {
      laptop.replicator.setOnline(false);
      laptop.side = 1;
      laptop.makeEdits(2500, 30);
      laptop.replica.isDiskFull = true; // Each keeps a backlog, and confirms no edit.
    }
    laptops.forEach(laptop -> laptop.replicator.setOnline(true));
    for (int index = 0; index < 20_000; index++) {
      founder.makeEdit(30, 50);
    }
    cluster.peers.subList(0, 6).forEach(peer -> peer.replica.estimatedEditBytes = 2 << 10);
    cluster.network.runFor(20_000);
    int editCount = founder.replica.edits.size();

    cluster.heal();
    cluster.network.runFor(1200);

    assertThat(laptops).anyMatch(laptop -> laptop.replica.installedCheckpointCount > 1);
    assertThat(founder.replica.edits.size()).isEqualTo(editCount + 6 * 2500);
  }

  @Test
  void thirtyJoinersUseSeveralSources() {
    SimulatedCluster cluster = new SimulatedCluster(5, 1);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(500, 2000);
    for (int index = 0; index < 30; index++) {
      cluster.joinPeer(founder);
    }
    Map<SimulatedPeer, PeerAddress> sources = new HashMap<>();
    cluster.network.runUntil(
        () -> {
          for (SimulatedPeer peer : cluster.peers) {
            var transfer = peer.replicator.getStatus().transfer();
            if (transfer != null) {
              sources.put(peer, transfer.source());
            }
          }
          return cluster.peers.stream().allMatch(peer -> peer.replica.hasMemoryArea);
        },
        10_000);
    assertThat(sources).hasSize(30);
    assertThat(Collections.frequency(sources.values(), founder.address)).isLessThan(20);
    cluster.awaitConvergence();
  }

  @Test
  void farBehindPeerInstallsCheckpointAndThenFetchesHistoryInParts() {
    SimulatedCluster cluster = new SimulatedCluster(6, 2);
    SimulatedPeer founder = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.makeEdits(200, 30);
    founder.makeEdits(2000, 2000);
    founder.replica.estimatedEditBytes = 1 << 20;
    laptop.replica.historyPartCount = 0;
    cluster.network.runFor(20_000);
    cluster.heal();
    assertThat(cluster.awaitConvergence()).isLessThan(5000);
    assertThat(laptop.replica.installedCheckpointCount).isEqualTo(2);

    cluster.network.runUntil(() -> laptop.replica.historyPartCount == 1, 10_000);
    cluster.restartPeer(founder, false);
    cluster.network.runUntil(() -> laptop.replica.getHistoryGap() == null, 30_000);
    assertThat(laptop.replica.historyPartCount).isEqualTo(16);
    assertThat(cluster.listWarnings()).isEmpty();
  }
}
