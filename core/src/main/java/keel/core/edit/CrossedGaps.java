package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.tree.ChildLists;
import keel.core.tree.NodeViews;
import org.jspecify.annotations.Nullable;

/**
 * The gaps between children that a move passes if it passes no content, as an indent does. Between
 * two consecutive texts of the manual there is one such gap on each level.
 *
 * @param gaps from the old position to the new one
 */
record CrossedGaps(boolean isForward, List<Gap> gaps) {
  /** The position before the child at {@code index}. */
  record Gap(Node parent, int index) {}

  /** Above the depth of a manual. It ends the search in a long list of empty nodes. */
  private static final int MAX_GAP_COUNT = 64;

  /** Returns null if a move of {@code node} to {@code index} in {@code parent} reorders content. */
  static @Nullable CrossedGaps find(NodeTable nodes, Node node, Node parent, int index) {
    return node.state != NodeState.LIVE
            || !parent.state.isVisible()
            || nodes.getOwner(node.placement).id == parent.id
        ? null
        : findInEitherDirection(nodes, node, parent, index);
  }

  /** As {@link #find}, for a live {@code node} and any visible {@code parent}, also its own. */
  static boolean passesContent(NodeTable nodes, Node node, Node parent, int index) {
    return findInEitherDirection(nodes, node, parent, index) == null;
  }

  private static @Nullable CrossedGaps findInEitherDirection(
      NodeTable nodes, Node node, Node parent, int index) {
    Node oldParent = nodes.getOwner(node.placement);
    int oldIndex = ChildLists.findChild(nodes, oldParent, node.id);
    Gap target = new Gap(parent, index);
    CrossedGaps backward = findPath(nodes, new Gap(oldParent, oldIndex), target, false);
    return backward != null
        ? backward
        : findPath(nodes, new Gap(oldParent, oldIndex + 1), target, true);
  }

  private static @Nullable CrossedGaps findPath(
      NodeTable nodes, Gap start, Gap target, boolean isForward) {
    List<Gap> gaps = new ArrayList<>();
    for (Gap gap = start;
        gap != null && gaps.size() < MAX_GAP_COUNT;
        gap = findAdjacentGap(nodes, gap, isForward)) {
      gaps.add(gap);
      if (gap.parent.id == target.parent.id && gap.index == target.index) {
        return new CrossedGaps(isForward, gaps);
      }
    }
    return null;
  }

  /** Returns null if a label or text, or the end of the manual, comes first. */
  private static @Nullable Gap findAdjacentGap(NodeTable nodes, Gap gap, boolean isForward) {
    int childIndex = isForward ? gap.index : gap.index - 1;
    if (childIndex < 0 || childIndex == gap.parent.getChildCount()) {
      Node outer = nodes.getParent(gap.parent);
      return outer == null || (!isForward && NodeViews.hasOwnContent(nodes, gap.parent))
          ? null
          : new Gap(outer, ChildLists.findChild(nodes, outer, gap.parent.id) + (isForward ? 1 : 0));
    }
    Node child = nodes.findVisibleNode(gap.parent.getChild(childIndex));
    if (child == null) {
      return new Gap(gap.parent, gap.index + (isForward ? 1 : -1));
    }
    if (isForward) {
      return NodeViews.hasOwnContent(nodes, child) ? null : new Gap(child, 0);
    }
    return new Gap(child, child.getChildCount());
  }
}
