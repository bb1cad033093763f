package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ValueSource(ints = {12, 32, 160})
  void runsAfterAlternatingSplitsOfOneParagraphDoNotInterleave(int splitCount) {
    splitFirstParagraphAlternately(splitCount);
    assertConcurrentRunsAreContiguous(1);
  }

  @Test
  @ExpectedToFail(
      value = "a boundary key of over 500 segments opens no paragraph block",
      withExceptions = AssertionError.class)
  void runsAfter168AlternatingSplitsOfOneParagraphDoNotInterleave() {
    splitFirstParagraphAlternately(168);
    assertConcurrentRunsAreContiguous(1);
  }

  @Test
  @ExpectedToFail(
      value = "a child key of over 500 segments leaves a block that is not recent",
      withExceptions = AssertionError.class)
  void resumedRunsInsideNestedInsertsDoNotInterleave() {
    int depth = 520;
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
    Peer peer = peers.getFirst();
    String text =
        peer.document.getChildren(peer.getId("R")).stream()
            .map(child -> peer.document.getNode(child).text())
            .collect(Collectors.joining());
    assertThat(text).contains("X0.X1.X2.", "Y0.Y1.Y2.");
  }

  /** Splits the paragraph at {@code index} at its end, and types {@code text} into the new one. */
  private static void appendStep(Peer peer, int index, String text) {
    Id node = peer.document.getChildren(peer.getId("R")).get(index);
    peer.apply(new Operation.SplitText(node, peer.document.getNode(node).text().length(), null));
    Id part = peer.document.getChildren(peer.getId("R")).get(index + 1);
    peer.apply(new Operation.Splice(part, 0, 0, text, null));
  }
}
