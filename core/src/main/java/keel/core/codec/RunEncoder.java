package keel.core.codec;

import keel.core.ByteWriter;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.tree.Words;

/**
 * Writes the runs and word changes of a stored record, for {@link RunDecoder}. They are most of
 * what typing adds to a live node, so each is written as its difference from what the text
 * predicts.
 *
 * <p>The runs are their count and, for each, a key, the length unless it is the last run, and the
 * copies if the key's extra bit is set. A key follows the last character of the previous run. It is
 * a tag (the number of segments that agree in digit and site, the number of further segments in two
 * bits, {@link #HAS_OFFSET_DELTA} and the extra bit); the rest of the second number if it is 3 or
 * more; the difference of the last agreeing offset from the expected one; and the further segments.
 *
 * <p>A word change is a tag of the flags below and then, unless a flag implies it, the offset of
 * its first character from the previous change's, its length, first key, last key, word and id.
 */
final class RunEncoder {
  static final int HAS_OFFSET_DELTA = 2;
  static final int MAX_INLINE_SEGMENT_COUNT = 3;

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

  /** What the first run follows. */
  static final Run START = new Run(new int[] {0, SiteTable.INITIAL_SITE, 0}, 1, Run.ORIGINAL_ONLY);

  private static final int MAX_ID_DISTANCE = 1 << 13;
  private static final int MAX_SCANNED_RUN_COUNT = 16;

  private final NodeEncoder encoder;
  private final ByteWriter output;
  private final SiteTable sites;

  RunEncoder(NodeEncoder encoder, SiteTable sites) {
    this.encoder = encoder;
    this.output = encoder.output;
    this.sites = sites;
  }

  /** Returns the offset that a key is expected to have in the segment that ends at {@code end}. */
  static int predictOffset(Run previous, int end, boolean isLastSegment) {
    int stepCount = (end == previous.key().length ? previous.length() - 1 : 0);
    return previous.key()[end - 1] + OrderKeys.OFFSET_STEP * (stepCount + (isLastSegment ? 1 : 0));
  }

  /** Returns the character at {@code index}, or the nearest one, as a run. */
  static Run getNearestCharacter(Text text, int index) {
    return text.length() == 0
        ? START
        : new Run(text.getKey(Math.clamp(index, 0, text.length() - 1)), 1, Run.ORIGINAL_ONLY);
  }

