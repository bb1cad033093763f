package keel.core;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable buffer of variable-length integers and strings; {@link ByteReader} reads it. */
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  /** Returns the array that starts with the content. A later write may change or replace it. */
  public byte[] getArray() {
    return bytes;
  }

  /** Discards the content and keeps the capacity. */
  public void clear() {
    size = 0;
  }

  public void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  /** Writes 8 bytes, little-endian. */
  public void writeLong(long value) {
    reserve(Long.BYTES);
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      bytes[size++] = (byte) (value >>> shift);
    }
  }

  /** Writes unsigned LEB128. */
  public void writeVarint(long value) {
    reserve(10);
    // Locals keep the first compiler tier from loading and storing a field for each byte.
    byte[] target = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      target[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[at] = (byte) rest;
    size = at + 1;
  }

  /** Writes zigzag LEB128. */
  public void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes the bytes without a length. */
  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeBytes(byte[] source, int offset, int byteCount) {
    reserve(byteCount);
    System.arraycopy(source, offset, bytes, size, byteCount);
    size += byteCount;
  }

  /** Writes the byte count and UTF-8; {@code value} must have no unpaired surrogate. */
  public void writeString(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    writeVarint(encoded.length);
    writeBytes(encoded);
  }

  /** Copies the content into {@code target} at {@code offset}. */
  public void copyTo(byte[] target, int offset) {
    System.arraycopy(bytes, 0, target, offset, size);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Small enough for the first compiler tier to inline. */
  private void reserve(int byteCount) {
    if (byteCount > bytes.length - size) {
      grow(byteCount);
    }
  }

  private void grow(int byteCount) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, byteCount), size + (size >> 1)));
  }
}
