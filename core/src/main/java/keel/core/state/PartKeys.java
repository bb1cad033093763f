package keel.core.state;

import static keel.core.state.OrderKeys.SEGMENT_LENGTH;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The order keys of parts, of child boundaries, and of the children beside them.
 *
 * <p>An <i>anchor</i> extends a key with a digit below all ordinary ones, so it sorts directly
 * after that key. A part's anchor is its boundary between an opening and a closing segment, so the
 * parts of a node follow it in the order of their boundaries. A child boundary's anchor is one
 * segment, which follows those parts. An anchor ends with an even offset. With the odd offset below
 * that, it is the prefix of the keys directly before it. See journal/split-families.md.
 */
public final class PartKeys {
  /**
   * Where a new key goes: after {@code prefix} comes a key between two bounds without anchors. A
   * null bound is the end of the key space.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Gap(int[] prefix, int @Nullable [] lower, int @Nullable [] upper) {}

  private static final int BOUNDARY_DIGIT = -(1 << 30);
  private static final int TEXT_PART_DIGIT = BOUNDARY_DIGIT - 1;
  private static final int CHILD_PART_DIGIT = BOUNDARY_DIGIT - 2;
  private static final int CLOSING_DIGIT = BOUNDARY_DIGIT - 3;
  private static final int[] NO_KEY = {};

  private PartKeys() {}

  /** Returns whether {@code key} ends with a part's anchor. */
  public static boolean isPartKey(int[] key) {
    return key[key.length - SEGMENT_LENGTH] == CLOSING_DIGIT;
  }

  /** Returns the key of the part at {@code boundary} of a node that has the key {@code base}. */
  public static int[] createPartKey(int[] base, EntryKind kind, int[] boundary) {
    int digit = kind == EntryKind.CHILD_BOUNDARY ? CHILD_PART_DIGIT : TEXT_PART_DIGIT;
    return appendDigit(OrderKeys.concatenate(appendDigit(base, digit), boundary), CLOSING_DIGIT);
  }

  /** Returns the {@code base} of {@link #createPartKey}. */
  public static int[] getBase(int[] partKey) {
    return Arrays.copyOf(partKey, findLastElement(partKey));
  }

  /** Returns the {@code boundary} of {@link #createPartKey}. */
  public static int[] getBoundary(int[] partKey) {
    int start = findLastElement(partKey) + SEGMENT_LENGTH;
    int end = partKey.length - SEGMENT_LENGTH;
    if (start >= end) {
      throw new MalformedDataException("the key of a part names no boundary");
    }
    return Arrays.copyOfRange(partKey, start, end);
  }

  /**
   * Returns the key that {@code placement} of {@code previous} gives the next part. The parts of a
   * family share one base, so a chain of splits does not lengthen their keys.
   */
  public static int[] derivePartKey(
      Node previous, Entry.Placement placement, EntryKind kind, int[] boundary) {
    boolean isDerived =
        previous.isPart()
            && previous.getSplitKind() == kind
            && (placement.kind() == EntryKind.INITIAL || previous.findEntry(placement.id()) < 0);
    return createPartKey(isDerived ? getBase(placement.key()) : placement.key(), kind, boundary);
  }

  /** Returns the keys of the parts before which {@code key} is anchored. */
  public static List<int[]> listAnchors(int[] key) {
    List<int[]> partKeys = new ArrayList<>(0);
    for (int at = 0; at < key.length; at = findElementEnd(key, at)) {
      int end = findElementEnd(key, at);
      if (isOpening(key[at]) && (key[end - 1] & 1) != 0) {
        partKeys.add(OrderKeys.addOffset(Arrays.copyOf(key, end), 1));
      }
    }
    return partKeys;
  }

