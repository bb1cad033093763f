package keel.testkit.checker.local;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.LinkProperties;
import keel.testkit.network.SiteLinks;
import keel.testkit.network.SiteTopology;
import keel.testkit.network.Sites;

/** The network faults of a run with sites, and the choice of its gateways. Single-threaded. */
final class SiteFaults {
  private static final Duration GATEWAY_OBSERVATION = Duration.ofSeconds(1);
  private static final int MAX_GATEWAYS_PER_SITE = 3;

  private final KernelNetwork network;
  private final SiteTopology topology;
  private final SiteLinks links;

  /** Until {@link #resetLinks}, the links have only their delay, so that peers join quickly. */
  SiteFaults(KernelNetwork network, SiteTopology topology, int peerCount, long seed)
      throws IOException, InterruptedException {
    this.network = network;
    this.topology = topology;
    links =
        network.addSites(
            topology.dividePeers(peerCount),
            (source, target) -> topology.getLink(source, target).keepOnlyDelay(),
            seed);
  }

  /** Gives the links the properties of the topology. */
  void resetLinks() {
    links.setLinks(topology::getLink);
  }

  void setLossPercent(double lossPercent) {
    LinkProperties overrides = new LinkProperties(0, 0, lossPercent);
    links.setLinks((source, target) -> topology.getLink(source, target).applyOverrides(overrides));
  }

  void separateRandomSite(RandomGenerator random) throws IOException, InterruptedException {
    Sites sites = links.getSites();
    network.applyPartition(sites.separateSite(random.nextInt(sites.getSiteCount())));
  }

  /** Returns the one to three peers of each site that now exchange most bytes with other sites. */
  List<Integer> findGateways(RandomGenerator random) throws IOException, InterruptedException {
    List<Integer> gateways =
        links.findGateways(GATEWAY_OBSERVATION, random.nextInt(1, MAX_GATEWAYS_PER_SITE + 1));
    if (gateways.isEmpty()) {
      throw new IOException(
          "no site of at least two peers had traffic with another in " + GATEWAY_OBSERVATION);
    }
    return gateways;
  }
}
