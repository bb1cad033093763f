package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import org.junit.jupiter.api.Test;

/** One author's undos and redos of all edits give the same tree again. */
class RedoAfterJoinTest {
  @Test
  void redoMovesAPartThatWasSplitOffJoinedText() {
    Peer peer = Scenario.createPeers("R(P(a'Stop. Close. Vent. Fill.' z) Q)", 1).getFirst();
    peer.splitText("a", "Close.", "b");
    List<Id> edits =
        List.of(
            peer.joinText("b", "a"),
            peer.moveNode("a", "P", 1),
            peer.splitText("a", "Vent.", "c"),
            peer.splitText("c", "Fill.", "d"),
            peer.insertNode("P", 3, "n"),
            peer.moveNode("a", "Q", 0),
            peer.moveNode("c", "Q", 1),
            peer.moveNode("n", "Q", 2),
            peer.moveNode("d", "Q", 3));
    String expected = peer.renderTree();

    edits.reversed().stream().map(peer::undoEdit).toList().reversed().forEach(peer::undoEdit);

    assertThat(peer.renderTree()).isEqualTo(expected);
  }
}
