package keel.core.codec;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.LittleEndian;
import keel.core.MalformedDataException;

/**
 * Replaces the words and separators of a manual by their ranks in a list of the frequent ones. Each
 * chunk of a transfer is compressed alone, and would otherwise spell out the vocabulary again.
 * Immutable.
 *
 * <p>The list is the length and the bytes of each token. A text becomes four columns. The first has
 * a symbol for each token: a rank, the group of 256 ranks that the second column completes, or that
 * the token is spelled out in the third (words) or the fourth (separators). A word is expected to
 * be capitalized at the start of a string or sentence; an exception follows {@link #OTHER_CASE}.
 *
 * <p>The loops compute with bits where a branch would be unpredictable.
 */
public final class TokenDictionary {
  /** The symbol of a separator that is spelled out; that of such a word is 1 more. */
  private static final int LITERAL_SEPARATOR = 0;

  private static final int OTHER_CASE = 2;

  /** The symbol of the rank 1. */
  private static final int FIRST_RANK = 3;

  private static final int FIRST_GROUP = 96;
  private static final int FIRST_GROUPED_RANK = 1 + FIRST_GROUP - FIRST_RANK;
  private static final int MAX_TOKEN_COUNT = FIRST_GROUPED_RANK - 1 + (256 - FIRST_GROUP) * 256;

  /** What ends a token that is spelled out. */
  private static final byte WORD_END = ' ';

  private static final byte SEPARATOR_END = 'a';

  /** The four columns of a text. */
  record Columns(Column symbols, Column lowBytes, Column words, Column separators) {
    Columns(ColumnSet set) {
      this(set.nextColumn(), set.nextColumn(), set.nextTextColumn(), set.nextTextColumn());
    }
  }

  private final byte[] list;

  /** The number of a token is its rank. */
  private final TokenTable ranks;

  private TokenDictionary(byte[] list, int tokenCount) {
    this.list = list;
    ranks = new TokenTable(tokenCount);
    byte[] padded = Arrays.copyOf(list, list.length + TokenScanner.PADDING_BYTES);
    for (int offset = 0; offset < list.length; offset += 1 + list[offset]) {
      int length = list[offset];
      long low =
          LittleEndian.getLong(padded, offset + 1) & -1L >>> Math.max(0, Long.SIZE - 8 * length);
      long high =
          LittleEndian.getLong(padded, offset + 1 + Long.BYTES)
              & (1L << Math.max(0, 8 * length - Long.SIZE)) - 1;
      ranks.addToken(low, high | (long) length << 56);
    }
  }

  /** Returns the dictionary whose {@link #getList} is {@code list}. */
  public static TokenDictionary fromList(byte[] list) {
    int tokenCount = 0;
    for (ByteReader reader = new ByteReader(list); reader.hasRemaining(); ) {
      int length = reader.readByte();
      if (++tokenCount > MAX_TOKEN_COUNT || length == 0 || length > TokenScanner.MAX_TOKEN_BYTES) {
        throw new MalformedDataException("token " + tokenCount + " has length " + length);
      }
      reader.advance(length);
    }
    return new TokenDictionary(list, tokenCount);
  }

