package keel.peer;

import static keel.peer.PeerFixture.listStrings;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A listed change has its true authors and values, in a comparison, a preview and the edits. */
class ChangeDescriptionApiTest {
  private static final String SECTION =
      "{'type':'section','label':'Pumps','children':[{'type':'para','text':'Use 50 Nm. Wait now.'},{'type':'para','text':'Vent.'}]}";
  private static final String ROW =
      "{'type':'row','children':[{'type':'entry','text':'%s'},{'type':'entry','text':'%s'}]}";

  private static final String EXPONENT = "{'from':2,'to':3,'type':'superscript'}";

  @TempDir Path directory;
  private PeerFixture peer;

  @BeforeEach
  void startPeer() throws Exception {
    peer = PeerFixture.createManual(directory);
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  /** Each author has the name of the one kind of change that they make. */
  @Test
  void eachChangeOfANodeNamesOnlyItsOwnAuthorInBothDirections() throws Exception {
    List<List<String>> sections = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      sections.add(peer.insertNode("root", SECTION));
    }
    issueRelease("A");
    Random random = new Random(1);
    for (List<String> ids : sections) {
      List<List<String>> edits =
          new ArrayList<>(
              List.of(
                  List.of(
                      "text", "{'op':'text','node':'%1$s','offset':4,'delete':2,'insert':'55'}"),
                  List.of("moved", "{'op':'move','node':'%1$s','parent':'%2$s'}"),
                  List.of("renamed", "{'op':'relabel','node':'%1$s','label':'Torque'}"),
                  List.of(
                      "attribute",
                      "{'op':'setAttribute','node':'%1$s','name':'arch','value':'x'}")));
      Collections.shuffle(edits, random);
      for (List<String> edit : edits) {
        submitEdit(edit.get(0), edit.get(1).formatted(ids.get(1), ids.get(0)));
      }
    }
    issueRelease("B");

    for (String query : List.of("sinceRelease=A&release=B", "sinceRelease=B&release=A")) {
      assertThat(listChanges("/comparison?authors=true&limit=100&" + query))
          .hasSize(4 * sections.size())
          .allSatisfy(
              change ->
                  assertThat(listStrings(change.get("authors")))
                      .containsExactly(change.get("kind").asText()));
    }
  }

  @Test
  void valueThatChangedAfterASplitNamesItsAuthor() throws Exception {
    String node = peer.insertNode("root", SECTION).get(1);
    issueRelease("A");
    String part =
        submitEdit("Cho", "{'op':'splitText','node':'%s','offset':11}".formatted(node))
            .at("/created/0")
            .asText();
    submitEdit(
        "Ben", "{'op':'text','node':'%s','offset':0,'delete':4,'insert':'Stop'}".formatted(part));

    Map<String, List<String>> authorsByKind = new HashMap<>();
    for (JsonNode change : listChanges("/comparison?sinceRelease=A&authors=true")) {
      authorsByKind.put(change.get("kind").asText(), listStrings(change.get("authors")));
    }
    assertThat(authorsByKind).isEqualTo(Map.of("text", List.of("Ben"), "split", List.of("Cho")));
  }

