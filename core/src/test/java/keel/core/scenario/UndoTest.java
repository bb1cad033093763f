package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo reverts its author's change and nothing else. */
class UndoTest {
  private final List<Peer> peers = Scenario.createPeers("P(C(a b) D p'check the seal')", 2);
  private final Peer first = peers.getFirst();
  private final Peer second = peers.getLast();

  @Test
  void undoAndRedoKeepTheOtherPeersWord() {
    Id typing = first.spliceText("p", 14, 0, " twice");
    Peer.synchronize(peers);
    second.replaceText("p", "check", "test");
    Peer.synchronize(peers);
    Id undo = first.undoEdit(typing);
    assertText("test the seal");
    first.undoEdit(undo);
    assertText("test the seal twice");
    Id firstDeletion = first.replaceText("p", "the ", "");
    Id secondDeletion = second.replaceText("p", "the ", "");
    assertText("test seal twice");
    first.undoEdit(firstDeletion);
    second.undoEdit(secondDeletion);
    assertText("test the seal twice");
    first.replaceText("p", "the ", "");
    assertText("test seal twice");
  }

  @Test
  void undoLeavesTypingThatOthersHaveTypedInside() {
    Id typing = first.spliceText("p", 0, 0, "now do ");
    Peer.synchronize(peers);
    second.spliceText("p", 4, 0, "we ");
    Peer.synchronize(peers);
    first.undoEdit(typing);
    assertText("now we do check the seal");
  }

  @Test
  void redoLeavesARangeWithLaterTyping() {
    Id undo = first.undoEdit(first.replaceText("p", "he seal", " "));
    first.spliceText("p", 9, 0, "ir");
    first.undoEdit(undo);
    assertText("check their seal");
  }

  @Test
  void everyOperationUndoesAndRedoes() {
    List<Supplier<Id>> edits =
        List.of(
            () -> first.insertNode("C", 1, "x(y)"),
            () -> first.deleteNode("a"),
            () -> first.moveNode("b", "D", 0),
            () -> first.relabelNode("D", "E"),
            () -> first.replaceText("p", "the", "a"),
            () -> first.addMark("p", "seal", "b"),
            () -> first.removeMark("p", "ea", "b"),
            () -> first.setAttribute("p", "role", "note"),
            () -> first.restoreNode("a"),
            () -> first.splitNode("C", "x", "N"),
            () -> first.splitText("p", "a s", "q"));
    for (var edit : edits) {
      List<Object> before = describeContent();
      Id id = edit.get();
      List<Object> after = describeContent();
      assertThat(after).isNotEqualTo(before);
      Id undo = first.undoEdit(id);
      assertThat(describeContent()).isEqualTo(before);
      first.undoEdit(undo);
      assertThat(describeContent()).isEqualTo(after);
    }
  }

  @Test
  void redoOfADeletionAlsoRemovesWhatEarlierRedosHavePutIntoIt() {
    second.insertNode("P", 3, "q' twice'");
    List<Id> edits =
        List.of(second.joinText("q", "p"), second.moveNode("p", "D", 0), second.deleteNode("D"));
    List<Id> undos = edits.reversed().stream().map(second::undoEdit).toList();
    assertThat(second.renderTree()).isEqualTo("P(C(a b) D p'check the seal' q' twice')");
    undos.reversed().forEach(second::undoEdit);
    assertThat(second.renderTree()).isEqualTo("P(C(a b))");
  }

  @Test
  void undoFollowsTheTailOfAnUndoneSplit() {
    Id typing = first.spliceText("p", 14, 0, " twice");
    Id replacement = first.replaceText("p", "seal", "pump");
    first.undoEdit(first.splitText("p", "check ", "q"));
    assertText("check the pump twice");
    first.undoEdit(replacement);
    assertText("check the seal twice");
    Id undo = first.undoEdit(typing);
    assertText("check the seal");
    first.undoEdit(undo);
    assertText("check the seal twice");
  }

  @Test
  void undoAndRestoreFindEarlierPositionsAfterAnUndoneSectionSplit() {
    first.insertNode("C", 2, "c");
    first.insertNode("C", 3, "d");
    Id move = first.moveNode("D", "C", 4);
    first.deleteNode("c");
    first.undoEdit(first.splitNode("C", "b", "N"));
    first.undoEdit(move);
    Peer.synchronize(peers);
    second.restoreNode("c");
    assertThat(second.renderTree()).isEqualTo("P(C(a b c d) D p'check the seal')");
  }

