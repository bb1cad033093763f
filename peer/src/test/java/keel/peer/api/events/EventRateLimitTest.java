package keel.peer.api.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import keel.core.Id;
import keel.core.TreeChange;
import org.junit.jupiter.api.Test;

class EventRateLimitTest {
  private static final TreeChange CHANGE = new TreeChange.Relabel(new Id(1, 1), "Pump");

  private long nowNanos;
  private final EventRateLimit limit = new EventRateLimit(() -> nowNanos);

  @Test
  void plainEventsAreNotTimed() {
    for (int count = 0; count < 10_000; count++) {
      advanceClock(1);
      limit.addEvent(List.of(CHANGE));
      assertThat(limit.isExceeded()).isFalse();
    }
  }

  @Test
  void mergesBelowAFifthOfTheTimeAreAllowed() {
    for (int count = 0; count < 1000; count++) {
      addMerge(2);
      advanceClock(9);
      assertThat(limit.isExceeded()).isFalse();
    }
  }

  @Test
  void continuousMergesExceedTheLimitUntilIdleTimePasses() {
    for (int count = 0; count < 60; count++) {
      addMerge(10);
    }
    assertThat(limit.isExceeded()).isTrue();
    advanceClock(1000);
    assertThat(limit.isExceeded()).isFalse();
  }

  @Test
  void onePauseInAMergeIsAllowed() {
    addMerge(60_000);
    assertThat(limit.isExceeded()).isFalse();
  }

  @Test
  void repeatedLargeEventsExceedTheLimit() {
    List<TreeChange> changes = Collections.nCopies(20_000, CHANGE);
    limit.addEvent(changes);
    assertThat(limit.isExceeded()).isFalse();
    for (int count = 0; count < 4; count++) {
      limit.addEvent(changes);
    }
    assertThat(limit.isExceeded()).isTrue();
  }

  private void addMerge(long millis) {
    limit.startMerge();
    advanceClock(millis);
    limit.addEvent(List.of(CHANGE));
  }

  private void advanceClock(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
