package keel.core.codec;

import static keel.core.codec.StepDecoder.checkNumber;
import static keel.core.codec.StepDecoder.createError;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads what {@link TextEncoder} wrote, and fails as a {@link StepDecoder} does. Used by one thread
 * at a time.
 */
final class TextDecoder {
  /** Far above the text of a manual, and it bounds an allocation. */
  private static final int MAX_TEXT_BYTES = 1 << 30;

  /** The bytes of prose for each byte of its column. */
  private static final int EXPECTED_RATIO = 5;

  private static final int WORD_FLAG = 1 << Byte.SIZE;
  private static final int[] NO_MEMBERS = {};

  private final SymbolDecoder input;
  private final TextModel model = new TextModel();

  /** The bytes of the numbered tokens. */
  private final Column vocabulary = new Column(new byte[0]);

  /**
   * Two for each number: its start in the vocabulary, and its length with the {@link #WORD_FLAG}.
   */
  private int[] tokens = new int[64];

  private int numberCount;

  // By the symbol of a class.
  private final int[][] classMembers = new int[FrequencyTable.SYMBOL_COUNT][];
  private final int[] classSizes = new int[FrequencyTable.SYMBOL_COUNT];

  /** The bytes of all strings. */
  private final Column output = new Column(new byte[0]);

  /** By string, its start in the output; then the end of the last. */
  private final IntArrayList starts = new IntArrayList();

  /** The index of a group's next string, and that after its last. */
  private final Int2ObjectOpenHashMap<int[]> groupsByKey = new Int2ObjectOpenHashMap<>();

  private int history;
  private int remainingStringCount;

  /** Decodes all strings. */
  TextDecoder(byte[] column) {
    input = new SymbolDecoder(column);
    Arrays.fill(classMembers, NO_MEMBERS);
    output.reserveBytes(EXPECTED_RATIO * Math.min(column.length, MAX_TEXT_BYTES / EXPECTED_RATIO));
    for (int count = column.length == 0 ? 0 : readHeaderNumber(); count > 0; count--) {
      readGroup();
    }
    remainingStringCount = starts.size();
    starts.add(output.position);
    input.checkEnd();
  }

  /** Returns the next string of the group with {@code key}. */
  String readString(int key) {
    int[] group = groupsByKey.get(key);
    if (group == null || group[0] == group[1]) {
      throw createError("has fewer strings than its steps name");
    }
    remainingStringCount--;
    int start = starts.getInt(group[0]++);
    return new String(output.bytes, start, starts.getInt(group[0]) - start, StandardCharsets.UTF_8);
  }

  boolean hasRemaining() {
    return remainingStringCount > 0;
  }

  private int readHeaderNumber() {
    return checkNumber(input.readNumber(TextModel.GROUP_HEADER, 0), Integer.MAX_VALUE);
  }

  private void readGroup() {
    int group = groupsByKey.size();
    int key = readHeaderNumber();
    int firstString = starts.size();
    for (int count = readHeaderNumber(); count > 0; count--) {
      starts.add(output.position);
      long tokenCount =
          NumberCode.readValue(input.rawBits, readSymbol(TextModel.TOKEN_COUNT, group));
      readTokens(checkNumber(tokenCount, MAX_TEXT_BYTES), group);
    }
    if (groupsByKey.put(key, new int[] {firstString, starts.size()}) != null) {
      throw createError("has two groups of strings with the key " + key);
    }
  }

