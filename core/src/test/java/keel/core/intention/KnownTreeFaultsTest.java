package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Structural histories that have failed; see journal/bugs/steps-change-order-silently.md. */
class KnownTreeFaultsTest {
  @Test
  void textOfAJoinedParagraphPassesNoChild() {
    checkSeeds(
        WorkloadType.NESTING,
        5022850,
        5034315,
        5045216,
        8031837,
        8050063,
        8106849,
        8412101,
        8418684,
        8425655);
  }

  @Test
  void splitOfJoinedTextPassesNoSibling() {
    checkSeeds(WorkloadType.STRUCTURE, 5016725);
  }

  @Test
  void undoneOutdentFromADeletedSectionKeepsTheOrder() {
    checkSeeds(WorkloadType.NESTING, 5031882, 8092054);
  }

  @Test
  void insertInARetainedSectionNamesItsVisibleSuccessor() {
    checkSeeds(WorkloadType.STRUCTURE, 200011490);
  }

  @Test
  void carriedNodePassesNoInsert() {
    checkSeeds(WorkloadType.NESTING, 5033578, 8002556, 8004225, 8012486, 8088921);
  }

  @Test
  void undoneInsertClosesNoConflictOfItsFormerChild() {
    checkSeeds(WorkloadType.NESTING, 5021120, 8090574, 8104574, 8227847);
  }

  @Test
  void undosOverrideNoConcurrentMove() {
    checkSeeds(WorkloadType.NESTING, 5001529, 8036584, 8124986);
  }

  @Test
  void undosReviveNoDeletedText() {
    checkSeeds(WorkloadType.STRUCTURE, 5028552, 8251185);
  }

  @Test
  void redoneJoinHidesTheSameChildren() {
    checkSeeds(WorkloadType.NESTING, 104929, 8020074, 8029371, 8305441);
  }

  @Test
  void conflictOfAMoveNamesTheOutdentedContent() {
    checkSeeds(WorkloadType.NESTING, 22491, 35660, 8011322, 8048612, 8075207, 8415831);
  }

  @Test
  void laterSplitOrJoinClosesNoConflict() {
    checkSeeds(WorkloadType.NESTING, 8053902, 8084320, 8088653, 8107424, 8235119, 8249794, 8326923);
    checkSeeds(WorkloadType.STRUCTURE, 8050938, 8060381);
  }

  @Test
  void separatedTextMissesNoMoveOfItsHost() {
    checkSeeds(WorkloadType.NESTING, 8022441);
    checkSeeds(WorkloadType.STRUCTURE, 8010068, 8204641, 8240990);
  }

  @Test
  void undoOfAMoveOrRestoreHidesNoOtherContent() {
    checkSeeds(WorkloadType.NESTING, 8025305, 8073123);
    checkSeeds(WorkloadType.STRUCTURE, 8030224, 8048862);
  }

  @Test
  void undoneMovesKeepAMoveThatTheDeleterDidNotSee() {
    checkSeeds(WorkloadType.STRUCTURE, 8446891);
  }

  @Test
  void joinsKeepTheOrderOfSubsteps() {
    checkSeeds(WorkloadType.NESTING, 8000092, 8422708, 8475423, 8484207, 8491883);
  }

  @Test
  void splitOfJoinedTextInARetainedSectionStaysLive() {
    checkSeeds(WorkloadType.NESTING, 8418350);
  }

  @Test
  void undoneEditPrunesNoKeepMarker() {
    checkSeeds(WorkloadType.NESTING, 8065947, 8385674, 8512703, 8537941);
  }

  @Test
  void spanCoversNoColumnWhoseInsertionWasUndone() {
    checkSeeds(WorkloadType.SPANS, 9011897);
  }

  /** See journal/bugs/second-copy-of-merged-cell-throws.md. */
  @Test
  void commandOnAnEditedCellCopySucceeds() {
    checkSeeds(WorkloadType.SPANS, 7001745, 8102078);
  }

  /** See journal/bugs/undone-cell-value-stays-in-tree.md. */
  @Test
  void undoneValueInAConcurrentCellCopyIsListed() {
    checkSeeds(WorkloadType.SPANS, 7002298);
  }

  /** See journal/bugs/row-deletion-drops-empty-column.md. */
  @Test
  void rowDeletionKeepsEmptyLastColumn() {
    checkSeeds(WorkloadType.TABLES, 7002436, 8113075, 8118610);
  }

  /** See journal/bugs/undo-of-restore-keeps-split.md. */
  @Test
  void undoOfRestoreRemovesRestoredSplit() {
    checkSeeds(WorkloadType.STRUCTURE, 7000885, 8515773);
  }

  @Test
  void indentOutOfADeletedPartKeepsTheOrder() {
    checkSeeds(WorkloadType.NESTING, 8302623, 8483933, 8535891);
  }

  @Test
  void substepPassesNoTextOfAnUndoneSplit() {
    checkSeeds(WorkloadType.NESTING, 8546505, 10009106);
  }

  @Test
  void undoneRegroupingLeavesNoChangedOrder() {
    checkSeeds(WorkloadType.NESTING, 8101542, 8324390, 10010035, 10016370, 10070096);
  }

  @Test
  void redoRepeatsCrossingMoves() {
    checkSeeds(WorkloadType.NESTING, 8404082, 8517276, 8527014, 8536464);
    checkSeeds(WorkloadType.STRUCTURE, 8533272);
  }

