package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.intention.IntentionChecker.WorkloadType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/two-typists.md. */
class LiveTypingSeedsTest {
  @ParameterizedTest
  @ValueSource(longs = {10014456, 15036348})
  void firstKeyAgainstAnOutdatedMergeDividesNoSentence(long seed) {
    assertThat(IntentionChecker.checkHistories(WorkloadType.LIVE_TYPING, seed, 1).failures())
        .isEmpty();
  }

  @Test
  void liveInsertionsAroundAWordOfANewSentenceConflict() {
    assertThat(IntentionChecker.checkHistories(WorkloadType.SENTENCES, 40007476, 1).failures())
        .isEmpty();
  }
}
