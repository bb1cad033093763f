package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reviewer previews and saves a text with the changes of both authors. */
class ConflictCombinationApiTest {
  private static final String PARAGRAPH =
      "{'type':'para','text':'Set teh valve to 40 Nm at 105 Pa.','marks':[{'from':28,'to':29,'type':'superscript'}]}";

  @TempDir Path directory;

  private PeerFixture first;
  private PeerFixture second;
  private String node;

  @BeforeEach
  void createParagraph() throws Exception {
    first = PeerFixture.createManual(directory.resolve("first"));
    node = first.insertNode("root", PARAGRAPH).getFirst();
    replaceText(first, "40", "50");
    second = PeerFixture.startPeer(directory.resolve("second"), first.getInvitation());
    synchronizePeers();
  }

  @AfterEach
  void stopPeers() {
    second.close();
    first.close();
  }

  @Test
  void combinationHasEveryChangeAndIsUndoable() throws Exception {
    String conflict = createConflict();
    JsonNode before = first.getNode(node);
    JsonNode choice = saveText(first, conflict, getCombination(conflict, "").get("combined"));

    assertThat(getText(first)).isEqualTo("Set the valve to 155 lbf at 105 Pa.");
    assertThat(first.getNode(node).get("marks"))
        .singleElement()
        .satisfies(mark -> assertThat(mark.get("from").asInt()).isEqualTo(30));
    assertThat(listConflicts()).isEmpty();

    first.applyEdit("{'op':'undo','edit':'%s'}", choice.get("edit").asText());
    assertThat(getText(first)).isEqualTo(before.get("text").asText());
    assertThat(first.getNode(node).get("marks")).isEqualTo(before.get("marks"));
    assertThat(listConflicts()).hasSize(1);
  }

  @Test
  void combinationConflictsWithAConcurrentDismissal() throws Exception {
    String conflict = createConflict();
    saveText(first, conflict, getCombination(conflict, "").get("combined"));
    second.applyEdit("{'op':'dismiss','conflict':'%s'}", conflict);
    synchronizePeers();

    assertThat(listConflicts()).hasSize(1);
  }

  @Test
  void combinationConflictsWithAConcurrentChoiceOfTheHiddenSide() throws Exception {
    String conflict = createConflict();
    saveText(first, conflict, getCombination(conflict, "").get("combined"));
    second.applyEdit("{'op':'resolve','conflict':'%s','side':1}", conflict);
    List<String> expected = List.of(getText(first), getText(second));
    synchronizePeers();

    assertThat(getText(first)).isIn(expected);
    assertThat(listConflicts()).hasSize(1);
  }

  @Test
  void conflictInADeletedParagraphHasSidesAndACombination() throws Exception {
    String conflict = createConflict();
    JsonNode combined = getCombination(conflict, "").get("combined");
    first.applyEdit("{'op':'delete','node':'%s'}", node);
    assertThat(getCombination(conflict, "").get("combined")).isEqualTo(combined);
    assertThat(first.sendGet("/conflicts/" + conflict + "/sides").getJson().findValues("value"))
        .hasSize(2);
  }

  @Test
  void equalCombinationsApplyOnce() throws Exception {
    String conflict = createConflict();
    JsonNode combined = getCombination(conflict, "").get("combined");
    saveText(first, conflict, combined);
    saveText(second, conflict, combined);
    synchronizePeers();

    assertThat(getText(first)).isEqualTo("Set the valve to 155 lbf at 105 Pa.");
    assertThat(listConflicts()).isEmpty();
  }

  /** One author has returned to a value that the history has, which is still a change. */
  @Test
  void wordThatBothChangedNeedsAChoice() throws Exception {
    replaceText(first, "50", "40");
    replaceText(second, "50 Nm", "60 lbf");
    synchronizePeers();
    String conflict = listConflicts().get(0).get("id").asText();
    JsonNode reply = getCombination(conflict, "");
    assertThat(reply.get("combined").isNull()).isTrue();
    assertThat(reply.at("/differences/0/changedSide").isNull()).isTrue();

    int unitSide = reply.at("/differences/1/changedSide").asInt();
    saveText(
        first,
        conflict,
        getCombination(conflict, "?sides=" + (1 - unitSide) + "," + unitSide).get("combined"));
    assertThat(getText(first)).isEqualTo("Set teh valve to 40 lbf at 105 Pa.");
  }

