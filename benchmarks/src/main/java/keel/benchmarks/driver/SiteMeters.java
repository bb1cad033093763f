package keel.benchmarks.driver;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.testkit.network.SiteTraffic;
import keel.testkit.network.Sites;
import keel.testkit.process.Endpoint;

/**
 * Reads the {@code keel-bench meter} of each machine. The peers of a machine share an address, so
 * each gets an equal share of the bytes that the machine received. Thread-safe.
 */
final class SiteMeters {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final Map<URI, List<Integer>> peersByMeter = new HashMap<>();
  private final Sites sites;

  /** {@code addresses} has one {@code HOST:PORT} for each host of {@code endpoints}. */
  SiteMeters(List<String> addresses, List<Endpoint> endpoints, Sites sites) {
    this.sites = sites;
    Map<String, URI> metersByHost = new HashMap<>();
    addresses.forEach(address -> metersByHost.put(parseUri(address).getHost(), parseUri(address)));
    for (int peer = 0; peer < endpoints.size(); peer++) {
      String host = parseUri(endpoints.get(peer).http()).getHost();
      URI meter = metersByHost.get(host);
      if (meter == null) {
        throw new IllegalArgumentException("--meters has no address of host " + host);
      }
      List<Integer> peers = peersByMeter.computeIfAbsent(meter, _ -> new ArrayList<>());
      peers.add(peer);
      if (sites.getSiteOf(peers.getFirst()) != sites.getSiteOf(peer)) {
        throw new IllegalArgumentException("--sites puts host " + host + " in two sites");
      }
    }
  }

  private static URI parseUri(String address) {
    return URI.create("http://" + address + "/");
  }

  /** The result is empty if a meter does not answer, since a partial sum would be too small. */
  CompletableFuture<Optional<SiteTraffic>> readTraffic() {
    Map<URI, CompletableFuture<HttpResponse<String>>> replies = new HashMap<>();
    for (URI meter : peersByMeter.keySet()) {
      HttpRequest request = HttpRequest.newBuilder(meter).timeout(TIMEOUT).build();
      replies.put(meter, client.sendAsync(request, BodyHandlers.ofString()));
    }
    return CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Optional.of(sumReplies(replies)))
        .exceptionally(
            failure -> {
              System.err.println("  a meter failed: " + BenchMain.describeFailure(failure));
              return Optional.empty();
            });
  }

  private SiteTraffic sumReplies(Map<URI, CompletableFuture<HttpResponse<String>>> replies) {
    long[] inboundBytes = new long[sites.getSiteCount()];
    long[] receivedBytes = new long[sites.getPeerCount()];
    peersByMeter.forEach(
        (meter, peers) -> {
          String[] fields =
              Objects.requireNonNull(replies.get(meter)).join().body().strip().split(" ", -1);
          long otherSiteBytes = Long.parseLong(fields[0]);
          long machineBytes = otherSiteBytes + Long.parseLong(fields[2]);
          inboundBytes[sites.getSiteOf(peers.getFirst())] += otherSiteBytes;
          peers.forEach(peer -> receivedBytes[peer] = machineBytes / peers.size());
        });
    return new SiteTraffic(
        Arrays.stream(inboundBytes).boxed().toList(),
        Arrays.stream(receivedBytes).boxed().toList());
  }
}
