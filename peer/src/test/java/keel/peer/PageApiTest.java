package keel.peer;

import static keel.peer.PeerFixture.listStrings;
import static keel.peer.PeerFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The endpoints behind the editor's page. */
class PageApiTest {
  private static final String FULL_ROW =
      "{'type':'row','children':[{'type':'entry','text':'a'},{'type':'entry','text':'b'}]}";
  private static final String COVERED_ROW =
      "{'type':'row','children':[{'type':'entry','text':'b'}]}";

  private static PeerFixture peer;

  @BeforeAll
  static void startPeer(@TempDir Path directory) throws Exception {
    peer = PeerFixture.createManual(directory);
  }

  @AfterAll
  static void stopPeer() {
    peer.close();
  }

  @Test
  void charactersKeepTheirIdentityAcrossSplit() throws Exception {
    String node = insertSection("{'type':'para','text':'abcd'}").get(1);
    String tail =
        peer.applyEdit("{'op':'splitText','node':'%s','offset':1}", node).at("/created/0").asText();
    assertThat(findNode(readPage(node), tail).get("runs"))
        .isEqualTo(parseExpected("[{'source':'%s','start':2,'length':3}]".formatted(node)));
  }

  @Test
  void editStartNamesTheInsertedCharacters() throws Exception {
    String node = insertSection("{'type':'para','text':'ab'}").get(1);
    JsonNode reply =
        peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':2,'insert':'xy'}", node);
    JsonNode page = readPage(node + "?edit=" + reply.get("edit").asText());
    JsonNode run = findNode(page, node).at("/runs/0");
    assertThat(run.get("source")).isEqualTo(page.at("/editStart/source"));
    assertThat(run.get("start")).isEqualTo(page.at("/editStart/start"));
  }

  @Test
  void deletedNodeIsShownOnlyWhileItIsTheFocus() throws Exception {
    List<String> ids = insertSection("{'type':'para'},{'type':'para'}");
    peer.applyEdit("{'op':'delete','node':'%s'}", ids.get(1));
    assertThat(listStrings(readPage(ids.get(0)).at("/nodes/0/children")))
        .containsExactly(ids.get(2));
    assertThat(listStrings(readPage(ids.get(0) + "?focus=" + ids.get(1)).at("/nodes/0/children")))
        .containsExactly(ids.get(1), ids.get(2));
  }

  @Test
  void windowExtendsToTheStartOfRowSpan() throws Exception {
    String rows =
        String.join(
            ",",
            repeatRow(FULL_ROW, 200),
            createSpanningRow(20),
            repeatRow(COVERED_ROW, 20),
            repeatRow(FULL_ROW, 200));
    String table = insertSection("{'type':'table','children':[" + rows + "]}").get(1);
    JsonNode page = readPage(table + "?windows=" + table + ":210");
    assertThat(findNode(page, table).get("window"))
        .isEqualTo(parseExpected("{'from':200,'totalCount':421}"));
    JsonNode row = findNode(page, peer.getChildren(table).get(210));
    assertThat(row.at("/cells/0/columnIndex").asInt()).isEqualTo(1);
  }

  @Test
  void deletingTheFirstRowOfSpanKeepsValuesInTheirColumns() throws Exception {
    String rows = createSpanningRow(1) + "," + COVERED_ROW;
    List<String> ids = insertSection("{'type':'table','children':[" + rows + "]}");
    String command = "{'command':'deleteRow','row':'%s'}".formatted(ids.get(2));
    assertThat(sendCommand(ids.get(1), command)).isEqualTo(200);
    JsonNode cells = findNode(readPage(ids.get(0)), ids.get(5)).get("cells");
    JsonNode copy = findNode(readPage(ids.get(0)), cells.at("/0/entries/0").asText());
    assertThat(copy.at("/attributes/keel-copy-of").asText()).isEqualTo(ids.get(3));
    assertThat(cells.at("/1/entries/0").asText()).isEqualTo(ids.get(6));
    assertThat(sendCommand(ids.get(1), command)).isEqualTo(404);
    assertThat(sendCommand(ids.get(1), "{'command':'sort'}")).isEqualTo(400);
  }

