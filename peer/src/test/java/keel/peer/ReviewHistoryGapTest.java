package keel.peer;

import static keel.peer.StoppedArchive.destroyArchiveFile;
import static keel.peer.StoppedArchive.listArchiveFiles;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.peer.past.StateReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Change lists and reverts on a peer that has permanently lost one archive file. */
class ReviewHistoryGapTest {
  @TempDir Path directory;
  private PeerFixture peer;
  private String affectedNode;
  private String unaffectedNode;
  private String affectedParagraph;
  private String editBeforeGap;
  private String affectedEdit;
  private String unaffectedEdit;

  @BeforeEach
  void createGap() throws Exception {
    Path data = directory.resolve("data");
    peer = PeerFixture.createManual(data);
    affectedNode = peer.insertNode("root", "{'type':'chapter','label':'Hull'}").getFirst();
    unaffectedNode = peer.insertNode("root", "{'type':'chapter','label':'Deck'}").getFirst();
    affectedParagraph = peer.insertNode("root", "{'type':'para','text':'50 Nm'}").getFirst();
    editBeforeGap = setAttribute("Ada", affectedNode, "status");
    peer.sendPost("/changes/read", "{'reader':'Ada'}").getJson();
    stopAndArchiveLog(data);
    List<Path> keptFiles = listArchiveFiles(data);
    peer = PeerFixture.startPeer(data, null);
    setAttribute("Ben", affectedNode, "role");
    peer.applyEdit(
        "{'op':'text','node':'%s','offset':0,'delete':2,'insert':'65'}", affectedParagraph);
    peer.sendPost("/changes/read", "{'reader':'Cy'}").getJson();
    stopAndArchiveLog(data);
    List<Path> lostFiles =
        listArchiveFiles(data).stream().filter(file -> !keptFiles.contains(file)).toList();
    peer = PeerFixture.startPeer(data, null);
    affectedEdit = setAttribute("Dee", affectedNode, "role");
    unaffectedEdit = setAttribute("Ben", unaffectedNode, "role");
    stopAndArchiveLog(data);
    for (Path file : lostFiles) {
      destroyArchiveFile(file);
    }
    Files.createFile(data.resolve("repair-requested"));
    peer = PeerFixture.startPeer(data, null);
    assertThat(peer.getStatus().get("hasHistory").asBoolean()).isFalse();
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void listsTheStoredEditsAndReportsTheGapUntilItIsMarkedAsRead() throws Exception {
    JsonNode listing = peer.sendGet("/changes?reader=Ada").getJson();
    assertThat(listing.get("complete").asBoolean()).isFalse();
    assertThat(listing.findValuesAsText("kind")).containsExactly("unknown", "attribute");
    assertThat(peer.sendGet("/changes?reader=Cy").getJson().get("complete").asBoolean()).isTrue();

    peer.sendPost("/changes/read", "{'reader':'Ada','readToken':" + listing.get("readToken") + "}")
        .getJson();
    setAttribute("Ben", unaffectedNode, "status");
    listing = peer.sendGet("/changes?reader=Ada").getJson();
    assertThat(listing.get("complete").asBoolean()).isTrue();
    assertThat(listing.findValuesAsText("attribute")).containsExactly("status");
  }

  @Test
  void revertsEditsBeforeTheGapAndEditsOfUnaffectedNodes() throws Exception {
    peer.sendPost("/edits/" + affectedEdit + "/revert", "")
        .assertError(503, "history_unavailable", "same content");
    peer.sendPost("/edits/" + unaffectedEdit + "/revert", "").getJson();
    peer.sendPost("/edits/" + editBeforeGap + "/revert", "").getJson();
    assertThat(peer.getNode(unaffectedNode).path("attributes")).isEmpty();
    assertThat(peer.getNode(affectedNode).get("attributes")).hasToString("{\"role\":\"Dee\"}");
  }

  @Test
  void gapHidesOnlyTheVersionsOfTheNodesThatItAffects() throws Exception {
    JsonNode history = peer.sendGet("/nodes/" + unaffectedNode + "/history").getJson();
    assertThat(history.get("complete").asBoolean()).isTrue();
    assertThat(history.get("items")).hasSize(2);
    assertThat(
            peer.sendGet("/nodes/" + affectedNode + "/history")
                .getJson()
                .get("complete")
                .asBoolean())
        .isFalse();

    peer.sendPost(
            "/nodes/" + unaffectedNode + "/revert", "{'edit':" + history.at("/items/1/edit") + "}")
        .getJson();
    assertThat(peer.getNode(unaffectedNode).path("attributes")).isEmpty();
  }

  @Test
  void affectedNodeListsItsVersionsBeforeTheGap() throws Exception {
    String path = "/nodes/" + affectedNode + "/history";
    JsonNode first = peer.sendGet(path + "?limit=1").getJson();
    JsonNode second = peer.sendGet(path + "?cursor=" + first.get("next").asText()).getJson();

    assertThat(first.get("complete").asBoolean()).isFalse();
    assertThat(first.at("/items/0/edit").asText()).isEqualTo(editBeforeGap);
    assertThat(first.at("/items/0/attributes")).hasToString("{\"status\":\"Ada\"}");
    assertThat(second.get("complete").asBoolean()).isFalse();
    assertThat(second.get("items")).hasSize(1);
    assertThat(second.at("/items/0/label").asText()).isEqualTo("Hull");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newNodeIsIncompleteOnEveryPageAfterAJoinWithAnAffectedOne(boolean isTarget)
      throws Exception {
    String node = peer.insertNode("root", "{'type':'para','text':'Torque to '}").getFirst();
    String edit = setAttribute("Ada", node, "status");
    setAttribute("Ben", node, "status");
    String path = "/nodes/" + node + "/history";
    assertThat(peer.sendGet(path).getJson().get("complete").asBoolean()).isTrue();
    String target = isTarget ? node : affectedParagraph;
    String joined = isTarget ? affectedParagraph : node;
    peer.applyEdit("{'op':'move','node':'%s','parent':'root','after':'%s'}", joined, target);

    peer.applyEdit("{'op':'joinText','node':'%s','target':'%s'}", joined, target);

    JsonNode first = peer.sendGet(path + "?limit=1").getJson();
    JsonNode second = peer.sendGet(path + "?cursor=" + first.get("next").asText()).getJson();
    assertThat(first.get("complete").asBoolean()).isFalse();
    assertThat(second.get("complete").asBoolean()).isFalse();
    assertThat(second.findValuesAsText("text")).isNotEmpty().containsOnly("Torque to ");
    peer.sendPost("/nodes/" + node + "/revert", "{'edit':'" + edit + "'}")
        .assertError(503, "history_unavailable", node);
  }

  @Test
  void filterIsPreviewedAsIncompleteAndNotReverted() throws Exception {
    JsonNode preview = peer.sendPost("/reverts/preview", "{'by':'Ben'}").getJson();
    assertThat(preview.get("complete").asBoolean()).isFalse();
    assertThat(PeerFixture.listStrings(preview.get("edits"))).containsExactly(unaffectedEdit);
    peer.sendPost("/reverts", "{'by':'Ben'}").assertError(503, "history_unavailable", "filter");
  }

  @Test
  void releaseSurvivesLaterReleasesAndABackup() throws Exception {
    String expected = peer.getExport("manual");
    for (int index = 0; index < 22; index++) {
      peer.sendPost("/releases", "{'name':'R" + index + "'}").getJson();
      assertThat(peer.sendGet("/export?release=R" + index).status()).isEqualTo(200);
      setAttribute("Ada", affectedNode, "issue" + index);
    }
    stopAndArchiveLog(directory.resolve("data"));
    Manuals.copyManual(directory.resolve("data"), directory.resolve("backup"));
    peer = PeerFixture.startPeer(directory.resolve("backup"), null);
    assertThat(peer.sendGet("/export?release=R0").body()).isEqualTo(expected);
  }

  @Test
  void releaseSurvivesTheRestoreOfABackupWithADamagedPicture() throws Exception {
    Path data = directory.resolve("data");
    Path backup = directory.resolve("backup");
    peer.sendPost("/releases", "{'name':'R'}").getJson();
    String expected = peer.getExport("manual");
    assertThat(peer.sendGet("/export?release=R").body()).isEqualTo(expected);
    setAttribute("Ada", affectedNode, "issue");
    stopAndArchiveLog(data);
    Manuals.copyManual(data, backup);
    Path blobDirectory = Files.createDirectories(backup.resolve("blobs"));
    Files.write(blobDirectory.resolve("a".repeat(64)), new byte[100]);

    Manuals.restoreManual(backup, directory.resolve("restored"));

    peer = PeerFixture.startPeer(directory.resolve("restored"), null);
    assertThat(peer.sendGet("/export?release=R").body()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {".live", ".state"})
  void releaseWithAFlippedBitIsReportedCopiedAndCorrected(String suffix) throws Exception {
    Path backup = directory.resolve("backup");
    String expected = issueDamagedRelease(suffix, 0b1);

    Manuals.copyManual(directory.resolve("data"), backup);

    assertThat(StateReader.createReadOnly(backup).verifyReleases())
        .singleElement()
        .asString()
        .contains(suffix);
    peer = PeerFixture.startPeer(backup, null);
    assertThat(peer.sendGet("/export?release=R").body()).isEqualTo(expected);
    waitForRepairNote("is corrected");
    assertThat(StateReader.createReadOnly(backup).verifyReleases()).isEmpty();
  }

  @Test
  void releaseWithADestroyedTableIsNotedAndUnavailable() throws Exception {
    issueDamagedRelease(".live", 0b11);

    peer = PeerFixture.startPeer(directory.resolve("data"), null);

    assertThat(peer.sendGet("/export?release=R").status()).isEqualTo(503);
    assertThat(peer.sendGet("/releases").getJson().findValuesAsText("isAvailable"))
        .containsExactly("false");
    waitForRepairNote("its files from a backup");
  }

  /**
   * Stops the peer, flips the bits of {@code mask} in the release's files, and returns its export.
   */
  private String issueDamagedRelease(String suffix, int mask) throws Exception {
    Path data = directory.resolve("data");
    peer.sendPost("/releases", "{'name':'R'}").getJson();
    String export = peer.getExport("manual");
    setAttribute("Ada", affectedNode, "issue");
    stopAndArchiveLog(data);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(data.resolve("states"), "*" + suffix)) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[20] ^= (byte) mask;
        Files.write(file, bytes);
      }
    }
    return export;
  }

