package keel.core.codec;

import keel.core.state.PackedIds;

/**
 * Codes ids by their distance from a predicted id or from a recent one. The writer and the reader
 * each have one object, and must make the same calls.
 *
 * <p>A symbol is {@link #NONE}; a base (the prediction, or the index among the recent ids) with the
 * magnitude of the distance; or the bit length of a counter, whose site is in the site column.
 */
final class IdModel {
  private static final int RECENT_COUNT = 5;

  /** A zigzag distance below this has its own symbol. */
  private static final int DIRECT_COUNT = 12;

  private static final int MIN_RAW_BIT_COUNT = 3;
  private static final int MAX_RAW_BIT_COUNT = 22;
  private static final int BASE_SHIFT = 5;
  private static final int SYMBOLS_PER_BASE = 1 << BASE_SHIFT;
  private static final int FIRST_ABSOLUTE = (RECENT_COUNT + 1) * SYMBOLS_PER_BASE;
  private static final int NONE = 255;

  /** An id this near to its base replaces it, so that the recent ids stay distinct. */
  private static final int REPLACEMENT_DISTANCE = 1 << 8;

  private final BitStream bits;
  private final Column sites;

  /** The prediction, then the recent ids, the latest first. */
  private final long[] bases = new long[RECENT_COUNT + 1];

  IdModel(BitStream bits, Column sites) {
    this.bits = bits;
    this.sites = sites;
  }

  void writeId(Column column, long id, long prediction) {
    if (id == PackedIds.NONE) {
      column.writeByte(NONE);
      return;
    }
    bases[0] = prediction;
    int base = 0;
    long code = NodeEncoder.encodeZigzag(id - prediction);
    for (int index = 1; index <= RECENT_COUNT && code >= DIRECT_COUNT; index++) {
      long candidate = NodeEncoder.encodeZigzag(id - bases[index]);
      if (candidate < code >> 1) {
        base = index;
        code = candidate;
      }
    }
    int counter = PackedIds.getCounter(id);
    if (code < DIRECT_COUNT) {
      column.writeByte(base * SYMBOLS_PER_BASE + (int) code);
    } else if (code < Math.min(2L << MAX_RAW_BIT_COUNT, counter >> 2)) {
      int rawCount = BitStream.findHighestBit(code);
      column.writeByte(base * SYMBOLS_PER_BASE + DIRECT_COUNT + rawCount - MIN_RAW_BIT_COUNT);
      bits.writeBits(code, rawCount);
    } else {
      int bitLength = BitStream.findHighestBit(2L * Integer.toUnsignedLong(counter) + 1);
      column.writeByte(FIRST_ABSOLUTE + bitLength);
      bits.writeBits(counter, Math.max(0, bitLength - 1));
      bits.writeNumber(sites, PackedIds.getSiteIndex(id));
      base = 0;
      code = REPLACEMENT_DISTANCE;
    }
    addRecent(id, base, code);
  }

  long readId(Column column, long prediction) {
    int symbol = column.readByte();
    if (symbol == NONE) {
      return PackedIds.NONE;
    }
    if (symbol >= FIRST_ABSOLUTE) {
      int bitLength = symbol - FIRST_ABSOLUTE;
      long counter = bitLength == 0 ? 0 : 1L << (bitLength - 1) | bits.readBits(bitLength - 1);
      long id = bits.readNumber(sites) << Integer.SIZE | counter;
      addRecent(id, 0, REPLACEMENT_DISTANCE);
      return id;
    }
    bases[0] = prediction;
    int base = symbol >> BASE_SHIFT;
    long code = symbol & (SYMBOLS_PER_BASE - 1);
    if (code >= DIRECT_COUNT) {
      int rawCount = (int) code - DIRECT_COUNT + MIN_RAW_BIT_COUNT;
      code = 1L << rawCount | bits.readBits(rawCount);
    }
    long id = bases[base] + EntryDecoder.decodeZigzag(code);
    addRecent(id, base, code);
    return id;
  }

  private void addRecent(long id, int base, long code) {
    if (code < REPLACEMENT_DISTANCE && base == 0) {
      return;
    }
    for (int index = code < REPLACEMENT_DISTANCE ? base : RECENT_COUNT; index > 1; index--) {
      bases[index] = bases[index - 1];
    }
    bases[1] = id;
  }
}
