package keel.cli;

/** Decides when {@link OldGenerationCollector} requests a full collection. Used by one thread. */
final class CollectionSchedule {
  private static final long HEADROOM_BYTES = 16L << 20;

  /** More promotion between two polls than live load causes indicates a merge. */
  private static final long MERGE_GROWTH_BYTES = 3L << 20;

  private static final long MERGE_HEADROOM_BYTES = 192L << 20;

  /** A merge may wait for the network, so it counts as running for this many more polls. */
  private static final int MERGE_POLL_COUNT = 2;

  /** The records that a merge has changed stay live until the next checkpoint. */
  private static final int REPEAT_POLL_COUNT = 8;

  private static final int MAX_REPEAT_COUNT = 3;

  private long liveBytes;

  /** The live size of the latest collection that was not repeated. */
  private long settledBytes;

  private long previousUsedBytes;
  private long pollIndex;
  private long mergeEndIndex;
  private long repeatIndex = Long.MAX_VALUE;
  private int repeatCount;

  /** Returns whether to collect an old generation that holds {@code usedBytes}. */
  boolean pollDue(long usedBytes) {
    pollIndex++;
    if (usedBytes - previousUsedBytes > MERGE_GROWTH_BYTES) {
      mergeEndIndex = pollIndex + MERGE_POLL_COUNT;
    }
    previousUsedBytes = usedBytes;
    // The factor keeps the total cost of collections linear while the live data grows.
    long limitBytes = 2 * liveBytes + HEADROOM_BYTES;
    // A pause during a merge would add to the time of a heal, so it waits, up to a point.
    return pollIndex < mergeEndIndex
        ? usedBytes > limitBytes + MERGE_HEADROOM_BYTES
        : usedBytes > limitBytes || pollIndex >= repeatIndex;
  }

  /** A result well above the settled size is probably temporary, so another collection follows. */
  void recordCollection(long survivingBytes) {
    liveBytes = survivingBytes;
    previousUsedBytes = survivingBytes;
    if (settledBytes == 0 && survivingBytes < HEADROOM_BYTES) {
      settledBytes = survivingBytes;
    }
    if (survivingBytes > settledBytes + HEADROOM_BYTES / 2 && repeatCount++ < MAX_REPEAT_COUNT) {
      repeatIndex = pollIndex + REPEAT_POLL_COUNT;
    } else {
      settledBytes = survivingBytes;
      repeatIndex = Long.MAX_VALUE;
      repeatCount = 0;
    }
  }
}
