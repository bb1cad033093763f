package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Parts;
import org.jspecify.annotations.Nullable;

/** Matches nodes with the {@link Entry.Crossing crossings} that their authors did not see. */
public final class UnseenCrossings {
  private static final int MAX_UNSEEN_PART_COUNT = 32;

  private UnseenCrossings() {}

  /**
   * Returns the crossings that the author of the visible {@code node} did not see, over its
   * position or over the boundary at which it was split off.
   */
  public static List<Entry.Crossing> listAll(NodeSource nodes, Node node) {
    if (!node.state.isVisible() || node.placement.family() == PackedIds.NONE) {
      return List.of();
    }
    Node family = nodes.getNode(node.placement.family());
    List<Entry.Crossing> crossings = listCrossingsOver(nodes, family, node.placement.key());

    Predicate<Entry.Crossing> isSeen =
        crossing -> Regroupings.isSeen(node, node.placement.key(), crossing);
    Node parent = nodes.getOwner(node.placement);
    // Text that was joined unseen followed the node, and so do its parts.
    if (Regroupings.selectUnreverted(crossings.stream().filter(isSeen.negate()).toList()).stream()
        .noneMatch(
            each ->
                each.cause() == Entry.Crossing.Cause.TEXT_JOIN
                    && Joins.findHost(nodes, each.node()) == parent.id)) {
      crossings.addAll(listSplitsOfEarlierMember(nodes, parent));
    }
    List<Entry.Crossing> seen = crossings.stream().filter(isSeen).toList();
    for (Entry.Crossing split : Regroupings.selectUnreverted(seen)) {
      crossings.removeIf(crossing -> isLaterSplit(nodes, crossing, split));
    }
    crossings.removeIf(crossing -> seen.stream().anyMatch(other -> areEqual(crossing, other)));
    removeMovesSeenByHolder(nodes, node, crossings);
    crossings.addAll(listBoundaryCrossings(nodes, node));
    return crossings;
  }

  /**
   * The mover of a node has also chosen the position of its {@code part}, which inherits the
   * target.
   */
  private static void removeMovesSeenByHolder(
      NodeSource nodes, Node part, List<Entry.Crossing> crossings) {
    if (crossings.isEmpty() || part.placement.kind() != EntryKind.TARGET) {
      return;
    }
    Node holder = findTargetHolder(nodes, part);
    for (List<Entry.Crossing> group : Regroupings.groupByNode(crossings)) {
      if (group.stream()
          .allMatch(
              each -> each.isMove() && Regroupings.isSeen(holder, holder.placement.key(), each))) {
        crossings.removeAll(group);
      }
    }
  }

  /**
   * Returns the visible member from which {@code node} has inherited its target, or else {@code
   * node}.
   */
  static Node findTargetHolder(NodeSource nodes, Node node) {
    Node holder = node;
    while (holder.isPart() && holder.findEntry(node.placement.id()) < 0) {
      Boundaries boundaries = Parts.getBoundaries(nodes, holder);
      int index = boundaries.findMember(holder.id);
      holder = index < 1 ? null : nodes.findVisibleNode(boundaries.getMember(index - 1));
      if (holder == null) {
        return node;
      }
    }
    return holder.placement.id() == node.placement.id() ? holder : node;
  }

  /** Returns whether {@code crossing} splits off only text that {@code split} has split off. */
  private static boolean isLaterSplit(
      NodeSource nodes, Entry.Crossing crossing, Entry.Crossing split) {
    Node part =
        split.cause() == Entry.Crossing.Cause.TEXT_SPLIT && crossing.cause() == split.cause()
            ? nodes.findVisibleNode(split.node())
            : null;
    if (part == null) {
      return false;
    }
    Boundaries boundaries = nodes.getTextFamily(part).getBoundaries(EntryKind.TEXT_BOUNDARY);
    return boundaries.findMember(crossing.node()) > boundaries.findMember(part.id);
  }

  /** Two concurrent joins of one text pass its host's children once. */
  private static boolean areEqual(Entry.Crossing first, Entry.Crossing second) {
    return first.id() == second.id()
        || (first.cause() == Entry.Crossing.Cause.TEXT_JOIN
            && first.cause() == second.cause()
            && first.node() == second.node()
            && first.generation() == second.generation());
  }

  /** Returns those of {@link #listAll} that are over the boundary. */
  public static List<Entry.Crossing> listBoundaryCrossings(NodeSource nodes, Node node) {
    return node.childFamily != node.id && node.isPart()
        ? listCrossingsOver(nodes, nodes.getNode(node.childFamily), node.getBoundaryKey()).stream()
            .filter(crossing -> !Regroupings.isSeen(node, node.getBoundaryKey(), crossing))
            .toList()
        : List.of();
  }

