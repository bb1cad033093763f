package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo puts a hidden move in effect; see journal/bugs/four-simulator-seeds-fail.md. */
class UndoAgainstDeletionTest {
  private static final String TREE_WITH_RETAINED_PART = "R(D(Y*(S(X'Stop. Drain.' a))) T)";

  private final List<Peer> peers = Scenario.createPeers("R(D(X'Stop. Drain.') S(a) T)", 3);
  private final Peer ann = peers.get(0);
  private final Peer ben = peers.get(1);
  private final Peer cal = peers.get(2);

  @ParameterizedTest
  @ValueSource(strings = {"X", "D"})
  void movedNodeSurvivesADeletionThatSawItRestoredElsewhere(String deleted) {
    ben.moveNode("X", "S", 0);
    ann.deleteNode(deleted);
    deleteSectionDuringUndoneRestore("X");

    assertTrees(deleted.equals("X") ? "R(D S*(X'Stop. Drain.') T)" : "R(S*(X'Stop. Drain.') T)");
    assertThat(ann.describeConflicts()).anyMatch(line -> line.startsWith("moved_while_deleted"));
  }

  @Test
  void movedPartSurvivesADeletionThatSawItRestoredElsewhere() {
    ben.splitText("X", "Drain.", "Y");
    ben.moveNode("Y", "S", 0);
    ann.deleteNode("X");
    deleteSectionDuringUndoneRestore("X");

    assertTrees("R(D S*(Y'Drain.') T)");
  }

  @Test
  @ExpectedToFail(
      value = "no deletion names the node, so an undo marker would show it",
      symptom = "R.T.")
  void movedLateInsertSurvivesADeletionThatSawItRestoredElsewhere() {
    ben.insertNode("D", 0, "late");
    ann.deleteNode("D");
    ann.receiveEdits(ben.log);
    ben.moveNode("late", "S", 0);
    deleteSectionDuringUndoneRestore("late");

    assertTrees("R(S*(late) T)");
  }

  /** Cal sees Ann's restore override Ben's move into S, and deletes S while Ann undoes it. */
  private void deleteSectionDuringUndoneRestore(String restored) {
    ben.relabelNode("S", "S"); // The context of the deletion then covers Ben's move.
    ann.clockMillis += 1000;
    Id restore = ann.restoreNode(restored);
    cal.receiveEdits(ben.log);
    cal.receiveEdits(ann.log);
    assertThat(cal.renderTree()).contains("S(a)");
    cal.deleteNode("S");
    ann.undoEdit(restore);
  }

  @Test
  void moveOutlivesTheUndosOfLaterMovesAndOfARestore() {
    ann.moveNode("X", "D", 0);
    ben.clockMillis += 1000;
    ben.deleteNode("X");
    Id restore = ben.restoreNode("X");
    Peer.synchronize(peers);
    Id secondMove = ben.moveNode("X", "S", 0);
    Peer.synchronize(peers);
    ann.undoEdit(ann.moveNode("X", "T", 0));
    ben.undoEdit(secondMove);
    ben.undoEdit(restore);

    assertTrees("R(D(X'Stop. Drain.') S(a) T)");
  }

  @Test
  void undoneRestoreLeavesALateInsertToItsSection() {
    ben.insertNode("D", 0, "late");
    ann.deleteNode("D");
    Peer.synchronize(peers);
    ben.undoEdit(ben.restoreNode("late"));
    ben.undoEdit(ben.restoreNode("X"));
    assertTrees("R(S(a) T)");

    ann.restoreNode("D");

    assertTrees("R(D(late X'Stop. Drain.') S(a) T)");
  }

  @Test
  void deletionOfARetainedUndonePartDeletesItsChildren() {
    retainUndonePart();

    Id deletion = ann.deleteNode("Y");
    assertTrees("R(D T)");

    ann.undoEdit(deletion);
    assertTrees(TREE_WITH_RETAINED_PART);
  }

  @Test
  void delayedDeletionOfARetainedUndonePartDeletesWhatItsAuthorSaw() {
    List<Id> editsBeforeUndo = retainUndonePart();

    cal.apply(new Operation.Delete(cal.getId("Y")), new Operation.Base(editsBeforeUndo, Map.of()));

    assertTrees("R(D S(X'Stop. ' a) T)");
  }

  /** The undo of a split ends the cycle for which a move into its part Y was rejected. */
  private List<Id> retainUndonePart() {
    Id split = ann.splitText("X", "Drain.", "Y");
    ben.receiveEdits(ann.log);
    ben.clockMillis += 1000;
    List<Id> edits = List.of(split, ben.moveNode("S", "Y", 0), cal.moveNode("X", "S", 0));
    assertTrees("R(D S(X'Stop. ' Y'Drain.' a) T)");
    ann.undoEdit(split);
    assertTrees(TREE_WITH_RETAINED_PART);
    return edits;
  }

  private void assertTrees(String expected) {
    Peer.synchronize(peers);
    assertThat(peers).extracting(Peer::renderTree).containsOnly(expected);
  }
}
