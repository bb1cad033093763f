package keel.core.search;

/** Decodes the UTF-8 sequences among other bytes. */
final class Utf8 {
  private Utf8() {}

  /** Returns the length that the byte {@code lead} announces; 1 if it starts no longer sequence. */
  static int getSequenceLength(byte lead) {
    int value = lead & 0xff;
    return value < 0xc0 ? 1 : value < 0xe0 ? 2 : value < 0xf0 ? 3 : 4;
  }

  /**
   * Returns the code point of the multibyte sequence at {@code index}, or -1 if none ends before
   * {@code to}. Only continuation bytes extend one, so a binary field never takes the first byte of
   * a string that follows it.
   */
  static int decodeSequence(byte[] bytes, int index, int to) {
    int length = getSequenceLength(bytes[index]);
    if (length == 1 || index + length > to) {
      return -1;
    }
    int codePoint = bytes[index] & (0x7f >> length);
    for (int offset = 1; offset < length; offset++) {
      if ((bytes[index + offset] & 0xc0) != 0x80) {
        return -1;
      }
      codePoint = codePoint << 6 | (bytes[index + offset] & 0x3f);
    }
    return codePoint;
  }
}
