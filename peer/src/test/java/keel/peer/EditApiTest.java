package keel.peer;

import static keel.peer.PeerFixture.listStrings;
import static keel.peer.PeerFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every operation and its errors. Each test works in a new chapter of one peer. */
class EditApiTest {
  private static PeerFixture peer;
  private String chapter;
  private String first;
  private String second;

  @BeforeAll
  static void startPeer(@TempDir Path directory) throws Exception {
    peer = PeerFixture.createManual(directory);
  }

  @AfterAll
  static void stopPeer() {
    peer.close();
  }

  @BeforeEach
  void insertChapter() throws Exception {
    List<String> created =
        peer.insertNode(
            "root",
            "{'type':'chapter','label':'Hull','children':"
                + "[{'type':'para','text':'a😎b'},{'type':'para','text':'Torque 50 Nm'}]}");
    chapter = created.get(0);
    first = created.get(1);
    second = created.get(2);
  }

  @Test
  void nodeReplyHasEveryField() throws Exception {
    JsonNode node = peer.getNode(chapter);
    String expected =
        "{'id':'%s','parent':'%s','type':'chapter','label':'Hull','text':'','attributes':{},'state':'live','children':['%s','%s'],'revision':%s}"
            .formatted(
                chapter,
                peer.getNode("root").get("id").asText(),
                first,
                second,
                node.get("revision"));
    assertThat(node).isEqualTo(parseJson(expected.replace('\'', '"')));
    assertThat(peer.getNode("root").get("parent").isNull()).isTrue();
  }

  @Test
  void previousIsNullForAnAttributeThatTheClientDidNotSee() throws Exception {
    String operation = "{'op':'setAttribute','node':'%s','name':'condition','value':'%s'%s}";
    peer.applyEdit(operation, first, "port", "");
    peer.applyEdit(operation, first, "starboard", ",'previous':null");

    assertThat(peer.sendGet("/nodes/" + first + "/conflicts").getJson().findValuesAsText("value"))
        .containsExactlyInAnyOrder("port", "starboard");
  }

  @Test
  void afterIsNullForFirstAndAbsentForLast() throws Exception {
    String insert = "{'op':'insert','parent':'" + chapter + "','node':{'type':'note'}%s}";
    List<String> created =
        listStrings(
            peer.applyEdit(
                    String.join(",", insert, insert, insert),
                    ",'after':null",
                    "",
                    ",'after':'" + first + "'")
                .get("created"));
    assertThat(peer.getChildren(chapter))
        .containsExactly(created.get(0), first, created.get(2), second, created.get(1));
  }

  @Test
  void movesRelabelsAndSetsAttributes() throws Exception {
    peer.applyEdit(
        "{'op':'move','node':'%1$s','parent':'%2$s','after':null},"
            + "{'op':'relabel','node':'%2$s','label':'Keel'},"
            + "{'op':'setAttribute','node':'%2$s','name':'a','value':'1'},"
            + "{'op':'setAttribute','node':'%2$s','name':'b','value':'2'},"
            + "{'op':'setAttribute','node':'%2$s','name':'a','value':null}",
        second, chapter);
    assertThat(peer.getChildren(chapter)).containsExactly(second, first);
    assertThat(peer.getNode(chapter).get("label").asText()).isEqualTo("Keel");
    assertThat(peer.getNode(chapter).get("attributes").toString()).isEqualTo("{\"b\":\"2\"}");
  }

  @Test
  void deletedNodeAcceptsEditsAndIsRestored() throws Exception {
    peer.applyEdit("{'op':'delete','node':'%s'}", chapter);
    peer.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'>'}", first);
    assertThat(peer.getNode(first).get("state").asText()).isEqualTo("deleted");
    assertThat(peer.getChildren(chapter)).containsExactly(first, second);
    assertThat(peer.getExport("manual")).doesNotContain('"' + chapter + '"');
    assertThat(peer.getExport("all")).contains('"' + first + '"');
    peer.sendEdit("{'op':'split','node':'" + chapter + "','at':'" + second + "'}")
        .assertError(409, "not_live", chapter);

