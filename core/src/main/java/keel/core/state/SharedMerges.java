package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest costly text merges of one document and its snapshots, by family. The values are
 * immutable, and their reader validates them. Thread-safe.
 */
public final class SharedMerges {
  private record SizedMerge(Object merge, long size) {}

  private static final int MAX_MERGE_COUNT = 256;

  /** In characters and ids, about 20 MB. The latest merge is kept whatever its size. */
  private static final long MAX_TOTAL_SIZE = 1 << 20;

  private final Long2ObjectLinkedOpenHashMap<SizedMerge> merges =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private long totalSize;

  public synchronized @Nullable Object findMerge(long family) {
    SizedMerge found = merges.getAndMoveToLast(family);
    return found == null ? null : found.merge;
  }

  public synchronized void putMerge(long family, Object merge, long size) {
    SizedMerge previous = merges.putAndMoveToLast(family, new SizedMerge(merge, size));
    totalSize += size - (previous == null ? 0 : previous.size);
    while (merges.size() > MAX_MERGE_COUNT || (totalSize > MAX_TOTAL_SIZE && merges.size() > 1)) {
      totalSize -= merges.removeFirst().size;
    }
  }
}
