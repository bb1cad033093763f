package keel.core.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.tree.Deletions.Visit;
import org.jspecify.annotations.Nullable;

/**
 * Updates {@link Node#state} after placements or delete markers changed. A change costs the size of
 * the subtrees that are not live before or after it, plus its depth if its parent is not live. So
 * moving a live chapter takes constant time.
 */
final class LivenessResolver {
  /** The number of earlier siblings that may leave before a hint is behind its child. */
  private static final int HINT_MARGIN = 8;

  private final NodeTable nodes;
  private final TreeSummary summary;
  private final ChildLists childLists;
  private final UncachedSubtrees uncached;
  private final PinResolver pins;

  /**
   * The nodes that have changed between retained and deleted, which their children may not have, or
   * that have received the children of another member.
   */
  private final ArrayList<Node> toggledParents = new ArrayList<>();

  private final ArrayList<Node> nonLiveNodes = new ArrayList<>();

  /** Marks the nodes that were visited on the assumption of {@link #resolveNode}. */
  private int tentativeStamp;

  /** Marks the nodes that were visited with all deletions that reach them. */
  private int finalStamp;

  private boolean hasRevisitedNode;

  LivenessResolver(
      NodeTable nodes, TreeSummary summary, ChildLists childLists, UncachedSubtrees uncached) {
    this.nodes = nodes;
    this.summary = summary;
    this.childLists = childLists;
    this.uncached = uncached;
    pins = new PinResolver(nodes, childLists);
  }

  /** All of {@code changedNodes} are listed; each of {@code formerParents} lost a child. */
  void resolve(List<Node> changedNodes, List<Node> formerParents) {
    tentativeStamp = nodes.createVisitStamp();
    finalStamp = nodes.createVisitStamp();
    hasRevisitedNode = false;
    for (int index = 0; index < changedNodes.size(); index++) {
      Node node = changedNodes.get(index);
      if (node.visitStamp != tentativeStamp && node.visitStamp != finalStamp) {
        resolveNode(node);
      }
    }
    for (int index = 0; index < formerParents.size(); index++) {
      updateAncestors(formerParents.get(index), null);
    }
    pins.resolve(nonLiveNodes, toggledParents);
  }

  /**
   * Assumes that a live parent stays live, which saves the walk to the root. If a deletion later in
   * the batch reaches that parent, it visits the subtree again. After the first such revisit the
   * batch makes no more assumptions, so that nested deletions do not take quadratic time.
   */
  private void resolveNode(Node node) {
    Node parent = nodes.getParent(node);
    boolean isParentLive = parent == null || parent.state == NodeState.LIVE;
    if (isParentLive
        && !node.hasDeleteMarker()
        && (node.state == NodeState.LIVE || node.getChildCount() == 0)) {
      setState(node, NodeState.LIVE);
    } else if (isParentLive && !hasRevisitedNode) {
      updateSubtree(node, Deletions.NONE, tentativeStamp);
    } else {
      if (!updateSubtree(node, Deletions.findReaching(nodes, parent), finalStamp)) {
        attachAncestors(parent);
      }
      updateAncestors(parent, node.state.isVisible() ? node : null);
    }
  }

  /** Call it when {@code parent} gets the children of a member that may be in another tier. */
  void onChildrenReceived(Node parent) {
    toggledParents.add(parent);
  }

  /** Forgets what a call of {@link #resolve} has left. */
  void discardPending() {
    TreeResolver.clearList(toggledParents);
    TreeResolver.clearList(nonLiveNodes);
  }

  /**
   * Makes each node that a deletion reaches deleted, then retains the ancestors of the visible
   * nodes below them, up to {@code root}. Returns whether each node is reached by the innermost
   * deletion of {@code reachingRootParent} or by one within the subtree.
   */
  private boolean updateSubtree(Node root, Deletion[] reachingRootParent, int stamp) {
    boolean isDeletedWithParent = true;
    List<Node> survivors = new ArrayList<>();
    List<Visit> stack = new ArrayList<>();
    stack.add(new Visit(root, reachingRootParent));
    while (!stack.isEmpty()) {
      Visit visit = stack.removeLast();
      Node node = visit.node();
      if (node.visitStamp != finalStamp) {
        hasRevisitedNode |= node.visitStamp == tentativeStamp;
        node.visitStamp = stamp;
        Deletion[] reaching = Deletions.descend(visit.reachingParent(), node);
        isDeletedWithParent &= Deletions.hasInnermost(reaching, reachingRootParent);
        if (updateNode(node, reaching)) {
          uncached.updateDescendants(node, reaching, stack);
        }
      }
      if (node.state.isVisible() && node.id != root.id && visit.reachingParent().length > 0) {
        survivors.add(node);
      }
    }
    for (Node survivor : survivors) {
      Node node = survivor;
      while (node.id != root.id) {
        node = Objects.requireNonNull(nodes.getParent(node));
        if (node.state != NodeState.DELETED) {
          break;
        }
        setState(node, NodeState.RETAINED);
      }
    }
    return isDeletedWithParent;
  }

