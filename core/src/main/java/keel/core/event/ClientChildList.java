package keel.core.event;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.ChildLists;
import org.jspecify.annotations.Nullable;

/**
 * The children of one parent as a client holds them while it replays an executed form. The list is
 * kept as its difference from the list before the transaction, so a long table is not copied.
 */
final class ClientChildList {
  private final NodeSource before;
  private final NodeSource after;
  private final long parentId;
  private @Nullable VisibleChildren oldChildren;
  private @Nullable VisibleChildren newChildren;

  /** The old indexes of the children that have left, in ascending order. */
  private final IntArrayList removedIndexes = new IntArrayList();

  private int addedCount;

  /** The new index of the latest added child. */
  private int latestIndex = -1;

  /** The number of old children that precede the latest added child. */
  private int precedingCount;

  ClientChildList(NodeSource before, NodeSource after, long parentId) {
    this.before = before;
    this.after = after;
    this.parentId = parentId;
  }

  void removeChild(long child) {
    int index = getOldChildren().findIndex(child);
    removedIndexes.add(countRemovedBefore(index), index);
  }

  /**
   * Adds {@code child} directly after its final predecessor, and returns its index. Children are
   * added in their final order, so that predecessor has not moved, or was the latest to be added.
   */
  int addChild(long child) {
    if (newChildren == null) {
      newChildren = new VisibleChildren(after, parentId);
    }
    if (newChildren.getChild(++latestIndex) != child) {
      latestIndex = newChildren.findIndex(child);
      precedingCount = getOldChildren().findIndex(newChildren.getChild(latestIndex - 1)) + 1;
    }
    return precedingCount - countRemovedBefore(precedingCount) + addedCount++;
  }

  private VisibleChildren getOldChildren() {
    if (oldChildren == null) {
      oldChildren = new VisibleChildren(before, parentId);
    }
    return oldChildren;
  }

  private int countRemovedBefore(int index) {
    int found = IntArrays.binarySearch(removedIndexes.elements(), 0, removedIndexes.size(), index);
    return found >= 0 ? found : ~found;
  }

  /** The visible children of a visible node. */
  private static final class VisibleChildren {
    private final NodeSource nodes;
    private final Node parent;

    /** Null for a live parent, which lists no deleted child. */
    private final @Nullable LongArrayList filtered;

    VisibleChildren(NodeSource nodes, long parentId) {
      this.nodes = nodes;
      parent = nodes.getNode(parentId);
      filtered =
          parent.state == NodeState.LIVE ? null : ChildLists.getVisibleChildren(nodes, parent);
    }

    long getChild(int index) {
      return filtered == null ? parent.getChild(index) : filtered.getLong(index);
    }

    int findIndex(long child) {
      return filtered == null
          ? ChildLists.findChild(nodes, parent, child)
          : filtered.indexOf(child);
    }
  }
}
