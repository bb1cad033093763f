package keel.storage.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keel.core.RecordScan;

/** Merges a few sorted runs, given newest first, and yields the newest record of each key. */
public final class MergingScan extends RecordScan {
  /** The first {@link #runCount} have not ended. Those at {@link #key} have been yielded. */
  private final RecordScan[] runs;

  private int runCount;
  private Predicate<RecordScan> filter = _ -> true;

  public MergingScan(RecordScan newest, List<RecordTable> olderTables) {
    List<RecordScan> scans = new ArrayList<>(List.of(newest));
    olderTables.forEach(table -> scans.add(table.scanRecords()));
    runs = scans.toArray(RecordScan[]::new);
    runCount = runs.length;
  }

  /** Merges the records whose keys are from {@code minKey} to {@code maxKey}, inclusive. */
  public MergingScan(List<RecordTable> tables, long minKey, long maxKey) {
    runs =
        tables.stream().map(table -> table.scanRecords(minKey, maxKey)).toArray(RecordScan[]::new);
    runCount = runs.length;
  }

  /** Skips each key whose newest record fails {@code test}, and returns this scan. */
  public MergingScan filterRecords(Predicate<RecordScan> test) {
    filter = test;
    return this;
  }

  @Override
  public boolean advance() {
    do {
      RecordScan lowest = null;
      for (int index = 0; index < runCount; index++) {
        RecordScan run = runs[index];
        if (run.key == key && !run.advance()) {
          System.arraycopy(runs, index + 1, runs, index, --runCount - index);
          index--;
        } else if (lowest == null || run.key < lowest.key) {
          lowest = run;
        }
      }
      if (lowest == null) {
        return false;
      }
      assignFrom(lowest);
    } while (!filter.test(this));
    return true;
  }
}
