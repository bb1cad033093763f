package keel.core.edit.context;

import java.util.Arrays;
import java.util.function.LongPredicate;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the order key of a new child or run of characters.
 *
 * <p>Next to a recent key of its own device in a list, a site stays in that key's block, which no
 * concurrent key can enter. So one author's consecutive inserts stay together, in either direction
 * and across restarts. Anywhere else it takes the shortest key. See journal/order-keys.md.
 */
public final class KeyFactory {
  /** The keys of the list that receives the new key. */
  public interface KeyList {
    /** Returns whether {@code test} holds for the id in the last segment of some key. */
    boolean hasId(LongPredicate test);
  }

  /** Leaves room for five bisections, and keeps most digits in one byte. */
  private static final int DIGIT_GAP = 32;

  /** Beside this many of a device's newest keys, a key may be {@link #MAX_EXTRA_LENGTH} longer. */
  static final int RECENT_KEY_COUNT = 16;

  private static final int MAX_EXTRA_LENGTH = 3 * OrderKeys.SEGMENT_LENGTH;

  /** Bounds the key of a new child that is nested under a neighbour of an earlier site. */
  private static final int MAX_RESTART_KEY_LENGTH = 8 * OrderKeys.SEGMENT_LENGTH;

  /** Each change of author among those who append to a text takes one such step. */
  private static final int END_KEY_STEP_COUNT = 16;

  /**
   * Each key holds all its segments, so nested insertions need memory quadratic in their number. A
   * paragraph that was rewritten 350 times has a sixth of this depth.
   */
  private static final int MAX_DEPTH = 1500;

  /** To stay below {@link #MAX_DEPTH}, a longer text boundary opens its block in fewer segments. */
  private static final int DEEP_KEY_LENGTH = MAX_DEPTH / 3 * OrderKeys.SEGMENT_LENGTH;

  /** Opens the block of the paragraphs that one device adds by splits at the end of a text. */
  private static final int PARAGRAPH_BLOCK_DIGIT = (1 << 20) + 1;

  private static final int TEXT_BOUNDARY_DIGIT = -(1 << 13);
  private static final int[] NO_KEY = {};

  private final SiteTable sites;
  final int siteIndex;

  public KeyFactory(SiteTable sites, int siteIndex) {
    this.sites = sites;
    this.siteIndex = siteIndex;
  }

  /**
   * Returns the first of {@code count} consecutive keys between the neighbours, which spend the
   * counters from {@code counter} on. A null neighbour is the end of the key space.
   */
  public int[] createKey(
      int @Nullable [] left, int @Nullable [] right, int counter, int count, KeyList list) {
    return checkDepth(chooseKey(left, right, counter, count, list, 0));
  }

  /** As {@link #createKey}, for a new child, which stays in a block of any age and depth. */
  int[] createInsertKey(int @Nullable [] left, int @Nullable [] right, int counter, KeyList list) {
    return checkDepth(chooseKey(left, right, counter, 1, list, Integer.MAX_VALUE));
  }

  private static int[] checkDepth(int[] key) {
    int depth = key.length / OrderKeys.SEGMENT_LENGTH;
    if (depth > MAX_DEPTH) {
      throw Arguments.createBadRequest(
          "the position is inside "
              + depth
              + " nested insertions; insert at another position, or replace the content around it");
    }
    return key;
  }

  /** A key of up to {@code allowedLength} ints always stays in the block of its own neighbour. */
  private int[] chooseKey(
      int @Nullable [] left,
      int @Nullable [] right,
      int counter,
      int count,
      KeyList list,
      int allowedLength) {
    int forward = OrderKeys.OFFSET_STEP * counter;
    int[] shortest = createShortestKey(left, limitToParagraphBlock(left, right), forward);
    if (right != null
        && isOwn(getId(right))
        && (left == null || !isNewerOwn(getId(left), getId(right)))
        && (right.length <= DEEP_KEY_LENGTH || findOpenedBlock(left, right) == null)) {
      int backward = -OrderKeys.OFFSET_STEP * (counter + count - 1);
      int[] key = extendRun(right, backward);
      // Between a site's backward and forward keys lie those of a concurrent copy of its device.
      boolean extendsRun =
          OrderKeys.getOffset(right) < 0
              && canExtend(right, allowedLength)
              && isOrdered(left, key)
              && isOrdered(key, right);
      if (!extendsRun) {
        key =
            OrderKeys.appendSegment(
                OrderKeys.addOffset(right, -1), right.length, 0, siteIndex, backward);
      }
      boolean isValid = extendsRun || isOrdered(left, OrderKeys.addOffset(right, -1));
      return isValid
              && (key.length <= allowedLength
                  || staysInBlock(right, key.length - shortest.length, list))
          ? key
          : shortest;
    }
    if (left != null && isOwn(getId(left))) {
      int[] key = extendRun(left, forward);
      boolean extendsRun =
          OrderKeys.getOffset(left) > 0
              && canExtend(left, allowedLength)
              && isOrdered(left, key)
              && isOrdered(key, right);
      if (!extendsRun) {
        key = OrderKeys.appendSegment(left, left.length, 0, siteIndex, forward);
      }
      boolean isValid =
          extendsRun || right == null || OrderKeys.getCommonLength(left, right) < left.length;
      return isValid
              && (key.length <= allowedLength
                  || staysInBlock(left, key.length - shortest.length, list))
          ? key
          : shortest;
    }
    return shortest;
  }

