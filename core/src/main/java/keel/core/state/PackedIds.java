package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Packs an id into a long: the site's index in a {@link SiteTable}, then the counter. A packed id
 * is meaningful only with that table.
 */
public final class PackedIds {
  public static final long NONE = 0;

  private PackedIds() {}

  public static long pack(int siteIndex, int counter) {
    return (long) siteIndex << Integer.SIZE | counter;
  }

  public static int getSiteIndex(long id) {
    return (int) (id >>> Integer.SIZE);
  }

  public static int getCounter(long id) {
    return (int) id;
  }

  /** Returns whether the ascending {@code context} has {@code id} or a later id of its site. */
  public static boolean isCovered(long id, long[] context) {
    int index = Arrays.binarySearch(context, id);
    return index >= 0
        || (~index < context.length && getSiteIndex(context[~index]) == getSiteIndex(id));
  }

  /**
   * As {@link #isCovered}, for ascending {@code bounds} that may repeat a site. From the last one
   * of a site down, each is alternately the inclusive end of a range and of a gap.
   */
  public static boolean isInRange(long id, long[] bounds) {
    int found = Arrays.binarySearch(bounds, id);
    int start = found >= 0 ? found : ~found;
    int end = start;
    while (end < bounds.length && getSiteIndex(bounds[end]) == getSiteIndex(id)) {
      end++;
    }
    return (end - start) % 2 == 1;
  }

  /** Returns the highest of {@code ids} for each site, in ascending order. */
  public static long[] createContext(LongList ids) {
    long[] sorted = ids.longStream().sorted().toArray();
    return IntStream.range(0, sorted.length)
        .filter(
            index ->
                index + 1 == sorted.length
                    || getSiteIndex(sorted[index]) != getSiteIndex(sorted[index + 1]))
        .mapToLong(index -> sorted[index])
        .toArray();
  }
}
