package keel.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.process.Directories;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs this build on the incomplete directories of format 2; see testkit/fixtures/README.md. */
class InterruptedJoinUpgradeTest {
  private static final Path FIXTURES = Launcher.findCheckout().resolve("testkit/fixtures/format-2");

  @TempDir Path directory;

  @Test
  void incompleteDirectoriesKeepTheirEditsAndBecomeCompleteWhenTheSourceReturns() throws Exception {
    try (Workspace workspace = Workspace.createForFixtures(directory)) {
      PeerProcess survivor = startPeer(workspace, "survivor");
      String address = survivor.awaitEndpoint().listen();
      List<PeerClient> clients = new ArrayList<>(List.of(survivor.createClient()));
      // Format 2 exported no index of a deleted node.
      assertThat(clients.getFirst().getExport("all").replaceAll(",\"index\":[0-9]+}", "}"))
          .isEqualTo(Files.readString(FIXTURES.resolve("expected/survivor/export.jsonl")));
      for (String name : List.of("provisional", "half-joined")) {
        clients.add(startPeer(workspace, name, "--peer", address).createClient());
        clients.getLast().postEdit(Workspace.createInsert("root", "Upgraded " + name));
      }
      for (PeerClient client : clients) {
        assertThat(client.getStatus().get("repairs").toString()).contains("a join was interrupted");
      }

      PeerClient source = startPeer(workspace, "source", "--peer", address).createClient();
      clients.add(source);

      PeerClient.awaitSameVersion(clients);
      assertThat(source.getExport("manual"))
          .contains(
              "Torque 150 Nm on each flange bolt. Use a calibrated wrench.",
              "Note of source.",
              "Note of provisional.",
              "Note of half-joined.",
              "Written in a provisional state.",
              "Upgraded provisional",
              "Upgraded half-joined");
      for (PeerClient client : clients) {
        Polling.waitUntil(
            "the peer is complete", () -> client.getStatus().get("repairs").isEmpty());
        assertThat(client.getExport("all")).isEqualTo(source.getExport("all"));
        assertThat(client.getStatus().get("treeHash"))
            .isEqualTo(source.getStatus().get("treeHash"));
      }
    }
  }

  private PeerProcess startPeer(Workspace workspace, String name, String... options)
      throws Exception {
    Path data = directory.resolve(name);
    Directories.copyRecursively(FIXTURES.resolve(name), data);
    Files.delete(data.resolve("peers")); // Its ports are not those of this test.
    return workspace.startPeer(data, options);
  }
}
