package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import keel.core.intention.IntentionChecker.WorkloadType;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/intention-runs-text.md. */
class SideRangeSeedsTest {
  @Test
  void undoThatRestoresADigitExtendsTheConflictToItsSentence() {
    assertHistoriesPass(WorkloadType.SENTENCES, ClockMode.LIVE, 1893, 200012706);
    assertHistoriesPass(WorkloadType.SENTENCES, ClockMode.OFFLINE, 200029547, 200021889);
  }

  @Test
  void authorsWhoKeepDifferentShownTextsGetAConflict() {
    assertHistoriesPass(WorkloadType.RESOLUTIONS, ClockMode.LIVE, 91014098);
  }

  @Test
  void choiceAmongOverlappingSidesStaysInItsParagraph() {
    assertHistoriesPass(WorkloadType.MARKS, ClockMode.LIVE, 91004765);
  }

  @Test
  @ExpectedToFail(value = "a listed conflict hides two of them", symptom = "garbled sentence")
  void threeLiveTypistsAtOnePointAreAllShown() {
    assertHistoriesPass(WorkloadType.LIVE_TYPING, ClockMode.LIVE, 91014212);
  }

  @Test
  @ExpectedToFail(
      value = "the undo of a restore is a new join",
      symptom = "visible undo of RESTORE")
  void undoneSeparationLeavesAConcurrentUndoOfItsJoin() {
    assertHistoriesPass(WorkloadType.STRUCTURE, ClockMode.LIVE, 91023319);
  }

