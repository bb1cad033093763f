package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Marks are content. In the expected texts, {@code ^} precedes each marked character. */
class TextMarkTest {
  private List<Peer> peers;
  private Peer first;
  private Peer second;

  private void createPeers(String text, String marked) {
    peers = Scenario.createPeers("R(t'" + text + "')", 2);
    first = peers.getFirst();
    second = peers.getLast();
    if (!marked.isEmpty()) {
      first.addMark("t", marked, "sup");
    }
    Peer.synchronize(peers);
  }

  private String mergeText() {
    Peer.synchronize(peers);
    second.restart();
    assertThat(second.describeState()).isEqualTo(first.describeState());
    NodeView node = first.getNode("t");
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < node.text().length(); index++) {
      int offset = index;
      text.append(
              node.marks().stream().anyMatch(mark -> mark.from() <= offset && offset < mark.to())
                  ? "^"
                  : "")
          .append(node.text().charAt(index));
    }
    return text.toString();
  }

  private static Id insertMarked(
      Peer peer, int offset, String text, int markOffset, String target) {
    return peer.apply(
        new Operation.Splice(peer.getId("t"), offset, 0, text, null),
        new Operation.AddMark(
            peer.getId("t"),
            new Mark(markOffset, markOffset + 1, "sup", Map.of("target", target)),
            null));
  }

  @Test
  void skippedUndoKeepsMarks() {
    createPeers("Limit Pa", "");
    Id paste = insertMarked(first, 6, "103 ", 8, "");
    mergeText();
    second.spliceText("t", 6, 0, "5x");
    mergeText();
    first.undoEdit(paste);
    assertThat(mergeText()).isEqualTo("Limit 5x10^3 Pa");
  }

  @Test
  void textThatOverridesAnUndoHasItsMarks() {
    createPeers("Limit Pa now", "");
    Id paste = insertMarked(first, 6, "103 ", 8, "");
    mergeText();
    first.undoEdit(paste);
    second.replaceText("t", "Pa", "kPa");
    assertThat(mergeText()).isEqualTo("Limit 10^3 kPa now");
  }

  @Test
  void hiddenSideDoesNotMarkShownText() {
    createPeers("Limit 106 Pa", "");
    insertMarked(first, 6, "2x", 10, "");
    second.replaceText("t", "1", "2");
    assertThat(mergeText()).isEqualTo("Limit 206 Pa");
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 2x10^6 Pa");
  }

  @Test
  void continuedSideGetsItsMarksBack() {
    createPeers("Limit 106 Pa", "");
    insertMarked(first, 6, "2x", 10, "");
    second.replaceText("t", "1", "2");
    second.receiveEdits(first.log);
    second.spliceText("t", 0, 0, "Do it. ");
    first.typeText("t", 6, "11.");
    assertThat(mergeText()).isEqualTo("Do it. Limit 11.2x10^6 Pa");
  }

  @Test
  void resolutionRemovesMarksOfOtherSide() {
    createPeers("Limit 106 Pa", "");
    first.replaceText("t", "1", "2");
    insertMarked(second, 6, "2x", 10, "");
    assertThat(mergeText()).isEqualTo("Limit 2x10^6 Pa");
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 206 Pa");
  }

  @Test
  void oldRevisionBringsMarksBack() {
    createPeers("Limit 5x103 Pa", "3");
    String revision = first.getRevision("t");
    second.replaceText("t", "3", "4");
    mergeText();
    first.apply(new Operation.Splice(first.getId("t"), 6, 1, "6", revision));
    assertThat(mergeText()).isEqualTo("Limit 6x10^3 Pa");
  }

  @Test
  void pruningKeepsMarksOfKeptCharacters() {
    createPeers("Limit 5x103 Pa now ", "3");
    first.replaceText("t", "3", "4");
    for (int index = 0; index < 200; index++) {
      first.spliceText("t", 19 + index, 0, "ab");
      first.spliceText("t", 20 + index, 1, "");
      second.relabelNode("t", "a" + index);
      second.relabelNode("t", "b" + index);
    }
    second.replaceText("t", "5", "6");
    assertThat(mergeText()).startsWith("Limit 6x10^3 Pa");
  }

  @Test
  void concurrentRemovalsBothApply() {
    createPeers("Never open it", "Never open it");
    first.removeMark("t", "Never ", "sup");
    second.removeMark("t", " it", "sup");
    assertThat(mergeText()).isEqualTo("Never ^o^p^e^n it");
    first.spliceText("t", 0, 0, "1. ");
    mergeText();
    assertThat(second.describeMarks("t")).containsExactly("sup:open");
  }

  @Test
  void concurrentReplacementsOfOneMarkKeepIt() {
    createPeers("abcde", "bcd");
    for (Peer peer : peers) {
      peer.removeMark("t", "bcd", "sup");
      peer.addMark("t", peer.equals(first) ? "abcd" : "bcde", "sup");
    }
    assertThat(mergeText()).isEqualTo("^a^b^c^d^e");
  }

  @Test
  void bothAuthorsUndoAnEqualMark() {
    createPeers("open it", "");
    Id firstMark = first.addMark("t", "it", "sup");
    Id secondMark = second.addMark("t", "it", "sup");
    Peer.synchronize(peers);
    first.undoEdit(firstMark);
    second.undoEdit(secondMark);
    assertThat(mergeText()).isEqualTo("open it");
  }

  @Test
  void undoneDeletionDoesNotOverrideRemovalOfMark() {
    createPeers("Never open it", "open");
    first.undoEdit(first.replaceText("t", "open ", ""));
    second.removeMark("t", "open", "sup");
    assertThat(mergeText()).isEqualTo("Never open it");
  }

  @Test
  void erasedEndsOfMarkCoverNoTyping() {
    createPeers("m123.", "123");
    first.replaceText("t", "3", "");
    first.replaceText("t", "1", "");
    first.spliceText("t", 2, 0, " at");
    first.spliceText("t", 1, 0, "m");
    assertThat(mergeText()).isEqualTo("mm^2 at.");
  }

  @Test
  void equalCharactersWithOtherMarksAreTwoChanges() {
    createPeers("Drain it.", "");
    insertMarked(first, 9, " See #.", 14, "a");
    insertMarked(second, 9, " See #.", 14, "b");
    assertThat(mergeText()).isEqualTo("Drain it. See ^#. See ^#.");
  }

  @Test
  void equalNumbersWithOtherMarksConflict() {
    createPeers("Limit Pa", "");
    insertMarked(first, 6, "1003 ", 9, "");
    second.spliceText("t", 6, 0, "1003 ");
    assertThat(mergeText()).isEqualTo("Limit 1003 Pa");
    Conflict conflict = first.document.listConflicts().getFirst();
    first.apply(new Operation.Resolve(conflict.id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 100^3 Pa");
  }

  @Test
  void undoOfExtensionKeepsAnotherAuthorsRemoval() {
    createPeers("Never open", "Never open");
    Id node = first.getId("t");
    Id typing =
        first.apply(
            new Operation.Splice(node, 10, 0, " it", null),
            new Operation.RemoveMark(node, 0, 13, "sup", null),
            new Operation.AddMark(node, new Mark(0, 13, "sup", Map.of()), null));
    mergeText();
    second.removeMark("t", "Never ", "sup");
    mergeText();
    first.undoEdit(typing);
    assertThat(mergeText()).isEqualTo("Never ^o^p^e^n");
  }

  @Test
  void undoOfMarkAppliesAfterAnotherAuthorsExtension() {
    createPeers("150 Nm", "");
    Id mark = first.addMark("t", "0", "sup");
    mergeText();
    second.removeMark("t", "0", "sup");
    second.addMark("t", "0 N", "sup");
    mergeText();
    first.undoEdit(mark);
    assertThat(mergeText()).isEqualTo("150^ ^Nm");
  }

  @Test
  void repeatedRevertAddsNoSecondMark() {
    createPeers("103", "3");
    Id removal = first.removeMark("t", "3", "sup");
    first.revertEdits(removal);
    first.revertEdits(removal);
    assertThat(first.describeMarks("t")).containsExactly("sup:3");
  }

  @Test
  void hiddenMarkOfANumberCanBeChosen() {
    createPeers("Limit 106 Pa", "");
    second.addMark("t", "6", "sup");
    first.replaceText("t", "Pa", "kPa");
    assertThat(mergeText()).isEqualTo("Limit 106 kPa");
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 10^6 Pa");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void removalOfAMarkCompetesWithAChangeOfItsNumber() {
    createPeers("Limit 106 Pa", "6");
    first.removeMark("t", "106", "sup");
    second.replaceText("t", "1", "2");
    assertThat(mergeText()).isEqualTo("Limit 20^6 Pa");
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 106 Pa");
  }

  @Test
  void undoneMarkAndMarkOfAWholeNumberAreNoConflict() {
    createPeers("Limit 106 Pa", "");
    first.undoEdit(first.addMark("t", "6", "sup"));
    first.addMark("t", "106", "bold");
    second.replaceText("t", "0", "2");
    assertThat(mergeText()).isEqualTo("Limit ^1^2^6 Pa");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void equalMarkStaysWhenOneOfItsAuthorsAlsoChangesTheNumber() {
    createPeers("Limit 106 Pa", "");
    first.addMark("t", "6", "sup");
    second.replaceText("t", "1", "2");
    second.addMark("t", "6", "sup");
    assertThat(mergeText()).isEqualTo("Limit 20^6 Pa");
  }

  @Test
  void hiddenMarkCanBeChosenAfterBothUndosAreSkipped() {
    createPeers("Limit 106 Pa", "");
    first.addMark("t", "6", "sup");
    Id unit = first.replaceText("t", "Pa", "bar");
    second.relabelNode("t", "later");
    Id digit = second.replaceText("t", "1", "2");
    assertThat(mergeText()).isEqualTo("Limit 206 Pa");
    first.undoEdit(unit);
    mergeText();
    second.undoEdit(digit);
    assertThat(mergeText()).isEqualTo("Limit 206 Pa");
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 10^6 bar");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"Keep, Never keep", "inlet, outlet"})
  void exponentConflictsWithAnyChangeOfItsSentence(String word, String replacement) {
    String sentence = "Keep the gauge pressure at 106 Pa for all of the test at the inlet.";
    createPeers("Open it. " + sentence + " Close it.", "");
    first.addMark("t", "6", "sup");
    second.replaceText("t", word, replacement);
    assertThat(mergeText()).contains(sentence.replace(word, replacement));
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Open it. " + sentence.replace("6", "^6") + " Close it.");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void exponentMergesWithAChangeOfAnotherSentence() {
    createPeers("Limit it to 106 Pa. Close the inlet.", "");
    first.addMark("t", "6", "sup");
    second.replaceText("t", "Close", "Open");
    assertThat(mergeText()).isEqualTo("Limit it to 10^6 Pa. Open the inlet.");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"11, ' and boots', -6, 10", "5, 'thick ', 0, 12"})
  void undoOfAMarkThatOthersExtendedUnmarksItsWholeRange(
      int offset, String insert, int from, int to) {
    createPeers("Wear gloves", "");
    Id mark = first.addMark("t", "gloves", "bold");
    Peer.synchronize(peers);
    List<Mark> extension = List.of(new Mark(from, to, "bold", Map.of()));
    second.apply(
        new Operation.Splice(second.getId("t"), offset, 0, insert, null, null, null, extension));
    Peer.synchronize(peers);
    Id undo = first.undoEdit(mark);
    assertThat(first.describeMarks("t")).containsExactly("bold:" + insert);
    first.undoEdit(undo);
    assertThat(first.describeMarks("t")).isEqualTo(second.describeMarks("t"));
  }

  @Test
  void undoOfAHiddenMarkIsSkipped() {
    createPeers("Limit 106 Pa", "");
    Id mark = first.addMark("t", "6", "sup");
    second.replaceText("t", "1", "2");
    mergeText();
    assertThat(first.document.listSkippedNodes(first.undoEdit(mark))).hasSize(1);
    assertThat(mergeText()).isEqualTo("Limit 206 Pa");
    assertThat(first.describeConflicts()).containsExactly("concurrent_text:t");
  }

  @Test
  void undoOfAMarkIsSkippedAfterItsNumberHasChanged() {
    createPeers("Limit 206 Pa", "6");
    Id removal = first.removeMark("t", "6", "sup");
    mergeText();
    second.replaceText("t", "2", "1");
    mergeText();
    assertThat(first.document.listSkippedNodes(first.undoEdit(removal))).hasSize(1);
    assertThat(mergeText()).isEqualTo("Limit 106 Pa");
  }

  @Test
  void markAgainstAnOldRevisionOfItsNumberIsAHiddenSide() {
    createPeers("Limit 106 Pa", "");
    String revision = first.getRevision("t");
    second.replaceText("t", "1", "2");
    mergeText();
    first.apply(new Operation.AddMark(first.getId("t"), new Mark(8, 9, "sup", Map.of()), revision));
    assertThat(mergeText()).isEqualTo("Limit 206 Pa");
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Limit 10^6 Pa");
  }

  @Test
  void undoOfADigitIsSkippedAfterItsNumberGotAnExponent() {
    createPeers("Limit 106 Pa", "");
    Id digit = first.replaceText("t", "1", "2");
    mergeText();
    second.addMark("t", "6", "sup");
    mergeText();
    assertThat(first.document.listSkippedNodes(first.undoEdit(digit))).hasSize(1);
    assertThat(mergeText()).isEqualTo("Limit 20^6 Pa");
  }

  @Test
  void markedNumberBetweenTwoConflictsKeepsBothHiddenSides() {
    Scenario.parseTree("R(t'bolts 20 Nm')")
        .editOffline(
            peer -> {
              peer.replaceText("t", "20 ", "30 ");
              peer.spliceText("t", 0, 0, "105 ");
              peer.addMark("t", "5", "sup");
            })
        .editOffline(
            peer -> {
              peer.replaceText("t", "20 ", "40 ");
              peer.typeText("t", 0, "888 ");
            })
        .assertConvergesTo("R(t'888 bolts 40 Nm')")
        .forEachOutcome(
            peers ->
                assertThat(peers.getFirst().document.listConflicts())
                    .flatExtracting(Conflict::sides)
                    .extracting(Conflict.Side::value)
                    .containsExactly("888 bolts 40 Nm", "105 bolts 30 Nm"));
  }

  @Test
  void spliceWithoutMarksIsRefusedAfterAnUnseenExponent() {
    createPeers("Limit 106 Pa. Then wait", "");
    String revision = first.getRevision("t");
    second.addMark("t", "6", "sup");
    Peer.synchronize(peers);
    Id node = first.getId("t");
    for (Operation splice :
        List.of(
            new Operation.Splice(node, 6, 1, "2", revision),
            new Operation.Splice(node, 10, 0, "k", revision))) {
      assertThatThrownBy(() -> first.apply(splice))
          .isInstanceOf(InvalidOperationException.class)
          .hasMessageContaining("read the node again");
    }
    first.apply(new Operation.Splice(node, 19, 4, "stop", revision));
    assertThat(mergeText()).isEqualTo("Limit 10^6 Pa. Then stop");

    first.apply(new Operation.Splice(node, 6, 1, "2", first.getRevision("t")));
    assertThat(mergeText()).isEqualTo("Limit 20^6 Pa. Then stop");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void spliceWithoutMarksIsRefusedAfterAnUnseenRemovalOfAnExponent() {
    createPeers("Limit 106 Pa", "");
    Id exponent = second.addMark("t", "6", "sup");
    Peer.synchronize(peers);
    Operation splice = new Operation.Splice(first.getId("t"), 6, 1, "2", first.getRevision("t"));
    second.apply(new Operation.Undo(exponent));
    Peer.synchronize(peers);

    assertThatThrownBy(() -> first.apply(splice)).hasMessageContaining("read the node again");
  }

  @ParameterizedTest
  @CsvSource({"6, 1, 2, Limit 206 Pa", "10, 0, k, Limit 106 kPa", "9, 0, 0, Limit 1060 Pa"})
  void spliceThatNamesItsMarksConflictsWithALaterExponent(
      int offset, int deleteCount, String insert, String expected) {
    for (boolean isUndone : List.of(false, true)) {
      createPeers("Limit 106 Pa", "");
      String revision = first.getRevision("t");
      second.addMark("t", "6", "sup");
      Peer.synchronize(peers);
      Id edit =
          first.apply(
              new Operation.Splice(
                  first.getId("t"), offset, deleteCount, insert, revision, "cursor", List.of()));
      assertThat(mergeText()).isEqualTo(expected);
      String conflict = first.document.listConflicts().getFirst().id();
      first.apply(isUndone ? new Operation.Undo(edit) : new Operation.Resolve(conflict, 1));
      assertThat(mergeText()).isEqualTo("Limit 10^6 Pa");
      assertThat(first.describeConflicts()).isEmpty();
    }
  }

  @Test
  void spliceThatNamesAnExponentKeepsIt() {
    for (boolean isRemoved : List.of(false, true)) {
      createPeers("Limit 106 Pa", "");
      second.addMark("t", "6", "sup");
      Peer.synchronize(peers);
      Operation splice =
          new Operation.Splice(
              first.getId("t"),
              6,
              1,
              "2",
              first.getRevision("t"),
              null,
              first.getNode("t").marks());
      if (isRemoved) {
        second.removeMark("t", "6", "sup");
        Peer.synchronize(peers);
      }
      first.apply(splice);
      assertThat(mergeText()).isEqualTo("Limit 20^6 Pa");
      assertThat(first.describeConflicts()).hasSize(isRemoved ? 1 : 0);
    }
  }

  @Test
  void exponentsOfOneAuthorFormOneSide() {
    createPeers("Use 106 to 108 Pa", "");
    first.addMark("t", "6", "sup");
    first.addMark("t", "8", "sup");
    second.replaceText("t", "to", "or");
    mergeText();
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Use 10^6 to 10^8 Pa");
  }

  @Test
  void toggledMarkKeepsTheExponentOfAChangedNumber() {
    createPeers("Use 106 Pa", "");
    first.addMark("t", "6", "sup");
    first.removeMark("t", "6", "sup");
    second.addMark("t", "6", "sup");
    second.replaceText("t", "1", "2");
    assertThat(mergeText()).isEqualTo("Use 20^6 Pa");
  }

  @Test
  void sideOfALateMarkHasItsUnitAndEarlierMarks() {
    createPeers("Use C2H6 gas here", "2");
    String revision = first.getRevision("t");
    second.replaceText("t", "C2H6 gas", "dry air");
    mergeText();
    first.apply(new Operation.AddMark(first.getId("t"), new Mark(7, 8, "sup", Map.of()), revision));
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    assertThat(mergeText()).isEqualTo("Use C^2H^6 gas here");
  }

  @Test
  void undoOfOneHiddenMarkKeepsTheOtherListed() {
    createPeers("Use C2H6 gas", "");
    first.addMark("t", "2", "sup");
    Id mark = first.addMark("t", "6", "sup");
    second.replaceText("t", "gas", "fuel");
    mergeText();
    first.undoEdit(mark);
    assertThat(first.describeConflicts()).hasSize(1);
  }

  @Test
  void markAloneCompetesWithAChangeOfItsNumber() {
    createPeers("Limit 106 Pa", "");
    first.addMark("t", "6", "sup");
    second.replaceText("t", "1", "2");
    assertThat(mergeText()).isIn("Limit 206 Pa", "Limit 10^6 Pa");
  }
}