  /** The keys of a concurrent copy of this device can lie between those of two of its sites. */
  private boolean canExtend(int[] neighbour, int allowedLength) {
    return OrderKeys.getSiteIndex(neighbour) == siteIndex
        || neighbour.length >= Math.min(allowedLength, MAX_RESTART_KEY_LENGTH);
  }

  /** Returns the id that the last segment of {@code key} spent. */
  public static long getId(int[] key) {
    return PackedIds.pack(
        OrderKeys.getSiteIndex(key), Math.abs(OrderKeys.getOffset(key)) / OrderKeys.OFFSET_STEP);
  }

  /**
   * Returns a key after {@code left} and before another device's result of {@link #createKey} for
   * these neighbours, so that what others type before {@code right} follows it into the new part.
   * It extends an own run if it can, so typing one paragraph after another lengthens no key.
   */
  public int[] createTextBoundaryKey(int @Nullable [] left, int @Nullable [] right, int counter) {
    int offset = OrderKeys.OFFSET_STEP * counter;
    int[] shortest = createShortestKey(left, right, offset);
    if (left != null && isOwn(getId(left))) {
      int[] extension = extendRun(left, offset);
      if (isOrdered(left, extension) && isOrdered(extension, shortest)) {
        return extension;
      }
    }
    int[] prefix = left == null ? NO_KEY : left;
    int[] key =
        OrderKeys.appendSegment(prefix, prefix.length, TEXT_BOUNDARY_DIGIT, siteIndex, offset);
    return isOrdered(key, right) ? key : shortest;
  }

  /**
   * As {@link #createTextBoundaryKey}, but what others append to {@code left} precedes the key. The
   * key is in a paragraph block of this device, so its consecutive paragraphs stay together.
   */
  public int[] createTextEndKey(int @Nullable [] left, int @Nullable [] right, int counter) {
    int offset = OrderKeys.OFFSET_STEP * counter;
    int[] blockEnd = findParagraphBlockEnd(left, right);
    if (blockEnd != null && isOwn(getId(blockEnd))) {
      return createDistantKey(left, blockEnd, offset);
    }
    int[] nextBlock = findOpenedBlock(left, right);
    if (nextBlock != null && isOwn(getId(nextBlock))) {
      // A backward run nests once, where it changes direction, and then keeps its depth.
      int[] extension = extendRun(nextBlock, -offset);
      boolean extendsRun =
          OrderKeys.getOffset(nextBlock) < 0
              && canExtend(nextBlock, Integer.MAX_VALUE)
              && isOrdered(left, extension)
              && isOrdered(extension, nextBlock);
      return extendsRun
          ? OrderKeys.appendSegment(extension, extension.length, 0, siteIndex, offset)
          : openParagraphBlock(OrderKeys.addOffset(nextBlock, -1), -offset);
    }
    if (nextBlock != null && nextBlock.length >= DEEP_KEY_LENGTH) {
      return openParagraphBlock(findShallowPrefix(left, nextBlock, offset), offset);
    }
    int[] key = createDistantKey(findLastTypedKey(left, right, offset), right, offset);
    if (key.length > DEEP_KEY_LENGTH) {
      int[] shorter =
          openParagraphBlock(Arrays.copyOf(key, key.length - OrderKeys.SEGMENT_LENGTH), offset);
      if (isOrdered(key, shorter) && isOrdered(shorter, right)) {
        return shorter;
      }
    }
    return openParagraphBlock(key, offset);
  }

  /**
   * Returns a short key before the deep {@code block}. What others append to {@code left} differs
   * from {@code block} in an earlier segment, and so precedes it.
   */
  private int[] findShallowPrefix(int @Nullable [] left, int[] block, int offset) {
    int length =
        (left == null ? 0 : OrderKeys.getCommonLength(left, block)) + OrderKeys.SEGMENT_LENGTH;
    return length < block.length
        ? OrderKeys.appendSegment(block, length, stepDigit(block[length], -1), siteIndex, offset)
        : OrderKeys.addOffset(block, -1);
  }

  private int[] openParagraphBlock(int[] prefix, int offset) {
    return OrderKeys.concatenate(
        prefix,
        new int[] {PARAGRAPH_BLOCK_DIGIT, siteIndex, offset, 0, siteIndex, Math.abs(offset)});
  }

  /**
   * Returns the prefix of the paragraph block that {@code right} opens, if {@code left} precedes
   * the position directly before that block; or null. Text is typed before that position, except by
   * the block's device at keys of up to {@link #DEEP_KEY_LENGTH}.
   */
  private int @Nullable [] findOpenedBlock(int @Nullable [] left, int @Nullable [] right) {
    if (right == null || right.length <= OrderKeys.SEGMENT_LENGTH) {
      return null;
    }
    int[] block = Arrays.copyOf(right, right.length - OrderKeys.SEGMENT_LENGTH);
    boolean opensBlock =
        block[block.length - OrderKeys.SEGMENT_LENGTH] == PARAGRAPH_BLOCK_DIGIT
            && getId(block) == getId(right);
    return opensBlock && isOrdered(left, OrderKeys.addOffset(block, -1)) ? block : null;
  }

