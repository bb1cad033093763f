package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Typing that its author has undone yields to a concurrent edit. */
class UndoneTypingTest {
  private final List<Peer> peers = Scenario.createPeers("R(S(t'Set 50 Nm'))", 2);
  private final Peer colleague = peers.getFirst();
  private final Peer author = peers.getLast();

  @Test
  void undoOfLiveKeysShowsTheOtherValueAndRedoReopensTheConflict() {
    Id firstKey = typeKey(4, 2, "7");
    colleague.replaceText("t", "50", "60");
    Peer.synchronize(peers);
    Id secondKey = typeKey(5, 0, "5");
    assertMerge("Set 75 Nm", 1);
    Id undo = author.apply(new Operation.Undo(secondKey), new Operation.Undo(firstKey));
    assertMerge("Set 60 Nm", 0);
    Id redo = author.undoEdit(undo);
    assertMerge("Set 75 Nm", 1);
    author.undoEdit(redo);
    assertMerge("Set 60 Nm", 0);
  }

  @Test
  void partlyUndoneSideStaysShown() {
    undoLastKeyOfShownSide();
    assertMerge("Set 5 Nm", 1);
  }

  @Test
  void undoOfEachKeyShowsTheOtherValue() {
    author.undoEdit(undoLastKeyOfShownSide());
    assertMerge("Set 60 Nm", 0);
  }

  /** Returns the edit of the shown side that is not undone. */
  private Id undoLastKeyOfShownSide() {
    colleague.replaceText("t", "50", "60");
    Id deletion = author.spliceText("t", 5, 1, "");
    Id insertion = author.spliceText("t", 5, 0, "8");
    assertMerge("Set 58 Nm", 1);
    author.undoEdit(insertion);
    Peer.synchronize(peers);
    return deletion;
  }

