package keel.core.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.core.NodeState;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import org.jspecify.annotations.Nullable;

/**
 * Updates {@link Node#state} and {@link Node#isListed} after placements or delete markers changed.
 * A move or an inserted leaf under a live parent takes constant time. Any other change costs its
 * depth plus the size of the subtrees that are not live before or after.
 */
final class LivenessResolver {
  private record Visit(Node node, Node[] reachingParent) {}

  private final NodeTable nodes;
  private final TreeSummary summary;
  private final ChildLists childLists;

  /**
   * The nodes that have changed between retained and deleted, which their children may not have.
   */
  private final ArrayList<Node> toggledParents = new ArrayList<>();

  private final ArrayList<Node> nonLiveNodes = new ArrayList<>();

  LivenessResolver(NodeTable nodes, TreeSummary summary, ChildLists childLists) {
    this.nodes = nodes;
    this.summary = summary;
    this.childLists = childLists;
  }

  /** All of {@code changedNodes} are listed; each of {@code formerParents} lost a child. */
  void resolve(List<Node> changedNodes, List<Node> formerParents) {
    int stamp = nodes.createVisitStamp();
    for (int index = 0; index < changedNodes.size(); index++) {
      Node node = changedNodes.get(index);
      if (node.visitStamp != stamp) {
        resolveNode(node, stamp);
      }
    }
    for (int index = 0; index < formerParents.size(); index++) {
      updateAncestors(formerParents.get(index), false);
    }
    for (int index = 0; index < nonLiveNodes.size(); index++) {
      Node node = nonLiveNodes.get(index);
      Node parent = nodes.getParent(node);
      if (node.state == NodeState.DELETED && parent != null && parent.state == NodeState.LIVE) {
        childLists.detach(node, parent);
      }
    }
    updatePins();
  }

  private void resolveNode(Node node, int stamp) {
    Node parent = nodes.getParent(node);
    if (parent != null
        && parent.state == NodeState.LIVE
        && !node.hasKind(EntryKind.DELETE)
        && (node.state == NodeState.LIVE || node.getChildCount() == 0)) {
      // The node gets no stamp: if a deletion in this batch reaches the parent, it visits the node.
      setState(node, NodeState.LIVE);
      return;
    }
    // Walks to the root, as the states of the ancestors may not be updated yet.
    updateSubtree(new Visit(node, Deletions.findReaching(nodes, parent)), stamp);
    updateAncestors(parent, node.state.isVisible());
  }

  /** Recomputes {@link Node#isPinned} from {@link #nonLiveNodes} down. */
  private void updatePins() {
    for (int index = 0; index < toggledParents.size(); index++) {
      addChildren(toggledParents.get(index), nonLiveNodes);
    }
    for (int index = 0; index < nonLiveNodes.size(); index++) {
      Node node = nonLiveNodes.get(index);
      boolean isPinned =
          node.state == NodeState.DELETED
              && node.isListed
              && Objects.requireNonNull(nodes.getParent(node)).isVisibleOrPinned();
      if (isPinned != node.isPinned) {
        touchWithFamilies(node);
        node.isPinned = isPinned;
        addChildren(node, nonLiveNodes);
      }
    }
  }

  private void addChildren(Node parent, List<Node> list) {
    for (int index = 0; index < parent.getChildCount(); index++) {
      list.add(nodes.getNode(parent.getChild(index)));
    }
  }

  /** Forgets what a call of {@link #resolve} has left. */
  void discardPending() {
    TreeResolver.clearList(toggledParents);
    TreeResolver.clearList(nonLiveNodes);
  }

  private void updateSubtree(Visit root, int stamp) {
    int firstIndex = nonLiveNodes.size();
    List<Visit> stack = new ArrayList<>();
    stack.add(root);
    while (!stack.isEmpty()) {
      Visit visit = stack.removeLast();
      Node node = visit.node();
      node.visitStamp = stamp;
      Node[] reaching = Deletions.descend(visit.reachingParent(), node);
      if (reaching.length > 0) {
        nonLiveNodes.add(node);
        if (!node.mayHaveLateEdit
            && !Deletions.findLateEdits(node, node.text, reaching[reaching.length - 1]).isEmpty()) {
          nodes.touch(node);
          node.mayHaveLateEdit = true;
        }
      } else if (node.state == NodeState.LIVE) {
        continue; // No deletion reached it or reaches it, so nothing below it changes.
      } else {
        setState(node, NodeState.LIVE);
      }
      for (int index = 0; index < node.getChildCount(); index++) {
        Node child = nodes.getNode(node.getChild(index));
        if (child.visitStamp != stamp) {
          stack.add(new Visit(child, reaching));
        }
      }
    }
    for (int index = nonLiveNodes.size() - 1; index >= firstIndex; index--) { // Children first.
      Node node = nonLiveNodes.get(index);
      setState(node, hasVisibleChild(node) ? NodeState.RETAINED : NodeState.DELETED);
    }
  }

  /**
   * Updates {@code first} and its ancestors up to a live one, after one of its children changed.
   */
  private void updateAncestors(@Nullable Node first, boolean isFirstChildVisible) {
    boolean isChildVisible = isFirstChildVisible;
    for (Node node = first;
        node != null && node.state != NodeState.LIVE;
        node = nodes.getParent(node)) {
      isChildVisible =
          isChildVisible || (node.state == NodeState.RETAINED && hasVisibleChild(node));
      setState(node, isChildVisible ? NodeState.RETAINED : NodeState.DELETED);
      // It may now be deleted only because of an ancestor, whose restoration must find it.
      childLists.attach(node);
      nonLiveNodes.add(node);
    }
  }

  private boolean hasVisibleChild(Node node) {
    for (int index = 0; index < node.getChildCount(); index++) {
      if (nodes.getNode(node.getChild(index)).state.isVisible()) {
        return true;
      }
    }
    return false;
  }

  private void setState(Node node, NodeState state) {
    if (node.state == state) {
      return;
    }
    touchWithFamilies(node);
    summary.visibleNodeCount += (state.isVisible() ? 1 : 0) - (node.state.isVisible() ? 1 : 0);
    if (node.state != NodeState.LIVE && state != NodeState.LIVE) {
      toggledParents.add(node);
    }
    node.state = state;
    node.isPinned = false;
  }

  /** The tier of a family's record depends on its members, so it is written again with them. */
  private void touchWithFamilies(Node node) {
    nodes.touch(node);
    if (node.childFamily != node.id || node.textFamily != node.id) {
      nodes.touch(nodes.getNode(node.childFamily));
      nodes.touch(nodes.getNode(node.textFamily));
    }
  }
}
