package keel.testkit.cli;

import static keel.testkit.cli.Workspace.createInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import keel.storage.disk.Disk;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Makes the kernel's {@code fsync} fail for a real peer. No other test would notice if the real
 * disk's adapter stopped calling it: SIGKILL keeps the page cache, and the simulator has its own
 * disk.
 */
class FailedSyncTest {

  @Test
  void editIsNotAcknowledgedUnlessItsSyncSucceeds(@TempDir Path directory) throws Exception {

    try (Workspace workspace = new Workspace(directory)) {
      PeerProcess peer = workspace.startPeer(workspace.createManual("peer"));
      peer.createClient().postEdit(createInsert("root", "acknowledged"));
      try (SystemCallFault fault = SystemCallFault.inject(peer, "fsync,fdatasync", "EIO")) {
        try {
          assertThat(sendEdit(peer.createClient()).statusCode()).isEqualTo(500);
        } catch (IOException exitedBeforeReply) {
          // A client gets no acknowledgement either way.
        }
        assertThat(peer.awaitExit()).isEqualTo(1);
        fault.awaitFailedCall();
      }

      peer.restart();
      PeerClient client = peer.createClient();
      sendEdit(client).requireSuccess();

      assertThat(client.getExport("all"))
          .containsOnlyOnce("acknowledged")
          .containsOnlyOnce("retried");
    }
  }

  @Test
  void importOnAStoppedPeerSaysThatItMayBeSaved(@TempDir Path directory) throws Exception {
    assumeTrue(Files.isExecutable(SystemCallFault.STRACE), "strace is installed");
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("peer");
      Path chapter =
          Files.writeString(
              directory.resolve("chapter.xml"), "<chapter><title>Bilge</title></chapter>");
      // The fifth write to the log is the marker that follows the edit's sync.
      Launcher launcher =
          Workspace.KEEL.withPrefix(
              SystemCallFault.STRACE.toString(),
              "-f",
              "-o" + directory.resolve("strace.log"),
              "-etrace=pwrite64",
              "-einject=pwrite64:error=EIO:when=5",
              "-P" + data.resolve("00000001-0.wal"));

      Workspace.assertFailure(
          launcher.runCommand("import", "--data", data, chapter),
          1,
          "may or may not have taken effect");

      assertThat(Workspace.queryPeer("export", data)).contains("Bilge");
    }
  }

  @Test
  void importWhoseEditFailsLeavesNoPicture(@TempDir Path directory) throws Exception {
    assertFailedImportLeavesNoPicture(directory, "error=ENOSPC", 1);
  }

  /** The first write of the log belongs to its recovery. */
  @Test
  void importWhoseEditHasNoRoomLeavesNoPicture(@TempDir Path directory) throws Exception {
    assertFailedImportLeavesNoPicture(directory, "error=ENOSPC:when=2+", 1);
  }

  @Test
  void importThatIsKilledBeforeItsEditLeavesNoPicture(@TempDir Path directory) throws Exception {
    assertFailedImportLeavesNoPicture(directory, "signal=KILL:when=2", 137);
  }

  private static void assertFailedImportLeavesNoPicture(
      Path directory, String fault, int expectedStatus) throws Exception {
    assumeTrue(Files.isExecutable(SystemCallFault.STRACE), "strace is installed");
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("peer");
      Path picture = Files.writeString(directory.resolve("pump.svg"), "<svg/>");
      Launcher launcher =
          Workspace.KEEL.withPrefix(
              SystemCallFault.STRACE.toString(),
              "-f",
              "-o" + directory.resolve("strace.log"),
              "-etrace=pwrite64",
              "-einject=pwrite64:" + fault,
              "-P" + data.resolve("00000001-0.wal"));

      assertThat(launcher.runCommand("import", "--data", data, picture).exitStatus())
          .isEqualTo(expectedStatus);

      assertThat(Workspace.queryPeer("verify", data)).doesNotContain("picture");
      workspace.startPeer(data);
      Polling.waitUntil(
          "no blob file remains",
          () -> Disk.forDirectory(data.resolve("blobs")).listFiles().isEmpty());
    }
  }

  @Test
  void firstPictureOnAFullDiskIsRefusedAsDiskFull(@TempDir Path directory) throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      PeerProcess peer = workspace.startPeer(workspace.createManual("peer"));
      PeerClient client = peer.createClient();
      try (SystemCallFault _ = SystemCallFault.inject(peer, "/^mkdir", "EDQUOT")) {
        HttpRequest request =
            client
                .createRequest("/blobs")
                .header("Content-Type", "image/svg+xml")
                .POST(HttpRequest.BodyPublishers.ofString("<svg/>"))
                .build();

        assertThat(client.sendRequest(request).body()).contains("disk_full");
      }
    }
  }

  private static PeerClient.Response sendEdit(PeerClient client)
      throws IOException, InterruptedException {
    Object body = Map.of("operations", List.of(createInsert("root", "retried")));
    return client.sendRequest("POST", "/edits", body, "Idempotency-Key", "key");
  }
}
