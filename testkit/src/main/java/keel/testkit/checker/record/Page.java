package keel.testkit.checker.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keel.testkit.process.Json;

/** One section as {@code peer} showed it at one instant, at {@code readMillis} or later. */
record Page(PeerConnection peer, String section, long readMillis, Map<String, JsonNode> nodes) {
  /** The result is empty if {@code peer} has not received {@code section}. */
  static Optional<Page> readPage(PeerConnection peer, String section) throws IOException {
    long readMillis = System.currentTimeMillis();
    return peer.findJson("/pages/" + section)
        .map(page -> fromNodes(peer, section, readMillis, page.path("nodes")));
  }

  static Page fromNodes(PeerConnection peer, String section, long readMillis, JsonNode array) {
    Map<String, JsonNode> nodes = new HashMap<>();
    for (JsonNode node : array) {
      nodes.put(node.path("id").asText(), node);
    }
    return new Page(peer, section, readMillis, nodes);
  }

  /** Returns the children of the section. */
  List<JsonNode> listBlocks() {
    return listNodes(getNode(section).path("children"));
  }

  List<JsonNode> listNodes(JsonNode ids) {
    return ids.valueStream().map(id -> getNode(id.asText())).toList();
  }

  private JsonNode getNode(String id) {
    return nodes.getOrDefault(id, Json.MAPPER.missingNode());
  }
}