  @Test
  void authorFilterListsAConflictWhoseEditsAreMissing() throws Exception {
    Path data = directory.resolve("data");
    try (PeerFixture laptop =
        PeerFixture.startPeer(directory.resolve("laptop"), peer.getInvitation())) {
      laptop.setOnline(false);
      laptop.applyEdit("{'op':'relabel','node':'%s','label':'Bow'}", unaffectedNode);
      peer.applyEdit("{'op':'relabel','node':'%s','label':'Stern'}", unaffectedNode);
      laptop.setOnline(true);
      laptop.waitUntilIdentical(peer);
    }
    stopAndArchiveLog(data);
    for (Path file : listArchiveFiles(data)) {
      destroyArchiveFile(file);
    }
    Files.createFile(data.resolve("repair-requested"));
    peer = PeerFixture.startPeer(data, null);
    JsonNode page = peer.sendGet("/conflicts?by=Ada").getJson();
    assertThat(page.get("items")).hasSize(1);
    assertThat(page.get("complete").asBoolean()).isFalse();
  }

  /** Sets the attribute {@code name} to {@code author}, and returns the id of the edit. */
  private String setAttribute(String author, String node, String name) throws Exception {
    String body =
        "{'author':'%s','operations':[{'op':'setAttribute','node':'%s','name':'%s','value':'%s'}]}"
            .formatted(author, node, name, author);
    return peer.sendPost("/edits", body).getJson().get("edit").asText();
  }

  private void stopAndArchiveLog(Path data) {
    peer.close();
    StoppedArchive.archiveLog(data);
  }

  private void waitForRepairNote(String text) throws Exception {
    PeerFixture.waitUntil(
        "a repair note", () -> peer.getStatus().get("repairs").toString().contains(text));
  }
}
