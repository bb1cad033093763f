package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open histories of journal/bug-steps-change-order-silently.md. */
class KnownTreeFaultsTest {
  @Test
  @ExpectedToFail("the crossing is recorded in another host")
  void textOfAJoinedParagraphPassesNoChild() {
    checkSeeds(WorkloadType.NESTING, 5022850, 5034315, 5045216);
  }

  @Test
  @ExpectedToFail("its part gets an ordinary key")
  void splitOfJoinedTextPassesNoSibling() {
    checkSeeds(WorkloadType.STRUCTURE, 5016725);
  }

  @Test
  @ExpectedToFail("the undo checks no order outside the manual")
  void undoneOutdentFromADeletedSectionKeepsTheOrder() {
    checkSeeds(WorkloadType.NESTING, 5031882);
  }

  @Test
  @ExpectedToFail("only the moved node has a crossing")
  void carriedNodePassesNoInsert() {
    checkSeeds(WorkloadType.NESTING, 5033578);
  }

  @Test
  @ExpectedToFail("the conflict names only the inserted node")
  void undoneInsertClosesNoConflictOfItsFormerChild() {
    checkSeeds(WorkloadType.NESTING, 5021120);
  }

  @Test
  @ExpectedToFail("the undo of a split moves children with new targets")
  void undosOverrideNoConcurrentMove() {
    checkSeeds(WorkloadType.NESTING, 5001529);
  }

  @Test
  @ExpectedToFail("two undos remove all copies of a boundary")
  void undosReviveNoDeletedText() {
    checkSeeds(WorkloadType.STRUCTURE, 5028552);
  }

  @Test
  @ExpectedToFail("a redo moves the children that the join had missed")
  void redoneJoinHidesTheSameChildren() {
    checkSeeds(WorkloadType.NESTING, 104929);
  }

  @Test
  @ExpectedToFail("the conflict names the moved neighbour")
  void conflictOfAMoveNamesTheOutdentedContent() {
    checkSeeds(WorkloadType.NESTING, 22491, 35660);
  }

  /** See journal/bug-second-copy-of-merged-cell-throws.md. */
  @Test
  void commandOnAnEditedCellCopySucceeds() {
    checkSeeds(WorkloadType.SPANS, 7001745);
  }

  /** See journal/bug-undone-cell-value-stays-in-tree.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undoRemovesValueFromConcurrentCellCopy() {
    checkSeeds(WorkloadType.SPANS, 7002298);
  }

  /** See journal/bug-row-deletion-drops-empty-column.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rowDeletionKeepsEmptyLastColumn() {
    checkSeeds(WorkloadType.TABLES, 7002436);
  }

  /** See journal/bug-undo-of-restore-keeps-split.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undoOfRestoreRemovesRestoredSplit() {
    checkSeeds(WorkloadType.STRUCTURE, 7000885);
  }

  private static void checkSeeds(WorkloadType type, long... seeds) {
    for (long seed : seeds) {
      assertThat(IntentionChecker.checkHistories(type, seed, 1).failures()).isEmpty();
    }
  }
}
