package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a burst of typing withholds from other peers, and defers from them. */
@Timeout(120)
class TypingBurstApiTest {
  @TempDir Path directory;

  private PeerFixture ann;
  private PeerFixture ben;
  private String node;
  private String otherNode;

  @BeforeEach
  void startPeers() throws Exception {
    ann = PeerFixture.createManual(directory.resolve("ann"));
    node = ann.insertNode("root", "{'type':'para','text':'Torque to '}").getFirst();
    otherNode = ann.insertNode("root", "{'type':'para','text':'Open it.'}").getFirst();
    ben = PeerFixture.startPeer(directory.resolve("ben"), ann.getInvitation());
    ann.waitUntilIdentical(ben);
    PeerFixture.waitUntil("the confirmation", () -> countUnsentEdits(ann) == 0);
  }

  @AfterEach
  void stopPeers() {
    ann.close();
    ben.close();
  }

  @Test
  void unfinishedWordIsUnsentUntilItsEnd() throws Exception {
    typeText("a", node, "1", false);
    typeText("a", node, "2", false);
    exchangeOtherEdit();
    assertThat(getText(ben, node)).isEqualTo("Torque to ");
    assertThat(countUnsentEdits(ann)).isEqualTo(2);

    typeText("a", node, "50 ", true);

    ann.waitUntilIdentical(ben);
    PeerFixture.waitUntil("the confirmation", () -> countUnsentEdits(ann) == 0);
  }

  @Test
  void refusedEditDoesNotFinishAWord() throws Exception {
    typeText("a", node, "12", false);
    String operation = "{'op':'text','node':'%s','offset':99,'insert':'50 '}".formatted(node);

    var reply =
        ann.sendRequest(
            ann.createEditRequest(operation)
                .header("Keel-Burst", "a")
                .header("Keel-Word", "finished"));

    assertThat(reply.status()).isBetween(400, 499);
    exchangeOtherEdit();
    assertThat(getText(ben, node)).isEqualTo("Torque to ");
  }

  @Test
  void otherTabOrClientDoesNotPublishAnUnfinishedWord() throws Exception {
    typeText("a", node, "12", false);
    typeText("b", otherNode, " Wait ", true);
    endBurst("b");
    ann.insertNode("root", "{'type':'para'}");
    exchangeOtherEdit();
    assertThat(getText(ben, node)).isEqualTo("Torque to ");

    endBurst("a");

    ann.waitUntilIdentical(ben);
  }

  @Test
  void catchUpIsMergedDuringAWordAndDoesNotPublishIt() throws Exception {
    ben.setOnline(false);
    for (int index = 0; index < 400; index++) {
      ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'x'}", otherNode);
    }
    typeText("a", node, "12", false);
    ben.setOnline(true);

    waitDuringBurst(() -> getText(ann, otherNode).length() > 400);
    exchangeOtherEdit();

