package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.TreeChange;
import keel.core.document.PendingEdit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No merge, undo or resolution silently changes or erases what someone else wrote. */
class ColleagueTextTest {
  private List<Peer> peers;
  private Peer first;
  private Peer second;

  private void createPeers(String text) {
    peers = Scenario.createPeers("R(t'" + text + "')", 3);
    first = peers.get(0);
    second = peers.get(1);
  }

  private String mergeText() {
    Peer.synchronize(peers);
    assertThat(second.describeState()).isEqualTo(first.describeState());
    return first.getText("t");
  }

  /** Shows 70 for the 50 of {@code text}, and hides 60. */
  private void createConflict(String text) {
    createPeers(text);
    first.replaceText("t", "50", "60");
    second.replaceText("t", "50", "70");
    mergeText();
  }

  private static List<String> listSides(Peer peer) {
    return peer.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .map(Conflict.Side::value)
        .toList();
  }

  private static Operation planChoice(Peer peer, String part) {
    List<String> sides = listSides(peer);
    return new Operation.Resolve(
        peer.document.listConflicts().getFirst().id(),
        sides.indexOf(
            sides.stream().filter(side -> side.contains(part)).findFirst().orElseThrow()));
  }

  @ParameterizedTest
  @CsvSource({
    "above 1 500 kg, above, below, 500, 800",
    "max. 50 bar, max, min, 50, 60",
    "1 500.5 kg, kg, lb, 1, 2",
    "over 1 200 500 kg, over, under, 500, 800",
    "at approx. bar, ' bar', ' 50 bar', ' bar', ' 60 bar'"
  })
  void changesOfOneQuantityConflict(
      String text, String firstOld, String firstNew, String secondOld, String secondNew) {
    createPeers(text);
    first.replaceText("t", firstOld, firstNew);
    second.replaceText("t", secondOld, secondNew);
    assertThat(mergeText()).isEqualTo(text.replace(secondOld, secondNew));
    assertThat(listSides(first)).hasSize(2);
  }

  @Test
  void undoKeepsEqualCorrection() {
    createPeers("to 50 Nm");
    first.replaceText("t", "50", "65");
    Id edit = second.replaceText("t", "50", "65");
    mergeText();
    assertThat(second.document.listSkippedNodes(second.undoEdit(edit))).hasSize(1);
    assertThat(mergeText()).isEqualTo("to 65 Nm");
    first.replaceText("t", "65", "66");
    assertThat(mergeText()).isEqualTo("to 66 Nm");
    assertThat(listSides(first)).isEmpty();
  }

  @Test
  void undoAgainstStoredMergeListsEqualCorrection() {
    createPeers("to 50 Nm and check it now");
    first.replaceText("t", "50", "65");
    Id edit = second.replaceText("t", "50", "65");
    peers.getLast().receiveEdits(first.log);
    peers.getLast().receiveEdits(second.log);
    peers.getLast().replaceText("t", "now", "today");
    second.undoEdit(edit);
    mergeText();
    assertThat(listSides(first))
        .containsExactlyInAnyOrder("to 50 Nm and check it now", "to 65 Nm and check it today");
  }

  @Test
  void undoListsEqualDeletion() {
    createPeers("Do not open it");
    first.replaceText("t", "not ", "");
    Id edit = second.replaceText("t", "not ", "");
    mergeText();
    Id undo = second.undoEdit(edit);
    mergeText();
    assertThat(listSides(first)).containsExactly("not open", "open");
    second.undoEdit(undo);
    assertThat(mergeText()).isEqualTo("Do open it");
    assertThat(listSides(first)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Use 50., 7, 0, ' Then fit it.', Use 60. Then fit it.",
    "50 bolts, 0, 0, 'Fit all ', Fit all 60 bolts",
    "Use 50 Nm. Keep cold, 10, 10, ' Keep warm', Use 60 Nm. Keep warm",
    "to 50 Nm cold, 3, 3, '', to 60 Nm cold",
    "to 50 Nm cold, 3, 5, 52 lbf, to 60 Nm cold",
    "Do it. Use 50 Nm., 3, 4, 'so. ', Do so. Use 60 Nm."
  })
  void choiceKeepsUndisputedWords(
      String text, int offset, int deleteCount, String insert, String expected) {
    createConflict(text);
    second.spliceText("t", offset, deleteCount, insert);
    mergeText();
    first.apply(planChoice(first, "60"));
    assertThat(mergeText()).isEqualTo(expected);
    assertThat(listSides(first)).isEmpty();
  }

