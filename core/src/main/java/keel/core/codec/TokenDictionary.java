package keel.core.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.MalformedDataException;

/**
 * Replaces the words and separators of a manual by their ranks in a list of the frequent ones. Each
 * chunk of a transfer is compressed alone, and would otherwise spell out the vocabulary again.
 * Immutable.
 *
 * <p>The list is the length and the bytes of each token. A text becomes four columns. The first has
 * a symbol for each token: a rank, the group of 256 ranks that the second column completes, or that
 * the token is spelled out in the third (words) or the fourth (separators). A word whose style is
 * not the expected one follows a symbol for the difference.
 */
public final class TokenDictionary {
  private static final int LITERAL_WORD = 0;
  private static final int MAX_STYLE = TokenScanner.HAS_SPACE | TokenScanner.IS_CAPITALIZED;
  private static final int LITERAL_SEPARATOR = MAX_STYLE + 1;
  private static final int FIRST_RANK = LITERAL_SEPARATOR + 1;
  private static final int DIRECT_RANK_COUNT = 91;
  private static final int FIRST_GROUP = FIRST_RANK + DIRECT_RANK_COUNT;
  private static final int MAX_TOKEN_COUNT = DIRECT_RANK_COUNT + (256 - FIRST_GROUP) * 256;

  /** The distinct tokens of a sample that are counted. */
  private static final int MAX_CANDIDATE_COUNT = TokenTable.MAX_NUMBER;

  /** What ends a token that is spelled out. */
  private static final byte WORD_END = ' ';

  private static final byte SEPARATOR_END = 'a';

  /** The four columns of a text. */
  record Columns(Column symbols, Column lowBytes, Column words, Column separators) {
    Columns(ColumnSet set) {
      this(set.nextColumn(), set.nextColumn(), set.nextColumn(), set.nextColumn());
    }
  }

  private final byte[] list;

  /** The offset in {@code list} of the length of each token. */
  private final int[] offsets;

  /** Each rank plus 1; empty in a dictionary that only decodes. */
  private final TokenTable ranks;

  private TokenDictionary(byte[] list, TokenTable ranks) {
    this.list = list;
    this.ranks = ranks;
    IntArrayList starts = new IntArrayList();
    for (ByteReader reader = new ByteReader(list); reader.hasRemaining(); ) {
      starts.add(reader.getPosition());
      int length = reader.readByte();
      if (length == 0 || length > TokenScanner.MAX_TOKEN_BYTES) {
        throw new MalformedDataException("token " + starts.size() + " has length " + length);
      }
      reader.advance(length);
    }
    offsets = starts.toIntArray();
  }

  /** Returns a dictionary that decodes with the result of {@link #getList}. */
  public static TokenDictionary fromList(byte[] list) {
    return new TokenDictionary(list, new TokenTable(0));
  }

  /**
   * Lists the frequent tokens of {@code sample}, which is one in {@code sampleInterval} of all
   * strings.
   */
  public static TokenDictionary fromSample(byte[] sample, int sampleInterval) {
    int capacity = Math.min(MAX_CANDIDATE_COUNT, sample.length);
    TokenTable indexes = new TokenTable(capacity);
    IntArrayList starts = new IntArrayList();
    int[] counts = new int[capacity];
    TokenScanner token = new TokenScanner(sample, sample.length);
    while (token.scanToken()) {
      int number = indexes.getNumber(token);
      if (number > 0) {
        counts[number - 1]++;
      } else if (starts.size() < capacity
          && token.end - token.start <= TokenScanner.MAX_TOKEN_BYTES) {
        // A word of a sparse sample probably recurs outside it. A number does not.
        counts[starts.size()] = token.isWord && sampleInterval > 2 ? 1 : 0;
        starts.add(token.start);
        indexes.putNumber(token, starts.size());
      }
    }
    LongArrayList order = new LongArrayList();
    for (int index = 0; index < starts.size(); index++) {
      if (counts[index] > 0) {
        order.add((long) -counts[index] << Integer.SIZE | starts.getInt(index));
      }
    }
    Arrays.sort(order.elements(), 0, order.size());
    int tokenCount = Math.min(MAX_TOKEN_COUNT, order.size());
    TokenTable ranks = new TokenTable(tokenCount);
    Column list = new Column(new byte[8 * tokenCount]);
    for (int rank = 0; rank < tokenCount; rank++) {
      token.end = (int) order.getLong(rank);
      token.scanToken();
      ranks.putNumber(token, rank + 1);
      list.writeByte(token.end - token.start);
      writeToken(token, sample, list);
    }
    return new TokenDictionary(list.toByteArray(), ranks);
  }

