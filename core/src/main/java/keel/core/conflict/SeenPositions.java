package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.Joins;
import keel.core.tree.Parts;

/** Tells whether a node that has another position now was in the subtree that a change saw. */
final class SeenPositions {
  private final NodeSource nodes;
  private final ConditionRecord record;
  private final Node root;

  /** Former positions can form a cycle. */
  private final LongSet activeIds = new LongOpenHashSet(2);

  private final LongSet insideIds = new LongOpenHashSet(2);

  SeenPositions(NodeSource nodes, ConditionPath.Change change) {
    this.nodes = nodes;
    record = change.record();
    root = change.holder();
  }

  /** Returns true only if each position that {@code node} may have had then is in the subtree. */
  boolean wasInside(Node node) {
    if (insideIds.contains(node.id)) {
      return true;
    }
    if (node.id == root.id || !activeIds.add(node.id)) {
      return false;
    }
    boolean isInside =
        isUnseenPartOfRoot(node)
            || (!mayHaveBeenDeleted(node) && areUndosInside(node) && arePlacementsInside(node));
    activeIds.remove(node.id);
    if (isInside) {
      insideIds.add(node.id);
    }
    return isInside;
  }

  private boolean isUnseenPartOfRoot(Node node) {
    Node member = node;
    while (member != null && member.isPart() && !record.coversId(member.id)) {
      member = Parts.findPreviousMember(nodes, member);
      if (member != null && member.id == root.id) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHaveBeenDeleted(Node node) {
    for (Entry.DeleteMarker marker : node.<Entry.DeleteMarker>getEffectiveList(EntryKind.DELETE)) {
      if (!marker.isWeak()
          && node.<Entry.Placement>getEffectiveList(EntryKind.TARGET).stream()
              .noneMatch(
                  target -> target.supersedes(marker.id()) && record.coversId(target.id()))) {
        return true;
      }
    }
    return false;
  }

  private boolean areUndosInside(Node node) {
    List<Entry.Withdrawal> withdrawals =
        node.<Entry.Withdrawal>getList(EntryKind.WITHDRAWAL).stream()
            .filter(each -> each.entryKind().isRanged() && !record.coversId(each.id()))
            .toList();
    if (withdrawals.isEmpty()) {
      return node.<Entry.UndoMarker>getEffectiveList(EntryKind.UNDO).stream()
          .allMatch(undo -> record.coversId(undo.id()));
    }
    return withdrawals.stream()
        .allMatch(
            each ->
                each.entryKind() == EntryKind.TARGET
                    ? isPositionInside(each.reference(), each.key())
                    : each.reference() != PackedIds.NONE); // A joined text is shown.
  }

  private boolean arePlacementsInside(Node node) {
    for (Entry entry : node.getEffectiveEntries()) {
      if (!(entry instanceof Entry.Placement placement)
          || !isPositionInside(placement.family(), placement.key())) {
        break;
      }
      boolean isInherited = node.isPart() && placement.kind() == EntryKind.INITIAL;
      if (record.coversId(isInherited ? node.getFamily(node.getSplitKind()) : placement.id())) {
        return true;
      }
    }
    return false;
  }

  private boolean isPositionInside(long familyId, int[] key) {
    Node family = nodes.findFetchedNode(familyId);
    Node parent =
        family == null
            ? null
            : nodes.findVisibleNode(
                Joins.findHost(
                    nodes, KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, key, nodes.sites)));
    return parent != null && (parent.id == root.id || wasInside(parent));
  }
}
