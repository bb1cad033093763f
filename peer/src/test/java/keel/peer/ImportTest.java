package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.core.DocumentView;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.formats.StagedImport;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PictureImporter;
import keel.peer.api.edit.ImportTarget;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportTest {
  @TempDir Path directory;

  @Test
  void importsInOrderAfterASiblingOrChangesNothing() {
    Path data = directory.resolve("data");
    Manuals.createManual(data, new ImportedManual(NodeContent.of("book", "Manual", "")));
    Manuals.importSubtrees(data, "Ada", new ImportTarget("root", null), createChapters("A", "D"));
    DocumentView before = new DataDirectory(data).openReadOnly().document();
    String first = before.getChildren(before.getRootId()).getFirst().toString();
    Manuals.importSubtrees(data, "Ada", new ImportTarget("root", first), createChapters("B", "C"));
    assertThatThrownBy(
            () ->
                Manuals.importSubtrees(
                    data, "Ada", new ImportTarget(first, first), createChapters("X", "Y")))
        .hasMessageContaining("is not a visible child");

    DocumentView after = new DataDirectory(data).openReadOnly().document();
    assertThat(after.getNodeCount()).isEqualTo(5);
    assertThat(after.getChildren(after.getRootId()))
        .extracting(id -> after.getNode(id).label())
        .containsExactly("A", "B", "C", "D");
  }

  @Test
  void newManualRefusesThePicturesOfAFailedImport() throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    ImportedManual picture =
        PictureImporter.importPicture(Files.writeString(directory.resolve("a.svg"), "<svg/>"));
    Manuals.storePictures(data, picture);

    assertThatThrownBy(
            () -> Manuals.createManual(data, new ImportedManual(NodeContent.of("book", "", ""))))
        .hasMessageContaining("pictures of another import");
    assertThat(Manuals.createManual(data, picture)).isOne();
  }

  @Test
  void failureAtALaterPictureLeavesNoEarlierOne() throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    ImportedManual manual =
        PictureImporter.importPicture(Files.writeString(directory.resolve("a.svg"), "<svg/>"));
    Path second = Files.writeString(directory.resolve("b.svg"), "<svg id='b'/>");
    manual.pictures().addFile(second);
    Files.writeString(second, "<svg id='c'/>");

    assertThatThrownBy(() -> Manuals.storePictures(data, manual))
        .hasMessageContaining("changed during the import");
    assertThat(data.resolve(BlobStore.DIRECTORY_NAME)).isEmptyDirectory();
  }

  @Test
  void stagedFileKeepsEverySubtree() throws IOException {
    List<Mark> marks = List.of(new Mark(0, 2, "emphasis", Map.of("role", "bold")));
    List<NodeContent> subtrees =
        List.of(
            new NodeContent(
                "part", "P", "text", Map.of("id", "p"), marks, createChapters("A", "B")),
            NodeContent.of("para", "", "last"));
    Path file = StagedImport.createFile(directory);
    StagedImport.writeSubtrees(file, subtrees);
    assertThat(file.getFileName().toString()).matches(StagedImport.FILE_NAME);
    assertThat(StagedImport.readSubtrees(file)).isEqualTo(subtrees);
  }

  @Test
  void runningPeerImportsAStagedFileAsOneDurableEdit() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String first = peer.insertNode("root", "{'type':'chapter','label':'A'}").getFirst();
      peer.insertNode("root", "{'type':'chapter','label':'D'}");
      JsonNode reply = postImport(peer, stageChapters() + "&parent=root&after=" + first).getJson();
      assertThat(reply.get("createdCount").asInt()).isEqualTo(2);
      peer.sendGet("/edits/" + reply.get("edit").asText()).getJson();
    }
    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      assertThat(peer.getExport("manual").lines().skip(1))
          .extracting(line -> PeerFixture.parseJson(line).get("label").asText())
          .containsExactly("A", "B", "C", "D");
    }
  }

  @Test
  void refusedImportRequestChangesNothing() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String before = peer.getExport("all");
      String staged = stageChapters();
      String content = Files.readString(directory.resolve(staged));
      Files.writeString(directory.resolve("import-1.jsonl"), content + "{\"key\":");
      Files.writeString(directory.resolve("import-2.jsonl"), content.replace("import-1", "other"));

      postImport(peer, "../" + staged).assertError(400, "bad_request", "import-NUMBER.jsonl");
      postImport(peer, "import-0.jsonl").assertError(400, "bad_request", "has no file");
      postImport(peer, "import-1.jsonl").assertError(400, "bad_request", "import-1.jsonl:4");
      postImport(peer, "import-2.jsonl").assertError(400, "bad_request", "keel-staged-import-1");
      postImport(peer, staged + "&parent=a-1").assertError(404, "unknown_node", "a-1");
      assertThat(peer.getExport("all")).isEqualTo(before);
    }
  }

  private String stageChapters() throws IOException {
    Path file = StagedImport.createFile(directory);
    StagedImport.writeSubtrees(file, createChapters("B", "C"));
    return file.getFileName().toString();
  }

  private static PeerFixture.Reply postImport(PeerFixture peer, String query) throws Exception {
    return peer.sendRequest(
        peer.createRequest("/import?file=" + query).POST(BodyPublishers.noBody()));
  }

  private static List<NodeContent> createChapters(String first, String second) {
    return List.of(NodeContent.of("chapter", first, ""), NodeContent.of("chapter", second, ""));
  }
}
