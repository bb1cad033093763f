package keel.core.codec;

/**
 * A list of at most {@link #MAX_CAPACITY} tokens of a {@link TokenScanner}, with a hash index.
 * Several threads may read it once it is filled.
 */
final class TokenTable {
  static final int MAX_CAPACITY = Character.MAX_VALUE;

  /** For each number from 1: the low and the high part of its token. */
  final long[] tokens;

  /** A number, or 0. With the frequent tokens first, most lookups stay in the processor's cache. */
  private final char[] slots;

  private final int shift;
  private int size;

  TokenTable(int capacity) {
    tokens = new long[2 * (capacity + 1)];
    shift = Long.numberOfLeadingZeros(2L * capacity + 1);
    slots = new char[1 << (Long.SIZE - shift)];
  }

  int size() {
    return size;
  }

  /** Sets {@code numbers} to that of each token of the scanner's batch, or to 0. */
  void findNumbers(TokenScanner scanner, int[] numbers) {
    long[] batch = scanner.parts;
    char[] table = slots;
    long[] parts = tokens;
    int count = scanner.tokenCount;
    // No branch depends on a load, so the processor has many of them in flight.
    for (int index = 0; index < count; index++) {
      numbers[index] = table[getFirstSlot(batch[2 * index], batch[2 * index + 1])];
    }
    for (int index = 0; index < count; index++) {
      int number = numbers[index];
      long difference =
          (parts[2 * number] ^ batch[2 * index]) | (parts[2 * number + 1] ^ batch[2 * index + 1]);
      numbers[index] = number | ((int) ((difference | -difference) >> 63) & -number);
    }
    for (int index = 0; index < count; index++) {
      if (numbers[index] < 0) {
        numbers[index] = findNumber(batch[2 * index], batch[2 * index + 1]);
      }
    }
  }

  /** Returns the number of a token, or 0. */
  int findNumber(long low, long high) {
    char[] table = slots;
    long[] parts = tokens;
    int slot = getFirstSlot(low, high);
    int number = table[slot];
    while (((parts[2 * number] ^ low) | (parts[2 * number + 1] ^ high)) != 0 && number != 0) {
      slot = (slot + 1) & (table.length - 1);
      number = table[slot];
    }
    return number;
  }

  /** Appends a token, and returns its number. */
  int addToken(long low, long high) {
    int slot = getFirstSlot(low, high);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = (char) ++size;
    tokens[2 * size] = low;
    tokens[2 * size + 1] = high;
    return size;
  }

  private int getFirstSlot(long low, long high) {
    return (int) (((low + 31 * high) * 0x9e3779b97f4a7c15L) >>> shift);
  }
}
