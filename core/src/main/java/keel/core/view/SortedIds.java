package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.ByteWriter;

/** Sets of packed ids, or of the changes of a {@link ChangeLog}, as ascending arrays. */
public final class SortedIds {
  private SortedIds() {}

  /**
   * Returns the distinct values among the first {@code count} of {@code ids}, which it reorders.
   */
  static long[] sortDistinct(long[] ids, int count) {
    LongArrays.radixSort(ids, 0, count);
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      if (distinctCount == 0 || ids[index] != ids[distinctCount - 1]) {
        ids[distinctCount++] = ids[index];
      }
    }
    return Arrays.copyOf(ids, distinctCount);
  }

  /** The arguments may be in any order, and are not modified. */
  static long[] computeUnion(long[] first, long[] second) {
    long[] ids = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, ids, first.length, second.length);
    return sortDistinct(ids, ids.length);
  }

  /** Writes the count, and the distance of each id from the previous one. */
  public static void writeIds(ByteWriter output, long[] ids) {
    output.writeVarint(ids.length);
    for (int index = 0; index < ids.length; index++) {
      output.writeSignedVarint(ids[index] - (index == 0 ? 0 : ids[index - 1]));
    }
  }

  public static long[] readIds(ByteReader input) {
    long[] ids = new long[input.readCount()];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = input.readSignedVarint() + (index == 0 ? 0 : ids[index - 1]);
    }
    return ids;
  }
}