  /**
   * Lists the frequent tokens of {@code sample}, which is one in {@code sampleInterval} of all
   * strings.
   */
  public static TokenDictionary fromSample(byte[] sample, int sampleInterval) {
    int capacity = Math.min(TokenTable.MAX_CAPACITY, sample.length);
    TokenTable candidates = new TokenTable(capacity);
    int[] counts = new int[capacity + 1];
    byte[] padded = Arrays.copyOf(sample, sample.length + TokenScanner.PADDING_BYTES);
    int[] numbers = new int[TokenScanner.BATCH_SIZE];
    for (TokenScanner scanner = new TokenScanner(padded, sample.length); scanner.scanBatch(); ) {
      candidates.findNumbers(scanner, numbers);
      for (int index = 0; index < scanner.tokenCount; index++) {
        long low = scanner.parts[2 * index];
        long high = scanner.parts[2 * index + 1];
        int number = numbers[index] > 0 ? numbers[index] : candidates.findNumber(low, high);
        if (number > 0) {
          counts[number]++;
        } else if (candidates.size() < capacity && high >= 0) {
          // A word of a sparse sample probably recurs outside it. A number does not.
          counts[candidates.addToken(low, high)] =
              sampleInterval > 2 ? TokenScanner.WORD_BITS[(int) low & 0xff] : 0;
        }
      }
    }
    long[] order = new long[candidates.size()];
    for (int number = 1; number <= order.length; number++) {
      order[number - 1] = (long) -counts[number] << Character.SIZE | number;
    }
    LongArrays.radixSort(order);
    byte[] list = new byte[(order.length + 1) * TokenScanner.PADDING_BYTES + 1];
    int listLength = 0;
    int tokenCount = 0;
    while (tokenCount < Math.min(order.length, MAX_TOKEN_COUNT) && order[tokenCount] < 0) {
      int number = (char) order[tokenCount++];
      long high = candidates.tokens[2 * number + 1];
      list[listLength] = (byte) (high >>> 56);
      LittleEndian.setLong(list, listLength + 1, candidates.tokens[2 * number]);
      LittleEndian.setLong(list, listLength + 1 + Long.BYTES, high);
      listLength += 1 + list[listLength];
    }
    return new TokenDictionary(Arrays.copyOf(list, listLength), tokenCount);
  }

  /** Returns the stored form; not to be modified. */
  public byte[] getList() {
    return list;
  }

  /** Codes what was written to {@code strings}. */
  void encodeText(Column strings, Columns columns) {
    strings.reserveBytes(TokenScanner.PADDING_BYTES);
    int[] batchRanks = new int[TokenScanner.BATCH_SIZE];
    int caseBit = TokenScanner.CASE_BIT;
    for (var scanner = new TokenScanner(strings.bytes, strings.position); scanner.scanBatch(); ) {
      ranks.findNumbers(scanner, batchRanks);
      caseBit = encodeBatch(strings.bytes, scanner, batchRanks, caseBit, columns);
    }
  }

  /** Returns the case bit that is expected after the batch. */
  private static int encodeBatch(
      byte[] text, TokenScanner scanner, int[] batchRanks, int firstCaseBit, Columns columns) {
    columns.symbols.reserveBytes(2 * TokenScanner.BATCH_SIZE);
    columns.lowBytes.reserveBytes(TokenScanner.BATCH_SIZE);
    byte[] symbols = columns.symbols.bytes;
    byte[] lowBytes = columns.lowBytes.bytes;
    int symbolCount = columns.symbols.position;
    int lowCount = columns.lowBytes.position;
    int caseBit = firstCaseBit;
    for (int index = 0; index < scanner.tokenCount; index++) {
      int firstByte = text[scanner.starts[index]] & 0xff;
      symbols[symbolCount] = OTHER_CASE;
      symbolCount += -((~firstByte ^ caseBit) & TokenScanner.CASE_MASKS[firstByte]) >>> 31;
      int rank = batchRanks[index];
      if (rank == 0) {
        int wordBit = TokenScanner.WORD_BITS[firstByte];
        symbols[symbolCount++] = (byte) (LITERAL_SEPARATOR + wordBit);
        writeLiteral(text, scanner, index, wordBit, columns);
      } else {
        int excess = rank - FIRST_GROUPED_RANK;
        int groupMask = ~excess >> 31;
        symbols[symbolCount++] = (byte) (FIRST_GROUP + (excess >> (Byte.SIZE & groupMask)));
        lowBytes[lowCount] = (byte) excess;
        lowCount -= groupMask;
      }
      caseBit = predictCase(text, scanner.ends[index]);
    }
    columns.symbols.position = symbolCount;
    columns.lowBytes.position = lowCount;
    return caseBit;
  }

  /**
   * Fills {@code text} for reading. Inconsistent columns may throw {@link
   * IndexOutOfBoundsException}.
   */
  void decodeText(Columns columns, Column text) {
    long[] parts = new long[2 * TokenScanner.BATCH_SIZE];
    Column symbols = columns.symbols;
    int state = TokenScanner.CASE_BIT;
    text.reserveBytes(TokenScanner.PADDING_BYTES);
    while (symbols.position < symbols.limit) {
      int count = Math.min(TokenScanner.BATCH_SIZE, symbols.limit - symbols.position);
      gatherTokens(columns, count, parts);
      state = decodeBatch(columns, count, parts, state, text);
    }
    text.limit = text.position;
    text.position = 0;
  }

