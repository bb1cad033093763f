package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.testkit.process.Directories;
import keel.testkit.process.Json;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs this build on the data that the first release wrote; see testkit/fixtures/README.md. */
class UpgradeTest {
  /** By the release's id. The id of a text conflict now also covers the values of its sides. */
  private static final Map<String, String> TEXT_CONFLICT_IDS =
      Map.of(
          "y7ep7gxv17ey-1d_1h2yyw7fggx3f",
          "y7ep7gxv17ey-1d_1erhfsf92k721",
          "y7ep7gxv17ey-83_10ts60q3yqpi9",
          "y7ep7gxv17ey-83_yiamwxxktzgv");

  private static final Path FIXTURES = Launcher.findCheckout().resolve("testkit/fixtures/format-1");

  @TempDir Path directory;
  private Workspace workspace;

  @BeforeEach
  void createWorkspace() {
    workspace = Workspace.createForFixtures(directory);
  }

  @AfterEach
  void killPeers() {
    workspace.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"workstation", "laptop", "tablet"})
  void directoryOpensWhole(String name) throws Exception {
    Path data = copyFixture(name);
    assertExport(
        name, KEEL.runCommand("export", "--data", data, "--scope", "all").requireSuccess());
    assertUnchanged(name);

    PeerClient client = workspace.startPeer(data).createClient();

    assertShowsExpectedValues(name, client);
    for (JsonNode receipt : readExpected(name, "receipts")) {
      Object body = Map.of("operations", List.of(createInsert("root", "retried")));
      assertFields(
          receipt.get("reply"),
          client
              .sendRequest("POST", "/edits", body, "Idempotency-Key", receipt.get("key").asText())
              .parseJson());
    }
    assertThat(queryPeer("verify", data)).contains("is valid");
  }

  @Test
  void joinerRebuildsANamedReleaseFromEditsOfFormatOne() throws Exception {
    Path data = copyFixture("workstation");
    PeerClient issuer = workspace.startPeer(data).createClient();
    String expected = queryPeer("export", data);
    issuer.sendRequest("POST", "/releases", Map.of("name", "A")).parseJson();
    issuer.postEdit(createInsert("root", "Later"));

    Path joined = directory.resolve("joiner");
    PeerClient joiner =
        workspace.startPeer(joined, "--join", queryPeer("invite", data).strip()).createClient();
    Polling.waitUntil("the history", () -> joiner.getStatus().get("hasHistory").asBoolean());
    assertThat(KEEL.runCommand("export", "--data", joined, "--release", "A").requireSuccess())
        .isEqualTo(expected);
  }

  @Test
  void revertOfALocationKeepsAStepOutOfAnUndoneSplitOfTheRelease() throws Exception {
    PeerClient client = workspace.startPeer(copyFixture("workstation")).createClient();
    String path = "/nodes/y7ep7gxv17ey-33";
    JsonNode parent = client.getJson(path).get("parent");

    for (JsonNode version : client.getJson(path + "/history").get("items")) {
      client.sendRequest(
          "POST",
          path + "/revert",
          Map.of("edit", version.get("edit"), "fields", List.of("location")));

      assertThat(client.getJson(path).get("parent")).isEqualTo(parent);
    }
  }

  @Test
  void textConflictOfTheReleaseKeepsItsSidesThroughAnEditAndCanBeResolved() throws Exception {
    PeerClient client = workspace.startPeer(copyFixture("workstation")).createClient();
    String node = "y7ep7gxv17ey-1d";
    String formerId = node + "_1h2yyw7fggx3f";
    client.postEdit(Map.of("op", "text", "node", node, "offset", 0, "delete", 6, "insert", "Turn"));
    assertThat(client.getJson("/nodes/" + node).get("text").asText())
        .isEqualTo("Turn the bolts to 60 Nm.");

    assertThatThrownBy(
            () -> client.postEdit(Map.of("op", "resolve", "conflict", formerId, "side", 1)))
        .hasMessageContaining("unknown_conflict");
    String conflictId =
        client.getJson("/conflicts").findValuesAsText("id").stream()
            .filter(id -> id.startsWith(node + "_"))
            .findFirst()
            .orElseThrow();
    client.postEdit(Map.of("op", "resolve", "conflict", conflictId, "side", 1));
    assertThat(client.getJson("/nodes/" + node).get("text").asText())
        .isEqualTo("Torque the bolts to 55 Nm.");
  }

  @Test
  void sectionSplitThatTheReleaseUndidCanBeRedone() throws Exception {
    PeerClient client = workspace.startPeer(copyFixture("workstation")).createClient();
    JsonNode reply = client.postEdit(Map.of("op", "undo", "edit", "1prl7q0whsfh6-48"));

    assertThat(reply.get("skipped")).isEmpty();
    assertThat(Json.parseLines(client.getExport("manual")))
        .filteredOn(node -> node.get("parent").asText().equals("1prl7q0whsfh6-40"))
        .extracting(node -> node.get("text").asText())
        .containsExactly("Drain the line.", "Tag it out.");
  }

  @Test
  void backupIsRestoredWholeAndOnlyRead() throws Exception {
    Path restored = directory.resolve("restored");

    KEEL.runCommand("restore", "--data", restored, "--from", copyFixture("backup"))
        .requireSuccess();

    assertUnchanged("backup");
    assertShowsExpectedValues("backup", workspace.startPeer(restored).createClient());
  }

  @Test
  void unsentEditsOfTheReleaseCanBeUndone() throws Exception {
    Path data = copyFixture("workstation");
    PeerClient client = workspace.startPeer(data).createClient();
    List<JsonNode> receipts = readExpected("workstation", "receipts");
    int unsentCount = client.getStatus().get("unsentEditCount").asInt();

    for (JsonNode receipt : receipts.reversed().subList(0, unsentCount)) {
      client.postEdit(Map.of("op", "undo", "edit", receipt.at("/reply/edit")));
    }

    assertThat(listUnsentPart(Json.parseLines(client.getExport("all"))))
        .hasSizeGreaterThan(100)
        .isEqualTo(listUnsentPart(readExpected("backup", "export")));
  }

  @Test
  void peersThatMigratedAtDifferentVersionsConvergeWithTheirUnsentEdits() throws Exception {
    List<String> names = List.of("workstation", "laptop", "tablet");
    PeerProcess workstation = workspace.startPeer(copyFixture(names.getFirst()));
    String address = workstation.awaitEndpoint().listen();
    List<PeerClient> clients = new ArrayList<>(List.of(workstation.createClient()));
    for (String name : names.subList(1, names.size())) {
      clients.add(workspace.startPeer(copyFixture(name), "--peer", address).createClient());
    }
    String invitation = FIXTURES.resolve("invitation.txt").toString();
    clients.add(
        workspace
            .startPeer(directory.resolve("joiner"), "--join-file", invitation, "--peer", address)
            .createClient());

    PeerClient.awaitSameVersion(clients);

    PeerClient first = clients.getFirst();
    for (PeerClient client : clients) {
      Polling.waitUntil(
          "the peer has the history", () -> client.getStatus().get("hasHistory").asBoolean());
      assertThat(client.getExport("all")).isEqualTo(first.getExport("all"));
      assertThat(client.getJson("/conflicts")).isEqualTo(first.getJson("/conflicts"));
      assertThat(client.getStatus().get("treeHash")).isEqualTo(first.getStatus().get("treeHash"));
    }
    for (String name : names) {
      for (JsonNode receipt : readExpected(name, "receipts")) {
        assertThat(first.hasEdit(receipt.at("/reply/edit").asText(), 0)).as("%s", receipt).isTrue();
      }
      assertThat(queryPeer("verify", directory.resolve(name))).contains("is valid");
    }
  }

  private Path copyFixture(String name) throws IOException {
    Directories.copyRecursively(FIXTURES.resolve(name), directory.resolve(name));
    return directory.resolve(name);
  }

  private void assertUnchanged(String name) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(name))) {
      assertThat(files)
          .allSatisfy(
              file ->
                  assertThat(file)
                      .hasSameBinaryContentAs(FIXTURES.resolve(directory.relativize(file))));
    }
  }

  private static void assertShowsExpectedValues(String name, PeerClient client) throws Exception {
    assertThat(FIXTURES.resolve("expected", name, "version.txt"))
        .hasContent(client.getStatus().get("version").asText());
    assertExport(name, client.getExport("all"));
    List<JsonNode> conflicts = readExpected(name, "conflicts");
    for (JsonNode item : conflicts) {
      String id = item.get("id").asText();
      ((ObjectNode) item).put("id", TEXT_CONFLICT_IDS.getOrDefault(id, id));
    }
    assertFields(
        Json.MAPPER.valueToTree(conflicts),
        omitCrossingMoves(client.getJson("/conflicts").get("items")));
    List<JsonNode> memory = readExpected(name, "memory");
    // On the laptop, the release counted a child that had been deleted separately.
    for (JsonNode item : memory) {
      if (name.equals("laptop") && item.get("node").asText().matches("y7ep7gxv17ey-(at|43)")) {
        ((ObjectNode) item).put("nodeCount", 4);
      }
    }
    assertFields(Json.MAPPER.valueToTree(memory), client.getJson("/memory").get("items"));
    for (JsonNode history : readExpected(name, "history")) {
      JsonNode items =
          client.getJson("/nodes/" + history.get("node").asText() + "/history").get("items");

      assertFields(history.get("items"), omitHiddenValues(history, items));
    }
  }

  /**
   * The release listed no version for a label or attribute that arrived after a later one, and none
   * of another node.
   */
  private static JsonNode omitHiddenValues(JsonNode history, JsonNode versions) {
    List<JsonNode> listed = new ArrayList<>();
    for (int index = 0; index < versions.size(); index++) {
      JsonNode version = versions.get(index);
      boolean isHidden =
          version
                  .get("changes")
                  .valueStream()
                  .allMatch(change -> change.asText().matches("label|attributes"))
              && version.get("timeMillis").asLong()
                  < versions.path(index + 1).path("timeMillis").asLong();
      if (!version.has("otherNode")
          && (!isHidden || history.findValues("edit").contains(version.get("edit")))) {
        listed.add(version);
      }
    }
    return Json.MAPPER.valueToTree(listed);
  }

  private static void assertExport(String name, String export) throws IOException {
    assertFields(
        Json.MAPPER.valueToTree(readExpected(name, "export")),
        Json.MAPPER.valueToTree(Json.parseLines(export)));
  }

  /** Asserts equality, except that an item of {@code actual} may have fields of a later release. */
  private static void assertFields(JsonNode expected, JsonNode actual) {
    if (expected.isArray()) {
      for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
        assertFields(expected.get(index), actual.get(index));
      }
      assertThat(actual).hasSameSizeAs(expected);
    } else {
      ObjectNode known = actual.deepCopy();
      known.properties().removeIf(field -> !expected.has(field.getKey()));
      assertThat((Object) known).isEqualTo(expected);
    }
  }

  /**
   * Returns the content of the visible nodes in the part of the manual that has the unsent edits.
   */
  private static List<String> listUnsentPart(List<JsonNode> export) {
    return export.stream()
        .dropWhile(node -> !node.get("label").asText().equals("Unsent"))
        .takeWhile(node -> !node.get("type").asText().equals("table"))
        .map(node -> "%s %s %s".formatted(node.get("parent"), node.get("label"), node.get("text")))
        .toList();
  }

  /** The release did not list the move that a rejected one crossed. */
  private static JsonNode omitCrossingMoves(JsonNode conflicts) throws IOException {
    return Json.MAPPER.readTree(
        conflicts.toString().replaceAll(",\\{\"action\":\"crossing_move\"[^}]*}", ""));
  }

  private static List<JsonNode> readExpected(String name, String list) throws IOException {
    String lines = Files.readString(FIXTURES.resolve("expected", name, list + ".jsonl"));
    if (list.equals("history")) { // The release credited the merged characters to one author.
      lines = lines.replaceAll("(\"author\":\"laptop\"[^{}]*bolts to )65", "$160");
      lines = lines.replaceAll("(\"author\":\"workstation\"[^{}]*bolts to )65", "$155");
    } else if (list.equals(
        "export")) { // It also showed them, although the authors wrote 55 and 60.
      lines = lines.replace("bolts to 65", "bolts to 60");
    }
    return Json.parseLines(lines);
  }
}
