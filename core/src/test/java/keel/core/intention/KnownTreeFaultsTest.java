package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Structural histories that have failed; see journal/bug-steps-change-order-silently.md. */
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

  /** See journal/bug-second-copy-of-merged-cell-throws.md. */
  @Test
  void commandOnAnEditedCellCopySucceeds() {
    checkSeeds(WorkloadType.SPANS, 7001745, 8102078);
  }

  /** See journal/bug-undone-cell-value-stays-in-tree.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undoRemovesValueFromConcurrentCellCopy() {
    checkSeeds(WorkloadType.SPANS, 7002298);
  }

  /** See journal/bug-row-deletion-drops-empty-column.md. */
  @Test
  void rowDeletionKeepsEmptyLastColumn() {
    checkSeeds(WorkloadType.TABLES, 7002436, 8113075, 8118610);
  }

  /** See journal/bug-undo-of-restore-keeps-split.md. */
  @Test
  void undoOfRestoreRemovesRestoredSplit() {
    checkSeeds(WorkloadType.STRUCTURE, 7000885, 8515773);
  }

  @Test
  @ExpectedToFail(value = "a deleted part has no conflict", withExceptions = AssertionError.class)
  void indentOutOfADeletedPartKeepsTheOrder() {
    checkSeeds(WorkloadType.NESTING, 8302623, 8483933, 8535891);
  }

  @Test
  @ExpectedToFail(
      value = "the undo of a split removes its crossing",
      withExceptions = AssertionError.class)
  void substepPassesNoTextOfAnUndoneSplit() {
    checkSeeds(WorkloadType.NESTING, 8366128, 8546505);
  }

  @Test
  @ExpectedToFail(
      value = "an undo ends the conflict that listed the order",
      withExceptions = AssertionError.class)
  void undoneRegroupingLeavesNoChangedOrder() {
    checkSeeds(WorkloadType.NESTING, 8101542, 8324390, 8352269, 8441949, 8516264, 9035570);
  }

  @Test
  @ExpectedToFail(
      value = "a redo retires the move that its undo got rejected",
      withExceptions = AssertionError.class)
  void redoRepeatsCrossingMoves() {
    checkSeeds(WorkloadType.NESTING, 8404082, 8517276, 8527014, 8536464);
    checkSeeds(WorkloadType.STRUCTURE, 8533272);
  }

  @Test
  @ExpectedToFail(
      value = "the undone edit has pruned or renewed an entry",
      withExceptions = AssertionError.class)
  void undoneEditChangesNoConcurrentUndo() {
    checkSeeds(WorkloadType.NESTING, 8047872, 8233810);
    checkSeeds(WorkloadType.STRUCTURE, 8400403, 8474937);
  }

  @Test
  @ExpectedToFail(
      value = "the outer context covers an insert that its author saw as hidden",
      withExceptions = AssertionError.class)
  void deletionOfARetainedSectionKeepsItsLateEditListed() {
    checkSeeds(WorkloadType.NESTING, 8049108);
  }

  @Test
  @ExpectedToFail(
      value = "the checker does not count the unseen substep as moved",
      withExceptions = AssertionError.class)
  void substepFollowsAMovedAndOutdentedStep() {
    checkSeeds(WorkloadType.NESTING, 8239594, 8386202);
  }

  private static void checkSeeds(WorkloadType type, long... seeds) {
    for (long seed : seeds) {
      assertThat(IntentionChecker.checkHistories(type, seed, 1).failures()).isEmpty();
    }
  }
}
