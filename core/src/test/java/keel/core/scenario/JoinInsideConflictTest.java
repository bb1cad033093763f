package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A paragraph is inserted and joined between the two parts of a split that a conflict spans. */
class JoinInsideConflictTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/undone-join-leaves-unknown-text.md",
      symptom = "17 Do Go \\[…\\]")
  void undoneJoinLeavesTheSideOfATypistWhole() {
    List<Peer> peers = Scenario.createPeers("R(a'Go on')", 2);
    Peer typist = peers.getFirst();
    Peer joiner = peers.getLast();
    joiner.spliceText("a", 0, 0, "So 12 ");
    typist.splitText("a", "on", "c");
    typist.spliceText("c", 2, 0, " up");
    typist.spliceText("a", 0, 0, "Do ");
    joiner.receiveEdits(typist.log);
    joiner.insertNode("R", 1, "b'now'");
    joiner.undoEdit(joiner.joinText("b", "a"));
    typist.spliceText("a", 0, 0, "17 ");
    Peer.synchronize(peers);

    assertThat(typist.document.listConflicts())
        .flatExtracting(Conflict::sides)
        .extracting(Conflict.Side::value)
        .isNotEmpty()
        .noneMatch(text -> text.contains("[…]"));
  }
}