  /**
   * Returns the moves that the splitter did not see, and that have left the child range of {@code
   * part} at either end.
   */
  public static List<Entry.Crossing> listExitsFromPart(NodeSource nodes, Node part) {
    if (part.childFamily == part.id || !part.isPart()) {
      return List.of();
    }
    Node family = nodes.getNode(part.childFamily);
    KeyRange range = KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, part.id);
    return family.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
        .filter(
            crossing ->
                crossing.isMove()
                    && leavesRange(nodes, crossing, part, range)
                    && !Regroupings.isSeen(part, part.getBoundaryKey(), crossing))
        .toList();
  }

  /**
   * Whoever leaves the end of an earlier member from a key in {@code range} has not seen {@code
   * part}.
   */
  private static boolean leavesRange(
      NodeSource nodes, Entry.Crossing crossing, Node part, KeyRange range) {
    int[] lower = crossing.range().lower();
    Boundaries boundaries = Parts.getBoundaries(nodes, part);
    int parentIndex =
        crossing.parent() == PackedIds.NONE ? -1 : boundaries.findMember(crossing.parent());
    return crossing.range().contains(part.getBoundaryKey(), nodes.sites)
        || (lower != null
            && range.contains(lower, nodes.sites)
            && 0 <= parentIndex
            && parentIndex < boundaries.findMember(part.id));
  }

  /**
   * Whoever split the next text part off may have seen that text in another node than {@code
   * parent}.
   */
  public static List<Entry.Crossing> listSplitsOfEarlierMember(NodeSource nodes, Node parent) {
    if (parent.textFamily == parent.id && !parent.hasKind(EntryKind.JOIN)) {
      return List.of();
    }
    Node last =
        Joins.hasJoinInFamily(nodes, parent)
            ? new Joins(nodes).listMembers(parent).getLast()
            : parent;
    Node family = nodes.getTextFamily(last);
    Boundaries boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    Entry.Boundary end = boundaries.findEnd(last.id);
    int lastIndex = boundaries.findMember(last.id);
    for (int index = lastIndex;
        end != null && index >= Math.max(0, lastIndex - MAX_UNSEEN_PART_COUNT);
        index--) {
      Node member =
          index == lastIndex
              ? last
              : index == 0 ? family : findShownMember(nodes, boundaries.getMember(index));
      List<Entry.Crossing> crossings =
          member == null ? List.of() : Regroupings.listCrossings(member, end.member());
      if (!crossings.isEmpty()) {
        return boundaries.getMember(index) == parent.id || wasChild(nodes, last, parent)
            ? List.of()
            : crossings.stream()
                .filter(each -> each.cause() == Entry.Crossing.Cause.TEXT_SPLIT)
                .toList();
      }
    }
    return List.of();
  }

  /**
   * The parts of a child that is joined to {@code host} are children too, and so have passed none.
   */
  private static boolean wasChild(NodeSource nodes, Node member, Node host) {
    return member.id != host.id
        && Joins.listMembers(nodes, host).stream()
            .anyMatch(each -> each.childFamily == member.placement.family());
  }

  private static @Nullable Node findShownMember(NodeSource nodes, long id) {
    return Joins.findHost(nodes, id) == id ? nodes.findVisibleNode(id) : nodes.getNode(id);
  }

  /** Adds at least the nodes that the crossings of {@code family} displace. */
  public static void addCandidates(NodeSource nodes, Node family, LongSet candidates) {
    for (Entry.Crossing crossing : family.<Entry.Crossing>getList(EntryKind.CROSSING)) {
      if (crossing.cause() == Entry.Crossing.Cause.DEPARTURE) {
        continue;
      }
      candidates.addAll(listChildren(nodes, family, crossing.range()));
      Node part =
          crossing.cause() == Entry.Crossing.Cause.TEXT_SPLIT
              ? nodes.findFetchedNode(crossing.node())
              : null;
      if (part != null && part.isPart()) {
        Boundaries boundaries = Parts.getBoundaries(nodes, part);
        Node previous =
            nodes.findVisibleNode(
                Joins.findHost(
                    nodes, boundaries.getMember(Math.max(0, boundaries.findMember(part.id) - 1))));
        if (previous != null) {
          candidates.addAll(ChildLists.getVisibleChildren(nodes, previous));
        }
      }
    }
  }

  /** Returns the listed children of the members of {@code family} with a key in {@code range}. */
  public static LongList listChildren(NodeSource nodes, Node family, KeyRange range) {
    LongList ids = new LongArrayList(0);
    Boundaries boundaries = family.getBoundaries(EntryKind.CHILD_BOUNDARY);
    int[] lower = range.lower();
    int[] upper = range.upper();
    int lastMember = upper == null ? boundaries.size() : boundaries.countBefore(upper, nodes.sites);
    for (int member = lower == null ? 0 : boundaries.countBefore(lower, nodes.sites);
        member <= lastMember;
        member++) {
      Node parent = nodes.findVisibleNode(boundaries.getMember(member));
      if (parent != null) {
        int end =
            upper == null
                ? parent.getChildCount()
                : ChildLists.getRank(nodes, parent, upper, PackedIds.NONE);
        for (int index = end - 1;
            index >= 0 && range.contains(ChildLists.getChildKey(nodes, parent, index), nodes.sites);
            index--) {
          ids.add(parent.getChild(index));
        }
      }
    }
    return ids;
  }

  /** Omits the splits and joins of a text that has once passed {@code key} on purpose. */
  public static List<Entry.Crossing> listCrossingsOver(NodeSource nodes, Node family, int[] key) {
    List<Entry.Crossing> crossings = new ArrayList<>(family.getList(EntryKind.CROSSING));
    crossings.removeIf(
        crossing -> !crossing.hasRange() || !crossing.range().contains(key, nodes.sites));
    List<Long> exemptNodes =
        crossings.stream()
            .filter(crossing -> crossing.cause() == Entry.Crossing.Cause.KNOWN_CHILD)
            .map(Entry.Crossing::node)
            .toList();
    crossings.removeIf(crossing -> !crossing.isMove() && exemptNodes.contains(crossing.node()));
    return crossings;
  }
}
