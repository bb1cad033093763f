package keel.core.legacy;

import keel.core.ByteReader;
import keel.core.MalformedDataException;

/**
 * The adaptive arithmetic decoder of {@link FormatFourFields}. Bad input throws {@link
 * MalformedDataException}.
 */
final class RangeDecoder {
  private static final long FULL_RANGE = 1L << Integer.SIZE;

  /** A narrower range is scaled up by one byte. */
  private static final long MIN_RANGE = FULL_RANGE >>> Byte.SIZE;

  /** The most bits of a uniform value that one division of the range codes. */
  private static final int MAX_UNIFORM_BITS = 16;

  private final ByteReader input;

  /** The coded value minus the start of the range. */
  private long code;

  private long range = 1;

  RangeDecoder(byte[] bytes) {
    input = new ByteReader(bytes);
    while (range < FULL_RANGE) {
      shiftByte();
    }
  }

  /** Returns the number of bytes that are not loaded. It is 0 after the last value. */
  int countRemainingBytes() {
    return input.getEnd() - input.getPosition();
  }

  long readNumber(NumberModel model) {
    int bitLength = readUnary(model.states);
    if (bitLength <= 1) {
      return bitLength;
    }
    int rawCount = NumberModel.countRawBits(bitLength);
    long prefix =
        readPath(model.states, NumberModel.getTreeOffset(bitLength), bitLength - 1 - rawCount);
    return rawCount == 0 ? prefix : prefix << rawCount | readRawBits(rawCount);
  }

  long readRawBits(int bitCount) {
    long value = 0;
    for (int shift = 0; shift < bitCount; shift += MAX_UNIFORM_BITS) {
      int stepCount = Math.min(MAX_UNIFORM_BITS, bitCount - shift);
      range >>>= stepCount;
      long digit = code / range;
      if (digit >>> stepCount != 0) {
        throw new MalformedDataException("invalid range code before offset " + input.getPosition());
      }
      code -= digit * range;
      value |= digit << shift;
      normalize();
    }
    return value;
  }

  private int readUnary(int[] states) {
    for (int count = 0; count < Long.SIZE; count++) {
      int state = states[count];
      long bound = NumberModel.divideRange(state, range);
      if (code < bound) {
        range = bound;
        states[count] = NumberModel.updateState(state, 0);
        normalize();
        return count;
      }
      code -= bound;
      range -= bound;
      states[count] = NumberModel.updateState(state, 1);
      normalize();
    }
    return Long.SIZE;
  }

  /** Returns a leading 1 and the next {@code bitCount} decisions of a tree. */
  private int readPath(int[] states, int treeOffset, int bitCount) {
    int prefix = 1;
    for (int index = 0; index < bitCount; index++) {
      int state = states[treeOffset + prefix];
      long bound = NumberModel.divideRange(state, range);
      // All ones for the bit 1. A branch would be mispredicted for each bit of information.
      long mask = (bound - 1 - code) >> (Long.SIZE - 1);
      code -= bound & mask;
      range = bound + ((range - 2 * bound) & mask);
      int bit = (int) mask & 1;
      states[treeOffset + prefix] = NumberModel.updateState(state, bit);
      prefix = prefix << 1 | bit;
      normalize();
    }
    return prefix;
  }

  private void normalize() {
    while (range < MIN_RANGE) {
      shiftByte();
    }
  }

  private void shiftByte() {
    code = code << Byte.SIZE | input.readByte();
    range <<= Byte.SIZE;
  }
}
