package keel.core.codec;

import java.util.Arrays;

/**
 * The distinct tokens of a {@link TextEncoder}, indexed from 0, and their counts. Used by one
 * thread.
 */
final class Vocabulary {
  // The elements of a token's record. They are adjacent, as a lookup reads them all.
  private static final int START = 0;
  private static final int LENGTH = 1;
  private static final int HASH = 2;
  private static final int COUNT = 3;
  private static final int RECORD_LENGTH = 4;

  private final Column text = new Column(new byte[0]);
  private int[] records = new int[16 * RECORD_LENGTH];
  private int size;

  /** An open-addressed hash table, in which a token's index plus 1 is stored. */
  private int[] slots = new int[32];

  int size() {
    return size;
  }

  int getCount(int token) {
    return records[token * RECORD_LENGTH + COUNT];
  }

  int getLength(int token) {
    return records[token * RECORD_LENGTH + LENGTH];
  }

  byte getByte(int token, int index) {
    return text.bytes[records[token * RECORD_LENGTH + START] + index];
  }

  /** Counts an occurrence, and returns the index of its token. */
  int addToken(byte[] bytes, int start, int end) {
    int hash = 0;
    for (int at = start; at < end; at++) {
      hash = (hash + bytes[at]) * 0x9e3779b1;
    }
    int slot = getFirstSlot(hash);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int record = (slots[slot] - 1) * RECORD_LENGTH;
      int tokenStart = records[record + START];
      if (records[record + HASH] == hash
          && Arrays.equals(
              bytes, start, end, text.bytes, tokenStart, tokenStart + records[record + LENGTH])) {
        records[record + COUNT]++;
        return slots[slot] - 1;
      }
    }
    int record = size * RECORD_LENGTH;
    records[record + START] = text.position;
    records[record + LENGTH] = end - start;
    records[record + HASH] = hash;
    records[record + COUNT] = 1;
    text.reserveBytes(end - start);
    System.arraycopy(bytes, start, text.bytes, text.position, end - start);
    text.position += end - start;
    slots[slot] = ++size;
    if (2 * size == slots.length) {
      growTable();
    }
    return size - 1;
  }

  private int getFirstSlot(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
  }

  private void growTable() {
    records = Arrays.copyOf(records, 2 * records.length);
    slots = new int[2 * slots.length];
    for (int token = 0; token < size; token++) {
      int slot = getFirstSlot(records[token * RECORD_LENGTH + HASH]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = token + 1;
    }
  }
}
