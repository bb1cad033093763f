package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Json;
import keel.testkit.process.PeerClient;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests cluster and demo. */
class ClusterCommandTest {
  @TempDir Path directory;
  private Path data;
  private Path manualFile;

  @BeforeEach
  void writeManualFile() throws IOException {
    data = directory.resolve("yard");
    manualFile = new Workspace(directory).writeManualFile();
  }

  @Test
  void sameCommandRestartsTheClusterWithItsEdits() throws Exception {
    Object[] command = {"cluster", "--peers", 3, "--data", data, "--import", manualFile};
    try (ClusterProcess cluster = ClusterProcess.start(directory, command)) {
      assertConvergence(createClients(data, 3), 4 + 3);
      cluster.stop();
      assertThat(cluster.peers()).hasSize(3).noneMatch(ProcessHandle::isAlive);
    }
    // The first peer loses its disk; it must join the others instead of creating a second manual.
    Files.move(data.resolve("peer-0"), directory.resolve("lost"));

    try (ClusterProcess cluster = ClusterProcess.start(directory, command)) {
      assertThat(cluster.output()).contains("is not imported");
      assertConvergence(createClients(data, 3), 4 + 3 + 3);
    }
  }

  @Test
  void peerJoinsAfterARevocation() throws Exception {
    try (ClusterProcess cluster =
        ClusterProcess.start(directory, "cluster", "--peers", 2, "--data", data)) {
      Path first = data.resolve("peer-0");
      Polling.waitUntil("peer-1 is listed", () -> queryPeer("devices", first).contains("linked"));
      String lostId =
          queryPeer("devices", first)
              .lines()
              .filter(row -> row.contains("linked"))
              .findFirst()
              .orElseThrow()
              .substring(0, 8);
      Object[] command = {
        "revoke",
        "--data",
        first,
        "--admin-key",
        data.resolve("admin.key"),
        "--lost-since",
        Instant.now(),
        lostId
      };
      KEEL.runCommand(command).requireSuccess();
      cluster.stop();
    }

    try (var _ = ClusterProcess.start(directory, "cluster", "--peers", 3, "--data", data)) {
      assertThat(queryPeer("status", data.resolve("peer-2"))).containsPattern("State +running");
    }
  }

  @Test
  void peersStopWhenTheSupervisorIsKilled() throws Exception {
    try (ClusterProcess cluster =
        ClusterProcess.start(directory, "cluster", "--peers", 2, "--data", data)) {
      cluster.supervisor().toHandle().destroyForcibly();

      // An orphan stays a zombie if no init process reaps it, so check its endpoint file instead.
      for (String name : List.of("peer-0", "peer-1")) {
        Polling.waitUntil(name + " stops", () -> Endpoint.readFrom(data.resolve(name)).isEmpty());
        assertThat(queryPeer("status", data.resolve(name))).containsPattern("State +stopped");
      }
    }
  }

  @Test
  void secondShareJoinsAndBothOutliveTheFirstPeer() throws Exception {
    Path secondData = directory.resolve("hull");
    try (ClusterProcess first =
            ClusterProcess.start(directory, "cluster", "--peers", 2, "--data", data);
        ClusterProcess second =
            ClusterProcess.start(
                directory,
                "cluster",
                "--peers",
                2,
                "--data",
                secondData,
                "--advertise-host",
                "localhost",
                "--join",
                queryPeer("invite", data.resolve("peer-0")).strip())) {
      List<PeerClient> clients = createClients(data, 2);
      clients.addAll(createClients(secondData, 2));
      assertConvergence(clients, 1 + 4);

      long pid = Endpoint.readFrom(data.resolve("peer-0")).orElseThrow().pid();
      first.peers().stream()
          .filter(peer -> peer.pid() == pid)
          .forEach(ProcessHandle::destroyForcibly);

      assertConvergence(clients.subList(1, 4), 1 + 4 + 3);
      assertThat(List.of(first.supervisor(), second.supervisor())).allMatch(Process::isAlive);
    }
  }

  @Test
  void peerThatCannotStartFailsTheCommandWithItsMessage() throws Exception {
    queryPeer("init", data.resolve("peer-0"));
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = socket.getLocalPort();

      assertFailure(
          KEEL.runCommand("cluster", "--peers", 1, "--data", data, "--listen-base-port", port),
          1,
          "peer-0 exited",
          "127.0.0.1:" + port);
    }
  }

  @Test
  void demoPrintsEditorUrlsAndDeletesItsData() throws Exception {
    try (ClusterProcess demo = ClusterProcess.start(directory, "demo")) {
      Matcher matcher = Pattern.compile("data is in (.*)\\.").matcher(demo.output());
      assertThat(matcher.find()).isTrue();
      Path demoData = Path.of(matcher.group(1));
      for (int index = 0; index < 3; index++) {
        Endpoint endpoint = Endpoint.readFrom(demoData.resolve("peer-" + index)).orElseThrow();
        assertThat(demo.output()).contains(endpoint.editorUrl());
        assertThat(Json.parseLines(new PeerClient(endpoint).getExport("manual")))
            .map(node -> node.get("type").asText())
            .contains("book", "chapter", "warning", "step", "entry");
      }

      demo.stop();

      assertThat(demoData).doesNotExist();
    }
  }

  private static List<PeerClient> createClients(Path clusterData, int peerCount)
      throws IOException {
    List<PeerClient> clients = new ArrayList<>();
    for (int index = 0; index < peerCount; index++) {
      Path peerData = clusterData.resolve("peer-" + index);
      clients.add(new PeerClient(Endpoint.readFrom(peerData).orElseThrow()));
    }
    return clients;
  }

  /** Inserts one node on each peer, and asserts that all of them then export the same manual. */
  private static void assertConvergence(List<PeerClient> clients, int expectedNodeCount)
      throws Exception {
    for (PeerClient client : clients) {
      client.postEdit(createInsert("root", "inspected"));
    }
    PeerClient.awaitSameVersion(clients);
    String export = clients.getFirst().getExport("manual");
    assertThat(export).hasLineCount(expectedNodeCount);
    for (PeerClient client : clients) {
      assertThat(client.getExport("manual")).isEqualTo(export);
    }
  }
}
