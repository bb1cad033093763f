package keel.core.codec;

import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.Text;

/** Reads what {@link RunEncoder} wrote. Bad input throws {@link MalformedDataException}. */
final class RunDecoder {
  private final NodeDecoder decoder;
  private final ByteReader input;

  RunDecoder(NodeDecoder decoder) {
    this.decoder = decoder;
    this.input = decoder.input;
  }

  Run[] readRuns(int textLength) {
    Run[] runs = new Run[input.readInt(textLength)];
    Run previous = RunEncoder.START;
    int remainingLength = textLength;
    for (int index = 0; index < runs.length; index++) {
      int tag = input.readInt(Integer.MAX_VALUE);
      int[] key = readKey(tag, previous);
      int length = index < runs.length - 1 ? input.readInt(remainingLength) : remainingLength;
      remainingLength -= length;
      previous = new Run(key, length, (tag & 1) != 0 ? readCopies() : Run.ORIGINAL_ONLY);
      runs[index] = previous;
    }
    if (remainingLength > 0) {
      throw new MalformedDataException("text of length " + textLength + " has no run");
    }
    return runs;
  }

  Entry.WordChange[] readWordChanges(int count, Text text) {
    Entry.WordChange[] changes = new Entry.WordChange[count];
    Run[] runs = text.getRuns();
    String characters = text.getCharacters();
    int runIndex = 0;
    int runStart = 0;
    int from = 0;
    int to = -1;
    for (int index = 0; index < count; index++) {
      int flags = input.readByte();
      from =
          (flags & RunEncoder.FOLLOWS_PREVIOUS) != 0
              ? Math.min(to + 1, characters.length())
              : from + input.readInt(characters.length() - from);
      while (runIndex < runs.length && runStart + runs[runIndex].length() <= from) {
        runStart += runs[runIndex++].length();
      }
      to =
          (flags & RunEncoder.IS_WHOLE_WORD) != 0
              ? RunEncoder.findWordEnd(characters, from, characters.length())
              : from + input.readInt(characters.length() - from);
      int[] first =
          (flags & RunEncoder.HAS_FIRST_CHARACTER) != 0
              ? getKey(runs, runIndex, from - runStart)
              : readKeyAfter(text, from - 1);
      int[] last =
          (flags & RunEncoder.HAS_LAST_CHARACTER) != 0
              ? getKey(runs, runIndex, to - 1 - runStart)
              : readKeyAfter(text, to - 1);
      String word =
          (flags & RunEncoder.IS_SHOWN) != 0 ? characters.substring(from, to) : input.readString();
      long id = readChangeId(flags, runs, runIndex, to - runStart);
      changes[index] = new Entry.WordChange(id, first, last, word);
    }
    return changes;
  }

  private long readChangeId(int flags, Run[] runs, int runIndex, int wordEnd) {
    int base = RunEncoder.getBaseRun(flags);
    if (base == RunEncoder.NO_BASE_RUN) {
      return decoder.readId();
    }
    if (runIndex + base >= runs.length) {
      throw new MalformedDataException("word change with base run " + (runIndex + base));
    }
    long distance = (flags & RunEncoder.HAS_PREDICTED_ID) != 0 ? 0 : input.readSignedVarint();
    return RunEncoder.predictChangeId(runs, runIndex, base, wordEnd) + distance;
  }

  /** Returns the key of the character that is {@code offset} after the start of a run. */
  private static int[] getKey(Run[] runs, int firstRun, int offset) {
    int rest = offset;
    for (int index = firstRun; index < runs.length && rest >= 0; index++) {
      if (rest < runs[index].length()) {
        return runs[index].getKey(rest);
      }
      rest -= runs[index].length();
    }
    throw new MalformedDataException("word change outside the text");
  }

  private int[] readKeyAfter(Text text, int index) {
    return readKey(input.readInt(Integer.MAX_VALUE), RunEncoder.getNearestCharacter(text, index));
  }

  private int[] readKey(int tag, Run previous) {
    int end = (tag >> 4) * OrderKeys.SEGMENT_LENGTH;
    int addedCount = tag >> 2 & RunEncoder.MAX_INLINE_SEGMENT_COUNT;
    if (addedCount == RunEncoder.MAX_INLINE_SEGMENT_COUNT) {
      addedCount += input.readCount();
    }
    int length = end + addedCount * OrderKeys.SEGMENT_LENGTH;
    if (end > previous.key().length || length <= 0) {
      throw new MalformedDataException("key of length " + length + " with tag " + tag);
    }
    int[] key = Arrays.copyOf(previous.key(), length);
    int delta = (tag & RunEncoder.HAS_OFFSET_DELTA) != 0 ? (int) input.readSignedVarint() : 0;
    if (end > 0) {
      key[end - 1] = RunEncoder.predictOffset(previous, end, end == length) + delta;
    }
    for (int at = end; at < length; at += OrderKeys.SEGMENT_LENGTH) {
      decoder.readSegment(key, at);
    }
    return key;
  }

  private long[] readCopies() {
    long[] ids = new long[input.readCount()];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = decoder.readId();
    }
    return ids;
  }
}
