package keel.core.codec;

import static keel.core.codec.IdPredictor.FAR;
import static keel.core.codec.IdPredictor.MAX_NEAR_DISTANCE;
import static keel.core.codec.IdPredictor.SYMBOLS_PER_BASE;

import keel.core.state.PackedIds;

/**
 * Chooses among the symbols of the {@link IdPredictor} that give an id. It prefers those that the
 * field has used, so a rule that holds for a kind of entry soon has one certain symbol. The format
 * does not depend on the choice. Used by one thread.
 */
final class IdSymbolSelector {
  /** The counts of a field are halved at this total, so that a better symbol can still win. */
  private static final int MAX_TOTAL = 1000;

  /** The search ends at a near base whose symbol has over one in this many of the uses. */
  private static final int COMMON_SYMBOL_RATIO = 16;

  /** A greater distance takes more bits than a site and a counter. */
  private static final int MAX_DISTANCE = 1 << 16;

  // The estimated bits of a distance and an age, apart from their logarithm.
  private static final float DISTANCE_BITS = 2.5f;
  private static final float AGE_BITS = 2;

  // The elements of a field's statistics, after the count of each symbol.
  private static final int TOTAL = IdPredictor.NO_ID;
  private static final int MOST_FREQUENT = TOTAL + 1;

  private final IdPredictor ids;

  /** By the hash of an id, the low bits of its latest position in the history. */
  private final char[] positions;

  private final char[][][] countsByField = new char[CompositionModel.STEP_COUNT][][];
  private char[] counts = {};
  private int bestSymbol;
  private float bestBits;
  private float bestExtraBits;

  /** After {@link IdPredictor#AGED} was selected, the position of that base in the history. */
  int selectedPosition;

  IdSymbolSelector(IdPredictor ids) {
    this.ids = ids;
    positions = new char[4 * ids.history.length];
  }

  /** Returns the symbol of {@code id}, which is not none, in {@code field}. */
  int selectSymbol(int field, long id) {
    counts = getCounts(field);
    bestSymbol = counts[MOST_FREQUENT];
    if (COMMON_SYMBOL_RATIO * counts[bestSymbol] <= counts[TOTAL] || !isExact(bestSymbol, id)) {
      compareSymbols(id);
    }
    if (++counts[bestSymbol] > counts[counts[MOST_FREQUENT]]) {
      counts[MOST_FREQUENT] = (char) bestSymbol;
    }
    if (++counts[TOTAL] == MAX_TOTAL) {
      for (int symbol = 0; symbol <= TOTAL; symbol++) {
        counts[symbol] = (char) (counts[symbol] / 2);
      }
    }
    return bestSymbol;
  }

  /** Call it after {@link IdPredictor#addId}. */
  void indexHistory() {
    int position = ids.historyLength - 1;
    long id = ids.history[position & (ids.history.length - 1)];
    positions[IdPredictor.hashId(id) & (positions.length - 1)] = (char) position;
  }

  private boolean isExact(int symbol, long id) {
    int base = symbol / SYMBOLS_PER_BASE;
    int code = symbol % SYMBOLS_PER_BASE;
    return base < IdPredictor.AGED
        && code != FAR
        && ids.getBase(base) + code - MAX_NEAR_DISTANCE == id;
  }

  private void compareSymbols(long id) {
    bestBits = Float.MAX_VALUE;
    int farBases = 0;
    for (int base = 0; base < IdPredictor.AGED; base++) {
      long distance = id - ids.getBase(base);
      long magnitude = Math.abs(distance);
      if (magnitude <= MAX_NEAR_DISTANCE) {
        offerSymbol(base * SYMBOLS_PER_BASE + MAX_NEAR_DISTANCE + (int) distance, 0.1f * magnitude);
      } else if (magnitude < MAX_DISTANCE) {
        farBases |= 1 << base;
      }
    }
    if (bestBits < Float.MAX_VALUE && counts[bestSymbol] * COMMON_SYMBOL_RATIO > counts[TOTAL]) {
      return;
    }
    for (; farBases != 0; farBases &= farBases - 1) {
      int base = Integer.numberOfTrailingZeros(farBases);
      int magnitude = (int) Math.abs(id - ids.getBase(base));
      offerSymbol(
          base * SYMBOLS_PER_BASE + FAR,
          DISTANCE_BITS + ContextTreeWriter.computeLogarithm(magnitude));
    }
    for (int symbol = IdPredictor.FIRST_HOLDER; symbol < IdPredictor.NEW_ID; symbol++) {
      if (ids.getHolder(symbol) == id) {
        offerSymbol(symbol, 0);
      }
    }
    if (bestBits == Float.MAX_VALUE || bestExtraBits > AGE_BITS) {
      offerAbsoluteSymbol(id);
      compareAges(id);
    }
  }

  private void offerAbsoluteSymbol(long id) {
    int site = PackedIds.getSiteIndex(id);
    int counter = PackedIds.getCounter(id);
    float siteBits = ContextTreeWriter.computeLogarithm(ids.starts.length);
    if (ids.findNewIndex(id) >= 0) {
      offerSymbol(IdPredictor.NEW_ID, BitStream.findHighestBit(ids.getNewIdCount()) + 0.5f);
    } else if (site < ids.starts.length && counter <= ids.starts[site]) {
      offerSymbol(
          IdPredictor.OLD_ID, siteBits + ContextTreeWriter.computeLogarithm(ids.starts[site] + 1));
    } else {
      offerSymbol(IdPredictor.OTHER_ID, 2 + ContextTreeWriter.computeLogarithm(counter + 1));
    }
  }

  private void compareAges(long id) {
    int hash = IdPredictor.hashId(id);
    for (int distance = -MAX_NEAR_DISTANCE; distance <= MAX_NEAR_DISTANCE; distance++) {
      int age = (char) (ids.historyLength - positions[(hash - distance) & (positions.length - 1)]);
      int position = ids.historyLength - age;
      if (ids.history[position & (ids.history.length - 1)] + distance == id
          && age > 0
          && offerSymbol(
              IdPredictor.AGED * SYMBOLS_PER_BASE + MAX_NEAR_DISTANCE + distance,
              AGE_BITS + ContextTreeWriter.computeLogarithm(age))) {
        selectedPosition = position;
      }
    }
  }

  /** Returns whether {@code symbol}, which {@code extraBits} follow, is the best so far. */
  private boolean offerSymbol(int symbol, float extraBits) {
    float bits = extraBits - ContextTreeWriter.computeLogarithm(2 * counts[symbol] + 1);
    if (bits >= bestBits) {
      return false;
    }
    bestBits = bits;
    bestExtraBits = extraBits;
    bestSymbol = symbol;
    return true;
  }

  private char[] getCounts(int field) {
    int step = field >>> Byte.SIZE;
    if (countsByField[step] == null) {
      countsByField[step] = new char[FrequencyTable.SYMBOL_COUNT][];
    }
    if (countsByField[step][field & 0xff] == null) {
      countsByField[step][field & 0xff] = new char[MOST_FREQUENT + 1];
    }
    return countsByField[step][field & 0xff];
  }
}
