package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import keel.core.conflict.ConditionPath.Change;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.Joins;

/**
 * Finds the marks that a concurrent move has taken a node from. Its mover may not have seen all the
 * content that the author of such a mark saw.
 */
public final class Departures {
  /** Each further move has reviewed the node. */
  private static final int MAX_PLACEMENT_COUNT = 4;

  private record Move(long id, Entry.Placement source) {}

  private Departures() {}

  /**
   * Returns what a review of {@code member} covers: its moves, and the changes that it has left.
   */
  public static LongList listReviewedIds(NodeSource nodes, Node member) {
    LongList ids = new LongArrayList(0);
    for (Move move : listMoves(nodes, findMovedNode(nodes, member))) {
      ids.add(move.id);
      for (ConditionPath path : listSourcePaths(nodes, move.source)) {
        path.changes.forEach(change -> ids.add(change.record().origin()));
      }
    }
    return ids;
  }

  /** Returns the visible nodes that have left {@code parent}, and lack a mark around it. */
  public static List<Node> listDepartedNodes(NodeSource nodes, Node parent) {
    Node family = parent.childFamily == parent.id ? parent : nodes.getNode(parent.childFamily);
    return family.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
        .filter(Departures::isDeparture)
        .map(Entry.Crossing::node)
        .distinct()
        .map(nodes::findVisibleNode)
        .filter(Objects::nonNull)
        .filter(node -> !listMissedChanges(nodes, Joins.listMembers(nodes, node), node).isEmpty())
        .toList();
  }

  private static boolean isDeparture(Entry.Crossing crossing) {
    return crossing.isMove() || crossing.cause() == Entry.Crossing.Cause.DEPARTURE;
  }

  /** Returns the changes that {@code member}, one of {@code members}, lacks without a review. */
  static List<Change> listMissedChanges(NodeSource nodes, List<Node> members, Node member) {
    Node moved = findMovedNode(nodes, member);
    List<Change> missed = new ArrayList<>(0);
    for (Move move : listMoves(nodes, moved)) {
      Entry.Placement former = move.source;
      if (!nodes.testConditions(true, () -> !listSourcePaths(nodes, former).isEmpty())) {
        continue;
      }
      ConditionPath path = ConditionPath.read(nodes, members);
      List<ConditionPath> sourcePaths = listSourcePaths(nodes, former);
      long parentId = findOwnerId(nodes, nodes.getNode(former.family()), former);
      for (ConditionPath sourcePath : sourcePaths) {
        for (Change change : sourcePath.changes) {
          if ((sourcePath.node.id == parentId || !change.record().coversId(parentId))
              && !path.hasConditionsOf(change.path())
              && path.changes.stream().noneMatch(other -> isReview(other, change, path, move))
              && hasSeenPosition(nodes, change, sourcePath, moved, former)
              && hasUnseenDeparture(nodes, change.record(), moved, move)) {
            missed.add(change);
          }
        }
      }
    }
    return missed;
  }

  /** The mover's own record covers {@code move}, so it must cover {@code missed} too. */
  private static boolean isReview(Change other, Change missed, ConditionPath path, Move move) {
    ConditionRecord record = other.record();
    return record.coversId(move.id)
        && (other.path().depth < path.depth || record.coversRecord(missed.record()));
  }

  private static boolean hasSeenPosition(
      NodeSource nodes, Change change, ConditionPath parent, Node moved, Entry.Placement former) {
    for (ConditionPath step = parent;
        step != null && step.depth > change.path().depth;
        step = step.parent) {
      if (!Arrival.ofPosition(nodes, step.node).isCoveredBy(change.record())
          && (hasLaterChange(parent, change) || !isReordered(nodes, step.node, change.record()))) {
        return false;
      }
    }
    return change.record().coversId(getPositionId(moved, former));
  }

