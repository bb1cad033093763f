package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import keel.core.MalformedDataException;
import org.junit.jupiter.api.Test;

class SymbolCoderTest {
  private static final int[] FIELDS = {0, 255, 256, 0xffff};

  @Test
  void decodesNumbersOfEveryBitLength() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int minShift = random.nextInt(Long.SIZE);
      long[] values =
          LongStream.generate(() -> random.nextLong() >>> random.nextInt(minShift, Long.SIZE))
              .limit(seed * 10L)
              .toArray();
      assertThat(decode(encode(values), values.length)).as("seed %d", seed).isEqualTo(values);
    }
    long[] extremes = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE, 31, 32, 255, 256, -1, -1};
    assertThat(decode(encode(extremes), extremes.length)).isEqualTo(extremes);
  }

  @Test
  void decodesSeveralSegments() {
    long[] values =
        new Random(1).longs(SymbolEncoder.MAX_SEGMENT_SYMBOL_COUNT + 3L, 0, 40).toArray();
    assertThat(Arrays.mismatch(decode(encode(values), values.length), values)).isEqualTo(-1);
  }

  @Test
  void constantFieldTakesAFractionOfABitThatStillBoundsItsCount() {
    long[] zeros = new long[1_000_000];
    byte[] bytes = encode(zeros);
    assertThat(bytes.length)
        .isBetween(zeros.length / SymbolEncoder.MAX_SYMBOLS_PER_BYTE, zeros.length / 1000);
    assertThat(decode(bytes, zeros.length)).containsOnly(0);
  }

  @Test
  void symbolThatAFeatureDeterminesTakesAlmostNoBit() {
    Random random = new Random(1);
    long[] values = new long[80_000];
    for (int index = 0; index < values.length; index++) {
      values[index] = index % 2 == 0 ? random.nextInt(16) : 15 - values[index - 1];
    }
    int entropyBytes = values.length / 2 * 4 / Byte.SIZE;
    assertThat(encode(values).length).isBetween(entropyBytes, entropyBytes * 102 / 100);
  }

  @Test
  void decodesUniformValuesOfEveryBound() {
    for (int bound = 1; bound < 70; bound++) {
      Column column = new Column(new byte[0]);
      BitStream output = new BitStream(column);
      for (int value = 0; value < bound; value++) {
        NumberCode.writeUniform(output, value, bound);
      }
      column.reserveBytes(Long.BYTES);
      BitStream input = BitStream.openAt(column.bytes, 0);
      for (int value = 0; value < bound; value++) {
        assertThat(NumberCode.readUniform(input, bound)).isEqualTo(value);
      }
    }
  }

  @Test
  void truncatedOrUnreadInputIsMalformed() {
    byte[] bytes = encode(new Random(1).longs(100).toArray());
    assertThatThrownBy(() -> decode(Arrays.copyOf(bytes, bytes.length - 1), 100))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> decode(bytes, 99)).isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> decode(bytes, 101)).isInstanceOf(MalformedDataException.class);
  }

  /** The features of a value are the low bytes of those before it. */
  private static byte[] encode(long[] values) {
    SymbolEncoder encoder = new SymbolEncoder();
    long context = 0;
    for (int index = 0; index < values.length; index++) {
      encoder.writeNumber(FIELDS[index % FIELDS.length], context, values[index]);
      context = context << Byte.SIZE | (values[index] & 0xff);
    }
    return encoder.finish();
  }

  private static long[] decode(byte[] bytes, int count) {
    SymbolDecoder decoder = new SymbolDecoder(bytes);
    long[] values = new long[count];
    long context = 0;
    for (int index = 0; index < count; index++) {
      values[index] = decoder.readNumber(FIELDS[index % FIELDS.length], context);
      context = context << Byte.SIZE | (values[index] & 0xff);
    }
    decoder.checkEnd();
    return values;
  }
}
