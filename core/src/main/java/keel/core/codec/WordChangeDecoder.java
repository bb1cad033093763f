package keel.core.codec;

import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import keel.core.text.Words;

/**
 * Reads the word changes that follow the runs in a record of format 1. Each is a tag of the flags
 * below and then, unless a flag implies it, the offset of its first character from the previous
 * change's, its length, first key, last key, word and id.
 */
final class WordChangeDecoder {
  /** The first key is that of a present character. */
  static final int HAS_FIRST_CHARACTER = 1;

  static final int HAS_LAST_CHARACTER = 2;

  /** The word is the present text between the keys. */
  static final int IS_SHOWN = 4;

  /** That text ends at the next separator. */
  static final int IS_WHOLE_WORD = 8;

  /** The id is that of {@link #predictChangeId}; otherwise their difference follows. */
  static final int HAS_PREDICTED_ID = 16;

  /** Two bits: how many runs after that of the first character the base run is, or none. */
  static final int BASE_RUN_SHIFT = 5;

  static final int NO_BASE_RUN = 3;

  /** The first character is the second after the previous change's last, as in typed text. */
  static final int FOLLOWS_PREVIOUS = 128;

  private final NodeDecoder decoder;
  private final RunDecoder runDecoder;
  private final ByteReader input;

  WordChangeDecoder(NodeDecoder decoder, RunDecoder runDecoder) {
    this.decoder = decoder;
    this.runDecoder = runDecoder;
    this.input = decoder.input;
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
          (flags & FOLLOWS_PREVIOUS) != 0
              ? Math.min(to + 1, characters.length())
              : from + input.readInt(characters.length() - from);
      while (runIndex < runs.length && runStart + runs[runIndex].length() <= from) {
        runStart += runs[runIndex++].length();
      }
      to =
          (flags & IS_WHOLE_WORD) != 0
              ? findWordEnd(characters, from, characters.length())
              : from + input.readInt(characters.length() - from);
      int[] first =
          (flags & HAS_FIRST_CHARACTER) != 0
              ? getKey(runs, runIndex, from - runStart)
              : readKeyAfter(text, from - 1);
      int[] last =
          (flags & HAS_LAST_CHARACTER) != 0
              ? getKey(runs, runIndex, to - 1 - runStart)
              : readKeyAfter(text, to - 1);
      String word = (flags & IS_SHOWN) != 0 ? characters.substring(from, to) : input.readString();
      long id = readChangeId(flags, runs, runIndex, to - runStart);
      changes[index] = new Entry.WordChange(id, first, last, word);
    }
    return changes;
  }

  private long readChangeId(int flags, Run[] runs, int runIndex, int wordEnd) {
    int base = getBaseRun(flags);
    if (base == NO_BASE_RUN) {
      return decoder.readId();
    }
    if (runIndex + base >= runs.length) {
      throw new MalformedDataException("word change with base run " + (runIndex + base));
    }
    long distance = (flags & HAS_PREDICTED_ID) != 0 ? 0 : input.readSignedVarint();
    return predictChangeId(runs, runIndex, base, wordEnd) + distance;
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
    return runDecoder.readKey(input.readInt(Integer.MAX_VALUE), getNearestCharacter(text, index));
  }

  /** Returns the character at {@code index}, or the nearest one, as a run. */
  private static Run getNearestCharacter(Text text, int index) {
    return text.length() == 0
        ? RunEncoder.START
        : new Run(text.getKey(Math.clamp(index, 0, text.length() - 1)), 1, Run.ORIGINAL_ONLY);
  }

  /**
   * Returns the id of the character in the run {@code firstRun + base} that is nearest to the last
   * one of a word, which ends at {@code wordEnd} after the start of {@code firstRun}.
   */
  private static long predictChangeId(Run[] runs, int firstRun, int base, int wordEnd) {
    int index = wordEnd - 1;
    for (int skipped = firstRun; skipped < firstRun + base; skipped++) {
      index -= runs[skipped].length();
    }
    Run run = runs[firstRun + base];
    int offset =
        run.getOffset() + OrderKeys.OFFSET_STEP * Math.max(0, Math.min(index, run.length() - 1));
    return PackedIds.pack(run.getSiteIndex(), Math.abs(offset / OrderKeys.OFFSET_STEP));
  }

  static int getBaseRun(int flags) {
    return flags >> BASE_RUN_SHIFT & NO_BASE_RUN;
  }

  private static int findWordEnd(String characters, int from, int limit) {
    int end = from;
    while (end < limit && !Words.isSeparator(characters.charAt(end))) {
      end++;
    }
    return end;
  }
}
