package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Choices and dismissals against other choices, undos and reverts. */
class ConflictChoiceTest {
  private final List<Peer> peers =
      Scenario.createPeers("R(t'Set 105 Pa on the valve.' u'Use 40 Nm here.' A B n)", 2);
  private final Peer first = peers.getFirst();
  private final Peer second = peers.getLast();

  private static String getConflictId(Peer peer) {
    return peer.document.listConflicts().getFirst().id();
  }

  @Test
  void dismissalKeepsAConcurrentRemovalOfTheAttribute() {
    first.setAttribute("n", "variant", "A");
    second.setAttribute("n", "variant", "B");
    Peer.synchronize(peers);
    first.apply(new Operation.Dismiss(getConflictId(first)));
    second.setAttribute("n", "variant", null);
    Peer.synchronize(peers);

    assertThat(first.getNode("n").attributes()).isEmpty();
  }

  @Test
  void dismissalOfALabelConflictsWithAnOppositeChoice() {
    assertOppositeChoiceConflicts("label");
  }

  @Test
  void dismissalOfAnAttributeConflictsWithAnOppositeChoice() {
    assertOppositeChoiceConflicts("attribute");
  }

  @Test
  void dismissalOfAMoveConflictsWithAnOppositeChoice() {
    assertOppositeChoiceConflicts("move");
  }

  private void assertOppositeChoiceConflicts(String kind) {
    for (String value : List.of("A", "B")) {
      Peer peer = value.equals("A") ? first : second;
      peer.clockMillis += peers.indexOf(peer);
      switch (kind) {
        case "label" -> peer.relabelNode("n", value);
        case "attribute" -> peer.setAttribute("n", "variant", value);
        default -> peer.moveNode("n", value, 0);
      }
    }
    Peer.synchronize(peers);
    List<String> expected = List.of("concurrent_" + kind + ":n");
    String tree = second.renderTree();
    Id dismissal = second.apply(new Operation.Dismiss(getConflictId(second)));
    assertThat(second.renderTree()).isEqualTo(tree);
    assertThat(second.describeConflicts()).isEmpty();
    second.undoEdit(dismissal);
    assertThat(second.describeConflicts()).as("after the undo").isEqualTo(expected);

    first.apply(new Operation.Resolve(getConflictId(first), 1));
    second.apply(new Operation.Dismiss(getConflictId(second)));
    Peer.synchronize(peers);
    assertThat(first.describeConflicts()).isEqualTo(expected);
  }

