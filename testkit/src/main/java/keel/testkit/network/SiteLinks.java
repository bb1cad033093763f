package keel.testkit.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The links between the sites of a {@link KernelNetwork}. Each IP packet between two sites is
 * redirected to a TUN interface, waits in a {@link LinkQueue}, and returns to the kernel, so the
 * peers' own congestion control sees the delay and the loss. Packets within a site are not touched.
 * Thread-safe.
 */
public final class SiteLinks {
  private static final String DEVICE = "sites0";
  private static final int IDLE_POLL_MILLIS = 100;
  private static final int IP_SOURCE_OFFSET = 12;
  private static final int IP_TARGET_OFFSET = 16;
  private static final int IP_HEADER_BYTES = 20;

  private record Delivery(long arrivalNanos, long sequence, byte[] packet) {}

  private final Sites sites;
  private final LinkQueue[][] queues;
  private final AtomicLongArray crossingBytesByPeer;
  private final FutureTask<Void> forwarder;
  private volatile BiFunction<Integer, Integer, LinkProperties> links;
  private volatile Partition partition;
  private volatile boolean isClosed;

  SiteLinks(Sites sites, BiFunction<Integer, Integer, LinkProperties> links, long seed)
      throws IOException, InterruptedException {
    this.sites = sites;
    this.links = links;
    partition = Partition.connectAll(sites.getPeerCount());
    crossingBytesByPeer = new AtomicLongArray(sites.getPeerCount());
    SplittableRandom random = new SplittableRandom(seed);
    queues = new LinkQueue[sites.getSiteCount()][sites.getSiteCount()];
    for (LinkQueue[] row : queues) {
      Arrays.setAll(row, _ -> new LinkQueue(random.split(), System.nanoTime()));
    }
    TunDevice device = new TunDevice(DEVICE);
    redirectCrossingPackets();
    forwarder =
        new FutureTask<>(
            () -> {
              try (device) {
                forwardPackets(device);
              }
              return null;
            });
    Thread.ofPlatform().daemon().name("site-links").start(forwarder);
  }

  /** A filter on the source selects the table of its site, which lists the other sites' peers. */
  private void redirectCrossingPackets() throws IOException, InterruptedException {
    // The returning packets have loopback addresses, which other interfaces reject by default.
    Path settings = Path.of("/proc/sys/net/ipv4/conf");
    Files.writeString(settings.resolve(DEVICE + "/route_localnet"), "1");
    Files.writeString(settings.resolve(DEVICE + "/accept_local"), "1");
    Files.writeString(settings.resolve(DEVICE + "/rp_filter"), "0");
    Files.writeString(settings.resolve("all/rp_filter"), "0");
    Nftables.runCommand(List.of("ip", "link", "set", DEVICE, "up", "txqueuelen", "20000"), "");
    String addFilter = "filter add dev lo ingress protocol ip prio 1 ";
    StringBuilder script = new StringBuilder("qdisc add dev lo ingress\n");
    for (int site = 0; site < sites.getSiteCount(); site++) {
      String table = Integer.toHexString(site + 1) + ":";
      script.append(addFilter + "handle " + table + " u32 divisor 1\n");
      for (int peer = 0; peer < sites.getPeerCount(); peer++) {
        String host = PeerAddresses.getHost(peer) + "/32";
        script.append(addFilter);
        script.append(
            sites.getSiteOf(peer) == site
                ? "u32 match ip src %s link %s\n".formatted(host, table)
                : "u32 ht %s match ip dst %s action mirred egress redirect dev %s\n"
                    .formatted(table, host, DEVICE));
      }
    }
    Nftables.runCommand(List.of("tc", "-batch", "-"), script.toString());
  }

  private void forwardPackets(TunDevice device) throws IOException {
    Queue<Delivery> deliveries =
        new PriorityQueue<>(
            Comparator.comparingLong(Delivery::arrivalNanos).thenComparingLong(Delivery::sequence));
    for (long sequence = 0; !isClosed; sequence++) {
      Delivery next = deliveries.peek();
      long timeoutMillis =
          next == null
              ? IDLE_POLL_MILLIS
              : Math.ceilDiv(next.arrivalNanos() - System.nanoTime(), 1_000_000);
      byte[] packet = device.readPacket(Math.clamp(timeoutMillis, 0, IDLE_POLL_MILLIS));
      if (packet != null) {
        schedulePacket(packet, sequence, deliveries);
      }
      if (next != null && next.arrivalNanos() - System.nanoTime() <= 0) {
        device.writePacket(deliveries.remove().packet());
      }
    }
  }

  private void schedulePacket(byte[] packet, long sequence, Queue<Delivery> deliveries) {
    // The kernel also sends IPv6 router solicitations on a new interface.
    if (packet.length < IP_HEADER_BYTES || packet[0] >> 4 != 4) {
      return;
    }
    int source = PeerAddresses.findPeer(packet, IP_SOURCE_OFFSET);
    int target = PeerAddresses.findPeer(packet, IP_TARGET_OFFSET);
    if (source < 0 || target < 0 || !partition.getSideOf(source).contains(target)) {
      return;
    }
    crossingBytesByPeer.addAndGet(source, packet.length);
    crossingBytesByPeer.addAndGet(target, packet.length);
    int sourceSite = sites.getSiteOf(source);
    int targetSite = sites.getSiteOf(target);
    queues[sourceSite][targetSite]
        .schedulePacket(links.apply(sourceSite, targetSite), packet.length, System.nanoTime())
        .ifPresent(arrivalNanos -> deliveries.add(new Delivery(arrivalNanos, sequence, packet)));
  }

  public Sites getSites() {
    return sites;
  }

  /** {@code links} maps a source and a target site to the link of the packets sent from now on. */
  public void setLinks(BiFunction<Integer, Integer, LinkProperties> links) {
    this.links = links;
  }

  /** Keeps packets that are sent during {@code partition} from arriving after its end. */
  void setPartition(Partition partition) {
    this.partition = partition;
  }

  List<Long> countInboundBytes() {
    return IntStream.range(0, sites.getSiteCount())
        .mapToObj(
            site -> Arrays.stream(queues).mapToLong(row -> row[site].getTransmittedBytes()).sum())
        .toList();
  }

  /**
   * Observes the traffic for {@code duration}, and returns the peers that exchanged the most bytes
   * with other sites: at most {@code limitPerSite} of each site, and never its last peer.
   */
  public List<Integer> findGateways(Duration duration, int limitPerSite)
      throws InterruptedException {
    long[] byteCounts = new long[sites.getPeerCount()];
    Arrays.setAll(byteCounts, crossingBytesByPeer::get);
    Thread.sleep(duration);
    Arrays.setAll(byteCounts, peer -> crossingBytesByPeer.get(peer) - byteCounts[peer]);
    List<Integer> gateways = new ArrayList<>();
    for (int site = 0; site < sites.getSiteCount(); site++) {
      sites.listPeers(site).stream()
          .filter(peer -> byteCounts[peer] > 0)
          .sorted(Comparator.comparingLong(peer -> -byteCounts[peer]))
          .limit(Math.min(limitPerSite, sites.peerCounts().get(site) - 1))
          .forEach(gateways::add);
    }
    return gateways;
  }

  /** Stops forwarding, and throws if it had failed. The filters end with the namespace. */
  void close() throws IOException {
    isClosed = true;
    try {
      forwarder.get();
    } catch (ExecutionException e) {
      throw new IOException("the links between sites failed: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
