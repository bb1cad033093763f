package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.Edit;
import keel.core.Id;
import keel.replication.AddressStore;
import keel.replication.holding.DirectoryLocation;
import keel.replication.holding.Holding;
import keel.replication.version.Counters;
import keel.replication.wire.StateEnvelope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldingsTest {
  private final Map<FakeReplica, byte[]> storedReceipts = new HashMap<>();
  private final Map<FakeReplica, byte[]> storedIdentities = new HashMap<>();
  private final Set<SimulatedPeer> unsyncedPeers = new HashSet<>();

  @Test
  void departedDeviceIsReportedAsItLastConfirmedAlsoAfterItsNeighborsRestart() {
    SimulatedCluster cluster = new SimulatedCluster(1, 60);
    cluster.peers.forEach(this::startReceipts);
    SimulatedPeer laptop = cluster.peers.getLast();
    Id early = cluster.peers.getFirst().makeEdit(30).getId();
    cluster.network.runFor(3000);
    cluster.killPeer(laptop);
    Id late = cluster.peers.getFirst().makeEdit(30).getId();
    cluster.network.runFor(30_000);
    List.copyOf(cluster.peers).forEach(peer -> startReceipts(cluster.restartPeer(peer, false)));
    cluster.network.runFor(20_000);

    Map<Long, Holding> earlyReports = findHolders(cluster, early);
    Map<Long, Holding> lateReports = findHolders(cluster, late);

    assertThat(earlyReports.values()).hasSize(60).allMatch(Holding::holdsEdit);
    assertThat(earlyReports.get(getKey(laptop)).isCurrent()).isFalse();
    assertThat(lateReports.values())
        .hasSize(60)
        .allMatch(report -> report.holdsEdit() == (report.deviceKey() != getKey(laptop)));
  }

  @Test
  void deviceThatShowsAnEditIsNoHolderUntilItHasSyncedIt() {
    SimulatedCluster cluster = new SimulatedCluster(2, 8);
    cluster.peers.forEach(this::startReceipts);
    cluster.network.runFor(2000);
    SimulatedPeer laptop = cluster.peers.getLast();
    unsyncedPeers.add(laptop);
    Id edit = cluster.peers.getFirst().makeEdit(30).getId();
    cluster.network.runFor(5000);

    assertThat(laptop.replica.version.contains(edit)).isTrue();
    assertThat(findHolders(cluster, edit).values())
        .hasSize(8)
        .allMatch(report -> report.holdsEdit() == (report.deviceKey() != getKey(laptop)));
  }

  @Test
  void deferredEditGetsAReceiptOnceItIsMerged() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2);
    cluster.peers.forEach(this::startReceipts);
    SimulatedPeer laptop = cluster.peers.getLast();
    List<Edit> deferred = new ArrayList<>();
    laptop.replica.deferredEdits = deferred;
    Id edit = cluster.peers.getFirst().makeEdit(30).getId();
    cluster.network.runFor(3000);
    laptop.replica.deferredEdits = null;
    laptop.replica.mergeEdits(deferred);
    cluster.network.runFor(3000);
    cluster.killPeer(laptop);
    cluster.network.runFor(30_000);

    assertThat(findHolders(cluster, edit).get(getKey(laptop)).holdsEdit()).isTrue();
  }

  @Test
  void reachableOriginalDoesNotAnswerForADepartedCopy() {
    SimulatedCluster cluster = new SimulatedCluster(4, 3);
    SimulatedPeer original = cluster.peers.getFirst();
    SimulatedPeer copy = cluster.peers.getLast();
    cluster.peers.subList(0, 2).forEach(this::startReceipts);
    startReceipts(copy, getKey(original), new DirectoryLocation("laptop:/keel", "inode 2"));
    Id early = original.makeEdit(30).getId();
    cluster.network.runFor(3000);
    cluster.killPeer(copy);
    Id late = original.makeEdit(30).getId();
    cluster.network.runFor(30_000);
    List.copyOf(cluster.peers).forEach(peer -> startReceipts(cluster.restartPeer(peer, false)));
    cluster.network.runFor(20_000);

    assertThat(findHolders(cluster, early).get(getKey(original)))
        .returns(true, Holding::holdsEdit)
        .returns(2, Holding::copyCount);
    assertThat(findHolders(cluster, late).get(getKey(original)))
        .returns(false, Holding::holdsEdit)
        .returns(false, Holding::isCurrent);
  }

  @Test
  void departedCopyIsUnconfirmedWithoutItsLastNeighbors() {
    SimulatedCluster cluster = new SimulatedCluster(7, 30);
    SimulatedPeer original = cluster.peers.getFirst();
    SimulatedPeer copy = cluster.peers.getLast();
    cluster.peers.subList(0, 29).forEach(this::startReceipts);
    startReceipts(copy, getKey(original), new DirectoryLocation("host:/keel", "inode 1"));
    startReceipts(copy, getKey(original), new DirectoryLocation("laptop:/keel", "inode 2"));
    cluster.network.runFor(30_000);
    List.copyOf(cluster.peers.subList(1, 30)).forEach(cluster::killPeer);
    Id late = original.makeEdit(30).getId();
    cluster.network.runFor(30_000);
    startReceipts(cluster.restartPeer(original, false));
    cluster.network.runFor(20_000);

    assertThat(findHolders(cluster, late).get(getKey(original)))
        .returns(false, Holding::holdsEdit)
        .returns(2, Holding::copyCount);
  }

  @ParameterizedTest
  @CsvSource({
    "host:/renamed,inode 1,0,1",
    "host:/keel,inode 2,0,1",
    "laptop:/keel,inode 2,0,2",
    "laptop:/keel,inode 2,1,1"
  })
  void directoryIsACopyIfItsPathAndFileIdentityChangeButNotItsKey(
      String hostAndPath, String fileIdentity, int keyIncrement, int expectedCopyCount) {
    SimulatedCluster cluster = new SimulatedCluster(5, 2);
    cluster.peers.forEach(this::startReceipts);
    Id edit = cluster.peers.getFirst().makeEdit(30).getId();
    SimulatedPeer restarted = cluster.restartPeer(cluster.peers.getLast(), false);
    long deviceKey = getKey(restarted) + keyIncrement;
    startReceipts(restarted, deviceKey, new DirectoryLocation(hostAndPath, fileIdentity));
    cluster.network.runFor(20_000);

    assertThat(findHolders(cluster, edit).get(deviceKey))
        .returns(expectedCopyCount, Holding::copyCount)
        .returns(expectedCopyCount == 1, Holding::holdsEdit);
  }

  @Test
  void receiptOfFormatThreeIsReadAndIsNoCopy() {
    SimulatedCluster cluster = new SimulatedCluster(6, 2);
    long absentKey = -1;
    long upgradedKey = getKey(cluster.peers.getLast());
    Id edit = cluster.peers.getFirst().makeEdit(30).getId();
    Counters counters = new Counters();
    counters.setCounter(edit.site(), edit.counter());
    storedReceipts.put(
        cluster.peers.getFirst().replica,
        new StateEnvelope(0x545043524c45454bL, 1)
            .encodeState(
                writer -> {
                  for (long deviceKey : List.of(absentKey, upgradedKey)) {
                    writer.writeLong(deviceKey);
                    writer.writeVarint(1);
                    writer.writeByte(0);
                    counters.writeTo(writer);
                  }
                }));
    cluster.peers.forEach(this::startReceipts);
    cluster.network.runFor(3000);

    assertThat(findHolders(cluster, edit).values())
        .hasSize(3)
        .allMatch(report -> report.holdsEdit() && report.copyCount() == 1);
  }

  @Test
  void receiptsAddAFewHundredBytesASecondWhileEveryPeerEdits() {
    int peerCount = Integer.getInteger("keel.peerCount", 40);
    long[] byteCounts = new long[2];
    for (int run = 0; run < 2; run++) {
      SimulatedCluster cluster = new SimulatedCluster(3, peerCount);
      cluster.peers.forEach(peer -> peer.replica.recordsDependencies = false);
      cluster.peers.subList(0, run * peerCount).forEach(this::startReceipts);
      cluster.runLoad(120_000, 100);
      byteCounts[run] = SimulatedPeer.countSentBytes(cluster.peers);
      if (run == 1) {
        assertThat(findHolders(cluster, new Id(1, 1)).values())
            .hasSize(peerCount)
            .allMatch(Holding::isCurrent);
      }
    }

    assertThat((byteCounts[1] - byteCounts[0]) / peerCount / 120).isBetween(1L, 400L);
  }

  private static Map<Long, Holding> findHolders(SimulatedCluster cluster, Id edit) {
    var result = cluster.peers.getFirst().replicator.getHoldings().findHolders(edit);
    cluster.network.runUntil(result::isDone, 5000);
    return result.join();
  }

  private static long getKey(SimulatedPeer peer) {
    return peer.replica.getDeviceId();
  }

  private void startReceipts(SimulatedPeer peer) {
    startReceipts(peer, getKey(peer), new DirectoryLocation("host:/keel", "inode 1"));
  }

  private void startReceipts(SimulatedPeer peer, long deviceKey, DirectoryLocation location) {
    peer.replicator
        .getHoldings()
        .start(
            deviceKey,
            location,
            () ->
                unsyncedPeers.contains(peer)
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(null),
            new MemoryStore(storedReceipts, peer.replica),
            new MemoryStore(storedIdentities, peer.replica));
  }

  private record MemoryStore(Map<FakeReplica, byte[]> states, FakeReplica replica)
      implements AddressStore {
    @Override
    public byte[] readState() {
      return states.getOrDefault(replica, new byte[0]);
    }

    @Override
    public CompletableFuture<Void> writeState(byte[] state) {
      states.put(replica, state);
      return CompletableFuture.completedFuture(null);
    }
  }
}
