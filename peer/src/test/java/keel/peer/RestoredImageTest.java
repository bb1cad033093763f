package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The directory of the device "hull" is restored in place from an older image. */
class RestoredImageTest {
  @TempDir Path directory;

  private final Map<Path, byte[]> image = new HashMap<>();
  private PeerFixture office;
  private PeerFixture hull;
  private String officeId;
  private String hullId;

  @BeforeEach
  void startPeersAndTakeImage() throws Exception {
    office = PeerFixture.createManual(directory.resolve("office"));
    hull = PeerFixture.startPeer(directory.resolve("hull"), office.getInvitation());
    office.waitUntilIdentical(hull);
    PeerFixture.waitUntil(
        "two devices", () -> listDevices(office).size() == 2 && listDevices(hull).size() == 2);
    PeerFixture.waitUntil("the history", () -> hull.getStatus().get("hasHistory").asBoolean());
    officeId = getDeviceId(office);
    hullId = getDeviceId(hull);
    office.setOnline(false);
    hull.close();
    try (Stream<Path> paths = Files.walk(directory.resolve("hull"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        image.put(file, Files.readAllBytes(file));
      }
    }
    hull = PeerFixture.startPeer(directory.resolve("hull"), null);
  }

  @AfterEach
  void stopPeers() {
    office.close();
    hull.close();
  }

  @Test
  @ExpectedToFail(
      value = "the receipt stays until the device reports again",
      symptom = "holders confirms the lost edit")
  void holdersDoesNotConfirmAnEditThatTheImageLacks() throws Exception {
    String edit = relabelRoot("First");
    importFile(hull, writeFile(office, hullId)).getJson();
    importFile(office, writeFile(hull, officeId)).getJson();
    assertThat(isHeldByHull(edit)).isTrue();

    restoreImage();

    assertThat(isHeldByHull(edit)).as("holders confirms the lost edit").isFalse();
  }

  @Test
  void fileFromAfterTheRestoreGetsTheLostEditsBack() throws Exception {
    assertFileIsAcceptedAfterRestore(/* importsOlderFile= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/older-exchange-file-outranks-newer-report.md",
      symptom = "missing_edits.*the file builds on edits that this device lacks")
  void olderFileFromBeforeTheRestoreDoesNotOutrankALaterOne() throws Exception {
    assertFileIsAcceptedAfterRestore(/* importsOlderFile= */ true);
  }

  private void assertFileIsAcceptedAfterRestore(boolean importsOlderFile) throws Exception {
    relabelRoot("First");
    importFile(hull, writeFile(office, hullId)).getJson();
    byte[] olderFile = writeFile(hull, officeId);
    restoreImage();
    importFile(office, writeFile(hull, officeId)).getJson();
    if (importsOlderFile) {
      importFile(office, olderFile).getJson();
    }
    relabelRoot("Second");

    importFile(hull, writeFile(office, hullId)).getJson();

    assertThat(hull.getExport("all")).isEqualTo(office.getExport("all"));
  }

  private void restoreImage() throws Exception {
    hull.close();
    deleteNewFiles();
    for (var entry : image.entrySet()) {
      Files.createDirectories(entry.getKey().getParent());
      Files.write(entry.getKey(), entry.getValue());
    }
    hull = PeerFixture.startPeer(directory.resolve("hull"), null);
    assertThat(hull.getExport("all")).doesNotContain("First");
  }

  private void deleteNewFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("hull"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (!image.containsKey(file)) {
          Files.delete(file);
        }
      }
    }
  }

  private String relabelRoot(String label) throws Exception {
    return office
        .applyEdit("{'op':'relabel','node':'root','label':'%s'}", label)
        .get("edit")
        .asText();
  }

  private boolean isHeldByHull(String edit) throws Exception {
    for (JsonNode device : office.sendGet("/edits/" + edit + "/holders").getJson().get("devices")) {
      if (device.get("id").asText().equals(hullId)) {
        return device.get("holds").asBoolean();
      }
    }
    throw new AssertionError("no device has the id " + hullId);
  }

  private static JsonNode listDevices(PeerFixture peer) throws Exception {
    return peer.sendGet("/devices").getJson().get("devices");
  }

  private static String getDeviceId(PeerFixture peer) throws Exception {
    for (JsonNode device : listDevices(peer)) {
      if (device.get("status").asText().equals("self")) {
        return device.get("id").asText();
      }
    }
    throw new AssertionError("no device has the status self");
  }

  private static byte[] writeFile(PeerFixture writer, String recipientId) throws Exception {
    JsonNode job =
        awaitJob(writer, writer.sendPost("/exchange/exports?device=" + recipientId, "")).getJson();
    String path = "/exchange/exports/" + job.get("id").asText() + "?part=1";
    return PeerFixture.CLIENT
        .send(writer.createRequest(path).build(), BodyHandlers.ofByteArray())
        .body();
  }

  private static PeerFixture.Reply importFile(PeerFixture peer, byte[] file) throws Exception {
    JsonNode upload =
        peer.sendRequest(
                peer.createRequest("/exchange/segments").POST(BodyPublishers.ofByteArray(file)))
            .getJson();
    return awaitJob(
        peer, peer.sendPost("/exchange/imports?file=" + upload.get("file").asText(), ""));
  }

  private static PeerFixture.Reply awaitJob(PeerFixture peer, PeerFixture.Reply reply)
      throws Exception {
    while (reply.status() == 200 && !reply.getJson().get("done").asBoolean()) {
      reply = peer.sendGet("/exchange/jobs/" + reply.getJson().get("id").asText());
    }
    return reply;
  }
}