  @Test
  void retryOfCompletedCommandGetsItsEditAndChangesNothing() throws Exception {
    List<String> ids =
        insertSection("{'type':'table','children':[" + repeatRow(FULL_ROW, 3) + "]}");
    var request =
        peer.createRequest("/tables/" + ids.get(1) + "/edits")
            .header("Idempotency-Key", "delete-row")
            .POST(
                BodyPublishers.ofString(
                    "{\"command\":\"deleteRow\",\"row\":\"%s\"}".formatted(ids.get(2))));
    String first = peer.sendRequest(request).body();

    assertThat(peer.sendRequest(request).body()).isEqualTo(first).contains("\"edit\"");
    assertThat(peer.getChildren(ids.get(1))).hasSize(2);
  }

  @Test
  void longColumnIsDeletedInOneEditThatUndoRestores() throws Exception {
    String rows =
        String.join(
            ",", createSpanningRow(100), repeatRow(COVERED_ROW, 100), repeatRow(FULL_ROW, 500));
    String table = insertSection("{'type':'table','children':[" + rows + "]}").get(1);
    List<String> before = listCellTexts(table);
    String command = "{\"command\":\"deleteColumn\",\"column\":\"1\"}";
    JsonNode reply =
        parseJson(
            peer.sendRequest(
                    peer.createRequest("/tables/" + table + "/edits")
                        .POST(BodyPublishers.ofString(command)))
                .body());
    assertThat(listCellTexts(table)).hasSize(601).containsOnly("0:b");
    assertThat(reply.get("edits")).containsExactly(reply.get("edit"));
    for (String edit : listStrings(reply.get("edits")).reversed()) {
      peer.applyEdit("{'op':'undo','edit':'%s'}", edit);
    }
    assertThat(listCellTexts(table)).isEqualTo(before);
  }

  @Test
  void rowIsInsertedAtItsIndexInLongTable() throws Exception {
    String table =
        insertSection("{'type':'table','children':[" + repeatRow(FULL_ROW, 400) + "]}").get(1);
    List<String> rows = peer.getChildren(table);
    String command = "{'command':'insertRow','row':'%s','offset':1}".formatted(rows.get(200));
    assertThat(sendCommand(table, command)).isEqualTo(200);
    List<String> newRows = new ArrayList<>(peer.getChildren(table));
    newRows.remove(201);
    assertThat(newRows).isEqualTo(rows);
  }

  @Test
  void anchorsResolveXmlIds() throws Exception {
    String node = insertSection("{'type':'para','attributes':{'xml:id':'pump'}}").get(1);
    PeerFixture.waitUntil(
        "a current index", () -> !peer.sendGet("/anchors?names=pump").getJson().has("isIndexing"));
    assertThat(parseJson(peer.sendGet("/anchors?names=pump,absent").body()).get("items"))
        .isEqualTo(parseExpected("[{'name':'pump','node':'%s'}]".formatted(node)));
  }

  @Test
  void referenceResolvesOnceItsTargetIsAdded() throws Exception {
    String section =
        insertSection(
                "{'type':'para','text':'\uFFFC','marks':[{'from':0,'to':1,'type':'xref',"
                    + "'attributes':{'keel-object':'','linkend':'late'}}]}")
            .getFirst();
    Callable<String> readReference =
        () ->
            peer.sendGet("/pages/" + section)
                .getJson()
                .at("/presentations/1/marks/0/text")
                .asText();
    assertThat(readReference.call()).isEqualTo("[missing: late]");
    insertSection("{'type':'para','text':'Close the valve.','attributes':{'xml:id':'late'}}");
    PeerFixture.waitUntil("the new index", () -> readReference.call().equals("Close the valve."));
  }

  @Test
  void windowIntoALongProcedureHasTheNumbersOfItsSteps() throws Exception {
    // More nodes than the event loop may read.
    List<String> ids =
        insertSection(
            "{'type':'procedure','children':[{'type':'warning'}"
                + ",{'type':'step'}".repeat(5000)
                + "]}");
    JsonNode presentations =
        peer.sendGet("/pages/" + ids.getFirst() + "?focus=" + ids.getLast())
            .getJson()
            .get("presentations");
    JsonNode last = presentations.get(presentations.size() - 1);
    assertThat(last.get("node").asText()).isEqualTo(ids.getLast());
    assertThat(last.get("number").asText()).isEqualTo("5000");
  }

