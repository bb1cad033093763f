package keel.core.codec;

/**
 * Divides an unsigned number into a symbol and raw bits. A small number is its own symbol, and that
 * of a larger one has its bit length and second bit.
 */
final class NumberCode {
  private static final int DIRECT_BITS = 5;
  private static final int DIRECT_COUNT = 1 << DIRECT_BITS;

  /** The symbols are below this. */
  static final int SYMBOL_COUNT = DIRECT_COUNT + 2 * (Long.SIZE - DIRECT_BITS);

  private NumberCode() {}

  static int getSymbol(long value) {
    if (value >>> DIRECT_BITS == 0) {
      return (int) value;
    }
    int highestBit = BitStream.findHighestBit(value);
    return DIRECT_COUNT + 2 * (highestBit - DIRECT_BITS) + (int) (value >>> (highestBit - 1) & 1);
  }

  /** Writes the bits of {@code value} that its {@code symbol} lacks. */
  static void writeRawBits(BitStream output, int symbol, long value) {
    if (symbol >= DIRECT_COUNT) {
      output.writeBits(value, countRawBits(symbol));
    }
  }

  static long readValue(BitStream input, int symbol) {
    return symbol < DIRECT_COUNT ? symbol : readLargeValue(input, symbol);
  }

  private static long readLargeValue(BitStream input, int symbol) {
    int rawCount = countRawBits(Math.min(symbol, SYMBOL_COUNT - 1));
    return (2L | (symbol & 1)) << rawCount | input.readBits(rawCount);
  }

  /** Writes a {@code value} below {@code bound}, where all are equally likely. */
  static void writeUniform(BitStream output, long value, long bound) {
    int bitCount = BitStream.findHighestBit(bound);
    long shortCount = (2L << bitCount) - bound;
    if (value < shortCount) {
      output.writeBits(value, bitCount);
    } else {
      output.writeBits((value + shortCount) >> 1, bitCount);
      output.writeBits(value + shortCount, 1);
    }
  }

  /** Returns a value below the positive {@code bound}. */
  static long readUniform(BitStream input, long bound) {
    int bitCount = BitStream.findHighestBit(bound);
    long shortCount = (2L << bitCount) - bound;
    long value = input.readBits(bitCount);
    // A branch would be unpredictable.
    long longMask = (shortCount - 1 - value) >> (Long.SIZE - 1);
    return value + ((value - shortCount) & longMask) + input.readBits((int) longMask & 1);
  }

  private static int countRawBits(int symbol) {
    return ((symbol - DIRECT_COUNT) >> 1) + DIRECT_BITS - 1;
  }
}
