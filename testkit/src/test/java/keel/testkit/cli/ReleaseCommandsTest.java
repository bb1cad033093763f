package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;

class ReleaseCommandsTest extends ProcessFixture {
  @Test
  void runningStoppedAndRestoredPeersExportTheSameRelease() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    PeerClient client = peer.createClient();
    String pumps = client.getNode("root").get("children").get(0).asText();
    String expected = Workspace.queryPeer("export", data);
    runCommand("release", data, "Révision B");
    assertFailure(
        KEEL.runCommand("release", "--data", data, "révision b"), 1, "is that of release");
    client.postEdit(Map.of("op", "relabel", "node", pumps, "label", "Old pumps"));
    List<String> outputs = queryRelease(data);
    assertThat(outputs.getFirst()).isEqualTo(expected);
    assertThat(outputs.get(1)).contains("Révision B, issued", ">Pumps<");
    assertThat(outputs.get(2)).contains("renamed", "Old pumps");
    assertThat(outputs.get(3)).contains("\"isAvailable\" : true");
    assertThat(runCommand("holders", data, "révision b")).contains("1 of 1");

    peer.kill();
    assertThat(queryRelease(data)).isEqualTo(outputs);
    assertFailure(KEEL.runCommand("export", "--data", data, "--release", "C"), 1, "no release");
    assertFailure(KEEL.runCommand("export", "--data", data, "--as-of", "noon"), 2, "expected now");

    // A backup has no cached state, and reading it writes none.
    Path backup = directory.resolve("backup");
    runCommand("backup", data, "--to", backup);
    assertThat(queryRelease(backup)).isEqualTo(outputs);
    assertThat(backup.resolve("states")).doesNotExist();
  }

  @Test
  void lateJoinerPreparesAReleaseInAChildProcess() throws Exception {
    PeerClient client = workspace.startPeer(data).createClient();
    client.postEdit(
        Map.of(
            "op", "text", "node", "root", "offset", 0, "delete", 0, "insert", "x".repeat(60_000)));
    String expected = Workspace.queryPeer("export", data);
    runCommand("release", data, "A");
    client.postEdit(Workspace.createInsert("root", "Later"));

    PeerProcess joiner = joinPeer("joiner");
    awaitPreparedRelease(joiner.getDataDirectory());
    assertThat(runCommand("export", directory.resolve("joiner"), "--release", "A"))
        .isEqualTo(expected);
    assertThat(joiner.readLog()).doesNotContain("child process");
  }

  @Test
  void releaseIsPreparedAgainAfterAFullDisk() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    try (var _ = SystemCallFault.inject(peer, "?mkdir,mkdirat", "ENOSPC", data.resolve("states"))) {
      runCommand("release", data, "A");
      Polling.waitUntil(
          "a failed preparation", () -> peer.readLog().contains("cannot prepare release"));
    }

    awaitPreparedRelease(data);
  }

  private static void awaitPreparedRelease(Path dataDirectory) throws Exception {
    File states = dataDirectory.resolve("states").toFile();
    Polling.waitUntil(
        "a prepared release",
        () ->
            states.exists()
                && Stream.of(states.list()).anyMatch(name -> name.matches("release-.*state")));
  }

  private static List<String> queryRelease(Path source) throws Exception {
    return List.of(
        runCommand("export", source, "--release", "Révision B"),
        runCommand("export", source, "--release", "Révision B", "--format", "html"),
        runCommand("compare", source, "--since-release", "Révision B"),
        runCommand("releases", source));
  }

  private static String runCommand(String command, Path source, Object... arguments)
      throws Exception {
    return KEEL.runCommand(
            Stream.concat(Stream.of(command, "--data", source), Stream.of(arguments)).toArray())
        .requireSuccess();
  }
}
