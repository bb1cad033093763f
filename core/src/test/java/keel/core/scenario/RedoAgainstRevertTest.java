package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import keel.core.Id;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An undo and its redo leave a concurrent revert; see journal/bugs/redo-cancels-revert.md. */
class RedoAgainstRevertTest {
  @Test
  void redoneTextOrAttributeKeepsAConcurrentRevert() {
    assertRevertHolds(peer -> peer.replaceText("b", " the", ""), 1);
    assertRevertHolds(RedoAgainstRevertTest::removeCondition, 1);
  }

  @Test
  @ExpectedToFail(
      value = "the revert has not seen the new delete marker",
      withExceptions = AssertionError.class)
  void redoneDeletionKeepsAConcurrentRevert() {
    assertRevertHolds(peer -> peer.deleteNode("b"), 1);
  }

  @Test
  @ExpectedToFail(
      value = "the revert has not seen the new label",
      withExceptions = AssertionError.class)
  void redoneLabelKeepsAConcurrentRevert() {
    assertRevertHolds(peer -> peer.relabelNode("S", "Valve"), 1);
  }

  @Test
  @ExpectedToFail(
      value = "the revert has not seen the new target",
      withExceptions = AssertionError.class)
  void redoneMoveKeepsAConcurrentRevert() {
    assertRevertHolds(peer -> peer.moveNode("b", "S", 0), 1);
  }

  @Test
  @ExpectedToFail(
      value = "the revert has not seen the new boundary",
      withExceptions = AssertionError.class)
  void redoneSplitKeepsAConcurrentRevert() {
    assertRevertHolds(peer -> peer.splitText("b", "the", "c"), 1);
  }

  @Test
  @ExpectedToFail(
      value = "the revert has not seen the new join marker",
      withExceptions = AssertionError.class)
  void redoneJoinKeepsAConcurrentRevert() {
    assertRevertHolds(peer -> peer.joinText("b", "a"), 1);
  }

  @Test
  @ExpectedToFail(value = "the retraction is pruned", withExceptions = AssertionError.class)
  void oftenRedoneAttributeKeepsAConcurrentRevert() {
    assertRevertHolds(RedoAgainstRevertTest::removeCondition, 16);
  }

  private static void assertRevertHolds(Function<Peer, Id> command, int cycleCount) {
    List<Peer> peers = Scenario.createPeers("R(S(a'Stop the pump. ' b'Vent the line.'))", 2);
    Peer author = peers.getFirst();
    Peer reverter = peers.getLast();
    Id edit = command.apply(author);
    Peer.synchronize(peers);
    reverter.revertEdits(edit);
    String expected = describeTree(reverter);
    for (int count = 0; count < cycleCount; count++) {
      edit = author.undoEdit(author.undoEdit(edit));
    }
    Peer.synchronize(peers);
    if (reverter.describeConflicts().isEmpty()) {
      assertThat(describeTree(reverter)).isEqualTo(expected);
    }
  }

  private static Id removeCondition(Peer peer) {
    peer.setAttribute("b", "condition", "H-101");
    return peer.setAttribute("b", "condition", null);
  }

  private static String describeTree(Peer peer) {
    return peer.renderTree() + peer.getNode("b").attributes();
  }
}
