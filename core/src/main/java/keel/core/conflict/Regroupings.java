package keel.core.conflict;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.DocumentOrder;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Entry.Crossing crossings} of the moves that have kept the document order. */
public final class Regroupings {
  /** The key of the context of an author who has withdrawn a placement. No node has it. */
  @SuppressWarnings("MutablePublicArray") // Keys are never modified.
  public static final int[] WITHDRAWN_KEY = OrderKeys.addOffset(OrderKeys.getInitialKey(0), -1);

  private Regroupings() {}

  /** Returns the crossings of {@code node} that {@code family} holds, oldest first. */
  public static List<Entry.Crossing> listCrossings(Node family, long node) {
    return family.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
        .filter(crossing -> crossing.node() == node && crossing.hasRange())
        .sorted(Comparator.comparingInt(Entry.Crossing::generation))
        .toList();
  }

  /** Returns whether the move that first chose {@code placement} kept the document order. */
  public static boolean isRegrouping(NodeSource nodes, Node node, Entry.Placement placement) {
    Node family = nodes.findFetchedNode(placement.family());
    for (Entry.Crossing crossing :
        family == null ? List.<Entry.Crossing>of() : listCrossings(family, node.id)) {
      if (Arrays.equals(crossing.range().lower(), placement.key())
          || Arrays.equals(crossing.range().upper(), placement.key())) {
        return crossing.endsAt(placement.key()); // Otherwise the crossing started there.
      }
    }
    return false;
  }

  /**
   * Returns whether a move of {@code node} from {@code origin} to {@code target} kept the document
   * order. A node can also return to the key of such a move from elsewhere, and so pass content.
   */
  public static boolean isRegroupingFrom(
      NodeSource nodes, Node node, Entry.Placement origin, Entry.Placement target) {
    Node family = nodes.findFetchedNode(origin.family());
    return family != null
        && isRegrouping(nodes, node, target)
        && listCrossings(family, node.id).stream()
            .anyMatch(crossing -> crossing.startsAt(origin.key()));
  }

  /**
   * Returns a side for each node that was indented into {@code parent}, or outdented from it, while
   * a concurrent move or undo took {@code parent} elsewhere.
   */
  static List<Conflict.Side> findUnseenByMover(NodeSource nodes, Node parent) {
    List<Entry.Crossing> crossings =
        (parent.childFamily == parent.id ? parent : nodes.getNode(parent.childFamily))
            .getList(EntryKind.CROSSING);
    if (crossings.isEmpty()) {
      return List.of();
    }
    List<Conflict.Side> sides = new ArrayList<>(0);
    List<Entry.Crossing> unseen =
        crossings.stream().filter(each -> isMovedSince(nodes, parent, each)).toList();
    List<CarriedContent> regrouped = new ArrayList<>(0);
    for (Entry.Crossing crossing : selectUnreverted(unseen)) {
      Node content = findContent(nodes, crossing);
      if (content != null) {
        regrouped.add(new CarriedContent(crossing, content));
      }
    }
    regrouped.addAll(CarriedContent.listAll(nodes, unseen));
    for (CarriedContent each : regrouped) {
      Entry.Crossing crossing = each.crossing();
      Node node = each.content();
      if (crossing.isForward()
          ? !DocumentOrder.isInside(nodes, node, parent)
              || (node.id == crossing.node()
                  && node.placement.family() != parent.childFamily
                  && isRegrouping(nodes, node, node.placement))
          : DocumentOrder.findAncestorIn(nodes, node, parent.childFamily) != null) {
        sides.add(
            new Conflict.Side(
                Conflict.Action.REGROUP,
                nodes.sites.unpack(crossing.id()),
                null,
                nodes.sites.unpack(node.id)));
      }
    }
    return sides;
  }

  /**
   * Returns the visible node that shows the node of {@code crossing}, or else a part or former
   * child of it, or null.
   */
  static @Nullable Node findContent(NodeSource nodes, Entry.Crossing crossing) {
    Node host = nodes.findVisibleNode(Joins.findHost(nodes, crossing.node()));
    Node hidden = host != null ? null : nodes.findNode(crossing.node());
    if (hidden == null || hidden.isUndonePart()) {
      return host;
    }
    for (EntryKind kind : Boundaries.KINDS) {
      Entry.Boundary end =
          nodes.getNode(hidden.getFamily(kind)).getBoundaries(kind).findEnd(hidden.id);
      Node part = end == null ? null : nodes.findVisibleNode(end.member());
      if (part != null && part.placement.id() == hidden.placement.id()) {
        return part;
      }
    }
    return hidden.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
        .filter(Entry.Crossing::isForward)
        .map(exit -> nodes.findVisibleNode(exit.node()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns for each node the first crossing in the direction that it has crossed more often. */
  public static List<Entry.Crossing> selectUnreverted(List<Entry.Crossing> crossings) {
    if (crossings.size() < 2) {
      return crossings;
    }
    return groupByNode(crossings).stream()
        .flatMap(
            group -> {
              int balance = group.stream().mapToInt(each -> each.isForward() ? 1 : -1).sum();
              return group.stream()
                  .filter(each -> balance != 0 && each.isForward() == (balance > 0))
                  .limit(1);
            })
        .toList();
  }

  /** Returns the crossings of each node, oldest first. */
  static Collection<List<Entry.Crossing>> groupByNode(List<Entry.Crossing> crossings) {
    return crossings.stream()
        .sorted(Comparator.comparingInt(Entry.Crossing::generation))
        .collect(
            Collectors.groupingBy(Entry.Crossing::node, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Returns whether the {@link Entry.CrossingContext} for {@code key} covers {@code crossing}. */
  public static boolean isSeen(Node node, int[] key, Entry.Crossing crossing) {
    return node.<Entry.CrossingContext>getList(EntryKind.CROSSING_CONTEXT).stream()
        .anyMatch(
            seen ->
                Arrays.equals(seen.key(), key)
                    && PackedIds.isCovered(crossing.id(), seen.context()));
  }

  private static boolean isMovedSince(NodeSource nodes, Node parent, Entry.Crossing crossing) {
    if (crossing.parent() == parent.id && isUnseenByLosingMover(parent, crossing)) {
      return true;
    }
    boolean isMoved = parent.placement.kind() == EntryKind.TARGET;
    if (crossing.parent() == PackedIds.NONE
        || (isMoved && parent.placement.supersedes(crossing.id()))) {
      return false;
    }
    if (crossing.parent() != parent.id) { // The range may have been split off concurrently.
      int[] lower = crossing.range().lower();
      return lower != null
          && isMoved
          && parent.placement.id() != crossing.placementId()
          && KeyRange.findOwner(
                  nodes.getNode(parent.childFamily),
                  EntryKind.CHILD_BOUNDARY,
                  OrderKeys.getBoundAfter(lower),
                  nodes.sites)
              == parent.id;
    }
    for (Entry entry : parent.getEffectiveEntries()) {
      if (entry instanceof Entry.Placement placement && entry.id() == crossing.placementId()) {
        return !placement.hasSamePosition(parent.placement);
      }
    }
    // The placement has been undone or pruned.
    return !isSeen(parent, WITHDRAWN_KEY, crossing) || UndoneMoves.isOverridden(parent);
  }

  /** Holds while the moves of {@code parent} are an open conflict. */
  private static boolean isUnseenByLosingMover(Node parent, Entry.Crossing crossing) {
    return Candidates.listLosingTargets(parent).stream()
        .anyMatch(target -> !target.supersedes(crossing.id()));
  }
}