  @Test
  void nodeIsRestoredInASplitOffSectionThatSomeoneHasDeleted() {
    first.undoEdit(first.splitNode("C", "b", "N"));
    first.restoreNode("N");
    first.insertNode("N", 0, "c");
    first.deleteNode("N");
    first.restoreNode("c");
    assertThat(first.renderTree()).isEqualTo("P(C(a) N*(c) D p'check the seal')");
  }

  @Test
  void undoneSectionSplitKeepsTheOrderIfAnotherPeerHasSplitItsFirstHalf() {
    first.insertNode("C", 2, "c");
    Id split = first.splitNode("C", "c", "N");
    Peer.synchronize(peers);
    second.splitNode("C", "b", "M");
    Peer.synchronize(peers);
    first.undoEdit(split);
    assertThat(first.renderTree()).isEqualTo("P(C(a) M(b c) D p'check the seal')");
  }

  @Test
  void sectionSplitStaysIfItsUndoWouldMoveAChildBelowItself() {
    Id split = first.splitNode("C", "b", "N");
    first.moveNode("C", "b", 0);
    first.undoEdit(split);
    assertThat(first.renderTree()).isEqualTo("P(N(b(C(a))) D p'check the seal')");
  }

  @Test
  void redoneSectionSplitKeepsTheOrderOfChildrenInsertedSinceTheUndo() {
    first.insertNode("C", 2, "c");
    Id undo = first.undoEdit(first.splitNode("C", "b", "N"));
    Peer.synchronize(peers);
    second.insertNode("C", 3, "z");
    second.insertNode("C", 2, "y");
    second.insertNode("C", 1, "x");
    Peer.synchronize(peers);
    Id redo = first.undoEdit(undo);
    assertThat(first.renderTree()).isEqualTo("P(C(a) N(x b y c z) D p'check the seal')");
    first.undoEdit(redo);
    assertThat(first.renderTree()).isEqualTo("P(C(a x b y c z) D p'check the seal')");
  }

  @Test
  void redoneSectionSplitPrecedesANewerSplit() {
    first.insertNode("C", 2, "c");
    Id undo = first.undoEdit(first.splitNode("C", "b", "N"));
    Peer.synchronize(peers);
    second.insertNode("C", 3, "d");
    second.splitNode("C", "c", "M");
    Peer.synchronize(peers);
    first.undoEdit(undo);
    assertThat(first.renderTree()).isEqualTo("P(C(a) N(b) M(c d) D p'check the seal')");
  }

  @Test
  void redoneSectionSplitPrecedesANewerSplitAmongReturnedChildren() {
    first.insertNode("C", 2, "c");
    Id outer = first.splitNode("C", "b", "O");
    Id undo = first.undoEdit(first.splitNode("C", "a", "N"));
    first.undoEdit(outer);
    first.splitNode("C", "c", "M");
    first.undoEdit(undo);
    assertThat(first.renderTree()).isEqualTo("P(C N(a b) M(c) D p'check the seal')");
  }

  @Test
  void redoneSectionSplitFollowsANewerSplitBeforeIt() {
    first.insertNode("C", 2, "c");
    Id undo = first.undoEdit(first.splitNode("C", "c", "N"));
    first.splitNode("C", "b", "M");
    first.undoEdit(undo);
    assertThat(first.renderTree()).isEqualTo("P(C(a) M(b) N(c) D p'check the seal')");
  }

  @Test
  void undoKeepsLaterLabelAndMove() {
    Id relabel = first.relabelNode("a", "x");
    Id move = first.moveNode("a", "D", 0);
    Peer.synchronize(peers);
    second.relabelNode("a", "y");
    second.moveNode("a", "b", 0);
    Peer.synchronize(peers);
    first.undoEdit(move);
    first.undoEdit(relabel);
    assertThat(first.renderTree()).isEqualTo("P(C(b(y)) D p'check the seal')");
  }