    peer.applyEdit("{'op':'restore','node':'%s'}", chapter);
    assertThat(peer.getChildren("root")).endsWith(chapter);
    assertThat(peer.getNode(first).get("text").asText()).isEqualTo(">a😎b");
  }

  @Test
  void splitsChildrenAndText() throws Exception {
    String sibling =
        peer.applyEdit("{'op':'split','node':'%s','at':'%s','label':'Deck'}", chapter, second)
            .at("/created/0")
            .asText();
    String tail =
        peer.applyEdit("{'op':'splitText','node':'%s','offset':7}", second)
            .at("/created/0")
            .asText();
    assertThat(peer.getChildren("root")).endsWith(chapter, sibling);
    assertThat(peer.getChildren(sibling)).containsExactly(second, tail);
    assertThat(peer.getNode(sibling).get("label").asText()).isEqualTo("Deck");
    assertThat(peer.getNode(tail).get("text").asText()).isEqualTo("50 Nm");
  }

  @Test
  void textIsTransformedAgainstItsRevision() throws Exception {
    JsonNode revision = peer.getNode(second).get("revision");
    peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':0,'insert':'Oil it. '}", second);
    peer.applyEdit(
        "{'op':'text','node':'%s','offset':7,'delete':2,'insert':'65','revision':%s}",
        second, revision);
    assertThat(peer.getNode(second).get("text").asText()).isEqualTo("Oil it. Torque 65 Nm");
  }

  @Test
  void undoRevertsOnlyItsEdit() throws Exception {
    peer.applyEdit("{'op':'text','node':'%s','offset':12,'insert':'. Then wait'}", second);
    JsonNode edit = peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':7}", second);
    peer.applyEdit("{'op':'text','node':'%s','offset':16,'insert':'.'}", second);
    peer.applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
    assertThat(peer.getNode(second).get("text").asText()).isEqualTo("Torque 50 Nm. Then wait.");
    peer.sendEdit("{'op':'undo','edit':'1-1'}").assertError(404, "unknown_edit", "1-1");
  }

  @Test
  void undoInAChangedSentenceWithADigitIsReportedAsSkipped() throws Exception {
    JsonNode edit = peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':7}", second);
    peer.applyEdit("{'op':'text','node':'%s','offset':5,'insert':'.'}", second);
    JsonNode undo = peer.applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
    assertThat(undo.get("skipped")).map(JsonNode::asText).containsExactly(second);
    assertThat(peer.getNode(second).get("text").asText()).isEqualTo("50 Nm.");
  }

  @Test
  void marksAppearOnlyWhereThereAreSome() throws Exception {
    String mark = "{'from':0,'to':2,'type':'link','attributes':{'target':'x'}}";
    String node =
        peer.insertNode(chapter, "{'type':'para','text':'abcd','marks':[" + mark + "]}").getFirst();
    assertThat(peer.getNode(node).at("/marks/0").toString()).isEqualTo(mark.replace('\'', '"'));
    peer.applyEdit("{'op':'removeMark','node':'%s','from':0,'to':4,'type':'link'}", node);
    assertThat(peer.getNode(node).has("marks")).isFalse();
    peer.applyEdit("{'op':'addMark','node':'%s','from':1,'to':3,'type':'bold'}", node);
    assertThat(peer.getNode(node).at("/marks/0/to").asInt()).isEqualTo(3);
  }

  @Test
  void concurrentRetriesWithOneKeyApplyOnce() throws Exception {
    HttpRequest request =
        peer.createEditRequest("{'op':'insert','parent':'" + chapter + "','node':{'type':'note'}}")
            .header("Idempotency-Key", "key-" + chapter)
            .build();
    List<CompletableFuture<HttpResponse<String>>> replies = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      replies.add(PeerFixture.CLIENT.sendAsync(request, BodyHandlers.ofString()));
    }
    assertThat(replies.stream().map(reply -> reply.join().body()).distinct()).hasSize(1);
    assertThat(peer.getChildren(chapter)).hasSize(3);
  }

  @Test
  void acceptsTenThousandOperationsAndDeepNesting() throws Exception {
    String insert = "{'op':'insert','parent':'" + chapter + "','node':{'type':'step'}}";
    JsonNode reply = peer.sendEdit(String.join(",", Collections.nCopies(10_000, insert))).getJson();
    assertThat(peer.getChildren(chapter)).endsWith(reply.at("/created/9999").asText());
    assertThat(peer.insertNode(chapter, nestNodes(1000))).hasSize(1000);
  }

  @Test
  void refusesEditsPastALimit() throws Exception {
    peer.sendEdit("{'op':'insert','parent':'root','node':" + nestNodes(100_000) + "}")
        .assertError(413, "too_large", "1000 levels");
    peer.sendEdit(String.join(",", Collections.nCopies(100_001, "{'op':'delete','node':'root'}")))
        .assertError(413, "too_large", "100000 operations");
    String children = String.join(",", Collections.nCopies(600_000, "{'type':'a'}"));
    peer.sendEdit("{'op':'insert','parent':'root','node':{'children':[" + children + "]}}")
        .assertError(413, "too_large", "1000000 JSON values");
    peer.sendEdit(" ".repeat(17 << 20)).assertError(413, "too_large", "16777216 bytes");
  }

  @Test
  void pagesListEachMemoryRootOnceDespiteEdits() throws Exception {
    String children = String.join(",", Collections.nCopies(9, "{'type':'step'}"));
    List<String> steps =
        peer.insertNode(chapter, "{'type':'list','children':[" + children + "]}").subList(1, 10);
    for (String step : steps) {
      peer.applyEdit("{'op':'delete','node':'%s'}", step);
    }
    List<String> listed = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = peer.sendGet("/memory?limit=2&cursor=" + cursor).getJson();
      for (String node : page.get("items").findValuesAsText("node")) {
        listed.add(node);
        peer.applyEdit("{'op':'restore','node':'%s'}", node);
      }
      cursor = page.get("next").textValue();
    }
    assertThat(listed).containsAll(steps).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op':'delete','node':'nothing'}                          | 404 | unknown_node | nothing
          {'op':'delete','node':'1-1'}                              | 404 | unknown_node | 1-1
          {'op':'move','node':'PARA','parent':'CHAPTER','after':'1-1'} | 404 | unknown_node | 1-1
          {'op':'dismiss','conflict':'nothing'}                     | 404 | unknown_conflict | nothing
          {'op':'move','node':'CHAPTER','parent':'PARA'}            | 409 | cycle | -
          {'op':'text','node':'PARA','offset':5,'insert':'x'}       | 400 | bad_range | 5
          {'op':'text','node':'PARA','offset':-1,'insert':'x'}      | 400 | bad_range | -1
          {'op':'text','node':'PARA','offset':2,'insert':'x'}       | 400 | bad_range | surrogate
          {'op':'text','node':'PARA','offset':1,'delete':-1}        | 400 | bad_range | ``
          {'op':'text','node':'PARA','offset':1,'delete':99999999999} | 400 | bad_range | ``
          {'op':'addMark','node':'PARA','from':3,'to':9,'type':'b'} | 400 | bad_range | 9
          {'op':'delete','node':'root'}                             | 400 | bad_request | root
          {'op':'text','node':'PARA','offset':0,'insert':'\\ud83d'} | 400 | bad_request | operations[1].insert has the unpaired surrogate
          {'op':'text','node':'PARA','offset':'0','insert':'x'}     | 400 | bad_request | operations[1].offset is a string, expected an integer
          {'op':'text','node':'PARA','offset':0.5,'insert':'x'}     | 400 | bad_request | expected an integer
          {'op':'text','node':'PARA','offset':0}                    | 400 | bad_request | neither
          {'op':'relabel','node':'PARA'}                            | 400 | bad_request | operations[1] lacks the required field "label"
          {'op':'relabel','node':'PARA','lable':'x'}                | 400 | bad_request | operations[1].lable is an unknown field
          {'op':'delete','node':'PARA','label':'x'}                 | 400 | bad_request | "label", which delete does not take
          {'op':'setAttribute','node':'PARA','name':'a'}            | 400 | bad_request | "value"
          {'op':'rotate'}                                           | 400 | bad_request | "rotate", expected one of
          {'op':'insert','parent':'root','node':'PARA'}             | 400 | bad_request | expected an object
          {'op':'insert','parent':null,'node':{'type':'a'}}         | 400 | bad_request | parent is null
          {'op':'insert','parent':'root','node':{'type':'a','children':[{}]}} | 400 | bad_request | node.children[0] lacks the required field "type"
          {'op':'insert','parent':'root','node':{'type':'a','attributes':{'n':1}}} | 400 | bad_request | node.attributes.n is an integer
          [[[[                                                      | 400 | bad_request | is an array, expected an object
          """)
  void invalidOperationChangesNothing(String operation, int status, String code, String message)
      throws Exception {
    JsonNode version = peer.getStatus().get("version");
    String operations = "{'op':'relabel','node':'CHAPTER','label':'Changed'}," + operation;
    peer.sendEdit(operations.replace("CHAPTER", chapter).replace("PARA", first))
        .assertError(status, code, message);
    assertThat(peer.getStatus().get("version")).isEqualTo(version);
    assertThat(peer.getNode(chapter).get("label").asText()).isEqualTo("Hull");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                   | is missing, expected an object
          {"operations":[      | ends inside a JSON value
          {"operations":[]}    | at least one operation
          {}                   | lacks the required field "operations"
          {"author":7}         | author is an integer
          {operations:[]}      | Unexpected character
          {"operations":[{"op":"relabel","node":"root","label":""}]} {} | further content
          """)
  void malformedBodyIsABadRequest(String body, String message) throws Exception {
    peer.sendRequest(peer.createRequest("/edits").POST(BodyPublishers.ofString(body)))
        .assertError(400, "bad_request", message);
  }

  @ParameterizedTest
  @CsvSource({
    "/nodes/nothing, 404, unknown_node, nothing",
    "/nodes/1-1, 404, unknown_node, 1-1",
    "/edits/nothing, 404, unknown_edit, nothing",
    "/edits/1-1?waitMs=10, 404, unknown_edit, 1-1",
    "/edits/1-1?waitMs=soon, 400, bad_request, waitMs",
    "/export?format=rtf, 400, bad_request, jsonl",
    "/export?scope=some, 400, bad_request, manual",
    "/memory?cursor=x, 400, bad_request, cursor",
    "/conflicts?limit=0, 400, bad_request, limit",
    "/nodes/root/more, 404, not_found, /nodes/root/more",
    "/replacements, 405, method_not_allowed, POST"
  })
  void invalidQueryNamesItsCause(String path, int status, String code, String message)
      throws Exception {
    peer.sendGet(path).assertError(status, code, message);
  }

  @ParameterizedTest
  @CsvSource({"no id, 1, is not an edit id", "1-1, 10001, exceeds the limit of 10000"})
  void invalidListOfEditsNamesItsCause(String id, int count, String message) throws Exception {
    String ids = String.join(",", Collections.nCopies(count, '"' + id + '"'));
    peer.sendRequest(
            peer.createRequest("/edits/missing")
                .POST(BodyPublishers.ofString("{\"edits\":[" + ids + "]}")))
        .assertError(400, "bad_request", message);
  }

  private static String nestNodes(int depth) {
    return "{'type':'section','children':[".repeat(depth) + "]}".repeat(depth);
  }
}
