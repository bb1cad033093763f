package keel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CollectionScheduleTest {
  private static final long MB = 1 << 20;

  private final CollectionSchedule schedule = new CollectionSchedule();

  CollectionScheduleTest() {
    schedule.recordCollection(10 * MB);
  }

  @Test
  void slowGrowthIsCollectedAtTwiceTheLiveSizePlusHeadroom() {
    assertThat(growUntilDue(10 * MB, MB)).isEqualTo(37 * MB);
  }

  @Test
  void mergePostponesTheCollectionUpToALimit() {
    assertThat(growUntilDue(10 * MB, 10 * MB)).isEqualTo(230 * MB);
  }

  @Test
  void collectionFollowsTheEndOfAMerge() {
    assertThat(schedule.pollDue(100 * MB)).isFalse();
    assertThat(countPollsUntilDue(100 * MB)).isEqualTo(2);
  }

  @Test
  void collectionIsRepeatedUntilTheLiveSizeFallsOrThreeTimes() {
    for (int count = 0; count < 3; count++) {
      schedule.recordCollection(40 * MB);
      assertThat(countPollsUntilDue(40 * MB)).isEqualTo(8);
    }
    schedule.recordCollection(40 * MB);
    assertThat(countPollsUntilDue(40 * MB)).isEqualTo(-1);

    schedule.recordCollection(80 * MB);
    assertThat(countPollsUntilDue(80 * MB)).isEqualTo(8);
    schedule.recordCollection(41 * MB);
    assertThat(countPollsUntilDue(41 * MB)).isEqualTo(-1);
  }

  private long growUntilDue(long startBytes, long stepBytes) {
    long usedBytes = startBytes;
    while (!schedule.pollDue(usedBytes) && usedBytes < 1000 * MB) {
      usedBytes += stepBytes;
    }
    return usedBytes;
  }

  /** Returns -1 if no collection is due within 100 polls. */
  private int countPollsUntilDue(long usedBytes) {
    for (int count = 1; count <= 100; count++) {
      if (schedule.pollDue(usedBytes)) {
        return count;
      }
    }
    return -1;
  }
}