    assertThat(getText(ben, node)).isEqualTo("Torque to ");
  }

  @Test
  void wordOfACrashedEditorIsPublished() throws Exception {
    typeText("a", node, "12", false);

    ann.waitUntilIdentical(ben);
  }

  @Test
  void wordIsPublishedAfterARestart() throws Exception {
    ben.setOnline(false);
    typeText("a", node, "12", false);
    ann.close();
    ann = PeerFixture.startPeer(directory.resolve("ann"), null);
    assertThat(countUnsentEdits(ann)).isOne();

    ben.setOnline(true);

    ann.waitUntilIdentical(ben);
  }

  @Test
  void remoteEditOfAHeldTextAndItsSuccessorsWaitForTheEndOfTheBurst() throws Exception {
    typeText("a", node, "12", false);
    ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Now '}", node);
    ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Then '}", otherNode);
    PeerFixture.waitUntil("the deferral", () -> renewBurst("a").has("waitingMillis"));
    assertThat(getText(ann, node)).isEqualTo("Torque to 12");
    assertThat(getText(ann, otherNode)).isEqualTo("Open it.");
    assertThat(countUnsentEdits(ben)).isEqualTo(2);
    waitDuringBurst(() -> ann.getStatus().required("pendingEditCount").asInt() == 2);

    endBurst("a");

    ann.waitUntilIdentical(ben);
  }

  @Test
  void deferredEditIsServedToAnotherPeer() throws Exception {
    try (PeerFixture cora = PeerFixture.startPeer(directory.resolve("cora"), ann.getInvitation())) {
      cora.waitUntilIdentical(ann);
      cora.setOnline(false);
      renewBurst("a", node);
      ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Now '}", node);
      PeerFixture.waitUntil("the deferral", () -> renewBurst("a").has("waitingMillis"));
      ben.setOnline(false);

      cora.setOnline(true);

      waitDuringBurst(() -> getText(cora, node).equals("Now Torque to "));
      assertThat(getText(ann, node)).isEqualTo("Torque to ");
    }
  }

  @Test
  void releaseAndItsCheckWaitForTheEndOfAWord() throws Exception {
    typeText("a", node, "12", false);
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      Future<PeerFixture.Reply> check = clients.submit(() -> ann.sendGet("/check"));
      Future<PeerFixture.Reply> release =
          clients.submit(() -> ann.sendPost("/releases", "{'name':'A'}"));
      exchangeOtherEdit();
      assertThat(check).isNotDone();

      typeText("a", node, "50 ", true);

      check.get().getJson();
      release.get().getJson();
    }
    assertThat(ann.sendGet("/export?release=A").body()).contains("Torque to 1250 ");
  }

  @Test
  void stopDoesNotSendAWordThatIsStillUnfinished() throws Exception {
    typeText("a", node, "12", false);
    try (ExecutorService operator = Executors.newCachedThreadPool()) {
      Future<?> stop = operator.submit(ann::close);

      try {
        waitDuringBurst(stop::isDone);
      } catch (IOException _) {
        stop.get(); // The stop has closed the connection of a renewal.
      }
    }

    PeerFixture.waitUntil(
        "the end of the link", () -> ben.getStatus().required("connectedPeerCount").asInt() == 0);
    assertThat(getText(ben, node)).isEqualTo("Torque to ");
  }

  @Test
  void stopSendsTheLastWordOfAUserWhoHasPaused() throws Exception {
    typeText("a", node, "12", false);

    ann.close();

    PeerFixture.waitUntil("the word", () -> getText(ben, node).equals("Torque to 12"));
  }

  @Test
  void joinerThatGetsAWithheldEditCanContinueIt() throws Exception {
    typeText("a", otherNode, " 12", false);
    try (PeerFixture cora = joinDuringBurst()) {
      int length = getText(cora, otherNode).length();
      cora.applyEdit("{'op':'text','node':'%s','offset':%d,'insert':'!'}", otherNode, length);

      waitDuringBurst(() -> getText(ben, otherNode).endsWith("!"));

      assertThat(getText(ben, otherNode)).isEqualTo(getText(cora, otherNode));
    }
  }

  @Test
  void joinerGetsNoWordBeforeItIsFinished() throws Exception {
    ben.setOnline(false);
    typeText("a", node, "12", false);

    try (PeerFixture cora = PeerFixture.startPeer(directory.resolve("cora"), ann.getInvitation())) {
      assertThat(getText(cora, node)).isEqualTo("Torque to 12");
      // The burst has expired, or it would still hold its text.
      assertThat(renewBurst("b", node).get("isGranted").asBoolean()).isTrue();
    }
  }

  @Test
  void burstsOfOneTextAreGrantedInOrder() throws Exception {
    assertThat(renewBurst("a", node).get("isGranted").asBoolean()).isTrue();
    assertThat(renewBurst("b", otherNode).get("isGranted").asBoolean()).isTrue();
    assertThat(renewBurst("c", node).get("isGranted").asBoolean()).isFalse();
    assertThat(renewBurst("a").get("isContended").asBoolean()).isTrue();
    assertThat(renewBurst("b").get("isContended").asBoolean()).isFalse();

    endBurst("a");

    assertThat(renewBurst("d", node).get("isGranted").asBoolean()).isFalse();
    assertThat(renewBurst("c").get("isGranted").asBoolean()).isTrue();
  }

  @Test
  void replacingBurstPublishesTheWordAndKeepsOnlyItsOwnTextsDeferred() throws Exception {
    typeText("a", node, "12", false);
    ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Wait. '}", node);
    waitDuringBurst(() -> ann.getStatus().get("pendingEditCount").asInt() == 1);
    ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Stop. '}", otherNode);
    waitDuringBurst(() -> ann.getStatus().get("pendingEditCount").asInt() == 2);

    String body = "{\"replaces\":\"a\",\"nodes\":[\"%s\"]}".formatted(otherNode);
    JsonNode status =
        ann.sendRequest(ann.createRequest("/bursts/b").PUT(BodyPublishers.ofString(body)))
            .getJson();

    assertThat(status.get("isGranted").asBoolean()).isTrue();
    assertThat(ann.getStatus().get("pendingEditCount").asInt()).isEqualTo(1);
    assertThat(getText(ann, otherNode)).isEqualTo("Open it.");
    PeerFixture.waitUntil(
        "the publication of the word",
        () -> ben.sendGet("/conflicts").getJson().get("items").size() == 1);
    endBurst("b");
    ann.waitUntilIdentical(ben);
  }

  @Test
  void replacingBurstMergesOnlyTheEditsThatArrivedBeforeTheLatestKey() throws Exception {
    typeText("a", node, "1", false);
    ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Shut it. '}", node);
    waitDuringBurst(() -> ann.getStatus().get("pendingEditCount").asInt() == 1);
    typeText("a", node, "2 ", true);
    ben.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Stop. '}", node);
    waitDuringBurst(() -> ann.getStatus().get("pendingEditCount").asInt() == 2);

    String body =
        "{\"replaces\":\"a\",\"mergesEarlierEdits\":true,\"nodes\":[\"%s\"]}".formatted(node);
    ann.sendRequest(ann.createRequest("/bursts/b").PUT(BodyPublishers.ofString(body))).getJson();

    assertThat(getText(ann, node)).startsWith("Shut it. ").endsWith("12 ");
    assertThat(ann.getStatus().get("pendingEditCount").asInt()).isEqualTo(1);
    endBurst("b");
    ann.waitUntilIdentical(ben);
  }

  /** The word outlasts the time for which a join waits. */
  private PeerFixture joinDuringBurst() throws Exception {
    String invitation = ann.getInvitation();
    try (ExecutorService joiner = Executors.newCachedThreadPool()) {
      Future<PeerFixture> peer =
          joiner.submit(() -> PeerFixture.startPeer(directory.resolve("cora"), invitation));
      waitDuringBurst(peer::isDone);
      return peer.get();
    }
  }

  /** Waits until Ann has merged and confirmed an edit of Ben's, which takes a round trip. */
  private void exchangeOtherEdit() throws Exception {
    ben.insertNode("root", "{'type':'para'}");
    waitDuringBurst(() -> countUnsentEdits(ben) == 0);
  }

  private void waitDuringBurst(Callable<Boolean> condition) throws Exception {
    PeerFixture.waitUntil(
        "a condition during the burst",
        () -> {
          renewBurst("a");
          return condition.call();
        });
  }

  private void typeText(String burst, String target, String text, boolean isFinished)
      throws Exception {
    String operation =
        "{'op':'text','node':'%s','offset':%d,'insert':'%s'}"
            .formatted(target, getText(ann, target).length(), text);
    ann.sendRequest(
            ann.createEditRequest(operation)
                .header("Keel-Burst", burst)
                .header("Keel-Word", isFinished ? "finished" : "unfinished"))
        .getJson();
  }

  private JsonNode renewBurst(String burst, String... nodes) throws Exception {
    String body =
        "{\"idleMillis\":0,\"nodes\":" + Stream.of(nodes).map(id -> '"' + id + '"').toList() + "}";
    return ann.sendRequest(ann.createRequest("/bursts/" + burst).PUT(BodyPublishers.ofString(body)))
        .getJson();
  }

  private void endBurst(String burst) throws Exception {
    ann.sendRequest(ann.createRequest("/bursts/" + burst).DELETE()).getJson();
  }

  private static String getText(PeerFixture peer, String id) throws Exception {
    return peer.getNode(id).get("text").asText();
  }

  private static int countUnsentEdits(PeerFixture peer) throws Exception {
    return peer.getStatus().required("unsentEditCount").asInt();
  }
}
