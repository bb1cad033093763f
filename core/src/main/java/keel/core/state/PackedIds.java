package keel.core.state;

import java.util.Arrays;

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
}
