package keel.replication.transfer;

import keel.replication.wire.Tuning;

/** What a transfer carries. A link has at most one transfer of each kind in each direction. */
public enum TransferKind {
  STATE(50, 4 << 10),
  CHECKPOINT(50, 4 << 10),
  HISTORY(20, 2 << 10),
  BLOB(10, 1 << 10),
  /** A blob that a user waits for. */
  URGENT_BLOB(30, 4 << 10);

  /** Holds the compositions of a heavy shift. */
  private static final int MAX_UNMERGED_BYTES = 20 << 20;

  /**
   * The queueing delay that the transfer aims for, which is also its priority. Where transfers
   * share a bottleneck, also with those of other peers, one with a lower target shrinks to its
   * least window. Control messages and live edits wait for no window, only for that queue.
   */
  final int targetDelayMillis;

  /** Added in each round trip, which gives transfers of one kind equal shares. */
  final int windowIncrementBytes;

  TransferKind(int targetDelayMillis, int windowIncrementBytes) {
    this.windowIncrementBytes = windowIncrementBytes;
    this.targetDelayMillis = targetDelayMillis;
  }

  /** Returns how many received bytes may wait. Waiting compositions are merged in one pass. */
  int getMaxUnconsumedBytes() {
    return this == STATE ? MAX_UNMERGED_BYTES : Tuning.MAX_BUFFER_BYTES;
  }

  /** Returns whether the transfer takes only the capacity that state leaves. */
  boolean isBehindState() {
    return targetDelayMillis < STATE.targetDelayMillis;
  }
}