  @Test
  void columnCommandsAreRefusedInTablesThatShareARow() throws Exception {
    String target = FULL_ROW.replace("'row',", "'row','attributes':{'id':'shared'},");
    String reference = "{'type':'row','attributes':{'conref':'#shared'}}";
    List<String> rows =
        List.of(target, FULL_ROW + "," + reference, target.replace("shared", "unshared"));
    String topic =
        peer.insertNode("root", "{'type':'topic','attributes':{'id':'torques'}}").getFirst();
    List<String> tables = new ArrayList<>();
    for (String content : rows) {
      tables.add(
          peer.insertNode(topic, "{'type':'table','children':[" + content + "]}").getFirst());
    }
    for (String name : List.of("moveColumn", "insertColumn", "deleteColumn")) {
      String command = "{'command':'%s','column':'1','offset':1}".formatted(name);
      assertThat(sendCommand(tables.get(0), command)).as(name).isEqualTo(400);
      assertThat(sendCommand(tables.get(1), command)).as(name).isEqualTo(400);
      assertThat(sendCommand(tables.get(2), command)).as(name).isEqualTo(200);
    }
  }

  @Test
  void delayedColumnDeletionListsOnlyTheUnseenValue() throws Exception {
    List<String> ids =
        insertSection("{'type':'table','children':[" + repeatRow(FULL_ROW, 2) + "]}");
    String version = readPage(ids.get(0)).get("baseVersion").asText();
    peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':1,'insert':'80'}", ids.get(3));
    assertThat(sendCommand(ids.get(1), "{'command':'insertRow','row':'%s'}".formatted(ids.get(2))))
        .isEqualTo(200);
    assertThat(
            sendCommand(
                ids.get(1),
                "{'command':'deleteColumn','column':'1','base':{'version':'%s'}}"
                    .formatted(version)))
        .isEqualTo(200);
    assertThat(listCellTexts(ids.get(1))).containsExactly("0:", "0:b", "0:b");
    assertThat(parseJson(peer.sendGet("/conflicts").body()).get("items"))
        .extracting(item -> item.get("node").asText())
        .containsExactly(ids.get(3));
  }

  @Test
  void reusedRowThatIsRestoredAfterAColumnCommandIsListed() throws Exception {
    for (boolean changesSource : List.of(false, true)) {
      String xmlId = "restored-" + changesSource;
      String source =
          insertSection(
                  "{'type':'table','children':[%s]}"
                      .formatted(
                          FULL_ROW.replace("'row',", "'row','attributes':{'id':'" + xmlId + "'},")))
              .get(1);
      List<String> ids =
          insertSection(
              "{'type':'table','children':[%s,{'type':'row','attributes':{'conref':'#%s'}}]}"
                  .formatted(FULL_ROW, xmlId));
      String reference = ids.getLast();
      String deleted = changesSource ? ids.getFirst() : reference;
      peer.applyEdit("{'op':'delete','node':'%s'}", deleted);
      String move = "{'command':'moveColumn','column':'1','offset':1}";
      assertThat(sendCommand(changesSource ? source : ids.get(1), move)).isEqualTo(200);
      assertThat(parseJson(peer.sendGet("/conflicts").body()).get("items").findValuesAsText("node"))
          .doesNotContain(reference);

      peer.applyEdit("{'op':'restore','node':'%s'}", deleted);

      JsonNode conflict = readPage(ids.getFirst()).findPath("conflicts").path(0);
      assertThat(conflict.path("id").asText()).startsWith(reference);
      peer.applyEdit("{'op':'dismiss','conflict':'%s'}", conflict.get("id").asText());
      assertThat(readPage(ids.getFirst()).findValue("conflicts")).isNull();
    }
  }

  @Test
  void reusedRowThatIsInsertedDuringAColumnCommandIsListed() throws Exception {
    insertSection(
        "{'type':'table','children':[%s]}"
            .formatted(FULL_ROW.replace("'row',", "'row','attributes':{'id':'delayed'},")));
    List<String> ids = insertSection("{'type':'table','children':[" + FULL_ROW + "]}");
    String version = readPage(ids.getFirst()).get("baseVersion").asText();
    sendCommand(ids.get(1), "{'command':'moveColumn','column':'1','offset':1}");
    String insert =
        ("{'base':{'version':'%s'},'operations':[{'op':'insert','parent':'%s',"
                + "'node':{'type':'row','attributes':{'conref':'#delayed'}}}]}")
            .formatted(version, ids.get(1));
    int status =
        peer.sendRequest(
                peer.createRequest("/edits")
                    .POST(BodyPublishers.ofString(insert.replace('\'', '"'))))
            .status();
    if (status != 200) {
      throw new IllegalStateException("the insert has status " + status + ", expected 200");
    }
    assertThat(readPage(ids.getFirst()).findValue("conflicts")).isNotNull();
  }

