package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** A join that applies again is merged as one that is concurrent with the edits since its end. */
class ResumedJoinTest {
  private static final String TREE = "R(t'Open it. Set 12' u'5 bar now' v'Close it.')";

  private final List<Peer> peers = Scenario.createPeers(TREE, 2);
  private final Peer joiner = peers.getFirst();
  private final Peer mover = peers.getLast();

  @Test
  void editOfAnotherSentenceAddsNoSpace() {
    resumeJoin(_ -> {}, peer -> peer.replaceText("t", "Open", "Vent"));

    assertThat(joiner.getText("t")).isEqualTo("Vent it. Set 125 bar now");
    assertThat(joiner.describeConflicts()).isEmpty();
  }

  @Test
  void editOfTheJoinedSentenceIsListed() {
    resumeJoin(_ -> {}, peer -> peer.replaceText("u", "bar", "psi"));

    assertThat(listSides()).containsExactly("Set 12 5 psi now", "Set 125 bar now");
  }

  @Test
  void correctionOfTheJoinedTextStaysListed() {
    resumeJoin(
        peer -> peer.replaceText("t", "12", "13"), peer -> peer.replaceText("t", "Open", "Vent"));

    assertThat(listSides()).containsExactly("Set 125 bar now", "Set 135 bar now");
  }

  @Test
  void revertOfAChoiceAddsNoSpace() {
    joiner.clockMillis += 1000;
    joiner.joinText("u", "t");
    mover.replaceText("u", "bar ", "");
    Peer.synchronize(peers);
    String expected = joiner.renderTree();
    joiner.revertEdits(
        joiner.apply(new Operation.Resolve(joiner.document.listConflicts().getFirst().id(), 1)));

    assertThat(joiner.renderTree()).isEqualTo(expected);
  }

  /** Joins, overrides the join by a concurrent move, and undoes that move. */
  private void resumeJoin(Consumer<Peer> editWhileJoined, Consumer<Peer> editWhileSeparate) {
    joiner.joinText("u", "t");
    editWhileJoined.accept(joiner);
    Id move = mover.moveNode("u", "R", 2);
    joiner.receiveEdits(List.of(mover.log.getLast()));
    editWhileSeparate.accept(joiner);
    mover.undoEdit(move);
    Peer.synchronize(peers);
  }

  private List<String> listSides() {
    return joiner.document.listConflicts().getFirst().sides().stream()
        .map(Conflict.Side::value)
        .toList();
  }
}
