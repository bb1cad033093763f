package keel.core.edit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import keel.core.state.KeyRange;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.state.WordChanges;
import keel.core.tree.CompoundWords;
import keel.core.tree.NodeText;
import keel.core.tree.TextSlice;
import keel.core.tree.Words;

/** The {@link NodeText} of {@code node} at one time. Immutable; it holds ids, never nodes. */
record Revision(long node, List<Part> parts) implements CharSequence {
  /**
   * One segment: the indexes from start to end of its family's text, at {@code offset} of the
   * whole.
   *
   * @param wordChanges the family's word changes at that time
   */
  record Part(
      long family,
      Text familyText,
      WordChanges wordChanges,
      KeyRange range,
      int start,
      int end,
      int offset) {
    int getEndOffset() {
      return offset + end - start;
    }

    /** Returns the index in {@code familyText} that is nearest to an offset of the whole text. */
    int getIndex(int textOffset) {
      return Math.clamp((long) start + textOffset - offset, start, end);
    }

    /** Returns whether a word change lies between the characters on both sides of an offset. */
    boolean hasErasedWord(int textOffset, SiteTable sites) {
      int index = getIndex(textOffset);
      int[] lower = index > start ? familyText.getKey(index - 1) : range.lower();
      int[] upper = index < end ? familyText.getKey(index) : range.upper();
      int change = wordChanges.findEndingAfter(lower, 0, sites);
      return change < wordChanges.size()
          && (upper == null
              || OrderKeys.compare(wordChanges.get(change).first(), upper, sites) < 0);
    }
  }

  static Revision of(NodeText text) {
    List<Part> parts = new ArrayList<>(text.segments().size());
    int offset = 0;
    for (NodeText.Segment segment : text.segments()) {
      TextSlice slice = segment.slice();
      parts.add(
          new Part(
              slice.family().id,
              slice.family().text,
              slice.family().wordChanges,
              slice.range(),
              slice.start(),
              slice.end(),
              offset));
      offset += slice.length();
    }
    return new Revision(text.getNode().id, parts);
  }

  /** Returns the first part that ends at or after {@code offset}. */
  Part findPartEndingAt(int offset) {
    int index = 0;
    while (parts.get(index).getEndOffset() < offset) {
      index++;
    }
    return parts.get(index);
  }

  /**
   * Returns the part that receives an insertion at {@code offset}. Between two parts, it is the one
   * with the word that the insertion changes, so that a concurrent change of it is a conflict.
   */
  Part findInsertionPart(int offset, boolean isReplacement, SiteTable sites) {
    if (parts.size() > 1
        && !isReplacement
        && !CompoundWords.isInWord(this, offset - 1)
        && !CompoundWords.isInWord(this, offset)) {
      for (Part part : parts) {
        if (part.offset() <= offset
            && offset <= part.getEndOffset()
            && part.hasErasedWord(offset, sites)) {
          return part;
        }
      }
    }
    Part left = findPartEndingAt(offset);
    boolean bindsRight =
        offset == left.getEndOffset()
            && offset < length()
            && (isReplacement || offset == 0 || Words.isSeparator(charAt(offset - 1)));
    return bindsRight ? findPartEndingAt(offset + 1) : left;
  }

  /**
   * Returns the offset of one character in each piece of a {@link CompoundWords compound word} that
   * a replacement of {@code from} to {@code to} by {@code insert} changes and does not remove.
   */
  IntList listChangedPieces(int from, int to, String insert) {
    IntList offsets = new IntArrayList(0);
    boolean startsWithWord =
        insert.isEmpty() ? CompoundWords.isInWord(this, to) : !Words.isSeparator(insert.charAt(0));
    boolean endsWithWord =
        insert.isEmpty()
            ? CompoundWords.isInWord(this, from - 1)
            : !Words.isSeparator(insert.charAt(insert.length() - 1));
    if (startsWithWord || (from < to && CompoundWords.isInWord(this, from))) {
      for (int offset = CompoundWords.findStart(this, from); offset < from; offset++) {
        addIfPieceEnds(offset, offset + 1, offset + 1 < from, offsets);
      }
    }
    if (endsWithWord || (from < to && CompoundWords.isInWord(this, to - 1))) {
      for (int offset = CompoundWords.findEnd(this, to) - 1; offset >= to; offset--) {
        addIfPieceEnds(offset, offset - 1, offset > to, offsets);
      }
    }
    return offsets;
  }

  /**
   * Adds {@code offset} if its piece ends towards {@code neighbor}. The piece that adjoins a splice
   * within one part is recorded with the splice itself.
   */
  private void addIfPieceEnds(int offset, int neighbor, boolean isNeighborInWord, IntList offsets) {
    if (neighbor >= 0
        && neighbor < length()
        && charAt(offset) != ' '
        && ((isNeighborInWord && charAt(neighbor) == ' ')
            || findPartEndingAt(offset + 1).offset() != findPartEndingAt(neighbor + 1).offset())) {
      offsets.add(offset);
    }
  }

  @Override
  public int length() {
    return parts.getLast().getEndOffset();
  }

  @Override
  public char charAt(int index) {
    Part part = findPartEndingAt(index + 1);
    return part.familyText().charAt(part.getIndex(index));
  }

  @Override
  public String subSequence(int from, int to) {
    StringBuilder characters = new StringBuilder();
    for (Part part : parts) {
      characters.append(part.familyText().substring(part.getIndex(from), part.getIndex(to)));
    }
    return characters.toString();
  }

  @Override
  public String toString() {
    return subSequence(0, length());
  }
}
