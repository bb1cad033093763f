package keel.testkit.cli;

import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import keel.testkit.network.Partition;
import keel.testkit.network.PeerAddresses;
import keel.testkit.network.ProxyNetwork;
import keel.testkit.process.Directories;
import keel.testkit.process.Json;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import keel.testkit.workload.ExportValidator;
import keel.testkit.workload.ExportedNode;
import org.junit.jupiter.api.Test;

/** Failures that users of similar products have reported, on real processes. */
class ScenarioTest extends ProcessFixture {
  private static final long TIMEOUT_MILLIS = 100_000;

  private final Random random = new Random(1);
  private final List<String> createdIds = new ArrayList<>();

  @Test
  void chapterMovedDuringCatchUpSurvivesAKillAndMovesBack() throws Exception {
    PeerAddresses addresses =
        new PeerAddresses(ThreadLocalRandom.current().nextInt(10_000, 30_000));
    // At 2 Mbit/s the backlog of 1 MB takes four seconds.
    try (ProxyNetwork network = new ProxyNetwork(addresses, 2, Duration.ZERO, 2)) {
      PeerClient source = workspace.startPeer(data, listProxyOptions(addresses, 0)).createClient();
      String chapter = insertChapter(source, "root", 4999, 0);
      PeerProcess laptop = joinPeer("laptop", listProxyOptions(addresses, 1));
      PeerClient client = laptop.createClient();
      PeerClient.awaitSameVersion(List.of(source, client));
      String destination = client.getNode("root").get("children").get(0).asText();
      client.setOnline(false);
      List<String> backlog = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        backlog.add(insertChapter(source, chapter, 10, 1000));
      }

      client.setOnline(true);
      Polling.waitUntil("the catch-up has begun", () -> hasNode(client, backlog.getFirst()));
      client.postEdit(Map.of("op", "move", "node", chapter, "parent", destination));
      assertThat(hasNode(client, backlog.getLast())).as("the catch-up has ended").isFalse();
      laptop.kill();
      network.applyPartition(Partition.separateGroup(2, 1));
      laptop.restart();
      PeerClient restarted = laptop.createClient();
      assertThat(restarted.getNode(chapter).get("parent").asText()).isEqualTo(destination);
      restarted.postEdit(Map.of("op", "move", "node", chapter, "parent", "root"));
      network.healPartition();

      assertConverged(List.of(source, restarted));
      assertThat(source.getNode(chapter).get("parent")).isEqualTo(source.getNode("root").get("id"));
      assertThat(source.getNode(chapter).get("children")).hasSize(4999 + backlog.size());
    }
  }

  @Test
  void copiedDirectoryAndItsOriginalBothKeepTheirEdits() throws Exception {
    PeerProcess original = workspace.startPeer(data);
    insertChapter(original.createClient(), "root", 2, 4);
    original.pause();
    Directories.copyRecursively(data, directory.resolve("copy"));
    PeerClient copy =
        workspace
            .startPeer(directory.resolve("copy"), "--peer", original.awaitEndpoint().listen())
            .createClient();
    copy.setOnline(false);
    original.resume();

    List<PeerClient> clients = List.of(original.createClient(), copy);
    for (PeerClient client : clients) {
      insertChapter(client, "root", 2, 4);
    }
    copy.setOnline(true);

    assertConverged(clients);
  }

  @Test
  void restoredBackupIsEditedBeforeItLearnsItsOwnLaterEdits() throws Exception {
    PeerProcess laptop = workspace.startPeer(data);
    PeerProcess colleague = joinPeer("colleague");
    insertChapter(laptop.createClient(), "root", 2, 4);
    laptop.stop();
    Directories.copyRecursively(data, directory.resolve("backup"));
    laptop.restart();
    insertChapter(laptop.createClient(), "root", 2, 4);
    assertConverged(List.of(laptop.createClient(), colleague.createClient()));

    colleague.createClient().setOnline(false);
    laptop.kill();
    Directories.deleteRecursively(data);
    Files.move(directory.resolve("backup"), data);
    laptop.restart();
    insertChapter(laptop.createClient(), "root", 2, 4);
    colleague.createClient().setOnline(true);

    assertConverged(List.of(laptop.createClient(), colleague.createClient()));
  }

  @Test
  void catchUpFromFivePeersSurvivesACheckpointAndAKill() throws Exception {
    PeerProcess laptop = workspace.startPeer(data);
    List<PeerClient> clients = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      clients.add(joinPeer("source-" + index).createClient());
    }
    for (PeerClient source : clients) {
      source.setOnline(false);
      for (int index = 0; index < 20; index++) {
        insertChapter(source, "root", 500, 4);
      }
    }
    byte[] firstCheckpoint = Files.readAllBytes(data.resolve("checkpoint"));

    for (PeerClient source : clients) {
      source.setOnline(true);
    }
    // The sources keep editing, so the laptop is still behind when its checkpoint commits.
    while (Arrays.equals(firstCheckpoint, Files.readAllBytes(data.resolve("checkpoint")))) {
      assertThat(createdIds).as("nodes before a checkpoint").hasSizeLessThan(2_000_000);
      insertChapter(clients.get(random.nextInt(clients.size())), "root", 100, 4);
    }
    laptop.kill();
    assertThat(queryPeer("verify", data)).contains("is valid");
    laptop.restart();
    clients.add(laptop.createClient());

    assertConverged(clients);
    laptop.kill();
    assertThat(queryPeer("verify", data)).contains("is valid");
  }

  @Test
  void laptopAtANewAddressFindsTheOthersWithoutItsInviter() throws Exception {
    PeerProcess inviter = workspace.startPeer(data);
    List<PeerClient> clients = new ArrayList<>();
    clients.add(joinPeer("second").createClient());
    clients.add(joinPeer("third").createClient());
    PeerProcess laptop = joinPeer("laptop");
    PeerClient client = laptop.createClient();
    Polling.waitUntil(
        "the laptop knows all members",
        () -> client.getJson("/status?detail=true").get("members").size() == 3);

    inviter.stop();
    laptop.stop();
    assertThat(laptop.restartOn("127.0.0.2:0").listen()).startsWith("127.0.0.2:");
    clients.add(laptop.createClient());
    for (PeerClient author : clients) {
      insertChapter(author, "root", 1, 4);
    }

    assertConverged(clients);
  }

  @Test
  void joinerCutOffAsSoonAsItAnswersHasTheMemoryAreaAndEdits() throws Exception {
    importLargeMemoryArea();
    PeerAddresses addresses =
        new PeerAddresses(ThreadLocalRandom.current().nextInt(10_000, 30_000));
    // At 2 Mbit/s the memory area of 1 MB takes four seconds.
    try (ProxyNetwork network = new ProxyNetwork(addresses, 3, Duration.ZERO, 2)) {
      PeerClient source = workspace.startPeer(data, listProxyOptions(addresses, 0)).createClient();
      PeerClient colleague = joinPeer("colleague", listProxyOptions(addresses, 1)).createClient();
      PeerProcess joiner = joinPeer("joiner", listProxyOptions(addresses, 2));
      network.applyPartition(Partition.separateGroup(3, 1));
      joiner.restart();
      PeerClient client = joiner.createClient();
      assertThat(client.getStatus().get("hasMemoryArea").asBoolean()).isTrue();

      JsonNode chapters = client.getNode("root").get("children");
      String pumps = chapters.get(0).asText();
      String valves = chapters.get(1).asText();
      String paragraph = client.getNode(pumps).get("children").get(0).asText();
      String section = insertChapter(client, pumps, 1, 4);
      client.postEdit(Map.of("op", "text", "node", paragraph, "offset", 0, "insert", "Do "));
      client.postEdit(Map.of("op", "move", "node", pumps, "parent", valves));
      client.postEdit(Map.of("op", "delete", "node", valves));
      client.postEdit(Map.of("op", "restore", "node", valves));
      JsonNode split = client.postEdit(Map.of("op", "split", "node", pumps, "at", section));
      createdIds.add(split.get("created").get(0).asText());
      assertThat(client.getExport("manual")).contains("Do Tighten");
      network.healPartition();
      assertConverged(List.of(source, colleague, client));
    }
  }

  @Test
  void joinerWhoseSourceIsLostReadsTheManualAndSendsItsEditToASurvivor() throws Exception {
    importLargeMemoryArea();
    PeerAddresses addresses =
        new PeerAddresses(ThreadLocalRandom.current().nextInt(10_000, 30_000));
    try (ProxyNetwork _ = new ProxyNetwork(addresses, 3, Duration.ZERO, 2)) {
      PeerProcess source = workspace.startPeer(data, listProxyOptions(addresses, 0));
      PeerClient author = source.createClient();
      PeerClient survivor = joinPeer("survivor", listProxyOptions(addresses, 1)).createClient();
      String pumps = author.getNode("root").get("children").get(0).asText();
      survivor.setOnline(false);
      String valves = survivor.getNode("root").get("children").get(1).asText();
      survivor.postEdit(Map.of("op", "move", "node", valves, "parent", pumps));
      author.postEdit(Map.of("op", "delete", "node", pumps));
      survivor.setOnline(true);
      PeerClient.awaitSameVersion(List.of(author, survivor));
      survivor.setOnline(false);
      author.postEdit(createInsert("root", "Only in the checkpoint"));

      PeerClient joiner = joinPeer("joiner", listProxyOptions(addresses, 2)).createClient();
      source.kill();
      assertThat(joiner.getStatus().get("hasMemoryArea").asBoolean()).isTrue();
      assertThat(joiner.getNode(pumps).get("state").asText()).isEqualTo("retained");
      for (String path :
          List.of(
              "/export?format=jsonl",
              "/export?format=html",
              "/export?format=xml",
              "/pages/" + pumps,
              "/conflicts",
              "/nodes/" + pumps + "/conflicts")) {
        assertThat(joiner.sendRequest("GET", path, null).statusCode()).as(path).isEqualTo(200);
      }
      joiner.postEdit(createInsert("root", "From the joiner"));

      survivor.setOnline(true);
      PeerClient.awaitSameVersion(List.of(joiner, survivor));
      assertThat(survivor.getExport("all"))
          .contains("Only in the checkpoint", "From the joiner")
          .isEqualTo(joiner.getExport("all"));
      Polling.waitUntil(
          "the edit is confirmed", () -> joiner.getStatus().get("unsentEditCount").asInt() == 0);
    }
  }

  @Test
  void surrogatePairsStayWholeAndALoneSurrogateIsRefused() throws Exception {
    String cat = Character.toString(0x1F408);
    String sunglasses = Character.toString(0x1F60E);
    PeerProcess first = workspace.startPeer(data);
    PeerProcess second = joinPeer("second");
    PeerClient client = first.createClient();
    String node = client.postEdit(createInsert("root", cat)).get("created").get(0).asText();
    String edit =
        client
            .postEdit(Map.of("op", "text", "node", node, "offset", 0, "insert", sunglasses))
            .get("edit")
            .asText();

    String prefix = "{\"operations\":[{\"node\":\"" + node + "\",";
    Map<String, String> codesByOperation =
        Map.of(
            "\"op\":\"text\",\"offset\":0,\"insert\":\"\\ud83d\"", "bad_request",
            "\"op\":\"relabel\",\"label\":\"a\\udc08\"", "bad_request",
            "\"op\":\"setAttribute\",\"name\":\"a\",\"value\":\"\\udc08\\ud83d\"", "bad_request",
            "\"op\":\"text\",\"offset\":1,\"insert\":\"a\"", "bad_range",
            "\"op\":\"text\",\"offset\":0,\"delete\":3", "bad_range");
    for (Map.Entry<String, String> entry : codesByOperation.entrySet()) {
      JsonNode reply =
          client.sendRequest("POST", "/edits", prefix + entry.getKey() + "}]}").parseJson();
      assertThat(reply.path("code").asText()).as(entry.getKey()).isEqualTo(entry.getValue());
    }
    assertThat(second.createClient().hasEdit(edit, TIMEOUT_MILLIS)).isTrue();
    String export = client.getExport("all");
    first.restart();
    second.stop();
    second.restart();

    assertThat(Json.parseLines(export).getLast().get("text").asText()).isEqualTo(sunglasses + cat);
    assertThat(first.createClient().getExport("all")).isEqualTo(export);
    assertThat(second.createClient().getExport("all")).isEqualTo(export);
  }

  /** Makes {@link #data} a manual with 1 MB of deleted paragraphs. */
  private void importLargeMemoryArea() throws Exception {
    StringBuilder manual = new StringBuilder(Workspace.MANUAL);
    byte[] bytes = new byte[1000];
    for (int id = 100; id < 1100; id++) {
      random.nextBytes(bytes);
      manual.append(
          "{\"id\": %d, \"parent\": %d, \"type\": \"para\", \"state\": \"deleted\", \"text\": \"%s\"}\n"
              .formatted(id, id % 4 + 1, HexFormat.of().formatHex(bytes)));
    }
    data = directory.resolve("source");
    Path file = Files.writeString(directory.resolve("deleted.jsonl"), manual);
    Workspace.KEEL.runCommand("init", "--data", data, "--import", file).requireSuccess();
  }

  /** Returns the id of a new chapter whose paragraphs each compress to {@code byteCount} bytes. */
  private String insertChapter(PeerClient client, String parent, int paragraphCount, int byteCount)
      throws IOException, InterruptedException {
    List<Object> children = new ArrayList<>();
    byte[] bytes = new byte[byteCount];
    for (int index = 0; index < paragraphCount; index++) {
      random.nextBytes(bytes);
      children.add(Map.of("type", "para", "text", HexFormat.of().formatHex(bytes)));
    }
    Map<String, Object> chapter = Map.of("type", "chapter", "children", children);
    JsonNode created =
        client.postEdit(Map.of("op", "insert", "parent", parent, "node", chapter)).get("created");
    created.forEach(id -> createdIds.add(id.asText()));
    return created.get(0).asText();
  }

  private static boolean hasNode(PeerClient client, String id)
      throws IOException, InterruptedException {
    return client.sendRequest("GET", "/nodes/" + id, null).statusCode() == 200;
  }

  /** Asserts identical exports: one tree that shows every created node, and no other new one. */
  private void assertConverged(List<PeerClient> clients) throws Exception {
    PeerClient.awaitSameVersion(clients);
    String export = clients.getFirst().getExport("all");
    for (PeerClient client : clients) {
      assertThat(client.getExport("all").equals(export)).as("the exports are equal").isTrue();
    }
    ExportValidator validator = new ExportValidator();
    ExportedNode.readAll(
        new ByteArrayInputStream(export.getBytes(StandardCharsets.UTF_8)), validator::addNode);
    validator.checkComplete();
    assertThat(createdIds.stream().filter(id -> !validator.containsNode(id))).isEmpty();
    assertThat(validator.getVisibleCount())
        .isEqualTo(Workspace.MANUAL.lines().count() + createdIds.size());
  }
}
