package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.Network;
import keel.testkit.network.SiteTraffic;
import org.jspecify.annotations.Nullable;

/** Reads the peers' resource use: from /proc for local peers, and from /status for the others. */
final class UsageMeter {
  private static final int TIMEOUT_SECONDS = 20;

  /** The counters of one peer process since its start. */
  record PeerUsage(long cpuNanos, long sentBytes, Map<String, Double> memoryMegabytes) {}

  /**
   * One reading.
   *
   * @param peers by peer index; a peer that is down or does not answer is absent
   * @param networkBytes the traffic of all peers, or 0 if they count their own
   * @param siteTraffic null without sites, or if a counter could not be read
   */
  record Usage(
      Map<Integer, PeerUsage> peers, long networkBytes, @Nullable SiteTraffic siteTraffic) {}

  /** A memory figure, with its names in the report, in /proc/PID/status and in /status. */
  record MemoryField(String reportName, String linuxName, String statusName) {}

  static final List<MemoryField> MEMORY_FIELDS =
      List.of(
          new MemoryField("residentMB", "VmRSS", "residentBytes"),
          new MemoryField("anonymousResidentMB", "RssAnon", "anonymousResidentBytes"),
          new MemoryField("peakResidentMB", "VmHWM", "peakResidentBytes"));

  private final Cluster cluster;
  private final Network network;
  private final @Nullable LocalPeers localPeers;
  private final @Nullable SiteMeters siteMeters;

  UsageMeter(
      Cluster cluster,
      Network network,
      @Nullable LocalPeers localPeers,
      @Nullable SiteMeters siteMeters) {
    this.siteMeters = siteMeters;
    this.cluster = cluster;
    this.network = network;
    this.localPeers = localPeers;
  }

  /** Starts a reading. It does not wait for remote peers, since that would delay a heal's clock. */
  CompletableFuture<Usage> readUsage(boolean includesMemory)
      throws IOException, InterruptedException {
    if (localPeers != null) {
      return CompletableFuture.completedFuture(
          new Usage(
              localPeers.readUsage(includesMemory),
              network.countSentBytes().orElse(0),
              network instanceof KernelNetwork kernel ? kernel.countSiteTraffic() : null));
    }
    Map<Integer, PeerUsage> peers = new ConcurrentHashMap<>();
    CompletableFuture<Optional<SiteTraffic>> siteTraffic =
        siteMeters == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : siteMeters.readTraffic();
    CompletableFuture<?>[] replies = new CompletableFuture<?>[cluster.getPeerCount()];
    for (int peer : cluster.listPeers()) {
      replies[peer] =
          cluster
              .getClient(peer)
              .getJson("/status?process=true")
              .thenAccept(
                  status -> {
                    if (status.has("process")) {
                      peers.put(peer, parseUsage(status));
                    }
                  });
    }
    return CompletableFuture.allOf(replies)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle((_, _) -> Map.copyOf(peers))
        .thenCombine(siteTraffic, (usages, traffic) -> new Usage(usages, 0, traffic.orElse(null)));
  }

  private static PeerUsage parseUsage(JsonNode status) {
    JsonNode process = status.required("process");
    Map<String, Double> memory = new HashMap<>();
    for (MemoryField field : MEMORY_FIELDS) {
      if (process.has(field.statusName())) {
        memory.put(field.reportName(), process.get(field.statusName()).asLong() / 1e6);
      }
    }
    return new PeerUsage(
        TimeUnit.MILLISECONDS.toNanos(process.path("cpuMillis").asLong()),
        status.path("sentBytes").asLong(),
        Collections.unmodifiableMap(memory));
  }
}