  @ParameterizedTest
  @ValueSource(strings = {"S", "t"})
  void undoneReplacementIsNoEditOfADeletedNode(String deleted) {
    colleague.deleteNode(deleted);
    author.undoEdit(author.replaceText("t", "50", "65"));
    author.undoEdit(author.replaceText("t", "50 Nm", ""));
    assertMerge("Set 50 Nm", 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoOfARemovalThatTheDeleterSawIsAConflict(boolean restarts) {
    Id edit = author.replaceText("t", "50 ", "");
    Peer.synchronize(peers);
    if (restarts) {
      colleague.restart();
    }
    colleague.deleteNode("S");
    author.undoEdit(edit);
    assertMerge("Set 50 Nm", 1);
    assertThat(author.document.listConflicts().getFirst().kind())
        .isEqualTo(Conflict.Kind.EDITED_WHILE_DELETED);
  }

  @Test
  void undoneReplacementIsNoEditOfADeletedPart() {
    colleague.splitText("t", "Nm", "u");
    Peer.synchronize(peers);
    colleague.deleteNode("u");
    author.undoEdit(author.replaceText("u", "Nm", "bar"));
    assertMerge("Set 50 ", 0);
  }

  @Test
  void undoOfOneOfThreeSidesShowsAnother() {
    List<Peer> authors = Scenario.createPeers("R(t'50')", 3);
    authors.get(0).replaceText("t", "50", "60");
    authors.get(1).replaceText("t", "50", "70");
    Id edit = authors.get(2).replaceText("t", "50", "80");
    Peer.synchronize(authors);
    authors.get(2).undoEdit(edit);
    assertThat(authors.get(2).getText("t")).isIn("60", "70");
  }

  @Test
  void undoOfBothSidesShowsTheOriginalValue() {
    Id hiddenEdit = colleague.replaceText("t", "50", "60");
    Id shownEdit = author.replaceText("t", "50", "75");
    Peer.synchronize(peers);
    colleague.undoEdit(hiddenEdit);
    Peer.synchronize(peers);
    author.undoEdit(shownEdit);
    Peer.synchronize(peers);
    assertThat(author.getText("t")).isEqualTo("Set 50 Nm");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentUndosOfBothSidesShowTheOriginalValue(boolean storesMerge) {
    Id hiddenEdit = colleague.replaceText("t", "50", "60");
    Id shownEdit = author.replaceText("t", "50", "75");
    assertMerge("Set 75 Nm", 1);
    if (storesMerge) {
      author.undoEdit(author.spliceText("t", 0, 0, "Then "));
      author.restart();
      Peer.synchronize(peers);
    }
    colleague.undoEdit(hiddenEdit);
    author.undoEdit(shownEdit);
    assertMerge("Set 50 Nm", 0);
    author.spliceText("t", 0, 0, "Then do it. ");
    colleague.spliceText("t", 9, 0, " dry");
    assertMerge("Then do it. Set 50 Nm dry", 0);
  }

  @Test
  void undoOfEachHiddenKeyWithdrawsTheSideAndRedoListsItAgain() {
    Id firstKey = colleague.replaceText("t", "50", "6");
    Id secondKey = colleague.spliceText("t", 5, 0, "0");
    author.replaceText("t", "50", "7");
    author.spliceText("t", 5, 0, "5");
    assertMerge("Set 75 Nm", 1);
    assertThat(colleague.document.listSkippedNodes(colleague.undoEdit(secondKey))).isEmpty();
    Id undo = colleague.undoEdit(firstKey);
    assertMerge("Set 75 Nm", 0);
    colleague.undoEdit(undo);
    assertMerge("Set 75 Nm", 1);
    assertThat(author.document.listConflicts().getFirst().sides())
        .extracting(Conflict.Side::value)
        .containsExactly("Set 75 Nm", "Set 6 Nm");
  }

  @Test
  void undoOfTypingAfterTheConflictKeepsTheOtherSideHidden() {
    colleague.replaceText("t", "50", "60");
    author.spliceText("t", 6, 0, "0");
    assertMerge("Set 500 Nm", 1);
    author.spliceText("t", 6, 1, "");
    author.undoEdit(author.spliceText("t", 6, 0, "5"));
    assertMerge("Set 50 Nm", 1);
  }

  @Test
  void revertOfAHiddenSideClosesTheConflict() {
    Id hiddenEdit = colleague.replaceText("t", "5", "6");
    author.replaceText("t", "0", "5");
    assertMerge("Set 55 Nm", 1);
    colleague.revertEdits(hiddenEdit);
    assertMerge("Set 55 Nm", 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "60 "})
  void sideThatAnUndoShowsYieldsToItsAuthorsOfflineUndo(String replacement) {
    Id hiddenEdit = colleague.replaceText("t", "50 ", replacement);
    Id shownEdit = author.spliceText("t", 6, 0, "0");
    author.receiveEdits(colleague.log);
    author.undoEdit(shownEdit);
    colleague.undoEdit(hiddenEdit);
    assertMerge("Set 50 Nm", 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "55"})
  void undoKeepsAnEqualHiddenSide(String replacement) {
    List<Peer> authors = Scenario.createPeers("R(t'50')", 3);
    authors.get(0).replaceText("t", "50", replacement);
    Id edit = authors.get(1).replaceText("t", "50", replacement);
    authors.get(2).replaceText("t", "50", "70");
    Peer.synchronize(authors);
    authors.get(1).undoEdit(edit);
    assertThat(authors.get(1).document.listConflicts())
        .flatMap(Conflict::sides)
        .map(Conflict.Side::value)
        .containsExactly("70", replacement);
  }

  @Test
  void undoOfARedoShowsNoSideThatWasWithdrawnSince() {
    Id hiddenEdit = colleague.replaceText("t", "50", "60");
    Id shownEdit = author.replaceText("t", "50", "75");
    Peer.synchronize(peers);
    Id redo = author.undoEdit(author.undoEdit(shownEdit));
    assertMerge("Set 75 Nm", 1);
    colleague.undoEdit(hiddenEdit);
    Peer.synchronize(peers);
    author.undoEdit(redo);
    assertMerge("Set 50 Nm", 0);
  }

  @Test
  void redoOfAHiddenSideListsItWithItsOwnUnit() {
    Id hiddenEdit = colleague.replaceText("t", "50", "60");
    author.replaceText("t", "50", "75");
    Peer.synchronize(peers);
    Id undo = colleague.undoEdit(hiddenEdit);
    author.replaceText("t", "75 Nm", "44 lbf");
    Peer.synchronize(peers);
    assertThat(colleague.document.listSkippedNodes(colleague.undoEdit(undo))).isEmpty();
    assertMerge("Set 44 lbf", 1);
    assertThat(author.document.listConflicts().getFirst().sides())
        .extracting(Conflict.Side::value)
        .containsExactly("Set 44 lbf", "Set 60 Nm");
  }

  private Id typeKey(int offset, int deleteCount, String key) {
    return author.apply(
        new Operation.Splice(
            author.getId("t"), offset, deleteCount, key, author.getRevision("t"), "cursor"));
  }

  private void assertMerge(String expectedText, int conflictCount) {
    Peer.synchronize(peers);
    assertThat(author.describeState()).isEqualTo(colleague.describeState());
    assertThat(author.getText("t")).isEqualTo(expectedText);
    assertThat(author.document.listConflicts()).hasSize(conflictCount);
  }
}
