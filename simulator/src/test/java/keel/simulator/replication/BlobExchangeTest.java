package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import keel.core.Blob;
import keel.core.Id;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlobExchangeTest {
  private final Map<String, Blob> contents = new HashMap<>();
  private final Map<SimulatedPeer, FakeBlobs> stores = new HashMap<>();

  @Test
  void eachBlobCrossesTheLinkOfALaptopOnce() {
    SimulatedCluster cluster = createCluster(1, 12);
    SimulatedPeer laptop = cluster.peers.getLast();
    AccessLink wifi = new AccessLink(20, 10);
    cluster.moveBehind(wifi, List.of(laptop));
    laptop.side = 1;
    cluster.network.runFor(20_000);
    // More than 2,048 blobs make the comparison descend the trie.
    for (int index = 0; index < 4400; index++) {
      getBlobs(index % 2 == 0 ? laptop : cluster.peers.getFirst()).addBlob(5000);
    }
    assertThat(laptop.replicator.getStatus().unsentBlobCount()).isEqualTo(2200);
    long startBytes = wifi.countBytes();

    cluster.heal();
    awaitBlobs(cluster, 30_000);

    assertThat(wifi.countBytes() - startBytes).isLessThan(4400 * 5000 * 5 / 4);
    assertThat(laptop.replicator.getStatus().unsentBlobCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachBlobCrossesTheLinkBetweenSitesOnce(int authorZone) {
    SimulatedSites sites = new SimulatedSites(1, 8, 8, new AccessLink(1, 700));
    sites.cluster.peers.forEach(this::getBlobs);
    sites.network.runFor(30_000);
    sites.listPeers(authorZone).forEach(peer -> getBlobs(peer).addBlob(1_000_000));

    assertThat(sites.countBytes(() -> awaitBlobs(sites.cluster, 120_000)))
        .isLessThan(8_000_000 * 5 / 4);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void blobsBypassARelayThatCannotStoreThem(int relayIndex, boolean isAddedOffline) {
    SimulatedCluster cluster = createCluster(1, 3);
    getBlobs(cluster.peers.get(relayIndex)).isDiskFull = true;
    SimulatedPeer author = cluster.peers.get((relayIndex + 1) % 3);
    author.replicator.setOnline(!isAddedOffline);
    for (int index = 0; index < 100; index++) {
      getBlobs(author).addBlob(5000);
    }
    author.replicator.setOnline(true);

    cluster.network.runFor(10_000);

    assertThat(getBlobs(cluster.peers.get((relayIndex + 2) % 3)).hashes).hasSize(100);
    assertThat(author.replicator.getStatus().unsentBlobCount()).isZero();
  }

  @Test
  void downloadsResumeOnceThereIsSpace() {
    SimulatedCluster cluster = createCluster(1, 2);
    FakeBlobs receiver = getBlobs(cluster.peers.getLast());
    receiver.isDiskFull = true;
    String hash = getBlobs(cluster.peers.getFirst()).addBlob(5000);
    cluster.network.runFor(10_000);

    receiver.isDiskFull = false;
    cluster.network.runFor(3_000);

    assertThat(receiver.hashes).containsExactly(hash);
  }

  @Test
  void largeBlobLeavesALaptopOnce() {
    SimulatedCluster cluster = createCluster(2, 8);
    AccessLink wifi = new AccessLink(1, 10);
    cluster.moveBehind(wifi, List.of(cluster.peers.getLast()));
    getBlobs(cluster.peers.getLast()).addBlob(3_000_000);

    awaitBlobs(cluster, 40_000);

    assertThat(wifi.countUpwardBytes()).isLessThan(3_600_000);
  }

  @Test
  void largeBlobResumesOnALinkThatIsResetEveryEightSeconds() {
    SimulatedCluster cluster = createCluster(2, 8);
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.moveBehind(new AccessLink(1, 10), List.of(laptop));
    String hash = getBlobs(cluster.peers.getFirst()).addBlob(3_000_000);

    for (int resetCount = 0; resetCount < 5; resetCount++) {
      cluster.network.runFor(8000);
      laptop.listOpenLinks().forEach(SimulatedLink::reset);
    }

    assertThat(getBlobs(laptop).hashes).containsExactly(hash);
  }

  @Test
  void urgentBlobOvertakesTheBackgroundOnEveryPeer() {
    SimulatedCluster cluster = createCluster(3, 40);
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.moveBehind(new AccessLink(4, 10), List.of(laptop));
    List<String> hashes =
        IntStream.range(0, 1000).mapToObj(_ -> getBlobs(laptop).addBlob(50_000)).toList();

    for (int index = 0; index < 39; index++) {
      String hash = hashes.get(999 - index);
      var result = getBlobs(cluster.peers.get(index)).exchange.fetchBlob(hash);
      cluster.network.runUntil(result::isDone, 1000);
      assertThat(result.join().map(Blob::sha256)).contains(hash);
    }
    var absent = getBlobs(laptop).exchange.fetchBlob("ab".repeat(32));
    cluster.network.runUntil(absent::isDone, 500);
    assertThat(absent.join()).isEmpty();
  }

  @Test
  void blobsFillSharedWifiUnderLoadWithoutDelayingLiveEdits() {
    SimulatedCluster cluster = createCluster(4, 16);
    List<SimulatedPeer> laptops = cluster.peers.subList(6, 16);
    cluster.moveBehind(new AccessLink(20, 10), laptops);
    for (int index = 0; index < 200; index++) {
      getBlobs(cluster.peers.getFirst()).addBlob(200_000);
    }

    cluster.runLoad(120_000, 50);
    Id edit = cluster.peers.getFirst().makeEdit(30).getId();

    long delayMillis =
        cluster.network.runUntil(
            () -> laptops.stream().allMatch(laptop -> laptop.replica.version.contains(edit)),
            10_000);

    assertThat(delayMillis).isLessThan(100);
    // The link carries 1,500 blobs in that time.
    assertThat(laptops.stream().mapToInt(laptop -> getBlobs(laptop).hashes.size()).sum())
        .isGreaterThan(1200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newBlobsSlowAHealOnSharedWifiByLessThanATenth(boolean isCrew) {
    long[] totalMillis = new long[2];
    // The random delay of a crew's upload alone changes one heal by a tenth.
    for (int run = 0; run < 2 * Integer.getInteger("keel.seedCount", isCrew ? 4 : 1); run++) {
      contents.clear();
      stores.clear();
      SimulatedCluster cluster = createCluster(run / 2, 30);
      int blobCount = run % 2 * 30;
      Runnable addBlobs =
          () ->
              cluster.peers.subList(0, blobCount).forEach(peer -> getBlobs(peer).addBlob(500_000));
      totalMillis[run % 2] +=
          ReturningShift.runHeal(cluster, 9, 6000, isCrew, addBlobs).healMillis();
    }

    assertThat(totalMillis[1]).isLessThan(totalMillis[0] * 11 / 10);
  }

  @Test
  void laptopThatCatchesUpAgainAndAgainDoesNotStarveTheBlobsOfOthers() {
    SimulatedCluster cluster = createCluster(5, 8);
    SimulatedPeer unstable = cluster.peers.get(6);
    SimulatedPeer reader = cluster.peers.get(7);
    cluster.moveBehind(new AccessLink(4, 10), List.of(reader));
    for (int index = 0; index < 400; index++) {
      getBlobs(cluster.peers.getFirst()).addBlob(200_000);
    }

    for (int cycle = 0; cycle < 75; cycle++) {
      unstable.listOpenLinks().forEach(SimulatedLink::reset);
      cluster.peers.getFirst().makeEdit(30);
      unstable.side = 1;
      cluster.network.runFor(100);
      cluster.heal();
      cluster.network.runFor(1900);
    }

    // The link carries 375 blobs in that time.
    assertThat(getBlobs(reader).hashes.size()).isGreaterThan(375 / 2);
  }

  @Test
  void urgentBlobComesFromTheNeighborWithoutARateLimit() {
    for (int unlimitedIndex = 0; unlimitedIndex < 3; unlimitedIndex++) {
      contents.clear();
      stores.clear();
      SimulatedCluster cluster = createCluster(1, 4);
      SimulatedPeer laptop = cluster.peers.getLast();
      laptop.replicator.setOnline(false);
      String hash = getBlobs(cluster.peers.getFirst()).addBlob(2 << 20);
      cluster.network.runFor(5000);
      // This delays the background download until the round trips are measured.
      laptop.accessLink = new AccessLink(1, 0);
      laptop.replicator.setOnline(true);
      cluster.network.runFor(400);
      laptop.accessLink = null;
      for (int index = 0; index < 3; index++) {
        cluster.peers.get(index).accessLink =
            index == unlimitedIndex ? null : new AccessLink(0.256, 0);
      }

      var result = getBlobs(laptop).exchange.fetchBlob(hash);
      cluster.network.runFor(20_000);

      assertThat(result).isCompletedWithValueMatching(Optional::isPresent);
    }
  }

  private SimulatedCluster createCluster(long seed, int peerCount) {
    SimulatedCluster cluster = new SimulatedCluster(seed, peerCount);
    cluster.peers.forEach(this::getBlobs);
    return cluster;
  }

  private FakeBlobs getBlobs(SimulatedPeer peer) {
    return stores.computeIfAbsent(peer, _ -> new FakeBlobs(peer, contents));
  }

  private void awaitBlobs(SimulatedCluster cluster, long timeoutMillis) {
    cluster.network.runUntil(
        () ->
            cluster.peers.stream()
                .allMatch(peer -> getBlobs(peer).hashes.size() == contents.size()),
        timeoutMillis);
    assertThat(cluster.listWarnings()).isEmpty();
  }
}
