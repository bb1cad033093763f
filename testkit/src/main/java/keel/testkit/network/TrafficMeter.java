package keel.testkit.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Counts the IP packets that this machine receives from the peers' machines, and answers every HTTP
 * request with the line {@code OTHER_SITE_BYTES OTHER_SITE_PACKETS OWN_SITE_BYTES}. The counters
 * outlive the process.
 */
public final class TrafficMeter {
  private static final String TABLE = "keel_meter";

  private TrafficMeter() {}

  /** Serves the counters on threads of its own. {@code ownSiteHosts} includes this machine. */
  public static void startServer(
      int port, List<Inet4Address> ownSiteHosts, List<Inet4Address> otherSiteHosts)
      throws IOException, InterruptedException {
    // The priority is behind that of a scheduled partition, whose dropped packets do not count.
    Nftables.applyScript(
        """
        add table ip %1$s
        add counter ip %1$s own_site
        add counter ip %1$s other_sites
        add chain ip %1$s receive { type filter hook input priority 10; }
        flush chain ip %1$s receive
        add rule ip %1$s receive ip saddr %2$s counter name own_site
        add rule ip %1$s receive ip saddr %3$s counter name other_sites
        """
            .formatted(
                TABLE, Nftables.formatSet(ownSiteHosts), Nftables.formatSet(otherSiteHosts)));
    HttpServer server = HttpServer.create(new InetSocketAddress(port), 0);
    server.createContext("/", TrafficMeter::sendCounters);
    server.start();
  }

  private static void sendCounters(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode otherSites = Nftables.readCounter(TABLE, "other_sites");
      JsonNode ownSite = Nftables.readCounter(TABLE, "own_site");
      byte[] body =
          "%s %s %s\n"
              .formatted(
                  otherSites.required("bytes"),
                  otherSites.required("packets"),
                  ownSite.required("bytes"))
              .getBytes(US_ASCII);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the meter was interrupted");
    }
  }
}
