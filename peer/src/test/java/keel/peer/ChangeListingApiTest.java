package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Comparisons, unread changes and reverts, in subtrees and in pages. */
class ChangeListingApiTest {
  private static final String CHAPTER =
      "{'type':'chapter','label':'%s','children':[{'type':'para','text':'50 Nm. Wait.'},{'type':'para','text':'Vent.'},{'type':'para','text':'Drain.'}]}";

  @TempDir Path directory;
  private PeerFixture peer;
  private List<String> fuel;
  private List<String> hull;
  private List<String> deck;

  @BeforeEach
  void startPeer() throws Exception {
    peer = PeerFixture.createManual(directory);
    fuel = peer.insertNode("root", CHAPTER.formatted("Fuel"));
    hull = peer.insertNode("root", CHAPTER.formatted("Hull"));
    deck = peer.insertNode("root", CHAPTER.formatted("Deck"));
    peer.sendPost("/releases", "{'name':'A'}").getJson();
    peer.sendPost("/changes/read", "{'reader':'Ben'}").getJson();
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void subtreeRevertReturnsWhatWasMovedOrSplitOut() throws Exception {
    String expected = peer.getExport("manual");
    changeTorque(fuel);
    moveNode(fuel.get(1), hull.get(0));
    submitEdit("{'op':'split','node':'%s','at':'%s'}".formatted(fuel.get(0), fuel.get(3)));
    assertThat(listValues("/edits?by=Ada&node=" + fuel.get(0), "kind"))
        .containsExactly("split", "moved");
    assertThat(listValues("/changes?reader=Ben&node=" + fuel.get(0), "kind"))
        .contains("split", "moved");
    revertSubtree(fuel.get(0));
    assertThat(peer.getExport("manual")).isEqualTo(expected);
  }

  @Test
  void subtreeRevertKeepsAnEditThatPrecededAMoveIntoIt() throws Exception {
    changeTorque(hull);
    String expected = peer.getExport("manual");
    moveNode(hull.get(0), fuel.get(0));
    submitEdit("{'op':'delete','node':'%s'}".formatted(hull.get(2)));
    revertSubtree(fuel.get(0));
    assertThat(peer.getExport("manual")).isEqualTo(expected);
  }

  @Test
  void nodeRevertGivesAnUndonePartTheRequestedVersion() throws Exception {
    JsonNode split = submitEdit("{'op':'splitText','node':'%s','offset':7}".formatted(fuel.get(1)));
    String part = split.at("/created/0").asText();
    submitEdit("{'op':'text','node':'%s','offset':4,'insert':' long'}".formatted(part));
    submitEdit("{'op':'undo','edit':%s}".formatted(split.get("edit")));
    peer.sendPost("/nodes/" + part + "/revert", "{'edit':%s}".formatted(split.get("edit")))
        .getJson();
    assertThat(peer.getNode(part).get("text").asText()).isEqualTo("Wait.");
  }

  @Test
  void locationRevertRestoresANodeOfADeletedSection() throws Exception {
    submitEdit("{'op':'delete','node':'%s'}".formatted(fuel.get(0)));
    String path = "/nodes/" + fuel.get(1);
    peer.sendPost(
            path + "/revert",
            "{'edit':'%s','fields':['location']}"
                .formatted(listValues(path + "/history", "edit").getLast()))
        .getJson();
    assertThat(peer.getNode(fuel.get(1)).get("state").asText()).isEqualTo("live");
  }

  @Test
  void pagesSkipNothingAfterAMove() throws Exception {
    for (List<String> chapter : List.of(fuel, hull, deck)) {
      changeTorque(chapter);
    }
    List<String> nextPaths = new ArrayList<>();
    for (String path : List.of("/comparison?sinceRelease=A", "/changes?reader=Ben")) {
      nextPaths.add(path + "&cursor=" + listValues(path + "&limit=1", "next").getFirst());
    }
    moveNode(hull.get(0), "root");
    moveNode(fuel.get(0), "root");
    peer.sendGet("/changes?reader=Cy").getJson();
    for (String path : nextPaths) {
      assertThat(listValues(path, "node")).containsExactly(hull.get(1), deck.get(1));
    }
    restartPeer();
    peer.sendGet(nextPaths.getFirst()).assertError(409, "stale_cursor", "first page");
    assertThat(listValues(nextPaths.getLast(), "node")).contains(hull.get(1), deck.get(1));
  }

  @Test
  void pagesOfAComparisonListASplitOnce() throws Exception {
    submitEdit("{'op':'splitText','node':'%s','offset':7}".formatted(fuel.get(1)));
    List<String> kinds = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = peer.sendGet("/comparison?sinceRelease=A&limit=1&cursor=" + cursor).getJson();
      kinds.addAll(page.findValuesAsText("kind"));
      cursor = page.get("next").textValue();
    }
    assertThat(kinds).containsExactly("split");
  }

