package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import keel.benchmarks.driver.AsyncPeerClient.Response;

/** Compares the conflict lists of peers that receive no edits. */
final class ConflictLists {
  /** Bounds the driver's memory; the peers' latency, not its cores, limits each download. */
  private static final int MAX_DOWNLOAD_COUNT = 128;

  private static final String FIRST_PAGE_PATH = "/conflicts?limit=1000";

  private record Page(String path, Response response) {}

  private ConflictLists() {}

  /** Returns for each peer how its list differs from the first peer's; empty if it does not. */
  static List<String> compareWithFirstPeer(Cluster cluster) throws Exception {
    List<Integer> peers = cluster.listPeers();
    // A short page makes all peers compute their lists at once, before the limited downloads.
    Tasks.mapConcurrently(
        peers,
        peers.size(),
        peer -> Tasks.awaitResult(cluster.getClient(peer).getJson("/conflicts?limit=1")));
    List<Page> expectedPages = readPages(cluster.getClient(0));
    return Tasks.mapConcurrently(
        peers,
        MAX_DOWNLOAD_COUNT,
        peer -> describeDifference(cluster.getClient(peer), expectedPages));
  }

  /** Parses a list only if its bytes differ, since parsing 1,000 lists takes half a minute. */
  private static String describeDifference(AsyncPeerClient client, List<Page> expectedPages)
      throws Exception {
    if (hasSameBytes(client, expectedPages)) {
      return "";
    }
    Set<String> expected = collectItems(expectedPages);
    Set<String> actual = collectItems(readPages(client));
    return expected.equals(actual)
        ? ""
        : "missing %s, surplus %s"
            .formatted(sampleDifference(expected, actual), sampleDifference(actual, expected));
  }

  private static boolean hasSameBytes(AsyncPeerClient client, List<Page> pages) throws Exception {
    for (Page page : pages) {
      if (!Arrays.equals(
          page.response().body(), Tasks.awaitResult(client.getResponse(page.path())).body())) {
        return false;
      }
    }
    return true;
  }

  private static List<Page> readPages(AsyncPeerClient client) throws Exception {
    List<Page> pages = new ArrayList<>();
    for (String path = FIRST_PAGE_PATH; ; ) {
      Response response = Tasks.awaitResult(client.getResponse(path));
      pages.add(new Page(path, response));
      JsonNode json = response.requireJson();
      if (!json.hasNonNull("next")) {
        return pages;
      }
      path =
          FIRST_PAGE_PATH
              + "&cursor="
              + URLEncoder.encode(json.get("next").asText(), StandardCharsets.UTF_8);
    }
  }

  private static Set<String> collectItems(List<Page> pages) {
    return pages.stream()
        .flatMap(page -> page.response().requireJson().required("items").valueStream())
        .map(JsonNode::toString)
        .collect(Collectors.toSet());
  }

  private static List<String> sampleDifference(Set<String> first, Set<String> second) {
    return first.stream().filter(item -> !second.contains(item)).sorted().limit(3).toList();
  }
}
