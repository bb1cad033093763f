package keel.cli;

import static keel.cli.CollectionSchedule.BASELINE_COLLECTION_COUNT;
import static keel.cli.CollectionSchedule.BULK_GROWTH_BYTES;
import static keel.cli.CollectionSchedule.BULK_HEADROOM_BYTES;
import static keel.cli.CollectionSchedule.HEADROOM_BYTES;
import static keel.cli.CollectionSchedule.INITIAL_LIVE_BYTES;
import static keel.cli.CollectionSchedule.MAX_CATCH_UP_POSTPONEMENT_COUNT;
import static keel.cli.CollectionSchedule.MAX_POSTPONEMENT_COUNT;
import static keel.cli.CollectionSchedule.MIN_INTERVAL_POLL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CollectionScheduleTest {
  private static final long MEGABYTE = 1 << 20;
  private static final long LIMIT_BYTES = INITIAL_LIVE_BYTES + HEADROOM_BYTES;
  private static final int NEVER = 1000;

  private final CollectionSchedule schedule = new CollectionSchedule();
  private long usedBytes = INITIAL_LIVE_BYTES;
  private boolean isCatchingUp;

  @Test
  void collectsLiveLoadAtTheLimit() {
    countPollsUntilDue(MEGABYTE);
    assertThat(usedBytes).isEqualTo(LIMIT_BYTES + MEGABYTE);
  }

  @Test
  void leavesAnIdlePeerAlone() {
    assertThat(countPollsUntilDue(0)).isEqualTo(NEVER);
  }

  @Test
  void transientLiveDataDoesNotRaiseTheLimit() {
    recordCollection(LIMIT_BYTES - 10 * MEGABYTE);
    countPollsUntilDue(MEGABYTE);
    assertThat(usedBytes).isEqualTo(LIMIT_BYTES + MEGABYTE);
  }

  @Test
  void repeatsCollectionsUntilALargeLiveSizeBecomesTheBaseline() {
    for (int count = 1; count < BASELINE_COLLECTION_COUNT; count++) {
      recordCollection(100 * MEGABYTE);
      assertThat(countPollsUntilDue(0)).isEqualTo(MIN_INTERVAL_POLL_COUNT);
    }
    recordCollection(100 * MEGABYTE);
    assertThat(countPollsUntilDue(0)).isEqualTo(NEVER);
  }

  @Test
  void waitsForTheEndOfAMerge() {
    isCatchingUp = true;
    for (int count = 0; count < 5; count++) {
      usedBytes += HEADROOM_BYTES;
      assertThat(schedule.pollDue(usedBytes, isCatchingUp)).isFalse();
    }
    isCatchingUp = false;
    assertThat(countPollsUntilDue(0)).isEqualTo(1);
  }

  @Test
  void aCatchUpPostponesACollectionAlsoWithoutPromotion() {
    schedule.pollDue(LIMIT_BYTES, false);
    usedBytes = LIMIT_BYTES;
    assertThat(countPollsUntilDue(0)).isEqualTo(NEVER);
    isCatchingUp = true;
    assertThat(countPollsUntilDue(1)).isEqualTo(MAX_CATCH_UP_POSTPONEMENT_COUNT + 1);
  }

  @Test
  void sustainedPromotionPostponesACollectionForALimitedTime() {
    usedBytes = LIMIT_BYTES;
    assertThat(countPollsUntilDue(2 * BULK_GROWTH_BYTES)).isEqualTo(MAX_POSTPONEMENT_COUNT + 1);
  }

  @Test
  void bulkWorkPostponesOnlyItsFirstCollection() {
    collectDuringBulkWork();
    assertThat(countPollsUntilDue(HEADROOM_BYTES + 1)).isEqualTo(1);
  }

  @Test
  void laterBulkWorkPostponesACollectionAgain() {
    collectDuringBulkWork();
    assertThat(countPollsUntilDue(0)).isEqualTo(NEVER);
    assertThat(countPollsUntilDue(HEADROOM_BYTES + 1)).isEqualTo(MAX_POSTPONEMENT_COUNT + 1);
  }

  @Test
  void aCatchUpDuringBulkWorkPostponesACollection() {
    collectDuringBulkWork();
    isCatchingUp = true;
    usedBytes = LIMIT_BYTES;
    assertThat(countPollsUntilDue(2 * BULK_GROWTH_BYTES))
        .isEqualTo(MAX_CATCH_UP_POSTPONEMENT_COUNT + 1);
  }

  @Test
  void aCatchUpPostponesACollectionForLonger() {
    isCatchingUp = true;
    usedBytes = LIMIT_BYTES;
    assertThat(countPollsUntilDue(2 * BULK_GROWTH_BYTES))
        .isEqualTo(MAX_CATCH_UP_POSTPONEMENT_COUNT + 1);
  }

  @Test
  void aMergeCannotGrowTheHeapWithoutLimit() {
    assertThat(countPollsUntilDue(BULK_HEADROOM_BYTES)).isEqualTo(2);
  }

  private void collectDuringBulkWork() {
    countPollsUntilDue(2 * BULK_GROWTH_BYTES);
    recordCollection(INITIAL_LIVE_BYTES);
  }

  private void recordCollection(long liveBytes) {
    usedBytes = liveBytes;
    schedule.recordCollection(liveBytes);
  }

  private int countPollsUntilDue(long bytesPerPoll) {
    for (int pollCount = 1; pollCount < NEVER; pollCount++) {
      usedBytes += bytesPerPoll;
      if (schedule.pollDue(usedBytes, isCatchingUp)) {
        return pollCount;
      }
    }
    return NEVER;
  }
}
