package keel.core.codec;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A map from node ids to the slots of a {@link BlockOrder}. A <i>page</i> has the slots of 8
 * consecutive ids, so neighbouring nodes cost one cache miss together. Used by one thread at a
 * time.
 */
final class SlotMap {
  static final int NO_SLOT = -1;

  private static final int PAGE_SHIFT = 3;
  private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

  /** By an id without its low bits, the start of its page in {@link #codes}. */
  private final Long2IntOpenHashMap pageStarts;

  /** Each is 0, or a slot plus 1. The first page stands for all absent ones. */
  private int[] codes;

  SlotMap(int expectedCount) {
    int pageCount = expectedCount / 3;
    pageStarts = new Long2IntOpenHashMap(pageCount);
    codes = new int[(1 + pageCount) * PAGE_LENGTH];
  }

  int findSlot(long id) {
    return codes[pageStarts.get(id >>> PAGE_SHIFT) + ((int) id & (PAGE_LENGTH - 1))] - 1;
  }

  /** Returns the slot of {@code id}, which becomes {@code newSlot} if it has none. */
  int putIfAbsent(long id, int newSlot) {
    int start = pageStarts.get(id >>> PAGE_SHIFT);
    if (start == 0) {
      start = Math.multiplyExact(1 + pageStarts.size(), PAGE_LENGTH);
      pageStarts.put(id >>> PAGE_SHIFT, start);
      if (start == codes.length) {
        codes = Arrays.copyOf(codes, start + (1 + pageStarts.size() / 2) * PAGE_LENGTH);
      }
    }
    int index = start + ((int) id & (PAGE_LENGTH - 1));
    if (codes[index] == 0) {
      codes[index] = newSlot + 1;
    }
    return codes[index] - 1;
  }

  /** Reports all slots in descending order of their ids. */
  void forEachDescending(IntConsumer consumer) {
    long[] pages = pageStarts.keySet().toLongArray();
    LongArrays.unstableSort(pages);
    for (int page = pages.length - 1; page >= 0; page--) {
      int start = pageStarts.get(pages[page]);
      for (int index = start + PAGE_LENGTH - 1; index >= start; index--) {
        if (codes[index] != 0) {
          consumer.accept(codes[index] - 1);
        }
      }
    }
  }
}
