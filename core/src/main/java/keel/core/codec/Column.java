package keel.core.codec;

import java.util.Arrays;

/**
 * A sequence of bytes that one thread either writes or reads. Reading past the end of the array
 * throws {@link IndexOutOfBoundsException}, which the caller translates once for all of its
 * columns; the methods are thus small enough for the first compiler tier to inline.
 */
final class Column {
  byte[] bytes;
  int position;

  /** The end of the content that is read. */
  int limit;

  Column(byte[] bytes) {
    this.bytes = bytes;
  }

  int readByte() {
    return bytes[position++] & 0xff;
  }

  void writeByte(int value) {
    if (position == bytes.length) {
      reserveBytes(1);
    }
    bytes[position++] = (byte) value;
  }

  long readVarint() {
    byte[] source = bytes;
    int at = position;
    long value = 0;
    int shift = 0;
    for (; source[at] < 0; shift += 7) {
      value |= (source[at++] & 0x7fL) << shift;
    }
    position = at + 1;
    return value | (long) source[at] << shift;
  }

  void writeVarint(long value) {
    if (bytes.length - position < 10) {
      reserveBytes(10);
    }
    byte[] target = bytes;
    int at = position;
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      target[at++] = (byte) (rest | 0x80);
    }
    target[at] = (byte) rest;
    position = at + 1;
  }

  /** Moves the next {@code byteCount} bytes of {@code source} here. */
  void copyBytes(Column source, int byteCount) {
    if (byteCount > source.bytes.length - source.position) {
      throw new IndexOutOfBoundsException(byteCount);
    }
    if (byteCount > bytes.length - position) {
      reserveBytes(byteCount);
    }
    System.arraycopy(source.bytes, source.position, bytes, position, byteCount);
    source.position += byteCount;
    position += byteCount;
  }

  /** Returns the number of bytes before the next one that is {@code marker}. */
  int measureUntil(byte marker) {
    byte[] source = bytes;
    int end = position;
    while (source[end] != marker) {
      end++;
    }
    return end - position;
  }

  /** Returns what was written. */
  byte[] toByteArray() {
    return Arrays.copyOf(bytes, position);
  }

  private void reserveBytes(int byteCount) {
    bytes = Arrays.copyOf(bytes, Math.max(position + byteCount, 2 * position + 64));
  }
}