  /** Returns false if no deletion reached or reaches {@code node}, so nothing below it changes. */
  private boolean updateNode(Node node, Deletion[] reaching) {
    if (reaching.length == 0) {
      boolean wasLive = node.state == NodeState.LIVE;
      setState(node, NodeState.LIVE);
      return !wasLive;
    }
    setState(node, NodeState.DELETED);
    nonLiveNodes.add(node);
    setLateEditFlag(node, !reaching[reaching.length - 1].findLateEdits(node, node.text).isEmpty());
    return true;
  }

  /** A flag that outlived its cause would make the node a candidate of each conflict search. */
  private void setLateEditFlag(Node node, boolean hasLateEdit) {
    if (node.mayHaveLateEdit != hasLateEdit) {
      nodes.touch(node);
      node.mayHaveLateEdit = hasLateEdit;
    }
  }

  /**
   * Lists {@code first} and its ancestors. A descendant may now be deleted only because of one of
   * those, whose restoration must find it. A live ancestor does not end the walk, as it may be
   * pending under a deleted one.
   */
  private void attachAncestors(@Nullable Node first) {
    for (Node node = first; node != null; node = nodes.getParent(node)) {
      if (!node.isListed) {
        childLists.attach(node);
        nonLiveNodes.add(node);
      }
    }
  }

  /**
   * Updates the states of {@code first} and its ancestors, after one of its children changed.
   *
   * @param changedChild that child if it is visible and still a child, otherwise null
   */
  private void updateAncestors(@Nullable Node first, @Nullable Node changedChild) {
    Node visibleChild = changedChild;
    for (Node node = first;
        node != null && node.state != NodeState.LIVE;
        node = nodes.getParent(node)) {
      if (node.state == NodeState.RETAINED) {
        ChildLists.onChildStateChanged(nodes, node, visibleChild);
      }
      boolean isRetained =
          visibleChild != null || (node.state == NodeState.RETAINED && hasVisibleChild(node));
      if (isRetained == (node.state == NodeState.RETAINED)) {
        return;
      }
      setState(node, isRetained ? NodeState.RETAINED : NodeState.DELETED);
      nonLiveNodes.add(node);
      visibleChild = isRetained ? node : null;
    }
  }

  /** Starts at the child that the previous call found, so a long table is seldom scanned. */
  private boolean hasVisibleChild(Node node) {
    int childCount = node.getChildCount();
    int hintIndex = Math.max(0, Math.min(node.visibleChildHint, childCount) - HINT_MARGIN);
    for (int offset = 0; offset < childCount; offset++) {
      int index = (hintIndex + offset) % childCount;
      if (nodes.isVisible(node.getChild(index))) {
        node.visibleChildHint = index;
        return true;
      }
    }
    return false;
  }

  private void setState(Node node, NodeState state) {
    if (node.state == state) {
      return;
    }
    touchWithFamilies(nodes, node);
    summary.visibleNodeCount += (state.isVisible() ? 1 : 0) - (node.state.isVisible() ? 1 : 0);
    if (node.state != NodeState.LIVE && state != NodeState.LIVE) {
      toggledParents.add(node);
    }
    node.state = state;
    node.mayHaveLateEdit &= state != NodeState.LIVE;
    node.isPinned = false;
    node.visibleChildCandidates = null;
  }

  /** The tier of a family's record depends on its members, so it is written again with them. */
  static void touchWithFamilies(NodeTable nodes, Node node) {
    nodes.touch(node);
    if (node.childFamily != node.id || node.textFamily != node.id) {
      nodes.touch(nodes.getNode(node.childFamily));
      nodes.touch(nodes.getNode(node.textFamily));
    }
  }
}
