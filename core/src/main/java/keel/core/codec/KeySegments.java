package keel.core.codec;

import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/**
 * Converts the segment at an index of a key to a tag, and either an initial offset or the id that
 * its offset was made from. The flags of the tag are those of {@link NodeEncoder}.
 */
final class KeySegments {
  private KeySegments() {}

  static long getTag(int[] key, int at) {
    long tag = NodeEncoder.encodeZigzag(key[at]) << NodeEncoder.DIGIT_SHIFT;
    if (key[at + 1] == SiteTable.INITIAL_SITE) {
      return tag | NodeEncoder.IS_INITIAL_SEGMENT;
    }
    return tag | getOffsetFlags(key[at + 2]);
  }

  /** Returns what {@link #getId} lacks of {@code offset}. */
  static int getOffsetFlags(int offset) {
    return (offset < 0 ? NodeEncoder.HAS_NEGATIVE_OFFSET : 0)
        | ((offset & 1) != 0 ? NodeEncoder.HAS_ODD_OFFSET : 0);
  }

  static long getId(int[] key, int at) {
    return PackedIds.pack(key[at + 1], Math.abs(key[at + 2]) >>> 1);
  }

  static boolean isInitial(long tag) {
    return (tag & NodeEncoder.IS_INITIAL_SEGMENT) != 0;
  }

  /** Sets a segment; {@code value} is its offset if {@link #isInitial}, and otherwise its id. */
  static void setSegment(int[] key, int at, long tag, long value) {
    key[at] = (int) EntryDecoder.decodeZigzag(tag >>> NodeEncoder.DIGIT_SHIFT);
    if (isInitial(tag)) {
      key[at + 1] = SiteTable.INITIAL_SITE;
      key[at + 2] = (int) value;
      return;
    }
    int magnitude =
        2 * PackedIds.getCounter(value) + ((tag & NodeEncoder.HAS_ODD_OFFSET) != 0 ? 1 : 0);
    key[at + 1] = PackedIds.getSiteIndex(value);
    key[at + 2] = (tag & NodeEncoder.HAS_NEGATIVE_OFFSET) != 0 ? -magnitude : magnitude;
  }
}
