package keel.core.edit.context;

import java.util.ArrayList;
import java.util.List;
import keel.core.paragraph.NodeText;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.TextRange;
import keel.core.text.Words;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** The {@link NodeText} of {@code node} at one time. Immutable; it holds ids, never nodes. */
public record Revision(long node, List<Part> parts) implements CharSequence {
  /**
   * One segment: the indexes from start to end of its family's text, at {@code offset} of the
   * whole.
   */
  public record Part(long family, Text familyText, KeyRange range, int start, int end, int offset) {
    public int getEndOffset() {
      return offset + end - start;
    }

    public int @Nullable [] getKeyBefore(int index) {
      return index > start ? familyText.getKey(index - 1) : range.lower();
    }

    public int @Nullable [] getKeyAt(int index) {
      return index < end ? familyText.getKey(index) : range.upper();
    }

    /**
     * Returns the keys between the characters that adjoin the offsets {@code from} to {@code to}.
     */
    public TextRange getKeyRange(Node holder, int from, int to) {
      return TextRange.of(
          holder, new KeyRange(getKeyBefore(getIndex(from)), getKeyAt(getIndex(to))));
    }

    /** Returns the index in {@code familyText} that is nearest to an offset of the whole text. */
    public int getIndex(int textOffset) {
      return Math.clamp((long) start + textOffset - offset, start, end);
    }
  }

  public static Revision of(NodeText text) {
    List<Part> parts = new ArrayList<>(text.segments().size());
    int offset = 0;
    for (NodeText.Segment segment : text.segments()) {
      TextSlice slice = segment.slice();
      parts.add(
          new Part(
              slice.family().id,
              slice.family().text,
              slice.range(),
              slice.start(),
              slice.end(),
              offset));
      offset += slice.length();
    }
    return new Revision(text.getNode().id, parts);
  }

  /** Returns the same key ranges with {@code text} as the text of {@code family}. */
  public Revision replaceFamilyText(long family, Text text, SiteTable sites) {
    List<Part> changed = new ArrayList<>(parts.size());
    for (Part part : parts) {
      Text own = part.family == family ? text : part.familyText;
      changed.add(
          new Part(
              part.family,
              own,
              part.range,
              part.range.getStart(own, sites),
              part.range.getEnd(own, sites),
              changed.isEmpty() ? 0 : changed.getLast().getEndOffset()));
    }
    return new Revision(node, changed);
  }

  /** Returns the first part that ends at or after {@code offset}. */
  public Part findPartEndingAt(int offset) {
    int index = 0;
    while (parts.get(index).getEndOffset() < offset) {
      index++;
    }
    return parts.get(index);
  }

  /** Returns the part that receives an insertion: between two parts, the one with its word. */
  public Part findInsertionPart(int offset, boolean isReplacement) {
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