  /**
   * Returns the id of the character in the run {@code firstRun + base} that is nearest to the last
   * one of a word, which ends at {@code wordEnd} after the start of {@code firstRun}.
   */
  static long predictChangeId(Run[] runs, int firstRun, int base, int wordEnd) {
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

  static int findWordEnd(String characters, int from, int limit) {
    int end = from;
    while (end < limit && !Words.isSeparator(characters.charAt(end))) {
      end++;
    }
    return end;
  }

  void writeRuns(Run[] runs) {
    output.writeVarint(runs.length);
    Run previous = START;
    for (int index = 0; index < runs.length; index++) {
      Run run = runs[index];
      boolean isRestored = run.copies().length > 1 || run.copies()[0] != Run.ORIGINAL;
      writeKey(run.key(), previous, isRestored);
      if (index < runs.length - 1) {
        output.writeVarint(run.length());
      }
      if (isRestored) {
        output.writeVarint(run.copies().length);
        for (long copy : run.copies()) {
          encoder.writeId(copy);
        }
      }
      previous = run;
    }
  }

  /** The {@code changes} are in order of first key. */
  void writeWordChanges(Entry.WordChange[] changes, Text text) {
    Run[] runs = text.getRuns();
    String characters = text.getCharacters();
    int runIndex = 0;
    int runStart = 0;
    int previousFrom = 0;
    int previousTo = -1;
    for (Entry.WordChange change : changes) {
      int from = findCharacter(text, runs, runIndex, runStart, change.first());
      int flags = from >= 0 ? HAS_FIRST_CHARACTER : 0;
      from = from >= 0 ? from : text.getRank(change.first(), sites);
      while (runIndex < runs.length && runStart + runs[runIndex].length() <= from) {
        runStart += runs[runIndex++].length();
      }
      int to = findCharacter(text, runs, runIndex, runStart, change.last()) + 1;
      flags |= to > from ? HAS_LAST_CHARACTER : 0;
      to = to > from ? to : Math.max(from, text.getRankAfter(change.last(), sites));
      boolean isShown =
          change.word().length() == to - from && characters.startsWith(change.word(), from);
      boolean isWholeWord =
          findWordEnd(characters, from, Math.min(to + 1, characters.length())) == to;
      flags |= (isShown ? IS_SHOWN : 0) | (isWholeWord ? IS_WHOLE_WORD : 0);
      int base = findBaseRun(runs, runIndex, to - runStart, change.id());
      long distance =
          base == NO_BASE_RUN
              ? 0
              : change.id() - predictChangeId(runs, runIndex, base, to - runStart);
      flags |=
          (distance == 0 ? HAS_PREDICTED_ID : 0) | (from == previousTo + 1 ? FOLLOWS_PREVIOUS : 0);
      output.writeByte(flags | base << BASE_RUN_SHIFT);
      if ((flags & FOLLOWS_PREVIOUS) == 0) {
        output.writeVarint(from - previousFrom);
      }
      previousFrom = from;
      previousTo = to;
      if ((flags & IS_WHOLE_WORD) == 0) {
        output.writeVarint(to - from);
      }
      if ((flags & HAS_FIRST_CHARACTER) == 0) {
        writeKey(change.first(), getNearestCharacter(text, from - 1), false);
      }
      if ((flags & HAS_LAST_CHARACTER) == 0) {
        writeKey(change.last(), getNearestCharacter(text, to - 1), false);
      }
      if (!isShown) {
        output.writeString(change.word());
      }
      if (base == NO_BASE_RUN) {
        encoder.writeId(change.id());
      } else if (distance != 0) {
        output.writeSignedVarint(distance);
      }
    }
  }

  private void writeKey(int[] key, Run previous, boolean extraBit) {
    int[] base = previous.key();
    int end = 0;
    while (end < key.length
        && end < base.length
        && key[end] == base[end]
        && key[end + 1] == base[end + 1]
        && (end == 0 || key[end - 1] == base[end - 1])) {
      end += OrderKeys.SEGMENT_LENGTH;
    }
    int delta = end == 0 ? 0 : key[end - 1] - predictOffset(previous, end, end == key.length);
    int addedCount = (key.length - end) / OrderKeys.SEGMENT_LENGTH;
    output.writeVarint(
        (long) (end / OrderKeys.SEGMENT_LENGTH) << 4
            | Math.min(addedCount, MAX_INLINE_SEGMENT_COUNT) << 2
            | (delta != 0 ? HAS_OFFSET_DELTA : 0)
            | (extraBit ? 1 : 0));
    if (addedCount >= MAX_INLINE_SEGMENT_COUNT) {
      output.writeVarint(addedCount - MAX_INLINE_SEGMENT_COUNT);
    }
    if (delta != 0) {
      output.writeSignedVarint(delta);
    }
    for (int at = end; at < key.length; at += OrderKeys.SEGMENT_LENGTH) {
      encoder.writeSegment(key, at);
    }
  }

  /** Returns the index of the character with {@code key} in the runs from one on, or -1. */
  private int findCharacter(Text text, Run[] runs, int firstRun, int firstStart, int[] key) {
    int last = key.length - 1;
    int start = firstStart;
    for (int index = firstRun; index < runs.length; index++) {
      if (index == firstRun + MAX_SCANNED_RUN_COUNT) {
        int rank = text.getRank(key, sites);
        return text.getRankAfter(key, sites) > rank ? rank : -1;
      }
      Run run = runs[index];
      long distance = (long) key[last] - run.getOffset();
      if (distance >= 0
          && distance < (long) OrderKeys.OFFSET_STEP * run.length()
          && (int) distance % OrderKeys.OFFSET_STEP == 0
          && key.length == run.key().length
          && OrderKeys.sharesRunPrefix(key, run.key())) {
        return start + (int) distance / OrderKeys.OFFSET_STEP;
      }
      start += run.length();
    }
    return -1;
  }

  private static int findBaseRun(Run[] runs, int firstRun, int wordEnd, long id) {
    int best = NO_BASE_RUN;
    long minDistance = MAX_ID_DISTANCE;
    for (int base = 0;
        base < NO_BASE_RUN && firstRun + base < runs.length && minDistance > 0;
        base++) {
      long distance = Math.abs(id - predictChangeId(runs, firstRun, base, wordEnd));
      if (distance < minDistance) {
        minDistance = distance;
        best = base;
      }
    }
    return best;
  }
}
