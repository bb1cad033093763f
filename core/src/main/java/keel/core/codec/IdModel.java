package keel.core.codec;

import keel.core.state.PackedIds;

/**
 * Codes ids by their distance from a predicted id or from a recent one. The writer and the reader
 * each have one object, and must make the same calls.
 *
 * <p>A symbol is {@link #NONE}; a base (the prediction, or the index among the recent ids) with the
 * magnitude of the distance; or a slot of the site cache with the bit length of a counter. {@link
 * #SITE_MISS} precedes that if the slot has another site; the site column then has the new one.
 */
final class IdModel {
  private static final int RECENT_COUNT = 2;

  /** A zigzag distance below this has its own symbol. */
  private static final int DIRECT_COUNT = 12;

  private static final int MIN_RAW_BIT_COUNT = 3;
  private static final int MAX_RAW_BIT_COUNT = 22;
  private static final int BASE_SHIFT = 5;
  private static final int SYMBOLS_PER_BASE = 1 << BASE_SHIFT;
  private static final int FIRST_ABSOLUTE = (RECENT_COUNT + 1) * SYMBOLS_PER_BASE;
  private static final int SLOT_BITS = 3;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  /** Counters of at most this many bits share a symbol. */
  private static final int MIN_COUNTER_BITS = 14;

  private static final int SITE_MISS = 254;
  private static final int NONE = 255;

  /** An id this near to its base replaces it, so that the recent ids stay distinct. */
  private static final int REPLACEMENT_DISTANCE = 1 << 8;

  private final BitStream bits;
  private final Column sites;

  /** By the low bits of a site's index, its other bits. */
  private final int[] cachedSites = new int[1 << SLOT_BITS];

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
    if (code < DIRECT_COUNT) {
      column.writeByte(base * SYMBOLS_PER_BASE + (int) code);
    } else if (code < Math.min(2L << MAX_RAW_BIT_COUNT, PackedIds.getCounter(id) >> 4)) {
      int rawCount = BitStream.findHighestBit(code);
      column.writeByte(base * SYMBOLS_PER_BASE + DIRECT_COUNT + rawCount - MIN_RAW_BIT_COUNT);
      bits.writeBits(code, rawCount);
    } else {
      writeAbsolute(column, PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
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
      long id = readAbsolute(column, symbol);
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

  private void writeAbsolute(Column column, int siteIndex, int counter) {
    int slot = siteIndex & SLOT_MASK;
    if (cachedSites[slot] != siteIndex >>> SLOT_BITS) {
      cachedSites[slot] = siteIndex >>> SLOT_BITS;
      column.writeByte(SITE_MISS);
      bits.writeNumber(sites, cachedSites[slot]);
    }
    int highestBit = BitStream.findHighestBit(Integer.toUnsignedLong(counter) | 1);
    int magnitude = Math.max(0, highestBit + 1 - MIN_COUNTER_BITS);
    column.writeByte(FIRST_ABSOLUTE + (magnitude << SLOT_BITS | slot));
    bits.writeBits(counter, Math.max(MIN_COUNTER_BITS, highestBit));
  }

  private long readAbsolute(Column column, int firstSymbol) {
    int code = (firstSymbol == SITE_MISS ? column.readByte() : firstSymbol) - FIRST_ABSOLUTE;
    int slot = code & SLOT_MASK;
    if (firstSymbol == SITE_MISS) {
      cachedSites[slot] = (int) bits.readNumber(sites);
    }
    int magnitude = code >> SLOT_BITS;
    int rawCount = MIN_COUNTER_BITS + Math.max(0, magnitude - 1);
    long counter = (magnitude > 0 ? 1L << rawCount : 0) | bits.readBits(rawCount);
    return (long) (cachedSites[slot] << SLOT_BITS | slot) << Integer.SIZE | counter;
  }

  private void addRecent(long id, int base, long code) {
    if (code >= REPLACEMENT_DISTANCE || base == RECENT_COUNT) {
      bases[RECENT_COUNT] = bases[1];
      bases[1] = id;
    } else if (base > 0) {
      bases[1] = id;
    }
  }
}
