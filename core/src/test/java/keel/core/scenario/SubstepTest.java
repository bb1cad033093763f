package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The children of a step that is split or joined. */
class SubstepTest {
  @ParameterizedTest
  @CsvSource({"insert t 0 w; delete x, w", "move x t 0, x"})
  void newSubstepKeepsItsStepFromAConcurrentJoin(String commands, String child) {
    assertThat(
            Script.assertMerge(
                "P(x s'A ' t'B')", "join t s", commands, "P(s'A ' t'B'(" + child + "))"))
        .containsExactly("concurrent_join:t");
  }

  @ParameterizedTest
  @CsvSource({"insert t 0 w; undo", "move x t 0; undo"})
  void undoneSubstepLeavesAConcurrentJoin(String commands) {
    assertThat(Script.assertMerge("P(x s'A ' t'B')", "join t s", commands, "P(x s'A B')"))
        .isEmpty();
  }

  @Test
  void undoOfEnterKeepsTheOrderOfOldAndNewSubsteps() {
    Peer peer = Scenario.createPeers("P(s'A B'(x z))", 1).getFirst();
    List<Id> edits =
        List.of(
            peer.splitText("s", "B", "t"), peer.moveNode("x", "t", 0), peer.moveNode("z", "t", 1));
    peer.insertNode("t", 1, "y");
    peer.apply(edits.reversed().stream().map(Operation.Undo::new).toArray(Operation[]::new));
    assertThat(peer.renderTree()).isEqualTo("P(s'A B'(x y z))");
  }

  @Test
  void restoredSubstepFollowsTheJoinOfItsStep() {
    Peer peer = Scenario.createPeers("P(s'A '(w) t'B'(x y z))", 1).getFirst();
    Id deletion = peer.deleteNode("y");
    Id laterDeletion = peer.deleteNode("x");
    peer.joinText("t", "s");
    Id undo = peer.undoEdit(deletion);
    peer.undoEdit(laterDeletion);
    assertThat(peer.renderTree()).isEqualTo("P(s'A B'(w x y z))");
    assertThat(peer.describeConflicts()).isEmpty();
    peer.undoEdit(undo);
    assertThat(peer.renderTree()).isEqualTo("P(s'A B'(w x z))");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          P(s'A '(t'B'(e f) g)) / t s / P(s'A B'(e f g))
          P(s'A '(t'B'(f) g)) / t s / P(s'A B'(f g))
          P(s'A '(e) t'B '(f) u'C'(g)) / t s; u s / P(s'A B C'(e f g))
          P(s'A '(e) t'B '(f) u'C'(g)) / u t; t s / P(s'A B C'(e f g))
          P(s'A '(d) t'B '(e) u'C'(f)) / t s; u s / P(s'A B C'(d e f))
          P(s'A '(t'B '(u'C'(e f) g) h)) / u t; t s / P(s'A B C'(e f g h))
          """)
  void restoredSubstepKeepsItsOrderAmongChildrenOfOtherSteps(
      String tree, String joins, String expected) {
    Peer peer = Scenario.createPeers(tree, 1).getFirst();
    Id deletion = peer.deleteNode("f");
    for (String join : joins.split("; ", -1)) {
      peer.joinText(join.substring(0, 1), join.substring(2));
    }
    String joined = peer.renderTree();
    Id undo = peer.undoEdit(deletion);
    assertThat(peer.renderTree()).isEqualTo(expected);
    assertThat(peer.describeConflicts()).isEmpty();
    peer.undoEdit(undo);
    assertThat(peer.renderTree()).isEqualTo(joined);
  }

  @ParameterizedTest
  @CsvSource({"e, f", "f, e"})
  void concurrentlyRestoredSubstepsKeepTheirOrder(String first, String second) {
    List<Peer> peers = Scenario.createPeers("P(s'A ' t'B'(e f g))", 2);
    Id firstDeletion = peers.getFirst().deleteNode(first);
    Id secondDeletion = peers.getLast().deleteNode(second);
    Peer.synchronize(peers);
    peers.getFirst().joinText("t", "s");
    Peer.synchronize(peers);
    peers.getFirst().undoEdit(firstDeletion);
    peers.getLast().undoEdit(secondDeletion);
    Peer.synchronize(peers);
    assertThat(peers).extracting(Peer::renderTree).containsOnly("P(s'A B'(e f g))");
  }

  @Test
  void joinDoesNotRestoreARetainedSubstep() {
    Peer peer =
        Script.runMerges("P(x s'A ' t'B'(r(d)))", "delete r", "move x r 0").getFirst().getLast();
    String before = peer.renderTree();
    Id join = peer.joinText("t", "s");
    assertThat(peer.renderTree()).isEqualTo(before.replace("' t'", ""));
    peer.undoEdit(join);
    assertThat(peer.renderTree()).isEqualTo(before);
  }

  @Test
  void undoOfAMoveDoesNotSeparateAStepThatWasJoinedSince() {
    Peer peer = Scenario.createPeers("P(s'A ' t'B'(x))", 1).getFirst();
    Id move = peer.moveNode("x", "P", 0);
    peer.joinText("t", "s");
    Id undo = peer.undoEdit(move);
    assertThat(peer.renderTree()).isEqualTo("P(x s'A B')");
    assertThat(peer.document.listSkippedNodes(undo)).containsExactly(peer.getId("x"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          P(s'A B ' t'C D') / join t s; enter s D r / enter s B q; join t q; insert q 0 w / P(s'A ' q'B C ' r'D'(w))
          P(w s'A' t'B') / move w P 3 | undo / move w t 0 / P(w s'A' t'B')
          P(s'A B'(w)) / enter s B q; move w q 0; undo; undo; restore q / relabel w w / P(s'A ' q'B'(w))
          """)
  void displacedSubstepIsListedAndCanReturn(
      String tree, String first, String second, String restored) {
    for (List<Peer> peers : Script.runMerges(tree, first, second)) {
      Peer peer = peers.getFirst();
      List<Conflict> conflicts = peer.document.getConflicts(peer.getId("w"));
      assertThat(conflicts).hasSize(1);
      peer.apply(new Operation.Resolve(conflicts.getFirst().id(), 1));
      assertThat(peer.renderTree()).isEqualTo(restored);
      assertThat(peer.document.getConflicts(peer.getId("w"))).isEmpty();
    }
  }