  /** A restore or paste writes a change, and {@code change} did not cover the deleted subtree. */
  private static boolean hasLaterChange(ConditionPath path, Change change) {
    return path.changes.stream()
        .anyMatch(
            other ->
                other.path().depth > change.path().depth
                    && other.record().coversRecord(change.record()));
  }

  /** Returns whether {@code node} has only moved within its parent since {@code change} saw it. */
  private static boolean isReordered(NodeSource nodes, Node node, ConditionRecord change) {
    if (!Arrival.ofPosition(nodes, node).ids().longStream().skip(1).allMatch(change::coversId)) {
      return false;
    }
    Node family = nodes.getNode(node.placement.family());
    long parentId = findOwnerId(nodes, family, node.placement);
    for (Entry.Placement placement = node.placement; placement.kind() != EntryKind.INITIAL; ) {
      placement = Candidates.getNext(node, placement);
      if (placement.family() != family.id || findOwnerId(nodes, family, placement) != parentId) {
        return false;
      }
      if (change.coversId(getPositionId(node, placement))) {
        return true;
      }
    }
    return false;
  }

  private static long getPositionId(Node node, Entry.Placement placement) {
    return node.isPart() && placement.kind() == EntryKind.INITIAL
        ? node.getFamily(node.getSplitKind())
        : placement.id();
  }

  /** A move leaves a crossing in its source, which a later change there covers. */
  private static boolean hasUnseenDeparture(
      NodeSource nodes, ConditionRecord change, Node moved, Move move) {
    List<Entry.Crossing> departures =
        nodes.getNode(move.source.family()).<Entry.Crossing>getList(EntryKind.CROSSING).stream()
            .filter(Departures::isDeparture)
            .toList();
    List<Entry.Crossing> own = departures.stream().filter(each -> each.node() == moved.id).toList();
    if (!own.isEmpty() || departures.size() < Entry.Crossing.MAX_DEPARTURE_COUNT) {
      return own.stream().anyMatch(each -> !change.coversId(each.id()));
    }
    // The removed departure had the id before that of its move.
    long removedId = move.id - 1;
    return !change.coversId(removedId)
        && departures.stream().anyMatch(each -> representsDeparture(each, removedId));
  }

  private static boolean representsDeparture(Entry.Crossing later, long removedId) {
    return later.cause() == Entry.Crossing.Cause.DEPARTURE
        && later.placementId() != PackedIds.NONE
        && later.placementId() <= removedId
        && removedId < later.id();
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

  /** Returns the latest moves of {@code node} whose source may be another parent. */
  private static List<Move> listMoves(NodeSource nodes, Node node) {
    List<Move> moves = new ArrayList<>(0);
    Entry.Placement placement = node.placement;
    for (int count = 0;
        count < MAX_PLACEMENT_COUNT && placement.kind() != EntryKind.INITIAL;
        count++) {
      long id = placement.id();
      placement = Candidates.getNext(node, placement);
      if (placement.family() != node.placement.family() || hasParts(nodes, placement.family())) {
        moves.add(new Move(id, placement));
      }
    }
    return moves;
  }

  private static boolean hasParts(NodeSource nodes, long familyId) {
    Node family = nodes.findFetchedNode(familyId);
    return family != null && family.hasKind(EntryKind.CHILD_BOUNDARY);
  }

  /**
   * Returns the paths with a change among those of the parent at {@code former}, and of the node
   * from which that was split.
   */
  private static List<ConditionPath> listSourcePaths(NodeSource nodes, Entry.Placement former) {
    Node family = nodes.findFetchedNode(former.family());
    return family == null
        ? List.of()
        : LongStream.of(findOwnerId(nodes, family, former), family.id)
            .distinct()
            .mapToObj(nodes::findVisibleNode)
            .filter(Objects::nonNull)
            .map(parent -> ConditionPath.read(nodes, List.of(parent)))
            .filter(path -> !path.changes.isEmpty())
            .toList();
  }

  private static long findOwnerId(NodeSource nodes, Node family, Entry.Placement placement) {
    return KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, placement.key(), nodes.sites);
  }
}
