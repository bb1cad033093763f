package keel.peer;

import static keel.peer.PeerFixture.listStrings;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keel.peer.PeerFixture.Reply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryApiTest {
  @TempDir Path directory;
  private PeerFixture peer;

  /** A chapter, its two paragraphs, and a second chapter. */
  private final List<String> ids = new ArrayList<>();

  @BeforeEach
  void startPeer() throws Exception {
    peer = PeerFixture.createManual(directory.resolve("first"));
    ids.addAll(
        peer.insertNode(
            "root",
            "{'type':'chapter','label':'Hull','children':[{'type':'para','text':'Torque to 50 Nm'},"
                + "{'type':'para','text':'Prime the KÜHLER pump'}]}"));
    ids.addAll(peer.insertNode("root", "{'type':'chapter','label':'Deck'}"));
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void listsAndSearchesDeletedSubtreesLatestFirst() throws Exception {
    String body = "{'author':'Ada','operations':[{'op':'delete','node':'" + ids.get(0) + "'}]}";
    String edit = sendPost(peer, "/edits", body).getJson().get("edit").asText();
    JsonNode item = peer.sendGet("/memory").getJson().get("items").get(0);
    assertThat(item.get("node").asText()).isEqualTo(ids.get(0));
    assertThat(item.get("nodeCount").asInt()).isEqualTo(3);
    assertThat(listStrings(item.get("path"))).containsExactly("Manual");
    assertThat(item.get("edit").asText()).isEqualTo(edit);
    assertThat(item.get("author").asText()).isEqualTo("Ada");
    PeerFixture.waitUntil(
        "a later millisecond", () -> System.currentTimeMillis() > item.get("timeMillis").asLong());
    peer.applyEdit("{'op':'delete','node':'%s'}", ids.get(3));

    assertThat(readPages("/memory?limit=1", "label")).containsExactly("Deck", "Hull");
    JsonNode found = peer.sendGet("/memory?q=k%C3%BChler+P").getJson().get("items");
    assertThat(found).hasSize(1);
    assertThat(found.get(0).get("node").asText()).isEqualTo(ids.get(0));
    assertThat(found.get(0).get("match").get("node").asText()).isEqualTo(ids.get(2));
    assertThat(peer.sendGet("/memory?q=manual").getJson().get("items")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "WARTSILA, true",
    "wa\u0308rtsilä, true",
    "creme, true",
    "crème, true",
    "wartsíla, true",
    "pump wartsila, true",
    "\"pump wartsila\", false",
    "\"wartsila pump\", true",
    "pump valve, false"
  })
  void memoryAreaAndManualMatchTheSameQueries(String query, boolean isMatch) throws Exception {
    String text = "Wärtsilä\u00a0pump, cre\u0300me";
    String node = peer.insertNode("root", "{'type':'para','text':'" + text + "'}").getFirst();
    String parameters = "?q=" + URLEncoder.encode(query, StandardCharsets.UTF_8);
    int expectedCount = isMatch ? 1 : 0;
    assertThat(peer.sendGet("/search" + parameters).getJson().get("items")).hasSize(expectedCount);
    peer.applyEdit("{'op':'delete','node':'%s'}", node);
    assertThat(peer.sendGet("/memory" + parameters).getJson().get("items")).hasSize(expectedCount);

    // Behind later deletions that do not match, it is found by the scan of the records.
    for (int count = 0; count < 10; count++) {
      peer.applyEdit(
          "{'op':'delete','node':'%s'}", peer.insertNode("root", "{'type':'para'}").getFirst());
    }
    assertThat(peer.sendGet("/memory" + parameters + "&limit=1").getJson().get("items"))
        .hasSize(expectedCount);
  }

  @Test
  void listsVersionsAndBringsOneBackOnJoinedPeer() throws Exception {
    String node = ids.get(1);
    String marked =
        peer.applyEdit("{'op':'addMark','node':'%s','from':10,'to':15,'type':'bold'}", node)
            .get("edit")
            .asText();
    JsonNode original = peer.getNode(node);
    peer.applyEdit("{'op':'text','node':'%s','offset':10,'delete':2,'insert':'175'}", node);
    peer.applyEdit(
        "{'op':'relabel','node':'%1$s','label':'Bolt'},"
            + "{'op':'setAttribute','node':'%1$s','name':'role','value':'step'}",
        node);
    peer.applyEdit("{'op':'move','node':'%s','parent':'%s'}", node, ids.get(3));
    peer.applyEdit("{'op':'delete','node':'%s'}", node);
    String history = "/nodes/" + node + "/history";
    assertThat(readPages(history + "?limit=2", "changes"))
        .containsExactly("deleted", "moved", "label attributes", "text", "marks", "created");
    assertThat(readPages(history + "?limit=4", "parentLabel"))
        .containsExactly("Deck", "Deck", "Hull", "Hull", "Hull", "Hull");

    try (PeerFixture joiner =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      PeerFixture.waitUntil("the history", () -> joiner.getStatus().get("hasHistory").asBoolean());
      assertThat(joiner.sendGet(history).body()).isEqualTo(peer.sendGet(history).body());
      String revert = "/nodes/" + node + "/revert";
      sendPost(joiner, revert, "{'edit':'" + marked + "'}").getJson();
      assertThat(joiner.getNode(node).get("state").asText()).isEqualTo("deleted");
      sendPost(joiner, revert, "{'edit':'" + marked + "'}").assertError(409, "unchanged", node);
      sendPost(joiner, revert, "{'edit':'" + marked + "','fields':['location']}").getJson();
      for (String field : List.of("label", "text", "marks", "attributes", "parent", "state")) {
        assertThat(joiner.getNode(node).get(field)).as(field).isEqualTo(original.get(field));
      }
      assertThat(joiner.getChildren(ids.get(0))).isEqualTo(ids.subList(1, 3));
    }
  }

  @Test
  void shortPagesOfALongHistoryHaveAllVersions() throws Exception {
    String node = ids.get(1);
    for (int round = 0; round < 20; round++) {
      peer.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Step %s. '}", node, round);
      String part =
          peer.applyEdit("{'op':'splitText','node':'%s','offset':5}", node)
              .get("created")
              .get(0)
              .asText();
      peer.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'A'}", part);
      peer.applyEdit("{'op':'joinText','node':'%s','target':'%s'}", part, node);
    }
    String history = "/nodes/" + node + "/history?limit=";

    for (String field : List.of("text", "changes")) {
      assertThat(readPages(history + 7, field))
          .hasSizeGreaterThan(60)
          .isEqualTo(readPages(history + 1000, field));
    }
  }

  @Test
  void refusesBadRequests() throws Exception {
    String revert = "/nodes/" + ids.get(1) + "/revert";
    String other =
        peer.applyEdit("{'op':'relabel','node':'root','label':'x'}").get("edit").asText();
    sendPost(peer, revert, "{'edit':'" + other + "'}").assertError(404, "unknown_edit", other);
    sendPost(peer, revert, "{'edit':'a-1','fields':['x']}")
        .assertError(400, "bad_request", "label");
    sendPost(peer, revert, "{}").assertError(400, "bad_request", "edit");
    peer.sendGet("/nodes/a-1/history").assertError(404, "unknown_node", "a-1");
    peer.sendGet("/nodes/root/history?cursor=a-1").assertError(400, "bad_request", "cursor");
    peer.sendGet("/memory?cursor=a-1.x").assertError(400, "bad_request", "cursor");
  }

  /** Returns one field of the items of all pages; the elements of an array are joined. */
  private List<String> readPages(String path, String field) throws Exception {
    List<String> values = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = peer.sendGet(path + "&cursor=" + cursor).getJson();
      for (JsonNode item : page.get("items")) {
        JsonNode value = item.get(field);
        values.add(value.isArray() ? String.join(" ", listStrings(value)) : value.asText());
      }
      cursor = page.get("next").asText("");
    } while (!cursor.isEmpty());
    return values;
  }

  private static Reply sendPost(PeerFixture target, String path, String body) throws Exception {
    return target.sendRequest(
        target.createRequest(path).POST(BodyPublishers.ofString(body.replace('\'', '"'))));
  }
}
