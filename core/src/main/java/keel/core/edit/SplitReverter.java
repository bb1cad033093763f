package keel.core.edit;

import java.util.List;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.UndoneSplits;

/** Undoes and redoes the split of a child list. */
final class SplitReverter {
  private final EditContext edit;
  private final MoveOperations moves;
  private final ValueOperations values;

  SplitReverter(EditContext edit, MoveOperations moves, ValueOperations values) {
    this.edit = edit;
    this.moves = moves;
    this.values = values;
  }

  /**
   * Reverts a split whose halves are still siblings, unless others have written in the second. See
   * {@link UndoneSplits}.
   */
  void joinChildren(Node sibling) {
    if (sibling.state != NodeState.LIVE) {
      return;
    }
    if (canReturnChildren(sibling) && !new ForeignContent(edit, List.of()).isInNode(sibling)) {
      List<Inverse> steps = edit.captureInverses(() -> removeSecondHalf(sibling));
      edit.inverses.add(new Inverse.SplitChildren(sibling.id, steps));
    }
  }

  /**
   * Returns false if a newer split lies between {@code half} and a child that {@code steps} would
   * return to it. The child would pass that split's node, and so change the order.
   */
  boolean canRepeatSplit(Node half, List<Inverse> steps) {
    long previousMember = findPreviousMember(half);
    for (Inverse step : steps) {
      if (step instanceof Inverse.RevertMove move) {
        Node child = edit.nodes.getNode(move.node());
        if (MoveOperations.isUnmovedSince(child, move)
            && edit.nodes.getOwner(child.placement).id != previousMember) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the last visible sibling before {@code half} in its split family, or none. */
  private long findPreviousMember(Node half) {
    Node parent = edit.nodes.getOwner(half.placement);
    int index = ChildLists.getRank(edit.nodes, parent, half.placement.key(), PackedIds.NONE);
    while (--index >= 0) {
      if (edit.nodes.getNode(parent.getChild(index)).childFamily == half.childFamily) {
        return parent.getChild(index);
      }
    }
    return PackedIds.NONE;
  }

  /**
   * Runs {@code revertJoin}, which returns its former children to {@code half}. A child that has
   * been put after one of them since follows it, so that the order stays the same.
   */
  void repeatSplit(Node half, Runnable revertJoin) {
    Node first = UndoneSplits.findFirstHalf(edit.nodes, half);
    long[] children = ChildLists.getVisibleChildren(edit.nodes, first).toLongArray();
    revertJoin.run();
    if (!isLiveSibling(first, half) || half.state != NodeState.LIVE) {
      return;
    }
    Position position = null;
    for (long id : children) {
      Node child = edit.nodes.getNode(id);
      if (position != null
          && child.state == NodeState.LIVE
          && edit.nodes.getOwner(child.placement).id == first.id) {
        moves.moveNode(child, half, position);
      }
      if (edit.nodes.getOwner(child.placement).id == half.id) {
        position = new Position.After(edit.sites.unpack(id));
      }
    }
  }

  /**
   * Later splits can divide the first half among several nodes. One of them may have been moved
   * below a child of {@code half}, whose return would form a cycle.
   */
  private boolean canReturnChildren(Node half) {
    for (int index = 0; index < half.getChildCount(); index++) {
      Node child = edit.nodes.getNode(half.getChild(index));
      Node owner =
          edit.nodes.getOwner(UndoneSplits.moveBeforeBoundary(edit.nodes, child.placement));
      if (!isLiveSibling(owner, half)) {
        return false;
      }
    }
    return isLiveSibling(UndoneSplits.findFirstHalf(edit.nodes, half), half);
  }

  private boolean isLiveSibling(Node node, Node other) {
    return node.state == NodeState.LIVE
        && edit.nodes.getOwner(node.placement).id == edit.nodes.getOwner(other.placement).id;
  }

  private void removeSecondHalf(Node sibling) {
    while (sibling.getChildCount() > 0) {
      Node child = edit.nodes.getNode(sibling.getChild(0));
      moves.returnNode(child, UndoneSplits.moveBeforeBoundary(edit.nodes, child.placement));
    }
    values.setValue(sibling, EntryKind.ATTRIBUTE, UndoneSplits.ATTRIBUTE, "true");
    moves.deleteNode(sibling);
  }
}
