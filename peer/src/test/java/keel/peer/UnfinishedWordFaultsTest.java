package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Open bugs in which a burst does not protect its unfinished word; see {@link TypingBurstApiTest}.
 */
class UnfinishedWordFaultsTest {
  private static final int ROUND_TRIP_COUNT = 50;

  @TempDir Path directory;

  private PeerFixture ann;
  private String node;

  @BeforeEach
  void startPeer() throws Exception {
    ann = PeerFixture.createManual(directory.resolve("ann"));
    node = ann.insertNode("root", "{'type':'para','text':'Torque to '}").getFirst();
  }

  @AfterEach
  void stopPeer() throws Exception {
    ann.sendRequest(ann.createRequest("/bursts/tab").DELETE());
    ann.close();
  }

  @Test
  @ExpectedToFail(
      value = "a burst defers only remote edits",
      symptom = "but was: .Now Torque to 12")
  void editOfAnApiClientOnTheSamePeerIsDeferredDuringAWord() throws Exception {
    typeUnfinishedWord();

    ann.sendEdit("{'op':'text','node':'%s','offset':0,'insert':'Now '}".formatted(node));

    assertThat(getText(ann)).isEqualTo("Torque to 12");
  }

  @Test
  @ExpectedToFail(
      value = "a peer does not store its bursts",
      symptom = "text on the other peer.* but was: .Torque to 12")
  void restartDoesNotPublishAnUnfinishedWord() throws Exception {
    try (PeerFixture ben = PeerFixture.startPeer(directory.resolve("ben"), ann.getInvitation())) {
      ann.waitUntilIdentical(ben);
      ben.setOnline(false);
      typeUnfinishedWord();
      stopDuringBurst();
      ann = PeerFixture.startPeer(directory.resolve("ann"), null);
      renewBurst();

      ben.setOnline(true);

      for (int count = 0; count < ROUND_TRIP_COUNT; count++) {
        ben.insertNode("root", "{'type':'para'}");
        PeerFixture.waitUntil(
            "the confirmation",
            () -> {
              renewBurst();
              return ben.getStatus().required("unsentEditCount").asInt() == 0;
            });
        assertThat(getText(ben)).as("text on the other peer").isEqualTo("Torque to ");
      }
    }
  }

  /** The renewals keep the word unfinished while the stop waits for its end. */
  private void stopDuringBurst() throws Exception {
    try (ExecutorService operator = Executors.newSingleThreadExecutor()) {
      Future<?> stop = operator.submit(ann::close);
      try {
        PeerFixture.waitUntil(
            "the stop",
            () -> {
              renewBurst();
              return stop.isDone();
            });
      } catch (IOException _) {
        // The stop has closed the connection of a renewal.
      }
      stop.get();
    }
  }

  private void typeUnfinishedWord() throws Exception {
    ann.sendRequest(
            ann.createEditRequest(
                    "{'op':'text','node':'%s','offset':10,'insert':'12'}".formatted(node))
                .header("Keel-Burst", "tab")
                .header("Keel-Word", "unfinished"))
        .getJson();
  }

  private void renewBurst() throws Exception {
    String body = "{\"idleMillis\":0,\"nodes\":[\"%s\"]}".formatted(node);
    ann.sendRequest(ann.createRequest("/bursts/tab").PUT(BodyPublishers.ofString(body)));
  }

  private String getText(PeerFixture peer) throws Exception {
    return peer.getNode(node).get("text").asText();
  }
}
