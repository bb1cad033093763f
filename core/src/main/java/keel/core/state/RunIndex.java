package keel.core.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The runs of one {@link TreeText} by site and offset, which is how a removal names them. */
final class RunIndex {
  private final Int2ObjectOpenHashMap<TreeMap<Long, Run>> runsBySite =
      new Int2ObjectOpenHashMap<>();

  void addRun(Run run) {
    TreeMap<Long, Run> runs = runsBySite.get(run.getSiteIndex());
    if (runs == null) {
      runs = new TreeMap<>();
      runsBySite.put(run.getSiteIndex(), runs);
    }
    runs.put((long) run.getOffset(), run);
  }

  void removeRun(Run run) {
    TreeMap<Long, Run> runs = runsBySite.get(run.getSiteIndex());
    if (runs != null && runs.remove((long) run.getOffset()) != null && runs.isEmpty()) {
      runsBySite.remove(run.getSiteIndex());
    }
  }

  /** Returns the run of a site that holds {@code offset}, or else its next one. */
  @Nullable Run findRun(int siteIndex, long offset) {
    TreeMap<Long, Run> runs = runsBySite.get(siteIndex);
    if (runs == null) {
      return null;
    }
    Map.Entry<Long, Run> entry = runs.floorEntry(offset);
    if (entry == null || entry.getValue().getEndOffset() <= offset) {
      entry = runs.higherEntry(offset);
    }
    return entry == null ? null : entry.getValue();
  }

  /** Implements {@link Text#hasRecentId}. */
  boolean hasRecentId(IntPredicate siteFilter, int count, LongPredicate test) {
    for (Int2ObjectMap.Entry<TreeMap<Long, Run>> site : runsBySite.int2ObjectEntrySet()) {
      // The newest runs have the highest offsets, or the lowest if they were typed backwards.
      if (siteFilter.test(site.getIntKey())
          && (hasId(site.getValue().tailMap(0L, true).descendingMap().values(), count, test)
              || hasId(site.getValue().headMap(0L).values(), count, test))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasId(Collection<Run> runs, int maxCount, LongPredicate test) {
    int count = 0;
    for (Run run : runs) {
      if (count++ == maxCount) {
        break;
      }
      if (test.test(run.getNewestId())) {
        return true;
      }
    }
    return false;
  }
}
