package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two peers that edit apart and merge, as their HTTP clients see them. */
@Timeout(120)
class TwoPeerTest {
  private PeerFixture office;
  private PeerFixture laptop;
  private String hull;
  private String paragraph;
  private String step;
  private String engine;

  @BeforeEach
  void startPeers(@TempDir Path directory) throws Exception {
    office = PeerFixture.createManual(directory.resolve("office"));
    List<String> created =
        office.insertNode(
            "root",
            "{'type':'chapter','children':[{'type':'para','text':'50 Nm'},{'type':'step'}]}");
    hull = created.get(0);
    paragraph = created.get(1);
    step = created.get(2);
    engine = office.insertNode("root", "{'type':'chapter'}").getFirst();
    laptop = PeerFixture.startPeer(directory.resolve("laptop"), office.getInvitation());
    PeerFixture.waitUntil(
        "the memory area", () -> laptop.getStatus().get("hasMemoryArea").asBoolean());
  }

  @AfterEach
  void stopPeers() {
    laptop.close();
    office.close();
  }

  @Test
  void waitingRequestIsAnsweredWhenTheEditArrives() throws Exception {
    laptop.setOnline(false);
    assertThat(laptop.getStatus().get("online").asBoolean()).isFalse();
    assertThat(laptop.getStatus().get("connectedPeerCount").asInt()).isZero();
    String edit =
        laptop.applyEdit("{'op':'relabel','node':'root','label':'x'}").get("edit").asText();
    assertThat(laptop.getStatus().get("unsentEditCount").asInt()).isEqualTo(1);
    CompletableFuture<HttpResponse<String>> waiter =
        PeerFixture.CLIENT.sendAsync(
            office.createRequest("/edits/" + edit + "?waitMs=600000").build(),
            BodyHandlers.ofString());
    office.sendGet("/edits/" + edit + "?waitMs=100").assertError(404, "unknown_edit", edit);

    laptop.setOnline(true);
    assertThat(waiter.get().statusCode()).isEqualTo(200);
    assertThat(office.getNode("root").get("label").asText()).isEqualTo("x");
    PeerFixture.waitUntil(
        "a listed member",
        () -> office.sendGet("/status?detail=true").getJson().get("members").size() == 1);
  }

  @Test
  void missingEditsAreListedUntilAllHaveArrived() throws Exception {
    laptop.setOnline(false);
    String relabel = "{'op':'relabel','node':'root','label':'x'}";
    String first = laptop.applyEdit(relabel).get("edit").asText();
    String second = laptop.applyEdit(relabel).get("edit").asText();
    String local = office.applyEdit(relabel).get("edit").asText();
    var complete = requestMissingEdits(600_000, second, local, first);
    var incomplete = requestMissingEdits(600_000, "1-1", first);
    assertThat(requestMissingEdits(50, first, local, second).get()).containsExactly(first, second);

    laptop.setOnline(true);
    assertThat(complete.get()).isEmpty();
    assertThat(requestMissingEdits(50, "1-1", first).get()).containsExactly("1-1");
    assertThat(incomplete).isNotDone();
  }

  private CompletableFuture<List<String>> requestMissingEdits(int waitMillis, String... edits) {
    String body = "{\"edits\":[\"" + String.join("\",\"", edits) + "\"]}";
    return PeerFixture.CLIENT
        .sendAsync(
            office
                .createRequest("/edits/missing?waitMs=" + waitMillis)
                .POST(BodyPublishers.ofString(body))
                .build(),
            BodyHandlers.ofString())
        .thenApply(
            reply ->
                PeerFixture.listStrings(PeerFixture.parseJson(reply.body()).required("missing")));
  }

