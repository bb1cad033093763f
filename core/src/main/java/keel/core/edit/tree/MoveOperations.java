package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.conflict.Displacement;
import keel.core.conflict.JoinedChildren;
import keel.core.conflict.Regroupings;
import keel.core.conflict.RestoredChildPosition;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.CrossedGaps;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.KeyInterval;
import keel.core.history.FormatOneSplits;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Deletions;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import keel.core.tree.Restorations;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/** Move and restore, and their undo and redo. */
public final class MoveOperations {
  private final EditContext edit;
  private final NodeTable nodes;
  private final TreeResolver tree;
  private final TreeEntries entries;
  private final DeleteOperations deletes;
  private final ChildKeys keys;
  private final KeepMarkers keeps;
  private final Crossings crossings;

  public MoveOperations(
      EditContext edit, TreeResolver tree, TreeEntries entries, DeleteOperations deletes) {
    this.edit = edit;
    this.nodes = edit.nodes;
    this.tree = tree;
    this.entries = entries;
    this.deletes = deletes;
    keys = new ChildKeys(edit);
    keeps = new KeepMarkers(edit);
    crossings = new Crossings(edit);
  }

  public void moveNode(Node node, Node parent, Position position) {
    moveNode(node, parent, position, null);
  }

  /**
   * Reuses {@code formerKey} of {@code node} if that lies at {@code position}. A new key would not
   * sort correctly among the former keys of the neighbours that return later.
   */
  public void moveNode(Node node, Node parent, Position position, int @Nullable [] formerKey) {
    if (nodes.isAncestorOrSelf(node, parent)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.CYCLE,
          "parent "
              + edit.sites.unpack(parent.id)
              + " is in the subtree of node "
              + edit.sites.unpack(node.id));
    }