  @Test
  void undoOfWinningLabelShowsTheConcurrentOne() {
    first.relabelNode("a", "x");
    Id relabel = second.relabelNode("a", "y");
    Peer.synchronize(peers);
    assertThat(second.getNode("a").label()).isEqualTo("y");
    second.undoEdit(relabel);
    assertThat(second.getNode("a").label()).isEqualTo("x");
    assertThat(second.describeConflicts()).isEmpty();
  }

  @Test
  void undoOfLosingLabelClosesTheConflict() {
    Id relabel = first.relabelNode("a", "x");
    second.relabelNode("a", "y");
    Peer.synchronize(peers);
    first.undoEdit(relabel);
    assertThat(first.getNode("a").label()).isEqualTo("y");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void twoUndosOfOneDeletionGiveTheSubtreeOnce() {
    Consumer<Peer> script = peer -> peer.undoEdit(peer.deleteNode("C"));
    Scenario.parseTree("P(C(a b) D)")
        .editOffline(script)
        .editOffline(script)
        .assertConvergesTo("P(C(a b) D)")
        .assertConflicts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoOfAnInsertKeepsTheNodeIfOthersHaveAddedToIt(boolean isRedone) {
    List<Consumer<Peer>> additions =
        List.of(
            peer -> peer.spliceText("y", 0, 0, "wait"),
            peer -> peer.relabelNode("x", "Title"),
            peer -> peer.insertNode("y", 0, "z"),
            peer -> peer.moveNode("a", "y", 0));
    for (Consumer<Peer> addition : additions) {
      Id insert = first.insertNode("D", 0, "x(y)");
      if (isRedone) {
        insert = first.undoEdit(first.undoEdit(insert));
      }
      Peer.synchronize(peers);
      addition.accept(second);
      Peer.synchronize(peers);
      first.undoEdit(insert);
      assertThat(first.renderTree()).isEqualTo(second.renderTree());
    }
  }

  @Test
  void undoOfAnInsertKeepsAnOwnNodeThatAnotherPeerHasMovedIntoIt() {
    first.insertNode("D", 0, "imported'Drain it.'");
    Id insert = first.insertNode("D", 0, "x");
    Peer.synchronize(peers);
    second.moveNode("imported", "x", 0);
    Peer.synchronize(peers);
    first.undoEdit(insert);
    assertThat(first.renderTree()).isEqualTo(second.renderTree());
  }

  @Test
  void undoOfAnInsertKeepsAnOwnTextThatAnotherPeerHasJoinedToIt() {
    first.insertNode("D", 0, "imported'Drain it.'");
    Id insert = first.insertNode("D", 0, "x'Then: '");
    Peer.synchronize(peers);
    second.joinText("imported", "x");
    Peer.synchronize(peers);
    first.undoEdit(insert);
    assertThat(first.renderTree()).isEqualTo(second.renderTree());
  }

  @Test
  void undoOfAnInsertKeepsOlderContentThatTheSamePeerHasPutIntoIt() {
    List<Consumer<Peer>> transfers =
        List.of(peer -> peer.moveNode("imported", "x", 0), peer -> peer.joinText("imported", "x"));
    for (Consumer<Peer> transfer : transfers) {
      first.insertNode("D", 0, "imported'Drain it.'");
      Id insert = first.insertNode("D", 0, "x'Then: '");
      transfer.accept(first);
      String expected = first.renderTree();
      first.undoEdit(insert);
      assertThat(first.renderTree()).isEqualTo(expected);
    }
  }

  @Test
  void undoOfAnInsertDeletesItAfterOwnEditsWithinIt() {
    Id insert = first.insertNode("D", 0, "x(s'one' t'two' u)");
    first.joinText("t", "s");
    first.splitText("s", "wo", "v");
    first.moveNode("v", "u", 0);
    first.undoEdit(insert);
    assertThat(first.renderTree()).isEqualTo("P(C(a b) D p'check the seal')");
  }

  @Test
  void undoOfASplitKeepsTheSectionThatAnotherPeerHasNamed() {
    Id split = first.splitNode("C", "b", "N");
    Peer.synchronize(peers);
    second.relabelNode("N", "Title");
    Peer.synchronize(peers);
    first.undoEdit(split);
    assertThat(first.renderTree()).isEqualTo("P(C(a) Title(b) D p'check the seal')");
  }

  @Test
  void undoOfARedoneSplitKeepsWhatAnotherPeerHasInserted() {
    Id redo = first.undoEdit(first.undoEdit(first.splitNode("C", "b", "N")));
    Peer.synchronize(peers);
    second.insertNode("N", 1, "x");
    Peer.synchronize(peers);
    first.undoEdit(redo);
    assertThat(first.renderTree()).isEqualTo("P(C(a b x) D p'check the seal')");
  }

  @Test
  void redoOfADeletionRemovesOnlyWhatTheDeletionHadSeen() {
    second.spliceText("p", 0, 0, "now ");
    second.splitText("p", "check", "q");
    second.undoEdit(second.splitText("q", "seal", "r"));
    second.replaceText("q", "the", "a");
    Peer.synchronize(peers);
    Id redo = first.undoEdit(first.undoEdit(first.deleteNode("q")));
    assertThat(first.renderTree()).isEqualTo("P(C(a b) D p'now ')");
    Id undo = first.undoEdit(redo);
    Peer.synchronize(peers);
    second.replaceText("q", "seal", "pump");
    Peer.synchronize(peers);
    first.undoEdit(undo);
    assertThat(first.renderTree()).isEqualTo("P(C(a b) D p'now ' q'check a pump')");
  }

  @Test
  void textThatAnUndoRestoresInAConcurrentlyDeletedNodeIsALateEdit() {
    Id erasure = second.replaceText("p", "the seal", "");
    Peer.synchronize(peers);
    Id deletion = first.deleteNode("p");
    second.undoEdit(erasure);
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      assertThat(peer.describeConflicts()).containsExactly("edited_while_deleted:p");
    }
    Id undo = first.undoEdit(deletion);
    assertThat(first.renderTree()).isEqualTo("P(C(a b) D p'check the seal')");
    first.undoEdit(undo);
    assertThat(first.describeConflicts()).containsExactly("edited_while_deleted:p");
  }

  @Test
  void deletionOfStoredTextThatAnUndoHadRestoredIsNoConflict() {
    second.moveNode("p", "C", 0);
    second.undoEdit(second.replaceText("p", "the seal", ""));
    Peer.synchronize(peers);
    first.restart();
    first.deleteNode("C");
    assertText("check the seal");
  }

  @Test
  void undoOfARestoreKeepsTheSectionThatHadSurvivedTheDeletion() {
    first.moveNode("D", "C", 0);
    second.deleteNode("C");
    Peer.synchronize(peers);
    first.undoEdit(first.restoreNode("C"));
    assertThat(first.renderTree()).isEqualTo("P(C*(D) p'check the seal')");
  }

  @Test
  void undoOfADeletionKeepsAnotherPeersLaterDeletion() {
    for (String deletedAgain : List.of("a", "C")) {
      Id deletion = first.deleteNode("a");
      Peer.synchronize(peers);
      second.restoreNode("a");
      second.deleteNode(deletedAgain);
      Peer.synchronize(peers);
      first.undoEdit(deletion);
      assertThat(first.renderTree()).isEqualTo(second.renderTree());
    }
  }

  @Test
  void undoOfADeletionRestoresTheMarksOfEveryAuthor() {
    first.addMark("p", "the", "b");
    second.addMark("p", "seal", "b");
    Peer.synchronize(peers);
    first.undoEdit(first.replaceText("p", "the seal", ""));
    assertThat(first.describeMarks("p")).containsExactly("b:the", "b:seal");
  }

  @Test
  void undoOfARestoreKeepsWhatAnotherUserOfTheWorkstationHasAdded() {
    first.deleteNode("C");
    Id restore = first.restoreNode("C");
    Operation typing = new Operation.Splice(first.getId("a"), 0, 0, "wait", null);
    first.document.prepareEdit("second user", List.of(typing), 1000).commit();
    assertThat(first.document.listSkippedNodes(first.undoEdit(restore)))
        .containsExactly(first.getId("C"));
    assertThat(first.renderTree()).isEqualTo("P(C(a'wait' b) D p'check the seal')");
  }

  private List<Object> describeContent() {
    return List.of(
        first.renderTree(),
        first.describeMarks("p"),
        first.getNode("p").attributes(),
        first.describeConflicts());
  }

  private void assertText(String expected) {
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      assertThat(peer.getText("p")).isEqualTo(expected);
      assertThat(peer.describeConflicts()).isEmpty();
    }
  }
}
