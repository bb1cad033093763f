package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import keel.testkit.network.Partition;
import keel.testkit.network.SiteTraffic;
import keel.testkit.network.Sites;
import keel.testkit.process.Json;

/** Expresses the traffic between sites in copies of what one peer receives. */
final class SiteFigures {
  private SiteFigures() {}

  /** Summarizes {@code traffic}, which was counted for {@code seconds}. */
  static ObjectNode summarizeTraffic(Sites sites, SiteTraffic traffic, double seconds) {
    long crossingBytes = traffic.inboundBytesBySite().stream().mapToLong(Long::longValue).sum();
    long peerBytes = traffic.getMedianReceivedBytes(Partition.listRange(0, sites.getPeerCount()));
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("MB", Report.roundValue(crossingBytes / 1e6))
            .put("KBPerSecond", Report.roundValue(crossingBytes / 1e3 / seconds))
            .put("copies", divideBytes(crossingBytes, peerBytes * (sites.getSiteCount() - 1)));
    ArrayNode inboundMegabytes = json.putArray("inboundMB");
    ArrayNode peerMegabytes = json.putArray("peerMB");
    ArrayNode inboundCopies = json.putArray("inboundCopies");
    for (int site = 0; site < sites.getSiteCount(); site++) {
      long inboundBytes = traffic.inboundBytesBySite().get(site);
      long sitePeerBytes = traffic.getMedianReceivedBytes(sites.listPeers(site));
      inboundMegabytes.add(Report.roundValue(inboundBytes / 1e6));
      peerMegabytes.add(Report.roundValue(sitePeerBytes / 1e6));
      inboundCopies.add(divideBytes(inboundBytes, sitePeerBytes));
    }
    return json;
  }

  private static double divideBytes(long dividend, long divisor) {
    return Report.roundValue((double) dividend / Math.max(1, divisor));
  }
}