    int index = keys.findIndex(parent, position);
    if (formerKey != null && keys.fitsIndex(formerKey, parent, index, node.id)) {
      moveToIndex(node, parent, index, formerKey);
      confirmPosition(node);
    } else {
      moveToIndex(node, parent, index, null);
    }
  }

  /**
   * As {@link #moveNode}, but a retained {@code node} stays deleted, with the same survivors, and
   * an open conflict of its moves stays open.
   *
   * @param prefix if not null, the new key is this followed by the present one
   */
  void moveWithoutRestoring(Node node, Node parent, Position position, int @Nullable [] prefix) {
    List<Entry.DeleteMarker> markers =
        node.state == NodeState.RETAINED ? node.getDeleteMarkers() : List.of();
    List<Node> survivors = listLiveRoots(node);
    entries.keptTargets =
        LongArrayList.toList(
            Candidates.listLosingTargets(node).stream()
                .filter(target -> !JoinedChildren.isEqualMove(nodes, node, target))
                .mapToLong(Entry::id));
    moveWithPrefix(node, parent, position, prefix);
    entries.keptTargets = LongList.of();
    markers.forEach(marker -> deletes.repeatAfterMove(node, marker));
    edit.runWithoutInverses(() -> survivors.forEach(this::restoreNode));
  }

  private List<Node> listLiveRoots(Node root) {
    List<Node> visible = new ArrayList<>(List.of(root));
    for (int index = 0; index < visible.size(); index++) {
      if (visible.get(index).state == NodeState.RETAINED) {
        ChildLists.getVisibleChildren(nodes, visible.get(index))
            .forEach(child -> visible.add(nodes.getNode(child)));
      }
    }
    visible.removeIf(node -> node.state != NodeState.LIVE);
    return visible;
  }

  /** Moves {@code node} to its present position, which overrides a concurrent deletion. */
  public void renewPlacement(Node node) {
    returnNode(node, node.placement);
  }

  /** Gives the listed {@code node} a new key between its neighbours. */
  void renewKey(Node node) {
    Node parent = nodes.getOwner(node.placement);
    moveToIndex(node, parent, ChildLists.findChild(nodes, parent, node.id), null);
  }

  /**
   * Call it when a restore or undo has returned {@code node} to an earlier key. One that is
   * anchored to a boundary which has been removed since could lie between the parts of a concurrent
   * split.
   */
  public void confirmPosition(Node node) {
    if (node.placement.family() != PackedIds.NONE
        && (node.state == NodeState.LIVE || !Deletions.isDeletedDirectly(node))) {
      Entry.Placement resolved = FormatOneSplits.resolvePlacement(nodes, node.placement);
      if (!resolved.hasSamePosition(node.placement)
          && nodes.getOwner(resolved).state == NodeState.LIVE
          && !nodes.isAncestorOrSelf(node, nodes.getOwner(resolved))) {
        returnNode(node, resolved);
      }
    }
    if (node.state == NodeState.LIVE && keys.isInsidePreviousSibling(node)) {
      renewKey(node);
      crossings.recordReunion(node, Objects.requireNonNull(keys.findPreviousSibling(node)));
    }
  }

  /**
   * Runs {@code restoration}. If the parent of {@code node} was joined while that was deleted, it
   * then goes to the host, as its siblings did.
   */
  public void restoreInHost(Node node, long deleteTimestamp, Runnable restoration) {
    Node parent = node.state == NodeState.DELETED ? nodes.getParent(node) : null;
    Node host =
        parent == null || !isJoinedSince(parent, deleteTimestamp)
            ? null
            : nodes.findVisibleNode(Joins.findHost(nodes, parent));
    if (parent == null || host == null) {
      restoration.run();
      return;
    }
    // The restoration makes the parent retained, which suspends its join.
    RestoredChildPosition destination = RestoredChildPosition.find(nodes, node, host);
    restoration.run();
    if (node.state == NodeState.LIVE && !nodes.isAncestorOrSelf(node, destination.parent())) {
      int[] prefix =
          keys.findJoinPrefix(parent, node, destination.parent(), destination.position());
      moveWithPrefix(node, destination.parent(), destination.position(), prefix);
    }
  }

  /** As above, for a restore or separation, which ends every deletion of {@code node}. */
  public void restoreInHost(Node node, Runnable restoration) {
    restoreInHost(
        node,
        node.getDeleteMarkers().stream()
            .mapToLong(Entry.DeleteMarker::timestamp)
            .min()
            .orElse(Long.MAX_VALUE),
        restoration);
  }

  /** As above, for the undo of a join, whose redo joins {@code node} from where it is then. */
  public void separateInHost(Node node, Runnable separation) {
    int[] inverseCount = {0};
    restoreInHost(
        node,
        () -> {
          separation.run();
          inverseCount[0] = edit.inverses.size();
        });
    edit.inverses.subList(inverseCount[0], edit.inverses.size()).clear();
  }

  /** Moves {@code node} directly after {@code host}, and before what others insert there. */
  void moveDirectlyAfter(Node node, Node host) {
    moveToKey(node, nodes.getOwner(host.placement), keys.createAdjacentKey(host, node));
    crossings.markSeen(node);
  }

  /** Unless {@code prefix} is null, the new key is that followed by the present one. */
  private void moveWithPrefix(Node node, Node parent, Position position, int @Nullable [] prefix) {
    if (prefix == null) {
      moveNode(node, parent, position);
    } else {
      moveToKey(node, parent, OrderKeys.concatenate(prefix, node.placement.key()));
      crossings.markSeen(node);
    }
  }

  public void restoreNode(Node node) {
    restoreNode(node, /* isRequested= */ true);
  }

  /** Only an author who has requested the restore accepts that it retains deleted ancestors. */
  private void restoreNode(Node node, boolean isRequested) {
    if (node.state == NodeState.LIVE) {
      return;
    }
    Entry.JoinMarker carried = Joins.findCarriedMarker(node);
    Node host = nodes.findVisibleNode(Joins.findHost(nodes, node));
    returnNode(node, node.placement);
    if (!isRequested || nodes.getOwner(node.placement).state == NodeState.LIVE) {
      Restorations.listRecords(node).forEach(earlier -> edit.removeEntry(node.id, earlier.id()));
      edit.insertEntry(node.id, Restorations.createRecord(edit.createId(), node));
    }
    // The marker lists a conflict, as the separated text does not follow its moved host.
    if (carried != null
        && host != null
        && host.id != node.id
        && host.state.isVisible()
        && CrossedGaps.passesContent(
            edit.getSeenTree(), node, edit.getSeenTree().findLastGap(host))) {
      edit.insertEntry(
          node.id, Entry.JoinMarker.createCarried(edit.createId(), carried.placementId()));
    }
  }

  /** Supersedes all that this peer has seen of the node's moves and deletions by one target. */
  void placeNode(Node node, long family, int[] key) {
    entries.skipRejectedCandidates(node);
    applyTarget(node, family, key);
  }

  private void applyTarget(Node node, long family, int[] key) {
    Entry.Placement previous = edit.getSeenTree().getPlacement(node);
    Inverse.PriorState prior = deletes.capturePriorState(node);
    Entry.Join join = Joins.findJoin(nodes, node);
    Node oldSuccessor = keeps.findNextSibling(node);
    NodeText text = NodeText.of(nodes, node);

    crossings.recordSeparation(node);
    entries.insertTarget(node, family, key, text.listMembers());
    tree.resolve();
    markCarriedMembers(text, node.placement.id());
    keeps.keepText(oldSuccessor, node.placement.id());
    Joins.listOverriddenTails(nodes, node)
        .forEach(tail -> keeps.keepText(tail, node.placement.id()));
    keeps.keepText(keeps.findSuccessor(node), node.placement.id());
    if (previous.family() != family) {
      keeps.keepParent(node);
    }
    tree.resolve();
    edit.inverses.add(
        new Inverse.RevertMove(
            node.id, key, previous, prior, join == null ? PackedIds.NONE : join.family()));
  }

  /** Records that the placement {@code placementId}, or its undo, moves the joined members too. */
  private void markCarriedMembers(NodeText text, long placementId) {
    List<Node> members = new ArrayList<>();
    text.listJoinedSegments().forEach(segment -> members.add(segment.member()));
    members.removeIf(edit.getSeenTree()::hasUnseenJoin);
    if (edit.baseVersion != null) {
      members.addAll(edit.baseVersion.listSeparatedTails(text.getNode()));
    }
    for (Node member : members) {
      // A new marker survives the concurrent separation that removes the earlier one.
      Entry.JoinMarker earlier = Joins.findCarriedMarker(member);
      if (earlier != null) {
        edit.removeEntry(member.id, earlier.id());
      }
      edit.insertEntry(member.id, Entry.JoinMarker.createCarried(edit.createId(), placementId));
    }
  }

  /**
   * Reverts a move or restore by withdrawing its target, so concurrent edits have the result that
   * they would have had without it. Returns false if someone has moved or deleted the node since,
   * if it would form a cycle, or if it would now change the order of an indented node.
   */
  public boolean revertMove(Node node, Inverse.RevertMove move) {
    if (node.state == NodeState.LIVE && withdrawLosingTarget(node, move)) {
      return true;
    }
    if (node.state != NodeState.LIVE
        || !canReturn(node, move.key(), move.previous())
        || isJoinedSince(nodes.getOwner(move.previous()), node.placement.timestamp())
        || isMovedBackByOther(node)
        || wouldRevealWrongMove(node)
        || crossings.wouldReorder(
            node, move.key(), move.previous(), node.placement, move.previous())
        || hasContentBetweenRegroupedParts(node, move.previous())) {
      return false;
    }
    boolean hides =
        entries.listAffectedNodes(node, node.placement).stream()
            .allMatch(part -> deletes.canHideAgain(part, move.prior()));
    boolean isMoved = !node.placement.hasSamePosition(move.previous());
    if (!hides && !isMoved && move.prior().state() != NodeState.LIVE) {
      return false;
    }
    boolean isMovedByOther =
        Candidates.listLatestTargets(node).stream()
            .anyMatch(
                target ->
                    target.id() != node.placement.id()
                        && !PackedIds.isCovered(target.id(), move.prior().context()));
    entries.skipEarlierRejections(node);
    crossings.recordReturn(node, node.placement, move.previous());
    if (canWithdraw(node, move.previous()) && (hides || move.prior().state() == NodeState.LIVE)) {

      // The withdrawal of a restore can put a concurrent move in effect.
      boolean revealsMove =
          !Candidates.getNext(node, node.placement).hasSamePosition(node.placement);
      withdrawTarget(node, isMoved || revealsMove, hides);
    } else if (isMoved) {
      Entry.Placement undone = node.placement;
      edit.runWithoutInverses(() -> returnNode(node, move.previous()));
      edit.inverses.add(new Inverse.RepeatMove(node.id, node.placement.key(), undone, node.state));
      entries.removeReplacedTarget(node, undone); // The next undo can then withdraw the new one.
    }
    if (hides && move.joinFamily() == PackedIds.NONE && !isMovedByOther) {
      deletes.deleteUnlessHidden(node, move.prior());
    }
    return true;
  }

  /** Withdraws {@code move} if a concurrent one has won, whose undo would otherwise apply it. */
  private boolean withdrawLosingTarget(Node node, Inverse.RevertMove move) {
    for (Entry.Placement target : Candidates.listLatestTargets(node)) {
      if (node.findPlacement(target.id()) > node.findPlacement(node.placement.id())
          && Arrays.equals(target.key(), move.key())
          && edit.isByUndoingAuthor(target.id())
          && move.joinFamily() == PackedIds.NONE
          && node.findEntry(target.id()) >= 0
          && entries.listAffectedNodes(node, target).size() == 1) {
        entries.withdrawEntry(node, target);
        tree.resolve();
        if (move.prior().state() == NodeState.LIVE) { // As in withdrawTarget.
          keepAgainstDeletion(node);
        }
        return true;
      }
    }
    return false;
  }

  /** The parts would return with {@code node}, and so pass that content. */
  private boolean hasContentBetweenRegroupedParts(Node node, Entry.Placement origin) {
    List<Node> parts = entries.listAffectedNodes(node, node.placement);
    parts.removeIf(
        part -> part.state != NodeState.LIVE || part.placement.id() != node.placement.id());
    return parts.size() > 1
        && Regroupings.isRegroupingFrom(nodes, node, origin, node.placement)
        && parts.stream().skip(1).anyMatch(part -> !parts.contains(keys.findPreviousSibling(part)));
  }

  /** Returns false in the same cases as {@link #revertMove}. */
  public boolean repeatMove(Node node, Inverse.RepeatMove move) {
    int[] key = hasRenewedKey(node, move.key()) ? node.placement.key() : move.key();
    boolean isRepeatable =
        !node.isUndonePart()
            && (node.state == NodeState.LIVE || move.state() != NodeState.LIVE)
            && canReturn(node, key, move.target())
            && !Joins.isJoined(nodes, nodes.getOwner(move.target()))
            && !crossings.wouldReorder(
                node, move.key(), node.placement.withKey(move.key()), move.target(), move.target());
    if (isRepeatable) {
      crossings.recordReturn(node, move.target(), move.target());
      // A move that was rejected because of the undo applies again, so no candidate is skipped.
      applyTarget(node, move.target().family(), move.target().key());
    }
    return isRepeatable;
  }

  /**
   * Returns whether this author has replaced {@code formerKey} at the same index, as the redo of a
   * split can.
   */
  private boolean hasRenewedKey(Node node, int[] formerKey) {
    if (!edit.isByUndoingAuthor(node.placement.id())) {
      return false;
    }
    // The undo of a split removes the targets of its part, which may inherit one after the redo.
    if (node.state != NodeState.LIVE
        || (node.isPart()
            && (!Placements.hasKey(node, formerKey) || node.findEntry(node.placement.id()) < 0))) {
      return true;
    }
    Node parent = nodes.getOwner(node.placement);
    KeyInterval gap =
        KeyInterval.before(nodes, parent, ChildLists.findChild(nodes, parent, node.id), node.id);
    return edit.keys.isOrdered(gap.left(), formerKey)
        && edit.keys.isOrdered(formerKey, gap.right())
        && Placements.hasPosition(node, node.placement.withKey(formerKey));
  }

  private void moveToIndex(Node node, Node parent, int index, int @Nullable [] formerKey) {
    Displacement inherited = crossings.findInheritedDisplacement(node, parent, index);
    int[] limit = inherited == null ? null : inherited.crossing().range().upper();
    int[] key =
        formerKey != null
            ? formerKey
            : keys.createMoveKey(parent, index, node, edit.createId(), limit);
    boolean keepsCrossings = crossings.keepsHiddenDisplacement(node, parent, index);
    moveToKey(node, parent, key);
    if (inherited != null) {
      crossings.inheritContext(node, inherited.node());
    } else if (!keepsCrossings) {
      crossings.markSeen(node);
    }
  }

  private void moveToKey(Node node, Node parent, int[] key) {
    crossings.recordMove(node, parent.childFamily, key);
    placeNode(node, parent.childFamily, key);
  }

  private boolean canReturn(Node node, int[] expectedKey, Entry.Placement earlier) {
    Entry.Placement expected = node.placement.withKey(expectedKey);
    return (node.placement.hasSamePosition(expected)
            || node.placement.hasSamePosition(FormatOneSplits.resolvePlacement(nodes, expected)))
        && !nodes.isAncestorOrSelf(node, nodes.getOwner(earlier));
  }

  /**
   * Returns whether another author has returned {@code node} to the key that the undoing author
   * gave it. An undo is no such return, as it removes the target in between.
   */
  private boolean isMovedBackByOther(Node node) {
    boolean hasOtherPosition = false;
    for (Entry.Placement target = node.placement;
        target.kind() == EntryKind.TARGET;
        target = Candidates.getNext(node, target)) {
      if (!target.hasSamePosition(node.placement)) {
        hasOtherPosition = true;
      } else if (edit.isByUndoingAuthor(target.id())) {
        return hasOtherPosition && node.placement.supersedes(target.id());
      }
    }
    return false;
  }

  /** A node that returned into a joined {@code parent} would separate its text again. */
  private boolean isJoinedSince(Node parent, long timestamp) {
    return Joins.isJoined(nodes, parent)
        && parent.getDeleteMarkers().stream().anyMatch(marker -> marker.timestamp() >= timestamp);
  }

  /**
   * Returns whether an undo would put a concurrent move in effect that leads into a joined node, or
   * that another author's restore has overridden.
   */
  private boolean wouldRevealWrongMove(Node node) {
    return Candidates.listLosingTargets(node).stream()
        .limit(1)
        .anyMatch(
            target ->
                !edit.isByUndoingAuthor(node.placement.id())
                    || Joins.findHost(nodes, target.family()) != target.family());
  }

  /** Returns whether the target in effect is the node's own, and replaced {@code previous}. */
  private static boolean canWithdraw(Node node, Entry.Placement previous) {
    Entry.Placement target = node.placement;
    if (target.kind() != EntryKind.TARGET || node.findEntry(target.id()) < 0) {
      return false;
    }
    Entry.Placement next = Candidates.getNext(node, target);
    while (next.kind() == EntryKind.TARGET && !target.supersedes(next.id())) {
      next = Candidates.getNext(node, next);
    }
    return next.hasSamePosition(previous);
  }

  /** The parts that have been split off since, and are still under the target, return too. */
  private void withdrawTarget(Node holder, boolean isMoved, boolean mayHide) {
    Entry.Placement target = holder.placement;
    List<Node> moved = entries.listAffectedNodes(holder, target);
    moved.forEach(entries::removeConflictMarkers);
    moved.removeIf(node -> node.state != NodeState.LIVE);
    List<Entry.Placement> placements = moved.stream().map(node -> node.placement).toList();
    moved.forEach(keeps::unlinkPrecedingInserts);
    keeps.releaseNode(keeps.findSuccessor(holder), target.id());
    keeps.releaseNode(nodes.getParent(holder), target.id());
    entries.withdrawEntry(holder, target);
    if (isMoved) {
      entries.insertUndoMarker(holder, holder.id, target.extent());
    }
    tree.resolve();
    if (isMoved) {
      crossings.recordUndoneMove(holder, target);
      moved.forEach(node -> markCarriedMembers(NodeText.of(nodes, node), target.id()));
    } else if (moved.stream().allMatch(node -> Deletions.isUnaffectedByUndo(nodes, node))) {
      // The target may have overridden an unseen move into a node that someone deletes.
      entries.insertUndoMarker(holder, holder.id, target.extent());
      tree.resolve();
      moved.forEach(node -> OrderRecorder.recordUnchangedPosition(edit, node));
    }
    for (int index = 0; index < moved.size(); index++) {
      Node node = moved.get(index);
      keeps.releaseNode(keeps.findNextSibling(node), target.id());
      crossings.confirmWithdrawal(node, target);
      if (node.id != holder.id) {
        crossings.confirmRegroupedPart(holder, node);
      }
      if (!mayHide) { // The author has seen that the move overrode a deletion, and keeps the node.
        keepAgainstDeletion(node);
      }
      if (placements.get(index).id() == target.id()) {
        edit.inverses.add(
            new Inverse.RepeatMove(
                node.id, node.placement.key(), placements.get(index), node.state));
      }
    }
  }

  /**
   * Restores {@code node}, but leaves its conflict with a deletion open unless someone may have
   * dismissed that.
   */
  private void keepAgainstDeletion(Node node) {
    if (!node.hasKind(EntryKind.DISMISSAL)) {
      entries.keptTargets =
          LongArrayList.toList(
              node.getDeleteMarkers().stream()
                  .filter(marker -> !marker.isWeak())
                  .mapToLong(Entry::id));
    }
    edit.runWithoutInverses(() -> restoreNode(node, /* isRequested= */ false));
    entries.keptTargets = LongList.of();
  }

  private void returnNode(Node node, Entry.Placement earlier) {
    placeNode(node, earlier.family(), earlier.key());
  }
}
