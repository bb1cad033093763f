package keel.core.codec;

/**
 * The bits that no model predicts, lowest first, and the coding of a number as one symbol for its
 * magnitude and such bits for the rest. An object is either written or read, by one thread.
 */
final class BitStream {
  /** A number below this is its own symbol. */
  private static final int DIRECT_COUNT = 128;

  /** The raw bits of the lowest number that is not direct; the symbol implies the two above. */
  private static final int MIN_RAW_BIT_COUNT = 6;

  private static final int MAX_STEP_BIT_COUNT = Long.SIZE - Byte.SIZE;

  private final Column column;
  private long bits;
  private int bitCount;

  BitStream(Column column) {
    this.column = column;
  }

  /** Pads the written bits to a whole byte. */
  void flushBits() {
    writeBits(0, Byte.SIZE - 1);
  }

  /** Writes an unsigned {@code value}. */
  void writeNumber(Column symbols, long value) {
    if (value >= 0 && value < DIRECT_COUNT) {
      symbols.writeByte((int) value);
      return;
    }
    int rawCount = Long.SIZE - 2 - Long.numberOfLeadingZeros(value);
    symbols.writeByte(
        DIRECT_COUNT + 2 * (rawCount - MIN_RAW_BIT_COUNT) + (int) (value >>> rawCount & 1));
    writeBits(value, rawCount);
  }

  long readNumber(Column symbols) {
    int symbol = symbols.readByte();
    if (symbol < DIRECT_COUNT) {
      return symbol;
    }
    int rawCount = Math.min(Long.SIZE - 2, ((symbol - DIRECT_COUNT) >> 1) + MIN_RAW_BIT_COUNT);
    return (2L | (symbol & 1)) << rawCount | readBits(rawCount);
  }

  /** Writes the lowest {@code count} bits of {@code value}; {@code count} is at most 63. */
  void writeBits(long value, int count) {
    if (count > MAX_STEP_BIT_COUNT) {
      writeBits(value, Integer.SIZE);
      writeBits(value >>> Integer.SIZE, count - Integer.SIZE);
      return;
    }
    long pending = bits | (value & ((1L << count) - 1)) << bitCount;
    int pendingCount = bitCount + count;
    for (; pendingCount >= Byte.SIZE; pendingCount -= Byte.SIZE) {
      column.writeByte((int) pending);
      pending >>>= Byte.SIZE;
    }
    bits = pending;
    bitCount = pendingCount;
  }

  long readBits(int count) {
    if (count > MAX_STEP_BIT_COUNT) {
      return readBits(Integer.SIZE) | readBits(count - Integer.SIZE) << Integer.SIZE;
    }
    long pending = bits;
    int pendingCount = bitCount;
    for (; pendingCount < count; pendingCount += Byte.SIZE) {
      pending |= (long) column.readByte() << pendingCount;
    }
    bits = pending >>> count;
    bitCount = pendingCount - count;
    return pending & ((1L << count) - 1);
  }
}