  @Test
  void chosenSideStaysShownWhenItsAuthorUndoesItConcurrently() {
    Id insertion = first.spliceText("u", 4, 0, "1");
    second.replaceText("u", "40", "82");
    Peer.synchronize(peers);
    assertThat(first.document.listSkippedNodes(first.undoEdit(insertion))).hasSize(1);
    second.apply(new Operation.Resolve(getConflictId(second), 1));
    Peer.synchronize(peers);
    assertThat(first.getText("u")).isEqualTo("Use 140 Nm here.");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void skippedUndoOfAChoiceKeepsItsParagraphBreak() {
    first.replaceText("t", "valve.", "V2");
    Peer.synchronize(peers);
    first.replaceText("u", "Use", "Apply");
    second.joinText("u", "t");
    Peer.synchronize(peers);
    Id choice = first.apply(new Operation.Resolve(getConflictId(first), 1));
    first.replaceText("u", "40", "45");
    String expected = first.renderTree();

    assertThat(first.document.listSkippedNodes(first.undoEdit(choice))).isNotEmpty();
    assertThat(first.renderTree()).isEqualTo(expected);
  }

  @Test
  void revertOfAnotherWordShowsNoExponentOfAHiddenSide() {
    first.addMark("t", "5", "superscript");
    second.replaceText("t", "1", "9");
    Peer.synchronize(peers);
    second.revertEdits(second.replaceText("t", "valve", "pump"));

    assertThat(second.getText("t")).isEqualTo("Set 905 Pa on the valve.");
    assertThat(second.describeMarks("t")).isEmpty();
  }

  @Test
  void revertOfAnotherWordKeepsTheExponentOfTheShownSide() {
    first.addMark("t", "5", "superscript");
    Peer.synchronize(peers);
    first.replaceText("t", "105", "77");
    second.clockMillis += 10;
    second.replaceText("t", "1", "9");
    Peer.synchronize(peers);
    second.revertEdits(second.replaceText("t", "valve", "pump"));

    assertThat(second.getText("t")).isEqualTo("Set 905 Pa on the valve.");
    assertThat(second.describeMarks("t")).containsExactly("superscript:5");
  }

  @Test
  void revertOfAnExponentIsSkippedAfterAChangeOfItsDigits() {
    first.revertEdits(first.addMark("t", "5", "superscript"));
    assertThat(first.describeMarks("t")).isEmpty();

    Id edit = first.addMark("t", "5", "superscript");
    first.replaceText("t", "1", "9");
    assertThat(first.document.listSkippedNodes(first.revertEdits(edit))).hasSize(1);
    assertThat(first.describeMarks("t")).containsExactly("superscript:5");
  }

  @Test
  void revertOfAnExponentAndAChangeOfItsDigitsRestoresTheNumber() {
    first.revertEdits(first.addMark("t", "5", "superscript"), first.replaceText("t", "1", "9"));

    assertThat(first.getText("t")).isEqualTo("Set 105 Pa on the valve.");
    assertThat(first.describeMarks("t")).isEmpty();
  }

  @Test
  void revertOfAChoiceRestoresTheMarksOfEachReplacedRange() {
    first.spliceText("u", 5, 0, "7");
    second.spliceText("u", 6, 0, "3");
    second.spliceText("u", 4, 0, "2");
    second.addMark("u", "2", "superscript");
    second.addMark("u", "3", "superscript");
    Peer.synchronize(peers);
    second.revertEdits(second.apply(new Operation.Resolve(getConflictId(second), 1)));

    assertThat(second.document.listConflicts().getFirst().sides())
        .extracting(Conflict.Side::value)
        .containsExactly("Use 2403 Nm here.", "Use 470 Nm here.");
    assertThat(second.describeMarks("u")).containsExactly("superscript:2", "superscript:3");
  }

  /** See journal/bugs/revert-changes-exponent.md. */
  @Test
  @ExpectedToFail(symptom = "but was: .Use 60 Nm here")
  void revertOfAStaleSpliceShowsTheSideThatItHid() {
    String revision = first.getRevision("u");
    first.replaceText("u", "40", "55");
    first.revertEdits(first.apply(new Operation.Splice(first.getId("u"), 4, 2, "60", revision)));

    assertThat(first.getText("u")).isEqualTo("Use 55 Nm here.");
  }

  @Test
  void revertOfAStaleSpliceSaysThatItLeavesTheSide() {
    String revision = first.getRevision("u");
    first.replaceText("u", "40", "55");
    Id splice = first.apply(new Operation.Splice(first.getId("u"), 4, 2, "60", revision));

    assertThat(first.document.listSkippedNodes(first.revertEdits(splice))).hasSize(1);
    assertThat(first.document.listConflicts().getFirst().sides())
        .extracting(side -> side.value())
        .containsExactlyInAnyOrder("Use 55 Nm here.", "Use 60 Nm here.");
  }

  @Test
  void oppositeChoicesOfAnOrderConflict() {
    first.moveNode("B", "A", 0);
    second.insertNode("R", 3, "w");
    Peer.synchronize(peers);
    first.apply(new Operation.Resolve(getConflictId(first), 0));
    second.apply(new Operation.Resolve(getConflictId(second), 1));
    Peer.synchronize(peers);

    assertThat(first.describeConflicts()).isNotEmpty();
  }

  @Test
  void skippedUndoOfAChoiceListsNoConflictWithTheChosenSide() {
    first.replaceText("u", "40", "61");
    second.replaceText("u", "40", "62");
    Peer.synchronize(peers);
    Id choice = first.apply(new Operation.Resolve(getConflictId(first), 1));
    first.replaceText("u", "Nm", "lbf");

    assertThat(first.document.listSkippedNodes(first.undoEdit(choice))).hasSize(1);
    assertThat(first.getText("u")).isEqualTo("Use 61 lbf here.");
    assertThat(first.describeConflicts()).isEmpty();
  }
}
