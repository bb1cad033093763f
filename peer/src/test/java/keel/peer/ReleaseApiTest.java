package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import keel.peer.past.PastStates;
import keel.peer.past.StateSelector;
import keel.storage.Replica;
import keel.storage.directory.DataDirectory;
import keel.storage.past.History;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseApiTest {
  private static final String CHAPTER =
      """
      {'type':'chapter','label':'Pumps','children':[
        {'type':'para','text':'Tighten to 50 Nm'},
        {'type':'para','text':'Drain the casing'},
        {'type':'para','text':'Wear gloves'},
        {'type':'section','label':'Seals','children':[{'type':'para','text':'Fit the seal'}]}]}""";

  @TempDir Path directory;
  private PeerFixture first;
  private List<String> ids;

  @BeforeEach
  void startPeer() throws Exception {
    first = PeerFixture.createManual(directory.resolve("first"));
    ids = first.insertNode("root", CHAPTER);
  }

  @AfterEach
  void stopPeer() {
    first.close();
  }

  @Test
  void everyPeerExportsTheReleasedBytes() throws Exception {
    try (PeerFixture laptop = joinPeer("laptop")) {
      laptop.setOnline(false);
      replaceTorque(laptop, "60");
      replaceTorque(first, "55");
      String expected = first.getExport("manual");
      JsonNode version = first.getStatus().get("version");
      JsonNode sha256 = first.sendGet("/export/digest").getJson().get("sha256");
      JsonNode receipt = issueRelease(first, "B").getJson();
      first.applyEdit("{'op':'delete','node':'%s'}", ids.get(0));
      laptop.sendGet("/export?release=B").assertError(404, "unknown_release", "B");
      laptop.setOnline(true);
      laptop.waitUntilIdentical(first);

      try (PeerFixture joiner = joinPeer("joiner")) {
        for (PeerFixture peer : List.of(first, laptop, joiner)) {
          waitForHistory(peer);
          assertThat(peer.sendGet("/export?release=B").body()).isEqualTo(expected);
          JsonNode release = peer.sendGet("/releases").getJson().at("/items/0");
          assertThat(release.get("id")).isEqualTo(receipt.get("edit"));
          assertThat(release.get("author").asText()).isEqualTo("Ada");
          assertThat(release.get("version")).isEqualTo(version);
          assertThat(release.get("sha256")).isEqualTo(sha256);
          assertThat(peer.sendGet("/search?q=55&release=B").getJson().get("items")).hasSize(1);
        }
      }
    }
  }

  @Test
  void nameThatTwoPeersChoseApartNamesNeitherRelease() throws Exception {
    try (PeerFixture laptop = joinPeer("laptop")) {
      laptop.setOnline(false);
      Map<String, String> exportsById = new HashMap<>();
      replaceTorque(laptop, "60");
      replaceTorque(first, "55");
      for (PeerFixture peer : List.of(first, laptop)) {
        exportsById.put(
            issueRelease(peer, "B").getJson().get("id").asText(), peer.getExport("manual"));
      }
      laptop.setOnline(true);
      laptop.waitUntilIdentical(first);

      for (PeerFixture peer : List.of(first, laptop)) {
        waitForHistory(peer);
        assertThat(peer.sendGet("/releases").getJson().findValuesAsText("isAmbiguous"))
            .containsExactly("true", "true");
        for (String id : exportsById.keySet()) {
          peer.sendGet("/export?release=B").assertError(409, "ambiguous_release", id);
          assertThat(peer.sendGet("/export?release=" + id).body()).isEqualTo(exportsById.get(id));
        }
      }
      JsonNode receipt = issueRelease(first, "C").getJson();
      assertThat(receipt.get("conflictCount").asInt()).isEqualTo(1);
      assertThat(receipt.get("warning").asText()).contains("open conflicts");
      assertThat(renderSection(ids.get(0), "release=C")).contains("CONFLICT: also written as");
    }
  }

  @Test
  void buildNeedsNoneOfTheWorkersThatWaitForIt() throws Exception {
    StateSelector date = new StateSelector.Dated(OffsetDateTime.now(ZoneOffset.UTC));
    Path data = directory.resolve("copy");
    Manuals.copyManual(directory.resolve("first"), data);
    PeerThreads threads = new PeerThreads();
    try {
      Replica replica =
          CompletableFuture.supplyAsync(
                  () -> new DataDirectory(data).open(threads.getStorageEnvironment()), threads)
              .join();
      PastStates states =
          new PastStates(
              data,
              replica,
              _ -> {
                throw new RejectedExecutionException("every worker is waiting");
              });
      try {
        History history = CompletableFuture.supplyAsync(states::captureHistory, threads).join();
        assertThat(states.openState(date, history).snapshot().getNodeCount())
            .isEqualTo(1 + ids.size());
      } finally {
        states.close();
        CompletableFuture.completedFuture(replica).thenComposeAsync(Replica::close, threads).join();
      }
    } finally {
      threads.stopThreads();
    }
  }

  @Test
  void releaseIsPermanentAndItsRequestIdempotent() throws Exception {
    HttpRequest.Builder request =
        createReleaseRequest(first, "Rev B").header("Idempotency-Key", "k");
    JsonNode receipt = first.sendRequest(request).getJson();
    assertThat(receipt.has("warning")).isFalse();
    replaceTorque(first, "55");

    assertThat(first.sendRequest(request).getJson()).isEqualTo(receipt);
    issueRelease(first, " rev  b ").assertError(409, "release_exists", "Ada");
    issueRelease(first, receipt.get("id").asText()).assertError(409, "release_exists", "Ada");
    first
        .sendEdit("{'op':'undo','edit':%s}".formatted(receipt.get("edit")))
        .assertError(400, "bad_request", "permanent");
    HttpRequest.Builder revert =
        first.createRequest("/edits/" + receipt.get("edit").asText() + "/revert");
    first
        .sendRequest(revert.POST(BodyPublishers.ofString("{}")))
        .assertError(400, "bad_request", "permanent");
    assertThat(first.sendGet("/releases").getJson().get("items")).hasSize(1);
    assertThat(first.sendGet("/export?release=Rev+B").body()).contains("50 Nm");
  }

  @Test
  void refusesInvalidNamesAndSelectors() throws Exception {
    for (String name : List.of("", " ", "a\\nb", "x".repeat(101))) {
      issueRelease(first, name).assertError(400, "bad_request", "name");
    }
    first.sendGet("/export?asOf=yesterday").assertError(400, "bad_request", "2027-03-01");
    first.sendGet("/export?asOf=2027-02-30").assertError(400, "bad_request", "2027-03-01");
    first.sendGet("/export?asOf=now&release=B").assertError(400, "bad_request", "only one");
    first.sendGet("/export?sinceTime=now").assertError(400, "bad_request", "html");
    first.sendGet("/comparison").assertError(400, "bad_request", "sinceRelease");
    first.sendGet("/export?asOf=2001-01-01").assertError(404, "before_creation", "2001");
  }

  @Test
  void nameStaysTextInEveryFormat() throws Exception {
    String id = issueRelease(first, "</style><script>\\u0022?>").getJson().get("id").asText();
    assertThat(first.sendGet("/export?format=html&release=" + id).body())
        .contains("&lt;/style&gt;&lt;script&gt;")
        .containsOnlyOnce("</style>")
        .doesNotContain("<script");
    assertThat(first.sendGet("/export?format=xml&release=" + id).body())
        .containsPattern("<\\?keel-export [^<>]* edition=\"[^\"<>]*by Ada\"\\?>");
  }

  @Test
  void showsTheManualAsOfATime() throws Exception {
    String expected = first.getExport("all");
    long timeMillis = System.currentTimeMillis();
    PeerFixture.waitUntil("the next millisecond", () -> System.currentTimeMillis() > timeMillis);
    replaceTorque(first, "55");

    String query = "asOf=" + Instant.ofEpochMilli(timeMillis);
    assertThat(first.sendGet("/export?scope=all&" + query).body()).isEqualTo(expected);
    assertThat(first.sendGet("/export?format=html&" + query).body())
        .contains("Not a release: as of", "50 Nm");
  }

  @Test
  void listsAndMarksTheChangesBetweenReleases() throws Exception {
    issueRelease(first, "A").getJson();
    replaceTorque(first, "55");
    first.applyEdit("{'op':'delete','node':'%s'}", ids.get(2));
    first.applyEdit("{'op':'relabel','node':'%s','label':'Shaft seals'}", ids.get(4));
    first.insertNode(ids.get(4), "{'type':'warning','children':[{'type':'para','text':'Hot'}]}");
    JsonNode undone = first.applyEdit("{'op':'delete','node':'%s'}", ids.get(3));
    first.applyEdit("{'op':'undo','edit':%s}", undone.get("edit"));
    issueRelease(first, "B").getJson();
    first.applyEdit("{'op':'move','node':'%s','parent':'%s','after':null}", ids.get(3), ids.get(0));

    assertThat(listChangeKinds("sinceRelease=A&release=B"))
        .containsExactly("text", "deleted", "renamed", "inserted");
    assertThat(listChangeKinds("sinceRelease=A&release=B&limit=1"))
        .containsExactly("text", "deleted", "renamed", "inserted");
    assertThat(listChangeKinds("sinceRelease=B&release=A&node=" + ids.get(4)))
        .containsExactly("renamed", "deleted");
    assertThat(listChangeKinds("sinceRelease=B")).containsExactly("moved");
    for (String html :
        List.of(
            first.sendGet("/export?format=html&sinceRelease=A&release=B").body(),
            renderSection(ids.get(1), "sinceRelease=A&release=B"))) {
      assertThat(html)
          .containsPattern("class=\"paragraph changed\"[^>]*><p>Tighten to 55 Nm")
          .containsPattern("class=\"paragraph\"[^>]*><p>Wear gloves")
          .containsSubsequence(
              "55 Nm", "[Deleted: “Drain the casing”]", "Wear gloves", "Shaft seals");
    }
    first.insertNode(ids.get(0), "{'type':'section'}");
    assertThat(renderSection(ids.get(0), "asOf=now")).contains("Untitled section</a>");
    assertThat(renderSection(ids.get(0), "release=A"))
        .contains("1.1 Seals")
        .doesNotContain("Fit the seal");
  }

  private List<String> listChangeKinds(String query) throws Exception {
    List<String> kinds = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = first.sendGet("/comparison?" + query + "&cursor=" + cursor).getJson();
      kinds.addAll(page.findValuesAsText("kind"));
      cursor = page.get("next").textValue();
    }
    return kinds;
  }

  private String renderSection(String node, String query) throws Exception {
    return first.sendGet("/sections/" + node + "?" + query).getJson().get("html").asText();
  }

  private PeerFixture joinPeer(String name) throws Exception {
    PeerFixture peer = PeerFixture.startPeer(directory.resolve(name), first.getInvitation());
    waitForHistory(peer);
    return peer;
  }

  private static void waitForHistory(PeerFixture peer) throws Exception {
    PeerFixture.waitUntil("the history", () -> peer.getStatus().get("hasHistory").asBoolean());
  }

  private void replaceTorque(PeerFixture peer, String value) throws Exception {
    peer.applyEdit(
        "{'op':'text','node':'%s','offset':11,'delete':2,'insert':'%s'}", ids.get(1), value);
  }

  private static HttpRequest.Builder createReleaseRequest(PeerFixture peer, String name) {
    return peer.createRequest("/releases")
        .POST(BodyPublishers.ofString("{\"author\":\"Ada\",\"name\":\"" + name + "\"}"));
  }

  private static PeerFixture.Reply issueRelease(PeerFixture peer, String name) throws Exception {
    return peer.sendRequest(createReleaseRequest(peer, name));
  }
}