  @Test
  void prunedSideIsReadCombinedAndChosenWhole() throws Exception {
    for (int count = 0; count < 150; count++) {
      first.applyEdit(
          "{'op':'text','node':'%s','offset':17,'delete':2,'insert':'%d'}", node, 10 + count % 40);
    }
    replaceText(second, "Nm", "lbf");
    JsonNode expected = second.getNode(node);
    synchronizePeers();
    assertThat(listConflicts().at("/0/sides/1/value").asText()).contains("[…]");
    String conflict = listConflicts().at("/0/id").asText();

    JsonNode reply = first.sendGet("/conflicts/" + conflict + "/sides").getJson();
    assertThat(reply.at("/sides/1/value")).isEqualTo(expected.get("text"));
    assertThat(reply.get("incompleteSides")).isEmpty();
    assertThat(first.sendGet("/export").body()).contains("[…]");
    assertThat(first.sendGet("/export?wholeSides=true").body())
        .contains(expected.get("text").asText())
        .doesNotContain("[…]");
    first
        .sendGet("/export?wholeSides=true&format=xml")
        .assertError(400, "bad_request", "wholeSides");
    assertThat(getCombination(conflict, "").at("/combined/value").asText())
        .isEqualTo("Set teh valve to 39 lbf at 105 Pa.");
    first.applyEdit("{'op':'resolve','conflict':'%s','side':1}", conflict);
    assertThat(getText(first)).isEqualTo(expected.get("text").asText());
    assertThat(first.getNode(node).get("marks")).isEqualTo(expected.get("marks"));
    assertThat(listConflicts()).isEmpty();
  }

  @Test
  void invalidRequestsAreRefused() throws Exception {
    String conflict = createConflict();
    for (String sides : List.of("0", "0,2,0", "x")) {
      first
          .sendGet("/conflicts/" + conflict + "/combination?sides=" + sides)
          .assertError(400, "bad_request", "sides");
    }
    first.applyEdit("{'op':'dismiss','conflict':'%s'}", conflict);
    for (String id : List.of(conflict, "x")) {
      first.sendGet("/conflicts/" + id + "/combination").assertError(404, "unknown_conflict", id);
    }
  }

  private String createConflict() throws Exception {
    replaceText(first, "teh", "the");
    replaceText(first, "50", "155");
    replaceText(second, "Nm", "lbf");
    synchronizePeers();
    return listConflicts().get(0).get("id").asText();
  }

  /** Leaves the peers disconnected. */
  private void synchronizePeers() throws Exception {
    second.setOnline(true);
    first.waitUntilIdentical(second);
    second.setOnline(false);
  }

  private void replaceText(PeerFixture peer, String target, String replacement) throws Exception {
    peer.applyEdit(
        "{'op':'text','node':'%s','offset':%d,'delete':%d,'insert':'%s'}",
        node, getText(peer).indexOf(target), target.length(), replacement);
  }

  private static JsonNode saveText(PeerFixture peer, String conflict, JsonNode text)
      throws Exception {
    return peer.applyEdit(
        "{'op':'resolve','conflict':'%s','value':%s,'marks':%s}",
        conflict, text.get("value"), text.get("marks"));
  }

  private JsonNode getCombination(String conflict, String query) throws Exception {
    return first.sendGet("/conflicts/" + conflict + "/combination" + query).getJson();
  }

  private String getText(PeerFixture peer) throws Exception {
    return peer.getNode(node).get("text").asText();
  }

  private JsonNode listConflicts() throws Exception {
    return first.sendGet("/conflicts").getJson().get("items");
  }
}
