package keel.replication;

/**
 * Writes the edits that bulk merges have deferred into their nodes' records, in slices between
 * which local saves are served. It waits for a pause in the merging, since a node that is written
 * too early is written again. Owned by the scheduler's thread.
 */
final class DeferredEditApplier {
  private static final long BULK_PAUSE_MILLIS = 250;

  /** About half a millisecond of work. */
  private static final int SLICE_NODE_COUNT = 80;

  private static final long RETRY_MILLIS = 1000;

  /** A long catch-up has longer gaps, and would rewrite its busiest nodes in each of them. */
  private static final long MAX_DELAY_MILLIS = 2000;

  private final Context context;
  private final Timer timer;
  private long resumeMillis;

  /** The batches merged since the last slice. */
  private long batchCount;

  DeferredEditApplier(Context context) {
    this.context = context;
    this.timer = new Timer(context, this::applySlice);
  }

  /** Call it for each merged batch. */
  void postpone() {
    batchCount++;
    resumeMillis =
        context.getMillis() + Math.min(BULK_PAUSE_MILLIS + 2L * batchCount, MAX_DELAY_MILLIS);
  }

  /** Schedules the next slice if the replica has deferred edits. */
  void scheduleSlice() {
    if (context.replica.hasManual() && context.replica.hasDeferredEdits()) {
      timer.scheduleAt(resumeMillis);
    }
  }

  private void applySlice() {
    if (context.getMillis() >= resumeMillis) {
      try {
        batchCount = 0;
        context.replica.applyDeferredEdits(SLICE_NODE_COUNT);
      } catch (RuntimeException e) {
        context.reportWarning("cannot apply deferred edits, and will retry: " + e.getMessage());
        resumeMillis = context.getMillis() + RETRY_MILLIS;
      }
    }
    scheduleSlice();
  }
}
