package keel.core.edit;

import static keel.core.state.OrderKeys.concatenate;
import static keel.core.state.OrderKeys.createPrefix;

import java.util.Arrays;
import keel.core.state.EntryKind;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the order keys of a split's boundary and of its new sibling. See journal/order-keys.md.
 */
final class SplitKeyFactory {
  /** Digits that put a key directly after its prefix: a split-off sibling, then a boundary. */
  private static final int SIBLING_DIGIT = -(1 << 20);

  private static final int BOUNDARY_DIGIT = -(1 << 13);

  /** Puts a split-off sibling after the other keys with its prefix. */
  private static final int LAST_SIBLING_DIGIT = 1 << 20;

  private final KeyFactory keys;

  SplitKeyFactory(KeyFactory keys) {
    this.keys = keys;
  }

  /**
   * Returns a key after {@code left} and before every result of {@link KeyFactory#createKey} for
   * these neighbours, so that what others insert before {@code right} follows it into the new
   * member.
   */
  int[] createBoundaryKey(int @Nullable [] left, int @Nullable [] right, int counter) {
    int[] prefix = left == null ? new int[0] : left;
    int length = prefix.length;
    if (left != null && right != null && KeyFactory.isClosed(left)) {
      // No device extends left, so a new key has no more of it than the shortest key has.
      length = Math.min(length, OrderKeys.getCommonLength(left, right) + OrderKeys.SEGMENT_LENGTH);
    }
    int digit = length < prefix.length ? Math.incrementExact(prefix[length]) : BOUNDARY_DIGIT;
    int[] key =
        OrderKeys.appendSegment(
            prefix,
            length,
            Math.max(BOUNDARY_DIGIT, digit),
            keys.siteIndex,
            OrderKeys.OFFSET_STEP * counter);
    return keys.isOrdered(key, right)
        ? key
        : keys.createShortestKey(left, right, OrderKeys.OFFSET_STEP * counter);
  }

  /**
   * Returns the key of a split-off sibling, such that concurrent splits of one node sort as their
   * boundaries do.
   *
   * @param kind that of {@code boundary}
   * @param nodeKey the key of the node that is split
   * @param nodeBoundary the boundary that this node was itself split off at, if any
   * @param right the key of the next sibling
   */
  int[] createSiblingKey(
      EntryKind kind,
      int[] nodeKey,
      int @Nullable [] nodeBoundary,
      int[] boundary,
      int @Nullable [] right,
      int counter) {
    int offset = OrderKeys.OFFSET_STEP * counter;
    // The split of a parent copies the key of a child, and so would copy all keys that extend this
    // one into a further list. An odd offset closes the key to extension.
    int[] suffix =
        kind == EntryKind.CHILD_BOUNDARY
            ? OrderKeys.appendSegment(
                boundary, boundary.length, SIBLING_DIGIT, keys.siteIndex, offset + 1)
            : boundary;
    int boundaryEnd = nodeKey.length - (suffix.length - boundary.length);
    // The prefixes ascend and name no site, so a later boundary gives a later key on every peer.
    int[] key = concatenate(findPrefixAfter(nodeKey, nodeBoundary, boundaryEnd), suffix);
    if (right != null && !keys.isOrdered(key, right)) {
      key = concatenate(findSharedPrefix(nodeKey, right), suffix);
      key = keys.isOrdered(key, right) ? key : concatenate(createPrefixBefore(right), suffix);
    }
    return keys.isOrdered(nodeKey, key) ? key : keys.createShortestKey(nodeKey, right, offset);
  }

  /** Returns a new key that extends the first {@code length} ints of {@code key}. */
  int[] createNestedKey(int[] key, int length, int counter) {
    return OrderKeys.appendSegment(key, length, 0, keys.siteIndex, OrderKeys.OFFSET_STEP * counter);
  }

  /**
   * Returns the prefix for siblings directly after {@code nodeKey}. A node that still stands where
   * its split put it has its boundary before {@code boundaryEnd}, and shares its own prefix, so
   * chains stay flat.
   */
  private static int[] findPrefixAfter(
      int[] nodeKey, int @Nullable [] nodeBoundary, int boundaryEnd) {
    int length = nodeBoundary == null ? 0 : boundaryEnd - nodeBoundary.length;
    boolean isUnmoved =
        length > OrderKeys.SEGMENT_LENGTH
            && (endsPrefix(nodeKey, length, SIBLING_DIGIT)
                || endsPrefix(nodeKey, length, LAST_SIBLING_DIGIT))
            && Arrays.equals(Arrays.copyOfRange(nodeKey, length, boundaryEnd), nodeBoundary);
    return isUnmoved ? Arrays.copyOf(nodeKey, length) : createPrefix(nodeKey, SIBLING_DIGIT);
  }

  /**
   * Returns the result of {@link #createPrefixBefore} that {@code right} has, or else a new one.
   */
  private static int[] findSharedPrefix(int[] nodeKey, int[] right) {
    int length = OrderKeys.getCommonLength(nodeKey, right);
    do {
      length += OrderKeys.SEGMENT_LENGTH;
    } while (length < right.length && !endsPrefix(right, length, LAST_SIBLING_DIGIT));
    return length < right.length ? Arrays.copyOf(right, length) : createPrefixBefore(right);
  }

  /** Returns the prefix for siblings directly before {@code right}. */
  private static int[] createPrefixBefore(int[] right) {
    return createPrefix(OrderKeys.addOffset(right, -1), LAST_SIBLING_DIGIT);
  }

  /** Returns whether the first {@code length} ints are a prefix that ends with {@code digit}. */
  private static boolean endsPrefix(int[] key, int length, int digit) {
    int at = length - OrderKeys.SEGMENT_LENGTH;
    return key[at] == digit && key[at + 1] == SiteTable.INITIAL_SITE;
  }
}
