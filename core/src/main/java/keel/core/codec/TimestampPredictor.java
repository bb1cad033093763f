package keel.core.codec;

import keel.core.state.PackedIds;

/**
 * Predicts the timestamp of an entry from those of the earlier entries with the nearest lower and
 * higher id. A composition is ordered by node, so consecutive entries are far apart in time. Ids
 * are those of the {@link IdPredictor}.
 */
final class TimestampPredictor {
  // The symbols of a timestamp.
  static final int ZERO = 0;
  static final int LATEST = 1;
  static final int LOWER = 2;
  static final int UPPER = 3;

  /** The error of the prediction in milliseconds follows, and the microseconds. */
  static final int PREDICTED = 4;

  private static final int MAX_SLOT_COUNT = 1 << 18;
  private static final int MIN_SLOT_SHIFT = 4;
  private static final int MAX_SCANNED_WORD_COUNT = 16;

  /** The leading bits of the neighbours' difference in time, to which an error is scaled. */
  private static final int ERROR_BITS = 3;

  long latestTimestamp;

  // The results of predictTimestamp. A missing neighbour has the timestamp 0.
  long lowerTimestamp;
  long upperTimestamp;
  long predictedMillis;

  /** The number of low bits of the error that are raw. */
  int errorShift;

  long errorContext;

  private final IdPredictor ids;

  /** The new ids whose indexes differ only in this many low bits share a slot. */
  private final int slotShift;

  /** For each slot, an id and its timestamp. */
  private final long[] slots;

  private final long[] usedSlots;

  /** The slot of the predicted id, or -1. */
  private int slot;

  TimestampPredictor(IdPredictor ids) {
    this.ids = ids;
    int shift = MIN_SLOT_SHIFT;
    while (ids.getNewIdCount() >> shift >= MAX_SLOT_COUNT) {
      shift++;
    }
    slotShift = shift;
    int slotCount = (int) (ids.getNewIdCount() >> shift) + 1;
    slots = new long[2 * slotCount];
    usedSlots = new long[slotCount / Long.SIZE + 1];
  }

  void predictTimestamp(long id) {
    slot = (int) (ids.findNewIndex(id) >> slotShift);
    int lower = -1;
    int upper = -1;
    if (slot >= 0) {
      boolean isUsed = (usedSlots[slot >>> 6] & 1L << slot) != 0;
      boolean isAbove = isUsed && slots[2 * slot] > id;
      lower = checkSite(findLower(isAbove ? slot - 1 : slot), id);
      upper = checkSite(findUpper(isAbove ? slot : slot + 1), id);
    }
    lowerTimestamp = lower < 0 ? 0 : slots[2 * lower + 1];
    upperTimestamp = upper < 0 ? 0 : slots[2 * upper + 1];
    if (lower >= 0 && upper >= 0) {
      interpolate(id - slots[2 * lower], slots[2 * upper] - id);
      return;
    }
    int nearest = Math.max(lower, upper);
    predictedMillis = (nearest < 0 ? latestTimestamp : slots[2 * nearest + 1]) / 1000;
    errorShift = 0;
    errorContext =
        nearest < 0
            ? 0
            : (lower < 0 ? 1 : 2) | countBits(Math.abs(id - slots[2 * nearest])) << Byte.SIZE;
  }

  /** Records the timestamp of the {@code id} that was predicted last. */
  void addTimestamp(long id, long timestamp) {
    latestTimestamp = timestamp;
    if (slot >= 0) {
      slots[2 * slot] = id;
      slots[2 * slot + 1] = timestamp;
      usedSlots[slot >>> 6] |= 1L << slot;
    }
  }

  /** The error of a random walk grows with the square root of the distance to its known points. */
  private void interpolate(long lowerDistance, long upperDistance) {
    long distance = lowerDistance + upperDistance;
    long spanMillis = (upperTimestamp - lowerTimestamp) / 1000;
    predictedMillis = lowerTimestamp / 1000 + spanMillis * lowerDistance / distance;
    long nearDistance = Math.min(lowerDistance, upperDistance);
    int scaleBits = countBits(Math.abs(spanMillis * nearDistance / distance));
    errorShift = Math.clamp(scaleBits - ERROR_BITS, 0, Integer.SIZE);
    errorContext =
        3 | countBits(nearDistance) << Byte.SIZE | (scaleBits - errorShift) << Character.SIZE;
  }

  private static int countBits(long value) {
    return BitStream.findHighestBit(value | 1);
  }

  private int checkSite(int found, long id) {
    return found >= 0 && PackedIds.getSiteIndex(slots[2 * found]) == PackedIds.getSiteIndex(id)
        ? found
        : -1;
  }

  /** Returns the highest used slot up to {@code start}, or -1 if none is near. */
  private int findLower(int start) {
    long mask = -1L >>> ~start;
    int end = Math.max(-1, (start >> 6) - MAX_SCANNED_WORD_COUNT);
    for (int word = start >> 6; word > end; word--, mask = -1) {
      long bits = usedSlots[word] & mask;
      if (bits != 0) {
        return Long.SIZE * word + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
      }
    }
    return -1;
  }

  private int findUpper(int start) {
    long mask = -1L << start;
    int end = Math.min(usedSlots.length, (start >> 6) + MAX_SCANNED_WORD_COUNT);
    for (int word = start >> 6; word < end; word++, mask = -1) {
      long bits = usedSlots[word] & mask;
      if (bits != 0) {
        return Long.SIZE * word + Long.numberOfTrailingZeros(bits);
      }
    }
    return -1;
  }
}
