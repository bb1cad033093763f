package keel.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;

/**
 * Writes the strings of a composition as the symbols of {@link TextModel}, for {@link TextDecoder}.
 * Used by one thread.
 */
final class TextEncoder {
  /** At most this many tokens have a class of their own, which can be a feature of the next. */
  private static final int MAX_SINGLETON_COUNT = 64;

  private static final int MIN_SINGLETON_USE_COUNT = 48;

  // The flags of an occurrence, below the index of its token.
  private static final int KEEPS_LOWER_CASE = 1;
  private static final int FLAG_BITS = 1;

  /** The token occurrences of the strings of a group, and their count for each string. */
  private record Group(IntArrayList occurrences, IntArrayList tokenCounts) {}

  private final Vocabulary vocabulary = new Vocabulary();
  private final Int2ObjectLinkedOpenHashMap<Group> groupsByKey =
      new Int2ObjectLinkedOpenHashMap<>();

  /** Adds a {@code string} that is not empty to the group with the non-negative {@code key}. */
  void writeString(String string, int key) {
    Group group =
        groupsByKey.computeIfAbsent(key, _ -> new Group(new IntArrayList(), new IntArrayList()));
    IntArrayList occurrences = group.occurrences;
    byte[] bytes = string.getBytes(StandardCharsets.UTF_8);
    int firstCount = occurrences.size();
    boolean startsSentence = true;
    for (int start = 0, end; start < bytes.length; start = end) {
      boolean isWord = isLetter(bytes[start]);
      end = isWord ? findWordEnd(bytes, start) : findSeparatorEnd(bytes, start);
      int flags = startsSentence && TextModel.isLowerCase(bytes[start]) ? KEEPS_LOWER_CASE : 0;
      if (startsSentence
          && end - start > 1
          && TextModel.isLowerCase(bytes[start + 1])
          && TextModel.isLowerCase(bytes[start] | TextModel.CASE_BIT)) {
        bytes[start] |= TextModel.CASE_BIT;
      }
      occurrences.add(vocabulary.addToken(bytes, start, end) << FLAG_BITS | flags);
      startsSentence = TextModel.endsSentence(bytes, start, end);
      if (isWord && end + 1 < bytes.length && bytes[end] == ' ' && isLetter(bytes[end + 1])) {
        end++;
      }
    }
    group.tokenCounts.add(occurrences.size() - firstCount);
  }

  /** Returns whether the UTF-8 character that starts with {@code firstByte} is part of a word. */
  private static boolean isLetter(byte firstByte) {
    return firstByte >= 0
        ? TextModel.isLowerCase(firstByte | TextModel.CASE_BIT)
        : !isSingleToken(firstByte);
  }

  /** Returns true from U+2000 to U+9FFF, and from U+F000: scripts without spaces, and symbols. */
  private static boolean isSingleToken(byte firstByte) {
    int value = firstByte & 0xff;
    return (value >= 0xe2 && value <= 0xe9) || value >= 0xef;
  }

  private static int findWordEnd(byte[] bytes, int start) {
    int end = start + 1;
    while (end < bytes.length && isLetter(bytes[end])) {
      end++;
    }
    return end;
  }

  private static int findSeparatorEnd(byte[] bytes, int start) {
    if (bytes[start] < 0) {
      return start + ((bytes[start] & 0xff) >= 0xf0 ? 4 : 3);
    }
    int end = start + 1;
    while (end < bytes.length && bytes[end] >= 0 && !isLetter(bytes[end])) {
      end++;
    }
    return end;
  }

  byte[] finish() {
    if (groupsByKey.isEmpty()) {
      return new byte[0];
    }
    int[] occurrences =
        new int[groupsByKey.values().stream().mapToInt(group -> group.occurrences.size()).sum()];
    int start = 0;
    for (Group group : groupsByKey.values()) {
      group.occurrences.getElements(0, occurrences, start, group.occurrences.size());
      start += group.occurrences.size();
    }
    int[] useCounts = new int[vocabulary.size()];
    byte[] predictions = predictTokens(occurrences, useCounts);
    TokenWriter writer = new TokenWriter(occurrences, predictions, assignClasses(useCounts));
    writer.output.writeNumber(TextModel.GROUP_HEADER, 0, groupsByKey.size());
    groupsByKey.forEach((key, group) -> writer.writeGroup(key, group.tokenCounts));
    return writer.output.finish();
  }

  private boolean isNumbered(int token) {
    return vocabulary.getCount(token) > 1
        && vocabulary.getLength(token) <= TextModel.MAX_TOKEN_BYTES;
  }

  /**
   * Returns the symbol of each occurrence that is spelled or predicted, and {@link
   * TextModel#FIRST_CLASS} for the others, which it counts by token in {@code useCounts}.
   */
  private byte[] predictTokens(int[] occurrences, int[] useCounts) {
    byte[] predictions = new byte[occurrences.length];
    int[] numbers = new int[vocabulary.size()];
    TextModel model = new TextModel();
    for (int index = 0, numberCount = 0; index < predictions.length; index++) {
      int token = occurrences[index] >>> FLAG_BITS;
      int number = numbers[token];
      if (number == 0) {
        predictions[index] = (byte) (isWord(token) ? TextModel.NEW_WORD : TextModel.NEW_SEPARATOR);
        numbers[token] = isNumbered(token) ? ++numberCount : 0;
      } else if (number == model.getMatch()) {
        predictions[index] = TextModel.MATCH;
      } else if (number == model.getSuccessor()) {
        predictions[index] = TextModel.SUCCESSOR;
      } else {
        predictions[index] = TextModel.FIRST_CLASS;
        useCounts[token]++;
      }
      model.addToken(numbers[token], predictions[index] == TextModel.MATCH);
    }
    return predictions;
  }

