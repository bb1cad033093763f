package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Id;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sentence with a digit is one unit in a merge, a conflict and an undo. */
class SentenceMergeTest {
  private List<Peer> peers;
  private Peer first;
  private Peer second;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Use old to 20 bar.",
        "Bruk old maks. 20 bar.",
        "Use old ca. M20.",
        "Use old f.eks. Loctite 20.",
        "Use old incl. Nord-Lock 20.",
        "Use old galv. Steel bolts at 20 Nm.",
        "Open old stbd. Valve 20.",
        "Fill old hydr. Shell Tellus 20.",
        "Fit old in. Schedule 20 pipe.",
        "Drehmoment old bzw. Vorspannkraft 20 kN.",
        "Use old (No. Two) 20.",
        "Use old Max. Torque 20 Nm.",
        "Use old type B. Size 20.",
        "old、20 bar"
      })
  void changesOfOneSentenceConflictAndShowTheChangedNumber(String text) {
    createPeers(text);
    first.replaceText("t", "20", "15");
    second.replaceText("t", "old", "new");

    assertThat(mergeText()).isEqualTo(text.replace("20", "15"));
    assertThat(listSides()).containsExactly(text.replace("20", "15"), text.replace("old", "new"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Use old oil. Add 20 l.",
        "Add 20 kg! “Use old oil.”",
        "old。20 bar。",
        "Set 20 rpm. Use old oil."
      })
  void changesOfTwoSentencesMerge(String text) {
    createPeers(text);
    first.replaceText("t", "20", "15");
    second.replaceText("t", "old", "new");

    assertThat(mergeText()).isEqualTo(text.replace("20", "15").replace("old", "new"));
    assertThat(listSides()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"50, 55, teh, the", "50, 55, Nm, lbf", "Nm, lbf, teh, the"})
  void laterChangeHidesNoChangedValue(
      String firstOld, String firstNew, String secondOld, String secondNew) {
    createPeers("Set teh nut to 50 Nm now.");
    first.replaceText("t", firstOld, firstNew);
    String expected = first.getText("t");
    second.clockMillis += 60_000;
    second.replaceText("t", secondOld, secondNew);

    assertThat(mergeText()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0x30, 0x660, 0x6F0, 0x966, 0xE50})
  void changesOfASentenceOf2000CharactersConflictInAnyScript(int zero) {
    List<String> digits =
        IntStream.range(0, 4).mapToObj(digit -> Character.toString(zero + digit)).toList();
    createPeers(
        "Use " + digits.get(0) + " and so on".repeat(200) + " to " + digits.get(1) + " bar.");
    first.replaceText("t", digits.get(0), digits.get(2));
    second.replaceText("t", digits.get(1), digits.get(3));
    List<String> versions = List.of(first.getText("t"), second.getText("t"));
    assertThat(mergeText()).isIn(versions);
    assertThat(listSides()).containsExactlyInAnyOrderElementsOf(versions);
  }

  /** The text is imported, or was typed by one of the two authors before another edit. */
  @ParameterizedTest
  @CsvSource({
    "'Use gasket No. |', %d",
    "'Set it to max. |', %d bar",
    "'Use e.g. |', M%d",
    "Torque to |Nm., 'approx. %d '",
    "|, max. %d bar",
    "Torque the bolts|, ' to %d Nm.'",
    "Torque the bolts|, ' evenly and in turn to %d Nm'",
    "'Torque to |', %d"
  })
  void twoLiveValuesAtOnePointConflict(String text, String value) {
    for (boolean isTyped : List.of(false, true)) {
      createPeers(isTyped ? "" : text.replace("|", ""));
      if (isTyped) {
        first.typeText("t", 0, text.replace("|", ""));
        first.insertNode("R", 0, "u(v'Stop.' w'Drain.' x'Vent.')");
        Peer.synchronize(peers);
      }
      first.spliceText("t", text.indexOf('|'), 0, value.formatted(50));
      second.spliceText("t", text.indexOf('|'), 0, value.formatted(60));
      List<String> versions = List.of(first.getText("t"), second.getText("t"));
      assertThat(mergeText()).as("isTyped=%b", isTyped).isIn(versions);
      assertThat(listSides()).hasSize(2);
    }
  }

  @Test
  void restOfANumberConflictsWithFinishedWordsAndIsShown() {
    createPeers("Torque the bolts to  Nm.");
    first.typeText("t", 20, "1");
    Peer.synchronize(peers);
    first.typeText("t", 21, "20");
    second.clockMillis += 1000;
    second.spliceText("t", 11, 0, "M6 ");
    assertThat(mergeText()).isEqualTo("Torque the bolts to 120 Nm.");
    assertThat(listSides()).contains("Torque the M6 bolts to 1 Nm.");
  }

  @ParameterizedTest
  @CsvSource({"' press. Steel', 1", "' and so on', 300"})
  @ExpectedToFail(
      value = "journal/bugs/sentence-rule-misses-sentences.md",
      symptom = "actual: .Use 18 .* 15 Nm.. to be in")
  void changesAcrossAnUnlistedAbbreviationOrALongDistanceConflict(String words, int repeatCount) {
    createPeers("Use 10" + words.repeat(repeatCount) + " bolts at 20 Nm.");
    first.replaceText("t", "10", "18");
    second.replaceText("t", "20", "15");
    List<String> versions = List.of(first.getText("t"), second.getText("t"));

    assertThat(mergeText()).isIn(versions);
  }

  @Test
  @ExpectedToFail(
      value = "live typing is exempt from the sentence rule",
      symptom = "actual: .Torque the 16 bolts to 120 Nm")
  void restOfANumberConflictsWithAnotherChangedNumber() {
    createPeers("Torque the 6 bolts to  Nm.");
    first.typeText("t", 22, "1");
    Peer.synchronize(peers);
    first.typeText("t", 23, "20");
    second.clockMillis += 1000;
    second.typeText("t", 11, "1");
    List<String> versions = List.of(first.getText("t"), second.getText("t"));

    assertThat(mergeText()).isIn(versions);
  }

  @Test
  void distantChangesOfALongSentenceAreNeitherMergedNorUndone() {
    String text = "Use 10 bar" + " and so on".repeat(24) + " to 20 bar.";
    createPeers(text);
    first.replaceText("t", "10", "18");
    second.replaceText("t", "20", "15");
    assertThat(mergeText()).isEqualTo(text.replace("20", "15"));

    createPeers(text);
    Id edit = first.replaceText("t", "10", "1");
    mergeText();
    second.replaceText("t", "20", "5");
    String expected = mergeText();
    assertThat(first.document.listSkippedNodes(first.undoEdit(edit))).hasSize(1);
    assertThat(second.document.listSkippedNodes(second.revertEdits(edit))).hasSize(1);
    assertThat(mergeText()).isEqualTo(expected);
  }

  @Test
  void undoRemovesANewSentenceAfterAChangeOfThePreviousOne() {
    createPeers("Use 50 Nm.");
    Id edit = first.spliceText("t", 10, 0, " Add 5 l.");
    mergeText();
    second.replaceText("t", "50", "55");
    mergeText();
    first.undoEdit(edit);

    assertThat(mergeText()).isEqualTo("Use 55 Nm.");
  }

  @Test
  void newSentencesStayOutsideAConflict() {
    createPeers("Use 50 Nm.");
    first.replaceText("t", "50", "55");
    first.spliceText("t", 10, 0, " Then wait.");
    second.replaceText("t", "50", "60");
    second.spliceText("t", 0, 0, "Oil it. ");

    assertThat(mergeText()).isEqualTo("Oil it. Use 60 Nm. Then wait.");
    assertThat(listSides()).containsExactly("Use 60 Nm.", "Use 55 Nm.");
  }

  @Test
  void liveInsertionsAroundATypistsOlderWordsConflict() {
    createPeers("");
    first.typeText("t", 0, "Use 10 to 20 bar.");
    mergeText();
    first.typeText("t", 12, "0");
    second.typeText("t", 6, "0");
    mergeText();

    assertThat(listSides()).containsExactlyInAnyOrder("Use 100 to 20 bar.", "Use 10 to 200 bar.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstDigitOfASentenceExtendsItsHiddenSides(boolean hasSeenConflict) {
    createPeers("Keep it at the limit now. Then wait.");
    first.replaceText("t", "at", "above");
    second.replaceText("t", "at", "below");
    first.receiveEdits(second.log);
    first.replaceText("t", "wait", "stop");
    peers.getLast().receiveEdits(hasSeenConflict ? first.log : List.of());
    peers.getLast().replaceText("t", "limit", "50 bar");
    mergeText();

    assertThat(listSides())
        .contains("Keep it above the limit now.")
        .doesNotContain("Keep it above the 50 bar now.");
  }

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

  private List<String> listSides() {
    return first.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .map(Conflict.Side::value)
        .toList();
  }
}