  /** Copies the parts of the next {@code count} symbols' tokens; those of a non-rank are 0. */
  private void gatherTokens(Columns columns, int count, long[] parts) {
    long[] tokens = ranks.tokens;
    byte[] symbols = columns.symbols.bytes;
    byte[] lowBytes = columns.lowBytes.bytes;
    int start = columns.symbols.position;
    int lowCount = columns.lowBytes.position;
    for (int index = 0; index < count; index++) {
      int excess = (symbols[start + index] & 0xff) - FIRST_GROUP;
      int groupMask = ~excess >> 31;
      int rank = FIRST_GROUPED_RANK + (excess << (Byte.SIZE & groupMask));
      parts[2 * index] = (long) (rank & ~(rank >> 31)) + (lowBytes[lowCount] & 0xff & groupMask);
      lowCount -= groupMask;
    }
    columns.lowBytes.position = lowCount;
    for (int index = 0; index < 2 * count; index += 2) {
      int offset = 2 * (int) parts[index];
      parts[index] = tokens[offset];
      parts[index + 1] = tokens[offset + 1];
    }
  }

  /** The state is the expected case bit, plus 1 after a word. Returns that after the batch. */
  private static int decodeBatch(
      Columns columns, int count, long[] parts, int firstState, Column text) {
    int maxByteCount = (count + 1) * TokenScanner.PADDING_BYTES;
    text.reserveBytes(maxByteCount);
    byte[] bytes = text.bytes;
    int end = text.position;
    int state = firstState;
    for (int index = 0; index < count; index++) {
      long low = parts[2 * index];
      long high = parts[2 * index + 1];
      bytes[end] = ' ';
      if (high != 0) {
        int wordBit = TokenScanner.WORD_BITS[(int) low & 0xff];
        end += wordBit & state;
        LittleEndian.setLong(bytes, end, low ^ (state & TokenScanner.CASE_MASKS[(int) low & 0xff]));
        LittleEndian.setLong(bytes, end + Long.BYTES, high);
        end += (int) (high >>> TokenScanner.LENGTH_SHIFT);
        state = wordBit | predictCase(bytes, end);
        continue;
      }
      int symbol = columns.symbols.bytes[columns.symbols.position + index];
      if (symbol == OTHER_CASE) {
        state ^= TokenScanner.CASE_BIT;
        continue;
      }
      int wordBit = symbol - LITERAL_SEPARATOR;
      int start = end + (wordBit & state);
      text.position = start;
      readLiteral(wordBit != 0 ? columns.words : columns.separators, wordBit, text);
      text.reserveBytes(maxByteCount);
      bytes = text.bytes;
      bytes[start] = (byte) (bytes[start] ^ (state & TokenScanner.CASE_MASKS[bytes[start] & 0xff]));
      end = text.position;
      state = wordBit | predictCase(bytes, end);
    }
    columns.symbols.position += count;
    text.position = end;
    return state;
  }

  /** Returns the case bit that is expected of a word after the token that ends at {@code end}. */
  private static int predictCase(byte[] text, int end) {
    int terminator = (text[end - 1] ^ TokenScanner.TERMINATOR) & 0xff;
    int stop = (text[Math.max(0, end - 2)] ^ '.') & 0xff;
    return (terminator * stop - 1) >> 31 & TokenScanner.CASE_BIT;
  }

  private static void writeLiteral(
      byte[] text, TokenScanner scanner, int index, int wordBit, Columns columns) {
    Column output = wordBit != 0 ? columns.words : columns.separators;
    int length = scanner.ends[index] - scanner.starts[index];
    output.reserveBytes(length + 1);
    System.arraycopy(text, scanner.starts[index], output.bytes, output.position, length);
    output.bytes[output.position] = (byte) scanner.parts[2 * index];
    output.position += length;
    output.writeByte(wordBit != 0 ? WORD_END : SEPARATOR_END);
  }

  private static void readLiteral(Column source, int wordBit, Column text) {
    text.copyBytes(source, source.measureUntil(wordBit != 0 ? WORD_END : SEPARATOR_END));
    source.position++;
  }
}
