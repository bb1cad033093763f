package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** Concurrent splits, joins and their undos change only the paragraph breaks of a text. */
class JoinOrderPropertiesTest {
  private static final int SEED_COUNT = 400;
  private static final int STEP_COUNT = 60;
  private static final String TYPED_TEXT = "_";

  @Test
  void everyStateHasEachCharacterOnceAndInOrder() {
    IntStream.range(0, SEED_COUNT).forEach(JoinOrderPropertiesTest::runSeed);
  }

  private static void runSeed(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Map<String, Id> ids = new HashMap<>();
    List<Peer> peers =
        IntStream.range(0, 2 + seed % 4).mapToObj(rank -> new Peer(ids, rank)).toList();
    peers.getFirst().insertNode(null, 0, "P(p'abc' q'de' r'fg' s'hi')");
    Peer.synchronize(peers);
    Map<Peer, List<Id>> undoableEdits = new HashMap<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      Peer peer = peers.get(random.nextInt(peers.size()));
      int choice = random.nextInt(20);
      if (choice == 0) {
        peer.restart();
      } else if (choice < 8) {
        peer.receiveEdits(List.copyOf(peers.get(random.nextInt(peers.size())).log));
      } else {
        List<Id> edits = undoableEdits.computeIfAbsent(peer, _ -> new ArrayList<>());
        edits.add(peer.apply(drawOperation(peer, edits, random)));
      }
      checkText(peer, seed);
    }
    Peer.synchronize(peers);
    checkText(peers.getFirst(), seed);
    assertThat(peers.getFirst().describeState())
        .as("seed %d", seed)
        .isEqualTo(peers.getLast().describeState());
  }

  private static Operation drawOperation(Peer peer, List<Id> edits, RandomGenerator random) {
    List<Id> paragraphs = peer.document.getChildren(peer.getId("P"));
    int index = random.nextInt(paragraphs.size());
    Id paragraph = paragraphs.get(index);
    int offset = random.nextInt(peer.document.getNode(paragraph).text().length() + 1);
    int choice = random.nextInt(9);
    if (choice < 2) {
      return new Operation.SplitText(paragraph, offset, null);
    } else if (choice < 5 && index > 0) {
      return new Operation.JoinText(paragraph, paragraphs.get(index - 1));
    } else if (choice < 7 && !edits.isEmpty()) {
      return new Operation.Undo(edits.remove(random.nextInt(edits.size())));
    }
    return new Operation.Splice(paragraph, offset, 0, TYPED_TEXT, null);
  }

  private static void checkText(Peer peer, int seed) {
    String text =
        peer.document.getChildren(peer.getId("P")).stream()
            .map(id -> peer.document.getNode(id).text())
            .collect(Collectors.joining());
    assertThat(text.replace(TYPED_TEXT, "").replace(" ", ""))
        .as(() -> "seed " + seed + ": " + peer.renderTree())
        .isEqualTo("abcdefghi");
  }
}