  @Test
  void changedConflictRefusesAnEarlierChoice() {
    createConflict("to 50 Nm");
    Operation choice = planChoice(first, "60");
    second.replaceText("t", "70", "95");
    mergeText();
    assertThatThrownBy(() -> first.apply(choice))
        .isInstanceOf(InvalidOperationException.class)
        .hasMessageContaining("other sides");
  }

  @Test
  void oppositeChoicesConflict() {
    createConflict("to 50 Nm");
    first.apply(planChoice(first, "60"));
    second.apply(planChoice(second, "70"));
    mergeText();
    assertThat(listSides(first)).containsExactlyInAnyOrder("to 60 Nm", "to 70 Nm");
    first.apply(planChoice(first, "70"));
    assertThat(mergeText()).isEqualTo("to 70 Nm");
    assertThat(listSides(first)).isEmpty();
  }

  @Test
  void equalChoicesBeyondASplitShowTheTextOnce() {
    createPeers("Fit the seal ");
    first.replaceText("t", "seal", "new ring");
    second.replaceText("t", "seal", "gasket");
    mergeText();
    second.splitText("t", "gasket", "u");
    first.replaceText("t", "gasket ", "");
    mergeText();
    first.apply(planChoice(first, "new ring"));
    second.apply(planChoice(second, "new ring"));
    second.spliceText("t", 8, 0, "large ");
    mergeText();
    assertThat(first.renderTree()).containsOnlyOnce("new ring");
  }

  @Test
  void twoUndosRestoreTheEarlierLabel() {
    createPeers("");
    Id firstEdit = first.relabelNode("t", "a");
    Id secondEdit = second.relabelNode("t", "b");
    mergeText();
    first.undoEdit(firstEdit);
    second.undoEdit(secondEdit);
    assertThat(first.getNode("t").label()).isEqualTo("b");
    mergeText();
    assertThat(first.getNode("t").label()).isEqualTo("t");
    assertThat(listSides(first)).isEmpty();
  }

  @Test
  void largeDeletionAndItsUndoKeepAConcurrentChange() {
    String text = "check the valve ".repeat(600);
    createPeers(text);
    first.undoEdit(first.spliceText("t", 0, 9000, ""));
    second.spliceText("t", 10, 0, "drain ");
    assertThat(mergeText()).isEqualTo(text.replaceFirst("valve", "drain valve"));
    assertThat(listSides(first)).isEmpty();
  }

  @Test
  void sideWithUnknownTextIsNeverTyped() {
    createPeers("to 50 Nm");
    for (int index = 0; index < 200; index++) {
      first.undoEdit(first.spliceText("t", 3, 1, ""));
    }
    mergeText();
    second.spliceText("t", 5, 0, "0");
    for (int index = 0; index < 200; index++) {
      first.undoEdit(first.spliceText("t", 3, 1, ""));
    }
    mergeText();
    Operation choice = planChoice(first, "[…]");
    assertThatThrownBy(() -> first.apply(choice)).hasMessageContaining("no longer kept");
    assertThat(listSides(first)).hasSize(2);
  }

  @Test
  void fastClockDoesNotMakeOfflineEditsLive() {
    createPeers("");
    insertAt(peers.getLast(), 0, "to Nm", 86_400_000);
    mergeText();
    insertAt(first, 3, "120 ", 1000);
    insertAt(second, 3, "150 ", 13_000);
    assertThat(mergeText()).isEqualTo("to 150 Nm");
    assertThat(listSides(first)).hasSize(2);
  }

