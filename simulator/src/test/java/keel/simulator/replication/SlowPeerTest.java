package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keel.core.Edit;
import keel.simulator.network.AccessLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a heal, a slow peer must get no more work than a fast one, and must delay no other peer. */
class SlowPeerTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void backlogPassesARelayThatStillMergesAnEarlierOne(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 20);
    List<SimulatedPeer> laptops = cluster.peers.subList(18, 20);
    List<SimulatedPeer> slowDesks = cluster.peers.subList(0, 12);
    List<SimulatedPeer> fastDesks = cluster.peers.subList(12, 18);
    laptops.forEach(laptop -> laptop.replicator.setOnline(false));
    laptops.forEach(laptop -> laptop.makeEdits(1000, 30));
    Edit last = laptops.getLast().makeEdit(30);
    slowDesks.forEach(desk -> desk.replica.mergeMicros = 5000);
    runLoad(cluster, fastDesks, 3000);

    laptops.getFirst().replicator.setOnline(true);
    runLoad(cluster, fastDesks, 1000);
    laptops.getLast().replicator.setOnline(true);
    runLoad(cluster, fastDesks, 500);

    assertThat(fastDesks).allMatch(desk -> desk.replica.version.contains(last.getId()));
    assertThat(slowDesks).allMatch(desk -> desk.replicator.getStatus().pendingEditCount() > 2000);
    cluster.awaitConvergence();
  }

  /** The suspension starts during the merge of a backlog, and live edits keep arriving. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void suspendedPeerMergesNothingAndThenCatchesUp(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 6);
    SimulatedPeer laptop = cluster.peers.getLast();
    SimulatedPeer suspended = cluster.peers.getFirst();
    List<SimulatedPeer> desks = cluster.peers.subList(1, 5);
    laptop.replicator.setOnline(false);
    laptop.makeEdits(2000, 30);
    suspended.replica.mergeMicros = 1000;
    runLoad(cluster, desks, 3000);
    laptop.replicator.setOnline(true);
    runLoad(cluster, desks, 1000);

    CompletableFuture<Void> end = new CompletableFuture<>();
    CompletableFuture<Void> idle = suspended.replicator.suspendMerges(end);
    assertThat(idle).isNotDone();
    CompletableFuture<Long> idleDigest = idle.thenApply(_ -> suspended.replica.getVersionDigest());
    runLoad(cluster, desks, 5000);

    assertThat(idleDigest).isCompletedWithValue(suspended.replica.getVersionDigest());
    end.complete(null);
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void longMergeStartsNoDownloadOfLiveEdits(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 12);
    SimulatedPeer laptop = cluster.peers.getLast();
    List<SimulatedPeer> desks = cluster.peers.subList(0, 11);
    laptop.replicator.setOnline(false);
    laptop.makeEdits(5000, 30);
    desks.forEach(desk -> desk.replica.mergeMicros = 100);
    SimulatedPeer slowDesk = desks.get(5);
    slowDesk.replica.mergeMicros = 1000;
    runLoad(cluster, desks, 3000);
    laptop.replicator.setOnline(true);
    runLoad(cluster, desks, 400);

    slowDesk.stateRequestCount = 0;
    runLoad(cluster, desks, 4000);

    assertThat(slowDesk.stateRequestCount).isZero();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void laptopThatStallsDoesNotSuspectItsSource(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 12);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.accessLink = new AccessLink(10, 10);
    laptop.makeEdit(30);
    cluster.peers.getFirst().makeEdits(10_000, 2000);
    cluster.network.runFor(20_000);
    cluster.heal();
    cluster.network.runFor(1000);

    int linkCount = laptop.replicator.getStatus().connectedPeerCount();

    // The stall ends before the bytes that have arrived meanwhile are read.
    laptop.consumeCpuTime(450_000);

    assertThat(laptop.replicator.getStatus().connectedPeerCount()).isEqualTo(linkCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "2, 10", "3, 10", "1, 3", "2, 3", "3, 3"})
  void laptopsThatReturnFirstKeepTheirShareOfTheWifi(long seed, int laptopCount) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 3 * laptopCount);
    List<SimulatedPeer> laptops = cluster.peers.subList(2 * laptopCount, 3 * laptopCount);
    AccessLink wifi = new AccessLink(300.0 * laptopCount / 45, 10);
    wifi.isolatesClients = true;
    cluster.moveBehind(wifi, laptops);
    for (SimulatedPeer laptop : laptops) {
      laptop.side = cluster.peers.indexOf(laptop);
      laptop.makeEdit(30);
    }
    cluster.peers.getFirst().makeEdits(8000, 3000);
    cluster.network.runFor(20_000);
    for (SimulatedPeer laptop : laptops) {
      laptop.side = 0;
      cluster.network.runFor(50);
    }
    cluster.network.runFor(500);

    List<Long> before = laptops.stream().map(SlowPeerTest::countReceivedBytes).toList();
    cluster.network.runFor(4000);

    LongSummaryStatistics byteCounts =
        IntStream.range(0, laptops.size())
            .mapToLong(index -> countReceivedBytes(laptops.get(index)) - before.get(index))
            .summaryStatistics();
    assertThat((double) byteCounts.getMin()).isGreaterThan(byteCounts.getAverage() / 3);
  }

  @Test
  void roundsDuringAMergeDoNotVisitTheSitesOfTheBacklog() {
    assertThat(measureAllocationInMerge(16_000)).isLessThan(3 * measureAllocationInMerge(1000) / 2);
  }

  /** Returns the bytes that 2 s of live edits allocate while a peer merges a backlog. */
  private static long measureAllocationInMerge(int siteCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedPeer desk = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    for (int site = 1; site <= siteCount; site++) {
      laptop.replicator.publishLocalEdit(laptop.replica.createEdit(site, 64, new byte[30]));
    }
    cluster.peers.forEach(peer -> peer.replica.mergeMicros = 10_000_000 / siteCount);
    laptop.replicator.setOnline(true);
    cluster.network.runFor(2000);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    runLoad(cluster, List.of(desk), 2000);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static long countReceivedBytes(SimulatedPeer peer) {
    return SimulatedPeer.countReceivedBytes(List.of(peer));
  }

  private static void runLoad(SimulatedCluster cluster, List<SimulatedPeer> authors, int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += 5) {
      cluster.pickPeer(authors).makeEdit(30);
      cluster.network.runFor(5);
    }
  }
}