  @Test
  void deletionsRespectTheLimitOfAComparison() throws Exception {
    for (String id : fuel.subList(1, 4)) {
      submitEdit("{'op':'delete','node':'%s'}".formatted(id));
    }
    String path = "/comparison?sinceRelease=A&limit=2";
    assertThat(listValues(path, "node")).isEqualTo(fuel.subList(1, 3));
    assertThat(listValues(path + "&cursor=" + listValues(path, "next").getFirst(), "node"))
        .containsExactly(fuel.get(3));
  }

  @Test
  void comparisonNamesARootWhoseAncestorWasDeletedOrInserted() throws Exception {
    submitEdit("{'op':'delete','node':'%s'}".formatted(fuel.get(0)));
    String inserted = peer.insertNode("root", CHAPTER.formatted("Mast")).get(1);
    assertThat(listValues("/comparison?sinceRelease=A&node=" + fuel.get(1), "kind"))
        .containsExactly("deleted");
    assertThat(listValues("/comparison?sinceRelease=A&node=" + inserted, "kind"))
        .containsExactly("inserted");
  }

  @Test
  void nodeThatWasMovedAwayAndBackIsNotListedAsMoved() throws Exception {
    moveNode(fuel.get(1), fuel.get(0));
    submitEdit(
        "{'op':'move','node':'%s','parent':'%s','after':null}".formatted(fuel.get(1), fuel.get(0)));
    changeTorque(fuel);
    assertThat(listValues("/comparison?sinceRelease=A", "kind")).containsExactly("text");
  }

  @Test
  void paragraphThatLostAPartHasAChangeBar() throws Exception {
    moveNode(
        submitEdit("{'op':'splitText','node':'%s','offset':7}".formatted(fuel.get(1)))
            .at("/created/0")
            .asText(),
        hull.get(0));
    assertThat(listValues("/sections/" + fuel.get(0) + "?sinceRelease=A", "html").getFirst())
        .containsPattern("class=\"\\w+ changed");
  }

  @Test
  void deletionInANewParentIsUnread() throws Exception {
    String section = peer.insertNode(fuel.get(0), "{'type':'section'}").getFirst();
    moveNode(fuel.get(1), section);
    submitEdit("{'op':'delete','node':'%s'}".formatted(section));
    assertThat(listValues("/changes?reader=Ben", "node")).containsExactly(fuel.get(1));
    assertThat(listValues("/changes?reader=Ben", "kind")).containsExactly("deleted");
  }

  @Test
  void listingOfAParagraphHasItsChangeAndMarksNoOtherAsRead() throws Exception {
    changeTorque(fuel);
    changeTorque(hull);
    JsonNode page = peer.sendGet("/changes?reader=Ben&node=" + fuel.get(1)).getJson();
    assertThat(page.findValuesAsText("node")).containsExactly(fuel.get(1));
    peer.sendPost(
            "/changes/read", "{'reader':'Ben','readToken':%s}".formatted(page.get("readToken")))
        .assertError(400, "bad_request", "outside its node");
  }

  @Test
  void deletionNamesOnlyItsOwnAuthor() throws Exception {
    changeTorque(fuel);
    peer.sendPost(
            "/edits",
            "{'author':'Cy','operations':[{'op':'delete','node':'%s'}]}".formatted(fuel.get(1)))
        .getJson();
    assertThat(
            PeerFixture.listStrings(
                peer.sendGet("/changes?reader=Ben").getJson().findValue("authors")))
        .containsExactly("Cy");
  }

