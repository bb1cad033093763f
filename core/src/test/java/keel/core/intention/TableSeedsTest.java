package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare histories of the {@code tables} workload. */
class TableSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {20000950, 20046744, 30025692})
  void deletionOfAMergedCellKeepsItsColumns(long seed) {
    assertNoViolation(seed);
  }

  private static void assertNoViolation(long seed) {
    assertThat(IntentionChecker.checkHistories(WorkloadType.TABLES, seed, 1).failures()).isEmpty();
  }
}
