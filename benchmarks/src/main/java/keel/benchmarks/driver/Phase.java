package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import keel.testkit.network.SiteTraffic;
import keel.testkit.network.Sites;
import keel.testkit.process.Json;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The measurements of one kind of interval, summed over its repetitions. Thread-safe. */
final class Phase {
  private final Histogram saveMicros = new Histogram(3);
  private final Histogram visibilityMicros = new Histogram(3);
  private final Histogram fromLastSiteMicros = new Histogram(3);
  private final Histogram toLastSiteMicros = new Histogram(3);
  private final Map<String, Long> rejectionCounts = new TreeMap<>();
  private long acknowledgedCount;
  private double seconds;
  private double peerSeconds;
  private double peerCpuSeconds;
  private double receiverSeconds;
  private double receiverCpuSeconds;
  private double driverCpuSeconds;
  private long sentBytes;
  private @Nullable SiteTraffic siteTraffic;
  private double siteTrafficSeconds;

  synchronized void countAcknowledgement() {
    acknowledgedCount++;
  }

  synchronized long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  synchronized void recordSave(long nanos) {
    saveMicros.recordValue(nanos / 1000);
  }

  synchronized void recordVisibility(
      long nanos, boolean isAuthorInLastSite, boolean isObserverInLastSite) {
    visibilityMicros.recordValue(nanos / 1000);
    if (isAuthorInLastSite != isObserverInLastSite) {
      (isAuthorInLastSite ? fromLastSiteMicros : toLastSiteMicros).recordValue(nanos / 1000);
    }
  }

  synchronized void countRejection(String code) {
    rejectionCounts.merge(code, 1L, Long::sum);
  }

  synchronized void addInterval(double seconds, double driverCpuSeconds, long bytes) {
    this.seconds += seconds;
    this.driverCpuSeconds += driverCpuSeconds;
    sentBytes += bytes;
  }

  synchronized void addSiteTraffic(double seconds, SiteTraffic traffic) {
    siteTraffic = siteTraffic == null ? traffic : siteTraffic.add(traffic);
    siteTrafficSeconds += seconds;
  }

  synchronized void addPeerInterval(
      double seconds, double cpuSeconds, long bytes, boolean isReceiver) {
    peerSeconds += seconds;
    peerCpuSeconds += cpuSeconds;
    sentBytes += bytes;
    if (isReceiver) {
      receiverSeconds += seconds;
      receiverCpuSeconds += cpuSeconds;
    }
  }

  /** Returns the figures that were measured; the others are absent. */
  synchronized ObjectNode toJson(@Nullable Sites sites) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    json.put("acknowledgedEdits", acknowledgedCount);
    if (!rejectionCounts.isEmpty()) {
      json.set("rejectedEdits", Json.MAPPER.valueToTree(rejectionCounts));
    }
    putPercentiles(json, "saveMs", saveMicros);
    putPercentiles(json, "visibilityMs", visibilityMicros);
    putPercentiles(json, "visibilityFromLastSiteMs", fromLastSiteMicros);
    putPercentiles(json, "visibilityToLastSiteMs", toLastSiteMicros);
    if (sites != null && siteTraffic != null) {
      json.set(
          "betweenSites", SiteFigures.summarizeTraffic(sites, siteTraffic, siteTrafficSeconds));
    }
    if (seconds > 0) {
      json.put("seconds", Report.roundValue(seconds));
      json.put("driverCpuPercent", Report.roundValue(100 * driverCpuSeconds / seconds));
    }
    if (peerSeconds > 0) {
      json.put("cpuPercentPerPeer", Report.roundValue(100 * peerCpuSeconds / peerSeconds));
      json.put("sentMB", Report.roundValue(sentBytes / 1e6));
      json.put("sentKBPerPeerSecond", Report.roundValue(sentBytes / 1e3 / peerSeconds));
    }
    if (receiverSeconds > 0) {
      json.put(
          "cpuPercentPerReceiver", Report.roundValue(100 * receiverCpuSeconds / receiverSeconds));
    }
    return json;
  }

  private static void putPercentiles(ObjectNode json, String name, Histogram micros) {
    if (micros.getTotalCount() > 0) {
      json.putObject(name)
          .put("p50", Report.roundValue(micros.getValueAtPercentile(50) / 1e3))
          .put("p99", Report.roundValue(micros.getValueAtPercentile(99) / 1e3))
          .put("max", Report.roundValue(micros.getMaxValue() / 1e3))
          .put("count", micros.getTotalCount());
    }
  }
}
