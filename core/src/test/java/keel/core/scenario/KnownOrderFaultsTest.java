package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open faults in the choice of order keys. */
class KnownOrderFaultsTest {
  /** See journal/bug-split-at-end-takes-appended-text.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void secondSplitAfterOwnTypingLeavesAppendedText() {
    List<Peer> peers = Scenario.createPeers("P(p'Stop. Open. ')", 2);
    Peer peer = peers.getFirst();
    peer.splitText("p", "Open", "q");
    peer.spliceText("q", 6, 0, "Wait. ");
    Peer.synchronize(peers);
    peer.apply(new Operation.SplitText(peer.getId("q"), 12, null));
    peers.getLast().spliceText("q", 12, 0, "Lock.");
    Peer.synchronize(peers);
    assertThat(peer.getText("q")).isEqualTo("Open. Wait. Lock.");
  }

  /** See journal/bug-old-copy-interleaves-step-runs.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void runsAtADeeplyNestedKeyDoNotInterleave() {
    List<Peer> peers = Scenario.createPeers("P(a b c)", 3);
    int depth = 12;
    for (int index = 1; index < depth; index++) {
      peers.getLast().insertNode("P", index, "left");
      peers.getLast().insertNode("P", index + 1, "right");
    }
    Peer.synchronize(peers);
    for (Peer peer : peers.subList(0, 2)) {
      String prefix = peers.indexOf(peer) == 0 ? "x" : "y";
      peer.insertNode("P", depth, prefix + 2);
      for (int index = 0; index < 20; index++) {
        peer.insertNode("P", 2 * depth + 1, "other");
      }
      peer.insertNode("P", depth, prefix + 1);
    }
    Peer.synchronize(peers);
    assertThat(peers.getFirst().renderTree()).contains("x1 x2", "y1 y2");
  }

  /** See journal/bug-restored-substep-lands-last.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void concurrentlyRestoredSubstepsKeepTheirOrderAfterAJoinToTheParent() {
    for (List<String> deleted : List.of(List.of("e", "f"), List.of("f", "e"))) {
      List<Peer> peers = Scenario.createPeers("P(s'A '(t'B'(e f g)))", 2);
      Id firstDeletion = peers.getFirst().deleteNode(deleted.getFirst());
      Id secondDeletion = peers.getLast().deleteNode(deleted.getLast());
      Peer.synchronize(peers);
      peers.getFirst().joinText("t", "s");
      Peer.synchronize(peers);
      peers.getFirst().undoEdit(firstDeletion);
      peers.getLast().undoEdit(secondDeletion);
      Peer.synchronize(peers);
      assertThat(peers.getFirst().renderTree()).isEqualTo("P(s'A B'(e f g))");
    }
  }

  /** See journal/bug-restored-substep-lands-last.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void restoredSubstepKeepsItsOrderAfterAJoinAndASplit() {
    Peer peer = Scenario.createPeers("P(s'A ' t'B'(e f g))", 1).getFirst();
    Id deletion = peer.deleteNode("f");
    peer.joinText("t", "s");
    peer.splitText("s", "B", "t");
    peer.undoEdit(deletion);
    assertThat(peer.renderTree()).isEqualTo("P(s'A '(e f g) t'B')");
  }
}
