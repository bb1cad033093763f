package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A joined paragraph is a deleted node, but no reply shows its text twice or calls it missing. */
class JoinedTextApiTest {
  @TempDir Path directory;
  private PeerFixture peer;
  private String chapter;
  private String host;
  private String joined;

  @BeforeEach
  void joinParagraphs() throws Exception {
    peer = PeerFixture.createManual(directory.resolve("first"));
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'chapter','label':'Hull','children':[{'type':'para','text':'Open the sea'},"
                + "{'type':'para','text':'cock slowly'}]}");
    chapter = ids.get(0);
    host = ids.get(1);
    joined = ids.get(2);
    peer.applyEdit("{'op':'joinText','node':'%s','target':'%s'}", joined, host);
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void exportsPageAndSearchHaveTheTextOnce() throws Exception {
    for (String path :
        List.of(
            "/export?format=jsonl",
            "/export?scope=all",
            "/export?format=xml",
            "/export?format=html",
            "/pages/" + joined)) {
      assertShownOnce(path);
    }
    assertThat(peer.sendGet("/search?q=seacock").getJson().get("items"))
        .extracting(item -> item.get("id").asText())
        .containsExactly(host);
    assertThat(peer.getNode(joined).get("joinedTo").asText()).isEqualTo(host);
    assertThat(peer.sendGet("/memory").getJson().get("items")).isEmpty();
  }

  @Test
  void deletedChapterHasTheTextOnce() throws Exception {
    peer.applyEdit("{'op':'delete','node':'%s'}", chapter);
    assertShownOnce("/pages/" + chapter + "?focus=" + joined);
    assertShownOnce("/export?scope=all");
    assertShownOnce("/memory?q=seacock");
  }

  @Test
  void retainedChapterDoesNotMissTheJoinedParagraph() throws Exception {
    try (PeerFixture other =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      peer.waitUntilIdentical(other);
      other.setOnline(false);
      other.applyEdit("{'op':'move','node':'%s','parent':'%s'}", host, chapter);
      peer.applyEdit("{'op':'delete','node':'%s'}", chapter);
      other.setOnline(true);
      peer.waitUntilIdentical(other);
    }
    assertThat(peer.getNode(chapter).get("state").asText()).isEqualTo("retained");
    assertThat(peer.getNode(chapter).get("missing")).isEmpty();
    assertShownOnce("/pages/" + chapter);
    assertThat(peer.exportDocument("xml")).doesNotContain("missing here");
  }

  private void assertShownOnce(String path) throws Exception {
    assertThat(peer.sendGet(path).body())
        .as(path)
        .contains("Open the seacock slowly")
        .containsOnlyOnce("slowly");
  }
}
