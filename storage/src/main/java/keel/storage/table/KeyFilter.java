package keel.storage.table;

import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Hashes;
import keel.core.MalformedDataException;

/**
 * An immutable Bloom filter of the keys of a {@link LiveTable}. Most lookups end in the oldest
 * table, and the filter lets them pass each newer one at one memory access. A key sets up to four
 * bits of one word. See journal/merge-speed.md.
 *
 * <p>Layout: the words, whose number is a power of 2. A table with more than {@link #MAX_KEY_COUNT}
 * keys has none, which bounds the heap that a filter takes.
 */
final class KeyFilter {
  private static final int MAX_KEYS_PER_WORD = 8;
  private static final int MAX_WORD_COUNT = 1 << 15;
  static final int MAX_KEY_COUNT = MAX_KEYS_PER_WORD * MAX_WORD_COUNT;

  /** Used by one thread at a time. */
  static final class Builder {
    private final long[] words = new long[MAX_WORD_COUNT];
    private long keyCount;

    void addKey(long key) {
      words[getIndex(key, words.length)] |= getBits(key);
      keyCount++;
    }

    /** Writes the filter; the builder must not be used afterwards. */
    void finish(ByteWriter output) {
      if (keyCount > MAX_KEY_COUNT) {
        return;
      }
      int wordCount = 1;
      while (wordCount * (long) MAX_KEYS_PER_WORD < keyCount) {
        wordCount *= 2;
      }
      for (int index = wordCount; index < words.length; index++) {
        words[index & (wordCount - 1)] |= words[index];
      }
      Arrays.stream(words, 0, wordCount).forEach(output::writeLong);
    }
  }

  private final long[] words;

  /** Reads the rest of {@code input}. Without words, every key passes. */
  KeyFilter(ByteReader input) {
    int byteCount = input.getEnd() - input.getPosition();
    if (byteCount % Long.BYTES != 0 || Integer.bitCount(byteCount) > 1) {
      throw new MalformedDataException("key filter of " + byteCount + " bytes");
    }
    words = new long[Math.max(1, byteCount / Long.BYTES)];
    for (int index = 0; index < words.length; index++) {
      words[index] = byteCount == 0 ? -1 : input.readLong();
    }
  }

  boolean mayContain(long key) {
    return (getBits(key) & ~words[getIndex(key, words.length)]) == 0;
  }

  /** Consecutive keys, as in a walk of a subtree, mostly have consecutive words. */
  private static int getIndex(long key, int wordCount) {
    return (int) (Hashes.mix(key >>> 3) + key) & (wordCount - 1);
  }

  private static long getBits(long key) {
    long hash = Hashes.mix(key);
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