  @Test
  void undoneRemovalOfAMarkLeavesAConcurrentUndoOfASplit() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 91023765);
  }

  @Test
  void newContentKeepsARestoredMarkOrIsListed() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 92005254, 92004363, 92005573);
  }

  @Test
  void changeThatSawContentElsewhereIsNoWitness() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 300753, 301378);
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 975, 302822, 305494);
  }

  @Test
  void splitOrItsUndoClosesNoConflictOfConditions() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 300336, 306450, 308420);
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 630, 305511, 305872, 604633);
  }

  @Test
  void markThatIsRevertedDuringTheUndoOfASplitIsRevertedInItsPart() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 91002269);
  }

  @Test
  void partThatAnUndoHasReachedStillLacksAConcurrentMark() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.OFFLINE, 508444);
  }

  @Test
  void restoredMarkOfContentThatIsSplitOffDuringItsRemovalIsListed() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.OFFLINE, 509593);
  }

  @Test
  void undoneRemovalOfAMarkLeavesAConcurrentUndoOfTheFirstOfTwoSplits() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 608822);
  }

  @Test
  void undoneMarkDoesNotRestoreAValueThatASeparationHasReplaced() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.OFFLINE, 806767);
  }

  @Test
  void markOfASplitThatWasUndoneButStaysIsListed() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 901336, 1201792);
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 1205970);
  }

  @Test
  void markedParagraphThatLeavesTheMarkOfItsWordsIsListed() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 902678, 905991);
  }

  @Test
  void undoOfASplitKeepsTheMarksOfAPartThatWasJoinedAndSeparated() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 905264);
  }

  @Test
  void restoredPartOfAnUndoneSplitKeepsALaterMark() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.OFFLINE, 1108212);
  }

  @Test
  void splitStaysIfItsMarkedFirstPartIsSplitAndMarkedAgainDuringItsUndo() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 1406314);
  }

  @Test
  void wordsThatAMoverHadNotSeenKeepTheirConcurrentMarkOrAreListed() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 584, 104342, 108723, 111746);
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.OFFLINE, 12414, 13962, 201114);
  }

  @Test
  void changeOfAPartIsNoWitnessOfTheWordsThatAnUndoneSplitReturns() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.OFFLINE, 16181);
  }

  @Test
  void revertOfAMarkThatIsRedoneOverAnUndoneSplitIsListed() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 28493);
  }

  @Test
  void undoClosesNoConflictOfConditions() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 100813, 103391, 105538);
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.OFFLINE, 222553, 224208);
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.OFFLINE, 213383);
  }

  @Test
  @ExpectedToFail(value = "a restored mark keeps the split", symptom = "visible undo of RELABEL")
  void undoneRemovalOfAMarkLeavesAConcurrentUndoOfTheSplitOfItsParagraph() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 111787);
  }

  @Test
  void markInAConcurrentPartWithAnotherMarkIsListed() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.OFFLINE, 205272);
  }

  /** See journal/conditions.md. */
  @ParameterizedTest
  @CsvSource({"CONDITIONS, 210386", "TYPED_CONDITIONS, 224050"})
  @ExpectedToFail(value = "the part is not joined", symptom = "(unseen|lost) condition")
  void partOfAConcurrentlyJoinedAndMarkedParagraphIsListed(WorkloadType type, long seed) {
    assertHistoriesPass(type, ClockMode.OFFLINE, seed);
  }

  @Test
  @ExpectedToFail(value = "an undo leaves no former placement", symptom = "lost condition")
  void undoOfAMoveIntoAConcurrentlyMarkedSectionIsListed() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 309211);
  }

  @Test
  @ExpectedToFail(value = "the part lacks the undo's record", symptom = "unseen condition")
  void undoReopensTheConflictOfAConcurrentPart() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.LIVE, 302221);
  }

  @Test
  void nodeThatTwoUndosShowUnderAMarkIsListed() {
    assertHistoriesPass(WorkloadType.CONDITIONS, ClockMode.OFFLINE, 509905);
  }

  @Test
  @ExpectedToFail(value = "the paragraphs are not adjacent", symptom = "immediate undo of RESTORE")
  void separationFromAMovedHostIsUndone() {
    assertHistoriesPass(WorkloadType.NESTING, ClockMode.LIVE, 92004699);
  }

  @Test
  void tracedCharactersFormNoNewWordInASide() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, ClockMode.LIVE, 90000162);
    assertHistoriesPass(WorkloadType.SURROGATE_PAIRS, ClockMode.LIVE, 200032397);
  }

  @ParameterizedTest
  @ValueSource(longs = {200022495, 200043683})
  @ExpectedToFail(symptom = "invented sentence in a side")
  void sideKeepsTheWordBeforeItsRemovedLowerBound(long seed) {
    assertHistoriesPass(WorkloadType.SENTENCES, ClockMode.OFFLINE, seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {200039489, 200027451, 200042867})
  @ExpectedToFail(symptom = "invented word in a side")
  void extendedSideKeepsAJoinedWord(long seed) {
    assertHistoriesPass(WorkloadType.CHARACTERS, ClockMode.LIVE, seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {200024670, 200003912, 200009387, 200013765})
  @ExpectedToFail(symptom = "invented word in a side")
  void extendedSideHasNoPartlyErasedWord(long seed) {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, ClockMode.LIVE, seed);
  }

  @ParameterizedTest
  @CsvSource({"TRACED_WORDS, LIVE, 200023177", "TRACED_CHARACTERS, OFFLINE, 200006063"})
  @ExpectedToFail(symptom = "doubled token")
  void conflictAcrossCompetingSplitsDoublesNoWord(
      WorkloadType type, ClockMode clockMode, long seed) {
    assertHistoriesPass(type, clockMode, seed);
  }

  @Test
  void undoBesideAMergedJoinAddsNoSpace() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, ClockMode.LIVE, 200045464, 200033859);
  }

  @Test
  void resumedJoinAddsNoSpace() {
    assertHistoriesPass(
        WorkloadType.TRACED_CHARACTERS, ClockMode.LIVE, 8010316, 8212907, 8216557, 9013241);
  }

  /** See journal/intention-runs-sides.md. */
  @Test
  @ExpectedToFail(symptom = "doubled token")
  void sideRepeatsNoWordThatIsShownBeyondItsBounds() {
    assertThat(
            WorkloadType.HOT_PARAGRAPH.runHistory(ClockMode.OFFLINE, 200009229, new BitSet())
                .violation)
        .isNull();
  }

  @Test
  @ExpectedToFail(value = "the other deletions are all undone", symptom = "revived token")
  void erasureSurvivesManyConcurrentDeletionsOfItsCharacter() {
    assertHistoriesPass(WorkloadType.TRACED_CHARACTERS, ClockMode.LIVE, 7020427);
  }

  @Test
  @ExpectedToFail(value = "a conflict of the join is listed", symptom = "revived token")
  void erasureInAJoinedParagraphSurvivesARejectedJoin() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, ClockMode.LIVE, 7009438);
  }

  @Test
  @ExpectedToFail(symptom = "visible undo of TYPE")
  void undoneReplacementOfAnUndoneWordLeavesNoSpace() {
    assertHistoriesPass(WorkloadType.TRACED_WORDS, ClockMode.LIVE, 7012852);
  }

  @ParameterizedTest
  @CsvSource({
    "CONDITIONS, 7004682",
    "CONDITIONS, 7046333",
    "TYPED_CONDITIONS, 7004353",
    "TYPED_CONDITIONS, 7006277",
    "TYPED_CONDITIONS, 7043084"
  })
  @ExpectedToFail(value = "not diagnosed", symptom = "unseen condition")
  void wordIsUnderNoConditionThatNobodyChoseForIt(WorkloadType type, long seed) {
    assertHistoriesPass(type, ClockMode.LIVE, seed);
  }

  @Test
  @ExpectedToFail(value = "not diagnosed", symptom = "lost condition")
  void typedWordLosesNoConditionThatNobodyRemoved() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 7037147);
  }

  @Test
  @ExpectedToFail(value = "not diagnosed", symptom = "conditions after a split or its undo")
  void splitAndItsUndoKeepTheConditionsOfATypedWord() {
    assertHistoriesPass(WorkloadType.TYPED_CONDITIONS, ClockMode.LIVE, 7021439);
  }

  @Test
  @ExpectedToFail(value = "a conflict is listed", symptom = "undo spreads a later value")
  void undoneColumnDeletionGivesARevivedRowNoLaterValue() {
    assertHistoriesPass(WorkloadType.TABLES, ClockMode.LIVE, 7027923);
  }

  @Test
  @ExpectedToFail(value = "not diagnosed", symptom = "undo spreads a later value")
  void undoGivesNoSlotALaterMergedValue() {
    assertHistoriesPass(WorkloadType.SPANS, ClockMode.LIVE, 7022249);
  }

  @Test
  @ExpectedToFail(value = "a conflict is listed", symptom = "undo deletes another author's word")
  void undoneRowInsertionKeepsAMergedValueThatHasMovedIntoIt() {
    assertHistoriesPass(WorkloadType.SPANS, ClockMode.LIVE, 7048266);
  }

  private static void assertHistoriesPass(WorkloadType type, ClockMode clockMode, long... seeds) {
    for (long seed : seeds) {
      assertThat(IntentionChecker.checkHistories(type, clockMode, seed, 1).failures()).isEmpty();
    }
  }
}
