package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import keel.replication.ReplicationStatus.Site;
import keel.replication.wire.MessageType;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each byte must cross the link between two sites about once, in virtual time. */
class SitesTest {
  enum Failure {
    POWER_LOSS,
    PAUSE,
    FULL_DISK,
    ONLY_HEARTBEATS
  }

  private static SimulatedSites createYards(long seed) {
    return new SimulatedSites(seed, 15, 15, new AccessLink(50, 80));
  }

  @ParameterizedTest
  @CsvSource({"1, 50, 80", "2, 50, 80", "1, 2, 700", "1, 4, 4", "2, 4, 0"})
  void liveEditsCrossOnce(long seed, int megabitsPerSecond, int roundTripMillis) {
    SimulatedSites sites =
        new SimulatedSites(seed, 15, 15, new AccessLink(megabitsPerSecond, roundTripMillis));
    sites.network.runFor(20_000);

    long byteCount =
        sites.countBytes(() -> sites.runLoad(sites.cluster.peers, 1000, 4000, () -> false));

    assertThat(sites.listGateways()).hasSize(1);
    assertThat(sites.countCrossingLinks()).isEqualTo(3);
    assertThat(byteCount).isLessThan(2 * 4000 * SimulatedSites.EDIT_BYTES);
    sites.cluster.awaitConvergence();
    assertThat(sites.cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void healCrossesOnce(long seed) {
    SimulatedSites sites = createYards(seed);
    sites.editApart(10_000);

    long byteCount =
        sites.countBytes(
            () -> {
              sites.cluster.heal();
              sites.network.runUntil(sites.cluster::hasConverged, 4000);
              sites.cluster.awaitHistory();
            });

    // The state takes a third of the bytes of its history.
    assertThat(byteCount).isLessThan(2 * 20_000 * SimulatedSites.EDIT_BYTES);
    assertThat(sites.cluster.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void backlogsCrossInBothDirectionsAtTheSameTime(long seed) {
    SimulatedSites sites = createYards(seed);
    sites.editApart(10_000);
    int editCount =
        sites.cluster.peers.stream()
            .mapToInt(peer -> peer.replica.edits.size())
            .max()
            .orElseThrow();
    sites.cluster.heal();
    sites.network.runUntil(
        () -> sites.cluster.peers.stream().anyMatch(peer -> peer.replica.edits.size() > editCount),
        4000);

    assertThat(sites.cluster.awaitConvergence()).isLessThan(500);
  }

  @Test
  void joinersOfOneSiteShareOneCheckpoint() {
    SimulatedSites sites = new SimulatedSites(1, 10, 0, new AccessLink(10, 80));
    SimulatedCluster cluster = sites.cluster;
    cluster.peers.getFirst().makeEdits(50, 100_000);
    cluster.awaitConvergence();
    for (int index = 0; index < 8; index++) {
      cluster.joinPeer(cluster.peers.getFirst()).zone = 1;
    }

    assertThat(sites.countBytes(cluster::awaitConvergence)).isLessThan(5_000_000 * 13 / 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void farJoinersOfASmallManualDoNotWaitForEachOther(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 1);
    for (int zone = 1; zone <= 5; zone++) {
      SimulatedPeer joiner = cluster.joinPeer(cluster.peers.getFirst());
      joiner.zone = zone;
      joiner.isInboundBlocked = true;
      cluster.network.connectZones(0, zone, new AccessLink(10, 120));
    }

    cluster.network.runUntil(cluster::hasConverged, 3000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void farJoinerWithAFullDiskBlocksNoOtherAndBacksOff(long seed) {
    SimulatedSites sites = new SimulatedSites(seed, 1, 0, new AccessLink(50, 80));
    SimulatedPeer source = sites.cluster.peers.getFirst();
    source.makeEdits(20, 100_000);
    SimulatedPeer failing = sites.cluster.joinPeer(source);
    failing.zone = 1;
    failing.replica.isDiskFull = true;
    sites.network.runUntil(() -> !failing.warnings.isEmpty(), 10_000);

    SimulatedPeer healthy = sites.cluster.joinPeer(source);
    healthy.zone = 1;

    sites.network.runUntil(() -> healthy.replica.hasManual, 8000);
    sites.cluster.killPeer(healthy);
    assertThat(sites.countBytes(() -> sites.network.runFor(300_000))).isLessThan(30_000_000);
    failing.replica.isDiskFull = false;
    sites.network.runUntil(() -> failing.replica.hasManual, 100_000);
  }

  @ParameterizedTest
  @EnumSource
  void editsFlowWithinThreeSecondsAfterAGatewayFails(Failure failure) {
    for (long seed = 1; seed <= 2; seed++) {
      SimulatedSites sites = createYards(seed);
      assertFailover(sites, sites.listGateways().getFirst(), failure);
    }
  }

  @ParameterizedTest
  @EnumSource
  void editsFlowWithinThreeSecondsAfterTheParentOfAGatewayFails(Failure failure) {
    for (long seed = 1; seed <= 2; seed++) {
      SimulatedSites sites = createYards(seed);
      assertFailover(sites, sites.findParent(sites.listGateways().getFirst()), failure);
    }
  }

  @ParameterizedTest
  @EnumSource
  void editsFlowWithinThreeSecondsAfterThePeerThatHadAllFarLinksFails(Failure failure) {
    for (long seed = 1; seed <= 3; seed++) {
      SimulatedSites sites = new SimulatedSites(seed, 5, 5, new AccessLink(50, 80));
      SimulatedPeer root = sites.cluster.peers.getFirst();
      sites.cluster.peers.forEach(peer -> peer.isInboundBlocked = peer != root);
      sites.listPeers(0).stream()
          .skip(1)
          .flatMap(peer -> peer.listOpenLinks().stream())
          .filter(end -> end.getRemoteEnd().owner.zone == 1)
          .forEach(SimulatedLink::reset);
      sites.network.runFor(20_000);
      sites.cluster.peers.forEach(peer -> peer.isInboundBlocked = false);
      sites.network.runFor(600_000);

      assertFailover(sites, root, failure);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void firewalledSiteOfTheRootReconnectsToARestartedFarPeer(long seed) {
    SimulatedSites sites = new SimulatedSites(seed, 6, 1, new AccessLink(50, 80));
    SimulatedPeer farPeer = sites.cluster.peers.getLast();
    sites.listPeers(0).forEach(peer -> peer.isInboundBlocked = true);
    farPeer.stop(false);
    sites.network.runFor(2000);

    sites.cluster.restartPeer(farPeer, false).makeEdit(30);

    sites.network.runUntil(sites.cluster::hasConverged, 5000);
  }

  /** The failure directly follows a sign of life, and only the laptop can dial. */
  @Test
  @ExpectedToFail(symptom = "false after 10000 virtual ms")
  void idleSatelliteLinkThatFailsSilentlyIsReplacedWithinTenSeconds() {
    SimulatedSites sites = new SimulatedSites(1, 1, 1, new AccessLink(1, 700));
    SimulatedPeer office = sites.cluster.peers.getFirst();
    SimulatedPeer laptop = sites.cluster.peers.getLast();
    office.dialsOnlyOwnZone = true;
    sites.network.runFor(60_000);
    laptop.crossingBytes.clear();
    sites.network.runUntil(() -> !laptop.crossingBytes.isEmpty(), 5000);
    sites.cluster.peers.forEach(
        peer -> peer.listOpenLinks().forEach(SimulatedLink::dropAllPackets));

    office.makeEdit(30);

    sites.network.runUntil(sites.cluster::hasConverged, 10_000);
  }

  /** The link is idle at the failure, so the time counts from the first edit. */
  private static void assertFailover(SimulatedSites sites, SimulatedPeer failed, Failure failure) {
    sites.network.runFor(20_000);
    List<SimulatedPeer> others = new ArrayList<>(sites.cluster.peers);
    others.remove(failed);
    switch (failure) {
      case POWER_LOSS -> sites.cluster.killPeer(failed);
      case PAUSE -> failed.setPaused(true);
      case FULL_DISK -> failed.replica.isDiskFull = true;
      case ONLY_HEARTBEATS -> failed.sendsOnlyHeartbeats = true;
    }

    assertThat(sites.measureVisibility(others, 200, 8000).maxMillis()).isLessThan(3000);
    assertThat(sites.measureVisibility(others, 200, 2000).medianMillis()).isLessThan(300);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "2, 2", "3, 1"})
  void idleShipUsesLessThanTwentyMegabytesADay(long seed, int laptopCount) {
    SimulatedSites sites = new SimulatedSites(seed, 14, laptopCount + 1, new AccessLink(1, 700));
    sites.cluster.killPeer(sites.cluster.peers.getLast());
    sites.cluster.killPeer(sites.cluster.peers.get(5));
    sites.listPeers(1).forEach(peer -> peer.isInboundBlocked = true);
    sites.network.runFor(240_000);

    long byteCount = sites.countBytes(() -> sites.network.runFor(900_000));

    assertThat(byteCount * 96).isLessThan(20_000_000);
    sites.cluster.peers.getLast().makeEdit(30);
    sites.network.runUntil(sites.cluster::hasConverged, 500);
  }

  @Test
  void idleFarLinkIsNotDrawnForTheGossipOfDevices() {
    SimulatedSites sites = new SimulatedSites(1, 1, 1, new AccessLink(1, 700));
    SimulatedPeer laptop = sites.cluster.peers.getLast();
    sites.network.runFor(60_000);
    assertThat(sites.cluster.peers).allMatch(peer -> peer.replicator.drawGossipLink() == null);

    laptop.makeEdit(30);
    sites.network.runFor(3000);

    assertThat(laptop.replicator.drawGossipLink()).isIn(laptop.listOpenLinks());
  }

  @Test
  void uploadSurvivesTheResetOfItsSubflows() {
    // 1.5 times the time that the remaining 4.3 MB need.
    resetSubflowsOfAnUpload(6450);
  }

  @Test
  @ExpectedToFail(symptom = "false after 5000 virtual ms")
  void resetOfItsSubflowsHardlyDelaysAnUpload() {
    resetSubflowsOfAnUpload(5000);
  }

  private static void resetSubflowsOfAnUpload(long timeoutMillis) {
    SimulatedSites sites = new SimulatedSites(1, 1, 1, new AccessLink(8, 160));
    SimulatedPeer receiver = sites.cluster.peers.getLast();
    sites.cluster.peers.getFirst().makeEdit(5_000_000, 5_000_000);
    sites.network.runUntil(
        () -> receiver.crossingBytes.getOrDefault(MessageType.NUMBERED, 0L) > 500_000, 4000);

    List<SimulatedLink> links = receiver.listOpenLinks();
    assertThat(links).hasSize(9);
    links.subList(1, 6).forEach(SimulatedLink::reset);
    sites.network.runFor(500);
    links.subList(6, 9).forEach(SimulatedLink::reset);

    sites.network.runUntil(sites.cluster::hasConverged, timeoutMillis);
    assertThat(receiver.listOpenLinks()).containsExactly(links.getFirst());
    assertThat(sites.cluster.listWarnings()).isEmpty();
  }

  /** Each process stalls for up to 100 ms at a time, in all for four fifths of the time. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void busyPeersOnOneNetworkAreOneZone(long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(seed, 30, created -> created.peers.forEach(SitesTest::scheduleStalls));

    assertThat(cluster.peers.stream().map(peer -> peer.replicator.getPlacement()).distinct())
        .hasSize(1);
  }

  private static void scheduleStalls(SimulatedPeer peer) {
    long stallMillis = peer.network.random.nextLong(100);
    peer.consumeCpuTime(1000 * stallMillis);
    peer.network.schedule(1250 * stallMillis + 1, () -> scheduleStalls(peer));
  }

  @Test
  void statusNamesTheSitesTheirLinkAndTheLagOfOneThatIsCutOff() {
    SimulatedSites sites = new SimulatedSites(1, 6, 4, new AccessLink(1, 700));
    SimulatedPeer observer = sites.cluster.peers.getFirst();
    SimulatedPeer gateway = sites.listGateways().getFirst();
    int uplinkDeviceId = sites.findParent(gateway).replica.getDeviceId();
    sites.network.runFor(120_000);
    sites.cluster.peers.forEach(peer -> peer.side = peer.zone);
    observer.makeEdit(100, 25);
    sites.network.runFor(100);

    assertThat(observer.replicator.listSites(_ -> true))
        .extracting(
            Site::isOwn,
            Site::deviceIds,
            Site::gatewayDeviceId,
            Site::uplinkDeviceId,
            Site::missingIdCount)
        .containsExactly(
            tuple(true, List.of(0, 1, 2, 3, 4, 5), -1, -1, 0L),
            tuple(false, List.of(6, 7, 8, 9), gateway.replica.getDeviceId(), uplinkDeviceId, 25L));
    assertThat(new SimulatedCluster(1, 5).peers.getFirst().replicator.listSites(_ -> true))
        .isEmpty();
  }

  @Test
  void shipInPortJoinsTheZoneOfTheYard() {
    SimulatedSites sites = new SimulatedSites(1, 10, 8, new AccessLink(1, 700));
    sites.network.connectZones(0, 1, new AccessLink(1000, 0));

    sites.network.runUntil(() -> sites.listGateways().isEmpty(), 31_000);
  }
}