  @Test
  void exportDigestIsThatOfTheExport() throws Exception {
    office.applyEdit("{'op':'delete','node':'%s'}", hull);
    for (String scope : List.of("manual", "all")) {
      byte[] export = office.getExport(scope).getBytes(StandardCharsets.UTF_8);
      assertThat(office.sendGet("/export/digest?scope=" + scope).getJson().get("sha256").asText())
          .isEqualTo(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(export)));
    }
  }

  @Test
  void conflictsAreListedOnBothPeersUntilDismissed() throws Exception {
    laptop.setOnline(false);
    office.applyEdit("{'op':'move','node':'%s','parent':'%s'}", hull, engine);
    laptop.applyEdit("{'op':'move','node':'%s','parent':'%s'}", engine, hull);
    office.applyEdit("{'op':'text','node':'%s','offset':1,'delete':1,'insert':'5'}", paragraph);
    laptop.applyEdit("{'op':'text','node':'%s','offset':0,'delete':1,'insert':'6'}", paragraph);
    mergePeers();

    JsonNode conflicts = office.sendGet("/conflicts").getJson();
    assertThat(laptop.sendGet("/conflicts").getJson()).isEqualTo(conflicts);
    assertThat(conflicts.findValuesAsText("kind"))
        .containsExactlyInAnyOrder("rejected_move", "concurrent_text");
    assertThat(conflicts.findValuesAsText("value")).contains("55 Nm", "60 Nm");
    String cursor = office.sendGet("/conflicts?limit=1").getJson().get("next").asText();
    assertThat(laptop.sendGet("/conflicts?cursor=" + cursor).getJson().get("items"))
        .containsExactly(conflicts.at("/items/1"));

    for (String conflict : conflicts.findValuesAsText("id")) {
      laptop.applyEdit("{'op':'dismiss','conflict':'%s'}", conflict);
    }
    mergePeers();
    assertThat(office.sendGet("/conflicts").getJson().get("items")).isEmpty();
  }

  @Test
  void retainedNodeShowsWhereItIsIncomplete() throws Exception {
    laptop.setOnline(false);
    office.applyEdit("{'op':'delete','node':'%s'}", hull);
    laptop.applyEdit(
        "{'op':'move','node':'%s','parent':'%s','after':'%s'}", engine, hull, paragraph);
    mergePeers();

    String missing =
        "[{\"node\":\"%s\",\"index\":0},{\"node\":\"%s\",\"index\":1}]".formatted(paragraph, step);
    assertThat(office.getNode(hull).get("state").asText()).isEqualTo("retained");
    assertThat(office.getNode(hull).get("missing").toString()).isEqualTo(missing);
    assertThat(laptop.getExport("manual")).contains("\"state\":\"retained\"");
    assertThat(laptop.getExport("all")).isEqualTo(office.getExport("all"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replayingTheEventStreamGivesTheExport(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> nodes = new ArrayList<>(List.of(hull, paragraph, step, engine));
    try (Stream<String> lines = openEvents()) {
      Iterator<String> events = lines.iterator();
      ReplayedTree tree = new ReplayedTree(office.getExport("manual"));
      for (int round = 0; round < 4; round++) {
        laptop.setOnline(false);
        Set<String> pendingEdits = new HashSet<>();
        List<String> laptopNodes = new ArrayList<>(nodes);
        for (int index = 0; index < 30; index++) {
          applyRandomEdit(office, nodes, random, pendingEdits);
          applyRandomEdit(laptop, laptopNodes, random, pendingEdits);
        }
        mergePeers();
        laptopNodes.removeAll(nodes);
        nodes.addAll(laptopNodes);
        assertThat(pendingEdits).hasSizeGreaterThan(20);
        while (!pendingEdits.isEmpty()) {
          JsonNode event = PeerFixture.parseJson(events.next());
          assertThat(pendingEdits.remove(event.path("edit").asText())).as("%s", event).isTrue();
          event.get("changes").forEach(tree::applyChange);
        }
        assertThat(tree.listNodes())
            .isEqualTo(ReplayedTree.parseExport(office.getExport("manual")));
      }
    }
  }

  @Test
  void editWithTooManyChangesIsAResetAndEventsResume() throws Exception {
    try (Stream<String> lines = openEvents()) {
      Iterator<String> events = lines.iterator();
      String children = String.join(",", Collections.nCopies(20_000, "{'type':'step'}"));
      office.insertNode("root", "{'type':'list','children':[" + children + "]}");
      assertThat(events.next()).isEqualTo("{\"reset\":true}");

      long sequence =
          PeerFixture.CLIENT
              .send(office.createRequest("/export").build(), BodyHandlers.discarding())
              .headers()
              .firstValueAsLong("Keel-Sequence")
              .orElseThrow();
      laptop.applyEdit("{'op':'relabel','node':'root','label':'x'}");
      assertThat(PeerFixture.parseJson(events.next()).path("sequence").asLong())
          .isEqualTo(sequence + 1);
    }
  }

  private Stream<String> openEvents() throws Exception {
    return PeerFixture.CLIENT
        .send(office.createRequest("/events").build(), BodyHandlers.ofLines())
        .body()
        .filter(line -> !line.isEmpty())
        .map(line -> line.substring("data: ".length()));
  }

  private void mergePeers() throws Exception {
    laptop.setOnline(true);
    office.waitUntilIdentical(laptop);
  }

  /** Sends one random operation, which the peer may refuse as invalid in its current state. */
  private static void applyRandomEdit(
      PeerFixture peer, List<String> nodes, SplittableRandom random, Set<String> edits)
      throws Exception {
    String node = nodes.get(random.nextInt(nodes.size()));
    String other = nodes.get(random.nextInt(nodes.size()));
    JsonNode current = peer.getNode(node);
    int offset = random.nextInt(current.get("text").asText().length() + 1);
    List<String> templates =
        List.of(
            "'insert','parent':'NODE','after':null,'node':{'type':'para','text':'one two'}",
            "'insert','parent':'root','node':{'type':'list','children':[{'type':'a','text':'xy'}]}",
            "'move','node':'NODE','parent':'OTHER'",
            "'move','node':'NODE','parent':'root','after':'OTHER'",
            "'delete','node':'NODE'",
            "'restore','node':'NODE'",
            "'relabel','node':'NODE','label':'OTHER'",
            "'setAttribute','node':'NODE','name':'a','value':" + (offset % 2 == 0 ? "'v'" : "null"),
            "'text','node':'NODE','offset':OFFSET,'delete':" + offset % 2 + ",'insert':'z '",
            "'addMark','node':'NODE','from':0,'to':OFFSET,'type':'bold'",
            "'removeMark','node':'NODE','from':0,'to':OFFSET,'type':'bold'",
            "'splitText','node':'NODE','offset':OFFSET",
            "'split','node':'NODE','at':'" + current.at("/children/1").asText(other) + "'");
    String operation =
        templates
            .get(random.nextInt(templates.size()))
            .replace("NODE", node)
            .replace("OTHER", other)
            .replace("OFFSET", Integer.toString(offset));
    PeerFixture.Reply reply = peer.sendEdit("{'op':" + operation + "}");
    assertThat(reply.status()).as("%s: %s", operation, reply.body()).isIn(200, 400, 409);
    if (reply.status() == 200) {
      edits.add(reply.getJson().get("edit").asText());
      nodes.addAll(PeerFixture.listStrings(reply.getJson().get("created")));
    }
  }
}
