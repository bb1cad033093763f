package keel.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ByteReaderTest {
  @Test
  void varintOfEachLengthIsReadOnlyIfItEndsWithinTheRange() {
    for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
      for (long expected : new long[] {(1L << bitCount) - 1, 1L << bitCount}) {
        ByteWriter output = new ByteWriter(0);
        output.writeVarint(expected);
        int length = output.size();
        output.writeLong(0x01ff01ff01ff01ffL);
        byte[] bytes = output.toByteArray();
        for (int end = 0; end <= bytes.length; end++) {
          ByteReader input = new ByteReader(bytes, 0, end);
          if (end < length) {
            assertThatThrownBy(input::readVarint).isInstanceOf(MalformedDataException.class);
          } else {
            assertThat(input.readVarint()).isEqualTo(expected);
            assertThat(input.getPosition()).isEqualTo(length);
          }
        }
      }
    }
  }

  @Test
  void longIsLittleEndianAndMustEndWithinTheRange() {
    byte[] bytes = {0, 1, 2, 3, 4, 5, 6, 7, -8};
    assertThat(new ByteReader(bytes, 1, 9).readLong()).isEqualTo(0xf807060504030201L);
    assertThatThrownBy(new ByteReader(bytes, 1, 8)::readLong)
        .isInstanceOf(MalformedDataException.class);
  }
}