  private boolean isWord(int token) {
    return isLetter(vocabulary.getByte(token, 0));
  }

  /** Returns the symbol of each token in the field {@link TextModel#NEW_CLASS}. */
  private int[] assignClasses(int[] useCounts) {
    int[] classes = new int[useCounts.length];
    IntArrayList frequent = new IntArrayList();
    for (int token = 0; token < classes.length; token++) {
      if (useCounts[token] == 0) {
        classes[token] = isNumbered(token) ? TextModel.ONLY_PREDICTED : TextModel.UNIQUE;
      } else {
        int magnitude = (int) (2 * ContextTreeWriter.computeLogarithm(useCounts[token]));
        classes[token] =
            TextModel.FIRST_CLASS + MAX_SINGLETON_COUNT + 2 * magnitude + (isWord(token) ? 1 : 0);
      }
      if (useCounts[token] >= MIN_SINGLETON_USE_COUNT) {
        frequent.add(token);
      }
    }
    IntArrays.mergeSort(
        frequent.elements(),
        0,
        frequent.size(),
        (first, second) -> useCounts[second] - useCounts[first]);
    for (int rank = 0; rank < Math.min(frequent.size(), MAX_SINGLETON_COUNT); rank++) {
      classes[frequent.getInt(rank)] = TextModel.FIRST_CLASS + rank;
    }
    return classes;
  }

  /** The last pass over the occurrences. */
  private final class TokenWriter {
    final SymbolEncoder output = new SymbolEncoder();

    private final int[] occurrences;
    private final byte[] predictions;

    // By token.
    private final int[] classes;
    private final int[] indexesInClass;

    private final int[] classSizes = new int[FrequencyTable.SYMBOL_COUNT];
    private int history;
    private int groupIndex;
    private int writtenCount;

    TokenWriter(int[] occurrences, byte[] predictions, int[] classes) {
      this.occurrences = occurrences;
      this.predictions = predictions;
      this.classes = classes;
      indexesInClass = new int[classes.length];
    }

    void writeGroup(int key, IntArrayList tokenCounts) {
      output.writeNumber(TextModel.GROUP_HEADER, 0, key);
      output.writeNumber(TextModel.GROUP_HEADER, 0, tokenCounts.size());
      for (int index = 0; index < tokenCounts.size(); index++) {
        int count = tokenCounts.getInt(index);
        int symbol =
            output.writeNumber(
                TextModel.TOKEN_COUNT, TextModel.getTokenContext(history, groupIndex), count);
        history = history << Byte.SIZE | symbol;
        writeTokens(writtenCount, writtenCount + count);
        writtenCount += count;
      }
      groupIndex++;
    }

    private void writeTokens(int start, int end) {
      boolean isAfterWord = false;
      for (int index = start; index < end; index++) {
        int occurrence = occurrences[index];
        int token = occurrence >>> FLAG_BITS;
        int field = TextModel.getTokenField(index == start, isAfterWord, index == end - 1);
        if ((occurrence & KEEPS_LOWER_CASE) != 0) {
          writeSymbol(field, TextModel.LOWER_CASE);
        }
        int symbol = predictions[index];
        writeSymbol(field, symbol == TextModel.FIRST_CLASS ? classes[token] : symbol);
        if (symbol == TextModel.FIRST_CLASS) {
          NumberCode.writeUniform(
              output.rawBits, indexesInClass[token], classSizes[classes[token]]);
        } else if (symbol <= TextModel.NEW_WORD) {
          writeNewToken(token, symbol, field);
        }
        isAfterWord = isWord(token);
      }
    }

    private void writeSymbol(int field, int symbol) {
      output.writeSymbol(field, TextModel.getTokenContext(history, groupIndex), symbol);
      history = history << Byte.SIZE | symbol;
    }

    private void writeNewToken(int token, int wordBit, int tokenField) {
      int length = vocabulary.getLength(token);
      long context = (long) (groupIndex & 0xff) << Byte.SIZE | tokenField;
      int lengthSymbol = output.writeNumber(TextModel.LENGTH + wordBit, context, length - 1);
      for (int index = 0, byteHistory = 0; index < length; index++) {
        int value = vocabulary.getByte(token, index) & 0xff;
        output.writeSymbol(
            TextModel.BYTE + wordBit, TextModel.getByteContext(byteHistory, index, length), value);
        byteHistory = byteHistory << Byte.SIZE | value;
      }
      output.writeSymbol(
          TextModel.NEW_CLASS + wordBit, context << Byte.SIZE | lengthSymbol, classes[token]);
      indexesInClass[token] = classSizes[classes[token]]++;
    }
  }
}