  @Test
  void reusedRowThatIsInsertedDuringAColumnCommandInItsSourceIsListed() throws Exception {
    for (boolean isCommandFirst : List.of(false, true)) {
      String xmlId = "source-" + isCommandFirst;
      String row = FULL_ROW.replace("'row',", "'row','attributes':{'id':'" + xmlId + "'},");
      String source = insertSection("{'type':'table','children':[" + row + "]}").get(1);
      // The operation of a column command on a peer that lacks the reference.
      String move = "{'op':'setAttribute','node':'%s','name':'keel-position-1','value':'2.5'}";
      if (isCommandFirst) {
        peer.applyEdit(move, source);
      }
      List<String> ids =
          insertSection(
              "{'type':'table','children':[%s,{'type':'row','attributes':{'conref':'#%s'}}]}"
                  .formatted(FULL_ROW, xmlId));
      if (!isCommandFirst) {
        assertThat(readPage(ids.getFirst()).findValue("conflicts")).isNull();
        peer.applyEdit(move, source);
      }

      JsonNode conflict = readPage(ids.getFirst()).findPath("conflicts").path(0);
      assertThat(conflict.path("id").asText()).startsWith(ids.getLast());
      peer.applyEdit("{'op':'dismiss','conflict':'%s'}", conflict.get("id").asText());
      assertThat(readPage(ids.getFirst()).findValue("conflicts")).isNull();
      assertThat(readPage(ids.getFirst()).findValue("notices")).isNull();
    }
  }

  @Test
  void commandForSeveralTablesChangesAllOrNone() throws Exception {
    String table = "{'type':'table','children':[" + FULL_ROW + "]}";
    List<String> first = insertSection(table);
    List<String> second = insertSection(table);
    int columnCount = readPage(first.getFirst()).findValue("columns").size();
    BinaryOperator<String> createCommand =
        "{'command':'deleteColumn','column':'1','otherTables':[{'table':'%s','column':'%s'}]}"
            ::formatted;

    assertThat(sendCommand(first.get(1), createCommand.apply(second.get(1), "9"))).isEqualTo(404);
    assertThat(sendCommand(first.get(1), createCommand.apply(first.get(1), "2"))).isEqualTo(400);
    assertThat(sendCommand(first.get(1), createCommand.apply("", "1"))).isEqualTo(400);
    assertThat(readPage(first.getFirst()).findValue("columns")).hasSize(columnCount);

    assertThat(sendCommand(first.get(1), createCommand.apply(second.get(1), "1"))).isEqualTo(200);
    assertThat(readPage(first.getFirst()).findValue("columns")).hasSize(columnCount - 1);
    assertThat(readPage(second.getFirst()).findValue("columns")).hasSize(columnCount - 1);
  }

  private static List<String> insertSection(String children) throws Exception {
    return peer.insertNode("root", "{'type':'section','children':[" + children + "]}");
  }

  private static String createSpanningRow(int moreRows) {
    return FULL_ROW.replace(
        "'text':'a'", "'text':'a','attributes':{'morerows':'" + moreRows + "'}");
  }

  private static String repeatRow(String row, int count) {
    return String.join(",", Collections.nCopies(count, row));
  }

  private static JsonNode parseExpected(String json) {
    return parseJson(json.replace('\'', '"'));
  }

  private static JsonNode readPage(String pathSuffix) throws Exception {
    return parseJson(peer.sendGet("/pages/" + pathSuffix).body());
  }

  /** Returns "COLUMN_INDEX:TEXT" for each cell of a table of at most 1,000 rows. */
  private static List<String> listCellTexts(String table) throws Exception {
    JsonNode page = readPage(table + "?windowSize=500");
    List<String> texts = new ArrayList<>();
    for (JsonNode node : page.get("nodes")) {
      for (JsonNode cell : node.path("cells")) {
        JsonNode entry = findNode(page, cell.at("/entries/0").asText());
        texts.add(cell.get("columnIndex") + ":" + entry.get("text").asText());
      }
    }
    return texts;
  }

  private static JsonNode findNode(JsonNode page, String id) {
    for (JsonNode node : page.get("nodes")) {
      if (node.get("id").asText().equals(id)) {
        return node;
      }
    }
    throw new AssertionError("the page lacks node " + id);
  }

  private static int sendCommand(String table, String command) throws Exception {
    return peer.sendRequest(
            peer.createRequest("/tables/" + table + "/edits")
                .POST(BodyPublishers.ofString(command.replace('\'', '"'))))
        .status();
  }
}
