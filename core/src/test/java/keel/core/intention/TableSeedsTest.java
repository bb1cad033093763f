package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare histories of the {@code tables} and {@code spans} workloads. */
class TableSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {20000950, 20046744, 30025692})
  void deletionOfAMergedCellKeepsItsColumns(long seed) {
    assertNoViolation(WorkloadType.TABLES, seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {12013964, 20020109, 30040657})
  void twoDeletionsDivideNoMergedCell(long seed) {
    assertNoViolation(WorkloadType.TABLES, seed);
  }

  @Test
  void redoOfAMergeSpreadsNoLaterValue() {
    assertThat(IntentionChecker.checkHistories(WorkloadType.TABLES, 91018854, 1).failures())
        .isEmpty();
  }

  @Test
  void undoneSecondDeletionOfAColumnRevivesNoFirst() {
    assertNoViolation(WorkloadType.SPANS, 70017031);
  }

  @Test
  void undoneDeletionOfAnInterruptedCellAddsNoCopy() {
    assertNoViolation(WorkloadType.TABLES, 71021856);
    assertNoViolation(WorkloadType.SPANS, 71004154);
  }

  @Test
  void cellThatASpanFromAnEarlierRowEndsIsListed() {
    assertNoViolation(WorkloadType.SPANS, 71003586);
  }

  @Test
  void resizeOfACopyThatAnUndoDeletesIsListed() {
    assertNoViolation(WorkloadType.SPANS, 71029663);
  }

  @Test
  void columnThatOnlyOnePartOfADividedCellCoversIsListed() {
    assertNoViolation(WorkloadType.SPANS, 71045532);
  }

  @Test
  void resizeDeletesNoListedCopy() {
    assertNoViolation(WorkloadType.SPANS, 72012003);
  }

  @Test
  void cellThatAColumnWithAnUndoneInsertionEndsIsListed() {
    assertNoViolation(WorkloadType.TABLES, 200031769);
  }

  @Test
  void resizeExtendsNoOtherCell() {
    assertNoViolation(WorkloadType.TABLES, 200025937);
  }

  @Test
  void columnThatWasMovedOutOfADeletedCellIsListedAfterItsRestore() {
    assertNoViolation(WorkloadType.SPANS, 200023605);
  }

  /** See journal/intention-runs-tables.md. */
  @Test
  void resizeOfOnePartOfADividedCellIsNoViolation() {
    assertNoViolation(WorkloadType.SPANS, 200008970);
  }

  /** The next row has a copy of the cell in another column. */
  @Test
  void resizeOfOnePartOfADividedCellHasTheRequestedExtent() {
    assertNoViolation(WorkloadType.SPANS, 200006025);
  }

  /** See journal/bugs/undone-cell-value-stays-in-tree.md. */
  @Test
  @ExpectedToFail(value = "only the grid omits the listed copy", symptom = "value outside the grid")
  void outdatedCopyOfADividedCellLeavesTheTree() {
    assertNoViolation(WorkloadType.SPANS, 71035547);
  }

  private static void assertNoViolation(WorkloadType type, long seed) {
    assertThat(IntentionChecker.checkHistories(type, seed, 1).failures()).isEmpty();
  }
}