  @Test
  void rowsAndCellsAreDescribedByTheirValuesAndHeadings() throws Exception {
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'table','children':[%s,%s,%s]}"
                .formatted(
                    ROW.formatted("Size", "Torque"),
                    ROW.formatted("M16", "200"),
                    ROW.formatted("M20", "400")));
    issueRelease("A");
    peer.sendPost(
            "/tables/" + ids.get(0) + "/edits",
            "{'author':'Ben','command':'deleteRow','row':'%s'}".formatted(ids.get(4)))
        .getJson();
    submitEdit(
        "Ben",
        "{'op':'text','node':'%s','offset':0,'delete':3,'insert':'410'}".formatted(ids.get(9)));
    issueRelease("B");

    for (String query : List.of("sinceRelease=A&release=B", "sinceRelease=B&release=A")) {
      JsonNode changes = listChanges("/comparison?" + query);
      assertThat(changes).hasSize(2);
      assertThat(changes.findValuesAsText("content")).containsExactly("Size: M16; Torque: 200");
      assertThat(changes.findValuesAsText("rowTitle")).containsExactly("M20");
      assertThat(changes.findValuesAsText("columnTitle")).containsExactly("Torque");
    }
    assertThat(listChanges("/edits?by=Ben").findValuesAsText("content"))
        .containsExactly("M16; 200");
  }

  @Test
  void previewOfARevertListsItsChangesOfDeletedContent() throws Exception {
    String body = replaceAndDeleteSection();

    JsonNode preview = peer.sendPost("/reverts/preview", body).getJson();

    assertThat(preview.get("changes")).hasSize(preview.get("nodeCount").asInt());
  }

  @Test
  @ExpectedToFail(
      value = "A revert edits deleted text as a request does that has not seen the deletion.",
      symptom = "but was: .*edited_while_deleted")
  void revertInASectionThatItsAuthorSawDeletedMakesNoConflict() throws Exception {
    peer.sendPost("/reverts", replaceAndDeleteSection()).getJson();

    assertThat(listChanges("/conflicts")).isEmpty();
  }

  @Test
  void exponentCountsAsANumberAndIsListedWhenItsSideIsRejected() throws Exception {
    writeEqualDigits("[" + EXPONENT + "]", "[]");
    issueRelease("A");
    JsonNode conflict = listChanges("/conflicts/groups").get(0);
    assertThat(conflict.get("priority").asText()).isEqualTo("number");

    submitEdit("Cy", "{'op':'dismiss','conflict':%s}".formatted(conflict.get("id")));

    JsonNode change = listChanges("/comparison?sinceRelease=A").get(0);
    assertThat(change.get("beforeMarks")).isNotEmpty().isEqualTo(conflict.at("/sides/1/marks"));
  }

  @Test
  void delayedSubscriptSurvivesAnExponentOnEqualDigits() throws Exception {
    writeEqualDigits("[" + EXPONENT + "]", "[{'from':2,'to':3,'type':'subscript'}]");

    assertThat(peer.getExport("manual")).contains("superscript", "subscript");
  }

  /** Ada and then Ben replace "40" by "105" in one revision, each with their inserted marks. */
  private void writeEqualDigits(String adaMarks, String benMarks) throws Exception {
    String node = peer.insertNode("root", "{'type':'para','text':'40'}").getFirst();
    String splice =
        "{'op':'text','node':'%s','offset':0,'delete':2,'insert':'105','revision':%s,'insertedMarks':%%s}"
            .formatted(node, peer.getNode(node).get("revision"));
    submitEdit("Ada", splice.formatted(adaMarks));
    submitEdit("Ben", splice.formatted(benMarks));
  }

  /** Returns the body of a request that reverts the replacement. */
  private String replaceAndDeleteSection() throws Exception {
    peer.insertNode("root", SECTION);
    String section = peer.insertNode("root", SECTION).getFirst();
    JsonNode edit =
        peer.sendPost("/replacements", "{'find':'Nm','replace':'kNm'}").getJson().get("edit");
    submitEdit("Ben", "{'op':'delete','node':'%s'}".formatted(section));
    return "{'edits':[%s]}".formatted(edit);
  }

  private JsonNode listChanges(String path) throws Exception {
    return peer.sendGet(path).getJson().get("items");
  }

  private void issueRelease(String name) throws Exception {
    peer.sendPost("/releases", "{'name':'%s'}".formatted(name)).getJson();
  }

  private JsonNode submitEdit(String author, String operation) throws Exception {
    return peer.sendPost("/edits", "{'author':'%s','operations':[%s]}".formatted(author, operation))
        .getJson();
  }
}
