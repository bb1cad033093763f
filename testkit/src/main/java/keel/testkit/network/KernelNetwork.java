package keel.testkit.network;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.NetworkInterface;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drops packets between {@link PeerAddresses} with nftables. The drop is on the receiving hook, so
 * the sender gets no error and its TCP stack retransmits and backs off as on a real network.
 *
 * <p>Runs only in a network namespace that has nothing but a loopback interface; the rules end with
 * that namespace.
 */
public final class KernelNetwork implements Network {
  private static final String BETWEEN_PEERS =
      "ip saddr " + PeerAddresses.SUBNET + " ip daddr " + PeerAddresses.SUBNET;
  private static final String FLUSH_PARTITION = "flush chain ip keel partition\n";

  private @Nullable SiteLinks siteLinks;

  /** Installs the rules. {@code lossPercent} of the packets are dropped in each direction. */
  public KernelNetwork(double lossPercent) throws IOException, InterruptedException {
    if (NetworkInterface.networkInterfaces().anyMatch(device -> !device.getName().equals("lo"))) {
      throw new IOException("the kernel network requires a private network namespace");
    }
    Nftables.applyScript(
        """
        table ip keel {
          counter sent {}
          chain partition {}
          chain loss {}
          chain receive {
            type filter hook input priority 0;
            %s counter name sent jump partition
            %s jump loss
          }
        }
        """
            .formatted(BETWEEN_PEERS, BETWEEN_PEERS));
    setLossPercent(lossPercent);
  }

  /** Never drops packets of {@code port}, whose clients stand for programs on a peer's machine. */
  public void exemptLocalPort(int port) throws IOException, InterruptedException {
    Nftables.applyScript(
        """
        insert rule ip keel receive tcp sport %d accept
        insert rule ip keel receive tcp dport %d accept
        """
            .formatted(port, port));
  }

  /** Limits all traffic from and to {@code peers}, together, to {@code megabitsPerSecond}. */
  public SharedMedium addSharedMedium(List<Integer> peers, double megabitsPerSecond)
      throws IOException, InterruptedException {
    return new SharedMedium(peers, megabitsPerSecond);
  }

  /**
   * Divides the peers into {@code sites}; {@code links} maps a source and a target site to their
   * link. Call this at most once, and without {@link #addSharedMedium}.
   */
  public SiteLinks addSites(
      Sites sites, BiFunction<Integer, Integer, LinkProperties> links, long seed)
      throws IOException, InterruptedException {
    useLaptopTcp();
    Nftables.applyScript(
        """
        add set ip keel receivers { type ipv4_addr; counter; elements = %s; }
        add rule ip keel receive ip saddr %s ip daddr @receivers
        """
            .formatted(
                formatHosts(Partition.listRange(0, sites.getPeerCount())), PeerAddresses.SUBNET));
    siteLinks = new SiteLinks(sites, links, seed);
    return siteLinks;
  }

  /** Returns the links of {@link #addSites}, or null if all peers are in one site. */
  public @Nullable SiteLinks getSiteLinks() {
    return siteLinks;
  }

  /** Returns the traffic since {@link #addSites}, or null if all peers are in one site. */
  public @Nullable SiteTraffic countSiteTraffic() throws IOException, InterruptedException {
    if (siteLinks == null) {
      return null;
    }
    List<Long> inboundBytes = siteLinks.countInboundBytes();
    Map<String, Long> bytesByHost = Nftables.readSetCounters("keel", "receivers");
    return new SiteTraffic(
        inboundBytes,
        Partition.listRange(0, siteLinks.getSites().getPeerCount()).stream()
            .map(peer -> Objects.requireNonNull(bytesByHost.get(PeerAddresses.getHost(peer))))
            .toList());
  }

  private static String formatHosts(List<Integer> peers) {
    return peers.stream().map(PeerAddresses::getHost).collect(joining(",", "{", "}"));
  }

  /** Gives new connections between peers the packet size and congestion control of laptops. */
  public void useLaptopTcp() throws IOException, InterruptedException {
    // Without the segment limit, one dropped packet would be 64 KB instead of an Ethernet frame.
    Nftables.runCommand(
        List.of("ip", "-batch", "-"),
        """
        link set lo gso_max_segs 1
        route replace local %s dev lo table local mtu 1500 congctl cubic
        """
            .formatted(PeerAddresses.SUBNET));
  }

  /** Drops {@code lossPercent} of the packets in each direction from now on. */
  public void setLossPercent(double lossPercent) throws IOException, InterruptedException {
    String script = "flush chain ip keel loss\n";
    if (lossPercent > 0) {
      useLaptopTcp();
      long threshold = Math.round(lossPercent * 1000);
      script += "add rule ip keel loss numgen random mod 100000 < " + threshold + " drop\n";
    }
    Nftables.applyScript(script);
  }

  @Override
  public void applyPartition(Partition partition) throws IOException, InterruptedException {
    StringBuilder script = new StringBuilder(FLUSH_PARTITION);
    for (List<Integer> side : partition.sides()) {
      String hosts = formatHosts(side);
      script.append("add rule ip keel partition ip saddr " + hosts);
      script.append(" ip daddr != " + hosts + " drop\n");
    }
    Nftables.applyScript(script.toString());
    if (siteLinks != null) {
      siteLinks.setPartition(partition);
    }
  }

  @Override
  public long healPartition() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (siteLinks != null) {
      siteLinks.setPartition(Partition.connectAll(siteLinks.getSites().getPeerCount()));
    }
    Nftables.applyScript(FLUSH_PARTITION);
    return startNanos;
  }

  @Override
  public OptionalLong countSentBytes() throws IOException, InterruptedException {
    return OptionalLong.of(Nftables.readCounter("keel", "sent").required("bytes").longValue());
  }

  @Override
  public void close() throws IOException {
    if (siteLinks != null) {
      siteLinks.close();
    }
  }
}
