package keel.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.log.LogMirror;
import keel.testkit.process.Json;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long table command, whose peer loses power while it writes the edit. */
class InterruptedTableCommandTest extends ProcessFixture {
  private static final String KEY = "interrupted";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryCompletesAColumnDeletionThatCanBeUndoneWhole(boolean hasMergedCells) throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    String table = insertTable(peer, hasMergedCells);
    List<String> original = listTexts(peer);
    deleteColumn(peer, table);
    List<String> expected = listTexts(peer);
    peer.kill();
    truncateLogAtKey();
    peer.restart();
    assertThat(listTexts(peer)).isEqualTo(original);
    String partialVersion = peer.createClient().getStatus().get("version").asText();

    JsonNode edits = deleteColumn(peer, table).get("edits");

    assertThat(peer.createClient().getStatus().get("version").asText())
        .isNotEqualTo(partialVersion);
    assertThat(listTexts(peer)).isEqualTo(expected);
    for (int index = edits.size() - 1; index >= 0; index--) {
      peer.createClient().postEdit(Map.of("op", "undo", "edit", edits.get(index)));
    }
    assertThat(listTexts(peer)).isEqualTo(original);
  }

  private static String insertTable(PeerProcess peer, boolean hasMergedCells) throws Exception {
    Object entry = Map.of("type", "entry", "text", "25");
    Object merged =
        Map.of(
            "type",
            "entry",
            "text",
            "50",
            "attributes",
            Map.of("keel-column", "1", "keel-last-column", "2"));
    Object plainRow = Map.of("type", "row", "children", List.of(entry, entry));
    List<Object> rows = new ArrayList<>(List.of(plainRow));
    rows.addAll(
        Collections.nCopies(
            600, hasMergedCells ? Map.of("type", "row", "children", List.of(merged)) : plainRow));
    Object table = Map.of("type", "table", "children", rows);
    return peer.createClient()
        .postEdit(Map.of("op", "insert", "parent", "root", "node", table))
        .at("/created/0")
        .asText();
  }

  private static JsonNode deleteColumn(PeerProcess peer, String table) throws Exception {
    Object body = Map.of("command", "deleteColumn", "column", "1");
    return peer.createClient()
        .sendRequest("POST", "/tables/" + table + "/edits", body, "Idempotency-Key", KEY)
        .requireSuccess()
        .parseJson();
  }

  private static List<String> listTexts(PeerProcess peer) throws Exception {
    return Json.parseLines(peer.createClient().getExport("manual")).stream()
        .map(node -> node.get("type").asText() + " " + node.get("text").asText())
        .toList();
  }

  private void truncateLogAtKey() throws IOException {
    Disk disk = Disk.forDirectory(data);
    FileNames.Numbered log = FileNames.listNumbered(disk, FileNames.Kind.LOG).getLast();
    byte[] bytes = DiskFiles.readFile(disk, log.toString());
    int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(KEY);
    assertThat(offset).as("the offset of the edit's key").isPositive();
    DiskFiles.writeFile(disk, log.toString(), Arrays.copyOf(bytes, offset));
    LogMirror.deleteFiles(disk, log.number());
  }
}
