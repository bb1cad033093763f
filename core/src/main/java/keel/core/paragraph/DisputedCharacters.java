package keel.core.paragraph;

import keel.core.Hashes;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;

/**
 * A Bloom filter of the characters whose removal some head has not seen. A contended text has
 * thousands of tombstones, of which a merge needs only those that share a character with these.
 */
final class DisputedCharacters {
  private static final int BIT_COUNT = 1 << 15;

  /** A longer tombstone is not tested character by character. */
  private static final int MAX_TESTED_LENGTH = 256;

  private final long[] bits = new long[BIT_COUNT / Long.SIZE];

  void addTombstone(Entry.Tombstone tombstone) {
    int start = getFirstBit(tombstone);
    // One more, as an odd offset shares the bit of its neighbour.
    for (int index = Math.min(BIT_COUNT, tombstone.characters().length()); index >= 0; index--) {
      int bit = (start + index) & (BIT_COUNT - 1);
      bits[bit >>> 6] |= 1L << bit;
    }
  }

  /** Returns false only if {@code tombstone} has characters, and none of those that were added. */
  boolean mayOverlap(Entry.Tombstone tombstone) {
    int length = tombstone.characters().length();
    if (length == 0 || length > MAX_TESTED_LENGTH) {
      return true;
    }
    int start = getFirstBit(tombstone);
    for (int index = 0; index < length; index++) {
      int bit = (start + index) & (BIT_COUNT - 1);
      if ((bits[bit >>> 6] & (1L << bit)) != 0) {
        return true;
      }
    }
    return false;
  }

  /** The characters of one copy that one site typed in a row have consecutive bits. */
  private static int getFirstBit(Entry.Tombstone tombstone) {
    int[] key = tombstone.key();
    return (int) Hashes.combine(tombstone.copy(), OrderKeys.getSiteIndex(key))
        + Math.floorDiv(OrderKeys.getOffset(key), OrderKeys.OFFSET_STEP);
  }
}
