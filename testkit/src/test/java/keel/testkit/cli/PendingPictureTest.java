package keel.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import keel.core.Blob;
import keel.formats.StagedImport;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PictureImporter;
import keel.peer.Manuals;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The pictures of an import become part of the manual if and only if its edit is saved. */
class PendingPictureTest {
  private static final byte[] SVG = "<svg/>".getBytes(UTF_8);
  private static final String HASH = Blob.fromContent("image/svg+xml", SVG).sha256();

  @TempDir Path directory;

  @Test
  void importThatIsKilledAfterItsEditKeepsItsPicture() throws Exception {
    assumeTrue(Files.isExecutable(SystemCallFault.STRACE), "strace is installed");
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("peer");
      Path blobFile = data.resolve("blobs/" + HASH);
      Launcher launcher =
          Workspace.KEEL.withPrefix(
              SystemCallFault.STRACE.toString(),
              "-f",
              "-o" + directory.resolve("strace.log"),
              "-etrace=/^open",
              "-einject=/^open:signal=KILL",
              "-P" + blobFile);

      assertThat(launcher.runCommand("import", "--data", data, writePicture()).exitStatus())
          .isEqualTo(137);

      assertThat(blobFile).doesNotExist();
      assertExportHasPicture(data);
      assertThat(Workspace.queryPeer("verify", data)).contains("Valid pictures: 1");
      Path pictures = directory.resolve("pictures");
      Workspace.KEEL
          .runCommand("export-pictures", "--data", data, "--to", pictures)
          .requireSuccess();
      assertThat(pictures.resolve(HASH + ".svg")).hasBinaryContent(SVG);
      Path backup = directory.resolve("backup");
      Workspace.KEEL.runCommand("backup", "--data", data, "--to", backup).requireSuccess();
      assertExportHasPicture(backup);
      workspace.startPeer(data);
      Polling.waitUntil("the picture is published", () -> Files.exists(blobFile));
      assertThat(data.resolve("blobs/" + HASH + ".unsent")).exists();
    }
  }

  @Test
  void importThatARunningPeerRefusesLeavesNoPicture() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("peer");
      importOnFullDisk(workspace.startPeer(data));

      assertThat(data.resolve("blobs")).isEmptyDirectory();
    }
  }

  @Test
  void refusedImportKeepsTheEqualPictureOfAnEarlierImport() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("peer");
      PeerProcess peer = workspace.startPeer(data);
      Workspace.KEEL.runCommand("import", "--data", data, writePicture()).requireSuccess();
      importOnFullDisk(peer);

      assertExportHasPicture(data);
    }
  }

  @Test
  void startKeepsThePendingPictureOnlyWhileItsCommandRuns() throws Exception {
    try (Workspace workspace = new Workspace(directory)) {
      Path data = workspace.createManual("peer");
      Path abandonedFile = stageImport(data);
      Path lockedFile = stageImport(data);
      try (Closeable _ = StagedImport.lockFile(lockedFile)) {
        PeerProcess peer = workspace.startPeer(data);

        assertThat(postImport(peer, abandonedFile)).isEqualTo(400);
        assertThat(postImport(peer, lockedFile)).isEqualTo(200);
      }

      assertExportHasPicture(data);
      assertThat(data.resolve("blobs")).isDirectoryNotContaining("glob:**.pending");
    }
  }

  private Path stageImport(Path data) throws IOException {
    ImportedManual manual = PictureImporter.importPicture(writePicture());
    Path file = StagedImport.createFile(data);
    StagedImport.writeSubtrees(file, List.of(manual.root()));
    Manuals.storePendingPictures(data, file.getFileName().toString(), manual);
    return file;
  }

  private static int postImport(PeerProcess peer, Path file) throws Exception {
    return peer.createClient()
        .sendRequest("POST", "/import?file=" + file.getFileName(), Map.of())
        .statusCode();
  }

  /** The edit exceeds the preallocated part of the log. */
  private void importOnFullDisk(PeerProcess peer) throws Exception {
    Path paragraph =
        Files.writeString(
            directory.resolve("para.xml"), "<para>" + "bolt ".repeat(600_000) + "</para>");
    try (SystemCallFault _ = SystemCallFault.inject(peer, "pwrite64", "EDQUOT")) {
      Workspace.assertFailure(
          Workspace.KEEL.runCommand(
              "import", "--data", peer.getDataDirectory(), writePicture(), paragraph),
          1,
          "the disk is full");
    }
  }

  private static void assertExportHasPicture(Path data) throws Exception {
    assertThat(
            Workspace.KEEL
                .runCommand("export", "--data", data, "--format", "html")
                .requireSuccess())
        .contains(Base64.getEncoder().encodeToString(SVG));
  }

  private Path writePicture() throws IOException {
    return Files.write(directory.resolve("pump.svg"), SVG);
  }
}
