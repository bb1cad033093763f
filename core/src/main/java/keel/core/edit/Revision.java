package keel.core.edit;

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
