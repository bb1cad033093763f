package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommentsApiTest extends PeopleFixture {
  private String section;
  private String paragraph;
  private String comment;

  @BeforeEach
  void addComment() throws Exception {
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'section','label':'Seals','children':[{'type':'para','text':'Oil it. Tighten to 50 Nm.'}]}");
    section = ids.get(0);
    paragraph = ids.get(1);
    comment = postComment(peer, paragraph, "'quote':'50 Nm','replacement':'55 Nm'");
  }

  @Test
  void threadFollowsTypingASplitAMoveAndAJoinOnEveryPeer() throws Exception {
    peer.applyEdit("{'op':'text','node':'%s','offset':24,'delete':0,'insert':' dry'}", paragraph);
    postComment(peer, paragraph, "'quote':'dry'");
    String tail =
        peer.applyEdit("{'op':'splitText','node':'%s','offset':8}", paragraph)
            .at("/created/0")
            .asText();
    assertThat(listCommentedTexts(peer)).containsExactly("50 Nm", "dry");
    assertThat(getThread(peer).at("/location/id").asText()).isEqualTo(tail);

    String host = peer.insertNode("root", "{'type':'para','text':'First: '}").getFirst();
    peer.applyEdit("{'op':'move','node':'%s','parent':'root'}", tail);
    peer.applyEdit("{'op':'joinText','node':'%s','target':'%s'}", tail, host);
    peer.close();
    peer = PeerFixture.startPeer(directory.resolve("first"), null);
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      for (PeerFixture each : List.of(peer, second)) {
        assertThat(listCommentedTexts(each)).containsExactly("50 Nm", "dry");
        assertThat(getThread(each).at("/location/id").asText()).isEqualTo(host);
        assertThat(each.sendGet("/comments?node=" + section).getJson().get("items")).isEmpty();
      }
    }
  }

  @Test
  void commentChangesNoExportListingOrUndo() throws Exception {
    JsonNode insert =
        peer.applyEdit("{'op':'insert','parent':'root','node':{'type':'para','text':'New'}}");
    String node = insert.at("/created/0").asText();
    List<String> paths =
        List.of("/export", "/edits", "/changes?reader=Cy", "/nodes/" + node + "/history");
    List<Object> expected = readContents(paths);

    postComment(peer, node, "'quote':'New'");

    assertThat(readContents(paths)).isEqualTo(expected);
    assertThat(peer.exportDocument("xml") + peer.exportDocument("html")).doesNotContain("Too low");
    assertThat(peer.applyEdit("{'op':'undo','edit':%s}", insert.get("edit")).get("skipped"))
        .isEmpty();
    assertThat(peer.sendGet("/comments").getJson().at("/items/1/location/state").asText())
        .isEqualTo("deleted");
  }

  @Test
  void unseenReplyReopensAThreadAndNoDeletionConflictsWithIt() throws Exception {
    try (PeerFixture second =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      second.setOnline(false);
      second.sendPost("/comments/" + comment + "/replies", "{'text':'No, 60'}").getJson();
      peer.sendPost("/comments/" + comment + "/resolution", "{}").getJson();
      peer.applyEdit("{'op':'delete','node':'%s'}", section);
      assertThat(peer.sendGet("/comments").getJson().get("items")).isEmpty();
      second.setOnline(true);
      second.waitUntilIdentical(peer);

      for (PeerFixture each : List.of(peer, second)) {
        assertThat(getThread(each).get("messages").findValuesAsText("text"))
            .containsExactly("Too low", "No, 60");
        assertThat(getThread(each).get("quote").asText()).isEqualTo("50 Nm");
        assertThat(each.sendGet("/conflicts").getJson().get("items")).isEmpty();
        assertThat(each.getChildren("root")).isEmpty();
      }
      String seen = "{'seen':[" + getThread(peer).at("/messages/0/id") + "]}";
      peer.sendPost("/comments/" + comment + "/resolution", seen).getJson();
      assertThat(getThread(peer).has("resolution")).isFalse();
    }
  }

  @Test
  void proposalAppliesOnlyToTheUnchangedParagraph() throws Exception {
    String path = "/comments/" + comment + "/application";
    JsonNode edit =
        peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':3,'insert':'Dry'}", paragraph);
    assertThat(getThread(peer).get("isApplicable").asBoolean()).isFalse();
    peer.sendPost(path, "{}").assertError(409, "stale_revision", "has changed");

    peer.applyEdit("{'op':'undo','edit':%s}", edit.get("edit"));
    peer.sendPost(path, "{}").getJson();

    assertThat(peer.getNode(paragraph).get("text").asText()).isEqualTo("Oil it. Tighten to 55 Nm.");
    assertThat(peer.sendGet("/comments").getJson().get("items")).isEmpty();
    peer.sendPost(path, "{}").getJson(); // A retry has the same idempotency key.
    peer.sendPost(path, "{'author':'Ben'}").assertError(409, "stale_revision", "has changed");
  }

  @ParameterizedTest
  @CsvSource({
    "103 Pa, 103 kPa, 8, 9, 3",
    "Limit 103, Maximum 103, 8, 9, 3",
    "3, 12, 8, 9, 12",
    "103 Pa, 25 Pa, 6, 12, 25 Pa",
    "103, 25, 0, 13, Limit 25 Pa."
  })
  void proposalPreservesMarks(
      String quote, String replacement, int from, int to, String expectedMarkedText)
      throws Exception {
    String node = insertMarkedParagraph("Limit 103 Pa.", from, to);

    applyProposal(node, quote, replacement).getJson();

    String text = peer.getNode(node).get("text").asText();
    assertThat(text).isEqualTo("Limit 103 Pa.".replace(quote, replacement));
    assertThat(peer.getNode(node).get("marks"))
        .map(mark -> text.substring(mark.get("from").asInt(), mark.get("to").asInt()))
        .containsExactly(expectedMarkedText);
  }

  @ParameterizedTest
  @CsvSource({
    "Limit 103 Pa., 103, 104",
    "Limit 103 Pa., 103 Pa, about 103 kPa",
    "Limit 103 Pa., 3, 3 or more",
    "Look at \uFFFC now., \uFFFC, it"
  })
  void proposalThatWouldLoseAMarkOrObjectIsRefused(String text, String quote, String replacement)
      throws Exception {
    String node = insertMarkedParagraph(text, 8, 9);
    JsonNode expected = peer.getNode(node).get("marks");

    applyProposal(node, quote, replacement).assertError(400, "bad_request", "formatting");

    assertThat(peer.getNode(node).get("text").asText()).isEqualTo(text);
    assertThat(peer.getNode(node).get("marks")).isEqualTo(expected);
  }

  @Test
  void malformedCommentsAreRefused() throws Exception {
    String path = "/nodes/" + paragraph + "/comments";
    peer.sendPost(path, "{'text':' '}").assertError(400, "bad_request", "text has length 0");
    peer.sendPost(path, "{'text':'a','quote':'t'}")
        .assertError(400, "bad_request", "more than once");
    peer.sendPost(path, "{'text':'a','quote':'50','from':3}")
        .assertError(409, "stale_revision", "offset 3");
    peer.sendPost(path, "{'text':'a','replacement':'b'}")
        .assertError(400, "bad_request", "need a quote");
    peer.sendPost("/comments/x/replies", "{'text':'a'}").assertError(404, "unknown_comment", "x");
  }

  @Test
  void readerCommentsAndOnlyThoseConcernedListIt() throws Exception {
    String author = enrolPerson(peer, addPerson("Ada", "author"));
    String reader = enrolPerson(peer, addPerson("Ben", "reader"));
    String other = enrolPerson(peer, addPerson("Cy", "reader"));
    String path =
        "/nodes/"
            + postAs(peer, author, "/edits", INSERT).getJson().at("/created/0").asText()
            + "/comments";
    String body = "{'text':'Ask @Cyril','quote':'45','replacement':'46'}";
    peer.sendPost(path, body).assertError(403, "sign_in_required", "reader");
    String thread =
        "/comments/" + postAs(peer, reader, path, body).getJson().get("comment").asText();
    postAs(peer, reader, thread + "/application", "{}").assertError(403, "role_required", "author");

    assertThat(getAs(peer, author, "/comments?mine=true").at("/items/0/messages/0/author").asText())
        .startsWith("Ben (verified on ");
    assertThat(getAs(peer, other, "/comments?mine=true").get("items")).isEmpty();
    postAs(peer, author, thread + "/replies", "{'text':'@cy?'}").getJson();
    assertThat(getAs(peer, other, "/comments?mine=true").get("items")).hasSize(1);
  }

  @Test
  void undoOfAnAppliedProposalReopensItsThreadUntilTheRedo() throws Exception {
    JsonNode application = peer.sendPost("/comments/" + comment + "/application", "{}").getJson();
    assertThat(listCommentedTexts(peer)).isEmpty();

    JsonNode undo = peer.applyEdit("{'op':'undo','edit':%s}", application.get("edit"));
    assertThat(listCommentedTexts(peer)).containsExactly("50 Nm");

    peer.applyEdit("{'op':'undo','edit':%s}", undo.get("edit"));
    assertThat(listCommentedTexts(peer)).isEmpty();
  }

  @Test
  void quoteKeepsItsExponentAfterTheTextHasChanged() throws Exception {
    String node = insertMarkedParagraph("Test at 105 Pa.", 10, 11);
    postComment(peer, node, "'quote':'105 Pa'");
    peer.applyEdit("{'op':'text','node':'%s','offset':8,'delete':6,'insert':'1 bar'}", node);

    assertThat(peer.sendGet("/comments").getJson().findValuesAsText("printedQuote"))
        .containsExactly("10^5 Pa");
  }

  @Test
  void firstNameMentionsAPerson() throws Exception {
    peer.sendPost("/comments/" + comment + "/replies", "{'text':'Ask @Dora.'}").getJson();

    assertThat(peer.sendGet("/comments?mine=true&reader=Dora%20Berg").getJson().get("items"))
        .hasSize(1);
    assertThat(peer.sendGet("/comments?mine=true&reader=Dor%20Berg").getJson().get("items"))
        .isEmpty();
  }

  @Test
  void renameKeepsMentionsAndTheReadMark() throws Exception {
    JsonNode person = addPerson("Dora Berg", "reader");
    String reader = enrolPerson(peer, person);
    String author = enrolPerson(peer, addPerson("Ada", "author"));
    postAs(peer, author, "/comments/" + comment + "/replies", "{'text':'Ask @Dora.'}").getJson();
    postAs(peer, author, "/edits", INSERT).getJson();
    postAs(peer, reader, "/changes/read", "{}").getJson();
    postAs(peer, author, "/edits", INSERT).getJson();

    peer.sendPost(
            "/people/" + person.get("person").asText() + "/grants",
            "{'name':'Theodora Lund','adminKey':'%s'}".formatted(adminKey.encode()))
        .getJson();

    assertThat(getAs(peer, reader, "/comments?mine=true").get("items")).hasSize(1);
    JsonNode changes = getAs(peer, reader, "/changes");
    assertThat(changes.get("editCount").asInt()).isEqualTo(1);
    postAs(peer, reader, "/changes/read", "{'readToken':%s}".formatted(changes.get("readToken")))
        .getJson();
    assertThat(getAs(peer, reader, "/changes").get("editCount").asInt()).isZero();
  }

  private String insertMarkedParagraph(String text, int from, int to) throws Exception {
    return peer.insertNode(
            "root",
            "{'type':'para','text':'%s','marks':[{'from':%d,'to':%d,'type':'superscript'}]}"
                .formatted(text, from, to))
        .getFirst();
  }

  private PeerFixture.Reply applyProposal(String node, String quote, String replacement)
      throws Exception {
    String id =
        postComment(peer, node, "'quote':'%s','replacement':'%s'".formatted(quote, replacement));
    return peer.sendPost("/comments/" + id + "/application", "{}");
  }

  private List<Object> readContents(List<String> paths) throws Exception {
    List<Object> contents = new ArrayList<>();
    for (String path : paths) {
      PeerFixture.Reply reply = peer.sendGet(path);
      contents.add(path.equals("/export") ? reply.body() : reply.getJson().get("items"));
    }
    return contents;
  }

  private static String postComment(PeerFixture target, String node, String fields)
      throws Exception {
    return target
        .sendPost(
            "/nodes/" + node + "/comments", "{'text':'Too low','author':'Ada'," + fields + "}")
        .getJson()
        .get("comment")
        .asText();
  }

  private static JsonNode getThread(PeerFixture target) throws Exception {
    return target.sendGet("/comments").getJson().at("/items/0");
  }

  private static List<String> listCommentedTexts(PeerFixture target) throws Exception {
    List<String> texts = new ArrayList<>();
    for (JsonNode thread : target.sendGet("/comments").getJson().get("items")) {
      String text = target.getNode(thread.at("/location/id").asText()).get("text").asText();
      texts.add(text.substring(thread.get("from").asInt(), thread.get("to").asInt()));
    }
    return texts;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'op':'text','offset':0,'insert':'Use M8 at 50 Nm. '",
        "'op':'text','offset':0,'delete':3,'insert':'Dry'",
        "'op':'splitText','offset':8"
      })
  void commentIsSavedOnTheWordsThatItsWriterSaw(String operation) throws Exception {
    JsonNode revision = peer.getNode(paragraph).get("revision");
    peer.applyEdit("{%s,'node':'%s'}", operation, paragraph);

    postComment(
        peer, paragraph, "'quote':'50 Nm','from':19,'replacement':'85 Nm','revision':" + revision);

    JsonNode threads = peer.sendGet("/comments").getJson().get("items");
    assertThat(threads.findValuesAsText("from"))
        .hasSize(2)
        .containsOnly(threads.at("/0/from").asText());
    assertThat(listCommentedTexts(peer)).containsExactly("50 Nm", "50 Nm");
    assertThat(threads.findValuesAsText("isApplicable")).containsOnly("false");
  }

  @Test
  void resolutionBetweenTwoPagesSkipsNoThread() throws Exception {
    postComment(peer, paragraph, "'quote':'Oil'");
    JsonNode first = peer.sendGet("/comments?limit=1").getJson();
    peer.sendPost("/comments/" + first.at("/items/0/id").asText() + "/resolution", "{}").getJson();

    assertThat(
            peer.sendGet("/comments?limit=1&cursor=" + first.get("next").asText())
                .getJson()
                .get("items"))
        .hasSize(1);
  }

  @Test
  void revertOfTheSentencesAroundAProposalKeepsItApplicable() throws Exception {
    JsonNode insert =
        peer.applyEdit(
            "{'op':'insert','parent':'root','node':{'type':'para','text':'Shut it. Use 20 bar. Dry it.'}}");
    String node = insert.at("/created/0").asText();
    String id = postComment(peer, node, "'quote':'20','replacement':'25'");
    peer.applyEdit("{'op':'text','node':'%s','offset':21,'delete':3,'insert':'Drain'}", node);
    peer.applyEdit("{'op':'text','node':'%s','offset':0,'delete':4,'insert':'Close'}", node);

    peer.sendPost("/nodes/" + node + "/revert", "{'edit':" + insert.get("edit") + "}").getJson();

    peer.sendPost("/comments/" + id + "/application", "{}").getJson();
    assertThat(peer.getNode(node).get("text").asText()).isEqualTo("Shut it. Use 25 bar. Dry it.");
  }
}