  @Test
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

  @Test
  void restoredSubstepKeepsItsOrderAfterAJoinAndASplit() {
    Peer peer = Scenario.createPeers("P(s'A ' t'B'(e f g))", 1).getFirst();
    Id deletion = peer.deleteNode("f");
    peer.joinText("t", "s");
    peer.splitText("s", "B", "t");
    peer.undoEdit(deletion);
    assertThat(peer.renderTree()).isEqualTo("P(s'A '(e f g) t'B')");
  }

  @Test
  void restoredSubstepFollowsItsSiblingsAfterAJoinAndEnter() {
    Peer peer = Scenario.createPeers("P(s'A ' t'B C'(e f g))", 1).getFirst();
    Id deletion = peer.deleteNode("f");
    peer.joinText("t", "s");
    peer.splitText("s", "C", "r");
    peer.moveNode("e", "r", 0);
    peer.moveNode("g", "r", 1);
    peer.undoEdit(deletion);
    assertThat(peer.renderTree()).isEqualTo("P(s'A B ' r'C'(e f g))");
  }

  @Test
  void redoOfAnIndentLeavesALaterMove() {
    Peer peer = Scenario.createPeers("P(r'A' s'B' t'C')", 1).getFirst();
    Id undo = peer.undoEdit(peer.moveNode("t", "s", 0));
    peer.moveNode("t", "P", 0);
    Id redo = peer.undoEdit(undo);
    assertThat(peer.renderTree()).isEqualTo("P(t'C' r'A' s'B')");
    assertThat(peer.document.listSkippedNodes(redo)).containsExactly(peer.getId("t"));
  }

  @ParameterizedTest
  @CsvSource({"delete e | undo", "delete e | restore e", "move e P 1 | undo"})
  void substepThatReturnsAfterAJoinToItsParentIsListed(String commands) {
    String tree = "P(s'A '(e'B ' f'C'))";
    for (List<Peer> peers : Script.runMerges(tree, commands, "join f s")) {
      Peer peer = peers.getFirst();
      if (peer.getText("s").equals("A C")) {
        assertThat(peer.describeConflicts()).containsExactly("changed_order:e");
        peer.apply(new Operation.Resolve(peer.document.listConflicts().getFirst().id(), 1));
      }
      assertThat(peer.renderTree()).isEqualTo(tree);
    }
  }

  @Test
  void restoreUnderAConcurrentlyDeletedParentIsListed() {
    assertThat(Script.assertMerge("P(s(e f))", "delete e | restore e", "delete s", "P(s*(e))"))
        .containsExactly("moved_while_deleted:e");
    assertThat(Script.assertMerge("P(s(e f))", "delete e; delete s |", "restore e", "P(s*(e))"))
        .isEmpty();
  }

  @Test
  void skippedRedoOfAJoinMovesNoSubstep() {
    List<Peer> peers = Scenario.createPeers("P(s'A ' t'B'(e))", 2);
    Peer peer = peers.getFirst();
    Id undo = peer.undoEdit(peer.joinText("t", "s"));
    peers.getLast().insertNode("t", 1, "f");
    Peer.synchronize(peers);
    peer.undoEdit(undo);
    assertThat(peer.renderTree()).isEqualTo("P(s'A ' t'B'(e f))");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void restoredOrSeparatedSubstepLeavesTheLaterJoinOfItsStep(boolean isJoined, boolean isUndo) {
    List<Peer> peers = Scenario.createPeers("P(s'A ' t'B '(x'C' y))", 2);
    Peer peer = peers.getFirst();
    Id removal = isJoined ? peer.joinText("x", "t") : peer.deleteNode("x");
    Peer.synchronize(peers);
    peers.getLast().joinText("t", "s");
    Peer.synchronize(peers);
    String before = peer.renderTree();
    Id edit = isUndo ? peer.undoEdit(removal) : peer.restoreNode("x");
    assertThat(peer.renderTree()).isEqualTo("P(s'A B '(x'C' y))");
    assertThat(peer.describeConflicts()).isEmpty();
    Id redo = peer.undoEdit(edit);
    if (isUndo) { // The redo of a join is skipped once its node has another parent.
      assertThat(peer.document.listSkippedNodes(redo)).isNotEmpty();
    }
    assertThat(peer.renderTree()).isEqualTo(isUndo ? "P(s'A B '(x'C' y))" : before);
  }
}
