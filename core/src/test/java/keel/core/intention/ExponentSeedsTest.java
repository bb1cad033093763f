package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/exponent-changes-beside-a-conflict.md. */
class ExponentSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {7034202, 7037364})
  @ExpectedToFail(symptom = "invented number")
  void undoOfAChoiceGivesNoNumberTheExponentOfAnotherSide(long seed) {
    assertHistoryPasses(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {7023113, 7028782})
  @ExpectedToFail(symptom = "invented number")
  void repeatedConflictKeepsTheExponentOfEachSide(long seed) {
    assertHistoryPasses(seed);
  }

  private static void assertHistoryPasses(long seed) {
    assertThat(
            IntentionChecker.checkHistories(WorkloadType.EXPONENTS, ClockMode.LIVE, seed, 1)
                .failures())
        .isEmpty();
  }
}
