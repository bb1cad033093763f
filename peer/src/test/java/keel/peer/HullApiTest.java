package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HullApiTest {
  @TempDir Path directory;
  private PeerFixture peer;
  private String chapter;
  private String step;
  private String section;

  @BeforeEach
  void createManual() throws Exception {
    peer = PeerFixture.createManual(directory.resolve("first"));
    List<String> ids =
        peer.insertNode(
            "root",
            """
            {'type':'chapter','label':'Pumps','children':[
              {'type':'procedure','children':[
                {'type':'step','text':'Open the tank.','children':[{'type':'warning','text':'Fumes in the tank.'}]},
                {'type':'step','text':'Weld the tank.'}]},
              {'type':'section','label':'Thruster','children':[{'type':'para','text':'Grease the tank.'}]}]}""");
    chapter = ids.get(0);
    step = ids.get(2);
    section = ids.get(5);
    addHull(peer, "H1");
    addHull(peer, "H2");
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void sectionsAndSearchShowOneHullOfAnyState() throws Exception {
    markNode(peer, step, "'H1'");
    markNode(peer, section, "'H1'");
    peer.sendPost("/releases", "{'name':'A'}").getJson();
    markNode(peer, step, "");
    peer.sendPost("/hulls", "{'name':'H1','remove':true}").getJson();

    assertThat(searchManual("&hull=H2&release=A"))
        .containsExactly("Fumes in the tank.", "Weld the tank.");
    assertThat(searchManual("&hull=H1&release=A")).hasSize(4);
    assertThat(searchManual("&hull=H2"))
        .containsExactly("Open the tank.", "Fumes in the tank.", "Weld the tank.");
    assertThat(peer.sendGet("/sections/" + chapter + "?hull=H2&release=A").getJson().toString())
        .contains("For hull H2 only. A, issued", "[Not for hull H2]", "Fumes", "Weld")
        .doesNotContain("Open the tank", "Thruster");
    assertThat(readSection(section, "?hull=H2&release=A"))
        .contains("[Not for hull H2]")
        .doesNotContain("Grease");
    assertThat(peer.sendGet("/hulls?release=A").getJson().get("items")).hasSize(2);
    assertThat(peer.sendGet("/hulls").getJson().get("items")).hasSize(1);
  }

  @Test
  void newlyExcludedSectionHasAChangeBar() throws Exception {
    peer.sendPost("/releases", "{'name':'A'}").getJson();
    markNode(peer, section, "'H1'");

    assertThat(peer.sendGet("/export?format=html&hull=H2&sinceRelease=A").body())
        .contains("<div class=\"other changed\"><p class=\"excluded\">[Not for hull H2]");
  }

  @Test
  void unknownHullOrExcludedRootIsRefused() throws Exception {
    markNode(peer, section, "'H1'");

    for (PeerFixture.Reply reply :
        List.of(
            peer.sendGet("/export?format=site&hull=H9"),
            peer.sendGet("/export?hull="),
            peer.sendGet("/export?hull=H2&scope=all"),
            peer.sendGet("/export?format=xml&hull=H2&node=" + section),
            peer.sendGet("/search?q=tank&hull=H9"),
            peer.sendGet("/sections/root?hull=H9"),
            peer.sendPost("/hulls", "{'name':'<b>'}"),
            peer.sendPost("/nodes/" + step + "/hulls", "{'hulls':['H9']}"))) {
      assertThat(reply.status()).as(reply.body()).isEqualTo(400);
      assertThat(reply.body()).contains("hull");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'H2'", ""})
  void concurrentHullsAreAllListedAndADisputedMarkingExcludesNothing(String otherHulls)
      throws Exception {
    markNode(peer, step, "'H1','H2'");
    try (PeerFixture other =
        PeerFixture.startPeer(directory.resolve("second"), peer.getInvitation())) {
      peer.waitUntilIdentical(other);
      peer.setOnline(false);
      addHull(peer, "H3");
      addHull(other, "H3");
      addHull(other, "H4");
      markNode(peer, step, "'H1'");
      markNode(other, step, otherHulls);
      peer.setOnline(true);
      peer.waitUntilIdentical(other);

      assertThat(PeerFixture.listStrings(peer.sendGet("/hulls").getJson().get("items")))
          .containsExactly("H1", "H2", "H3", "H4");
      assertThat(peer.sendGet("/conflicts").getJson().get("items")).hasSize(1);
      for (String hull : List.of("H1", "H2")) {
        assertThat(readSection(chapter, "?hull=" + hull)).contains("Open the tank.", "CONFLICT");
      }
    }
  }

  private static void addHull(PeerFixture target, String name) throws Exception {
    target.sendPost("/hulls", "{'name':'" + name + "'}").getJson();
  }

  private static void markNode(PeerFixture target, String node, String hulls) throws Exception {
    target.sendPost("/nodes/" + node + "/hulls", "{'hulls':[" + hulls + "]}").getJson();
  }

  private String readSection(String node, String query) throws Exception {
    return peer.sendGet("/sections/" + node + query).getJson().get("html").asText();
  }

  private List<String> searchManual(String parameters) throws Exception {
    return peer.sendGet("/search?q=tank" + parameters).getJson().findValuesAsText("excerpt");
  }
}
