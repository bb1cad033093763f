package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs this build on the manual with people that format 4 wrote; see testkit/fixtures. */
class ControlUpgradeTest {
  private static final Path FIXTURES =
      Launcher.findCheckout().resolve("testkit/fixtures/format-4/control");
  private static final List<String> PEER_NAMES = List.of("office", "berth", "hull");
  private static final Pattern STATUS_WORD = Pattern.compile("version approval\">(\\w+)");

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
  @ValueSource(strings = {"office", "berth", "hull"})
  void peopleCommentsApprovalsAndSignaturesAreKept(String name) throws Exception {
    Path data = copyFixture(name);
    PeerClient client = workspace.startPeer(data).createClient();

    assertThat(client.getExport("all")).isEqualTo(readExpected(name, "export.jsonl"));
    assertThat(KEEL.runCommand("people", "list", "--data", data).requireSuccess())
        .isEqualTo(readExpected(name, "people.txt"));
    assertFieldsKept(
        Json.MAPPER.readTree(readExpected(name, "comments.json")), client.getJson("/comments"));
    assertFieldsKept(
        Json.MAPPER.valueToTree(Json.parseLines(readExpected(name, "releases.jsonl"))),
        client.getJson("/releases").get("items"));
    // Format 4 listed no message.
    Map<Boolean, List<JsonNode>> auditLinesByIsMessage =
        Json.parseLines(queryPeer("audit", data)).stream()
            .collect(
                Collectors.partitioningBy(line -> line.get("type").asText().equals("message")));
    assertFieldsKept(
        Json.MAPPER.valueToTree(Json.parseLines(readExpected(name, "audit.jsonl"))),
        Json.MAPPER.valueToTree(auditLinesByIsMessage.get(false)));
    assertThat(auditLinesByIsMessage.get(true))
        .map(line -> line.get("kind").asText() + " " + line.get("text").asText())
        .contains(
            "comment Is the shim needed?", "reply Agreed", "resolution ", "request Before Friday");
    for (JsonNode item : Json.parseLines(readExpected(name, "approvals.jsonl"))) {
      assertFieldsKept(
          ((ObjectNode) item.get("shown")).retain("status", "approval", "decisions", "requests"),
          readApproval(data, item.get("section").asText()));
    }
    assertThat(queryPeer("verify", data)).contains("is valid");
    assertThat(client.getStatus().get("repairs")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"office, ada, Ada Berg", "hull, cho, Cho Lind"})
  void signInAndPassphraseStillWork(String name, String person, String personName)
      throws Exception {
    Path data = copyFixture(name);
    PeerClient client = workspace.startPeer(data).createClient();
    String storedToken = Files.readString(FIXTURES.resolve(person + "-" + name + ".token"));
    String newToken =
        KEEL.runCommand(
                "sign-in",
                "--data",
                data,
                "--passphrase-file",
                FIXTURES.resolve("passphrase.txt"),
                personName)
            .requireSuccess();

    for (String token : List.of(storedToken, newToken)) {
      Object body = Map.of("operations", List.of(createInsert("root", "After the upgrade")));
      HttpRequest request =
          client
              .createRequest("/edits")
              .setHeader("Authorization", "Bearer " + token.strip())
              .POST(BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
              .build();
      JsonNode reply = client.sendRequest(request).requireSuccess().parseJson();
      JsonNode history = client.getJson("/nodes/" + reply.at("/created/0").asText() + "/history");
      assertThat(history.at("/items/0/author").asText()).startsWith(personName + " (verified");
    }
  }

  @ParameterizedTest
  @CsvSource({"office, hull", "hull, office"})
  void exchangeFileInTransitIsMerged(String recipient, String writer) throws Exception {
    Path data = copyFixture(recipient);
    PeerClient client = workspace.startPeer(data).createClient();

    try (Stream<Path> files = Files.list(FIXTURES.resolve("exchange-for-" + recipient))) {
      KEEL.runCommand("exchange", "import", "--data", data, files.findAny().orElseThrow())
          .requireSuccess();
    }

    assertHasEdits(client, writer);
    assertThat(client.getJson("/conflicts").get("items")).hasSize(2);
    assertThat(queryPeer("verify", data)).contains("is valid");
  }

  @Test
  void peersConvergeWithTheirUnsentEditsAndApprovals() throws Exception {
    PeerProcess office = workspace.startPeer(copyFixture("office"));
    List<PeerClient> clients = new ArrayList<>(List.of(office.createClient()));
    for (String name : List.of("berth", "hull")) {
      clients.add(
          workspace
              .startPeer(copyFixture(name), "--peer", office.awaitEndpoint().listen())
              .createClient());
    }
    PeerClient.awaitSameVersion(clients);

    String unsentSection =
        Json.parseLines(readExpected("berth", "approvals.jsonl")).getLast().get("section").asText();
    for (PeerClient client : clients) {
      Polling.waitUntil("the history", () -> client.getStatus().get("hasHistory").asBoolean());
      assertThat(client.getExport("all")).isEqualTo(clients.getFirst().getExport("all"));
    }
    for (String name : PEER_NAMES) {
      Path data = directory.resolve(name);
      assertHasEdits(clients.getLast(), name);
      assertThat(readApproval(data, unsentSection).get("status").asText()).isEqualTo("approved");
      ReleasedDataUpgradeTest.assertReleaseHashes(
          Json.parseLines(readExpected("office", "releases.jsonl")), data);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"dita", "docbook"})
  void releaseKeepsItsApprovalStatuses(String name) throws Exception {
    Path fixtures = FIXTURES.resolveSibling("approvals");
    Path data = directory.resolve(name);
    Directories.copyRecursively(fixtures.resolve(name), data);

    for (String release : List.of("Approved", "Changed")) {
      String html =
          KEEL.runCommand("export", "--data", data, "--format", "html", "--release", release)
              .requireSuccess();
      assertThat(STATUS_WORD.matcher(html).results().map(match -> match.group(1)))
          .as(release)
          .isEqualTo(Files.readAllLines(fixtures.resolve(name + "-" + release + ".txt")));
    }
  }

  private Path copyFixture(String name) throws IOException {
    Directories.copyRecursively(FIXTURES.resolve(name), directory.resolve(name));
    return directory.resolve(name);
  }

  private static String readExpected(String name, String fileName) throws IOException {
    return Files.readString(FIXTURES.resolve("expected", name, fileName));
  }

  private static JsonNode readApproval(Path data, String section) throws Exception {
    return Json.MAPPER.readTree(
        KEEL.runCommand("approvals", "show", "--data", data, section).requireSuccess());
  }

  private static void assertHasEdits(PeerClient client, String authorName) throws Exception {
    for (JsonNode receipt : Json.parseLines(readExpected(authorName, "receipts.jsonl"))) {
      assertThat(client.hasEdit(receipt.at("/reply/edit").asText(), 0)).as("%s", receipt).isTrue();
    }
  }

  /** Asserts equality, except that each object of {@code actual} may have further fields. */
  private static void assertFieldsKept(JsonNode expected, JsonNode actual) {
    if (expected.isObject()) {
      expected.forEachEntry((name, value) -> assertFieldsKept(value, actual.path(name)));
    } else if (expected.isArray()) {
      assertThat(actual).hasSameSizeAs(expected);
      for (int index = 0; index < expected.size(); index++) {
        assertFieldsKept(expected.get(index), actual.get(index));
      }
    } else {
      assertThat((Object) actual).isEqualTo(expected);
    }
  }
}
