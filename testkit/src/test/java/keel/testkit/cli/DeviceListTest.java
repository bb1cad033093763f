package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import keel.testing.ExpectedToFail;
import keel.testkit.process.Directories;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceListTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/holders-of-plain-copies.md",
      symptom = "any elements of: .*holds.:true")
  void holdersDoesNotConfirmACopyThatHasNeverRun() throws Exception {
    assertOtherCopyIsUnconfirmed(/* startsCopy= */ false);
  }

  @Test
  void holdersDoesNotConfirmAnOfflineCopy() throws Exception {
    assertOtherCopyIsUnconfirmed(/* startsCopy= */ true);
  }

  private void assertOtherCopyIsUnconfirmed(boolean startsCopy) throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path original = workspace.createManual("original");
      Path copy = directory.resolve("copy");
      PeerProcess peer = workspace.startPeer(original);
      Polling.waitUntil(
          "the device has a key",
          () -> !peer.createClient().getJson("/devices").get("devices").isEmpty());
      peer.stop();
      Directories.copyRecursively(original, copy);
      PeerClient client = workspace.startPeer(startsCopy ? copy : original).createClient();
      String edit = client.postEdit(Workspace.createInsert("root", "New")).get("edit").asText();

      assertThat(client.getJson("/edits/" + edit + "/holders").get("devices"))
          .anyMatch(device -> !device.get("holds").asBoolean());
    }
  }

  @Test
  void statusDevicesAndHoldersAgreeAndOmitARevokedDevice() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = directory.resolve("office");
      Path key = directory.resolve("admin.key");
      KEEL.runCommand("init", "--data", data, "--admin-key", key).requireSuccess();
      PeerProcess officeProcess = workspace.startPeer(data);
      PeerClient office = officeProcess.createClient();
      String invitation = Workspace.queryPeer("invite", data).strip();
      PeerClient desk =
          workspace.startPeer(directory.resolve("desk"), "--join", invitation).createClient();
      PeerProcess laptop = workspace.startPeer(directory.resolve("laptop"), "--join", invitation);
      Polling.waitUntil(
          "both members are known",
          () -> office.getJson("/status?detail=true").get("members").size() == 2);
      laptop.kill();
      String edit = office.postEdit(Workspace.createInsert("root", "New")).get("edit").asText();
      assertThat(desk.hasEdit(edit, 30_000)).isTrue();
      JsonNode device = office.getJson("/devices").at("/devices/1");
      String id = device.get("id").asText().substring(0, 8);
      String name = device.get("name").asText();

      assertThat(name).endsWith("/laptop");
      assertThat(Workspace.queryPeer("devices", data)).contains(id, name);
      assertThat(Workspace.queryPeer("status", data)).contains("2 known", id, name);
      assertThat(KEEL.runCommand("holders", "--data", data, edit).requireSuccess())
          .contains("Held by 2 of 3 devices")
          .containsPattern(id + " +[0-9]+ s ago +not confirmed +.*/laptop")
          .containsPattern("connected +yes.*/desk");

      KEEL.runCommand(
              "revoke", "--data", data, "--admin-key", key, "--lost-since", Instant.now(), id)
          .requireSuccess();
      assertThat(KEEL.runCommand("holders", "--data", data, edit).requireSuccess())
          .contains("Held by 2 of 2")
          .doesNotContain(name);
      assertThat(Workspace.queryPeer("status", data)).contains("1 known").doesNotContain(name);
      assertThat(office.getJson("/status?detail=true").get("members")).hasSize(1);
      Workspace.assertFailure(KEEL.runCommand("holders", "--data", data, "zz-9"), 1, "zz-9");
      office.sendRequest("POST", "/releases", Map.of("name", "Revision B/2")).requireSuccess();
      assertThat(KEEL.runCommand("holders", "--data", data, "Revision B/2").requireSuccess())
          .containsPattern("this device +yes");
      Workspace.assertFailure(
          KEEL.runCommand("holders", "--data", data, "Revision C"), 1, "no edit or release");
      officeProcess.stop();
      assertThat(Workspace.queryPeer("status", data))
          .contains("1 known", "/desk")
          .doesNotContain(name);
    }
  }
}
