package keel.core.conflict;

import java.util.ArrayList;
import java.util.List;
import keel.core.conflict.ConditionPath.Change;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.Candidates;
import org.jspecify.annotations.Nullable;

/**
 * Finds the marks that a concurrent move has taken a node from. Its mover may not have seen all the
 * content that the author of such a mark saw.
 */
public final class Departures {
  /** Each further move has reviewed the node. */
  private static final int MAX_PLACEMENT_COUNT = 4;

  private Departures() {}

  /** Returns the changes around the former positions of {@code member}. */
  public static List<Change> listFormerChanges(NodeSource nodes, Node member) {
    List<Change> changes = new ArrayList<>(0);
    for (Entry.Placement former : listFormerPlacements(nodes, findMovedNode(nodes, member))) {
      ConditionPath path = findParentPath(nodes, former);
      changes.addAll(path == null ? List.of() : path.changes);
    }
    return changes;
  }

  /** Returns the changes that {@code member}, one of {@code members}, lacks without a review. */
  static List<Change> listMissedChanges(NodeSource nodes, List<Node> members, Node member) {
    Node moved = findMovedNode(nodes, member);
    List<Change> missed = new ArrayList<>(0);
    for (Entry.Placement former : listFormerPlacements(nodes, moved)) {
      ConditionPath formerPath =
          nodes.testConditions(true, () -> hasChange(findParentPath(nodes, former)))
              ? findParentPath(nodes, former)
              : null;
      if (formerPath == null) {
        continue;
      }
      ConditionPath path = ConditionPath.read(nodes, members);
      for (Change change : formerPath.changes) {
        if (!path.hasConditionsOf(change.path())
            && path.changes.stream().noneMatch(other -> isReview(other, change, path, moved))
            && hasSeenPosition(nodes, change, formerPath, moved, former)) {
          missed.add(change);
        }
      }
    }
    return missed;
  }

  private static boolean hasChange(@Nullable ConditionPath path) {
    return path != null && !path.changes.isEmpty();
  }

  private static boolean isReview(Change other, Change missed, ConditionPath path, Node moved) {
    return other.path().depth == path.depth
        ? other.record().coversRecord(missed.record())
        : other.record().coversId(moved.placement.id());
  }

  /** A move leaves a crossing in its source, which a later change there covers. */
  private static boolean hasSeenPosition(
      NodeSource nodes, Change change, ConditionPath parent, Node moved, Entry.Placement former) {
    for (ConditionPath step = parent;
        step != null && step.depth > change.path().depth;
        step = step.parent) {
      if (!Arrival.ofPosition(nodes, step.node).isCoveredBy(change.record())) {
        return false;
      }
    }
    return change.record().coversId(former.id())
        && nodes.getNode(former.family()).<Entry.Crossing>getList(EntryKind.CROSSING).stream()
            .filter(each -> each.node() == moved.id)
            .filter(each -> each.isMove() || each.cause() == Entry.Crossing.Cause.DEPARTURE)
            .anyMatch(each -> !change.record().coversId(each.id()));
  }

  /** A part that has not moved itself has left with the node from which it was split. */
  private static Node findMovedNode(NodeSource nodes, Node member) {
    Node family =
        member.isPart() && member.placement.kind() == EntryKind.INITIAL
            ? nodes.findVisibleNode(member.getFamily(member.getSplitKind()))
            : null;
    return family != null && family.placement.family() == member.placement.family()
        ? family
        : member;
  }

  /** Returns the latest placements of {@code node} that may have another parent. */
  private static List<Entry.Placement> listFormerPlacements(NodeSource nodes, Node node) {
    List<Entry.Placement> placements = new ArrayList<>(0);
    Entry.Placement placement = node.placement;
    for (int count = 0;
        count < MAX_PLACEMENT_COUNT && placement.kind() != EntryKind.INITIAL;
        count++) {
      placement = Candidates.getNext(node, placement);
      if (placement.family() != node.placement.family() || hasParts(nodes, placement.family())) {
        placements.add(placement);
      }
    }
    return placements;
  }

  private static boolean hasParts(NodeSource nodes, long familyId) {
    Node family = nodes.findVisibleNode(familyId);
    return family != null && family.hasKind(EntryKind.CHILD_BOUNDARY);
  }

  /** Reads no node of the memory area. */
  private static @Nullable ConditionPath findParentPath(NodeSource nodes, Entry.Placement former) {
    Node family = nodes.findVisibleNode(former.family());
    Node parent =
        family == null
            ? null
            : nodes.findVisibleNode(
                KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, former.key(), nodes.sites));
    return parent == null ? null : ConditionPath.read(nodes, List.of(parent));
  }
}
