package keel.core.codec;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/**
 * What the encoder and the decoder of a composition know about its keys. A key is a <i>shape</i>,
 * and then the tag and the id or offset of each segment that the previous key lacks. The shape has
 * the counts of shared and added segments, in four bits each.
 */
final class KeyModel {
  static final int[] NO_KEY = {};

  /** The shape of an initial key, whose offset follows without a tag. */
  static final int INITIAL_KEY = 0;

  static final int COUNT_BITS = 4;

  /** The exact count follows: for shared segments, that of the previous key's other ones. */
  static final int LARGE_COUNT = (1 << COUNT_BITS) - 1;

  /** The symbol of a tag that follows as a number. The others are an index of {@link #tags}. */
  static final int NEW_TAG = 0xff;

  /** Digits are mostly a few powers of two, so the tags are numbered. */
  final LongArrayList tags = new LongArrayList();

  int[] previousKey = NO_KEY;

  void addTag(long tag) {
    if (tags.size() < NEW_TAG) {
      tags.add(tag);
    }
  }

  /** Returns the base of an initial offset at the index {@code at} of a key, or -1. */
  int findPreviousOffset(int at) {
    return at < previousKey.length && previousKey[at + 1] == SiteTable.INITIAL_SITE
        ? Math.abs(previousKey[at + 2]) >>> 1
        : -1;
  }

  static int countSegments(int[] key) {
    return key.length / OrderKeys.SEGMENT_LENGTH;
  }
}
