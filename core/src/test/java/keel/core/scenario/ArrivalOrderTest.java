package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Edit;
import keel.core.Id;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long text lists its runs by the local indexes of their sites, which no result may show. */
class ArrivalOrderTest {
  private static final String PADDING = " Wait an hour.".repeat(400);

  private final Map<String, Id> ids = new HashMap<>();
  private int peerCount;

  /** Two authors agree on a value, which several others, who saw only one of them, remove. */
  @ParameterizedTest
  @ValueSource(longs = {1, 3, 5})
  void overriddenConfirmationIsTheSameInEachOrder(long seed) {
    Random random = new Random(seed);
    Peer origin = createPeer(List.of());
    origin.insertNode(null, 0, "R(p'Close the valve to 50 Nm." + PADDING + "')");
    Peer first = createPeer(origin.log);
    Peer second = createPeer(origin.log);
    first.replaceText("p", "50", "55");
    second.replaceText("p", "50", "55");
    Peer confirming = createPeer(first.log);
    confirming.receiveEdits(second.log);
    confirming.spliceText("p", 100, 0, " ");
    List<Peer> authors = new ArrayList<>(List.of(confirming));
    for (int index = 0; index < 8; index++) {
      Peer author = createPeer(second.log);
      author.spliceText("p", 25 + 14 * (20 + random.nextInt(300)), 0, " Oil it.");
      author.replaceText("p", "55", seed % 4 < 2 ? "50" : "60");
      authors.add(author);
    }

    List<Object> expected = null;
    for (int count = 0; count < 20; count++) {
      Collections.shuffle(authors, random);
      Peer reader = createPeer(origin.log);
      authors.forEach(author -> reader.receiveEdits(author.log));
      expected = expected == null ? reader.describeState() : expected;
      assertThat(reader.describeState()).isEqualTo(expected);
    }
  }

  private Peer createPeer(List<Edit> edits) {
    Peer peer = new Peer(ids, peerCount++);
    peer.clockMillis = 60_000L * peerCount;
    peer.receiveEdits(edits);
    return peer;
  }
}
