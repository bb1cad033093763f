package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A page follows the definition of a DITA key that takes precedence at present. */
class KeyIndexApiTest {
  @Test
  void pageShowsTheDefinitionThatAMoveHasPutFirst(@TempDir Path directory) throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String map =
          peer.insertNode("root", "{'type':'map','attributes':{'keel-vocabulary':'dita'}}")
              .getFirst();
      insertDefinition(peer, map, "50 Nm");
      String second = insertDefinition(peer, map, "80 Nm");
      String section =
          peer.insertNode(
                  map,
                  "{'type':'topic','label':'Pump','children':[{'type':'ph','attributes':{'keyref':'torque'}}]}")
              .getFirst();
      assertThat(readIndexedPage(peer, section)).contains("50 Nm").doesNotContain("80 Nm");

      peer.applyEdit("{'op':'move','node':'%s','parent':'%s','after':null}", second, map);

      assertThat(readIndexedPage(peer, section)).contains("80 Nm").doesNotContain("50 Nm");
    }
  }

  @Test
  void sectionViewHasTheCurrentDefinition(@TempDir Path directory) throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String map =
          peer.insertNode("root", "{'type':'map','attributes':{'keel-vocabulary':'dita'}}")
              .getFirst();
      insertDefinition(peer, map, "50 Nm");
      String second = insertDefinition(peer, map, "80 Nm");
      String path =
          "/sections/"
              + peer.insertNode(
                      map,
                      "{'type':'topic','label':'Pump','children':[{'type':'ph','attributes':{'keyref':'torque'}}]}")
                  .getFirst();
      assertThat(peer.sendGet(path).body()).contains("50 Nm");

      peer.applyEdit("{'op':'move','node':'%s','parent':'%s','after':null}", second, map);

      assertThat(peer.sendGet(path).body()).contains("80 Nm").doesNotContain("50 Nm");
    }
  }

  private static String insertDefinition(PeerFixture peer, String map, String value)
      throws Exception {
    return peer.insertNode(
            map,
            "{'type':'keydef','attributes':{'keys':'torque'},'children':[{'type':'topicmeta','children':[{'type':'linktext','text':'%s'}]}]}"
                .formatted(value))
        .getFirst();
  }

  private static String readIndexedPage(PeerFixture peer, String section) throws Exception {
    String path = "/pages/" + section;
    PeerFixture.waitUntil("a current index", () -> !peer.sendGet(path).getJson().has("isIndexing"));
    return peer.sendGet(path).getJson().get("presentations").toString();
  }
}
