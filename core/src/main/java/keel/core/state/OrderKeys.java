package keel.core.state;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys that order siblings and characters. A key is an immutable int array of segments (digit,
 * site index, offset). Keys compare segment by segment, and a prefix comes first.
 *
 * <p>Segments compare by digit, device id, start timestamp of the site (negated if the offset is
 * negative), site and offset. All segments of one device with one digit are therefore adjacent,
 * later ones further out, so a device can extend a run in either direction, also after a restart,
 * without passing another device's key.
 *
 * <p>The last offset of a key is twice the counter that its site spent on it, or the negation of
 * that, so no key is used twice. An odd offset names the position directly before the next even
 * one. {@link PartKeys} describes the keys that splits add.
 */
public final class OrderKeys {
  public static final int SEGMENT_LENGTH = 3;

  static final int OFFSET_STEP_BITS = 1;

  /** The offset between two consecutive characters of a run. */
  public static final int OFFSET_STEP = 1 << OFFSET_STEP_BITS;

  /** The common prefix of longer keys is found with vector instructions. */
  private static final int MAX_SCANNED_LENGTH = 8 * SEGMENT_LENGTH;

  private static final int[][] INITIAL_KEYS = new int[256][];

  static {
    for (int index = 0; index < INITIAL_KEYS.length; index++) {
      INITIAL_KEYS[index] = createInitialKey(index);
    }
  }

  private OrderKeys() {}

  /** Returns the key of the child or character that a node is created with at {@code index}. */
  public static int[] getInitialKey(int index) {
    return index < INITIAL_KEYS.length ? INITIAL_KEYS[index] : createInitialKey(index);
  }

  /** Returns the inverse of {@link #getInitialKey}, or -1 for any other key. */
  public static int getInitialIndex(int[] key) {
    boolean isInitial =
        key.length == SEGMENT_LENGTH
            && key[0] == 0
            && key[1] == SiteTable.INITIAL_SITE
            && key[2] > 0
            && key[2] % OFFSET_STEP == 0;
    return isInitial ? key[2] / OFFSET_STEP - 1 : -1;
  }

  /** Returns {@code key} with the id of each site, so that it is independent of {@code sites}. */
  public static List<Long> unpackKey(int[] key, SiteTable sites) {
    return IntStream.range(0, key.length)
        .mapToObj(at -> isSiteElement(at, key[at]) ? sites.getSite(key[at]) : (long) key[at])
        .toList();
  }

  /** The inverse of {@link #unpackKey}; {@code sites} must know each site of {@code key}. */
  public static int[] packKey(List<Long> key, SiteTable sites) {
    return IntStream.range(0, key.size())
        .map(
            at ->
                isSiteElement(at, key.get(at))
                    ? sites.findIndex(key.get(at))
                    : Math.toIntExact(key.get(at)))
        .toArray();
  }

  private static boolean isSiteElement(int index, long value) {
    return index % SEGMENT_LENGTH == 1 && value != SiteTable.INITIAL_SITE;
  }

  public static int compare(int[] first, int[] second, SiteTable sites) {
    int length = Math.min(first.length, second.length);
    int start = length > MAX_SCANNED_LENGTH ? getCommonLength(first, second) : 0;
    for (int at = start; at < length; at += SEGMENT_LENGTH) {
      if (first[at] != second[at]) {
        return Integer.compare(first[at], second[at]);
      }
      if (first[at + 1] != second[at + 1]) {
        return compareSites(first[at + 1], first[at + 2], second[at + 1], second[at + 2], sites);
      }
      if (first[at + 2] != second[at + 2]) {
        return Integer.compare(first[at + 2], second[at + 2]);
      }
    }
    return first.length - second.length;
  }

  public static int getSiteIndex(int[] key) {
    return key[key.length - 2];
  }

  public static int getOffset(int[] key) {
    return key[key.length - 1];
  }

  /** Returns {@code key} with {@code delta} added to its last offset. */
  public static int[] addOffset(int[] key, int delta) {
    if (delta == 0) {
      return key;
    }
    int[] result = Arrays.copyOf(key, key.length); // C1 compiles clone() as a native call.
    result[key.length - 1] += delta;
    return result;
  }

  /** Returns the first {@code prefixLength} ints of {@code prefix}, followed by one segment. */
  public static int[] appendSegment(
      int[] prefix, int prefixLength, int digit, int siteIndex, int offset) {
    int[] key = Arrays.copyOf(prefix, prefixLength + SEGMENT_LENGTH);
    key[prefixLength] = digit;
    key[prefixLength + 1] = siteIndex;
    key[prefixLength + 2] = offset;
    return key;
  }

  /** Returns a bound between {@code key} and every greater key of a child or character. */
  public static int[] getBoundAfter(int[] key) {
    return appendSegment(key, key.length, Integer.MIN_VALUE, SiteTable.INITIAL_SITE, 1);
  }

  /** Returns whether {@code key} is a result of {@link #getBoundAfter}. */
  public static boolean isBoundAfter(int[] key) {
    return key.length > SEGMENT_LENGTH && key[key.length - SEGMENT_LENGTH] == Integer.MIN_VALUE;
  }

  /** Returns a bound between {@code key} and every smaller key of a child or character. */
  public static int[] getBoundBefore(int[] key) {
    return appendSegment(
        addOffset(key, -1), key.length, Integer.MAX_VALUE, SiteTable.INITIAL_SITE, 1);
  }

  public static int[] concatenate(int[] prefix, int[] suffix) {
    int[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
    return key;
  }

  /** Returns whether {@code other} starts with all ints of {@code key} before its last offset. */
  public static boolean sharesRunPrefix(int[] key, int[] other) {
    if (other.length < key.length) {
      return false;
    }
    // Keys mostly differ near their end.
    for (int at = key.length - 2; at >= 0; at--) {
      if (key[at] != other[at]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of ints in the whole segments that both keys start with. */
  public static int getCommonLength(int[] first, int[] second) {
    int mismatch = Arrays.mismatch(first, second);
    int at = mismatch < 0 ? first.length : mismatch;
    return at - at % SEGMENT_LENGTH;
  }

  private static int compareSites(
      int first, int firstOffset, int second, int secondOffset, SiteTable sites) {
    int order = Integer.compare(sites.getDeviceId(first), sites.getDeviceId(second));
    if (order == 0) {
      order =
          Long.compare(
              Integer.signum(firstOffset) * sites.getStartTimestamp(first),
              Integer.signum(secondOffset) * sites.getStartTimestamp(second));
    }
    return order != 0 ? order : Long.compare(sites.getSite(first), sites.getSite(second));
  }

  private static int[] createInitialKey(int index) {
    return new int[] {0, SiteTable.INITIAL_SITE, OFFSET_STEP * (index + 1)};
  }
}