  private void readTokens(int tokenCount, int group) {
    boolean isAfterWord = false;
    boolean startsSentence = true;
    for (int index = 0; index < tokenCount; index++) {
      int field = TextModel.getTokenField(index == 0, isAfterWord, index == tokenCount - 1);
      int symbol = readSymbol(field, group);
      if (symbol == TextModel.LOWER_CASE) {
        startsSentence = false;
        symbol = readSymbol(field, group);
      }
      int number = symbol <= TextModel.NEW_WORD ? 0 : readNumber(symbol);
      boolean isWord =
          number == 0 ? symbol == TextModel.NEW_WORD : tokens[2 * number + 1] >= WORD_FLAG;
      checkNumber(output.position, MAX_TEXT_BYTES);
      output.writeByte(' ');
      int start = output.position - (isWord && isAfterWord ? 0 : 1);
      output.position = start;
      if (number == 0) {
        number = readNewToken(symbol, field, group);
      } else {
        copyToken(number);
      }
      model.addToken(number, symbol == TextModel.MATCH);
      if (startsSentence && TextModel.isLowerCase(output.bytes[start])) {
        output.bytes[start] ^= TextModel.CASE_BIT;
      }
      startsSentence = TextModel.endsSentence(output.bytes, start, output.position);
      isAfterWord = isWord;
    }
  }

  private int readSymbol(int field, int group) {
    int symbol = input.readSymbol(field, TextModel.getTokenContext(history, group));
    history = history << Byte.SIZE | symbol;
    return symbol;
  }

  /** Returns the number of the token that {@code symbol} predicts or names. */
  private int readNumber(int symbol) {
    int number = 0;
    if (classSizes[symbol] > 0) {
      number =
          classMembers[symbol][(int) NumberCode.readUniform(input.rawBits, classSizes[symbol])];
    } else if (symbol <= TextModel.SUCCESSOR) {
      number = symbol == TextModel.MATCH ? model.getMatch() : model.getSuccessor();
    }
    if (number == 0) {
      throw createError("has the text symbol " + symbol + ", which names no token");
    }
    return number;
  }

  private void copyToken(int number) {
    int length = tokens[2 * number + 1] & (WORD_FLAG - 1);
    output.reserveBytes(length);
    System.arraycopy(vocabulary.bytes, tokens[2 * number], output.bytes, output.position, length);
    output.position += length;
  }

  /** Appends the token to the output, and returns its number or 0. */
  private int readNewToken(int wordBit, int tokenField, int group) {
    long context = (long) (group & 0xff) << Byte.SIZE | tokenField;
    int lengthSymbol = input.readSymbol(TextModel.LENGTH + wordBit, context);
    int length =
        1
            + checkNumber(
                NumberCode.readValue(input.rawBits, lengthSymbol),
                (int) Math.min(MAX_TEXT_BYTES - output.position, input.getMaxRemainingCount()));
    output.reserveBytes(length);
    byte[] bytes = output.bytes;
    int start = output.position;
    for (int index = 0, byteHistory = 0; index < length; index++) {
      int value =
          input.readSymbol(
              TextModel.BYTE + wordBit, TextModel.getByteContext(byteHistory, index, length));
      bytes[start + index] = (byte) value;
      byteHistory = byteHistory << Byte.SIZE | value;
    }
    output.position += length;
    int tokenClass =
        input.readSymbol(TextModel.NEW_CLASS + wordBit, context << Byte.SIZE | lengthSymbol);
    return tokenClass == TextModel.UNIQUE ? 0 : addToken(start, length, wordBit, tokenClass);
  }

  private int addToken(int start, int length, int wordBit, int tokenClass) {
    int number = ++numberCount;
    if (2 * number == tokens.length) {
      tokens = Arrays.copyOf(tokens, 2 * tokens.length);
    }
    tokens[2 * number] = vocabulary.position;
    tokens[2 * number + 1] = checkNumber(length, TextModel.MAX_TOKEN_BYTES) + wordBit * WORD_FLAG;
    vocabulary.reserveBytes(length);
    System.arraycopy(output.bytes, start, vocabulary.bytes, vocabulary.position, length);
    vocabulary.position += length;
    if (tokenClass >= TextModel.FIRST_CLASS) {
      int size = classSizes[tokenClass]++;
      if (size == classMembers[tokenClass].length) {
        classMembers[tokenClass] = Arrays.copyOf(classMembers[tokenClass], 2 * size + 2);
      }
      classMembers[tokenClass][size] = number;
    }
    return number;
  }
}
