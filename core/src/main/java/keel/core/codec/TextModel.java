package keel.core.codec;

import java.util.Arrays;

/**
 * The symbols of a composition's strings, and the prediction of their tokens. The {@link
 * TextEncoder} and the {@link TextDecoder} each have one, and make the same calls.
 *
 * <p>A token is a <i>word</i>, which is a run of letters; an ideograph or non-ASCII punctuation
 * mark; or a run of other characters. One space between two words is no token. A token is spelled
 * where it first occurs. If it recurs, it then gets a number, from 1, and joins the <i>class</i> of
 * tokens that are about as frequent. Later it is predicted, or named by its class and its index
 * there. So the vocabulary costs no list and no table of its own.
 *
 * <p>The strings of one kind of field form a <i>group</i>, and the groups follow each other. So the
 * text can be decoded before the steps, while its tables stay in the processor's cache.
 */
final class TextModel {
  // The fields of tokens. The position is added.
  private static final int TOKEN = 0;
  private static final int AFTER_WORD = 1;
  private static final int IS_LAST = 2;
  private static final int FIRST_TOKEN = 4;

  /** 1 is added for a word. */
  static final int NEW_CLASS = 8;

  // The fields of a spelled token. 1 is added for a word.
  static final int LENGTH = 10;
  static final int BYTE = 12;

  /** The number of groups, and the key and the number of strings of each. */
  static final int GROUP_HEADER = 14;

  static final int TOKEN_COUNT = 15;

  // The symbols of tokens.
  static final int NEW_SEPARATOR = 0;
  static final int NEW_WORD = 1;

  /** The token that followed the previous two at their latest occurrence. */
  static final int MATCH = 2;

  /** The token that followed the previous one at its latest occurrence. */
  static final int SUCCESSOR = 3;

  /** Precedes a word that starts a sentence, but keeps its small initial. */
  static final int LOWER_CASE = 4;

  /** From this symbol on: a class, which the index follows. */
  static final int FIRST_CLASS = 5;

  // The other symbols in the field NEW_CLASS.
  static final int UNIQUE = 0;
  static final int ONLY_PREDICTED = 1;

  /** A longer token gets no number, which bounds the bytes that a symbol can stand for. */
  static final int MAX_TOKEN_BYTES = 255;

  static final int CASE_BIT = 'a' - 'A';

  private static final int HASH_BITS = 15;

  /** The numbers of all tokens so far, or 0 for one without. Two zeros precede them. */
  private int[] history = new int[64];

  private int historyLength = 2;

  /** The position in the history that predicts the next token. */
  private int matchPosition;

  /** By the hash of two tokens, the position after their latest occurrence. */
  private int[] positions = new int[64];

  private int[] successors = new int[64];

  static int getTokenField(boolean isFirst, boolean isAfterWord, boolean isLast) {
    return (isFirst ? FIRST_TOKEN : TOKEN)
        + (isAfterWord ? AFTER_WORD : 0)
        + (isLast ? IS_LAST : 0);
  }

  /** The features are the previous three symbols, and the index of the group. */
  static long getTokenContext(int symbolHistory, int group) {
    return (long) (group & 0xff) << 24 | (symbolHistory & 0xffffff);
  }

  /** The features are the previous two bytes, and the counts of the bytes before and after. */
  static long getByteContext(int byteHistory, int index, int length) {
    return (long) Math.min(length - index, 15) << 24
        | Math.min(index, 15) << 16
        | (byteHistory & 0xffff);
  }

  /** Returns whether a sentence starts after the token that ends at {@code end}. */
  static boolean endsSentence(byte[] text, int start, int end) {
    return end - start >= 2 && text[end - 2] == '.' && text[end - 1] == ' ';
  }

  static boolean isLowerCase(int value) {
    return value >= 'a' && value <= 'z';
  }

  int getMatch() {
    return history[matchPosition];
  }

  int getSuccessor() {
    return successors[history[historyLength - 1]];
  }

  /** Adds the next token, whose {@code number} is 0 if it has none. */
  void addToken(int number, boolean continuesMatch) {
    if (historyLength + 1 == history.length) {
      growHistory();
    }
    if (number == successors.length) {
      successors = Arrays.copyOf(successors, 2 * number);
    }
    int previous = history[historyLength - 1];
    successors[previous] = number;
    history[historyLength++] = number;
    int hash = (previous * 0x2f0b4c47 + number) * 0x9e3779b1;
    int slot = hash >>> (Integer.SIZE - HASH_BITS) & (positions.length - 1);
    matchPosition = continuesMatch ? matchPosition + 1 : positions[slot];
    positions[slot] = historyLength;
  }

  /** A hash of the larger table has one more bit, so both halves start as the smaller one. */
  private void growHistory() {
    history = Arrays.copyOf(history, 2 * history.length);
    if (positions.length < Math.min(history.length, 1 << HASH_BITS)) {
      int[] grown = Arrays.copyOf(positions, 2 * positions.length);
      System.arraycopy(positions, 0, grown, positions.length, positions.length);
      positions = grown;
    }
  }
}
