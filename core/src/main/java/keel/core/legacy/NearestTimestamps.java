package keel.core.legacy;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Predicts the timestamp of an entry from that of the earlier entry with the nearest id. A
 * composition is ordered by node, so consecutive entries are far apart in time.
 */
final class NearestTimestamps {
  /** The ids that differ only in this many low bits share a slot. */
  private static final int SLOT_SHIFT = 4;

  private static final int PAGE_SHIFT = 10;
  private static final int SLOT_COUNT = 1 << (PAGE_SHIFT - SLOT_SHIFT);

  private final Long2ObjectOpenHashMap<long[]> pages = new Long2ObjectOpenHashMap<>();
  private long latestTimestamp;

  long getLatestTimestamp() {
    return latestTimestamp;
  }

  long predictTimestamp(long id) {
    long[] page = getPage(id);
    int slot = getSlot(id);
    for (int distance = 0; distance < SLOT_COUNT; distance++) {
      long timestamp =
          Math.max(
              page[Math.max(0, slot - distance)], page[Math.min(SLOT_COUNT - 1, slot + distance)]);
      if (timestamp != 0) {
        return timestamp;
      }
    }
    return latestTimestamp;
  }

  void addTimestamp(long id, long timestamp) {
    getPage(id)[getSlot(id)] = timestamp;
    latestTimestamp = timestamp;
  }

  private long[] getPage(long id) {
    return pages.computeIfAbsent(id >>> PAGE_SHIFT, _ -> new long[SLOT_COUNT]);
  }

  private static int getSlot(long id) {
    return (int) (id >>> SLOT_SHIFT) & (SLOT_COUNT - 1);
  }
}
