package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import keel.storage.blob.BlobStore;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Bad requests, stuck clients and stuck peers, against a peer that exits if its small heap fills.
 */
class LimitsTest {
  private static final Launcher CAPPED_KEEL =
      KEEL.withEnvironment("KEEL_JAVA_OPTS", "-Xmx160m -XX:MaxDirectMemorySize=96m");
  private static final String RELABEL = "{\"op\":\"relabel\",\"node\":\"root\",\"label\":\"x\"}";

  @TempDir Path directory;
  private final List<Socket> sockets = new ArrayList<>();
  private Workspace workspace;
  private PeerProcess peer;
  private PeerClient client;

  @BeforeEach
  void startPeer() throws Exception {
    workspace = new Workspace(directory);
    peer = workspace.startPeer(CAPPED_KEEL, workspace.createManual("first"));
    client = peer.createClient();
  }

  @AfterEach
  void killPeers() throws IOException {
    workspace.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void oversizedImportStoresNoPicture() throws Exception {
    Path picture = Files.writeString(directory.resolve("pump.svg"), "<svg/>");
    Path text =
        Files.writeString(
            directory.resolve("pump.xml"), "<para>" + "a".repeat(11 << 20) + "</para>");
    Path data = directory.resolve("first");

    assertFailure(
        KEEL.runCommand("import", "--data", data, picture, text), 1, "import it in parts");

    assertThat(new BlobStore(data).listBlobs().hashes()).isEmpty();
  }

  @Test
  void requestsPastALimitAreRefusedAndChangeNothing() throws Exception {
    String export = client.getExport("all");
    List<String> bodies =
        List.of(
            formatEdit(formatNestedInsert(1001)),
            formatEdit(formatNestedInsert(300_000)),
            formatEdit(String.join(",", Collections.nCopies(100_001, RELABEL))),
            formatEdit(
                formatInsert(
                    "{\"type\":\"a\",\"children\":["
                        + "{\"type\":\"a\"},".repeat(1_100_000)
                        + "{\"type\":\"a\"}]}")),
            formatEdit("[".repeat(5_000_000)),
            formatEdit(
                "{\"op\":\"text\",\"node\":\"root\",\"offset\":" + "9".repeat(5_000_000) + "}"),
            "{\"author\":\"" + "a".repeat(15 << 20) + "\",\"operations\":[" + RELABEL + "]}");

    for (String body : bodies) {
      PeerClient.Response response = client.sendRequest("POST", "/edits", body);
      assertThat(response.statusCode()).as(body.substring(0, 100)).isIn(400, 413);
      assertThat(response.body()).hasSizeLessThan(20_000).contains("\"message\"");
    }
    String oversizedHead =
        formatHead("POST /api/v1/edits", "Content-Length: " + ((16 << 20) + 1) + "\r\n");
    assertThat(openSocket(oversizedHead).getInputStream().readNBytes(12))
        .asString()
        .isEqualTo("HTTP/1.1 413");

    assertThat(client.getExport("all")).isEqualTo(export);
  }

  @Test
  void requestsAtTheLimitsAreSavedAndReachAnotherPeer() throws Exception {
    PeerClient other = joinPeer("second").createClient();

    client.sendRequest("POST", "/edits", formatEdit(formatNestedInsert(1000))).requireSuccess();
    String inserts =
        String.join(",", Collections.nCopies(10_000, formatInsert("{\"type\":\"para\"}")));
    client.sendRequest("POST", "/edits", formatEdit(inserts)).requireSuccess();

    PeerClient.awaitSameVersion(List.of(client, other));
    assertThat(other.getExport("all").lines()).hasSize(11_004);
  }

  @Test
  void concurrentLargeBodiesShareOneMemoryBudget() throws Exception {
    String body = " ".repeat(15 << 20) + formatEdit(RELABEL);
    Callable<Integer> upload = () -> client.sendRequest("POST", "/edits", body).statusCode();

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> statusCode : executor.invokeAll(Collections.nCopies(20, upload))) {
        assertThat(statusCode.get()).isIn(200, 503);
      }
    }

    assertThat(upload.call()).isEqualTo(200);
  }

  @Test
  void stuckClientsAndAPausedPeerStallNobody() throws Exception {
    PeerProcess paused = joinPeer("paused");
    PeerClient healthy = joinPeer("healthy").createClient();
    paused.pause();
    for (int index = 0; index < 100; index++) {
      openSocket("GET /api/v1/sta");
      openSocket(formatHead("POST /api/v1/edits", "Content-Length: 1000\r\n") + "{\"oper");
      sockets.add(RawClient.sendText(peer.awaitEndpoint().listen(), ""));
    }
    for (int index = 0; index < 10; index++) {
      openSocket(formatHead("GET /api/v1/events", ""));
    }

    // 20 MB of text exceed every socket buffer on the way to a stuck reader.
    Random random = new Random(1);
    byte[] bytes = new byte[50_000];
    for (int index = 0; index < 200; index++) {
      random.nextBytes(bytes);
      client.postEdit(createInsert("root", HexFormat.of().formatHex(bytes)));
    }
    for (int index = 0; index < 3; index++) {
      openSocket(formatHead("GET /api/v1/export", ""));
    }
    client.postEdit(createInsert("root", "after the exports"));
    PeerClient.awaitSameVersion(List.of(client, healthy));
    String export = client.getExport("all");
    paused.resume();

    PeerClient.awaitSameVersion(List.of(client, paused.createClient()));
    assertThat(export.lines()).hasSize(205);
    assertThat(paused.createClient().getExport("all").equals(export)).isTrue();
  }

  @Test
  void editThatWouldFillTheHeapIsRefused() throws Exception {
    String node =
        "{\"type\":\"a\",\"children\":["
            + "{\"type\":\"a\"},".repeat(490_000)
            + "{\"type\":\"a\"}]}";

    assertThat(client.sendRequest("POST", "/edits", formatEdit(formatInsert(node))).statusCode())
        .isEqualTo(413);
    client.postEdit(createInsert("root", "afterwards"));
  }

  @Test
  void stalledEventStreamsShareOneMemoryBudget() throws Exception {
    for (int index = 0; index < 150; index++) {
      openSocket(formatHead("GET /api/v1/events", ""));
    }

    for (int index = 0; index < 100; index++) {
      client.postEdit(createInsert("root", "x".repeat(100_000)));
    }

    assertThat(client.getExport("all").lines()).hasSize(104);
    assertThat(peer.readLog()).doesNotContain("OutOf");
  }

  private PeerProcess joinPeer(String name) throws Exception {
    String invitation = queryPeer("invite", peer.getDataDirectory()).strip();
    return workspace.startPeer(CAPPED_KEEL, directory.resolve(name), "--join", invitation);
  }

  private Socket openSocket(String text) throws Exception {
    sockets.add(RawClient.sendText(peer.awaitEndpoint().http(), text));
    return sockets.getLast();
  }

  private String formatHead(String requestLine, String headers) throws Exception {
    Endpoint endpoint = peer.awaitEndpoint();
    return requestLine
        + " HTTP/1.1\r\n"
        + RawClient.formatValidHeaders(endpoint)
        + headers
        + "\r\n";
  }

  private static String formatEdit(String operations) {
    return "{\"operations\":[" + operations + "]}";
  }

  private static String formatInsert(String node) {
    return "{\"op\":\"insert\",\"parent\":\"root\",\"node\":" + node + "}";
  }

  private static String formatNestedInsert(int levelCount) {
    return formatInsert(
        "{\"type\":\"a\",\"children\":[".repeat(levelCount) + "]}".repeat(levelCount));
  }
}
