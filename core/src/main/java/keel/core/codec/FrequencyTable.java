package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import keel.core.LittleEndian;
import keel.core.MalformedDataException;

/**
 * Codes a run of independent symbols with range asymmetric numeral systems (rANS; Duda, 2013) and
 * their own static distribution. One object serves many runs, in one thread.
 *
 * <p>Layout of a distribution, in Elias gamma codes: the number of symbols; for each, its distance
 * from the previous one and the square root of its count; and the zigzag error of the total count.
 * More exact counts would cost more bits than they save. A single symbol has no count.
 */
final class FrequencyTable {
  static final int SYMBOL_COUNT = 1 << Byte.SIZE;

  /** The coder starts with this state, and keeps it below 2^32 times this. */
  static final long MIN_STATE = 1L << 31;

  private static final int MAX_SLOT_BITS = 14;
  private static final int MAX_GAMMA_BITS = 24;
  private static final int MAX_ROOT = 1 << 11;

  /** The number of distinct symbols. */
  int size;

  /** In ascending order. */
  final int[] symbols = new int[SYMBOL_COUNT];

  /** The length of the run, if {@link #size} is above 1. */
  int runLength;

  private final int[] weights = new int[SYMBOL_COUNT];
  private int slotBits;

  /** By symbol: its first slot, and in the low half its number of slots. */
  private final int[] intervals = new int[SYMBOL_COUNT];

  private byte[] symbolsBySlot = {};

  /** Writes a positive {@code value}. */
  static void writeGamma(BitStream output, int value) {
    int bitCount = BitStream.findHighestBit(value);
    output.writeBits(1L << bitCount, bitCount + 1);
    output.writeBits(value, bitCount);
  }

  /** Reads a value from 1 to {@code maximum}. */
  static int readGamma(BitStream input, int maximum) {
    int bitCount = 0;
    while (bitCount <= MAX_GAMMA_BITS && input.readBits(1) == 0) {
      bitCount++;
    }
    int value = 1 << bitCount | (int) input.readBits(bitCount);
    if (value > maximum) {
      throw new MalformedDataException(
          "composition has the number " + value + " in a table, expected 1 to " + maximum);
    }
    return value;
  }

  /**
   * Writes the first {@code size} of {@code symbols}, which ascend; {@code counts} is by symbol.
   */
  static void writeDistribution(BitStream output, int[] symbols, int size, int[] counts) {
    writeGamma(output, size);
    int error = 0;
    for (int rank = 0; rank < size; rank++) {
      writeGamma(output, symbols[rank] - (rank == 0 ? -1 : symbols[rank - 1]));
      if (size > 1) {
        int root = (int) Math.round(Math.sqrt(counts[symbols[rank]]));
        writeGamma(output, root);
        error += counts[symbols[rank]] - root * root;
      }
    }
    if (size > 1) {
      writeGamma(output, 1 + (int) NodeEncoder.encodeZigzag(error));
    }
  }

  void readDistribution(BitStream input) {
    size = readGamma(input, SYMBOL_COUNT);
    int weightSum = 0;
    for (int rank = 0, symbol = -1; rank < size; rank++) {
      symbol += readGamma(input, SYMBOL_COUNT - 1 - symbol);
      int root = size > 1 ? readGamma(input, MAX_ROOT) : 0;
      symbols[rank] = symbol;
      weights[rank] = root * root;
      weightSum += root * root;
    }
    if (size > 1) {
      runLength =
          weightSum + (int) EntryDecoder.decodeZigzag(readGamma(input, 2 * weightSum + 1) - 1);
      divideSlots(weightSum);
    }
  }

  /** Each symbol gets at least one slot. */
  private void divideSlots(int weightSum) {
    slotBits = Math.min(MAX_SLOT_BITS, BitStream.findHighestBit(runLength + size) + 4);
    int sharedCount = (1 << slotBits) - size;
    long weight = 0;
    for (int rank = 0, start = 0; rank < size; rank++) {
      weight += weights[rank];
      int end = rank + 1 + (int) (weight * sharedCount / weightSum);
      intervals[symbols[rank]] = start << Character.SIZE | (end - start);
      start = end;
    }
  }

  /**
   * Encodes the run that ends at {@code end} backwards, and returns the state after {@code
   * firstState}. The decoder needs the {@code words} in reverse order.
   */
  long encodeRun(byte[] run, int end, long firstState, IntArrayList words) {
    long state = firstState;
    for (int at = end - 1; at >= end - runLength; at--) {
      int interval = intervals[run[at] & 0xff];
      int frequency = (char) interval;
      if (state >>> (Long.SIZE - 1 - slotBits) >= frequency) {
        words.add((int) state);
        state >>>= Integer.SIZE;
      }
      long quotient = state / frequency;
      state += (quotient << slotBits) - quotient * frequency + (interval >>> Character.SIZE);
    }
    return state;
  }

  /** Puts the run in {@code run} from {@code start}, and returns the state after it. */
  long decodeRun(byte[] run, int start, long firstState, Column words) {
    byte[] lookup = fillSlots();
    int[] table = intervals;
    byte[] input = words.bytes;
    int position = words.position;
    int bitCount = slotBits;
    long state = firstState;
    for (int at = start, end = start + runLength; at < end; at++) {
      int slot = (int) state & ((1 << bitCount) - 1);
      byte symbol = lookup[slot];
      run[at] = symbol;
      int interval = table[symbol & 0xff];
      state = (char) interval * (state >>> bitCount) + (slot - (interval >>> Character.SIZE));
      if (state < MIN_STATE) {
        state =
            state << Integer.SIZE | Integer.toUnsignedLong(LittleEndian.getInt(input, position));
        position += Integer.BYTES;
      }
    }
    words.position = position;
    return state;
  }

  private byte[] fillSlots() {
    if (symbolsBySlot.length < 1 << slotBits) {
      symbolsBySlot = new byte[1 << slotBits];
    }
    for (int rank = 0; rank < size; rank++) {
      int interval = intervals[symbols[rank]];
      int start = interval >>> Character.SIZE;
      Arrays.fill(symbolsBySlot, start, start + (char) interval, (byte) symbols[rank]);
    }
    return symbolsBySlot;
  }
}
