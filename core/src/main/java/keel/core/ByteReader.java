package keel.core;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Bad input throws {@link MalformedDataException}. */
public final class ByteReader {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  /** Reads the range from {@code start} (inclusive) to {@code end} (exclusive). */
  public ByteReader(byte[] bytes, int start, int end) {
    Objects.checkFromToIndex(start, end, bytes.length);
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  /** Continues with another range, as a new reader of it would. */
  public void reset(byte[] newBytes, int newStart, int newEnd) {
    Objects.checkFromToIndex(newStart, newEnd, newBytes.length);
    bytes = newBytes;
    position = newStart;
    end = newEnd;
  }

  /** Returns the whole array, of which this reader has a range. */
  public byte[] getArray() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getEnd() {
    return end;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Returns the next byte, from 0 to 255. */
  public int readByte() {
    if (position == end) {
      throw createTruncationError(1);
    }
    return bytes[position++] & 0xff;
  }

  public long readLong() {
    return LittleEndian.getLong(bytes, advance(Long.BYTES));
  }

  public long readVarint() {
    // Nearly all values have up to three bytes, and the first compiler tier unrolls no loop.
    int at = position;
    if (end - at >= 3) {
      byte[] source = bytes;
      int value = source[at];
      if (value >= 0) {
        position = at + 1;
        return value;
      }
      value = (value & 0x7f) | source[at + 1] << 7;
      if (value >= 0) {
        position = at + 2;
        return value;
      }
      value = (value & 0x3fff) | source[at + 2] << 14;
      if (value >= 0) {
        position = at + 3;
        return value;
      }
    }
    return readAnyVarint();
  }

  private long readAnyVarint() {
    // Locals keep the first compiler tier from loading and storing a field for each byte.
    byte[] source = bytes;
    int at = position;
    int limit = end - at > MAX_VARINT_BYTES ? at + MAX_VARINT_BYTES : end;
    long value = 0;
    for (int shift = 0; at < limit; shift += 7) {
      byte next = source[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new MalformedDataException("unterminated varint before offset " + at);
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a varint from 0 to {@code maximum}. */
  public int readInt(int maximum) {
    int at = position;
    int first = at < end ? bytes[at] : -1;
    if (first >= 0 && first <= maximum) {
      position = at + 1;
      return first;
    }
    long value = readVarint();
    if (value < 0 || value > maximum) {
      throw new MalformedDataException(
          "value " + value + " before offset " + position + ", expected 0 to " + maximum);
    }
    return (int) value;
  }

  /** Reads the count of following elements, each of which takes at least one byte. */
  public int readCount() {
    return readInt(end - position);
  }

  public byte[] readBytes(int byteCount) {
    int start = advance(byteCount);
    return Arrays.copyOfRange(bytes, start, position);
  }

  public String readString() {
    int byteCount = readCount();
    return byteCount == 0
        ? ""
        : new String(bytes, advance(byteCount), byteCount, StandardCharsets.UTF_8);
  }

  /** Skips {@code byteCount} bytes and returns the position of the first. */
  public int advance(int byteCount) {
    int start = position;
    if (byteCount < 0 || byteCount > end - start) {
      throw createTruncationError(byteCount);
    }
    position = start + byteCount;
    return start;
  }

  private MalformedDataException createTruncationError(int byteCount) {
    return new MalformedDataException(
        byteCount + " bytes expected at offset " + position + ", but the data ends at " + end);
  }
}