  /** Returns the stored form; not to be modified. */
  public byte[] getList() {
    return list;
  }

  /** Codes what was written to {@code strings}. */
  void encodeText(Column strings, Columns columns) {
    byte[] text = strings.bytes;
    Column symbols = columns.symbols;
    Column lowBytes = columns.lowBytes;
    Column words = columns.words;
    Column separators = columns.separators;
    int expectedStyle = TokenScanner.IS_CAPITALIZED;
    for (TokenScanner token = new TokenScanner(text, strings.position); token.scanToken(); ) {
      if (token.isWord && token.style != expectedStyle) {
        symbols.writeByte(token.style ^ expectedStyle);
      }
      int rank = ranks.getNumber(token) - 1;
      if (rank >= DIRECT_RANK_COUNT) {
        symbols.writeByte(FIRST_GROUP + ((rank - DIRECT_RANK_COUNT) >> Byte.SIZE));
        lowBytes.writeByte(rank - DIRECT_RANK_COUNT);
      } else if (rank >= 0) {
        symbols.writeByte(FIRST_RANK + rank);
      } else {
        symbols.writeByte(token.isWord ? LITERAL_WORD : LITERAL_SEPARATOR);
        Column literals = token.isWord ? words : separators;
        writeToken(token, text, literals);
        literals.writeByte(token.isWord ? WORD_END : SEPARATOR_END);
      }
      expectedStyle = predictStyle(text[token.end - 1]);
    }
  }

  /**
   * Fills {@code text} for reading. Inconsistent columns may throw {@link
   * IndexOutOfBoundsException}.
   */
  void decodeText(Columns columns, Column text) {
    Column symbols = columns.symbols;
    Column lowBytes = columns.lowBytes;
    Column words = columns.words;
    Column separators = columns.separators;
    Column listed = new Column(list);
    int style = TokenScanner.IS_CAPITALIZED;
    while (symbols.position < symbols.limit) {
      int symbol = symbols.readByte();
      Column source;
      int length;
      if (symbol >= FIRST_RANK) {
        source = listed;
        source.position =
            offsets[
                symbol < FIRST_GROUP
                    ? symbol - FIRST_RANK
                    : DIRECT_RANK_COUNT
                        + ((symbol - FIRST_GROUP) << Byte.SIZE | lowBytes.readByte())];
        length = source.readByte();
      } else if (symbol == LITERAL_WORD || symbol == LITERAL_SEPARATOR) {
        source = symbol == LITERAL_WORD ? words : separators;
        length = source.measureUntil(symbol == LITERAL_WORD ? WORD_END : SEPARATOR_END);
      } else {
        style ^= symbol;
        continue;
      }
      style = TokenScanner.isLetter(source.bytes[source.position]) ? style : 0;
      if ((style & TokenScanner.HAS_SPACE) != 0) {
        text.writeByte(' ');
      }
      int start = text.position;
      text.copyBytes(source, length);
      source.position++;
      if ((style & TokenScanner.IS_CAPITALIZED) != 0) {
        text.bytes[start] = (byte) (text.bytes[start] ^ TokenScanner.CASE_BIT);
      }
      style = predictStyle(text.bytes[text.position - 1]);
    }
    text.limit = text.position;
    text.position = 0;
  }

  private static int predictStyle(byte previous) {
    return previous == TokenScanner.TERMINATOR
        ? TokenScanner.IS_CAPITALIZED
        : TokenScanner.HAS_SPACE;
  }

  private static void writeToken(TokenScanner token, byte[] text, Column output) {
    output.writeByte(token.getFirstByte());
    for (int at = token.start + 1; at < token.end; at++) {
      output.writeByte(text[at]);
    }
  }
}
