package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.core.text.Words;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No merge, undo or resolution shows a quantity that nobody wrote. */
class QuantityMergeTest {
  private List<Peer> peers;
  private Peer first;
  private Peer second;

  private void createPeers(String text) {
    peers = Scenario.createPeers("R(t'" + text + "')", 2);
    first = peers.getFirst();
    second = peers.getLast();
  }

  private String mergeText() {
    Peer.synchronize(peers);
    assertThat(second.describeState()).isEqualTo(first.describeState());
    return first.getText("t");
  }

  /** Shows 60 for the 50 of {@code text}, and hides 55. */
  private void createConflict(String text) {
    createPeers(text);
    first.replaceText("t", "50", "55");
    second.replaceText("t", "50", "60");
  }

  private String chooseOnlyHiddenSide() {
    mergeText();
    assertThat(first.document.listConflicts())
        .singleElement()
        .satisfies(conflict -> assertThat(conflict.sides()).hasSize(2));
    first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1));
    return mergeText();
  }

  @ParameterizedTest
  @CsvSource({
    "Set it up. Use 50 Nm now., Nm, lbf",
    "Set it up. Use 1 500 kg now., 1, 2",
    "Set it up. Use 50 000 kg now., kg, lb",
    "Set it up. Use 50 ± 4 Nm now., Nm, lbf",
    "Set it up. Use 50 ± 4 Nm now., 4, 3",
    "Set it up. Use 50 1/2 in now., in, ft",
    "Set it up. Use max. 50 bar now., max, min"
  })
  void chosenSideKeepsTheQuantityOfItsAuthor(String text, String target, String replacement) {
    String expected = text.replace("50", "55");
    createConflict(text);
    mergeText();
    second.replaceText("t", target, replacement);
    assertThat(chooseOnlyHiddenSide()).as("after the merge").isEqualTo(expected);

    createConflict(text);
    mergeText();
    String revision = second.getRevision("t");
    first.replaceText("t", "Set", "Put");
    mergeText();
    second.apply(
        new Operation.Splice(
            second.getId("t"), text.indexOf(target), target.length(), replacement, revision));
    expected = expected.replace("Set", "Put");
    assertThat(chooseOnlyHiddenSide()).as("against a revision").isEqualTo(expected);

    for (boolean hasSeenConflict : List.of(false, true)) {
      createConflict(text);
      first.receiveEdits(second.log);
      second.receiveEdits(hasSeenConflict ? first.log : List.of());
      first.replaceText("t", "Set", "Put");
      second.replaceText("t", target, replacement);
      assertThat(chooseOnlyHiddenSide())
          .as("concurrent with a stored merge, hasSeenConflict=%s", hasSeenConflict)
          .isEqualTo(expected);
    }
  }

  @Test
  void sideRestoresNoPartOfTheNextSentence() {
    createPeers("Apply oil. Give 50 Nm now.");
    first.replaceText("t", "Apply", "Use");
    second.replaceText("t", "Apply", "Set");
    mergeText();
    second.replaceText("t", "Nm", "lbf");
    second.replaceText("t", "50", "37");
    assertThat(chooseOnlyHiddenSide()).isEqualTo("Use oil. Give 37 lbf now.");
  }

  @Test
  void chosenUnitKeepsItsNumber() {
    createPeers("Cut 5 mm off.");
    first.replaceText("t", "mm", "cm");
    second.replaceText("t", "mm", "in");
    mergeText();
    second.replaceText("t", "5", "0.2");
    assertThat(chooseOnlyHiddenSide()).isEqualTo("Cut 5 cm off.");
  }

  @Test
  void chosenLimitKeepsItsNumber() {
    createPeers("Keep at 50 bar.");
    first.replaceText("t", "at", "above");
    second.replaceText("t", "at", "below");
    mergeText();
    second.replaceText("t", "50", "90");
    assertThat(chooseOnlyHiddenSide()).isEqualTo("Keep above 50 bar.");
  }

  @Test
  void twoDisputedNumbersOfASentenceAreOneConflict() {
    createConflict("Set 50 or 20 bar.");
    first.replaceText("t", "20", "21");
    second.replaceText("t", "20", "40");
    mergeText();
    second.replaceText("t", "or", "and");
    mergeText();
    assertThat(first.document.listConflicts())
        .flatExtracting(Conflict::sides)
        .extracting(Conflict.Side::value)
        .containsExactly("Set 60 and 40 bar.", "Set 55 or 21 bar.");
  }

  @Test
  void choiceKeepsSentencesThatAreTypedBeforeThePreviousWord() {
    createConflict("Apply 50 Nm.");
    mergeText();
    first.typeText("t", 0, "Stop it. ");
    second.typeText("t", 0, "Wait now. ");
    assertThat(chooseOnlyHiddenSide()).contains("Stop it. ", "Wait now. ").endsWith("Apply 55 Nm.");
  }

  @Test
  void sideKeepsAUnitThatIsRetypedKeyByKey() {
    createConflict("to 50 Nm.");
    mergeText();
    for (int offset = 7; offset >= 3; offset--) {
      second.spliceText("t", offset, 1, "");
    }
    second.typeText("t", 3, "44 lbf");
    assertThat(chooseOnlyHiddenSide()).isEqualTo("to 55 Nm.");
  }

  @ParameterizedTest
  @CsvSource({"to 50, 5, ' bar or more'", "'to 50 ', 6, bar or more", "to 50, 0, 'about '"})
  void choiceKeepsWordsThatAreTypedBesideItsRange(String text, int offset, String typed) {
    createConflict(text);
    mergeText();
    second.typeText("t", offset, typed);
    String expected = second.getText("t").replace("60", "55");
    assertThat(chooseOnlyHiddenSide()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"It must, not, be open.", "Open it., Add 5 l oil., Close it."})
  void equalInsertionsOnBothSidesOfASpaceShowOnce(String left, String typed, String right) {
    createPeers(left + " " + right);
    first.spliceText("t", left.length(), 0, " " + typed);
    second.typeText("t", left.length() + 1, typed + " ");
    assertThat(mergeText()).isEqualTo(left + " " + typed + " " + right);
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void deletionsOfEitherCopyOfADoubledWordLeaveOne() {
    createPeers("It must not not be open.");
    first.spliceText("t", 7, 4, "");
    second.spliceText("t", 12, 4, "");
    assertThat(mergeText()).isEqualTo("It must not be open.");
  }

  @ParameterizedTest
  @CsvSource({
    "Torque to Nm., 9, ' 120', 10, '150 '",
    "'', 0, DN 120, 0, DN 150",
    "'', 0, 150, 0, ± 120",
    "'', 0, ± 120, 0, 150",
    "Heat to C., 8, '150 ', 8, 'max 120 '",
    "Heat to C., 8, 'max 120 ', 8, '150 '"
  })
  void valuesThatAreAddedAtOnePointConflict(
      String text, int firstOffset, String firstValue, int secondOffset, String secondValue) {
    createPeers(text);
    first.spliceText("t", firstOffset, 0, firstValue);
    second.spliceText("t", secondOffset, 0, secondValue);
    String hidden = first.getText("t");
    String shown = second.getText("t");
    assertThat(mergeText()).isEqualTo(shown);
    assertThat(chooseOnlyHiddenSide()).isEqualTo(hidden);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, kg, lb", "kg, lb, 1, 2", "max, min, 500, 800", "500, 800, max, min"})
  void undoIsSkippedAfterAChangeAcrossDigitGroups(
      String firstOld, String firstNew, String secondOld, String secondNew) {
    createPeers("Load max 1 500 kg now");
    Id edit = first.replaceText("t", firstOld, firstNew);
    mergeText();
    second.replaceText("t", secondOld, secondNew);
    String expected = mergeText();
    assertThat(first.document.listSkippedNodes(first.undoEdit(edit))).hasSize(1);
    assertThat(mergeText()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "50 ± 4 Nm, 50, 55, Nm, lbf",
    "50 ± 4 Nm, 50, 55, 4, 3",
    "50.5 +/- 0.4 Nm, 50.5, 55, Nm, lbf",
    "50 ±4 Nm, 50, 55, Nm, lbf",
    "25 +0.1 -0.3 mm, 25, 26, mm, in",
    "3 1/2 in, 3, 2, in, ft",
    "3 ½ in, 3, 2, in, ft",
    "10 – 20 bar, 10, 18, bar, psi",
    "1 500 ± 20 kg, 1, 3, kg, lb"
  })
  void partsOfOneNumberAreNeverCombined(
      String value, String firstOld, String firstNew, String secondOld, String secondNew) {
    String text = "Use " + value + " here.";
    createPeers(text);
    first.replaceText("t", firstOld, firstNew);
    second.replaceText("t", secondOld, secondNew);
    boolean isSecondShown = Words.hasDigit(secondNew);
    String hidden = (isSecondShown ? first : second).getText("t");
    String shown = (isSecondShown ? second : first).getText("t");
    assertThat(mergeText()).isEqualTo(shown);
    assertThat(chooseOnlyHiddenSide()).isEqualTo(hidden);

    createPeers(text);
    Id edit = first.replaceText("t", firstOld, firstNew);
    mergeText();
    second.replaceText("t", secondOld, secondNew);
    String expected = mergeText();
    assertThat(first.document.listSkippedNodes(first.undoEdit(edit))).hasSize(1);
    assertThat(mergeText()).isEqualTo(expected);
  }

  @Test
  void rangeAroundAWordIsNeverCombined() {
    partsOfOneNumberAreNeverCombined("10 to 20 bar", "10", "18", "20", "15");
  }

  @Test
  void sizeAroundAWordIsNeverCombined() {
    partsOfOneNumberAreNeverCombined("30 x 40 x 50 mm", "30", "35", "mm", "cm");
  }

  @Test
  void toleranceAroundAWordIsNeverCombined() {
    partsOfOneNumberAreNeverCombined("5 Nm ± 1", "5", "50", "1", "10");
  }

  @ParameterizedTest
  @CsvSource({
    "Use 5 ± 1 mm., 5, 0, 9, 0",
    "Use 1 500 kg here., 12, f, 5, 0",
    "Use < 50 Pa here., 5, =, 9, k"
  })
  void insertionsIntoOneQuantityConflict(
      String text, int firstOffset, String firstInsert, int secondOffset, String secondInsert) {
    createPeers(text);
    first.spliceText("t", firstOffset, 0, firstInsert);
    second.spliceText("t", secondOffset, 0, secondInsert);
    String hidden = first.getText("t");
    String shown = second.getText("t");
    assertThat(mergeText()).isEqualTo(shown);
    assertThat(chooseOnlyHiddenSide()).isEqualTo(hidden);
  }

  @ParameterizedTest
  @CsvSource({
    "Turn 4 bolts. Use 50 Nm.",
    "Turn M4. Use 50 Nm.",
    "Is it 4 mm? Use 50.",
    "(Do 4 times.) Øk til 50."
  })
  void numbersOfSeparateSentencesMerge(String text) {
    createPeers(text);
    first.replaceText("t", "4", "6");
    second.replaceText("t", "50", "55");
    assertThat(mergeText()).isEqualTo(text.replace("4", "6").replace("50", "55"));
    assertThat(first.describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"bar, psi, 50, 725", "50, 725, bar, psi"})
  void chosenLimitKeepsItsNumberAndUnit(
      String firstOld, String firstNew, String secondOld, String secondNew) {
    for (boolean hasSeenConflict : List.of(true, false)) {
      createPeers("Keep it so. Run at 50 bar now.");
      first.replaceText("t", "at", "above");
      second.replaceText("t", "at", "below");
      first.receiveEdits(second.log);
      second.receiveEdits(hasSeenConflict ? first.log : List.of());
      first.replaceText("t", "Keep", "Hold");
      second.replaceText("t", firstOld, firstNew);
      second.replaceText("t", secondOld, secondNew);
      assertThat(chooseOnlyHiddenSide())
          .as("hasSeenConflict=%s", hasSeenConflict)
          .isEqualTo("Hold it so. Run above 50 bar now.");
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void chosenNumberKeepsItsUnitBeforeAnotherConflict(boolean hasSeenConflict) {
    createConflict("Set it up. Use 50 Nm dry.");
    first.replaceText("t", "dry", "wet");
    second.replaceText("t", "dry", "oiled");
    first.receiveEdits(second.log);
    second.receiveEdits(hasSeenConflict ? first.log : List.of());
    first.replaceText("t", "Set", "Put");
    second.replaceText("t", "Nm", "lbf");
    mergeText();
    Conflict conflict = first.document.listConflicts().getFirst();
    assertThat(conflict.sides()).hasSize(2);
    first.apply(new Operation.Resolve(conflict.id(), 1));
    assertThat(mergeText()).isEqualTo("Put it up. Use 55 Nm wet.");
  }

  @Test
  void dismissalConflictsWithAConcurrentChoiceOfTheOtherSide() {
    createConflict("Set it to 50 Nm.");
    mergeText();
    String conflict = first.document.listConflicts().getFirst().id();
    first.apply(new Operation.Resolve(conflict, 1));
    second.apply(new Operation.Dismiss(conflict));
    assertThat(mergeText()).isEqualTo("Set it to 55 Nm.");
    assertThat(chooseOnlyHiddenSide()).isEqualTo("Set it to 60 Nm.");
  }

  @Test
  void changesOfANumberAndTheSecondWordOfItsUnitConflict() {
    createPeers("Tighten to 50 lbf ft now.");
    first.replaceText("t", "50", "55");
    second.replaceText("t", "ft", "in");

    assertThat(mergeText()).containsAnyOf("55 lbf ft", "50 lbf in");
    assertThat(first.describeConflicts()).containsExactly("concurrent_text:t");
  }
}
