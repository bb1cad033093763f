package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.Id;
import keel.replication.version.EditRanges;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Peers that are short of CPU time, but have no fault, must not give each other more work. */
class BusyPeersTest {
  @ParameterizedTest
  @CsvSource({"1, 600", "2, 600", "3, 600", "1, 1500", "2, 1500", "3, 1500"})
  void stallsCauseNoNewParentsLinksOrDownloads(long seed, int maxStallMillis) {
    SimulatedSites sites = new SimulatedSites(seed, 15, 45, new AccessLink(50, 80));
    List<SimulatedPeer> peers = sites.cluster.peers;
    runLoadWithStalls(sites, 200, 5, maxStallMillis);
    for (SimulatedPeer peer : peers) {
      peer.adoptionCount = 0;
      peer.connectCount = 0;
      peer.stateRequestCount = 0;
    }

    runLoadWithStalls(sites, 200, 10, maxStallMillis);

    // Each peer adds a random link once a minute, which may offer a shorter path.
    assertThat(peers.stream().mapToInt(peer -> peer.adoptionCount).sum())
        .isLessThan(2 * peers.size());
    assertThat(peers.stream().mapToInt(peer -> peer.connectCount).sum())
        .isLessThan(2 * peers.size());
    assertThat(peers.stream().mapToInt(peer -> peer.stateRequestCount).sum())
        .isLessThan(15 * peers.size());
    sites.cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void busyPeersStillReplaceALostGatewayAndItsParent(long seed) {
    SimulatedSites sites = new SimulatedSites(seed, 15, 15, new AccessLink(50, 80));
    runLoadWithStalls(sites, 200, 5, 1500);
    SimulatedPeer gateway = sites.listGateways().getFirst();
    SimulatedPeer parent = sites.findParent(gateway);
    sites.cluster.killPeer(gateway);
    sites.cluster.killPeer(parent);
    List<Id> edits = sites.cluster.peers.stream().map(peer -> peer.makeEdit(30).getId()).toList();

    runLoadWithStalls(sites, 200, 5, 1500);

    assertThat(sites.cluster.peers)
        .allMatch(peer -> edits.stream().allMatch(peer.replica.version::contains));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void routesToALostRootDieOutAmongBusyPeers(long seed) {
    SimulatedSites sites = new SimulatedSites(seed, 200, 0, new AccessLink(50, 80));
    List<SimulatedPeer> peers = sites.cluster.peers;
    SimulatedPeer root =
        peers.stream()
            .filter(peer -> peers.stream().noneMatch(other -> other.isParentOf(peer)))
            .findFirst()
            .orElseThrow();
    runLoadWithStalls(sites, 0, 3, 1500);
    sites.cluster.killPeer(root);
    runLoadWithStalls(sites, 0, 7, 1500);
    peers.forEach(peer -> peer.adoptionCount = 0);

    runLoadWithStalls(sites, 0, 6, 1500);

    assertThat(peers.stream().mapToInt(peer -> peer.adoptionCount).sum()).isLessThan(peers.size());
  }

  @Test
  void idlePeersDoNotAllDialTheBusyOnes() {
    // The links that peers add at random are about 15 for each seed.
    assertThat(LongStream.rangeClosed(1, 6).map(BusyPeersTest::countLinksOfBusyPeers).sum())
        .isLessThan(6 * 75);
  }

  /** Returns the new links, in 40 s, of ten peers that stall for up to 3.5 s at a time. */
  private static long countLinksOfBusyPeers(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 100);
    List<SimulatedPeer> busyPeers = cluster.peers.subList(90, 100);
    int[] freeMillis = new int[busyPeers.size()];
    for (int millis = 0; millis < 50_000; millis += 100) {
      for (int index = 0; index < busyPeers.size(); index++) {
        if (millis >= freeMillis[index]) {
          int stallMillis = cluster.network.random.nextInt(3500);
          busyPeers.get(index).consumeCpuTime(1000L * stallMillis);
          freeMillis[index] = millis + stallMillis + 100;
        }
      }
      if (millis == 10_000) {
        busyPeers.forEach(peer -> peer.helloCount = 0);
      }
      cluster.network.runFor(100);
    }

    return busyPeers.stream().mapToInt(peer -> peer.helloCount).sum();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void peerTakesNoThirdSmallCompositionWhileTwoWait(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 12);
    List<SimulatedPeer> laptops = cluster.peers.subList(6, 12);
    SimulatedPeer slowDesk = cluster.peers.get(5);
    slowDesk.replica.mergeMicros = 50_000;
    laptops.forEach(laptop -> laptop.replicator.setOnline(false));
    laptops.forEach(laptop -> laptop.makeEdits(100, 30));
    cluster.network.runFor(3000);

    for (SimulatedPeer laptop : laptops) {
      laptop.replicator.setOnline(true);
      cluster.network.runFor(500);
    }

    assertThat(slowDesk.replicator.getStatus().pendingEditCount()).isEqualTo(200);
    slowDesk.replica.mergeMicros = 0;
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @CsvSource({"0, 9", "600, 1"})
  void subflowsAreDialedOnlyBetweenPeersThatDoNotStall(int stallMillis, int linkCount) {
    SimulatedSites sites = new SimulatedSites(1, 1, 1, new AccessLink(8, 160));
    SimulatedPeer receiver = sites.cluster.peers.getLast();
    Runnable stall =
        () -> {
          sites.cluster.peers.forEach(peer -> peer.consumeCpuTime(1000L * stallMillis));
          sites.runLoad(sites.cluster.peers, 10, 1000, () -> false);
        };
    stall.run();
    stall.run();

    sites.cluster.peers.getFirst().makeEdit(5_000_000, 5_000_000);
    for (int second = 0; second < 3; second++) {
      stall.run();
    }

    assertThat(receiver.listOpenLinks()).hasSize(linkCount);
    sites.cluster.awaitConvergence();
  }

  /** The tree withholds an edit from the desk, which its other neighbours offer. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void peerThatMergesABacklogAsksNoNeighborOutsideTheTree(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 4);
    SimulatedPeer desk = cluster.peers.get(2);
    SimulatedPeer laptop = cluster.peers.get(3);
    desk.replica.mergeMicros = 200_000;
    laptop.replicator.setOnline(false);
    for (int count = 0; count < 200; count++) {
      laptop.makeEdit(30, 200);
    }
    laptop.replicator.setOnline(true);
    cluster.network.runUntil(() -> desk.replica.startedCompositionCount > 0, 10_000);
    cluster.network.runFor(20_000); // The tree settles.
    cluster.peers.forEach(
        peer -> peer.sendsOnlyHeartbeats = peer.isParentOf(desk) || desk.isParentOf(peer));
    desk.stateRequestCount = 0;
    List<Id> edits =
        cluster.peers.stream()
            .filter(peer -> !peer.sendsOnlyHeartbeats)
            .map(peer -> peer.makeEdit(30).getId())
            .toList();

    cluster.network.runFor(10_000);

    assertThat(desk.stateRequestCount).isZero();
    cluster.network.runUntil(() -> edits.stream().allMatch(desk.replica.version::contains), 20_000);
    assertThat(desk.stateRequestCount).isPositive();
  }

  @Test
  void requestForHistoryNamesABoundedNumberOfGaps() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    SimulatedPeer desk = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    for (int count = 0; count < 300; count++) {
      EditRange range = EditRanges.computeRange(new Difference.Edits(List.of(desk.makeEdit(30))));
      var _ =
          laptop.replica.mergeComposition(
              new Difference.Composition(range, 1, new byte[1]), range.from());
    }
    cluster.network.runFor(5000);
    assertThat(laptop.replica.listHistoryGaps()).hasSize(300);
    desk.replica.historyReaderCount = 0;
    laptop.replicator.setOnline(true);

    cluster.network.runUntil(() -> desk.replica.historyReaderCount > 0, 10_000);

    assertThat(desk.replica.historyReaderCount).isLessThanOrEqualTo(64);
    cluster.awaitHistory();
  }

  /** Each peer stalls once in two seconds, at a time of its own. */
  private static void runLoadWithStalls(
      SimulatedSites sites, int editsPerSecond, int periodCount, int maxStallMillis) {
    List<SimulatedPeer> peers = sites.cluster.peers;
    int[] offsets = peers.stream().mapToInt(_ -> sites.network.random.nextInt(200)).toArray();
    for (int tick = 0; tick < 200 * periodCount; tick++) {
      for (int index = 0; index < peers.size(); index++) {
        if (tick % 200 == offsets[index]) {
          peers.get(index).consumeCpuTime(sites.network.random.nextInt(1000 * maxStallMillis));
        }
      }
      sites.runLoad(peers, editsPerSecond, 10, () -> false);
    }
  }
}
