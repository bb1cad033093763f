package keel.core.legacy;

/**
 * The adaptive distribution of one field, for a {@link RangeDecoder}. A number is a sequence of
 * binary decisions: its bit length in unary, then a path through the tree of that length. The tree
 * has all bits of a byte, and only the leading bits of a larger number.
 */
final class NumberModel {
  /** No probability is closer to 1 than 2^-10, so 8 bits hold fewer decisions than this. */
  static final int MAX_DECISIONS_PER_BYTE = 1 << 13;

  private static final int LEADING_BIT_COUNT = 3;
  private static final int PROBABILITY_BITS = 16;
  private static final int HALF = 1 << (PROBABILITY_BITS - 1);
  private static final int LIMIT = HALF - (HALF >> 9);
  private static final int COUNT_BITS = 7;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;

  /**
   * By the number of earlier updates, the weight of the next: a mean, and then a moving average.
   */
  private static final int[] WEIGHTS = new int[MAX_COUNT + 1];

  static {
    for (int count = 0; count <= MAX_COUNT; count++) {
      WEIGHTS[count] = 2 * HALF / (2 * count + 3);
    }
  }

  /** For each decision, the probability of 0 minus one half, then the number of updates. */
  final int[] states = new int[getTreeOffset(Long.SIZE + 1)];

  /** Returns how many low bits of a number of {@code bitLength} bits are not modelled. */
  static int countRawBits(int bitLength) {
    return bitLength <= Byte.SIZE ? 0 : bitLength - LEADING_BIT_COUNT;
  }

  /** Returns what is added to the leading bits of a number to give the decision on the next bit. */
  static int getTreeOffset(int bitLength) {
    return bitLength <= Byte.SIZE
        ? Long.SIZE + (1 << (bitLength - 1))
        : Long.SIZE + (1 << Byte.SIZE) + ((bitLength - Byte.SIZE - 1) << (LEADING_BIT_COUNT - 1));
  }

  /** Returns the part of {@code range} that stands for the bit 0. */
  static long divideRange(int state, long range) {
    return (range * (HALF + (state >> COUNT_BITS))) >>> PROBABILITY_BITS;
  }

  /** Returns the state after {@code bit}. Both parts are small enough for C1 to inline. */
  static int updateState(int state, int bit) {
    return state
        + (computeChange(state, bit) << COUNT_BITS)
        + (((state & MAX_COUNT) - MAX_COUNT) >>> 31);
  }

  private static int computeChange(int state, int bit) {
    return ((LIMIT - 2 * LIMIT * bit - (state >> COUNT_BITS)) * WEIGHTS[state & MAX_COUNT]
            + HALF / 2)
        >> (PROBABILITY_BITS - 1);
  }
}
