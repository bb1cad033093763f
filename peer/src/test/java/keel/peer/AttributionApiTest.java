package keel.peer;

import static keel.peer.PeerFixture.listStrings;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reviews attribute each change to the edit, the author and the node that it belongs to. */
class AttributionApiTest {
  private static final String SPLICE =
      "{'op':'text','node':'%s','offset':%d,'delete':2,'insert':'%s'}";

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

  @Test
  void historyFollowsTextThroughSplits() throws Exception {
    String node = peer.insertNode("root", "{'type':'step','text':'Go. Fit. Use 45'}").getFirst();
    submitEdit("Ada", SPLICE.formatted(node, 0, "Do"));
    String part = splitText(node, 4);
    submitEdit("Ben", SPLICE.formatted(part, 9, "95"));

    assertThat(readHistory(splitText(part, 5)))
        .containsExactly(
            "Kari [created]split Use 95",
            "Ben [text] Fit. Use 95 in " + part,
            " [created] Go. Fit. Use 45 in " + node);
  }

  @Test
  void historyFollowsTextThroughAJoin() throws Exception {
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'procedure','children':[{'type':'step','text':'Fit. '},{'type':'step','text':'Use 45'}]}");
    submitEdit("Ben", SPLICE.formatted(ids.get(2), 4, "95"));
    submitEdit(
        "Kari", "{'op':'joinText','node':'%s','target':'%s'}".formatted(ids.get(2), ids.get(1)));

    assertThat(readHistory(ids.get(1)))
        .containsExactly(
            "Kari [text]joined Fit. Use 95",
            "Ben [text] Use 95 in " + ids.get(2),
            " [created] Use 45 in " + ids.get(2),
            " [created] Fit. ");
  }

  @Test
  void unreadChangeOfOneHalfOfASplitIsListedOnce() throws Exception {
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'chapter','label':'Seawater','children':[{'type':'section','label':'A'},{'type':'section','label':'B'}]}");
    peer.sendPost("/changes/read", "{'reader':'Ada'}").getJson();
    submitEdit(
        "Kari",
        "{'op':'split','node':'%s','at':'%s','label':'Coolers'}".formatted(ids.get(0), ids.get(2)));
    submitEdit("Ben", "{'op':'relabel','node':'%s','label':'Raw water'}".formatted(ids.get(0)));

    JsonNode items = peer.sendGet("/changes?reader=Ada").getJson().get("items");
    assertThat(items.findValuesAsText("kind")).containsExactly("renamed", "split");
    assertThat(items.findValues("authors"))
        .flatMap(PeerFixture::listStrings)
        .containsExactly("Ben", "Kari");
  }

  @Test
  void revertPreviewCountsOnlyTheNodesThatChange() throws Exception {
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'procedure','children':[{'type':'step','text':'45 Nm'},{'type':'step','text':'Use 45'}]}");
    JsonNode edit =
        peer.sendPost("/replacements", "{'find':'45','replace':'90'}").getJson().get("edit");
    String request = "{'edits':[" + edit + "]}";
    submitEdit("Ben", SPLICE.formatted(ids.get(1), 0, "77"));
    assertThat(peer.sendPost("/reverts/preview", request).getJson().get("nodeCount").asInt())
        .isOne();

    peer.sendPost("/reverts", request).getJson();
    assertThat(peer.sendPost("/reverts/preview", request).getJson().get("nodeCount").asInt())
        .isZero();
  }

  @Test
  void moveToTheEndOfADeletedChapterIsNotDescribedAsFirst() throws Exception {
    String chapter =
        peer.insertNode("root", "{'type':'chapter','children':[{'type':'section'}]}").getFirst();
    String node = peer.insertNode("root", "{'type':'section'}").getFirst();
    peer.applyEdit("{'op':'delete','node':'%s'}", chapter);
    peer.applyEdit("{'op':'move','node':'%s','parent':'%s'}", node, chapter);
    String entry = peer.sendGet("/conflicts").getJson().at("/items/0/sides/0/entry").asText();

    assertThat(peer.sendGet("/edits/" + entry + "/origin?node=" + node).getJson().has("after"))
        .isFalse();
  }

  /** Reads one item in each page, so that each item's cursor is used. */
  private List<String> readHistory(String node) throws Exception {
    List<String> lines = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          peer.sendGet("/nodes/" + node + "/history?limit=1&cursor=" + cursor).getJson();
      JsonNode item = page.at("/items/0");
      lines.add(
          item.get("author").asText()
              + " "
              + listStrings(item.get("changes"))
              + item.path("textSource").asText()
              + " "
              + item.get("text").asText()
              + (item.has("otherNode") ? " in " + item.get("otherNode").asText() : ""));
      cursor = page.get("next").textValue();
    }
    return lines;
  }

  private String splitText(String node, int offset) throws Exception {
    return submitEdit("Kari", "{'op':'splitText','node':'%s','offset':%d}".formatted(node, offset))
        .at("/created/0")
        .asText();
  }

  private JsonNode submitEdit(String author, String operation) throws Exception {
    return peer.sendPost("/edits", "{'author':'%s','operations':[%s]}".formatted(author, operation))
        .getJson();
  }
}
