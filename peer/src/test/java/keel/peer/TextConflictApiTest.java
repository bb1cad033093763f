package keel.peer;

import static keel.peer.PeerFixture.listStrings;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every reader of the API gets one author's text, and a client can choose the other's. */
class TextConflictApiTest {
  private static final String HIDDEN_SIDE_REGEX =
      "(\"value\":\"|\"to 60 Nm\",\"|also written as “)to 55 Nm";
  private static final String SPLICE =
      "{'op':'text','node':'%s','offset':%d,'delete':%d,'insert':'%s'}";
  private static final String UNDO = "{'op':'undo','edit':'%s'}";

  @TempDir Path directory;

  private PeerFixture peer;
  private String node;

  @BeforeEach
  void createParagraph() throws Exception {
    peer = PeerFixture.createManual(directory.resolve("first"));
    node =
        peer.insertNode("root", "{'type':'chapter','children':[{'type':'para','text':'to 50 Nm'}]}")
            .get(1);
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void allReadersShowOneSideAndTheChoiceOfTheOtherIsUndoable() throws Exception {
    try (PeerFixture other =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      peer.waitUntilIdentical(other);
      other.setOnline(false);
      other.applyEdit(SPLICE, node, 4, 1, "5");
      peer.applyEdit(SPLICE, node, 3, 1, "6");
      other.setOnline(true);
      peer.waitUntilIdentical(other);
    }
    for (String path :
        List.of(
            "/nodes/" + node,
            "/pages/" + node,
            "/search?q=60",
            "/export?format=jsonl",
            "/export?format=xml",
            "/export?format=html")) {
      assertThat(
              peer.sendGet(path).body().replaceAll("<[^>]*>", "").replaceAll(HIDDEN_SIDE_REGEX, ""))
          .as(path)
          .contains("to 60")
          .doesNotContain("to 65", "to 55");
    }
    JsonNode conflict = listConflicts().get(0);
    assertThat(conflict.get("sides").findValuesAsText("value"))
        .containsExactly("to 60 Nm", "to 55 Nm");

    JsonNode choice =
        peer.applyEdit("{'op':'resolve','conflict':'%s','side':1}", conflict.get("id").asText());
    assertThat(getText()).isEqualTo("to 55 Nm");
    assertThat(listConflicts()).isEmpty();

    peer.applyEdit(UNDO, choice.get("edit").asText());
    assertThat(getText()).isEqualTo("to 60 Nm");
    assertThat(listConflicts()).containsExactly(conflict);
  }

  @Test
  void undoOfAChangedNumberReportsItsNode() throws Exception {
    JsonNode first = peer.applyEdit(SPLICE, node, 3, 2, "65");
    peer.applyEdit(SPLICE, node, 3, 1, "5");
    JsonNode undo = peer.applyEdit(UNDO, first.get("edit").asText());
    assertThat(listStrings(undo.get("skipped"))).containsExactly(node);
    assertThat(getText()).isEqualTo("to 55 Nm");
  }

  private String getText() throws Exception {
    return peer.getNode(node).get("text").asText();
  }

  private JsonNode listConflicts() throws Exception {
    return peer.sendGet("/conflicts").getJson().get("items");
  }
}
