package keel.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.testkit.cli.Workspace.KEEL;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.List;
import keel.core.Blob;
import keel.testkit.process.CommandResult;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PictureCommandsTest {
  private static final String SVG = "<svg id='pump'/>";

  @TempDir Path directory;

  @Test
  void picturesSurviveAKillABackupAndAMoveToANewManual() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("office");
      PeerProcess peer = workspace.startPeer(data);
      KEEL.runCommand(
              "import",
              "--data",
              data,
              "--author",
              "Ada Lind",
              Files.writeString(directory.resolve("pump.svg"), SVG))
          .requireSuccess();
      assertThat(Workspace.queryPeer("edits", data)).contains("Ada Lind");
      assertThat(Workspace.queryPeer("status", data)).contains("pictures only on this device: 1");
      String expectedHtml = exportHtml(data);
      String dataUri = "base64," + Base64.getEncoder().encodeToString(SVG.getBytes(UTF_8));
      assertThat(expectedHtml).contains(dataUri);
      Path backup = directory.resolve("backup");
      Path restored = directory.resolve("restored");
      KEEL.runCommand("backup", "--data", data, "--to", backup).requireSuccess();
      peer.kill();
      KEEL.runCommand("restore", "--data", restored, "--from", backup).requireSuccess();
      assertThat(exportHtml(data)).isEqualTo(expectedHtml);
      assertThat(exportHtml(restored)).isEqualTo(expectedHtml);

      Path lines =
          Files.writeString(directory.resolve("moved.jsonl"), Workspace.queryPeer("export", data));
      KEEL.runCommand("export-pictures", "--data", data, "--to", directory.resolve("pictures"))
          .requireSuccess();
      KEEL.runCommand("init", "--data", directory.resolve("moved"), "--import", lines)
          .requireSuccess();
      assertThat(exportHtml(directory.resolve("moved"))).contains(dataUri);
    }
  }

  @Test
  void restoreRepairsADamagedBackupAndOmitsItsDamagedPicture() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("office");
      KEEL.runCommand(
              "import", "--data", data, Files.writeString(directory.resolve("pump.svg"), SVG))
          .requireSuccess();
      Path backup = directory.resolve("backup");
      Path restored = directory.resolve("restored");
      KEEL.runCommand("backup", "--data", data, "--to", backup).requireSuccess();
      String picture = "blobs/" + Blob.fromContent("", SVG.getBytes(UTF_8)).sha256();
      for (String name : List.of("manifest", "checkpoint", "00000001-0.wal", picture)) {
        byte[] bytes = Files.readAllBytes(backup.resolve(name));
        bytes[20] ^= 1;
        Files.write(backup.resolve(name), bytes);
      }

      CommandResult result = KEEL.runCommand("restore", "--data", restored, "--from", backup);

      result.requireSuccess();
      assertThat(result.toString()).contains("manifest is corrupt");
      assertThat(Workspace.queryPeer("export", restored))
          .isEqualTo(Workspace.queryPeer("export", data));
      assertThat(restored.resolve(picture)).doesNotExist();
      assertThat(restored.resolve("repaired-backup")).doesNotExist();
    }
  }

  @Test
  void restoreAppliesTheEditsThatItsRepairHasSalvaged() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("office");
      KEEL.runCommand(
              "import", "--data", data, Files.writeString(directory.resolve("pump.svg"), SVG))
          .requireSuccess();
      Path backup = directory.resolve("backup");
      Path restored = directory.resolve("restored");
      KEEL.runCommand("backup", "--data", data, "--to", backup).requireSuccess();
      try (DirectoryStream<Path> logs = Files.newDirectoryStream(backup, "*.{wal,mirror}")) {
        for (Path log : logs) {
          byte[] bytes = Files.readAllBytes(log);
          bytes[1] ^= 1;
          Files.write(log, bytes);
        }
      }

      KEEL.runCommand("restore", "--data", restored, "--from", backup).requireSuccess();

      assertThat(Workspace.queryPeer("export", restored))
          .isEqualTo(Workspace.queryPeer("export", data));
    }
  }

  @Test
  void restoreKeepsTheDamagedFileThatItsWarningNames() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path backup = workspace.createManual("backup");
      Path restored = directory.resolve("restored");
      Files.writeString(
          backup.resolve("00000001-0.wal"), "part of a record", StandardOpenOption.APPEND);

      CommandResult result = KEEL.runCommand("restore", "--data", restored, "--from", backup);

      result.requireSuccess();
      assertThat(result.errorOutput()).contains("kept in damaged-1-00000001-0.wal");
      assertThat(restored.resolve("damaged-1-00000001-0.wal"))
          .hasSameBinaryContentAs(backup.resolve("00000001-0.wal"));
    }
  }

  @Test
  void commandsNameAnUnsupportedDamagedOrMissingPicture() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("office");
      Path scan = Files.writeString(directory.resolve("scan.tiff"), "II*");
      Workspace.assertFailure(
          KEEL.runCommand("import", "--data", data, scan), 1, "scan.tiff", "expected PNG");
      KEEL.runCommand(
              "import", "--data", data, Files.writeString(directory.resolve("pump.svg"), SVG))
          .requireSuccess();
      assertThat(Workspace.queryPeer("verify", data)).contains("Valid pictures: 1");
      String name = "blobs/" + Blob.fromContent("", SVG.getBytes(UTF_8)).sha256();

      Files.writeString(data.resolve(name), "x", StandardOpenOption.APPEND);
      Workspace.assertFailure(KEEL.runCommand("verify", "--data", data), 1, name + " is corrupt");
      Path backup = directory.resolve("backup");
      CommandResult result = KEEL.runCommand("backup", "--data", data, "--to", backup);
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.errorOutput())
          .contains(name, "holds everything else")
          .doesNotContain("\tat ", "Exception", "internal error");
      assertThat(backup.resolve(name)).doesNotExist();
      assertThat(Workspace.queryPeer("verify", backup)).contains("is valid");
      assertThat(Workspace.queryPeer("export", backup))
          .isEqualTo(Workspace.queryPeer("export", data));

      Files.delete(data.resolve(name));
      assertThat(KEEL.runCommand("verify", "--data", data).errorOutput())
          .contains("lacks 1 of the manual's pictures");
      Workspace.assertFailure(
          KEEL.runCommand("export", "--data", data, "--format", "html"), 1, "--allow-missing");
      workspace.startPeer(data);
      assertThat(
              KEEL.runCommand("export", "--data", data, "--format", "html", "--allow-missing")
                  .requireSuccess())
          .contains("[MISSING PICTURE");
    }
  }

  private static String exportHtml(Path data) throws Exception {
    return KEEL.runCommand("export", "--data", data, "--format", "html").requireSuccess();
  }
}
