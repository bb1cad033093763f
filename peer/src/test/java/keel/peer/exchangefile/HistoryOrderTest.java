package keel.peer.exchangefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import keel.core.EditRange;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import org.junit.jupiter.api.Test;

/** Each edit has seen all with a lower index, so a gap must be filled in the order of indexes. */
class HistoryOrderTest {
  private static final int EDIT_COUNT = 24;
  private static final int DIFFERENCE_SIZE = 4;

  private long[] sites;

  @Test
  void recordIsStoredExactlyIfItsGapHasNoEarlierEdit() {
    int skippedCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      sites = random.longs(EDIT_COUNT, 1, 5).toArray();
      int fileStart = DIFFERENCE_SIZE * random.nextInt(3);
      int gapStart = random.nextInt(EDIT_COUNT);
      HistoryOrder order = new HistoryOrder(computeVersion(fileStart));
      for (int start = fileStart; start < EDIT_COUNT; start += DIFFERENCE_SIZE) {
        order.addDifference(computeRange(start, start + DIFFERENCE_SIZE).to());
      }
      for (int start = fileStart; start < EDIT_COUNT; start += DIFFERENCE_SIZE) {
        if (random.nextInt(3) == 0) {
          continue; // This difference is no composition, and has no history records.
        }
        for (int index = start; index < start + DIFFERENCE_SIZE; index += 2) {
          boolean isAdmitted =
              order.admitRecord(
                  computeRange(index, index + 2), List.of(computeRange(gapStart, EDIT_COUNT)));

          assertThat(isAdmitted).as("seed %d, index %d", seed, index).isEqualTo(gapStart >= index);
          if (isAdmitted) {
            gapStart = Math.max(gapStart, index + 2);
          } else {
            skippedCount++;
          }
        }
      }
    }
    assertThat(skippedCount).isPositive();
  }

  @Test
  void reportedGapIsFilledExactlyIfItIncludesTheImportersGap() {
    int fileStart = EDIT_COUNT - DIFFERENCE_SIZE;
    int[] outcomeCounts = new int[2];
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      sites = random.longs(EDIT_COUNT, 1, 9).toArray();
      int reportedStart = random.nextInt(4);
      int reportedEnd = random.nextInt(8, fileStart);
      int gapStart = random.nextInt(4);
      int gapEnd = random.nextBoolean() ? reportedEnd : random.nextInt(8, fileStart);
      boolean isIncluded = gapStart >= reportedStart && gapEnd <= reportedEnd;
      EditRange composed = computeRange(fileStart, EDIT_COUNT);
      HistoryOrder order = new HistoryOrder(computeVersion(fileStart));
      order.addDifference(composed.to());

      order.beginReportedGap(computeRange(reportedStart, reportedEnd));
      for (int index = Math.max(gapStart, reportedStart);
          index < Math.min(gapEnd, reportedEnd);
          index++) {
        List<EditRange> gaps = List.of(computeRange(gapStart, gapEnd), composed);
        assertThat(order.admitRecord(computeRange(index, index + 1), gaps))
            .as("seed %d, index %d", seed, index)
            .isEqualTo(isIncluded);
        gapStart += isIncluded ? 1 : 0;
      }

      assertThat(order.admitRecord(composed, List.of(composed))).as("seed %d", seed).isTrue();
      outcomeCounts[isIncluded ? 1 : 0]++;
    }
    assertThat(outcomeCounts).doesNotContain(0);
  }

  private EditRange computeRange(int start, int end) {
    return EditRanges.subtract(computeVersion(end), computeVersion(start));
  }

  private Counters computeVersion(int editCount) {
    Counters version = new Counters();
    for (int index = 0; index < editCount; index++) {
      version.setCounter(sites[index], version.getCounter(sites[index]) + 1);
    }
    return version;
  }
}
