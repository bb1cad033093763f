package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent runs of steps at a deeply nested position. See journal/order-keys.md. */
class NestedRunTest {
  private final List<Peer> peers = Scenario.createPeers("R(p'Start.')", 2);

  @Test
  void runsAfterSplitsOfTheNewestParagraphDoNotInterleave() {
    int splitCount = 200;
    for (int index = 0; index < splitCount; index++) {
      appendStep(peers.getFirst(), index, "Old.");
    }
    Peer.synchronize(peers);
    assertConcurrentRunsAreContiguous(splitCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 32, 160, 166, 167, 168, 169, 170, 600})
  void runsAfterAlternatingSplitsOfOneParagraphDoNotInterleave(int splitCount) {
    splitFirstParagraphAlternately(splitCount);
    assertConcurrentRunsAreContiguous(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {166, 167, 168, 169, 200})
  void splitAtADeepKeyLeavesConcurrentlyAppendedText(int splitCount) {
    splitFirstParagraphAlternately(splitCount);
    for (int round = 0; round < 4; round++) {
      Peer typist = peers.get(round / 2);
      Id first = typist.document.getChildren(typist.getId("R")).getFirst();
      String text = typist.document.getNode(first).text();
      typist.apply(new Operation.Splice(first, text.length(), 0, " More.", null));
      appendStep(peers.get(1 - round / 2), 0, "New.");
      Peer.synchronize(peers);
      assertThat(typist.document.getNode(first).text()).isEqualTo(text + " More.");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newestFirstListOfTwoAuthorsIsNotRefused(int turnLength) {
    List<String> expected = new ArrayList<>(List.of("Start."));
    for (int index = 0; index < 1300 * turnLength; index++) {
      Peer author = peers.get(index / turnLength % 2);
      appendStep(author, 0, "Day " + index + ".");
      expected.add(1, "Day " + index + ".");
      List<Edit> edits = author.log.subList(author.log.size() - 2, author.log.size());
      peers.get(1 - peers.indexOf(author)).receiveEdits(edits);
    }
    assertThat(listTexts(peers.getFirst())).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail(value = "journal/order-keys.md", symptom = "inside 1501 nested insertions")
  void insertBetweenTheLatestTwoInsertsIsNeverRefused() {
    Peer author = Scenario.createPeers("R(a b)", 1).getFirst();
    int pairCount = 1600;

    for (int index = 1; index <= pairCount; index++) {
      author.insertNode("R", index, "left");
      author.insertNode("R", index + 1, "right");
    }

    assertThat(author.document.getChildren(author.getId("R"))).hasSize(2 * pairCount + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {499, 500, 501, 520})
  void resumedRunsInsideNestedInsertsDoNotInterleave(int depth) {
    List<Peer> authors = Scenario.createPeers("R(a b)", 3);
    for (int index = 1; index < depth; index++) {
      authors.getLast().insertNode("R", index, "left");
      authors.getLast().insertNode("R", index + 1, "right");
    }
    Peer.synchronize(authors);
    for (int authorIndex = 0; authorIndex < 2; authorIndex++) {
      Peer author = authors.get(authorIndex);
      String prefix = authorIndex == 0 ? "x" : "y";
      author.insertNode("R", depth, prefix + 2);
      for (int count = 0; count < 20; count++) {
        author.insertNode("R", depth + 2, "other");
      }
      author.insertNode("R", depth, prefix + 1);
    }
    Peer.synchronize(authors);
    assertThat(authors.getFirst().renderTree()).contains("x1 x2", "y1 y2");
  }

  /** Each round adds two concurrent runs in random order, near the deepest key. */
  @ParameterizedTest
  @CsvSource({"4, 1", "4, 2", "4, 3", "160, 1", "160, 2", "160, 3", "200, 1"})
  void randomRunsDoNotInterleave(int splitCount, int seed) {
    splitFirstParagraphAlternately(splitCount);
    Random random = new Random(seed);
    for (int round = 0; round < 60; round++) {
      int startIndex = random.nextInt(4);
      List<String> runs = new ArrayList<>();
      for (Peer author : peers) {
        int stepCount = 1 + random.nextInt(4);
        for (int count = 0; count < stepCount; count++) {
          if (random.nextInt(5) == 0) {
            author.restart();
          }
          String text = "S" + round + "-" + runs.size() + "-" + count + ".";
          appendStep(author, startIndex + random.nextInt(count + 1), text);
        }
        runs.add(
            String.join("", listTexts(author).subList(startIndex + 1, startIndex + 1 + stepCount)));
      }
      Peer.synchronize(peers);
      assertThat(String.join("", listTexts(peers.getFirst()))).as("round %d", round).contains(runs);
    }
  }

  private static List<String> listTexts(Peer peer) {
    return peer.document.getChildren(peer.getId("R")).stream()
        .map(child -> peer.document.getNode(child).text())
        .toList();
  }

  private void splitFirstParagraphAlternately(int splitCount) {
    for (int index = 0; index < splitCount; index++) {
      Peer author = peers.get(index % 2);
      appendStep(author, 0, "Old.");
      peers.get(1 - index % 2).receiveEdits(author.log);
    }
  }

  private void assertConcurrentRunsAreContiguous(int startIndex) {
    for (int index = 0; index < 3; index++) {
      appendStep(peers.getFirst(), startIndex + index, "X" + index + ".");
      appendStep(peers.getLast(), startIndex + index, "Y" + index + ".");
    }
    Peer.synchronize(peers);
    assertThat(String.join("", listTexts(peers.getFirst()))).contains("X0.X1.X2.", "Y0.Y1.Y2.");
  }

  /** Splits the paragraph at {@code index} at its end, and types {@code text} into the new one. */
  private static void appendStep(Peer peer, int index, String text) {
    Id node = peer.document.getChildren(peer.getId("R")).get(index);
    peer.apply(new Operation.SplitText(node, peer.document.getNode(node).text().length(), null));
    Id part = peer.document.getChildren(peer.getId("R")).get(index + 1);
    peer.apply(new Operation.Splice(part, 0, 0, text, null));
  }
}
