package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that fail, or once did. See journal/bugs/conflicts-across-paragraphs.md. */
class KnownTextFaultsTest {
  @Test
  void chosenSideRevivesNoWordOfADeletedParagraph() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 74765, 35349);
  }

  @Test
  void reorderedParagraphsOfAConflictReviveNoWord() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 24961, 61287, 109374);
  }

  @Test
  void competingJoinsFuseNoWords() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 124262, 84174, 5005105, 8208837);
  }

  @Test
  void wordThatCompetingSplitsCutIsShownOnce() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 5003010);
  }

  @Test
  void joinAfterCrossedJoinsKeepsTheParagraphs() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 6009507);
  }

  @Test
  void joinAndItsUndoReviveNoParagraph() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 16007);
  }

  @Test
  void thirdTypistDividesNoSentence() {
    assertHistoriesPass(WorkloadType.LIVE_TYPING, 6007618, 10000697);
  }

  @Test
  void redoDoublesNoMarkThatAMergeRestored() {
    assertHistoriesPass(WorkloadType.MARKS, 6004119);
  }

  /** See journal/bugs/redo-in-hidden-side-removes-marks.md. */
  @Test
  void redoInHiddenSideKeepsVisibleMarks() {
    assertHistoriesPass(WorkloadType.MARKS, 7001435);
  }

  /** See journal/bugs/conflict-side-duplicates-words.md. */
  @Test
  void sideAfterStaleSplicesDuplicatesNoWord() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 7000512);
  }

  @Test
  void staleSpliceAfterCrossedJoinsDuplicatesNoText() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 7000584);
  }

  @Test
  void undoneJoinTruncatesNoWordInSide() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 7003088);
  }

  @Test
  void conflictListsItsWordsInADeletedParagraph() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 8402807, 8413975);
  }

  @Test
  void resumedJoinFusesNoWords() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 8303830, 8415335, 9011066);
  }

  @Test
  void undoOfAMoveThatOverrodeAJoinCutsNoWord() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 8129492, 10005398);
  }

  @Test
  void sideInADeletedParagraphFusesNoWords() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 8114078, 8211726);
  }

  @Test
  void redoOfAStaleSpliceKeepsTheTextThatItHid() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 8217295);
  }

  @Test
  void undoneSplitRevivesNoWithdrawnWord() {
    assertHistoriesPass(WorkloadType.WORDS, 8117839);
  }

  @Test
  void undoOfARedoShowsTheSameSide() {
    assertHistoriesPass(WorkloadType.MARKS, 8311727);
  }

  @Test
  void exponentOfAThirdSideStaysHidden() {
    assertHistoriesPass(WorkloadType.EXPONENTS, 8400686, 8419158);
  }

  @Test
  void choiceAndConcurrentUndoDoubleNoWord() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 9012448);
  }

  @Test
  void redoKeepsTheWordsOfAHiddenSide() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 9002808);
  }

  @Test
  void partlyUndoneSideSurvivesAConcurrentMerge() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 9003642);
  }

  @Test
  void contendedParagraphDoublesNoWord() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 9001592, 10000938);
  }

  @Test
  void crossedChoicesShowOneValue() {
    assertHistoriesPass(WorkloadType.RESOLUTIONS, 9018406, 9025755);
  }

  @Test
  void skippedRedoKeepsTheSideThatTheUndoShowed() {
    assertHistoriesPass(WorkloadType.MARKS, 9039954);
  }

  @Test
  void removedExponentDoesNotReturnFromAnEarlierSide() {
    assertHistoriesPass(WorkloadType.EXPONENTS, 9020281);
  }

  @Test
  void undoOfARedoneAndChosenSideRestoresItsMarks() {
    assertHistoriesPass(WorkloadType.MARKS, 9104710);
  }

  @Test
  void sideWithReversedBoundsRefusesNoSplice() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 10010827);
  }

  @Test
  void skippedRedoAndItsUndoKeepAMark() {
    assertHistoriesPass(WorkloadType.MARKS, 12037508);
  }

  @Test
  void undoBesideARangeShowsNoHiddenSide() {
    assertHistoriesPass(WorkloadType.MARKS, 12029400);
  }

  @Test
  void spaceTypedIntoARangeKeepsItsEnd() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 12004937, 12005680);
  }

  @Test
  void extendedSideHasNoUnfinishedWord() {
    assertHistoriesPass(WorkloadType.CHARACTERS, 12000683, 12004416, 12009779);
  }

  @Test
  void prependedKeysExtendNoSide() {
    assertHistoriesPass(WorkloadType.WORDS, 12019986);
  }

  @Test
  void extendedSideKeepsItsKeysInItsRange() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 12000022, 12000130);
  }

  @Test
  void backspacesThatFuseWordsPutNoFragmentIntoASide() {
    assertHistoriesPass(WorkloadType.CHARACTERS, 12011947, 13010063);
  }

  @Test
  void reorderedJoinsOfOneTargetFuseNoWords() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 12008614);
  }

  @Test
  void retypedChoiceDoublesNoWord() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 12000237);
  }

  @Test
  void undosOfTwoEqualExponentsInventNoNumber() {
    assertHistoriesPass(WorkloadType.EXPONENTS, 13016867);
  }

  @Test
  void undoOfARedoAfterAChoiceShowsTheChosenSide() {
    assertHistoriesPass(WorkloadType.MARKS, 13008295);
  }

  @Test
  void undoOfAChoiceWithABreakInventsNoWord() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 15039396, 16016724);
  }

  @Test
  void repeatedLetterIsNoStartOfANewWord() {
    assertHistoriesPass(WorkloadType.CHARACTERS, 15009341, 15022444);
  }

  @Test
  void conflictOfReversedPartsHasBothEnds() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 8401357);
    assertHistoriesPass(WorkloadType.SURROGATE_PAIRS, 16048073);
  }

  @Test
  void replacementsOfOneWordByThreeAuthorsShowOne() {
    assertHistoriesPass(WorkloadType.QUANTITIES, 1624, 1850, 2540, 3898);
  }

  @Test
  void sideThatAMergeOrAnUndoOpensKeepsItsUnit() {
    assertHistoriesPass(WorkloadType.QUANTITIES, 1507, 2078, 3030, 3338, 3826);
  }

  @Test
  void redoOfAUnitExtendsTheSidesOfItsNumber() {
    assertHistoriesPass(WorkloadType.QUANTITIES, 2646);
  }

  @Test
  void withdrawalShowsNoBaseBesideAChangedNumber() {
    assertHistoriesPass(WorkloadType.QUANTITIES, 20002564);
  }

  @Test
  void choiceOrUndoExtendsNoSideWithAnIntermediateText() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, 3419, 20004776);
    assertHistoriesPass(WorkloadType.TRACED_WORDS, 1744);
    assertHistoriesPass(WorkloadType.MARKS, 20010533);
  }

  @ParameterizedTest
  @ValueSource(longs = {20002265, 16036065})
  @ExpectedToFail(symptom = "doubled token")
  void retypedSideDoublesNoWord(long seed) {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, seed);
  }

  @Test
  void sideOfADeletedWordReplacesNoOtherWord() {
    assertThat(
            IntentionChecker.checkHistories(WorkloadType.SENTENCES, ClockMode.OFFLINE, 40012212, 1)
                .failures())
        .isEmpty();
  }

  @Test
  void replayOfJoinedTextFormsNoNewWordInASide() {
    assertThat(
            IntentionChecker.checkHistories(
                    WorkloadType.TRACED_CHARACTERS, ClockMode.OFFLINE, 200002446, 1)
                .failures())
        .isEmpty();
  }

  private static void assertHistoriesPass(WorkloadType type, long... seeds) {
    for (long seed : seeds) {
      assertThat(IntentionChecker.checkHistories(type, seed, 1).failures()).isEmpty();
    }
  }

  @Test
  void hotParagraphLosesNoSide() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 200004133);
  }

  @Test
  @ExpectedToFail(value = "journal/intention-runs-sides.md", symptom = "doubled token")
  void hotParagraphDoublesNoToken() {
    assertHistoriesPass(WorkloadType.HOT_PARAGRAPH, 90000529);
  }
}