  /**
   * Returns the gap between two neighbours, which may be null. Its keys follow every part that a
   * concurrent split can derive from {@code left}.
   */
  public static Gap findGap(int @Nullable [] left, int @Nullable [] right) {
    int[] lower = left == null ? NO_KEY : left;
    int[] upper = right == null ? NO_KEY : right;
    int[] prefix = NO_KEY;
    int at = findFirstDifference(lower, upper, 0);
    while (at < upper.length && isAnchor(upper[at])) {
      prefix = createPrefix(upper, at);
      lower = startsWith(lower, prefix) ? lower : prefix;
      upper = startsWith(upper, prefix) ? upper : prefix;
      at = findFirstDifference(lower, upper, prefix.length);
    }
    int start = at;
    while (start > prefix.length && !isAnchor(lower[start - SEGMENT_LENGTH])) {
      start -= SEGMENT_LENGTH;
    }
    return new Gap(
        Arrays.copyOf(lower, start), copyOrdinary(lower, start), copyOrdinary(upper, start));
  }

  /**
   * Returns a child boundary that follows the parts of {@code left} and precedes the keys of the
   * {@linkplain #findGap gap}, so that what others insert before {@code right} stays with it.
   */
  public static int[] createBoundaryKey(
      int @Nullable [] left, int[] right, long id, SiteTable sites) {
    Gap gap = findGap(left, right);
    int[] base =
        gap.lower() == null ? gap.prefix() : OrderKeys.concatenate(gap.prefix(), gap.lower());
    int offset = OrderKeys.OFFSET_STEP * PackedIds.getCounter(id);
    while (true) {
      int[] key =
          OrderKeys.appendSegment(
              base, base.length, BOUNDARY_DIGIT, PackedIds.getSiteIndex(id), offset);
      if (left == null || OrderKeys.compare(left, key, sites) < 0) {
        return key;
      }
      // The next segment of left is another boundary, or the prefix before it.
      base = Arrays.copyOf(left, key.length);
      base[base.length - 1] += base[base.length - 1] & 1;
    }
  }

  private static boolean isAnchor(int digit) {
    return digit <= BOUNDARY_DIGIT;
  }

  private static boolean isOpening(int digit) {
    return digit == CHILD_PART_DIGIT || digit == TEXT_PART_DIGIT;
  }

  private static int[] appendDigit(int[] key, int digit) {
    return OrderKeys.appendSegment(
        key, key.length, digit, SiteTable.INITIAL_SITE, OrderKeys.OFFSET_STEP);
  }

  /** Returns the prefix of the keys directly before the anchor at the index {@code at}. */
  private static int[] createPrefix(int[] key, int at) {
    int[] prefix = Arrays.copyOf(key, findElementEnd(key, at));
    prefix[prefix.length - 1] = (prefix[prefix.length - 1] - 1) | 1;
    return prefix;
  }

  /** An element is a part's anchor, which can contain others, or any other segment. */
  private static int findElementEnd(int[] key, int start) {
    int at = start;
    int depth = 0;
    do {
      depth += isOpening(key[at]) ? 1 : key[at] == CLOSING_DIGIT ? -1 : 0;
      at += SEGMENT_LENGTH;
    } while (depth > 0 && at < key.length);
    return at;
  }

  private static int findLastElement(int[] key) {
    int start = 0;
    for (int at = 0; at < key.length; at = findElementEnd(key, at)) {
      start = at;
    }
    return start;
  }

  /** Returns the end of the elements that both keys have, given that they share {@code start}. */
  private static int findFirstDifference(int[] first, int[] second, int start) {
    int common = OrderKeys.getCommonLength(first, second);
    int at = start;
    while (at < common && findElementEnd(first, at) <= common) {
      at = findElementEnd(first, at);
    }
    return at;
  }

  private static boolean startsWith(int[] key, int[] prefix) {
    return OrderKeys.getCommonLength(key, prefix) == prefix.length;
  }

  /** Returns the segments from {@code start} to the next anchor, or null if there are none. */
  private static int @Nullable [] copyOrdinary(int[] key, int start) {
    int end = start;
    while (end < key.length && !isAnchor(key[end])) {
      end += SEGMENT_LENGTH;
    }
    return end == start ? null : Arrays.copyOfRange(key, start, end);
  }
}
