package keel.core.edit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import keel.core.tree.CompoundWords;
import keel.core.tree.Words;

/**
 * Finds the pieces of the {@link CompoundWords compound words} that a splice changes or creates,
 * other than those that {@link WordChangeRecorder} records with the splice itself.
 */
final class ChangedPieces {
  /** A view of {@code text} with {@code insert} instead of the range. */
  private record SplicedText(Revision text, int from, int to, String insert)
      implements CharSequence {
    @Override
    public int length() {
      return text.length() - (to - from) + insert.length();
    }

    @Override
    public char charAt(int index) {
      if (index < from) {
        return text.charAt(index);
      }
      int insertEnd = from + insert.length();
      return index < insertEnd ? insert.charAt(index - from) : text.charAt(to + index - insertEnd);
    }

    @Override
    public String subSequence(int start, int end) {
      return toString().substring(start, end);
    }

    @Override
    public String toString() {
      return text.subSequence(0, from) + insert + text.subSequence(to, text.length());
    }
  }

  private ChangedPieces() {}

  /**
   * Returns the offset in {@code before} of one character of each piece, for a replacement of
   * {@code from} to {@code to} by {@code insert}.
   */
  static int[] findOffsets(Revision before, int from, int to, String insert) {
    CharSequence after = new SplicedText(before, from, to, insert);
    int insertEnd = from + insert.length();
    IntArrayList offsets = new IntArrayList(0);
    if (CompoundWords.spansOffset(before, from) || CompoundWords.spansOffset(after, from)) {
      boolean isRecorded = Words.spansOffset(before, from) || Words.spansOffset(after, from);
      int start =
          Math.min(CompoundWords.findStart(before, from), CompoundWords.findStart(after, from));
      for (int offset = start; offset < from; offset++) {
        boolean isSeparated = offset + 1 < from ? before.charAt(offset + 1) == ' ' : !isRecorded;
        if (endsPiece(before, offset, offset + 1, isSeparated)) {
          offsets.add(offset);
        }
      }
    }
    if (CompoundWords.spansOffset(before, to) || CompoundWords.spansOffset(after, insertEnd)) {
      boolean isRecorded = Words.spansOffset(before, to) || Words.spansOffset(after, insertEnd);
      int end =
          Math.max(
              CompoundWords.findEnd(before, to),
              CompoundWords.findEnd(after, insertEnd) - insertEnd + to);
      for (int offset = end - 1; offset >= to; offset--) {
        boolean isSeparated = offset > to ? before.charAt(offset - 1) == ' ' : !isRecorded;
        if (endsPiece(before, offset, offset - 1, isSeparated)) {
          offsets.add(offset);
        }
      }
    }
    return offsets.toIntArray();
  }

  /** Returns whether {@code offset} is the last character of a piece towards {@code neighbor}. */
  private static boolean endsPiece(Revision text, int offset, int neighbor, boolean isSeparated) {
    return (isSeparated || areInTwoParts(text, offset, neighbor)) && text.charAt(offset) != ' ';
  }

  private static boolean areInTwoParts(Revision text, int offset, int neighbor) {
    return neighbor >= 0
        && neighbor < text.length()
        && text.findPartEndingAt(offset + 1).offset()
            != text.findPartEndingAt(neighbor + 1).offset();
  }
}
