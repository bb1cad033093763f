package keel.simulator.replication;

import java.util.List;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/**
 * A peer that cannot dial waits for another's probe, and probes are limited. Each test has several
 * trials, since one may fall just before a probe. Durations are virtual.
 */
class ProbeLimitsTest {
  private static final int TRIAL_COUNT = 16;
  private static final long MAX_DELIVERY_MILLIS = 10_000;
  private static final String SYMPTOM = "false after 10000 virtual ms";

  @Test
  @ExpectedToFail(symptom = SYMPTOM)
  void peerThatIsCutOffFromItsOwnSiteIsDialedFromAnother() {
    for (long seed = 1; seed <= TRIAL_COUNT; seed++) {
      SimulatedSites sites = new SimulatedSites(seed, 3, 1, new AccessLink(50, 80));
      SimulatedPeer desk = sites.cluster.peers.get(1);
      SimulatedPeer laptop = sites.cluster.peers.getLast();
      laptop.replicator.addAddress(desk.address);
      sites.listPeers(0).forEach(peer -> peer.dialsOnlyOwnZone = true);
      desk.side = 1;
      sites.network.runFor(1_200_000 + 37_000 * seed);

      desk.zone = 2;
      desk.side = 0;

      awaitDelivery(sites.cluster, desk);
    }
  }

  @Test
  @ExpectedToFail(symptom = SYMPTOM)
  void eachOfSixtyOnceLinkedAddressesIsDialed() {
    for (long seed = 1; seed <= TRIAL_COUNT; seed++) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              seed,
              61,
              created -> created.peers.stream().skip(1).forEach(ProbeLimitsTest::blockInbound));
      SimulatedPeer laptop = cluster.peers.getLast();
      laptop.zone = 1;
      laptop.dialsOnlyOwnZone = true;
      laptop.listOpenLinks().forEach(SimulatedLink::reset);
      cluster.network.runFor(5000);
      for (SimulatedPeer peer : List.copyOf(cluster.peers.subList(1, 60))) {
        peer.stop(false);
        cluster.killPeer(peer);
      }
      cluster.network.runFor(600_000 + 17_000 * seed);

      laptop.isInboundBlocked = false;

      awaitDelivery(cluster, laptop);
    }
  }

  /** The groups were linked only through their founder, and one peer of each accepts links. */
  @Test
  @ExpectedToFail(symptom = SYMPTOM)
  void largeGroupsBehindFirewallsFindEachOther() {
    for (long seed = 1; seed <= TRIAL_COUNT; seed++) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              seed,
              101,
              created -> {
                created.network.connectZones(0, 1, new AccessLink(50, 80));
                for (int index = 1; index <= 100; index++) {
                  blockInbound(created.peers.get(index));
                  created.peers.get(index).zone = index % 2;
                }
              });
      cluster.killPeer(cluster.peers.getFirst());
      List<SimulatedPeer> peers = cluster.peers;
      for (int index = 0; index < peers.size(); index++) {
        SimulatedPeer peer = peers.get(index);
        peer.side = peer.zone;
        peer.isInboundBlocked = index >= 2;
        peer.dialsOnlyOwnZone = index != 2;
      }
      cluster.network.runFor(60_000);

      cluster.heal();

      awaitDelivery(cluster, peers.getFirst());
    }
  }

  private static void blockInbound(SimulatedPeer peer) {
    peer.isInboundBlocked = true;
  }

  private static void awaitDelivery(SimulatedCluster cluster, SimulatedPeer author) {
    author.makeEdit(30);
    cluster.network.runUntil(cluster::hasConverged, MAX_DELIVERY_MILLIS);
  }
}
