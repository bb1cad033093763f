package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/**
 * Typing that its author has undone yields to a concurrent edit. Once they conflict, the undo is
 * skipped.
 */
class UndoneTypingTest {
  private final List<Peer> peers = Scenario.createPeers("R(S(t'Set 50 Nm'))", 2);
  private final Peer colleague = peers.getFirst();
  private final Peer author = peers.getLast();

  /** Bit 0 of each mask undoes the first key of a side, and bit 1 its second key. */
  @CartesianTest
  void undoAndRedoOfEitherSideAreSkipped(
      @Values(ints = {0, 1, 2, 3}) int hiddenMask,
      @Values(ints = {0, 1, 2, 3}) int shownMask,
      @Values(booleans = {false, true}) boolean storesMerge) {
    List<Id> hiddenKeys =
        List.of(colleague.replaceText("t", "50", "6"), colleague.spliceText("t", 5, 0, "0"));
    List<Id> shownKeys =
        List.of(author.replaceText("t", "50", "7"), author.spliceText("t", 5, 0, "5"));
    assertSides("Set 75 Nm", "Set 60 Nm");
    if (storesMerge) {
      author.undoEdit(author.spliceText("t", 0, 0, "Then "));
      author.restart();
      Peer.synchronize(peers);
    }
    assertUndosAreSkipped(colleague, hiddenKeys, hiddenMask);
    assertUndosAreSkipped(author, shownKeys, shownMask);
    assertSides("Set 75 Nm", "Set 60 Nm");
  }

  @Test
  void undoOfLiveKeysInAConflictIsSkipped() {
    Id firstKey = typeKey(4, 2, "7");
    colleague.replaceText("t", "50", "60");
    Peer.synchronize(peers);
    Id secondKey = typeKey(5, 0, "5");
    assertSkipped(
        author, author.apply(new Operation.Undo(secondKey), new Operation.Undo(firstKey)));
    assertSides("Set 75 Nm", "Set 60 Nm");
  }

  @Test
  void undoOfAChoiceThatIsDisputedAgainIsSkipped() {
    colleague.replaceText("t", "50", "60");
    author.replaceText("t", "50", "75");
    Peer.synchronize(peers);
    Id choice =
        author.apply(new Operation.Resolve(author.document.listConflicts().getFirst().id(), 1));
    colleague.replaceText("t", "75", "80");
    Peer.synchronize(peers);
    List<Conflict> conflicts = author.document.listConflicts();
    assertSkipped(author, author.undoEdit(choice));
    assertThat(author.document.listConflicts()).hasSize(1).isEqualTo(conflicts);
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void undoOfOneOfThreeSidesIsSkipped(int authorIndex) {
    List<Peer> authors = Scenario.createPeers("R(t'50')", 3);
    List<Id> edits =
        List.of(
            authors.get(0).replaceText("t", "50", "60"),
            authors.get(1).replaceText("t", "50", "70"),
            authors.get(2).replaceText("t", "50", "80"));
    Peer.synchronize(authors);
    Peer peer = authors.get(authorIndex);
    assertSkipped(peer, peer.undoEdit(edits.get(authorIndex)));
    Peer.synchronize(authors);
    assertThat(peer.getText("t")).isEqualTo("80");
    assertThat(peer.document.listConflicts())
        .flatMap(Conflict::sides)
        .map(Conflict.Side::value)
        .containsExactlyInAnyOrder("60", "70", "80");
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
  void revertOfAHiddenSideIsSkipped() {
    Id hiddenEdit = colleague.replaceText("t", "5", "6");
    author.replaceText("t", "0", "5");
    assertMerge("Set 55 Nm", 1);
    assertSkipped(colleague, colleague.revertEdits(hiddenEdit));
    assertSides("Set 55 Nm", "Set 60 Nm");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "60 "})
  void offlineUndoLeavesAStoredConflictListed(String replacement) {
    Id hiddenEdit = colleague.replaceText("t", "50 ", replacement);
    Id shownEdit = author.spliceText("t", 6, 0, "0");
    author.receiveEdits(colleague.log);
    assertSkipped(author, author.undoEdit(shownEdit));
    colleague.undoEdit(hiddenEdit);
    assertSides("Set 500 Nm", replacement.isEmpty() ? "Set Nm" : "Set 50 Nm");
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

  private Id typeKey(int offset, int deleteCount, String key) {
    return author.apply(
        new Operation.Splice(
            author.getId("t"), offset, deleteCount, key, author.getRevision("t"), "cursor"));
  }

  private static void assertUndosAreSkipped(Peer peer, List<Id> edits, int mask) {
    for (int index = edits.size() - 1; index >= 0; index--) {
      if ((mask & (1 << index)) != 0) {
        Id undo = peer.undoEdit(edits.get(index));
        assertSkipped(peer, undo);
        assertThat(peer.getText("t")).isEqualTo("Set 75 Nm");
        peer.undoEdit(undo);
      }
    }
  }

  private static void assertSkipped(Peer peer, Id undo) {
    assertThat(peer.document.listSkippedNodes(undo)).containsExactly(peer.getId("t"));
  }

  private void assertSides(String shownText, String hiddenText) {
    assertMerge(shownText, 1);
    assertThat(author.document.listConflicts().getFirst().sides())
        .extracting(Conflict.Side::value)
        .containsExactly(shownText, hiddenText);
  }

  private void assertMerge(String expectedText, int conflictCount) {
    Peer.synchronize(peers);
    assertThat(author.describeState()).isEqualTo(colleague.describeState());
    assertThat(author.getText("t")).isEqualTo(expectedText);
    assertThat(author.document.listConflicts()).hasSize(conflictCount);
  }
}
