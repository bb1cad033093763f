package keel.simulator.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keel.core.Difference;
import keel.core.Edit;
import keel.replication.Link;
import keel.replication.ReplicationStatus;
import keel.replication.wire.MessageType;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link FakeReplica} checks causal order at every delivery of these tests. */
class DeliveryTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("keel.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesInCausalOrderUnderRandomFaults(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, 3 + (int) (seed % 20));
    SplittableRandom random = cluster.network.random;
    cluster.network.delayMicros = 200 + random.nextLong(30_000);
    for (int step = 0; step < 40; step++) {
      SimulatedPeer peer = cluster.pickPeer();
      switch (random.nextInt(9)) {
        case 0 -> cluster.peers.forEach(other -> other.side = random.nextInt(3));
        case 1 -> cluster.heal();
        case 2 -> peer.listOpenLinks().stream().limit(3).forEach(Link::close);
        case 3 -> peer.replica.isDiskFull = !peer.replica.isDiskFull;
        case 4 -> peer.replicator.setOnline(random.nextBoolean());
        case 5 -> cluster.joinPeer(cluster.peers.getFirst());
        case 6 -> {
          if (peer.replica.hasManual && peer != cluster.peers.getFirst()) {
            cluster.restartPeer(peer, false);
          }
        }
        default -> peer.makeEdits(peer.replica.hasManual ? random.nextInt(300) : 0, 300);
      }
      cluster.runLoad(random.nextInt(random.nextBoolean() ? 100 : 2000), 20);
    }
    cluster.heal();
    for (SimulatedPeer peer : cluster.peers) {
      peer.replica.isDiskFull = false;
      peer.replicator.setOnline(true);
    }
    assertThat(cluster.awaitConvergence()).isLessThan(10_000);
    assertThat(cluster.listWarnings()).allMatch(warning -> warning.contains("no space"));
  }

  @Test
  void catchUpIsDownloadedAboutOnceByEachPeer() {
    SimulatedCluster cluster = new SimulatedCluster(1, 30);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.makeEdits(6000, 1000);
    for (int index = 0; index < 100; index++) {
      cluster.peers.get(index % 20).makeEdits(90, 1000);
      cluster.network.runFor(3);
    }
    cluster.network.runFor(3000);
    long[] before = cluster.peers.stream().mapToLong(DeliveryTest::getReceivedBytes).toArray();
    laptop.replicator.setOnline(true);
    cluster.awaitConvergence();
    cluster.awaitHistory();
    for (int index = 0; index < before.length; index++) {
      SimulatedPeer peer = cluster.peers.get(index);
      // The compositions have a third of the size of the history.
      double missingBytes = peer == laptop ? 12e6 : 8e6;
      assertThat((getReceivedBytes(peer) - before[index]) / missingBytes).isBetween(0.9, 1.1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, true",
    "125, true",
    "250, true",
    "375, true",
    "0, false",
    "125, false",
    "250, false",
    "375, false"
  })
  void offlineEditsAreUploadedAboutOnce(int heartbeatPhaseMillis, boolean areAllLinksSlow) {
    SimulatedCluster cluster = createClusterWithOfflineEdits();
    cluster.network.runFor(heartbeatPhaseMillis);
    SimulatedPeer laptop = cluster.peers.getLast();
    if (areAllLinksSlow) {
      cluster.network.delayMicros = 25_000;
    } else {
      laptop.accessLink = new AccessLink(100, 50);
    }
    long before = laptop.replicator.getStatus().sentByteCount();
    laptop.replicator.setOnline(true);
    cluster.awaitConvergence();
    cluster.awaitHistory();
    assertThat((laptop.replicator.getStatus().sentByteCount() - before) / 4e6).isBetween(1.0, 1.3);
  }

  @Test
  void importOnAFullDiskFailsAtOnceAndIsMergedLater() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    SimulatedPeer writer = cluster.peers.getFirst();
    SimulatedPeer importer = cluster.peers.getLast();
    importer.replicator.setOnline(false);
    writer.makeEdit(100, 1);
    importer.replica.isDiskFull = true;

    var result =
        importer.replicator.importDifference(
            new Difference.Edits(List.copyOf(writer.replica.edits)));
    cluster.network.runFor(1000);

    assertThat(result).isCompletedExceptionally();
    importer.replica.isDiskFull = false;
    cluster.network.runUntil(
        () -> importer.replica.edits.size() == writer.replica.edits.size(), 2000);
  }

  @Test
  void offlineEditsReachTheOthersWhenTheirFirstRecipientCannotStoreThem() {
    SimulatedCluster cluster = createClusterWithOfflineEdits();
    SimulatedPeer laptop = cluster.peers.getLast();
    List<SimulatedPeer> others = cluster.peers.subList(0, 29);

    others.forEach(peer -> peer.replica.isDiskFull = true);
    others.forEach(peer -> peer.partSource = null);
    laptop.replicator.setOnline(true);
    cluster.network.runFor(100);
    List<SimulatedPeer> bystanders =
        others.stream().filter(peer -> !laptop.equals(peer.partSource)).toList();
    assertThat(bystanders).hasSize(others.size() - 1);
    bystanders.forEach(peer -> peer.replica.isDiskFull = false);

    cluster.network.runUntil(
        () -> bystanders.stream().allMatch(peer -> peer.replica.edits.size() > 3000), 4000);
  }

  @Test
  void editIsUnsentUntilAnotherPeerHasItsHistory() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    SimulatedPeer other = cluster.peers.getFirst();
    SimulatedPeer author = cluster.peers.getLast();
    other.replica.isHistoryWritable = false;
    author.replicator.setOnline(false);
    author.makeEdits(5000, 100);
    author.replicator.setOnline(true);
    cluster.awaitConvergence();
    cluster.network.runFor(3000);
    assertThat(author.replicator.getStatus().unsentEditCount()).isGreaterThan(4000);
    other.replica.isHistoryWritable = true;
    cluster.network.runUntil(() -> author.replicator.getStatus().unsentEditCount() == 0, 10_000);
  }

  @Test
  void historyBehindLostHistoryIsDeliveredAndOnlyThenConfirmed() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1);
    SimulatedPeer founder = cluster.peers.getFirst();
    SimulatedPeer author = cluster.joinPeer(founder);
    cluster.network.runUntil(() -> author.replica.hasManual, 500);
    founder.side = 1;
    author.makeEdits(5, 30);
    SimulatedPeer joiner = cluster.joinPeer(author);
    joiner.replica.isHistoryWritable = false;
    cluster.network.runFor(5000);
    author.makeEdits(3, 30);
    cluster.network.runFor(60_000);
    assertThat(author.replicator.getStatus().unsentEditCount()).isEqualTo(5);

    joiner.replica.isHistoryWritable = true;
    cluster.network.runUntil(() -> author.replicator.getStatus().unsentEditCount() == 0, 10_000);
    assertThat(joiner.replica.listHistoryGaps()).hasSize(1);

    cluster.heal();
    cluster.awaitHistory();
  }

  @Test
  void eachDeliveryBehindLostHistoryDoesNotDelayTheNext() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1);
    SimulatedPeer source = cluster.peers.getFirst();
    List<SimulatedPeer> authors = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      SimulatedPeer author = cluster.joinPeer(source);
      author.replica.isHistoryWritable = false;
      cluster.network.runUntil(() -> author.replica.hasManual, 5000);
      source.replicator.setOnline(false);
      author.makeEdits(2, 30);
      authors.add(author);
      source = author;
    }
    SimulatedPeer collector = authors.removeLast();
    for (SimulatedPeer author : authors) {
      author.replicator.addAddress(collector.address);
      author.replicator.setOnline(true);
    }
    cluster.network.runFor(20_000);
    authors.forEach(author -> author.replicator.setOnline(false));

    collector.replica.isHistoryWritable = true;
    for (SimulatedPeer author : authors.reversed()) {
      author.replicator.setOnline(true);
      long site = author.replica.localSites.iterator().next();
      // Only the first delivery waits for the 3 s after which a source may skip edits.
      cluster.network.runUntil(
          () ->
              collector.replica.listHistoryGaps().stream()
                  .allMatch(gap -> gap.to().getCounter(site) <= gap.from().getCounter(site)),
          author.equals(authors.getLast()) ? 10_000 : 2900);
      author.replicator.setOnline(false);
    }
  }

  @Test
  void historyPartIsNotResumedAfterItsPredecessorHasFailed() {
    SimulatedCluster cluster = new SimulatedCluster(1, 1);
    SimulatedPeer founder = cluster.peers.getFirst();
    founder.makeEdits(1500, 2000);
    SimulatedPeer joiner = cluster.joinPeer(founder);
    joiner.replica.isHistoryWritable = false;
    cluster.network.runUntil(() -> joiner.replica.hasManual, 30_000);
    joiner.accessLink = new AccessLink(50, 0);
    cluster.network.runUntil(() -> !cluster.listWarnings().isEmpty(), 30_000);

    joiner.replica.isHistoryWritable = true;

    // The replica fails the test if it gets an edit out of order.
    cluster.awaitHistory();
  }

  @Test
  void unansweredRequestMovesToAnotherNeighbor() {
    for (int stalledIndex = 0; stalledIndex < 2; stalledIndex++) {
      SimulatedCluster cluster = new SimulatedCluster(1, 3);
      SimulatedPeer laptop = cluster.peers.getLast();
      laptop.replicator.setOnline(false);
      cluster.peers.getFirst().makeEdits(3, 30);
      cluster.network.runFor(1000);
      cluster.peers.get(stalledIndex).dropsRequests = true;

      laptop.replicator.setOnline(true);

      assertThat(cluster.awaitConvergence()).isLessThan(5000);
    }
  }

  @Test
  void allPeersMergeABacklogAtTheSameTime() {
    SimulatedCluster cluster = new SimulatedCluster(1, 60);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.makeEdits(1000, 30);
    cluster.peers.forEach(peer -> peer.replica.mergeMicros = 300);
    cluster.network.runFor(3000);

    laptop.replicator.setOnline(true);

    assertThat(cluster.awaitConvergence()).as("one merge takes 310 ms").isLessThan(500);
  }

  @Test
  void invalidCompositionClosesOnlyTheLinksOfItsSource() {
    SimulatedCluster cluster = createClusterWithOfflineEdits();
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replica.servesInvalidCompositions = true;

    laptop.replicator.setOnline(true);
    cluster.runLoad(5000, 10);

    assertThat(cluster.listWarnings())
        .isNotEmpty()
        .allMatch(warning -> warning.startsWith("closed the link to " + laptop.address));
    laptop.replica.servesInvalidCompositions = false;
    cluster.awaitConvergence();
  }

  /** Each new composition would be relayed whole to every peer that lacks any part of it. */
  @Test
  void connectedPeersThatLagUnderBurstsGetNoComposition() {
    SimulatedCluster cluster = new SimulatedCluster(1, 12);
    cluster.awaitHistory();
    cluster.peers.forEach(peer -> peer.replica.recordsDependencies = false);
    for (int round = 0; round < 6; round++) {
      SimulatedPeer stalled = cluster.pickPeer();
      stalled.setPaused(true);
      for (int burst = 0; burst < 3; burst++) {
        cluster.pickPeer().makeEdits(1000, 150);
        cluster.network.runFor(300);
        assertThat(cluster.peers).allMatch(peer -> peer.replica.listHistoryGaps().isEmpty());
      }
      stalled.setPaused(false);
    }
    cluster.awaitConvergence();
  }

  @Test
  void gapThatNoPeerStoresWholeIsFilledFromSeveral() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3);
    SimulatedPeer desk = cluster.peers.getFirst();
    List<SimulatedPeer> laptops = cluster.peers.subList(1, 3);
    for (SimulatedPeer laptop : laptops) {
      laptop.replicator.setOnline(false);
      laptop.isInboundBlocked = true;
      laptop.makeEdits(200, 30);
    }
    laptops.forEach(laptop -> laptop.replicator.setOnline(true));
    cluster.awaitConvergence();
    assertThat(desk.replica.listHistoryGaps()).hasSize(2);
    desk.replica.combineGaps();
    assertThat(cluster.awaitHistory()).isLessThan(10_000);
  }

  @Test
  void killDoesNotRaiseTheUnsentEditCount() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    SimulatedPeer author = cluster.peers.getLast();
    author.makeEdits(40, 30);
    cluster.network.runUntil(() -> author.replicator.getStatus().unsentEditCount() == 0, 3000);
    author.side = 1;
    author.makeEdits(2, 30);
    SimulatedPeer restarted = cluster.restartPeer(author, false);
    cluster.network.runFor(100);
    assertThat(restarted.replicator.getStatus().unsentEditCount()).isEqualTo(2);
  }

  @Test
  void liveEditsArriveAboutOnceAndLaptopsRelayNone() {
    SimulatedCluster cluster = new SimulatedCluster(1, 40);
    // The founder, which is the first root, is among the laptops.
    List<SimulatedPeer> laptops = cluster.peers.subList(0, 12);
    cluster.moveBehind(new AccessLink(300, 10), laptops);
    long receivedBytes = -SimulatedPeer.countReceivedBytes(cluster.peers);
    long sentBytes = -SimulatedPeer.countSentBytes(laptops);
    for (int millis = 0; millis < 2000; millis++) {
      cluster.pickPeer().makeEdit(100);
      cluster.network.runFor(1);
    }
    cluster.awaitConvergence();
    receivedBytes += SimulatedPeer.countReceivedBytes(cluster.peers);
    sentBytes += SimulatedPeer.countSentBytes(laptops);
    assertThat(receivedBytes / 200_000.0 / 40).isBetween(0.97, 1.2);
    assertThat(sentBytes / 200_000.0 / 12).isLessThan(0.25);
  }

  /** The last of 30 peers is offline, with 3,000 unsent edits of 1,000 bytes. */
  private static SimulatedCluster createClusterWithOfflineEdits() {
    SimulatedCluster cluster = new SimulatedCluster(1, 30);
    SimulatedPeer laptop = cluster.peers.getLast();
    laptop.replicator.setOnline(false);
    laptop.makeEdits(3000, 1000);
    cluster.network.runFor(3000);
    return cluster;
  }

  private static long getReceivedBytes(SimulatedPeer peer) {
    return peer.replicator.getStatus().receivedByteCount();
  }

  @Test
  void editLargerThanAFrameIsRelayed() {
    SimulatedCluster cluster = new SimulatedCluster(2, 8);
    cluster.peers.getFirst().makeEdit(10 << 20);
    cluster.peers.getFirst().makeEdit(30);
    cluster.awaitConvergence();
    assertThat(cluster.listWarnings()).isEmpty();
  }

  @Test
  void stuckNeighborStallsNobodyAndHoldsBoundedData() {
    SimulatedCluster cluster = new SimulatedCluster(3, 3);
    SimulatedPeer stuck = cluster.peers.getLast();
    var links = stuck.listOpenLinks();
    stuck.setPaused(true);
    for (int index = 0; index < 1000; index++) {
      cluster.peers.getFirst().makeEdit(12_000);
      cluster.network.runFor(3);
    }
    cluster.network.runFor(50);
    assertThat(cluster.peers.get(1).replica.edits).hasSize(1001);
    assertThat(links).allMatch(link -> link.getRemoteEnd().getUnreadBytes() < 512 << 10);
    stuck.setPaused(false);
    cluster.awaitConvergence();
    cluster.network.runFor(1000);
    assertThat(stuck.listOpenLinks()).isEqualTo(links);
  }

  @Test
  void fullDiskPausesAndRecovers() {
    SimulatedCluster cluster = new SimulatedCluster(4, 3);
    SimulatedPeer full = cluster.peers.getLast();
    full.replica.isDiskFull = true;
    cluster.peers.getFirst().makeEdits(3000, 3000);
    cluster.network.runFor(20_000);
    assertThat(full.replica.edits).hasSize(1);
    assertThat(full.warnings).singleElement().asString().contains("no space");
    full.replica.isDiskFull = false;
    assertThat(cluster.awaitConvergence()).isLessThan(1000);
  }

  @Test
  void badMessageClosesOnlyItsLink() {
    List<byte[]> messages =
        List.of(
            new byte[] {(byte) 200},
            MessageType.EDITS.encodeMessage(20, 7, 7),
            MessageType.MARKER.encodeMessage(1, 99, 0),
            MessageType.SUMMARY.encodeMessage(0, 0),
            MessageType.REQUEST.encodeMessage(1, 99));
    for (byte[] message : messages) {
      SimulatedCluster cluster = new SimulatedCluster(5, 4);
      SimulatedPeer peer = cluster.peers.getFirst();
      var links = peer.listOpenLinks();
      peer.replicator.onFrameReceived(links.getFirst(), message);
      cluster.network.runFor(20);
      assertThat(links).filteredOn(link -> link.isClosed()).containsExactly(links.getFirst());
      assertThat(peer.warnings).hasSize(1);
      cluster.runLoad(100, 10);
      cluster.awaitConvergence();
    }
  }

  @Test
  void randomFramesNeverEscapeAsExceptions() {
    SimulatedCluster cluster = new SimulatedCluster(6, 3);
    SplittableRandom random = cluster.network.random;
    SimulatedPeer peer = cluster.peers.getFirst();
    for (int index = 0; index < 3000; index++) {
      cluster.network.runUntil(() -> !peer.listOpenLinks().isEmpty(), 30_000);
      cluster.network.runFor(20);
      byte[] frame = new byte[1 + random.nextInt(40)];
      for (int offset = 0; offset < frame.length; offset++) {
        frame[offset] = (byte) random.nextInt(random.nextBoolean() ? 3 : 256);
      }
      frame[0] = (byte) random.nextInt(MessageType.values().length);
      peer.listOpenLinks().stream()
          .limit(1)
          .forEach(link -> peer.replicator.onFrameReceived(link, frame));
    }
    peer.listOpenLinks().forEach(Link::close);
    cluster.runLoad(100, 10);
    cluster.awaitConvergence();
  }

  @Test
  void newerProtocolVersionIsNamed() {
    SimulatedCluster cluster = new SimulatedCluster(7, 1);
    SimulatedPeer peer = cluster.peers.getFirst();
    SimulatedLink link = new SimulatedLink(peer);
    link.createRemoteEnd(peer);
    byte[] hello = Arrays.copyOf("\0KEELLINK".getBytes(US_ASCII), 10);
    hello[9] = Edit.FORMAT_VERSION + 1;
    peer.replicator.onLinkOpened(link);
    peer.replicator.onFrameReceived(link, hello);
    assertThat(link.isClosed()).isTrue();
    assertThat(peer.warnings).singleElement().asString().contains("too new");
  }

  @Test
  void clockOffsetOfTenMinutesOrMoreIsReportedOnceOnBothPeers() {
    SimulatedCluster cluster = new SimulatedCluster(7, 2);
    SimulatedPeer laptop = cluster.peers.getLast();
    for (long offsetSeconds : List.of(570, 630, 7200)) {
      laptop.clockOffsetMillis = offsetSeconds * 1000;
      laptop.listOpenLinks().forEach(SimulatedLink::reset);
      cluster.network.runFor(10_000);
    }

    assertThat(cluster.peers.getFirst().warnings)
        .singleElement()
        .asString()
        .contains(laptop.address + " is 10 minutes ahead");
    assertThat(laptop.warnings).singleElement().asString().contains("is 10 minutes behind");
  }

  @Test
  void peerOfTheFirstReleaseIsNamedOnEveryPeer() {
    SimulatedCluster cluster = new SimulatedCluster(7, 2);
    SimulatedPeer peer = cluster.peers.getFirst();
    SimulatedLink link = new SimulatedLink(peer);
    link.createRemoteEnd(peer);
    peer.replicator.onLinkOpened(link);
    // Version 1, an instance id, the address old:77, and device 41.
    peer.replicator.onFrameReceived(link, "\0KEELLINK\1instance\3oldM*".getBytes(US_ASCII));
    cluster.network.runFor(10_000);
    assertThat(link.isClosed()).isTrue();
    assertThat(peer.warnings).singleElement().asString().contains("old:77 needs the upgrade");
    assertThat(cluster.peers)
        .allSatisfy(
            other ->
                assertThat(other.replicator.listMembers())
                    .filteredOn(ReplicationStatus.Member::needsUpgrade)
                    .extracting(ReplicationStatus.Member::deviceId)
                    .containsExactly(41));
  }

  @Test
  void differentTreeHashRaisesOneAlarm() {
    SimulatedCluster cluster = new SimulatedCluster(8, 3);
    cluster.runLoad(2000, 10);
    cluster.network.runFor(2000);
    assertThat(cluster.peers).allMatch(peer -> peer.divergences.isEmpty());
    cluster.peers.getFirst().replica.treeHashOffset = 1;
    cluster.network.runFor(5000);
    assertThat(cluster.peers).allMatch(peer -> peer.divergences.size() == 1);
  }

  @Test
  void differentShownContentRaisesOneAlarm() {
    SimulatedCluster cluster = new SimulatedCluster(8, 3);
    cluster.peers.getFirst().replica.shownHashError = 1;
    cluster.runLoad(2000, 10);
    cluster.network.runFor(8000);
    assertThat(cluster.peers)
        .allSatisfy(
            peer ->
                assertThat(peer.divergences).singleElement().asString().contains("show different"));
  }

  @Test
  void shownContentIsHashedOnceWhenEditingPauses() {
    SimulatedCluster cluster = new SimulatedCluster(8, 3);
    cluster.runLoad(1000, 10);
    cluster.peers.forEach(peer -> peer.replica.shownHashCount = 0);
    cluster.runLoad(10_000, 10);
    assertThat(cluster.peers).allMatch(peer -> peer.replica.shownHashCount == 0);
    cluster.network.runFor(20_000);
    assertThat(cluster.peers)
        .allMatch(peer -> peer.replica.shownHashCount == 1 && peer.divergences.isEmpty());
  }

  @Test
  void slowHashOfShownContentIsCancelledAndNotRepeatedAtOnce() {
    SimulatedCluster cluster = new SimulatedCluster(8, 3);
    cluster.runLoad(1000, 10);
    FakeReplica replica = cluster.peers.getFirst().replica;
    replica.shownHashCount = 0;
    replica.heldShownHash = new CompletableFuture<>();
    cluster.network.runFor(6000);
    assertThat(replica.isShownHashCancelled.getAsBoolean()).isFalse();
    for (int pause = 0; pause < 3; pause++) {
      cluster.runLoad(1000, 10);
      cluster.network.runFor(6000);
    }
    assertThat(replica.shownHashCount).isEqualTo(1);
    assertThat(replica.isShownHashCancelled.getAsBoolean()).isTrue();

    replica.heldShownHash.cancel(false);
    cluster.network.runFor(100_000);
    assertThat(replica.shownHashCount).isEqualTo(1);
    cluster.network.runFor(200_000);
    assertThat(replica.shownHashCount).isEqualTo(2);
  }

  @Test
  void ephemeralMessageReachesEachOtherPeerOnce() {
    SimulatedCluster cluster = new SimulatedCluster(9, 30);
    cluster.peers.getFirst().replicator.broadcastEphemeral(new byte[] {4, 2});
    cluster.network.runFor(500);
    assertThat(cluster.peers.getFirst().ephemeralPayloads).isEmpty();
    assertThat(cluster.peers.subList(1, 30))
        .allSatisfy(peer -> assertThat(peer.ephemeralPayloads).containsExactly(new byte[] {4, 2}));
  }
}
