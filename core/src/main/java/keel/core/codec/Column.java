package keel.core.codec;

import java.util.Arrays;
import keel.core.LittleEndian;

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

  /** See {@link ColumnSet.ColumnConsumer#accept}. */
  boolean isText;

  Column(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Returns the array for a content of {@code length} bytes, which has room for a long after it.
   */
  byte[] resetForReading(int length) {
    if (bytes.length - Long.BYTES < length) {
      bytes = new byte[length + length / 4 + Long.BYTES];
    }
    limit = length;
    return bytes;
  }

  int readByte() {
    return bytes[position++] & 0xff;
  }

  void writeByte(int value) {
    if (position == bytes.length) {
      growArray(1);
    }
    writeReservedByte(value);
  }

  /** A separate method, so that {@link #writeByte} is small enough to inline. */
  private void writeReservedByte(int value) {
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
    reserveBytes(10);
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
    reserveBytes(byteCount);
    System.arraycopy(source.bytes, source.position, bytes, position, byteCount);
    source.position += byteCount;
    position += byteCount;
  }

  /** Returns the number of bytes before the next one that is {@code marker}. */
  int measureUntil(byte marker) {
    byte[] source = bytes;
    long pattern = ~((marker & 0xff) * Lanes.ONES);
    int end = position;
    long marks = Lanes.markAllOnes(LittleEndian.getLong(source, end) ^ pattern);
    while (marks == 0) {
      end += Long.BYTES;
      marks = Lanes.markAllOnes(LittleEndian.getLong(source, end) ^ pattern);
    }
    return end + Lanes.countLanes(Lanes.maskBefore(marks)) - position;
  }

  /** Returns what was written. */
  byte[] toByteArray() {
    return Arrays.copyOf(bytes, position);
  }

  /** Makes room for {@code byteCount} more bytes. */
  void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - position) {
      growArray(byteCount);
    }
  }

  private void growArray(int byteCount) {
    bytes = Arrays.copyOf(bytes, Math.max(position + byteCount, 2 * position + 64));
  }
}
