package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements, reverts and the lists of edits, changes and conflicts, on two peers. */
class ReviewApiTest {

  @TempDir Path directory;
  private PeerFixture first;
  private PeerFixture second;

  @BeforeEach
  void startPeers() throws Exception {
    first = PeerFixture.createManual(directory.resolve("first"));
    second = PeerFixture.startPeer(directory.resolve("second"), first.getInvitation());
  }

  @AfterEach
  void stopPeers() {
    first.close();
    second.close();
  }

  @Test
  void largeReplacementIsRevertedOnARestartedPeer() throws Exception {
    List<String> ids = insertChapter("Old pumps", 600);
    String original = first.getExport("manual");
    String request = "{'find':'pump','replace':'fan','author':'Ada'}";
    JsonNode preview = first.sendPost("/replacements/preview", request).getJson();
    assertThat(preview.get("matchCount").asInt()).isEqualTo(601);
    assertThat(preview.at("/changes/0/after").asText()).isEqualTo("Old fans");
    JsonNode receipt = first.sendPost("/replacements", request).getJson();
    assertThat(first.sendPost("/replacements", request).getJson()).isEqualTo(receipt);
    assertThat(first.getExport("manual")).isEqualTo(original.replace("pump", "fan"));
    first.applyEdit("{'op':'relabel','node':'%s','label':'Blowers'}", ids.getFirst());
    first.waitUntilIdentical(second);
    restartSecond();

    String path = "/edits/" + receipt.get("edit").asText() + "/revert";
    JsonNode revert = second.sendPost(path, "").getJson();
    assertThat(PeerFixture.listStrings(revert.get("skipped"))).containsExactly(ids.getFirst());
    assertThat(second.sendPost(path, "").getJson()).isEqualTo(revert);
    first.waitUntilIdentical(second);
    assertThat(first.getExport("manual")).isEqualTo(original.replace("Old pumps", "Blowers"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/replacements", "/reverts"})
  void bulkEditIsRefusedOnlyForAnUnseenChangeOfItsNodes(String path) throws Exception {
    String paragraph = "{'type':'para','text':'Check the pump'}";
    List<String> ids =
        first.insertNode(
            "root", "{'type':'chapter','children':%s}".formatted(List.of(paragraph, paragraph)));
    String typing = "{'op':'text','node':'%s','offset':%d,'insert':'%s'}";
    submitEdit(first, "Ben", typing.formatted(ids.get(1), 0, "Drain it. "), "");
    String request =
        path.equals("/reverts")
            ? "{'by':'Ben','base':{'version':'%s'}}"
            : "{'find':'Drain','replace':'Vent','base':{'version':'%s'}}";
    String version = first.sendGet("/version").getJson().get("baseVersion").asText();
    first.applyEdit(typing, ids.get(2), 0, "Stop. ");
    String laterEdit = first.applyEdit(typing, ids.get(1), 24, " now").get("edit").asText();

    first.sendPost(path, request.replace("%s", version)).assertError(409, "stale_base", ids.get(1));
    first.sendPost(path, request.replace("%s", version + ",+" + laterEdit)).getJson();
    assertThat(first.getNode(ids.get(1)).get("text").asText())
        .endsWith("Check the pump now")
        .doesNotContain("Drain");
  }

  @Test
  void revertAcrossASplitIsRefusedForAnUnseenChangeOfThePart() throws Exception {
    String node =
        first.insertNode("root", "{'type':'para','text':'Close it. Drain it.'}").getFirst();
    JsonNode creation = first.sendGet("/nodes/" + node + "/history").getJson().at("/items/0/edit");
    String part =
        first
            .applyEdit("{'op':'splitText','node':'%s','offset':10}", node)
            .at("/created/0")
            .asText();
    String version = first.sendGet("/version").getJson().get("baseVersion").asText();
    String typing =
        first
            .applyEdit("{'op':'text','node':'%s','offset':9,'insert':' Vent it.'}", part)
            .get("edit")
            .asText();
    String path = "/nodes/" + node + "/revert";
    String request = "{'edit':'%s','base':{'version':'%s'}}";

    first
        .sendPost(path, request.formatted(creation.asText(), version))
        .assertError(409, "stale_base", part);
    first.sendPost(path, request.formatted(creation.asText(), version + ",+" + typing)).getJson();
    assertThat(first.getNode(node).get("text").asText()).isEqualTo("Close it. Drain it.");
  }

  @Test
  void plannedEditsAddNoReplicaListener() throws Exception {
    String node = first.insertNode("root", "{'type':'para','text':'Check the pump'}").getFirst();
    JsonNode creation = first.sendGet("/nodes/" + node + "/history").getJson().at("/items/0/edit");
    int expectedCount = countReplicaListeners();

    JsonNode receipt = first.sendPost("/replacements", "{'find':'pump','replace':'fan'}").getJson();
    first.sendPost("/edits/" + receipt.get("edit").asText() + "/revert", "").getJson();
    first.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Stop. '}", node);
    first.sendPost("/nodes/" + node + "/revert", "{'edit':" + creation + "}").getJson();

    assertThat(countReplicaListeners()).isEqualTo(expectedCount);
  }

  private int countReplicaListeners() {
    return FieldSupport.extraction().fieldValue("replica.listeners", List.class, first.peer).size();
  }

  @Test
  void revertedMistakeAndReleaseAreNoUnreadChange() throws Exception {
    insertChapter("Hull", 30);
    first.sendPost("/changes/read", "{'reader':'Ada'}").getJson();
    first.sendPost("/replacements", "{'find':'pump','replace':'fan','author':'Ben'}").getJson();
    first.sendPost("/reverts", "{'by':'ben','author':'Ada'}").getJson();
    first.sendPost("/releases", "{'name':'B','author':'Cy'}").getJson();
    JsonNode listing = first.sendGet("/changes?reader=Ada").getJson();
    assertThat(listing.get("items")).isEmpty();
    assertThat(listing.get("affectedSectionCount").asInt()).isZero();
    assertThat(first.sendGet("/edits?by=Cy").getJson().get("items")).isEmpty();
  }

  @Test
  void largeUndoIsRedone() throws Exception {
    insertChapter("Hull", 2100);
    String original = first.getExport("manual");
    JsonNode receipt = first.sendPost("/replacements", "{'find':'pump','replace':'fan'}").getJson();
    for (String expected : List.of(original, original.replace("pump", "fan"))) {
      receipt = first.applyEdit("{'op':'undo','edit':'%s'}", receipt.get("edit").asText());
      assertThat(first.getExport("manual")).isEqualTo(expected);
    }
    first.waitUntilIdentical(second);
  }

  @Test
  void revertOfAColumnDeletionKeepsALaterOne() throws Exception {
    String row =
        "{'type':'row','children':[{'type':'entry','text':'A'},{'type':'entry','text':'B'},{'type':'entry','text':'C'}]}";
    String table =
        first
            .insertNode("root", "{'type':'table','children':[" + row + "," + row + "]}")
            .getFirst();
    String path = "/tables/" + table + "/edits";
    first.sendPost(path, "{'author':'Ada','command':'deleteColumn','column':'1'}").getJson();
    first.sendPost(path, "{'author':'Ben','command':'deleteColumn','column':'2'}").getJson();
    first.sendPost("/reverts", "{'by':'Ada'}").getJson();
    JsonNode page = first.sendGet("/pages/root").getJson();
    assertThat(page.findValue("columns").findValuesAsText("id")).containsExactly("1", "3");
    assertThat(page.findValues("entries"))
        .map(entries -> first.getNode(entries.get(0).asText()).get("text").asText())
        .containsExactly("A", "C", "A", "C");
  }

  @Test
  void editsAreListedAndRevertedByPersonTimeAndSubtree() throws Exception {
    List<String> hull = insertChapter("Hull", 1);
    List<String> deck = insertChapter("Deck", 1);
    first.sendPost("/replacements", "{'find':'Check','replace':'Skip','author':'Ada'}").getJson();
    submitEdit(first, "Ben", "{'op':'relabel','node':'%s','label':'Keel'}", hull.get(0));
    for (String letter : List.of(" ", "o", "N")) {
      submitEdit(
          first,
          "Ada",
          "{'op':'text','node':'%s','offset':0,'insert':'" + letter + "'}",
          deck.get(1));
    }
    JsonNode page = first.sendGet("/edits?by=Ada&limit=1").getJson();
    assertThat(page.at("/items/0/edits")).hasSize(3);
    assertThat(page.at("/items/0/changes/0/after").asText())
        .isEqualTo("No Skip the pump at 50 bar");
    page = first.sendGet("/edits?by=Ada&cursor=" + page.get("next").asText()).getJson();
    assertThat(page.findValuesAsText("nodeCount")).containsExactly("2");
    assertThat(first.sendGet("/edits?node=" + hull.get(0)).getJson().findValuesAsText("author"))
        .containsExactly("Ben", "Ada", "");
    assertThat(first.sendGet("/edits?until=2020-01-01T00:00:00Z").getJson().get("items")).isEmpty();

    String request = "{'by':'Ada','since':'2020-01-01T00:00:00Z','node':'" + deck.get(0) + "'}";
    String before = first.getExport("manual");
    assertThat(first.sendPost("/reverts/preview", request).getJson().findValuesAsText("after"))
        .containsExactly("Check the pump at 50 bar");
    assertThat(first.getExport("manual")).isEqualTo(before);
    first.sendPost("/reverts", request).getJson();
    assertThat(first.getExport("manual")).isEqualTo(before.replace("No Skip", "Check"));
  }

  @Test
  void concurrentChangeAffectsAReaderWhoseEditArrivedLater() throws Exception {
    List<String> deck = insertChapter("Deck", 1);
    first.waitUntilIdentical(second);
    first.sendPost("/changes/read", "{'reader':'Ben'}").getJson();
    second.setOnline(false);
    submitEdit(second, "Ben", "{'op':'text','node':'%s','offset':0,'insert':'Now '}", deck.get(1));
    submitEdit(first, "Ada", "{'op':'delete','node':'%s'}", deck.get(0));
    second.setOnline(true);
    first.waitUntilIdentical(second);

    assertThat(first.sendGet("/changes?reader=Ben").getJson().findValuesAsText("affectsReader"))
        .containsExactly("true");
  }

  @Test
  void unreadChangesSurviveARestartUntilTheyAreMarkedAsRead() throws Exception {
    List<String> hull = insertChapter("Hull", 1);
    List<String> deck = insertChapter("Deck", 1);
    first.waitUntilIdentical(second);
    second.sendPost("/changes/read", "{'reader':'Ben'}").getJson();
    second.setOnline(false);
    submitEdit(second, "Ben", "{'op':'text','node':'%s','offset':0,'insert':'Now '}", deck.get(1));
    submitEdit(first, "Ada", "{'op':'relabel','node':'%s','label':'Keel'}", hull.get(0));
    submitEdit(first, "Ada", "{'op':'delete','node':'%s'}", deck.get(0));
    second.setOnline(true);
    first.waitUntilIdentical(second);
    restartSecond();

    JsonNode listing = second.sendGet("/changes?reader=Ben").getJson();
    assertThat(listing.findValuesAsText("kind")).containsExactly("deleted", "renamed");
    assertThat(listing.findValuesAsText("affectsReader")).containsExactly("true", "false");
    assertThat(listing.get("ownEditCount").asInt()).isEqualTo(1);
    submitEdit(first, "Ada", "{'op':'move','node':'%s','parent':'root'}", hull.get(1));
    first.waitUntilIdentical(second);
    second
        .sendPost("/changes/read", "{'reader':'Ben','readToken':" + listing.get("readToken") + "}")
        .getJson();
    restartSecond();
    listing = second.sendGet("/changes?reader=Ben").getJson();
    assertThat(listing.findValuesAsText("kind")).containsExactly("moved");
    assertThat(listing.at("/items/0/changes/0/source/title").asText()).isEqualTo("Keel");
  }

  @Test
  void conflictsAreGroupedByCauseWithNumbersAndWarningsFirst() throws Exception {
    List<String> hull = insertChapter("Hull", 3);
    List<String> deck = insertChapter("Deck", 1);
    String warning = first.insertNode("root", "{'type':'warning','label':'Hot'}").getFirst();
    first.waitUntilIdentical(second);
    second.setOnline(false);
    submitEdit(first, "Ada", "{'op':'delete','node':'%s'}", hull.get(0));
    for (String paragraph : hull.subList(1, 4)) {
      submitEdit(second, "Cy", "{'op':'text','node':'%s','offset':0,'insert':'Now '}", paragraph);
    }
    submitEdit(first, "Ada", "{'op':'relabel','node':'%s','label':'Steam'}", warning);
    submitEdit(second, "Ben", "{'op':'relabel','node':'%s','label':'Fire'}", warning);
    submitEdit(
        first, "Ada", "{'op':'text','node':'%s','offset':18,'delete':1,'insert':'6'}", deck.get(1));
    submitEdit(
        second,
        "Ben",
        "{'op':'text','node':'%s','offset':18,'delete':1,'insert':'7'}",
        deck.get(1));
    second.setOnline(true);
    first.waitUntilIdentical(second);

    JsonNode groups = first.sendGet("/conflicts/groups").getJson();
    assertThat(groups.findValuesAsText("priority")).containsExactly("number", "warning", "normal");
    assertThat(groups.at("/items/2/members")).hasSize(3);
    assertThat(groups.get("authors").toString()).isEqualTo("{\"Ada\":5,\"Ben\":2,\"Cy\":3}");
    for (Map.Entry<String, Integer> filter :
        Map.of("by=Ben", 2, "node=" + hull.get(0), 3, "kind=concurrent_text", 1).entrySet()) {
      assertThat(first.sendGet("/conflicts?" + filter.getKey()).getJson().get("items"))
          .hasSize(filter.getValue());
    }
    PeerFixture.waitUntil(
        "a current count",
        () -> !first.sendGet("/conflicts/count").getJson().get("isStale").asBoolean());
    assertThat(first.sendGet("/conflicts/count?exact=true").getJson().get("count").asInt())
        .isEqualTo(5);
  }

  @Test
  void groupCursorSkipsNothingAfterResolutionsAndHistoriesHaveBothTitles() throws Exception {
    List<String> ids = insertChapter("Hull", 3);
    first.waitUntilIdentical(second);
    second.setOnline(false);
    for (String id : ids) {
      submitEdit(second, "Ben", "{'op':'relabel','node':'%s','label':'Bow'}", id);
      submitEdit(first, "Ada", "{'op':'relabel','node':'%s','label':'Stern'}", id);
    }
    second.setOnline(true);
    first.waitUntilIdentical(second);
    for (PeerFixture peer : List.of(first, second)) {
      PeerFixture.waitUntil("the history", () -> peer.getStatus().get("hasHistory").asBoolean());
      assertThat(
              peer.sendGet("/nodes/" + ids.getFirst() + "/history")
                  .getJson()
                  .findValuesAsText("label"))
          .contains("Bow", "Stern");
    }
    JsonNode page = first.sendGet("/conflicts/groups?limit=2").getJson();
    for (JsonNode group : page.get("items")) {
      first.applyEdit("{'op':'resolve','conflict':%s,'side':0}", group.get("id"));
    }
    assertThat(
            first
                .sendGet("/conflicts/groups?cursor=" + page.get("next").asText())
                .getJson()
                .get("items"))
        .hasSize(2);
  }

  @Test
  void groupCursorSkipsNoMemberOfALargeCause() throws Exception {
    List<String> ids = insertChapter("Hull", 1001);
    first.waitUntilIdentical(second);
    second.setOnline(false);
    first.applyEdit("{'op':'delete','node':'%s'}", ids.getFirst());
    List<String> operations =
        ids.stream()
            .skip(1)
            .map(id -> "{'op':'relabel','node':'%s','label':'Bow'}".formatted(id))
            .toList();
    second.sendPost("/edits", "{'operations':" + operations + "}").getJson();
    second.setOnline(true);
    first.waitUntilIdentical(second);
    JsonNode page = first.sendGet("/conflicts/groups?limit=1").getJson();
    first.applyEdit("{'op':'dismiss','conflict':%s}", page.requiredAt("/items/0/members/999/id"));
    assertThat(
            first
                .sendGet("/conflicts/groups?cursor=" + page.get("next").asText())
                .getJson()
                .get("items"))
        .hasSize(1);
  }

  @Test
  void runOfTypingOmitsAnotherAuthorsChangeInBetween() throws Exception {
    String paragraph = insertChapter("Hull", 1).getLast();
    submitEdit(first, "Ada", "{'op':'text','node':'%s','offset':0,'insert':'O '}", paragraph);
    first.waitUntilIdentical(second);
    submitEdit(
        second, "Ben", "{'op':'text','node':'%s','offset':20,'delete':1,'insert':'9'}", paragraph);
    first.waitUntilIdentical(second);
    submitEdit(first, "Ada", "{'op':'text','node':'%s','offset':1,'insert':'K'}", paragraph);
    JsonNode page = first.sendGet("/edits?by=Ada").getJson();
    assertThat(page.findValuesAsText("before")).containsExactly("Check the pump at 90 bar");
    assertThat(page.findValuesAsText("after")).containsExactly("OK Check the pump at 90 bar");
  }

  @Test
  void invalidRequestsChangeNothing() throws Exception {
    insertChapter("Hull", 1);
    JsonNode version = first.getStatus().get("version");
    first
        .sendPost("/replacements", "{'find':'','replace':'x'}")
        .assertError(400, "bad_request", "find has length 0");
    first.sendPost("/replacements", "{'find':'pump'}").assertError(400, "bad_request", "replace");
    first
        .sendPost("/replacements", "{'find':'pump','replace':'\\ufffc'}")
        .assertError(400, "bad_request", "inline object");
    first
        .sendPost("/replacements", "{'find':'absent','replace':'x'}")
        .assertError(409, "unchanged", "absent");
    first
        .sendPost("/replacements", "{'find':'a','replace':'b','node':'zz-9'}")
        .assertError(404, "unknown_node", "zz-9");
    first.sendPost("/edits/zz-9/revert", "").assertError(404, "unknown_edit", "zz-9");
    first.sendPost("/reverts", "{}").assertError(400, "bad_request", "expected either edits");
    first.sendPost("/reverts", "{'by':'Nobody'}").assertError(409, "unchanged", "nothing");
    first.sendPost("/reverts", "{'since':'noon'}").assertError(400, "bad_request", "since");
    first
        .sendPost("/changes/read", "{'readToken':'?'}")
        .assertError(400, "bad_request", "readToken");
    assertThat(first.getStatus().get("version")).isEqualTo(version);
  }

  private List<String> insertChapter(String label, int paragraphCount) throws Exception {
    List<String> paragraphs =
        Collections.nCopies(paragraphCount, "{'type':'para','text':'Check the pump at 50 bar'}");
    return first.insertNode(
        "root", "{'type':'chapter','label':'%s','children':%s}".formatted(label, paragraphs));
  }

  private void restartSecond() throws Exception {
    PeerFixture.waitUntil("the history", () -> second.getStatus().get("hasHistory").asBoolean());
    second.close();
    second = PeerFixture.startPeer(directory.resolve("second"), null);
  }

  private static void submitEdit(PeerFixture peer, String author, String operation, String node)
      throws Exception {
    peer.sendPost(
            "/edits",
            "{'author':'%s','operations':[%s]}".formatted(author, operation.replace("%s", node)))
        .getJson();
  }
}
