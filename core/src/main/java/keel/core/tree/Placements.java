package keel.core.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import keel.core.Position;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/** Tells what a placement that is not in effect would mean in the present tree. */
public final class Placements {
  private Placements() {}

  /** Returns the placement {@code id}, which must apply to {@code node}. */
  public static Entry.Placement getPlacement(Node node, long id) {
    return (Entry.Placement) node.getEffectiveEntries()[node.findPlacement(id)];
  }

  /** Returns whether some placement of {@code node} has the position of {@code other}. */
  public static boolean hasPosition(Node node, Entry.Placement other) {
    return streamPlacements(node).anyMatch(other::hasSamePosition);
  }

  public static boolean hasKey(Node node, int[] key) {
    return streamPlacements(node).anyMatch(placement -> Arrays.equals(placement.key(), key));
  }

  /** Returns the placements of {@code node}, latest first. */
  public static Stream<Entry.Placement> streamPlacements(Node node) {
    return Arrays.stream(node.getEffectiveEntries())
        .filter(Entry.Placement.class::isInstance)
        .map(Entry.Placement.class::cast);
  }

  /** Returns the position among the present siblings that {@code placement} gives {@code node}. */
  public static Position findPosition(NodeSource nodes, Node node, Entry.Placement placement) {
    Node parent = nodes.getOwner(placement);
    for (int index = parent.getChildCount() - 1; index >= 0; index--) {
      Node sibling = nodes.getNode(parent.getChild(index));
      if (sibling.id != node.id
          && sibling.state.isVisible() == parent.state.isVisible()
          && OrderKeys.compare(sibling.placement.key(), placement.key(), nodes.sites) < 0) {
        return new Position.After(nodes.sites.unpack(sibling.id));
      }
    }
    return Position.FIRST;
  }

  /**
   * Returns the descendant of {@code node} whose move makes {@code target} a cycle, or null if it
   * is none. Of several, that is the latest by another site than the one of {@code target}.
   */
  public static @Nullable Node findCrossingNode(
      NodeSource nodes, Node node, Entry.Placement target) {
    List<Node> moved = new ArrayList<>();
    Node member = nodes.getOwner(target);
    for (; member != null && member.id != node.id; member = nodes.getParent(member)) {
      if (member.placement.kind() != EntryKind.INITIAL) {
        moved.add(member);
      }
    }
    int siteIndex = PackedIds.getSiteIndex(target.id());
    Comparator<Node> order =
        Comparator.comparing(
                (Node other) -> PackedIds.getSiteIndex(other.placement.id()) != siteIndex)
            .thenComparingLong(other -> other.placement.moveTimestamp());
    return member == null ? null : moved.stream().max(order).orElse(null);
  }

  /**
   * Returns the position in {@code parent} after the children that once were siblings before {@code
   * node}.
   */
  public static Position findPositionAmongFormerSiblings(NodeSource nodes, Node node, Node parent) {
    for (long child : ChildLists.getVisibleChildren(nodes, parent).reversed()) {
      if (wasBefore(nodes, nodes.getNode(child), node)) {
        return new Position.After(nodes.sites.unpack(child));
      }
    }
    return Position.FIRST;
  }

  /**
   * Returns the first child of {@code host} that followed the deleted {@code node} until their
   * parents were joined, or null.
   */
  public static @Nullable Node findFormerSuccessor(NodeSource nodes, Node node, Node host) {
    List<Node> joinedMembers = Joins.listMembers(nodes, host).stream().skip(1).toList();
    for (long id : ChildLists.getVisibleChildren(nodes, host)) {
      Node child = nodes.getNode(id);
      if (wasAfter(nodes, child, node)
          || (!wasBefore(nodes, child, node)
              && wasAfterInOtherParent(nodes, child, node, joinedMembers))) {
        return child;
      }
    }
    return null;
  }

  /** The parent of {@code node} is one of {@code joinedMembers}, whose host has {@code child}. */
  private static boolean wasAfterInOtherParent(
      NodeSource nodes, Node child, Node node, List<Node> joinedMembers) {
    Node parent = nodes.getOwner(node.placement);
    boolean isLaterMember = true;
    for (Node member : joinedMembers.reversed()) {
      isLaterMember &= member.id != parent.id;
      if (wasChildOf(child, member) && !DocumentOrder.isInside(nodes, node, member)) {
        return DocumentOrder.isInside(nodes, member, parent)
            ? DocumentOrder.isBefore(nodes, node, member)
            : isLaterMember;
      }
    }
    return joinedMembers.stream()
        .anyMatch(
            member ->
                wasAfter(nodes, child, member) && DocumentOrder.isInside(nodes, node, member));
  }

  private static boolean wasChildOf(Node child, Node parent) {
    return Arrays.stream(child.getEffectiveEntries())
        .anyMatch(
            entry ->
                entry instanceof Entry.Placement earlier && earlier.family() == parent.childFamily);
  }

  /** Returns whether some placement of {@code node} makes it a sibling before {@code other}. */
  public static boolean wasBefore(NodeSource nodes, Node node, Node other) {
    return wasOnSide(nodes, node, other, -1);
  }

  public static boolean wasAfter(NodeSource nodes, Node node, Node other) {
    return wasOnSide(nodes, node, other, 1);
  }

  private static boolean wasOnSide(NodeSource nodes, Node node, Node other, int sign) {
    return Arrays.stream(node.getEffectiveEntries())
        .anyMatch(
            entry ->
                entry instanceof Entry.Placement earlier
                    && earlier.family() == other.placement.family()
                    && Integer.signum(
                            OrderKeys.compare(earlier.key(), other.placement.key(), nodes.sites))
                        == sign);
  }
}
