package keel.core.codec;

import keel.core.LittleEndian;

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

  /** The bits of the byte at the column's position that are written, or read. */
  private int bitCount;

  private long pendingBits;

  BitStream(Column column) {
    this.column = column;
  }

  /** Returns a stream that reads {@code bytes} from a result of {@link #getBitPosition}. */
  static BitStream openAt(byte[] bytes, int bitPosition) {
    BitStream stream = new BitStream(new Column(bytes));
    stream.column.position = bitPosition / Byte.SIZE;
    stream.bitCount = bitPosition % Byte.SIZE;
    return stream;
  }

  int getBitPosition() {
    return column.position * Byte.SIZE + bitCount;
  }

  /** Returns the index of the highest bit of {@code value}, which must not be 0. */
  static int findHighestBit(long value) {
    // The first compiler tier has an instruction for this, and none for counting zeros.
    return value >>> 52 != 0
        ? Long.SIZE - 1 - Long.numberOfLeadingZeros(value)
        : (int) (Double.doubleToRawLongBits((double) value) >>> 52) - Double.MAX_EXPONENT;
  }

  /** Moves the column to the next whole byte, after the last bits were written or read. */
  void finishBits() {
    column.position += bitCount > 0 ? 1 : 0;
    bitCount = 0;
  }

  /** Writes an unsigned {@code value}. */
  void writeNumber(Column symbols, long value) {
    if (value >= 0 && value < DIRECT_COUNT) {
      symbols.writeByte((int) value);
      return;
    }
    int rawCount = findHighestBit(value) - 1;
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
    Column target = column;
    long pending = pendingBits | (value & ((1L << count) - 1)) << bitCount;
    int pendingCount = bitCount + count;
    target.reserveBytes(Long.BYTES);
    LittleEndian.setLong(target.bytes, target.position, pending);
    target.position += pendingCount >> 3;
    pendingBits = pending >>> (pendingCount & ~7);
    bitCount = pendingCount & 7;
  }

  long readBits(int count) {
    if (count > MAX_STEP_BIT_COUNT) {
      return readBits(Integer.SIZE) | readBits(count - Integer.SIZE) << Integer.SIZE;
    }
    Column source = column;
    long bits = LittleEndian.getLong(source.bytes, source.position) >>> bitCount;
    int readCount = bitCount + count;
    source.position += readCount >> 3;
    bitCount = readCount & 7;
    return bits & ((1L << count) - 1);
  }
}
