package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeOutline.Detail;
import keel.core.state.NodeTable;
import keel.core.state.OverlayState;
import keel.core.tree.Deletions.Visit;
import org.jspecify.annotations.Nullable;

/**
 * Deletes and restores the nodes that need nothing but their parent's state, which are nearly all
 * nodes of a large subtree. Each is read as a {@link NodeOutline} and gets a pending state, so no
 * object is created for it. {@link LivenessResolver} gets the other nodes.
 */
final class UncachedSubtrees {
  private final NodeTable nodes;
  private final TreeSummary summary;
  private final NodeOutline outline = new NodeOutline();

  /** The topmost nodes that {@link #prepareDelete} has deleted, which a walk need not enter. */
  private @Nullable LongOpenHashSet preparedRoots;

  UncachedSubtrees(NodeTable nodes, TreeSummary summary) {
    this.nodes = nodes;
    this.summary = summary;
  }

  /**
   * See {@link TreeResolver#prepareDelete}. Each other child of a node that it deletes goes to
   * {@code pendingNodeSink}, as no walk reaches it.
   */
  DeleteContext prepareDelete(Node root, Consumer<Node> pendingNodeSink) {
    DeleteContext context = new DeleteContext(root.id, false);
    LongArrayList ids = LongArrayList.of(root.id);
    LongArrayList preparedChildren = new LongArrayList();
    while (!ids.isEmpty() || !preparedChildren.isEmpty()) {
      boolean isParentPrepared = !preparedChildren.isEmpty();
      long id = (isParentPrepared ? preparedChildren : ids).popLong();
      if (nodes.readOutline(id, outline, Detail.CONTENT)
          && outline.isPlain
          && !outline.mayHaveLateEdit
          && outline.state != NodeState.RETAINED) {
        if (outline.state == NodeState.LIVE) { // A deleted node keeps its pin for PinResolver.
          setState(OverlayState.DELETED);
        }
        context.addOutline(outline);
        if (!isParentPrepared) {
          addPreparedRoot(id);
        }
        ChildLists.pushChildren(outline, preparedChildren);
      } else {
        Node node = nodes.getNode(id);
        if (isParentPrepared) {
          pendingNodeSink.accept(node);
        }
        context.addNode(nodes, node);
        ChildLists.pushChildren(node, ids);
      }
    }
    return context;
  }

  /** See {@link TreeResolver#readContext}. */
  long[] readContext(Node root, boolean isContentOnly, LongConsumer idListener) {
    DeleteContext context = new DeleteContext(root.id, isContentOnly, idListener);
    for (LongArrayList ids = LongArrayList.of(root.id); !ids.isEmpty(); ) {
      long id = ids.popLong();
      if (nodes.readOutline(id, outline, Detail.CONTENT) && outline.isPlain) {
        context.addOutline(outline);
        ChildLists.pushChildren(outline, ids);
      } else {
        Node node = nodes.getNode(id);
        context.addNode(nodes, node);
        ChildLists.pushChildren(node, ids);
      }
    }
    return context.toIds();
  }

  /**
   * Updates the descendants of {@code parent}, which the deletions {@code reaching} reach. Adds
   * each node that needs more than a new state to {@code visits}, and does not enter it.
   */
  void updateDescendants(Node parent, Deletion[] reaching, List<Visit> visits) {
    if (parent.getChildCount() == 0) {
      return;
    }
    boolean isLive = reaching.length == 0;
    Detail detail = isLive ? Detail.STRUCTURE : Detail.CONTENT;
    LongArrayList ids = new LongArrayList();
    ChildLists.pushChildren(parent, ids);
    while (!ids.isEmpty()) {
      long id = ids.popLong();
      if (preparedRoots != null && preparedRoots.contains(id)) {
        continue;
      }
      if (!nodes.readOutline(id, outline, detail) || !needsOnlyState(reaching)) {
        visits.add(new Visit(nodes.getNode(id), reaching));
      } else if (isLive != (outline.state == NodeState.LIVE)) {
        setState(isLive ? OverlayState.LIVE : OverlayState.DELETED);
        ChildLists.pushChildren(outline, ids);
      } else if (!isLive) {
        ChildLists.pushChildren(outline, ids);
      }
    }
  }

  void discardPending() {
    preparedRoots = null;
  }

  private void addPreparedRoot(long id) {
    if (preparedRoots == null) {
      preparedRoots = new LongOpenHashSet();
    }
    preparedRoots.add(id);
  }

  /** Returns true only if {@link #outline} follows its parent and has and had no late edit. */
  private boolean needsOnlyState(Deletion[] reachingParent) {
    return outline.state != NodeState.RETAINED
        && Deletions.followsParent(outline, reachingParent)
        && !outline.mayHaveLateEdit
        && (reachingParent.length == 0
            || reachingParent[reachingParent.length - 1].coversAll(outline.contentIds));
  }

  private void setState(OverlayState state) {
    summary.visibleNodeCount +=
        (state == OverlayState.LIVE ? 1 : 0) - (outline.state == NodeState.LIVE ? 1 : 0);
    nodes.pendingStates.put(outline, state);
  }
}
