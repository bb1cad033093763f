package keel.core.edit.text;

import java.util.function.ToIntFunction;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.Text;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** An offset in the current text of a paragraph. */
public record TextLocation(Revision text, int offset) {
  /** Returns the location in the range of {@code member} nearest to {@code index} of its family. */
  static TextLocation of(NodeSource nodes, long member, int index) {
    return of(nodes, member, _ -> index);
  }

  private static TextLocation of(NodeSource nodes, long member, ToIntFunction<Text> indexFinder) {
    NodeText text = NodeText.of(nodes, nodes.getNode(Joins.findHost(nodes, member)));
    Revision revision = Revision.of(text);
    Revision.Part part = revision.parts().get(text.findSegment(member));
    int index = indexFinder.applyAsInt(part.familyText());
    return new TextLocation(
        revision, part.offset() + Math.clamp(index, part.start(), part.end()) - part.start());
  }

  /** Returns where the bound {@code key} of {@code family} lies in the shown text. */
  static TextLocation ofKey(NodeSource nodes, long family, int[] key) {
    long member =
        KeyRange.findOwner(nodes.getNode(family), EntryKind.TEXT_BOUNDARY, key, nodes.sites);
    return of(nodes, member, text -> text.getRank(key, nodes.sites));
  }

  /** Returns where {@code offset} of an earlier {@code revision} lies in the shown text. */
  static TextLocation ofOffset(NodeSource nodes, Revision revision, int offset) {
    Revision.Part part = revision.findPartEndingAt(offset);
    int[] left = part.getKeyBefore(part.getIndex(offset));
    return ofKey(nodes, part.family(), OrderKeys.getBoundAfter(left == null ? new int[0] : left));
  }

  /** Returns where {@code member} starts, or would start if its split were repeated. */
  static TextLocation ofStart(NodeSource nodes, Node member) {
    if (!member.isUndonePart() || member.textFamily == member.id) {
      return of(nodes, member.id, 0);
    }
    int index = nodes.getTextFamily(member).text.getRank(member.getBoundaryKey(), nodes.sites);
    return of(nodes, nodes.resolveUndonePart(member).id, index);
  }

  /**
   * Returns the words on both sides of the start of {@code member}.
   *
   * @param previous the paragraph before it, or null if it is not a paragraph of its own
   */
  public static WordContext findSurroundingsOfBreak(
      NodeSource nodes, @Nullable Node previous, Node member) {
    WordContext own = ofStart(nodes, member).getSurroundings();
    if (previous == null) {
      return own;
    }
    Revision text = Revision.of(NodeText.of(nodes, previous));
    return new WordContext(
        new TextLocation(text, text.length()).getSurroundings().before(), own.after());
  }

  WordContext getSurroundings() {
    return WordContext.of(text, offset, offset);
  }
}