  private static int @Nullable [] limitToParagraphBlock(
      int @Nullable [] left, int @Nullable [] right) {
    int[] blockEnd = findParagraphBlockEnd(left, right);
    return blockEnd == null ? right : blockEnd;
  }

  /**
   * Returns the end of the innermost paragraph block of {@code left}, unless {@code right} is in
   * it; or null.
   */
  private static int @Nullable [] findParagraphBlockEnd(
      int @Nullable [] left, int @Nullable [] right) {
    if (left == null) {
      return null;
    }
    int commonLength = right == null ? 0 : OrderKeys.getCommonLength(left, right);
    for (int index = left.length - 2 * OrderKeys.SEGMENT_LENGTH;
        index >= commonLength;
        index -= OrderKeys.SEGMENT_LENGTH) {
      if (left[index] == PARAGRAPH_BLOCK_DIGIT) {
        return OrderKeys.addOffset(Arrays.copyOf(left, index + OrderKeys.SEGMENT_LENGTH), 1);
      }
    }
    return null;
  }

  /**
   * Returns the greater of {@code left} and a key in another device's block before {@code right}.
   */
  private int @Nullable [] findLastTypedKey(
      int @Nullable [] left, int @Nullable [] right, int offset) {
    int[] key = left;
    if (right != null && !isOwn(getId(right))) {
      int[] last =
          OrderKeys.appendSegment(
              OrderKeys.addOffset(right, -1), right.length, 0, siteIndex, offset);
      key = isOrdered(left, last) ? last : left;
    }
    return key;
  }

  /** Returns a key before {@code right} that follows the shortest keys after {@code left}. */
  private int[] createDistantKey(int @Nullable [] left, int @Nullable [] right, int offset) {
    int[] key = left;
    for (int step = 1; step < END_KEY_STEP_COUNT; step++) {
      key = createShortestKey(key, right, offset);
    }
    return createShortestKey(key, right, offset);
  }

  public int[] createShortestKey(int @Nullable [] left, int @Nullable [] right, int offset) {
    if (right == null) {
      return OrderKeys.appendSegment(
          NO_KEY, 0, left == null ? 0 : stepDigit(left[0], 1), siteIndex, offset);
    }
    int common = left == null ? 0 : OrderKeys.getCommonLength(left, right);
    if (left == null || common == left.length) {
      return OrderKeys.appendSegment(
          right, common, stepDigit(right[common], -1), siteIndex, offset);
    }
    if ((long) right[common] - left[common] > 1) {
      return OrderKeys.appendSegment(
          left, common, (int) (((long) left[common] + right[common]) >> 1), siteIndex, offset);
    }
    int length = common + OrderKeys.SEGMENT_LENGTH;
    return OrderKeys.appendSegment(
        left,
        length,
        length < left.length ? Math.max(0, stepDigit(left[length], 1)) : 0,
        siteIndex,
        offset);
  }

  private static int stepDigit(int digit, int direction) {
    return Math.addExact(digit, Math.abs(digit) < 1 << 30 ? direction * DIGIT_GAP : direction);
  }

  private int[] extendRun(int[] key, int offset) {
    int length = key.length - OrderKeys.SEGMENT_LENGTH;
    return OrderKeys.appendSegment(key, length, key[length], siteIndex, offset);
  }

  public boolean isOrdered(int @Nullable [] first, int @Nullable [] second) {
    return first == null || second == null || OrderKeys.compare(first, second, sites) < 0;
  }

  /**
   * Returns whether a key beside the own key {@code neighbour} is worth {@code extraLength} more
   * ints than the shortest one. Always staying would let one author's keys grow without bound.
   */
  private boolean staysInBlock(int[] neighbour, int extraLength, KeyList list) {
    if (extraLength <= 0) {
      return true;
    }
    long id = getId(neighbour);
    int maxNewerCount = extraLength <= MAX_EXTRA_LENGTH ? RECENT_KEY_COUNT - 1 : 0;
    int[] newerCount = {0};
    return !list.hasId(other -> isNewerOwn(other, id) && ++newerCount[0] > maxNewerCount);
  }

  /** Returns whether the site at {@code index} belongs to this device. */
  boolean isOwnSite(int index) {
    return sites.getDeviceId(index) == sites.getDeviceId(siteIndex);
  }

  public boolean isOwn(long id) {
    return isOwnSite(PackedIds.getSiteIndex(id));
  }

  public boolean isNewerOwn(long id, long ownId) {
    int site = PackedIds.getSiteIndex(id);
    int ownSite = PackedIds.getSiteIndex(ownId);
    return site == ownSite
        ? id > ownId
        : isOwn(id) && sites.getStartTimestamp(site) > sites.getStartTimestamp(ownSite);
  }
}
