package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import keel.core.NodeState;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TreeResolver;

/** Delete, its undo and redo, and the undos that delete. */
public final class DeleteOperations {
  private final EditContext edit;
  private final TreeResolver tree;
  private final TreeEntries entries;
  private final BoundaryCopies copies;
  private final KeepMarkers keeps;

  public DeleteOperations(EditContext edit, TreeResolver tree, TreeEntries entries) {
    this.edit = edit;
    this.tree = tree;
    this.entries = entries;
    copies = new BoundaryCopies(edit);
    keeps = new KeepMarkers(edit);
  }

  public void deleteNode(Node node) {
    Node successor = node.placement.family() == PackedIds.NONE ? null : keeps.findNextSibling(node);
    keeps.keepText(successor, hideNode(node));
  }

  /** Returns the id of the delete marker. */
  private long hideNode(Node node) {
    boolean wasLive = node.state == NodeState.LIVE;
    long markerId = entries.insertDeleteMarker(node, keeps.isEmpty(node), null);
    tree.resolve();
    edit.inverses.add(new Inverse.RevertDelete(node.id, edit.timestamp, wasLive));
    return markerId;
  }

  /** Returns the id of the marker. The caller adds the inverse. */
  long insertJoinMarker(Node node, Node target) {
    long markerId = entries.insertDeleteMarker(node, true, target);
    tree.resolve();
    keeps.keepJoinTarget(target, node, markerId);
    tree.resolve();
    return markerId;
  }

  /** Reverts an insert. Returns false, and keeps the subtree, if it has {@link ForeignContent}. */
  public boolean revertInsert(Node node) {
    if (node.state != NodeState.LIVE
        || new ForeignContent(edit, LongArrays.EMPTY_ARRAY).isInInsertedSubtree(node)) {
      return false;
    }
    if (copies.getExtent(node).isUnbounded()) { // Otherwise a part of it stays at its key.
      copies.removeAnchorCopies(node.placement.family(), node.placement.key(), node.id);
      keeps.releaseNode(keeps.findSuccessor(node), node.placement.id());
      keeps.releaseNode(edit.nodes.getParent(node), node.placement.id());
    }
    // A joiner who has not seen the insert has the predecessor that the successor now gets back.
    Node successor = keeps.findNextSibling(node);
    keeps.keepText(successor, hideNode(node), node.id);
    return true;
  }

  /**
   * Withdraws this author's delete markers from that of {@code delete} on, so a concurrent deletion
   * of the node or an ancestor still holds. Returns false if the node has been restored or moved
   * since.
   */
  public boolean revertDelete(Node node, Inverse.RevertDelete delete) {
    boolean isReverted = false;
    for (Entry.DeleteMarker marker : listOwnMarkers(node)) {
      if (marker.timestamp() >= delete.timestamp()
          && !Joins.isJoinMarker(edit.nodes, node, marker)) {
        for (Node part : entries.listAffectedNodes(node, marker)) {
          edit.inverses.add(new Inverse.RepeatDelete(part.id, marker, capturePriorState(part)));
        }
        withdrawMarker(node, marker, delete.wasLive());
        new Crossings(edit).markRedoneSplitsSeen(node);
        isReverted = true;
      }
    }
    return isReverted;
  }

  /** Returns false, and keeps the subtree, if others have added to it since the undo. */
  public boolean repeatDelete(Node node, Inverse.RepeatDelete delete) {
    if (node.isUndonePart()
        || wasRestoredSince(node, delete.marker())
        || new ForeignContent(edit, delete.prior().context()).hasMoved(node, delete.marker())
        || !canHideAgain(node, delete.prior())) {
      return false;
    }
    if (delete.prior().state() == NodeState.DELETED && hasChanged(node, delete.prior())) {
      deleteNode(node);
    } else {
      boolean wasLive = node.state == NodeState.LIVE;
      entries.repeatDeleteMarker(node, delete.marker());
      tree.resolve();
      edit.inverses.add(new Inverse.RevertDelete(node.id, edit.timestamp, wasLive));
      deleteUnlessHidden(node, delete.prior());
    }
    return true;
  }

