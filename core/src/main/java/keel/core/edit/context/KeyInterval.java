package keel.core.edit.context;

import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.tree.ChildLists;
import org.jspecify.annotations.Nullable;

/** The keys on both sides of a position among a parent's children; null is unbounded. */
public record KeyInterval(int @Nullable [] left, int @Nullable [] right) {
  /**
   * Returns the gap before the child at {@code index}, as if {@code excluded} were not a child. The
   * ends of the list are bounded by the parent's range in its family.
   */
  public static KeyInterval before(NodeTable nodes, Node parent, int index, long excluded) {
    int leftIndex = index > 0 && parent.getChild(index - 1) == excluded ? index - 2 : index - 1;
    int rightIndex =
        index < parent.getChildCount() && parent.getChild(index) == excluded ? index + 1 : index;
    KeyRange range =
        KeyRange.ofMember(nodes.getNode(parent.childFamily), EntryKind.CHILD_BOUNDARY, parent.id);
    return new KeyInterval(
        leftIndex < 0 ? range.lower() : ChildLists.getChildKey(nodes, parent, leftIndex),
        rightIndex == parent.getChildCount()
            ? range.upper()
            : ChildLists.getChildKey(nodes, parent, rightIndex));
  }
}
