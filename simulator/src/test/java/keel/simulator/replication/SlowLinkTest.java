package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import keel.simulator.network.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each transfer must end in about the time that its bytes need, in virtual time. */
class SlowLinkTest {
  private static final int RESET_INTERVAL_MILLIS = 8000;

  @ParameterizedTest
  @ValueSource(doubles = {0.128, 2, 4})
  void laptopReturnsAfterALargeImport(double megabitsPerSecond) {
    SimulatedCluster cluster = new SimulatedCluster(1, 8);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.accessLink = new AccessLink(megabitsPerSecond, 10);
    cluster.peers.getFirst().makeEdit(1_000_000, 1_000_000);
    cluster.network.runFor(20_000);
    cluster.heal();
    cluster.network.runUntil(cluster::hasConverged, computeTimeout(1_000_000, megabitsPerSecond));
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "4, false", "1, true"})
  void joinersShareOneMegabitEach(int joinerCount, boolean resetsLinks) {
    SimulatedCluster cluster = new SimulatedCluster(2, 5);
    cluster.peers.getFirst().makeEdits(50, 100_000);
    cluster.peers.forEach(peer -> peer.replica.chunkBytes = 1_500_000);
    cluster.awaitConvergence();
    AccessLink link = new AccessLink(joinerCount, 10);
    for (int index = 0; index < joinerCount; index++) {
      cluster.joinPeer(cluster.peers.getFirst()).accessLink = link;
    }
    if (resetsLinks) {
      scheduleResets(cluster.peers.getLast());
    }
    cluster.network.runUntil(cluster::hasConverged, computeTimeout(5_000_000, 1));
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
  void largeEditCrossesALinkThatIsResetEveryEightSeconds(long seed, boolean isUpload) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 12);
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.moveBehind(new AccessLink(1, 10), List.of(laptop));
    scheduleResets(laptop);
    SimulatedPeer author = isUpload ? laptop : cluster.peers.getFirst();
    author.makeEdit(5_000_000, 5_000_000);
    author.makeEdit(30);
    cluster.network.runUntil(cluster::hasConverged, computeTimeout(5_000_000, 1));
    assertThat(cluster.listWarnings()).isEmpty();
  }

  /** With short round trips the link counts as fast, and its parent changes at each reset. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void uploadResumesWithItsFirstReceiverAfterEachReset(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 4);
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.moveBehind(new AccessLink(1, 0), List.of(laptop));
    scheduleResets(laptop);
    cluster.network.runFor(RESET_INTERVAL_MILLIS - 400 * seed);

    laptop.makeEdit(2_000_000, 2_000_000);

    cluster.network.runUntil(cluster::hasConverged, computeTimeout(2_000_000, 1));
  }

  /** The first download has run long enough for a takeover, and the second one has not. */
  @Test
  void fastSourceTakesOverTwoSlowDownloadsWithoutALivelock() {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    SimulatedPeer receiver = cluster.peers.getFirst();
    SimulatedPeer fastSource = cluster.peers.getLast();
    List<SimulatedPeer> slowSources = cluster.peers.subList(1, 3);
    receiver.replicator.setOnline(false);
    for (SimulatedPeer source : slowSources) {
      source.replica.isDiskFull = true; // So that each offers only its own edit.
      source.makeEdit(1_000_000, 1);
    }
    cluster.network.runUntil(() -> fastSource.replica.edits.size() == 3, 20_000);
    cluster.peers.forEach(peer -> peer.replicator.setOnline(peer.equals(receiver)));
    for (SimulatedPeer source : slowSources) {
      cluster.network.runFor(2000);
      source.accessLink = new AccessLink(0.256, 10);
      source.replicator.setOnline(true);
      cluster.network.runUntil(() -> source.equals(receiver.partSource), 10_000);
    }

    fastSource.replicator.setOnline(true);

    cluster.network.runUntil(() -> receiver.replica.edits.size() == 3, 5000);
    assertThat(receiver.partSource).isSameAs(fastSource);
  }

  /** The live edits alone would take 1.5 times the link; as compositions they take half of it. */
  @Test
  void healEndsOnALinkThatIsSlowerThanTheLiveEdits() {
    SimulatedCluster cluster = new SimulatedCluster(4, 6);
    SimulatedPeer author = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.moveBehind(new AccessLink(0.256, 10), List.of(laptop));
    List<Edit> edits = new ArrayList<>();
    for (int millis = 0; millis < 60_000; millis += 10) {
      edits.add(author.makeEdit(480, 120));
      cluster.network.runFor(10);
    }
    assertThat(laptop.replica.version.contains(edits.get(edits.size() - 1000).getId()))
        .as("the laptop is at most 10 s behind")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shiftReturnsOnSharedWifi(boolean isCrew) {
    ReturningShift.Result result =
        ReturningShift.runHeal(new SimulatedCluster(1, 30), 9, 20_000, isCrew);
    assertThat(result.healMillis()).isLessThan(2500);
    assertThat(result.laptopBytes()).isLessThan(1_500_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceThatFailsMidwayCostsAQuarterMore(boolean isPowerLoss) {
    assertThat(measureReturn(source -> source.stop(isPowerLoss)))
        .isLessThan(measureReturn(_ -> {}) * 5 / 4);
  }

  /** The backlog needs 2 s, and {@code fault} strikes its source after 1 s. */
  private static long measureReturn(Consumer<SimulatedProcess> fault) {
    SimulatedCluster cluster = new SimulatedCluster(1, 12);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.side = 1;
    laptop.accessLink = new AccessLink(8, 10);
    laptop.makeEdit(30);
    cluster.peers.getFirst().makeEdits(20_000, 300);
    Edit last = cluster.peers.getFirst().makeEdit(30);
    cluster.network.runFor(20_000);

    cluster.heal();
    cluster.network.runFor(1000);
    fault.accept(laptop.partSource);
    return 1000
        + cluster.network.runUntil(() -> laptop.replica.version.contains(last.getId()), 10_000);
  }

  /** Returns 1.5 times the time that the bytes need. */
  private static long computeTimeout(int byteCount, double megabitsPerSecond) {
    return (long) (1.5 * byteCount / (125 * megabitsPerSecond));
  }

  private static void scheduleResets(SimulatedPeer peer) {
    peer.schedule(
        () -> {
          peer.listOpenLinks().forEach(SimulatedLink::reset);
          scheduleResets(peer);
        },
        RESET_INTERVAL_MILLIS);
  }
}
