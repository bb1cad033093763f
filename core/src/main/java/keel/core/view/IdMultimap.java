package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;

/** Maps an id to a set of ids. Most sets are small, and are stored as arrays. */
final class IdMultimap {
  private static final int MAX_ARRAY_SIZE = 16;

  private final Long2ObjectOpenHashMap<LongSet> sets = new Long2ObjectOpenHashMap<>(0);

  LongSet getValues(long key) {
    return sets.getOrDefault(key, LongSet.of());
  }

  long[] listSortedKeys() {
    return SortedIds.sortDistinct(sets.keySet().toLongArray(), sets.size());
  }

  void addValue(long key, long value) {
    LongSet values = sets.get(key);
    if (values == null || (values instanceof LongArraySet && values.size() == MAX_ARRAY_SIZE)) {
      values = values == null ? new LongArraySet(1) : new LongOpenHashSet(values);
      sets.put(key, values);
    }
    values.add(value);
  }

  void removeValue(long key, long value) {
    LongSet values = sets.get(key);
    if (values != null && values.remove(value) && values.isEmpty()) {
      sets.remove(key);
    }
  }

  /** Returns the removed values. */
  LongSet removeKey(long key) {
    return Objects.requireNonNullElse(sets.remove(key), LongSet.of());
  }
}