  @Test
  void damagedReadMarksHideNoChange() throws Exception {
    changeTorque(fuel);
    Path file = directory.resolve("read-marks");
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("Ben") + 3] ^= 0x40;
    Files.write(file, bytes);
    restartPeer();
    assertThat(listValues("/changes?reader=Ben", "node")).containsExactly(fuel.get(1));
    Files.write(file, new byte[3]);
    restartPeer();
    assertThat(listValues("/changes?reader=Ben", "kind")).isNotEmpty();
  }

  @Test
  void restoredBackupKeepsUnreadChanges(@TempDir Path backup) throws Exception {
    changeTorque(fuel);
    Manuals.copyManual(directory, backup);
    peer.close();
    peer = PeerFixture.startPeer(backup, null);
    assertThat(listValues("/changes?reader=Ben", "node")).containsExactly(fuel.get(1));
  }

  @Test
  void retainedSectionThatLosesItsLastChildIsListedAsDeleted(@TempDir Path otherDirectory)
      throws Exception {
    String moved = peer.insertNode("root", "{'type':'para','text':'Vent'}").getFirst();
    try (PeerFixture other = PeerFixture.startPeer(otherDirectory, peer.getInvitation())) {
      peer.waitUntilIdentical(other);
      other.setOnline(false);
      other.applyEdit("{'op':'delete','node':'%s'}", fuel.getFirst());
      moveNode(moved, fuel.getFirst());
      other.setOnline(true);
      peer.waitUntilIdentical(other);
    }
    String token = listValues("/changes?reader=Ben", "readToken").getFirst();
    peer.sendPost("/changes/read", "{'reader':'Ben','readToken':'%s'}".formatted(token)).getJson();
    moveNode(moved, "root");
    restartPeer();
    assertThat(listValues("/changes?reader=Ben", "kind"))
        .containsExactlyInAnyOrder("moved", "deleted");
    assertThat(listValues("/changes?reader=Ben", "node"))
        .containsExactlyInAnyOrder(moved, fuel.getFirst());
  }

  @Test
  void splitThatIsRevertedWithAnotherEditIsListed() throws Exception {
    List<String> nodes =
        peer.insertNode(
            "root",
            "{'type':'chapter','label':'Pumps','children':[{'type':'para','text':'A'},{'type':'para','text':'B'}]}");
    String split =
        peer.applyEdit("{'op':'split','node':'%s','at':'%s'}", nodes.getFirst(), nodes.getLast())
            .get("edit")
            .asText();
    String relabel =
        peer.applyEdit("{'op':'relabel','node':'%s','label':'Keel'}", hull.getFirst())
            .get("edit")
            .asText();
    peer.sendPost("/changes/read", "{'reader':'Ben'}").getJson();
    peer.sendPost("/reverts", "{'edits':['%s','%s']}".formatted(split, relabel)).getJson();
    assertThat(listValues("/changes?reader=Ben", "kind"))
        .containsExactlyInAnyOrder("renamed", "joined");
  }

  @Test
  void earlierTextOmitsAParagraphOfASectionThatWasDeleted() throws Exception {
    String host = peer.insertNode("root", "{'type':'para','text':'Open. '}").getFirst();
    String hidden = peer.insertNode(fuel.getFirst(), "{'type':'para','text':'Vent.'}").getFirst();
    String edit =
        peer.applyEdit("{'op':'delete','node':'%s'}", fuel.getFirst()).get("edit").asText();
    peer.sendPost("/changes/read", "{'reader':'Ben'}").getJson();
    peer.applyEdit("{'op':'undo','edit':'%s'}", edit);
    moveNode(hidden, "root");
    peer.applyEdit("{'op':'joinText','node':'%s','target':'%s'}", hidden, host);
    assertThat(listValues("/changes?reader=Ben", "kind")).contains("text");
  }

  private void restartPeer() throws Exception {
    peer.close();
    peer = PeerFixture.startPeer(directory, null);
  }

  private List<String> listValues(String path, String field) throws Exception {
    return peer.sendGet(path).getJson().findValuesAsText(field);
  }

  private void revertSubtree(String root) throws Exception {
    assertThat(
            peer.sendPost("/reverts", "{'by':'Ada','node':'%s'}".formatted(root))
                .getJson()
                .get("skipped"))
        .isEmpty();
  }

  private void changeTorque(List<String> chapter) throws Exception {
    submitEdit(
        "{'op':'text','node':'%s','offset':0,'delete':2,'insert':'35'}".formatted(chapter.get(1)));
  }

  private void moveNode(String node, String parent) throws Exception {
    submitEdit("{'op':'move','node':'%s','parent':'%s'}".formatted(node, parent));
  }

  private JsonNode submitEdit(String operation) throws Exception {
    return peer.sendPost("/edits", "{'author':'Ada','operations':[" + operation + "]}").getJson();
  }
}
