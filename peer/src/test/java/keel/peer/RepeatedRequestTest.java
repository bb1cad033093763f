package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import keel.core.NodeContent;
import keel.formats.StagedImport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry with the same idempotency key gets the first reply, whatever has changed since. */
class RepeatedRequestTest {
  @TempDir Path directory;

  @Test
  void importNeedsNeitherItsFileNorItsTargetAgain() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String chapter = peer.insertNode("root", "{'type':'chapter'}").getFirst();
      Path file = StagedImport.createFile(directory);
      StagedImport.writeSubtrees(file, List.of(NodeContent.of("chapter", "Pumps", "")));
      String path = "/import?file=" + file.getFileName() + "&after=" + chapter;
      JsonNode first = peer.sendPost(path, "").getJson();

      peer.applyEdit("{'op':'delete','node':'%s'}", chapter);
      Files.delete(file);

      assertThat(peer.sendPost(path, "").getJson()).isEqualTo(first);
    }
  }

  @Test
  void copyWithAKeyOfItsOwnSavesARequestWhoseKeyItsOriginalHasUsed() throws Exception {
    Path original = directory.resolve("original");
    Path copy = directory.resolve("copy");
    String request = "{'operations':[{'op':'insert','parent':'root','node':{'type':'para'}}]}";
    PeerFixture first = PeerFixture.createManual(original);
    PeerFixture.waitUntil("the first key", () -> Files.exists(original.resolve("copy-id")));
    first.close();
    copyFiles(original, copy);
    Files.delete(copy.resolve("device.key"));
    DeviceRenewal.renewIdIfKeyIsMissing(copy);

    try (PeerFixture source = PeerFixture.startPeer(original, null);
        PeerFixture renewed = PeerFixture.startPeer(copy, source.getInvitation())) {
      JsonNode reply = source.sendPost("/edits", request).getJson();
      renewed.waitUntilIdentical(source);

      assertThat(renewed.sendPost("/edits", request).getJson()).isNotEqualTo(reply);
      assertThat(renewed.getStatus().get("deviceId"))
          .isNotEqualTo(source.getStatus().get("deviceId"));
    }
  }

  @Test
  void undoThatReturnsToAnOldCopyListsItsSkippedNodes() throws Exception {
    Path laptopData = directory.resolve("laptop");
    Path oldCopy = directory.resolve("old");
    PeerFixture.createManual(laptopData).close();
    copyFiles(laptopData, oldCopy);
    PeerFixture laptop = PeerFixture.startPeer(laptopData, null);
    try (PeerFixture office =
        PeerFixture.startPeer(directory.resolve("office"), laptop.getInvitation())) {
      String request;
      JsonNode first;
      try (laptop) {
        String node =
            laptop.insertNode("root", "{'type':'para','text':'Torque to 50 Nm'}").getFirst();
        String change = "{'op':'text','node':'%s','offset':10,'delete':2,'insert':'%s'}";
        JsonNode edit = laptop.applyEdit(change, node, 55).get("edit");
        office.waitUntilIdentical(laptop);
        office.applyEdit(change, node, 60);
        laptop.waitUntilIdentical(office);
        request = "{'operations':[{'op':'undo','edit':" + edit + "}]}";
        first = laptop.sendPost("/edits", request).getJson();
        assertThat(PeerFixture.listStrings(first.get("skipped"))).containsExactly(node);
        office.waitUntilIdentical(laptop);
      }

      try (PeerFixture restored = PeerFixture.startPeer(oldCopy, office.getInvitation())) {
        restored.waitUntilIdentical(office);
        PeerFixture.waitUntil(
            "the history", () -> restored.getStatus().get("hasHistory").asBoolean());
        assertThat(restored.sendPost("/edits", request).getJson()).isEqualTo(first);
      }
    }
  }

  @Test
  void copyThatHasRunForgetsTheKeysOfItsOriginalWithItsDeviceKey() throws Exception {
    Path copy = directory.resolve("copy");
    JsonNode reply = saveInsertAndStop(directory.resolve("original"));
    copyFiles(directory.resolve("original"), copy);
    PeerFixture started = PeerFixture.startPeer(copy, null);
    PeerFixture.waitUntil(
        "the id of the copy",
        () -> Files.mismatch(copy.resolve("copy-id"), directory.resolve("original/copy-id")) >= 0);
    started.close();

    assertThat(repeatInsertWithNewDeviceKey(copy)).isNotEqualTo(reply);
  }

  /** On another host with the same name, the path of the original is absent or is the copy's. */
  @ParameterizedTest
  @ValueSource(strings = {"elsewhere", "original"})
  void copyThatHasNeverRunForgetsTheKeysOfItsOriginal(String name) throws Exception {
    JsonNode reply = saveInsertAndStop(directory.resolve("original"));
    Path hidden = Files.move(directory.resolve("original"), directory.resolve("other-host"));
    copyFiles(hidden, directory.resolve(name));

    assertThat(repeatInsertWithNewDeviceKey(directory.resolve(name))).isNotEqualTo(reply);
  }

  @Test
  void renamedDirectoryKeepsItsKeysWithoutItsDeviceKey() throws Exception {
    JsonNode reply = saveInsertAndStop(directory.resolve("original"));
    Path renamed = Files.move(directory.resolve("original"), directory.resolve("renamed"));

    assertThat(repeatInsertWithNewDeviceKey(renamed)).isEqualTo(reply);
  }

  private static JsonNode saveInsertAndStop(Path data) throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(data)) {
      PeerFixture.waitUntil("the first key", () -> Files.exists(data.resolve("copy-id")));
      return sendInsert(peer);
    }
  }

  private static JsonNode repeatInsertWithNewDeviceKey(Path data) throws Exception {
    Files.delete(data.resolve("device.key"));
    DeviceRenewal.renewIdIfKeyIsMissing(data);
    try (PeerFixture peer = PeerFixture.startPeer(data, null)) {
      return sendInsert(peer);
    }
  }

  private static JsonNode sendInsert(PeerFixture peer) throws Exception {
    return peer.sendPost(
            "/edits", "{'operations':[{'op':'insert','parent':'root','node':{'type':'para'}}]}")
        .getJson();
  }

  @Test
  void largeRevertListsItsSkippedNodesAfterARestart() throws Exception {
    String request;
    JsonNode first;
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String paragraphs =
          String.join(",", Collections.nCopies(30_000, "{'type':'para','text':'Use SAE 30.'}"));
      String node =
          peer.insertNode("root", "{'type':'section','children':[" + paragraphs + "]}").get(1);
      JsonNode replacement =
          peer.sendPost(
                  "/replacements",
                  "{'find':'SAE 30','replace':'ISO 46 hydraulic oil, as the lubrication chart of the yard specifies it,'}")
              .getJson();
      peer.applyEdit("{'op':'text','node':'%s','offset':8,'delete':2,'insert':'68'}", node);
      request = "{'edits':['" + replacement.get("edit").asText() + "']}";
      first = peer.sendPost("/reverts", request).getJson();
      assertThat(PeerFixture.listStrings(first.get("skipped"))).containsExactly(node);
    }

    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      assertThat(peer.sendPost("/reverts", request).getJson()).isEqualTo(first);
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
