package keel.core.codec;

/**
 * A hash table of fixed capacity from the tokens of a {@link TokenScanner} to positive numbers.
 * Several threads may read it once it is filled.
 */
final class TokenTable {
  private static final int NUMBER_BITS = 16;
  static final int MAX_NUMBER = (1 << NUMBER_BITS) - 1;

  /** Two elements a slot: the low part of the token, or 0; and its high part above the number. */
  private final long[] slots;

  private final int shift;

  /** Creates a table for at most {@code capacity} tokens. */
  TokenTable(int capacity) {
    shift = Long.numberOfLeadingZeros(capacity + capacity / 2 + 1);
    slots = new long[2 << (Long.SIZE - shift)];
  }

  /** Returns the number of the scanner's token, or 0. */
  int getNumber(TokenScanner token) {
    return token.end - token.start > TokenScanner.MAX_TOKEN_BYTES
        ? 0
        : (int) slots[findSlot(token.high, token.low) + 1] & MAX_NUMBER;
  }

  /** The token must be at most {@link TokenScanner#MAX_TOKEN_BYTES} long. */
  void putNumber(TokenScanner token, int number) {
    int at = findSlot(token.high, token.low);
    slots[at] = token.low;
    slots[at + 1] = token.high << NUMBER_BITS | number;
  }

  private int findSlot(long high, long low) {
    long[] table = slots;
    int at = 2 * (int) (((low + 31 * high) * 0x9e3779b97f4a7c15L) >>> shift);
    while (table[at + 1] != 0 && (table[at] != low || table[at + 1] >>> NUMBER_BITS != high)) {
      at = (at + 2) & (table.length - 1);
    }
    return at;
  }
}
