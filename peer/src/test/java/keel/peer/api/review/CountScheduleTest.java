package keel.peer.api.review;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CountScheduleTest {
  private static final long SHIFT_WORK = 400_000;

  private final CountSchedule schedule = new CountSchedule();

  @Test
  void largeCountWaitsThroughTheGapsOfCatchUp() {
    for (int second = 0; second < 60; second++) {
      schedule.recordSecond(second % 3 == 0, SHIFT_WORK);
      assertThat(schedule.isSuspended()).isTrue();
      assertThat(schedule.isDue(false, SHIFT_WORK, 0)).isFalse();
      assertThat(schedule.isBackgroundCountDue(SHIFT_WORK, 0)).isFalse();
    }
    assertThat(schedule.isDue(false, 100, 0)).isTrue();
    schedule.recordSecond(false, SHIFT_WORK);
    assertThat(schedule.isSuspended()).isFalse();
    assertThat(schedule.isDue(false, SHIFT_WORK, 0)).isTrue();
  }

  @Test
  void smallCountStopsOnlyDuringCatchUp() {
    schedule.recordStatus(true, 100);
    assertThat(schedule.isSuspended()).isTrue();
    schedule.recordStatus(false, 100);
    assertThat(schedule.isSuspended()).isFalse();
  }

  @Test
  void repeatedCatchUpsDoNotDeferCountForever() {
    for (int second = 0; second < 120; second++) {
      schedule.recordSecond(second % 2 == 0, SHIFT_WORK);
    }
    assertThat(schedule.isSuspended()).isFalse();
    assertThat(schedule.isBackgroundCountDue(SHIFT_WORK, 0)).isTrue();
  }

  @Test
  void backgroundCountNeedsIntervalWorkAndBudget() {
    schedule.recordCount(0, 10);
    for (int second = 0; second < 60; second++) {
      assertThat(schedule.isBackgroundCountDue(SHIFT_WORK, 1000)).isFalse();
      schedule.recordSecond(false, SHIFT_WORK);
    }
    assertThat(schedule.isBackgroundCountDue(100, 1000)).isFalse();
    assertThat(schedule.isBackgroundCountDue(SHIFT_WORK, 200)).isFalse();
    assertThat(schedule.isBackgroundCountDue(SHIFT_WORK, 210)).isTrue();
  }
}