  private static void insertAt(Peer peer, int offset, String text, long wallClockMillis) {
    PendingEdit pending =
        peer.document.prepareEdit(
            "",
            List.of(new Operation.Splice(peer.getId("t"), offset, 0, text, null)),
            wallClockMillis);
    pending.abort();
    peer.receiveEdits(List.of(pending.getEdit()));
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "1, 2, 0", "2, 0, 1", "2, 1, 0"})
  void eventOfRevertedSplitHasTheTextThatReturns(int reverter, int observer, int splitter) {
    createPeers("Open valve three");
    StringBuilder mirror = new StringBuilder("Open valve three");
    peers
        .get(observer)
        .document
        .setChangeListener(
            (_, changes) -> {
              for (TreeChange change : changes) {
                if (change instanceof TreeChange.Splice splice
                    && splice.node().equals(first.getId("t"))) {
                  mirror.replace(
                      splice.offset(), splice.offset() + splice.deleteCount(), splice.insert());
                }
              }
            });
    peers.get(reverter).replaceText("t", "valve", "tank");
    peers.get(observer).replaceText("t", "valve", "pump");
    peers.get(splitter).receiveEdits(peers.get(reverter).log);
    Id split = peers.get(splitter).splitText("t", "tank", "u");
    peers.get(reverter).receiveEdits(peers.get(splitter).log);
    peers.get(reverter).revertEdits(split);
    assertThat(mergeText()).isEqualTo(mirror.toString());
  }

  @Test
  void undoneChangeYieldsAfterAThirdPeerStoredTheMerge() {
    createPeers("to 50 Nm and check it now");
    Id edit = first.replaceText("t", "50", "60");
    second.replaceText("t", "50", "55");
    peers.getLast().receiveEdits(first.log);
    peers.getLast().receiveEdits(second.log);
    peers.getLast().replaceText("t", "now", "today");
    first.relabelNode("t", "later");
    first.undoEdit(edit);
    assertThat(mergeText()).isEqualTo("to 55 Nm and check it today");
  }

  @Test
  void splitFollowsTheDeletionOfItsOwnEdit() {
    createPeers("from 10 to 20 bar");
    String revision = first.getRevision("t");
    first.apply(
        new Operation.Splice(first.getId("t"), 7, 4, "", revision),
        new Operation.SplitText(first.getId("t"), 7, revision));
    assertThat(mergeText()).isEqualTo("from 10");
  }

  @Test
  void equalChoicesOfASideWithABreakSplitOnce() {
    createPeers("to 50' u'Nm now");
    first.replaceText("t", "50", "55");
    second.joinText("u", "t");
    mergeText();
    first.apply(planChoice(first, "55"));
    second.apply(planChoice(second, "55"));
    mergeText();
    assertThat(first.document.getChildren(first.getId("R"))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "Set 50.' u'Never open it., Set 60. Never open it.",
        "Open it.' u'50 is safe., Open it. 60 is safe."
      })
  void choiceKeepsAWordThatALaterJoinPutBesideItsRange(String texts, String expected) {
    createPeers(texts);
    String node = first.getText("t").contains("50") ? "t" : "u";
    first.replaceText(node, "50", "60");
    second.replaceText(node, "50", "70");
    mergeText();
    second.joinText("u", "t");
    second.apply(planChoice(second, "60"));
    assertThat(mergeText()).isEqualTo(expected);
  }

  @Test
  void competingJoinsAndAnUndoneMoveFuseNoWords() {
    createPeers("a E' u'F K' v'L R");
    Id move = first.moveNode("u", "R", 3);
    second.receiveEdits(first.log);
    first.undoEdit(move);
    second.joinText("v", "t");
    second.joinText("u", "t");
    peers.getLast().typeText("t", 0, "later ");
    peers.getLast().joinText("u", "t");
    assertThat(mergeText()).doesNotContain("KL");
  }

  @Test
  void firstEditOfASiteCanBeAStaleDeletion() {
    createPeers("to 150 Nm");
    String revision = second.getRevision("t");
    first.replaceText("t", "150", "120");
    mergeText();
    second.apply(new Operation.Splice(second.getId("t"), 5, 1, "", revision));
    second.restart();
    assertThat(mergeText()).isEqualTo("to 15 Nm");
  }

  @Test
  void choiceBesideCompetingJoinsMerges() {
    createPeers("ab");
    Peer third = peers.getLast();
    first.spliceText("t", 0, 0, "x");
    Id node = first.getId("t");
    Id part =
        third.commitEdit(List.of(new Operation.SplitText(node, 2, null))).getCreated().getFirst();
    Peer.synchronize(List.of(second, third));
    second.insertNode("t", 0, "c'5'");
    third.apply(new Operation.JoinText(part, node));
    second.joinText("c", "t");
    Peer.synchronize(List.of(first, second));
    first.apply(planChoice(first, ""));
    assertThat(mergeText()).isEqualToIgnoringWhitespace("ab5");
  }
}