  @Test
  void redoLeavesALaterMove() {
    checkSeeds(WorkloadType.NESTING, 10007024, 10008566, 10023202, 10026665, 10032457, 10099387);
  }

  @Test
  void undoneEditChangesNoConcurrentUndo() {
    checkSeeds(WorkloadType.STRUCTURE, 8400403, 8474937);
  }

  @Test
  void substepFollowsAMovedAndOutdentedStep() {
    checkSeeds(WorkloadType.NESTING, 8239594, 8386202);
  }

  @Test
  void separatedTextPassesNoSibling() {
    checkSeeds(WorkloadType.NESTING, 10000335, 10027774, 10054593);
  }

  @Test
  void insertStaysBetweenThePartsOfAnUndoneMove() {
    checkSeeds(WorkloadType.NESTING, 10034361, 10066347);
  }

  @Test
  void joinedTextChangesNoSection() {
    checkSeeds(WorkloadType.NESTING, 9035570, 10024808);
    checkSeeds(WorkloadType.STRUCTURE, 10030043, 10030488, 10062588);
  }

  @Test
  void undoOfRestoreRemovesAPartOfADeletedEmptySection() {
    checkSeeds(WorkloadType.STRUCTURE, 10045759, 10097639);
  }

  @Test
  void redoOfARowDeletionDoublesNoValue() {
    checkSeeds(WorkloadType.TABLES, 10034963);
  }

  @Test
  void redoPassesNoLaterPart() {
    checkSeeds(WorkloadType.NESTING, 11094255, 11122597);
  }

  @Test
  void regroupedPartMissesNoUndoOfAMove() {
    checkSeeds(WorkloadType.NESTING, 8352269, 10021812, 11009407);
  }

  @Test
  void restoredSubstepFollowsTheEndOfItsText() {
    checkSeeds(WorkloadType.NESTING, 11002397);
  }

  @Test
  void movedPartOrSeparatedTextLeavesNoInsertBehind() {
    checkSeeds(WorkloadType.NESTING, 11116222, 11129598);
  }

  @Test
  void joinOverridesNoUndoOfAMove() {
    checkSeeds(WorkloadType.STRUCTURE, 11033660);
  }

  /** See journal/order-detector.md. */
  @Test
  @ExpectedToFail(
      value = "the listed conflict is a changed order, and names no changed ancestor",
      symptom = "changed ancestors")
  void separatedTextChangesNoAncestors() {
    checkSeeds(WorkloadType.NESTING, 30002640);
  }

  @Test
  @ExpectedToFail(
      value = "the listed conflict names only the reversed pair that an author recorded",
      symptom = "changed order")
  void changedOrderNamesEveryReversedStep() {
    checkSeeds(WorkloadType.NESTING, 200037117);
  }

  /** See journal/intention-runs-tree.md. */
  @Test
  void redoneJoinRevivesNoConcurrentlyDeletedText() {
    checkSeeds(WorkloadType.STRUCTURE, 300049945);
  }

  /** See journal/intention-runs-tree.md. */
  @Test
  void restoredPartOfTwoEqualSplitsPassesNoInsert() {
    checkSeeds(WorkloadType.STRUCTURE, 300044182);
  }

  /** See journal/intention-runs-tree.md. */
  @Test
  void redoOfAnUndoIntoADeletedParentPassesNoContent() {
    checkSeeds(WorkloadType.NESTING, 300036201);
  }

  @Test
  void undoneEditKeepsOtherEntries() {
    checkSeeds(WorkloadType.NESTING, 8047872);
    checkSeeds(WorkloadType.STRUCTURE, 10001017, 20034394);
  }

  @Test
  @ExpectedToFail(
      value = "the undo leaves the skip marker of its move",
      symptom = "visible undo of REGROUP")
  void undoneMoveRetiresNoRejectedMove() {
    checkSeeds(WorkloadType.NESTING, 8233810);
  }

  @Test
  void deletionOfARetainedSectionKeepsItsLateEditListed() {
    checkSeeds(WorkloadType.NESTING, 8049108);
    checkSeeds(WorkloadType.STRUCTURE, 11012909);
  }

  @ParameterizedTest
  @CsvSource({"NESTING, 21071997", "STRUCTURE, 21076228"})
  @ExpectedToFail(
      value = "concurrent edits have changed the entries of the undone edit",
      symptom = "immediate undo of UNDO")
  void redoAndItsUndoRestoreTheirStates(WorkloadType type, long seed) {
    checkSeeds(type, seed);
  }

  @Test
  void undoOfARedoWithdrawsAValueThatAColleagueRestored() {
    checkSeeds(WorkloadType.SPANS, 20017688);
    checkSeeds(WorkloadType.TABLES, 30049432);
  }

  /** See journal/bugs/restored-copies-miss-conflict.md. */
  @Test
  void restoredCopiesAreInEveryListOfConflicts() {
    checkSeeds(WorkloadType.SPANS, 60003121);
  }

  @Test
  @ExpectedToFail(
      value = "the join ends inside a deleted section, which closes its conflict",
      symptom = "lost content")
  void textJoinedToADeletedParagraphStaysListed() {
    checkSeeds(WorkloadType.STRUCTURE, 910900);
  }

  private static void checkSeeds(WorkloadType type, long... seeds) {
    for (long seed : seeds) {
      assertThat(IntentionChecker.checkHistories(type, seed, 1).failures()).isEmpty();
    }
  }
}
