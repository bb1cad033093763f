package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import keel.core.tree.UndoneSplits;
import org.jspecify.annotations.Nullable;

/** Move, restore and delete. */
final class MoveOperations {
  /** The number of earlier parents that a rejected move can fall back to. */
  private static final int MAX_ORIGIN_COUNT = 3;

  /** The choice of a key considers this many siblings on each side, not all rows of a table. */
  private static final int MAX_SIBLING_DISTANCE = 128;

  private final EditContext edit;
  private final NodeTable nodes;
  private final TreeResolver tree;
  private final TreeSummary summary;

  MoveOperations(EditContext edit, TreeResolver tree, TreeSummary summary) {
    this.edit = edit;
    this.nodes = edit.nodes;
    this.tree = tree;
    this.summary = summary;
  }

  void moveNode(Node node, Node parent, Position position) {
    if (isAncestorOrSelf(node, parent)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.CYCLE,
          "parent "
              + edit.sites.unpack(parent.id)
              + " is in the subtree of node "
              + edit.sites.unpack(node.id));
    }
    placeNode(node, parent.childFamily, createChildKey(parent, position, node.id, edit.createId()));
  }

  void restoreNode(Node node) {
    if (node.state != NodeState.LIVE) {
      Entry.Placement resolved = UndoneSplits.resolvePlacement(nodes, node.placement);
      returnNode(
          node, isAncestorOrSelf(node, nodes.getOwner(resolved)) ? node.placement : resolved);
    }
  }

  void deleteNode(Node node) {
    insertDeleteMarker(node);
    edit.inverses.add(new Inverse.RestoreNode(node.id));
  }

  /** Returns the id of the marker. The caller adds the inverse. */
  long insertDeleteMarker(Node node) {
    if (node.id == summary.rootId) {
      throw Arguments.createBadRequest("the root cannot be deleted");
    }
    skipRejectedCandidates();
    long[] context = tree.prepareDelete(node);
    long markerId = edit.createId();
    edit.insertEntry(node.id, new Entry.DeleteMarker(markerId, edit.timestamp, context));
    tree.resolve();
    return markerId;
  }

  /**
   * Reverts an insert, or a restore that removed {@code deleteMarkers}. Keeps a subtree with {@link
   * ForeignContent}.
   */
  void deleteUnlessExtended(Node node, List<Entry.DeleteMarker> deleteMarkers) {
    if (node.state == NodeState.LIVE
        && !new ForeignContent(edit, deleteMarkers).isInSubtree(node)) {
      deleteNode(node);
    }
  }

  /**
   * Does nothing if the node has been restored or moved since, even if it is deleted or joined
   * again.
   */
  void revertDelete(Node node) {
    if (Joins.findJoin(nodes, node) == null
        && hasOwnDeletion(Joins.excludeJoinDeletions(nodes, node))) {
      restoreNode(node);
    }
  }

  /** Returns whether a delete marker of this device has seen the placement of {@code node}. */
  boolean hasOwnDeletion(Node node) {
    return node.<Entry.DeleteMarker>getList(EntryKind.DELETE).stream()
        .anyMatch(marker -> edit.keys.isOwn(marker.id()) && marker.covers(node.placement.id()));
  }

  /**
   * Returns a key at {@code position} that spends {@code keyId}, ignoring the child {@code node}.
   */
  int[] createChildKey(Node parent, Position position, long node, long keyId) {
    int index =
        switch (position) {
          case Position.First _ -> 0;
          case Position.Last _ -> parent.getChildCount();
          case Position.After after -> {
            Node sibling = nodes.getNode(Joins.findHost(nodes, edit.getNode(after.sibling()).id));
            int siblingIndex =
                sibling.state.isVisible() == parent.state.isVisible()
                    ? ChildLists.findChild(nodes, parent, sibling.id)
                    : -1;
            yield siblingIndex < 0 ? parent.getChildCount() : siblingIndex + 1;
          }
        };
    ChildGap gap = ChildGap.before(nodes, parent, index, node);
    return edit.keys.createKey(
        skipJoinedMembers(parent, index, node, gap),
        gap.right(),
        PackedIds.getCounter(keyId),
        1,
        test -> {
          int end = Math.min(parent.getChildCount(), index + MAX_SIBLING_DISTANCE);
          for (int child = Math.max(0, index - MAX_SIBLING_DISTANCE); child < end; child++) {
            if (test.test(KeyFactory.getId(ChildLists.getChildKey(nodes, parent, child)))) {
              return true;
            }
          }
          return false;
        });
  }

  /** Returns the left key of {@code gap}, which is before the child at {@code index}. */
  int @Nullable [] skipJoinedMembers(Node parent, int index, long excluded, ChildGap gap) {
    int leftIndex = index > 0 && parent.getChild(index - 1) == excluded ? index - 2 : index - 1;
    Node left = leftIndex < 0 ? null : nodes.findVisibleNode(parent.getChild(leftIndex));
    if (left == null || !Joins.hasJoinInFamily(nodes, left)) {
      return gap.left();
    }
    NodeText text = NodeText.of(nodes, left);
    return text.findLastAdjacentMember(text.segments().size(), gap.right(), edit.sites)
        .placement
        .key();
  }

  /** Replaces all that this peer has seen of the node's moves and deletions by one target. */
  void placeNode(Node node, long family, int[] key) {
    skipRejectedCandidates();
    Entry.Placement previous = node.placement;
    List<Entry.DeleteMarker> deleteMarkers =
        node.state == NodeState.DELETED
            ? Joins.excludeJoinDeletions(nodes, node).getList(EntryKind.DELETE)
            : List.of();
    Entry.Join join = Joins.findJoin(nodes, node);
    List<Entry.Placement> origins = findOrigins(node, findOwner(family, key));
    edit.removeEntries(node, EntryKind.JOIN_MARKER);
    edit.removeEntries(node, EntryKind.TARGET);
    edit.removeEntries(node, EntryKind.ORIGIN);
    edit.removeEntries(node, EntryKind.DELETE);
    edit.removeEntries(node, EntryKind.SKIP);
    edit.removeEntries(node, EntryKind.SPLIT);
    edit.insertEntry(
        node.id, Entry.Placement.createTarget(edit.createId(), edit.timestamp, family, key));
    for (Entry.Placement origin : origins.reversed()) { // The list shows the latest entry first.
      edit.insertEntry(
          node.id,
          new Entry.Placement(
              edit.createId(),
              EntryKind.ORIGIN,
              edit.timestamp,
              origin.family(),
              origin.key(),
              origin.moveTimestamp(),
              origin.moveId()));
    }
    tree.resolve();
    long joinFamily = join == null ? PackedIds.NONE : join.family();
    edit.inverses.add(new Inverse.RevertMove(node.id, key, previous, deleteMarkers, joinFamily));
  }

  /** Retires the rejected candidates, so that this edit does not bring a rejected move to life. */
  void skipRejectedCandidates() {
    for (long id : summary.rejectingNodes) {
      Node node = nodes.getNode(id);
      for (Entry.Placement first = Candidates.getFirst(node);
          first.id() != node.placement.id();
          first = Candidates.getFirst(node)) {
        edit.insertEntry(id, new Entry.Skip(edit.createId(), first.id()));
      }
    }
    tree.resolve();
  }

  /**
   * Gives {@code node} an earlier position again. If that lies between two nodes that have been
   * joined since, the author has seen the join, so the markers that would report a conflict go.
   */
  void returnNode(Node node, Entry.Placement earlier) {
    placeNode(node, earlier.family(), earlier.key());
    Node previous = findPreviousSibling(node);
    if (previous == null) {
      return;
    }
    for (Entry.JoinMarker marker : previous.<Entry.JoinMarker>getList(EntryKind.JOIN_MARKER)) {
      int[] memberKey = nodes.getNode(marker.member()).placement.key();
      if (OrderKeys.compare(earlier.key(), memberKey, edit.sites) < 0) {
        edit.removeEntry(previous.id, marker.id());
      }
    }
  }

  /** Returns the visible node before the listed {@code node} in its parent, or null. */
  @Nullable Node findPreviousSibling(Node node) {
    Node parent = nodes.getOwner(node.placement);
    Node sibling = null;
    for (int index = ChildLists.findChild(nodes, parent, node.id) - 1;
        index >= 0 && sibling == null;
        index--) {
      sibling = nodes.findVisibleNode(parent.getChild(index));
    }
    return sibling;
  }

  static boolean isUnmovedSince(Node node, Inverse.RevertMove move) {
    // The undo of a split changes a key, but not the id that it has spent.
    return node.state == NodeState.LIVE
        && KeyFactory.getId(node.placement.key()) == KeyFactory.getId(move.key());
  }

  /** Returns false if another engineer has moved the node since, or if it would form a cycle. */
  boolean revertMove(Node node, Inverse.RevertMove move) {
    if (!isUnmovedSince(node, move)) {
      return false;
    }
    Entry.Placement previous = UndoneSplits.resolvePlacement(nodes, move.previous());
    boolean isRevertible = !isAncestorOrSelf(node, nodes.getOwner(previous));
    if (isRevertible && !Arrays.equals(node.placement.key(), previous.key())) {
      returnNode(node, previous);
    }
    return isRevertible;
  }

  /** Returns the node's candidates under distinct parents other than {@code newParent}. */
  private List<Entry.Placement> findOrigins(Node node, long newParent) {
    List<Entry.Placement> origins = new ArrayList<>();
    LongArrayList parents = LongArrayList.of(newParent);
    for (Entry.Placement candidate = node.placement;
        candidate.kind() != EntryKind.INITIAL && origins.size() < MAX_ORIGIN_COUNT;
        candidate = Candidates.getNext(node, candidate)) {
      long parent = findOwner(candidate.family(), candidate.key());
      if (!parents.contains(parent)) {
        parents.add(parent);
        origins.add(candidate);
      }
    }
    return origins;
  }

  private long findOwner(long family, int[] key) {
    try {
      return KeyRange.findOwner(nodes.getNode(family), EntryKind.CHILD_BOUNDARY, key, edit.sites);
    } catch (ArchiveUnavailableException e) {
      return family; // The result only selects among origins, so the family can stand for a member.
    }
  }

  private boolean isAncestorOrSelf(Node node, Node descendant) {
    for (Node ancestor = descendant; ancestor != null; ancestor = nodes.getParent(ancestor)) {
      if (ancestor.id == node.id) {
        return true;
      }
    }
    return false;
  }
}
