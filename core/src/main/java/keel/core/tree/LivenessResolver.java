package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import keel.core.NodeState;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.OverlayState;
import keel.core.state.StateOverlay;
import org.jspecify.annotations.Nullable;

/**
 * Updates {@link Node#state} and {@link Node#isListed} after placements or delete markers changed.
 * A change costs the size of the subtrees that are not live before or after it, plus its depth if
 * its parent is not live. So moving a live chapter takes constant time.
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

  /** Marks the nodes that were visited on the assumption of {@link #resolveNode}. */
  private int tentativeStamp;

  /** Marks the nodes that were visited with all deletions that reach them. */
  private int finalStamp;

  private boolean hasRevisitedNode;

  /** The nodes that {@link #prepareDelete} has deleted, which a walk need not enter. */
  private @Nullable StateOverlay preparedNodes;

  LivenessResolver(NodeTable nodes, TreeSummary summary, ChildLists childLists) {
    this.nodes = nodes;
    this.summary = summary;
    this.childLists = childLists;
  }

  /**
   * See {@link TreeResolver#prepareDelete}. Each other child of a node that it deletes goes to
   * {@code pendingNodeSink}, as no walk reaches it.
   */
  void prepareDelete(Node root, Consumer<Node> visitor, Consumer<Node> pendingNodeSink) {
    StateOverlay prepared = new StateOverlay();
    preparedNodes = prepared;
    LongArrayList ids = LongArrayList.of(root.id);
    LongArrayList preparedChildren = new LongArrayList();
    while (!ids.isEmpty() || !preparedChildren.isEmpty()) {
      boolean isParentPrepared = !preparedChildren.isEmpty();
      long id = (isParentPrepared ? preparedChildren : ids).popLong();
      Node node = nodes.peekNode(id);
      if (node != null && node.state == NodeState.LIVE && followsParent(node, Deletions.NONE)) {
        nodes.pendingStates.put(node, OverlayState.DELETED);
        summary.visibleNodeCount--;
        prepared.put(id, OverlayState.DELETED);
        pushChildren(node, preparedChildren);
      } else {
        node = nodes.getNode(id);
        if (isParentPrepared) {
          pendingNodeSink.accept(node);
        }
        pushChildren(node, ids);
      }
      visitor.accept(node);
    }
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
      updateAncestors(formerParents.get(index), false);
    }
    for (int index = 0; index < nonLiveNodes.size(); index++) {
      Node node = nonLiveNodes.get(index);
      Node parent = nodes.getParent(node);
      if (node.state == NodeState.DELETED
          && parent != null
          && (parent.state == NodeState.LIVE
              || (parent.state == NodeState.RETAINED && Deletions.isSelfDeleted(nodes, node)))) {
        childLists.detach(node, parent);
      }
    }
    updatePins();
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
        && !node.hasKind(EntryKind.DELETE)
        && (node.state == NodeState.LIVE || node.getChildCount() == 0)) {
      setState(node, NodeState.LIVE);
    } else if (isParentLive && !hasRevisitedNode) {
      updateSubtree(node, Deletions.NONE, tentativeStamp);
    } else {
      updateSubtree(node, Deletions.findReaching(nodes, parent), finalStamp);
      updateAncestors(parent, node.state.isVisible());
    }
  }

  /** Recomputes {@link Node#isPinned} from {@link #nonLiveNodes} down. */
  private void updatePins() {
    for (int index = 0; index < toggledParents.size(); index++) {
      updateChildPins(toggledParents.get(index));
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
        updateChildPins(node);
      }
    }
  }

  /** Updates the uncached descendants of {@code parent}, and adds the others to the worklist. */
  private void updateChildPins(Node parent) {
    boolean isPinned = parent.isVisibleOrPinned();
    LongArrayList ids = new LongArrayList();
    pushChildren(parent, ids);
    while (!ids.isEmpty()) {
      long id = ids.popLong();
      Node node = nodes.peekNode(id);
      // The executed form needs the root of each deleted subtree as a touched node.
      if (node == null || isMember(node) || (parent.state.isVisible() && !node.state.isVisible())) {
        nonLiveNodes.add(nodes.getNode(id));
      } else if (node.state == NodeState.DELETED && node.isPinned != isPinned) {
        nodes.pendingStates.put(node, isPinned ? OverlayState.PINNED : OverlayState.DELETED);
        pushChildren(node, ids);
      }
    }
  }

  /** Forgets what a call of {@link #resolve} has left. */
  void discardPending() {
    preparedNodes = null;
    TreeResolver.clearList(toggledParents);
    TreeResolver.clearList(nonLiveNodes);
  }

  /**
   * Makes each node that a deletion reaches deleted, then retains the ancestors of the visible
   * nodes below them, up to {@code root}.
   */
  private void updateSubtree(Node root, Node[] reachingRootParent, int stamp) {
    List<Node> survivors = new ArrayList<>();
    List<Visit> stack = new ArrayList<>();
    LongArrayList descendants = new LongArrayList();
    stack.add(new Visit(root, reachingRootParent));
    while (!stack.isEmpty()) {
      Visit visit = stack.removeLast();
      Node node = visit.node();
      if (node.visitStamp != finalStamp) {
        hasRevisitedNode |= node.visitStamp == tentativeStamp;
        node.visitStamp = stamp;
        Node[] reaching = Deletions.descend(visit.reachingParent(), node);
        if (updateNode(node, reaching)) {
          pushChildren(node, descendants);
          updateUncachedNodes(descendants, reaching, stack);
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
  }

  /** Returns false if no deletion reached or reaches {@code node}, so nothing below it changes. */
  private boolean updateNode(Node node, Node[] reaching) {
    if (reaching.length == 0) {
      boolean wasLive = node.state == NodeState.LIVE;
      setState(node, NodeState.LIVE);
      return !wasLive;
    }
    setState(node, NodeState.DELETED);
    nonLiveNodes.add(node);
    if (hasNewLateEdit(node, reaching)) {
      nodes.touch(node);
      node.mayHaveLateEdit = true;
    }
    return true;
  }

  /**
   * Consumes {@code ids} and their descendants, whose parents {@code reaching} reaches. A node that
   * needs at most a new state gets that without being cached; any other is added to {@code stack}.
   */
  private void updateUncachedNodes(LongArrayList ids, Node[] reaching, List<Visit> stack) {
    NodeState state = reaching.length == 0 ? NodeState.LIVE : NodeState.DELETED;
    while (!ids.isEmpty()) {
      long id = ids.popLong();
      if (preparedNodes != null && preparedNodes.get(id) != null) {
        continue;
      }
      Node node = nodes.peekNode(id);
      if (node == null || !followsParent(node, reaching)) {
        stack.add(new Visit(nodes.getNode(id), reaching));
      } else if (node.state != state) {
        nodes.pendingStates.put(
            node, state == NodeState.LIVE ? OverlayState.LIVE : OverlayState.DELETED);
        summary.visibleNodeCount += state == NodeState.LIVE ? 1 : -1;
        pushChildren(node, ids);
      } else if (state == NodeState.DELETED) {
        pushChildren(node, ids);
      }
    }
  }

  /**
   * Returns whether the same deletions reach {@code node} as its parent, and neither {@link
   * Node#mayHaveLateEdit} nor the record of a family needs an update.
   */
  private static boolean followsParent(Node node, Node[] reaching) {
    return node.state != NodeState.RETAINED
        && !node.hasKind(EntryKind.DELETE)
        && !isMember(node)
        && (reaching.length == 0
            || (Deletions.descend(reaching, node).length == reaching.length
                && !hasNewLateEdit(node, reaching)));
  }

  private static boolean hasNewLateEdit(Node node, Node[] reaching) {
    return !node.mayHaveLateEdit
        && !Deletions.findLateEdits(node, node.text, reaching[reaching.length - 1]).isEmpty();
  }

  /** Pushes in reverse, so that a walk reads the records in their stored order. */
  private static void pushChildren(Node parent, LongArrayList stack) {
    for (int index = parent.getChildCount() - 1; index >= 0; index--) {
      stack.push(parent.getChild(index));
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

  private static boolean isMember(Node node) {
    return node.childFamily != node.id || node.textFamily != node.id;
  }

  /** The tier of a family's record depends on its members, so it is written again with them. */
  private void touchWithFamilies(Node node) {
    nodes.touch(node);
    if (isMember(node)) {
      nodes.touch(nodes.getNode(node.childFamily));
      nodes.touch(nodes.getNode(node.textFamily));
    }
  }
}