  /**
   * Returns whether {@code marker} deleted only the survivors in {@code node}, which is now live.
   */
  private static boolean wasRestoredSince(Node node, Entry.DeleteMarker marker) {
    List<Entry> seenOverrides =
        Arrays.stream(node.getEffectiveEntries())
            .filter(entry -> entry.kind() == EntryKind.TARGET || entry.kind() == EntryKind.UNDO)
            .filter(entry -> marker.covers(entry.id()))
            .toList();
    return node.state == NodeState.LIVE
        && node.<Entry.DeleteMarker>getEffectiveList(EntryKind.DELETE).stream()
            .filter(earlier -> !earlier.isWeak() && marker.covers(earlier.id()))
            .anyMatch(
                earlier -> seenOverrides.stream().allMatch(entry -> earlier.covers(entry.id())));
  }

  /** Deletes what {@code marker} had deleted before this edit moved {@code node}. */
  void repeatAfterMove(Node node, Entry.DeleteMarker marker) {
    LongArrayList ids = new LongArrayList(marker.context());
    node.getEffectiveList(EntryKind.TARGET).forEach(target -> ids.add(target.id()));
    entries.repeatDeleteMarker(
        node,
        new Entry.DeleteMarker(marker.id(), marker.timestamp(), PackedIds.createContext(ids))
            .withScope(marker.extent(), marker.nodes(), false));
    tree.resolve();
    edit.inverses.add(new Inverse.RevertDelete(node.id, edit.timestamp, true));
  }

  /**
   * Returns the markers that this author has put on {@code node} and that nobody has superseded.
   */
  List<Entry.DeleteMarker> listOwnMarkers(Node node) {
    return node.<Entry.DeleteMarker>getList(EntryKind.DELETE).stream()
        .filter(marker -> edit.isByUndoingAuthor(marker.id()) && !node.isSuperseded(marker.id()))
        .toList();
  }

  /** The caller adds the inverse. Unless {@code wasLive}, other deletions apply as before. */
  void withdrawMarker(Node node, Entry.DeleteMarker marker, boolean wasLive) {
    entries.withdrawEntry(node, marker);
    if (!wasLive) {
      tree.resolve(); // The earlier deletion may have been undone since.
    }
    if (wasLive || node.state == NodeState.LIVE) {
      entries.insertUndoMarker(node, node.id, marker.extent());
    }
    if (node.placement.id() == node.id && !node.isPart()) {
      copies.copyMissingAnchors(node.placement.family(), node.placement.key(), node.id);
    }
    tree.resolve();
    copies.removeChildAnchorCopies(node, marker.id());
    Node sibling = keeps.findNextSibling(node);
    // Only revertInsert writes such a marker, after it has removed that of the insert.
    boolean repeatsInsert =
        sibling != null
            && sibling.<Entry.KeepMarker>getList(EntryKind.KEEP).stream()
                .anyMatch(keep -> keep.owner() == marker.id() && keep.joinCondition() == node.id);
    keeps.releaseNode(sibling, marker.id());
    if (repeatsInsert) {
      keeps.keepSuccessor(node);
    }
    if (marker.isWeak() && node.state.isVisible()) {
      keeps.releaseNode(ChildLists.findListedSibling(edit.nodes, node, -1), marker.id());
    }
    if (sibling == null && !marker.isWeak()) {
      keeps.keepText(keeps.findSuccessor(node), node.placement.id());
    }
  }

  /** Returns what the undo of an operation that may restore {@code node} has to know. */
  Inverse.PriorState capturePriorState(Node node) {
    return new Inverse.PriorState(
        node.state, node.state == NodeState.LIVE ? LongArrays.EMPTY_ARRAY : tree.readContext(node));
  }

  /** Returns whether {@code node} was not live, and nobody else has added to it since. */
  boolean canHideAgain(Node node, Inverse.PriorState prior) {
    return prior.state() != NodeState.LIVE
        && !new ForeignContent(edit, prior.context()).isInSubtree(node);
  }

  /** Deletes a node that was deleted, unless its earlier markers are back and have seen it all. */
  void deleteUnlessHidden(Node node, Inverse.PriorState prior) {
    if (prior.state() == NodeState.DELETED
        && (node.state != NodeState.DELETED || hasChanged(node, prior))) {
      hideNode(node);
    }
  }

  private boolean hasChanged(Node node, Inverse.PriorState prior) {
    return !Arrays.stream(tree.readContext(node))
        .allMatch(id -> PackedIds.isCovered(id, prior.context()));
  }
}
