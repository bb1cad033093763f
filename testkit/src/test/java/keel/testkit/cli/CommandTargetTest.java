package keel.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Directories;
import keel.testkit.process.Endpoint;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.Test;

/** A command acts once, and only on the peer of the directory that it names. */
class CommandTargetTest extends ProcessFixture {
  private static final String ENDPOINT_FILE = "endpoint.json";

  @Test
  void markReadRefusesASubtree() throws Exception {
    assertFailure(
        KEEL.runCommand("changes", "--data", directory.toString(), "--node", "a-1", "--mark-read"),
        1,
        "whole manual");
  }

  @Test
  void copiedEndpointDoesNotLeadToTheOriginalPeer() throws Exception {
    Path copy = directory.resolve("copy");
    Directories.copyRecursively(data, copy);
    PeerProcess original = workspace.startPeer(data);
    Files.copy(data.resolve(ENDPOINT_FILE), copy.resolve(ENDPOINT_FILE));

    assertFailure(KEEL.runCommand("replace", "--data", copy, "50", "99"), 1, "no peer is running");

    assertThat(queryPeer("status", copy)).containsPattern("State +stopped");
    assertThat(original.createClient().getExport("all")).contains("50 Nm");
  }

  @Test
  void serverWithoutAnIdentityProofGetsNoSecretAndIsNotBelieved() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    Endpoint endpoint = peer.awaitEndpoint();
    peer.kill();
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestURI() + " " + exchange.getRequestHeaders().entrySet());
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      Path file = data.resolve(ENDPOINT_FILE);
      String address = "127.0.0.1:" + server.getAddress().getPort();
      Files.writeString(file, Files.readString(file).replace(endpoint.http(), address));

      assertFailure(KEEL.runCommand("release", "--data", data, "B"), 1, "no peer is running");
      assertThat(queryPeer("export", data)).contains("50 Nm");
    } finally {
      server.stop(0);
    }

    assertThat(requests)
        .isNotEmpty()
        .allMatch(
            request -> request.startsWith("/identity?") && !request.contains(endpoint.token()));
  }

  @Test
  void damagedEndpointFileCountsAsStale() throws Exception {
    for (String content : List.of("", "\0".repeat(200), "{\"pid\":1")) {
      Files.writeString(data.resolve(ENDPOINT_FILE), content);
      assertThat(queryPeer("status", data)).containsPattern("State +stopped");
    }
  }

  @Test
  void importWithoutAReplyIsSavedOnceAfterTheRestart() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    FutureTask<CommandResult> command = startImportWithFailingSync(peer);
    peer.restart();

    CommandResult result = command.get();

    // On a loaded machine the restart may take longer than the command waits.
    if (result.exitStatus() != 0) {
      assertFailure(result, 1, "may or may not have taken effect");
    }
    assertThat(peer.createClient().getExport("all")).containsOnlyOnce("Imported chapter");
  }

  @Test
  void importWithoutAReplyOrARestartReportsAnUnknownOutcome() throws Exception {
    FutureTask<CommandResult> command = startImportWithFailingSync(workspace.startPeer(data));

    assertFailure(command.get(), 1, "may or may not have taken effect");
  }

  @Test
  void importAtAnInvalidPositionStoresNoPicture() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("pump.svg"), "<svg xmlns=\"http://www.w3.org/2000/svg\"/>");
    Object[] command = {"import", "--data", data, "--after", "root", file};

    assertFailure(KEEL.runCommand(command), 1, "not a visible child");
    PeerProcess peer = workspace.startPeer(data);
    assertFailure(KEEL.runCommand(command), 1, "not a visible child");

    peer.stop();
    assertThat(queryPeer("verify", data)).doesNotContain("pictures");
  }

  @Test
  void startingPeerWaitsForACommandThatReadsTheDirectory() throws Exception {
    try (FileChannel channel = FileChannel.open(data.resolve("lock"));
        FileLock lock = channel.lock(0, Long.MAX_VALUE, true);
        PeerProcess peer = PeerProcess.launch(KEEL, data)) {
      Thread.sleep(5_000); // A peer that does not wait has usually exited by now.
      lock.release();

      assertThat(peer.createClient().getExport("all")).contains("50 Nm");
    }
  }

  /** Returns once {@code peer} has logged the import and exited. */
  private FutureTask<CommandResult> startImportWithFailingSync(PeerProcess peer) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("chapter.jsonl"),
            "{\"id\":1,\"parent\":null,\"type\":\"chapter\",\"label\":\"Imported chapter\"}");
    peer.createClient().postEdit(Workspace.createInsert("root", "first edit"));
    FutureTask<CommandResult> command =
        new FutureTask<>(() -> KEEL.runCommand("import", "--data", data, file));
    try (var _ = SystemCallFault.inject(peer, "fsync,fdatasync", "EIO")) {
      Thread.startVirtualThread(command);
      assertThat(peer.awaitExit()).isEqualTo(1);
    }
    return command;
  }
}
