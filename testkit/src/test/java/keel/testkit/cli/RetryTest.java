package keel.testkit.cli;

import static keel.testkit.cli.Workspace.createInsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import keel.testkit.process.Directories;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;

/** Requests that are repeated with the same idempotency key. */
class RetryTest extends ProcessFixture {
  private static final Object INSERT =
      Map.of("operations", List.of(createInsert("root", "Depressurize")));

  @Test
  void retryAfterAStartFromAnOldCopyGetsTheFirstReply() throws Exception {
    PeerClient colleague = workspace.startPeer(data).createClient();
    PeerProcess laptop = joinPeer("laptop");
    JsonNode reply = saveAndRestoreOldCopy(laptop, colleague);
    laptop.restart();
    PeerClient.awaitSameVersion(List.of(colleague, laptop.createClient()));

    assertThat(postWithKey(laptop.createClient(), "/edits", INSERT)).isEqualTo(reply);
    laptop.restart();
    assertThat(postWithKey(laptop.createClient(), "/edits", INSERT)).isEqualTo(reply);

    assertThat(laptop.createClient().getExport("all")).containsOnlyOnce("Depressurize");
  }

  @Test
  void retryThatIsAppliedBeforeTheFirstEditReturnsIsAConflict() throws Exception {
    PeerClient colleague = workspace.startPeer(data).createClient();
    PeerProcess laptop = joinPeer("laptop");
    JsonNode first = saveAndRestoreOldCopy(laptop, colleague);
    colleague.setOnline(false);
    laptop.restart();
    JsonNode second = postWithKey(laptop.createClient(), "/edits", INSERT);

    colleague.setOnline(true);

    Polling.waitUntil(
        "a conflict is listed", () -> !colleague.getJson("/conflicts").get("items").isEmpty());
    JsonNode conflict = colleague.getJson("/conflicts").at("/items/0");
    assertThat(conflict.get("kind").asText()).isEqualTo("repeated_request");
    assertThat(conflict.get("sides").findValues("entry"))
        .containsExactly(first.get("edit"), second.get("edit"));
    colleague.postEdit(Map.of("op", "dismiss", "conflict", conflict.get("id")));
    assertThat(colleague.getJson("/conflicts").get("items")).isEmpty();
  }

  @Test
  void retriedRevertKeepsLaterText() throws Exception {
    PeerClient client = workspace.startPeer(data).createClient();
    JsonNode creation = client.postEdit(createInsert("root", "50 Nm"));
    String node = creation.at("/created/0").asText();
    client.postEdit(createTyping(node, "1"));
    String path = "/nodes/" + node + "/revert";
    Object body = Map.of("edit", creation.get("edit"));
    JsonNode reply = postWithKey(client, path, body);

    assertThat(postWithKey(client, path, body)).isEqualTo(reply);
    client.postEdit(createTyping(node, "Dry: "));
    assertThat(postWithKey(client, path, body)).isEqualTo(reply);

    assertThat(client.getNode(node).get("text").asText()).isEqualTo("Dry: 50 Nm");
  }

  @Test
  void retriedColumnDeletionCanBeUndoneWhole() throws Exception {
    PeerProcess peer = workspace.startPeer(data);
    Object entry = Map.of("type", "entry", "text", "25");
    Object row = Map.of("type", "row", "children", List.of(entry, entry));
    Object table = Map.of("type", "table", "children", Collections.nCopies(600, row));
    JsonNode creation =
        peer.createClient().postEdit(Map.of("op", "insert", "parent", "root", "node", table));
    String path = "/tables/" + creation.at("/created/0").asText() + "/edits";
    Callable<JsonNode> request =
        () ->
            postWithKey(
                peer.createClient(), path, Map.of("command", "deleteColumn", "column", "1"));
    int nodeCount = peer.createClient().getStatus().get("nodeCount").asInt();
    List<Future<JsonNode>> concurrentReplies;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      concurrentReplies = executor.invokeAll(Collections.nCopies(3, request));
    }
    peer.restart();

    JsonNode reply = request.call();

    PeerClient client = peer.createClient();
    assertThat(concurrentReplies).extracting(Future::get).containsOnly(reply);
    assertThat(client.getStatus().get("nodeCount").asInt()).isEqualTo(nodeCount - 600);
    for (int index = reply.get("edits").size() - 1; index >= 0; index--) {
      client.postEdit(Map.of("op", "undo", "edit", reply.get("edits").get(index)));
    }
    assertThat(client.getStatus().get("nodeCount").asInt()).isEqualTo(nodeCount);
  }

  /** Leaves {@code laptop} stopped, with a directory from before the edit that it replied to. */
  private JsonNode saveAndRestoreOldCopy(PeerProcess laptop, PeerClient colleague)
      throws Exception {
    Path copy = directory.resolve("copy");
    Polling.waitUntil(
        "the join has ended",
        () -> laptop.createClient().getStatus().get("hasHistory").asBoolean());
    laptop.stop();
    Directories.copyRecursively(laptop.getDataDirectory(), copy);
    laptop.restart();
    JsonNode reply = postWithKey(laptop.createClient(), "/edits", INSERT);
    PeerClient.awaitSameVersion(List.of(colleague, laptop.createClient()));
    laptop.kill();
    Directories.deleteRecursively(laptop.getDataDirectory());
    Files.move(copy, laptop.getDataDirectory());
    return reply;
  }

  private static Object createTyping(String node, String text) {
    return Map.of("op", "text", "node", node, "offset", 0, "insert", text);
  }

  private static JsonNode postWithKey(PeerClient client, String path, Object body)
      throws Exception {
    return client
        .sendRequest("POST", path, body, "Idempotency-Key", "key")
        .requireSuccess()
        .parseJson();
  }
}
