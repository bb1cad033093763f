package keel.benchmarks.driver;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import keel.benchmarks.driver.LoadDriver.EditStream;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.Partition;
import keel.testkit.network.SiteLinks;
import keel.testkit.network.Sites;
import keel.testkit.process.Polling;

/**
 * Under the live load, the peer of each site that exchanges the most bytes with other sites fails
 * without closing its connections. Measures when a later edit of each site is on all survivors.
 */
final class GatewayFailure {
  private final Testbed testbed;

  GatewayFailure(Testbed testbed) {
    this.testbed = testbed;
  }

  void run() throws Exception {
    SiteLinks links = Objects.requireNonNull(((KernelNetwork) testbed.network).getSiteLinks());
    Sites sites = links.getSites();
    Cluster cluster = testbed.cluster;
    Report report = testbed.getReport();
    double holdSeconds = testbed.options.holdSeconds;
    report.beginPhase("connected");
    EditStream liveLoad = testbed.startLiveLoad(testbed.options.mix, testbed.options.liveRate);
    List<Integer> gateways =
        links.findGateways(Duration.ofMillis(Math.round(holdSeconds * 1000)), 1);
    if (gateways.isEmpty()) {
      throw new IllegalStateException(
          "no site of at least two peers had traffic with another in " + holdSeconds + " s");
    }
    List<Integer> survivors =
        cluster.listPeers().stream().filter(peer -> !gateways.contains(peer)).toList();
    List<Integer> authors =
        Partition.listRange(0, sites.getSiteCount()).stream()
            .map(site -> sites.listPeers(site).stream().filter(survivors::contains).toList())
            .map(List::getLast)
            .toList();

    report.beginPhase("failover");
    testbed.excludePeers(gateways);
    long failureNanos = System.nanoTime();
    testbed.network.applyPartition(Partition.isolatePeers(cluster.getPeerCount(), gateways));
    EditQuery markers =
        new EditQuery(Tasks.mapConcurrently(authors, authors.size(), cluster::saveMarker));
    testbed.killPeers(gateways);
    Tasks.mapConcurrently(
        survivors,
        survivors.size(),
        peer -> {
          markers.requireEdits(cluster, peer, Polling.DEFAULT_TIMEOUT);
          return peer;
        });
    testbed.recordHealTime("failoverMs", Tasks.measureMillisSince(failureNanos));
    Testbed.sleepSeconds(holdSeconds);

    report.beginPhase("restarting");
    testbed.network.healPartition();
    testbed.restartKilledPeers();
    liveLoad.stopAndDrain();
    testbed.resumeLoad();
    testbed.verifier.awaitSameVersion();
    report.endPhase();
  }
}
