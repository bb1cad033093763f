package keel.replication.stream;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import keel.replication.wire.Tuning;

/** The sites whose counters have grown lately. Their number does not grow with a manual's age. */
final class ActiveSites {
  private static final int MAX_SITE_COUNT = 2048;

  /** The time of the latest growth by site, the oldest first. */
  private final Long2LongLinkedOpenHashMap growthMillis = new Long2LongLinkedOpenHashMap();

  void recordSite(long site, long nowMillis) {
    growthMillis.putAndMoveToLast(site, nowMillis);
    if (growthMillis.size() > MAX_SITE_COUNT) {
      growthMillis.removeFirstLong();
    }
  }

  long[] listSites(long nowMillis) {
    while (!growthMillis.isEmpty()
        && nowMillis - growthMillis.get(growthMillis.firstLongKey()) > Tuning.RETENTION_MILLIS) {
      growthMillis.removeFirstLong();
    }
    return growthMillis.keySet().toLongArray();
  }
}
