package keel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OldGenerationCollectorTest {
  private static final long MEGABYTE = 1 << 20;

  private final OldGenerationCollector collector = new OldGenerationCollector();

  @Test
  void collectsAfterAMergeAndNotInAShortPauseOfIt() {
    collector.recordCollection(20 * MEGABYTE);
    for (long megabytes : new long[] {30, 50, 70, 70, 70, 90, 100, 100}) {
      assertThat(collector.pollDue(megabytes * MEGABYTE)).as("at %d MB", megabytes).isFalse();
    }

    int pollCount = 0;
    while (pollCount < 100 && !collector.pollDue(100 * MEGABYTE)) {
      pollCount++;
    }
    assertThat(pollCount).isLessThan(10);
  }

  @Test
  void fastGrowthPostponesACollectionByABoundedSize() {
    collector.recordCollection(100 * MEGABYTE);
    long megabytes = 100;
    while (megabytes < 10_000 && !collector.pollDue(megabytes * MEGABYTE)) {
      megabytes += 40;
    }
    assertThat(megabytes).isLessThanOrEqualTo(340);
  }
}
