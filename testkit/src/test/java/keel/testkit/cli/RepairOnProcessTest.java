package keel.testkit.cli;

import static keel.testkit.cli.Workspace.createInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.LocalDisk;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import keel.testkit.process.Endpoint;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;

class RepairOnProcessTest extends ProcessFixture {
  /** The first byte after the header of a file. */
  private static final int DAMAGE_OFFSET = 12;

  @Test
  void runningPeerRepairsADamagedTableAndNeverServesIt() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    peer.createClient().postEdit(createInsert("root", "saved before the damage"));
    String expected = peer.createClient().getExport("all");
    damageFiles(data, "*.live");
    awaitRepair(peer, expected);
    assertThat(peer.readLog()).contains(".live is corrupt", "rebuilt from the edit archive");
  }

  @Test
  void repairKeepsTheOfflineSwitch() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    peer.createClient().setOnline(false);
    String expected = peer.createClient().getExport("all");
    damageFiles(data, "*.live");

    awaitRepair(peer, expected);

    assertThat(peer.createClient().getStatus().get("online").asBoolean()).isFalse();
  }

  @Test
  void repairWaitsForACommandThatHasLockedTheDirectory() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    PeerClient client = peer.createClient();
    String expected = client.getExport("all");
    try (var executor = Executors.newSingleThreadExecutor();
        FileChannel lockFile = FileChannel.open(data.resolve("lock"), StandardOpenOption.WRITE)) {
      // The kernel grants the lock when the peer releases it, unless the peer locks it again first.
      Future<?> lock = executor.submit(() -> lockFile.lock());
      damageFiles(data, "*.live");
      Polling.waitUntil(
          "the peer has released the lock",
          () -> {
            hasExport(peer, expected);
            return lock.isDone() || peer.readLog().contains("rebuilt from the edit archive");
          });
      Thread.sleep(2_000); // Lets the restart meet the lock.
    }

    awaitRepair(peer, expected);
  }

  @Test
  void damagedDeviceKeyIsReportedAndRestored() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    Path keyFile = data.resolve("device.key");
    Polling.waitUntil("the peer has a key", () -> Files.exists(keyFile));
    peer.stop();
    byte[] expected = Files.readAllBytes(keyFile);
    damageFiles(data, "device.key");
    Workspace.assertFailure(
        Workspace.KEEL.runCommand("verify", "--data", data), 1, "device.key is corrupt");

    PeerClient client = workspace.startPeer(data).createClient();

    Polling.waitUntil(
        "the repair is noted",
        () -> client.getStatus().get("repairs").toString().contains("device.key"));
    assertThat(keyFile).hasBinaryContent(expected);
  }

  @Test
  void runningPeerWithADamagedTableAndArchiveJoinsAgainAndKeepsItsUnsentEdit() throws Exception {
    PeerClient colleague = workspace.startPeer(data).createClient();
    PeerProcess laptop = joinPeer("laptop");
    PeerClient client = laptop.createClient();
    Polling.waitUntil(
        "the laptop has the history", () -> client.getStatus().get("hasHistory").asBoolean());
    colleague.setOnline(false);
    client.postEdit(createInsert("root", "unsent"));
    String expected = client.getExport("all");
    damageFiles(laptop.getDataDirectory(), "*.{live,edits}");
    Polling.waitUntil(
        "the laptop has met the damage",
        () -> {
          hasExport(laptop, expected);
          return laptop.readLog().contains("the manual is fetched from another peer");
        });

    colleague.setOnline(true);
    awaitRepair(laptop, expected);
    PeerClient.awaitSameVersion(List.of(colleague, laptop.createClient()));
    assertThat(colleague.getExport("all")).isEqualTo(expected);
  }

  @Test
  void damagedRecordOfAnUnsentEditIsRestoredWithoutAnotherPeer() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    peer.createClient().postEdit(createInsert("root", "in the damaged record"));
    peer.createClient().postEdit(createInsert("root", "after the damaged record"));
    String expected = peer.createClient().getExport("all");
    peer.kill();
    damageFiles(data, "*.wal");
    peer.restart();
    assertThat(peer.createClient().getExport("all")).isEqualTo(expected);
    assertThat(peer.readLog()).contains(".wal is corrupt", "restored from");
  }

  @Test
  void retryThatMeetsADamagedReplyTableGetsTheFirstReplyAfterStatus503() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    Object body = Map.of("operations", List.of(createInsert("root", "x".repeat(600_000))));

    String expected = sendKeyedEdit(peer, body).body();
    Polling.waitUntil(
        "a checkpoint holds the reply", () -> !Files.exists(data.resolve("00000001-0.wal")));
    damageFiles(data, "*.replies");

    Polling.waitUntil(
        "the retry is answered",
        () -> {
          PeerClient.Response response;
          try {
            response = sendKeyedEdit(peer, body);
          } catch (IOException e) {
            return false; // The peer closes its connections for the repair.
          }
          assertThat(response.statusCode()).as(response.body()).isIn(200, 503);
          return response.statusCode() == 200;
        });

    assertThat(sendKeyedEdit(peer, body).body()).isEqualTo(expected);
    assertThat(peer.readLog()).contains(".replies is corrupt");
  }

  /** A mapped page beyond the end of its file raises SIGBUS, as an unreadable one does. */
  @Test
  void unreadablePageOfATableIsRepaired() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    String expected = peer.createClient().getExport("all");

    try (DirectoryStream<Path> tables = Files.newDirectoryStream(data, "*.live")) {
      for (Path table : tables) {
        Files.write(table, new byte[0]);
      }
    }

    awaitRepair(peer, expected);
  }

  @Test
  void readErrorInATableIsRepaired() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    String expected = peer.createClient().getExport("all");

    try (SystemCallFault fault =
        SystemCallFault.inject(peer, "pread64", "EIO", findFile("*.live"))) {
      awaitRepair(peer, expected);
      fault.awaitFailedCall();
    }
  }

  @Test
  void saveThatTheMirrorCannotStoreIsNotAcknowledged() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    PeerClient client = peer.createClient();
    for (int index = 0; index < 25; index++) {
      client.postEdit(createInsert("root", "step " + index));
    }
    List<String> expected = client.getExport("all").lines().toList();
    try (SystemCallFault _ =
        SystemCallFault.inject(peer, "pwrite64", "ENOSPC", findFile("*.mirror"))) {
      assertThatThrownBy(() -> client.postEdit(createInsert("root", "refused")))
          .hasMessageContaining("No space left");
    }

    peer.kill();
    Path log = findFile("*.wal");
    Files.writeString(
        log,
        Files.readString(log, StandardCharsets.ISO_8859_1).replace("step 5", "step 4"),
        StandardCharsets.ISO_8859_1);
    peer.restart();
    // The outcome of the unacknowledged edit is undefined.
    assertThat(peer.createClient().getExport("all").lines())
        .filteredOn(line -> !line.contains("refused"))
        .containsExactlyElementsOf(expected);
  }

  @Test
  void differentLabelRaisesAnAlarmThatRejoinEnds() throws Exception {
    PeerClient colleague = workspace.startPeer(data).createClient();
    PeerProcess laptop = joinPeer("laptop");
    Polling.waitUntil(
        "the join has written its last checkpoint",
        () -> {
          JsonNode status = laptop.createClient().getStatus();
          return status.get("hasHistory").asBoolean() && status.get("hasMemoryArea").asBoolean();
        });
    laptop.createClient().postEdit(Map.of("op", "relabel", "node", "root", "label", "Torque 50"));
    PeerClient.awaitSameVersion(List.of(colleague, laptop.createClient()));
    laptop.stop();
    rewriteLoggedText(laptop.getDataDirectory(), "Torque 50", "Torque 60");
    laptop.restart();
    Polling.waitUntil(
        "a peer raises the alarm",
        () ->
            laptop.createClient().getStatus().hasNonNull("divergence")
                || colleague.getStatus().hasNonNull("divergence"));
    laptop.createClient().setOnline(false);
    laptop.createClient().postEdit(createInsert("root", "unsent"));
    laptop.stop();

    Workspace.queryPeer("rejoin", laptop.getDataDirectory());
    laptop.restart();

    PeerClient.awaitSameVersion(List.of(colleague, laptop.createClient()));
    assertThat(laptop.createClient().getExport("all"))
        .isEqualTo(colleague.getExport("all"))
        .contains("Torque 50", "unsent");
    assertThat(laptop.createClient().getStatus().get("treeHash"))
        .isEqualTo(colleague.getStatus().get("treeHash"));
  }

  @Test
  void onlyPeerRefusesToRejoin() throws Exception {
    Workspace.assertFailure(
        Workspace.KEEL.runCommand("rejoin", "--data", data), 1, "no other peer");
  }

  /** Changes a record and its checksum, as a fault in memory before the write would have. */
  private static void rewriteLoggedText(Path dataDirectory, String text, String replacement)
      throws IOException {
    LogFormat format =
        new LogFormat(
            new DataDirectory(dataDirectory).readManifest().deviceId(),
            FileNames.listNumbered(new LocalDisk(dataDirectory), FileNames.Kind.LOG)
                .getLast()
                .number());
    Path log = dataDirectory.resolve(format.getFileName());
    assertThat(log).content(StandardCharsets.ISO_8859_1).contains(text);
    long endOffset = LogContent.parse(Files.readAllBytes(log), format).endOffset();
    byte[] bytes =
        Files.readString(log, StandardCharsets.ISO_8859_1)
            .replace(text, replacement)
            .getBytes(StandardCharsets.ISO_8859_1);
    for (int offset = FileFormat.HEADER_BYTES; offset < endOffset; ) {
      offset += format.replaceChecksum(bytes, offset);
    }
    Files.write(log, bytes);
    LogMirror.deleteFiles(new LocalDisk(dataDirectory), format.sequence());
  }

  private Path findFile(String glob) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(data, glob)) {
      return paths.iterator().next();
    }
  }

  private static void damageFiles(Path dataDirectory, String glob) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(dataDirectory, glob)) {
      for (Path path : paths) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(DAMAGE_OFFSET);
          file.write(0xff);
        }
      }
    }
  }

  /** Returns false if the peer does not answer; fails if it serves another export. */
  private static boolean hasExport(PeerProcess peer, String expected) throws InterruptedException {
    try {
      Endpoint endpoint = Endpoint.readFrom(peer.getDataDirectory()).orElse(null);
      if (endpoint == null) {
        return false;
      }
      assertThat(new PeerClient(endpoint).getExport("all")).isEqualTo(expected);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static void awaitRepair(PeerProcess peer, String expectedExport) throws Exception {
    Polling.waitUntil(
        "the peer has repaired itself",
        () -> {
          try {
            return hasExport(peer, expectedExport)
                && !peer.createClient().getStatus().path("repairs").isEmpty();
          } catch (IOException e) {
            return false;
          }
        });
    assertThat(peer.createClient().getExport("all")).isEqualTo(expectedExport);
  }

  private static PeerClient.Response sendKeyedEdit(PeerProcess peer, Object body)
      throws IOException, InterruptedException {
    return peer.createClient().sendRequest("POST", "/edits", body, "Idempotency-Key", "key");
  }
}
