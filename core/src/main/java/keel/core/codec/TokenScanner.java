package keel.core.codec;

import keel.core.LittleEndian;

/**
 * Divides terminated UTF-8 strings into words and separators, for {@link TokenDictionary}. A word
 * is a run of letters, where every non-ASCII byte counts as one. A separator is a run of other
 * bytes, and ends with a terminator at the latest. One space between two words is no token, and the
 * case of a word's first letter is no part of its token. Used by one thread.
 *
 * <p>It scans a batch at a time, so that the cache misses of the lookups overlap.
 */
final class TokenScanner {
  /** Follows each string. No UTF-8 text has this byte. */
  static final byte TERMINATOR = (byte) 0xff;

  static final int CASE_BIT = 'a' - 'A';

  /** The longest token that {@link #parts} identify. */
  static final int MAX_TOKEN_BYTES = 2 * Long.BYTES - 1;

  static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  /** The array of a text needs this many bytes after the text's end. */
  static final int PADDING_BYTES = 2 * Long.BYTES;

  static final int BATCH_SIZE = 256;

  /** By byte: 1 for a letter, else 0. */
  static final byte[] WORD_BITS = new byte[256];

  /** By byte: {@link #CASE_BIT} for an ASCII letter, else 0. */
  static final byte[] CASE_MASKS = new byte[256];

  static {
    for (int value = 0; value < (TERMINATOR & 0xff); value++) {
      boolean isAsciiLetter = (value | CASE_BIT) >= 'a' && (value | CASE_BIT) <= 'z';
      WORD_BITS[value] = (byte) (isAsciiLetter || value >= 0x80 ? 1 : 0);
      CASE_MASKS[value] = (byte) (isAsciiLetter ? CASE_BIT : 0);
    }
  }

  /**
   * Two elements for each token of the batch, as {@link Lanes}: its first eight bytes, the first
   * letter in lower case; and the next seven with the length. The second is -1 for a longer token.
   */
  final long[] parts = new long[2 * BATCH_SIZE];

  final int[] starts = new int[BATCH_SIZE];
  final int[] ends = new int[BATCH_SIZE];
  int tokenCount;

  private final byte[] text;
  private final int length;
  private int position;
  private int previousWordBit;

  /** Scans the first {@code length} bytes of {@code text}, the last of which is a terminator. */
  TokenScanner(byte[] text, int length) {
    this.text = text;
    this.length = length;
  }

  /** Scans the next batch, and returns false if it is empty. */
  boolean scanBatch() {
    byte[] bytes = text;
    byte[] wordBits = WORD_BITS;
    int at = position;
    int wordBit = previousWordBit;
    int count = 0;
    for (; count < BATCH_SIZE && at < length; count++) {
      at += (((bytes[at] & 0xff) ^ ' ') - 1) >>> 31 & wordBit & wordBits[bytes[at + 1] & 0xff];
      long low = LittleEndian.getLong(bytes, at);
      wordBit = wordBits[(int) low & 0xff];
      long mask = maskToken(low, wordBit);
      low = (low & mask) | CASE_MASKS[(int) low & 0xff];
      int byteCount = Lanes.countLanes(mask);
      long high = 0;
      if (mask == -1 && bytes[at + Long.BYTES - 1] != TERMINATOR) {
        high = LittleEndian.getLong(bytes, at + Long.BYTES);
        mask = maskToken(high, wordBit);
        high &= mask;
        byteCount += Lanes.countLanes(mask);
      }
      high |= (long) byteCount << LENGTH_SHIFT;
      starts[count] = at;
      at += byteCount;
      if (byteCount > MAX_TOKEN_BYTES) {
        high = -1;
        while (bytes[at - 1] != TERMINATOR && wordBits[bytes[at] & 0xff] == wordBit) {
          at++;
        }
      }
      ends[count] = at;
      parts[2 * count] = low;
      parts[2 * count + 1] = high;
    }
    position = at;
    previousWordBit = wordBit;
    tokenCount = count;
    return count > 0;
  }

  /** Returns a mask of the leading lanes that continue a word, or a separator if the bit is 0. */
  private static long maskToken(long lanes, int wordBit) {
    long terminators = Lanes.markAllOnes(lanes);
    long folded = (lanes | CASE_BIT * Lanes.ONES) & ~Lanes.MARKS;
    long ascii = (folded + (0x80 - 'a') * Lanes.ONES) & ~(folded + (0x7f - 'z') * Lanes.ONES);
    long letters = (ascii | lanes) & ~terminators;
    return Lanes.maskBefore(((letters ^ -wordBit) & Lanes.MARKS) | terminators << Byte.SIZE);
  }
}
