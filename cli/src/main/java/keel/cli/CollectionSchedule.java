package keel.cli;

import java.util.Arrays;

/**
 * Decides when {@link OldGenerationCollector} requests a full collection. Used by one thread.
 *
 * <p>The old generation may exceed its <i>baseline</i>, the smallest live size of the latest
 * collections, by a fixed headroom. The latest live size alone would be a poor baseline: after a
 * merge or a join it includes data that is freed seconds later.
 */
final class CollectionSchedule {
  static final long HEADROOM_BYTES = 20L << 20;

  /** More promotion between two polls than live load causes indicates a merge or an export. */
  static final long BULK_GROWTH_BYTES = 3L << 20;

  static final long BULK_HEADROOM_BYTES = 192L << 20;

  /** Bulk work may wait for the network, so it counts as running for this many polls. */
  private static final int BULK_POLL_COUNT = 2;

  /** The polls for which a collection waits for bulk work. It covers the time to report a heal. */
  static final int MAX_POSTPONEMENT_COUNT = 3;

  /** The same during a catch-up. It covers the longest heal that is promised. */
  static final int MAX_CATCH_UP_POSTPONEMENT_COUNT = 20;

  /** The interval between collections while the live data itself takes half of the headroom. */
  static final int MIN_INTERVAL_POLL_COUNT = 6;

  static final int BASELINE_COLLECTION_COUNT = 5;

  /**
   * The live size of a peer with a new manual, which stands for the collections before the first.
   */
  static final long INITIAL_LIVE_BYTES = 8L << 20;

  private final long[] liveSizes = new long[BASELINE_COLLECTION_COUNT];
  private long previousUsedBytes;
  private int pollsSinceCollection = MIN_INTERVAL_POLL_COUNT;
  private int remainingBulkPollCount;
  private int postponementCount;

  /** Whether the bulk work has outlasted a collection, as a fetch of old edits does for minutes. */
  private boolean isBulkSustained;

  CollectionSchedule() {
    Arrays.fill(liveSizes, INITIAL_LIVE_BYTES);
  }

  /** Returns whether to collect an old generation that holds {@code usedBytes}. */
  boolean pollDue(long usedBytes, boolean isCatchingUp) {
    remainingBulkPollCount =
        usedBytes - previousUsedBytes > BULK_GROWTH_BYTES
            ? BULK_POLL_COUNT
            : Math.max(0, remainingBulkPollCount - 1);
    isBulkSustained &= remainingBulkPollCount > 0 && !isCatchingUp;
    previousUsedBytes = usedBytes;
    pollsSinceCollection = Math.min(pollsSinceCollection + 1, MIN_INTERVAL_POLL_COUNT);
    // The factor keeps the total cost of collections linear while the live data grows.
    if (usedBytes > 2 * liveSizes[0] + HEADROOM_BYTES + BULK_HEADROOM_BYTES) {
      return true;
    }
    long baselineBytes = Arrays.stream(liveSizes).min().orElseThrow();
    long headroomBytes = Math.max(HEADROOM_BYTES, baselineBytes / 2);
    if (usedBytes <= baselineBytes + headroomBytes
        || (liveSizes[0] > baselineBytes + headroomBytes / 2
            && pollsSinceCollection < MIN_INTERVAL_POLL_COUNT)) {
      return false;
    }
    // A pause during bulk work would add to its time, and find much of its data still live.
    return (remainingBulkPollCount == 0 && !isCatchingUp)
        || isBulkSustained
        || ++postponementCount
            > (isCatchingUp ? MAX_CATCH_UP_POSTPONEMENT_COUNT : MAX_POSTPONEMENT_COUNT);
  }

  void recordCollection(long liveBytes) {
    System.arraycopy(liveSizes, 0, liveSizes, 1, liveSizes.length - 1);
    liveSizes[0] = liveBytes;
    previousUsedBytes = liveBytes;
    pollsSinceCollection = 0;
    postponementCount = 0;
    isBulkSustained = remainingBulkPollCount > 0;
  }
}
