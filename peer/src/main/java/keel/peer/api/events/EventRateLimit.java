package keel.peer.api.events;

import java.util.List;
import java.util.function.LongSupplier;
import keel.core.TreeChange;

/**
 * A token bucket that bounds the share of the event loop that costly events take. Only text merges
 * are timed, so a slow computer alone never suspends the events of plain edits.
 */
final class EventRateLimit {
  /** Events take at most one in this many nanoseconds. */
  private static final int SHARE_DIVISOR = 5;

  private static final long CAPACITY_NANOS = 400_000_000;
  private static final int NANOS_PER_CHANGE = 5000;
  private static final int NANOS_PER_MARK = 1000;

  /** Bounds what the first merge, which loads classes, or one pause of the process counts. */
  private static final long MAX_MERGE_NANOS = 100_000_000;

  private final LongSupplier nanoClock;
  private long spentNanos;
  private long refillNanos;
  private boolean isMerging;

  EventRateLimit(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    refillNanos = nanoClock.getAsLong();
  }

  /** The merge ends with the next {@link #addEvent}. */
  void startMerge() {
    var _ = refill();
    isMerging = true;
  }

  void addEvent(List<TreeChange> changes) {
    long elapsedNanos = refill();
    spentNanos += isMerging ? Math.min(elapsedNanos, MAX_MERGE_NANOS) : 0;
    isMerging = false;
    for (TreeChange change : changes) {
      spentNanos += NANOS_PER_CHANGE;
      if (change instanceof TreeChange.SetMarks set) {
        spentNanos += (long) NANOS_PER_MARK * set.marks().size();
      }
    }
  }

  boolean isExceeded() {
    if (spentNanos > CAPACITY_NANOS) {
      var _ = refill();
    }
    return spentNanos > CAPACITY_NANOS;
  }

  /** Returns the time since the previous call. */
  private long refill() {
    long elapsedNanos = nanoClock.getAsLong() - refillNanos;
    refillNanos += elapsedNanos;
    spentNanos = Math.max(0, spentNanos - elapsedNanos / SHARE_DIVISOR);
    return elapsedNanos;
  }
}
