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

  @ParameterizedTest
  @ValueSource(longs = {7879, 278})
  void offlineSpacesAtOnePointFuseNoWordsAndListNoDigitlessConflict(long seed) {
    IntentionChecker.Result result =
        IntentionChecker.checkHistories(WorkloadType.LIVE_TYPING, ClockMode.OFFLINE, seed, 1);

    assertThat(result.failures()).isEmpty();
    assertThat(result.counters()).doesNotContainKey(LiveTypingWorkload.DIGITLESS_CONFLICTS);
  }

  /**
   * An author undoes, replaces or follows their latest word; or a third head lacks the sentence.
   */
  @ParameterizedTest
  @ValueSource(longs = {90000844, 200028344, 200016733, 200003126, 200005639})
  void liveHistoryInventsNoSentence(long seed) {
    assertThat(IntentionChecker.checkHistories(WorkloadType.SENTENCES, seed, 1).failures())
        .isEmpty();
  }

  @Test
  void liveInsertionsAroundAWordOfANewSentenceConflict() {
    assertThat(IntentionChecker.checkHistories(WorkloadType.SENTENCES, 40007476, 1).failures())
        .isEmpty();
  }
}
