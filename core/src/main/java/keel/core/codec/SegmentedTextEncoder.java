package keel.core.codec;

import keel.core.ByteWriter;

/**
 * Writes the strings of a composition as length-prefixed segments, each of one {@link TextEncoder}.
 * Neither end then holds more than one segment uncompressed. Used by one thread.
 */
final class SegmentedTextEncoder {
  /** Above the text of most backlogs, so usually only a whole state has a second segment. */
  static final int MAX_SEGMENT_LENGTH = 4 << 20;

  private final ByteWriter output = new ByteWriter(64);
  private TextEncoder segment = new TextEncoder();
  private long segmentLength;

  /** As {@link TextEncoder#writeString}. */
  void writeString(String string, int key) {
    segment.writeString(string, key);
    segmentLength += string.length();
  }

  /** Call it only where the decoder has read all earlier strings, as between two nodes. */
  void finishSegmentIfFull() {
    if (segmentLength >= MAX_SEGMENT_LENGTH) {
      finishSegment();
    }
  }

  byte[] finish() {
    if (segmentLength > 0) {
      finishSegment();
    }
    return output.toByteArray();
  }

  private void finishSegment() {
    byte[] bytes = segment.finish();
    output.writeVarint(bytes.length);
    output.writeBytes(bytes);
    segment = new TextEncoder();
    segmentLength = 0;
  }
}
