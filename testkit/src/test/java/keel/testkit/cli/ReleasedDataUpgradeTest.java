package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.formats.ShownContentHash;
import keel.storage.directory.DataDirectory;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs this build on the data that formats 2 to 4 wrote; see testkit/fixtures/README.md. */
class ReleasedDataUpgradeTest {
  private static final Path FIXTURES = Launcher.findCheckout().resolve("testkit/fixtures");

  /** The paragraphs with concurrent changes of one sentence, whose merge no edit has stored. */
  private static final String UNSTORED_MERGE_ID_REGEX =
      "(15e6sm1yp3pia|1m6e1r30w2hg0)-(1d|1n|6n|77|97|9h|eh|f1)";

  @TempDir Path directory;
  private Workspace workspace;
  private Path fixtures = FIXTURES.resolve("format-2");

  @BeforeEach
  void createWorkspace() {
    workspace = Workspace.createForFixtures(directory);
  }

  @AfterEach
  void killPeers() {
    workspace.close();
  }

  @ParameterizedTest
  @CsvSource({
    "2, workstation",
    "2, laptop",
    "2, tablet",
    "2, backup",
    "3, workstation",
    "3, laptop",
    "3, tablet",
    "3, backup",
    "4, workstation",
    "4, laptop",
    "4, tablet",
    "4, backup"
  })
  void directoryOpensWhole(int formatVersion, String name) throws Exception {
    selectFormat(formatVersion);
    Path data = copyFixture(name);
    PeerClient client = workspace.startPeer(data).createClient();

    assertThat(fixtures.resolve("expected", name, "version.txt"))
        .hasContent(client.getStatus().get("version").asText());
    List<JsonNode> lines = Json.parseLines(client.getExport("all"));
    if (formatVersion == 2) {
      // It exported no positions of deleted nodes or retained cells, and no marks of sides.
      for (JsonNode line : lines) {
        line.path("conflicts").forEach(item -> ((ObjectNode) item).remove("sides"));
        ((ObjectNode) line).remove(List.of("index", "column"));
      }
    }
    List<JsonNode> expectedLines = readExpected(name, "export");
    List<JsonNode> unstoredMerges =
        expectedLines.stream()
            .filter(line -> line.get("id").asText().matches(UNSTORED_MERGE_ID_REGEX))
            // Some directories lack the changes.
            .filter(line -> !line.get("text").asText().equals("Torque the bolts to 50 Nm."))
            .toList();
    unstoredMerges.forEach(line -> applySentenceRule((ObjectNode) line));
    assertThat(lines).containsExactlyElementsOf(expectedLines);
    assertThat(client.getJson("/conflicts?limit=1000").findValuesAsText("node"))
        .containsAll(unstoredMerges.stream().map(line -> line.get("id").asText()).toList())
        .containsAll(
            readExpected(name, "conflicts").stream()
                .map(item -> item.get("node").asText())
                .toList());
    assertThat(client.getJson("/memory").get("items"))
        .containsExactlyElementsOf(readExpected(name, "memory"));
    for (JsonNode receipt : readExpected(name, "receipts")) {
      Object body = Map.of("operations", List.of(createInsert("root", "retried")));
      JsonNode reply =
          client
              .sendRequest("POST", "/edits", body, "Idempotency-Key", receipt.get("key").asText())
              .parseJson();
      assertThat(reply.get("edit")).isEqualTo(receipt.at("/reply/edit"));
    }
    assertThat(KEEL.runCommand("export", "--data", data, "--format", "html").requireSuccess())
        .contains("data:image/svg+xml");
    assertThat(queryPeer("verify", data)).contains("is valid");
    assertThat(client.getStatus().get("repairs")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2, laptop",
    "2, backup",
    "2, publisher",
    "3, laptop",
    "3, backup",
    "3, publisher",
    "4, laptop",
    "4, backup",
    "4, publisher"
  })
  void releasesKeepTheirBytesOnTheIssuerAndOnAJoiner(int formatVersion, String name)
      throws Exception {
    selectFormat(formatVersion);
    Path data = copyFixture(name);
    assertReleases(name, data);
    workspace.startPeer(data).createClient();
    assertReleases(name, data);

    Path joined = directory.resolve("joiner");
    PeerClient joiner =
        workspace.startPeer(joined, "--join", queryPeer("invite", data).strip()).createClient();
    Polling.waitUntil("the history", () -> joiner.getStatus().get("hasHistory").asBoolean());
    assertReleases(name, joined);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void peersConvergeWithTheirUnsentEditsAndReleases(int formatVersion) throws Exception {
    selectFormat(formatVersion);
    PeerProcess workstation = workspace.startPeer(copyFixture("workstation"));
    List<PeerClient> clients = new ArrayList<>(List.of(workstation.createClient()));
    for (String name : List.of("laptop", "tablet")) {
      clients.add(
          workspace
              .startPeer(copyFixture(name), "--peer", workstation.awaitEndpoint().listen())
              .createClient());
    }
    PeerClient.awaitSameVersion(clients);

    for (PeerClient client : clients) {
      Polling.waitUntil("the history", () -> client.getStatus().get("hasHistory").asBoolean());
      assertThat(client.getExport("all")).isEqualTo(clients.getFirst().getExport("all"));
    }
    for (String name : List.of("workstation", "laptop", "tablet")) {
      for (JsonNode receipt : readExpected(name, "receipts")) {
        assertThat(clients.getLast().hasEdit(receipt.at("/reply/edit").asText(), 0))
            .as("%s", receipt)
            .isTrue();
      }
      assertReleases("laptop", directory.resolve(name));
    }
  }

  /**
   * Peers of one version must show the same manual. Once that version is released, a changed hash
   * needs new format and protocol versions.
   */
  @ParameterizedTest
  @CsvSource({"2, 5:53590d7c2f0f3db1", "3, 5:941dd5ed2ef224b3", "4, 5:8f687aa2985c2730"})
  void mergeResultsAreThoseOfTheFormatVersion(int formatVersion, String expected) throws Exception {
    selectFormat(formatVersion);
    long hash =
        ShownContentHash.computeHash(
            new DataDirectory(copyFixture("publisher")).openReadOnly().document());
    assertThat(Edit.FORMAT_VERSION + ":" + Long.toHexString(hash)).isEqualTo(expected);
  }

  @Test
  void paragraphThatFormatTwoWronglyDeletedReturns() throws Exception {
    PeerProcess peer = workspace.startPeer(copyFixture("diverged"));
    String export = peer.createClient().getExport("manual");
    assertThat(export).contains("Never open it under pressure.");
    peer.restart();
    assertThat(peer.createClient().getExport("manual")).isEqualTo(export);
  }

  @ParameterizedTest
  @CsvSource({"stale-logged, 0", "stale-checkpointed, 0", "stale-restarted, 1"})
  void textSideWithCounterZeroIsReplayedAndDelivered(String name, int recordedRepairCount)
      throws Exception {
    Path data = copyFixture(name);
    PeerProcess process = workspace.startPeer(data);
    PeerClient deleter = process.createClient();
    String export = deleter.getExport("all");
    JsonNode conflicts = deleter.getJson("/conflicts").get("items");
    assertThat(export).contains("Torque to 15 Nm.", "Later work");
    assertThat(conflicts.findValuesAsText("value")).containsExactly("15", "120");

    Path colleagueData = copyFixture(name + "-colleague");
    Path joinerData = directory.resolve("joiner");
    List<PeerClient> clients =
        List.of(
            deleter,
            workspace
                .startPeer(colleagueData, "--peer", process.awaitEndpoint().listen())
                .createClient(),
            workspace
                .startPeer(joinerData, "--join", queryPeer("invite", data).strip())
                .createClient());
    PeerClient.awaitSameVersion(clients);
    for (PeerClient client : clients) {
      Polling.waitUntil("the history", () -> client.getStatus().get("hasHistory").asBoolean());
      assertThat(client.getExport("all")).isEqualTo(export);
      assertThat(client.getJson("/conflicts").get("items")).isEqualTo(conflicts);
    }
    assertThat(deleter.getStatus().get("repairs")).hasSize(recordedRepairCount);
    for (Path peerData : List.of(data, colleagueData, joinerData)) {
      assertThat(queryPeer("verify", peerData)).contains("is valid");
    }
  }

  private void selectFormat(int formatVersion) {
    fixtures = FIXTURES.resolve("format-" + formatVersion);
  }

  private Path copyFixture(String name) throws IOException {
    Directories.copyRecursively(fixtures.resolve(name), directory.resolve(name));
    return directory.resolve(name);
  }

  private void assertReleases(String name, Path data) throws Exception {
    assertReleaseHashes(readExpected(name, "releases"), data);
  }

  static void assertReleaseHashes(List<JsonNode> releases, Path data) throws Exception {
    assertThat(releases).isNotEmpty();
    for (JsonNode release : releases) {
      String export =
          KEEL.runCommand("export", "--data", data, "--release", release.get("name").asText())
              .requireSuccess();
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(export.getBytes(StandardCharsets.UTF_8));
      assertThat(HexFormat.of().formatHex(hash))
          .as("%s", release)
          .isEqualTo(release.get("sha256").asText());
    }
  }

  private List<JsonNode> readExpected(String name, String list) throws IOException {
    return Json.parseLines(Files.readString(fixtures.resolve("expected", name, list + ".jsonl")));
  }

  /** Makes the sides of {@code line}, which has one sentence, its authors' whole versions. */
  private static void applySentenceRule(ObjectNode line) {
    if (!line.has("conflicts")) {
      assertThat(line.get("text").asText()).isEqualTo("Tighten the bolts to 60 Nm.");
      line.put("text", "Torque the bolts to 60 Nm.")
          .putArray("conflicts")
          .addObject()
          .put("kind", "concurrent_text")
          .put("from", 0)
          .put("to", 26)
          .putArray("values")
          .add("Torque the bolts to 60 Nm.")
          .add("Tighten the bolts to 50 Nm.");
    }
    String text = line.get("text").asText();
    ObjectNode conflict = (ObjectNode) line.at("/conflicts/0");
    int from = conflict.get("from").asInt();
    String suffix = text.substring(conflict.get("to").asInt());
    for (JsonNode value : conflict.remove("values")) {
      conflict.withArrayProperty("values").add(text.substring(0, from) + value.asText() + suffix);
    }
    for (JsonNode mark : conflict.path("sides").findParents("from")) {
      ((ObjectNode) mark)
          .put("from", from + mark.get("from").asInt())
          .put("to", from + mark.get("to").asInt());
    }
    conflict.put("from", 0).put("to", text.length());
  }
}
