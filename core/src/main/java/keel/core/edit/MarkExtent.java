package keel.core.edit;

import java.util.Arrays;
import java.util.function.Predicate;
import keel.core.state.Entry;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the first and last character that a mark shows at some time. The mark's own keys may
 * be those of removed characters, which have no defined order relative to the copies of a join.
 */
@SuppressWarnings("ArrayRecordComponent") // Compared by hasSameKeys.
record MarkExtent(int[] first, int[] last) {
  static MarkExtent ofKeys(Entry.Markup markup) {
    return new MarkExtent(markup.first(), markup.last());
  }

  /**
   * Returns the indexes {@code start} to {@code end} (exclusive) of {@code text} without the hidden
   * characters at both ends, or null if no character remains.
   */
  static @Nullable MarkExtent ofRange(Text text, int start, int end, Predicate<int[]> isHidden) {
    while (start < end && isHidden.test(text.getKey(start))) {
      start++;
    }
    while (start < end && isHidden.test(text.getKey(end - 1))) {
      end--;
    }
    return start < end ? new MarkExtent(text.getKey(start), text.getKey(end - 1)) : null;
  }

  boolean hasSameKeys(@Nullable MarkExtent other) {
    return other != null && Arrays.equals(first, other.first) && Arrays.equals(last, other.last);
  }
}
