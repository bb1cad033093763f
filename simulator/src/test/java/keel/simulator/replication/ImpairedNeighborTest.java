package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault of one peer or link neither stalls the others nor makes their status wrong. */
class ImpairedNeighborTest {
  @Test
  void backlogBypassesAParentWithAFullDisk() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedPeer laptop = cluster.peers.getLast();
    List<SimulatedPeer> desks = cluster.peers.subList(0, 2);
    laptop.replicator.setOnline(false);
    laptop.makeEdits(1000, 20_000);
    cluster.network.runFor(3000);
    for (SimulatedPeer desk : desks) {
      desk.replica.isDiskFull = true;
      desk.partSource = null;
    }
    laptop.replicator.setOnline(true);
    cluster.network.runFor(100);
    SimulatedPeer healthy =
        desks.stream().filter(desk -> desk.partSource == null).findFirst().orElseThrow();
    healthy.replica.isDiskFull = false;

    cluster.network.runUntil(
        () -> healthy.replica.edits.size() == laptop.replica.edits.size(), 10_000);
  }

  @Test
  void fullDiskDoesNotRepeatTheMergeOfAWholeBacklog() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    cluster.peers.getFirst().makeEdits(10_000, 1000);
    laptop.replica.mergeMicros = 200;
    laptop.replica.failsToLogCompositions = true;
    laptop.replicator.setOnline(true);
    cluster.network.runFor(5000);
    laptop.replica.startedCompositionCount = 0;

    cluster.network.runFor(10_000);

    // Each of the ten compositions takes 0.2 s.
    assertThat(laptop.replica.startedCompositionCount).isBetween(5, 10);
    laptop.replica.failsToLogCompositions = false;
    assertThat(cluster.awaitConvergence()).isLessThan(4000);
  }

  /** With 700 ms for each of its three edits, composing the state outlasts every link. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700_000})
  void wholeStateCrossesALinkThatIsResetEvery1500Millis(int composeMicros) {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    SimulatedPeer founder = cluster.peers.getFirst();
    SimulatedPeer receiver = cluster.peers.getLast();
    receiver.replicator.setOnline(false);
    founder.makeEdit(30);
    SimulatedPeer joiner = cluster.joinPeer(founder);
    cluster.network.runUntil(() -> joiner.replica.hasManual, 500);
    founder.replicator.setOnline(false);
    joiner.makeEdit(30);
    joiner.replica.composeMicros = composeMicros;
    receiver.replicator.setOnline(true);
    receiver.replicator.addAddress(joiner.address);

    for (int resetCount = 0; resetCount < 6; resetCount++) {
      cluster.network.runFor(1500);
      joiner.listOpenLinks().forEach(SimulatedLink::reset);
    }

    assertThat(receiver.replica.edits).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void backlogComesFromTheNeighborWithoutARateLimit(int unlimitedIndex) {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    cluster.peers.getFirst().makeEdits(1000, 4000);
    cluster.network.runFor(5000);
    for (int index = 0; index < 3; index++) {
      cluster.peers.get(index).replica.composeMicros = 2000;
    }
    laptop.replicator.setOnline(true);
    // Like the burst of a traffic shaper, this gives each link a short round trip.
    cluster.network.runFor(400);
    for (int index = 0; index < 3; index++) {
      cluster.peers.get(index).replica.composeMicros = 0;
      cluster.peers.get(index).accessLink =
          index == unlimitedIndex ? null : new AccessLink(0.256, 0);
    }

    assertThat(cluster.awaitConvergence()).isLessThan(9600);
  }

  @Test
  void resumedPeerDoesNotDateBufferedMessagesByTheirArrival() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedPeer paused = cluster.peers.getFirst();
    SimulatedPeer absent = cluster.peers.getLast();
    paused.setPaused(true);
    cluster.network.runFor(1000);
    absent.replicator.setOnline(false);
    long offlineMillis = absent.getWallClockMillis();
    cluster.network.runFor(12_000);
    paused.setPaused(false);
    cluster.network.runFor(30_000);

    assertThat(cluster.peers.subList(0, 2))
        .flatExtracting(peer -> peer.replicator.listMembers())
        .filteredOn(member -> member.deviceId() == absent.replica.getDeviceId())
        .hasSize(2)
        .allSatisfy(
            member ->
                assertThat(member.lastSeenMillis()).isBetween(offlineMillis - 2000, offlineMillis));
  }
}
