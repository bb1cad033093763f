package keel.core.codec;

/**
 * Divides terminated UTF-8 strings into words and separators, for {@link TokenDictionary}. A word
 * is a run of letters, where every non-ASCII byte counts as one. The space before a word and the
 * case of its first letter are its style, and no part of a token. Used by one thread.
 */
final class TokenScanner {
  /** Follows each string. No UTF-8 text has this byte. */
  static final byte TERMINATOR = (byte) 0xff;

  static final int HAS_SPACE = 1;
  static final int IS_CAPITALIZED = 2;
  static final int CASE_BIT = 'a' - 'A';

  /** The longest token that {@link #high} and {@link #low} identify. */
  static final int MAX_TOKEN_BYTES = 13;

  private static final boolean[] LETTERS = new boolean[256];

  static {
    for (int value = 0; value < (TERMINATOR & 0xff); value++) {
      LETTERS[value] = value >= 0x80 || ((value | CASE_BIT) >= 'a' && (value | CASE_BIT) <= 'z');
    }
  }

  private final byte[] text;
  private final int length;
  int start;
  int end;
  boolean isWord;
  int style;

  /** A byte of 1 and the token, right-aligned in 112 bits; the first letter is in lower case. */
  long high;

  long low;

  /** Scans the first {@code length} bytes of {@code text}, the last of which is a terminator. */
  TokenScanner(byte[] text, int length) {
    this.text = text;
    this.length = length;
  }

  static boolean isLetter(byte value) {
    return LETTERS[value & 0xff];
  }

  /** Moves to the next token, and returns false if there is none. */
  boolean scanToken() {
    byte[] bytes = text;
    boolean[] letters = LETTERS;
    int at = end;
    if (at == length) {
      return false;
    }
    style = bytes[at] == ' ' && letters[bytes[at + 1] & 0xff] ? HAS_SPACE : 0;
    at += style;
    start = at;
    int value = bytes[at++] & 0xff;
    isWord = letters[value];
    if (value >= 'A' && value <= 'Z') {
      style |= IS_CAPITALIZED;
      value |= CASE_BIT;
    }
    long highBits = 0;
    long lowBits = 1L << Byte.SIZE | value;
    if (isWord) {
      for (value = bytes[at] & 0xff; letters[value]; value = bytes[++at] & 0xff) {
        highBits = highBits << Byte.SIZE | lowBits >>> (Long.SIZE - Byte.SIZE);
        lowBits = lowBits << Byte.SIZE | value;
      }
    } else {
      for (; bytes[at - 1] != TERMINATOR && continuesSeparator(at); at++) {
        highBits = highBits << Byte.SIZE | lowBits >>> (Long.SIZE - Byte.SIZE);
        lowBits = lowBits << Byte.SIZE | (bytes[at] & 0xff);
      }
    }
    high = highBits;
    low = lowBits;
    end = at;
    return true;
  }

  /** Returns the first byte of the token, in lower case. */
  int getFirstByte() {
    return text[start] | ((style & IS_CAPITALIZED) != 0 ? CASE_BIT : 0);
  }

  private boolean continuesSeparator(int at) {
    return !isLetter(text[text[at] == ' ' ? at + 1 : at]);
  }
}
