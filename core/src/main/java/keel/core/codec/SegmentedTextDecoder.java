package keel.core.codec;

import keel.core.ByteReader;

/** Reads what {@link SegmentedTextEncoder} wrote, and fails as a {@link TextDecoder} does. */
final class SegmentedTextDecoder {
  private final ByteReader input;
  private TextDecoder segment;

  SegmentedTextDecoder(byte[] column) {
    input = new ByteReader(column);
    segment = decodeSegment();
  }

  /** Returns the next string of the group with {@code key}. */
  String readString(int key) {
    if (!segment.hasRemaining() && input.hasRemaining()) {
      segment = decodeSegment();
    }
    return segment.readString(key);
  }

  boolean hasRemaining() {
    return segment.hasRemaining() || input.hasRemaining();
  }

  private TextDecoder decodeSegment() {
    return new TextDecoder(input.readBytes(input.hasRemaining() ? input.readCount() : 0));
  }
}
