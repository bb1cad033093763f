package keel.benchmarks.search;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The distinct words of a text, numbered from 0, in one array that a substring search can scan. A
 * word is a sequence of bytes without {@link #SEPARATOR}. Used by one thread at a time.
 */
final class Vocabulary {
  static final byte SEPARATOR = ' ';

  /** The words, each between two separators. */
  private byte[] bytes = {SEPARATOR};

  /** The start of each word in {@link #bytes}, and then the start of the next new word. */
  private final IntArrayList starts = IntArrayList.of(1);

  /** An open-addressing hash table of word numbers plus 1. */
  private int[] slots = new int[1024];

  /** Returns the number of the word at {@code from} to {@code to} of {@code text}, new or not. */
  int addWord(byte[] text, int from, int to) {
    int slot = findSlot(text, from, to);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    int start = starts.topInt();
    int end = start + to - from;
    if (end >= bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 4 + 1);
    }
    System.arraycopy(text, from, bytes, start, to - from);
    bytes[end] = SEPARATOR;
    slots[slot] = starts.size();
    starts.add(end + 1);
    int wordCount = starts.size() - 1;
    if (wordCount > slots.length / 4 * 3) {
      slots = new int[2 * slots.length];
      for (int word = 0; word < wordCount; word++) {
        slots[findSlot(bytes, starts.getInt(word), starts.getInt(word + 1) - 1)] = word + 1;
      }
    }
    return wordCount - 1;
  }

  /**
   * Returns the first word from {@code firstWord} on that contains {@code fragment}, or -1. The
   * fragment may begin or end with a separator, to match the start or end of the word.
   */
  int findWord(byte[] fragment, int firstWord) {
    byte[] words = bytes;
    int leadCount = fragment[0] == SEPARATOR ? 1 : 0;
    int lastIndex = starts.topInt() - fragment.length;
    for (int index = starts.getInt(firstWord) - leadCount; index <= lastIndex; index++) {
      int length = 0;
      while (length < fragment.length && words[index + length] == fragment[length]) {
        length++;
      }
      if (length == fragment.length) {
        return findInterval(starts, index + leadCount);
      }
    }
    return -1;
  }

  /** Returns the index of the last of the strictly ascending {@code starts} up to {@code value}. */
  static int findInterval(IntArrayList starts, int value) {
    int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), value);
    return found >= 0 ? found : -found - 2;
  }

  /** Returns the slot that holds the word, or the empty slot for it. */
  private int findSlot(byte[] text, int from, int to) {
    int hash = 0;
    for (int index = from; index < to; index++) {
      hash = 257 * hash + text[index];
    }
    int slot = HashCommon.mix(hash) & (slots.length - 1);
    for (int word = slots[slot]; word != 0; word = slots[slot]) {
      if (Arrays.equals(bytes, starts.getInt(word - 1), starts.getInt(word) - 1, text, from, to)) {
        break;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
