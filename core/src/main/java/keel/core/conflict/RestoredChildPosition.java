package keel.core.conflict;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import keel.core.Position;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.tree.ChildLists;
import keel.core.tree.DocumentOrder;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Where a deleted child of a joined node belongs, now that the join has moved its siblings. */
public record RestoredChildPosition(Node parent, Position position) {
  /** {@code host} shows the text of the parent of {@code child}. */
  public static RestoredChildPosition find(NodeSource nodes, Node child, Node host) {
    NavigableMap<int[], Node> siblings = listFormerSiblings(nodes, nodes.getOwner(child.placement));
    Map.Entry<int[], Node> previous = siblings.lowerEntry(child.placement.key());
    Map.Entry<int[], Node> nearest = previous != null ? previous : siblings.firstEntry();
    // A split since the join may have left the siblings in another part than host.
    if (nearest != null && nodes.getOwner(nearest.getValue().placement).id != host.id) {
      Node sibling = nearest.getValue();
      return new RestoredChildPosition(
          nodes.getOwner(sibling.placement),
          previous != null
              ? new Position.After(nodes.sites.unpack(sibling.id))
              : Placements.findPosition(nodes, sibling, sibling.placement));
    }
    Node tail = nearest == null ? findUnseenTail(nodes, child) : null;
    if (tail != null && tail.id != host.id) {
      return new RestoredChildPosition(tail, Position.FIRST);
    }
    Node successor = Placements.findFormerSuccessor(nodes, child, host);
    return new RestoredChildPosition(
        host,
        successor == null
            ? Position.LAST
            : Placements.findPosition(nodes, successor, successor.placement));
  }

  /**
   * Returns by former key the children that {@code joined} had at its join, and that are still in a
   * connected text.
   */
  private static NavigableMap<int[], Node> listFormerSiblings(NodeSource nodes, Node joined) {
    long joinTimestamp =
        joined.getDeleteMarkers().stream()
            .mapToLong(Entry.DeleteMarker::timestamp)
            .min()
            .orElseThrow();
    NavigableMap<int[], Node> siblings =
        new TreeMap<>((first, second) -> OrderKeys.compare(first, second, nodes.sites));
    Joins.listConnectedFamilies(nodes, joined).stream()
        .flatMapToLong(family -> TextSlice.listMembers(family).longStream())
        .mapToObj(nodes::findVisibleNode)
        .filter(Objects::nonNull)
        .flatMapToLong(member -> ChildLists.getVisibleChildren(nodes, member).longStream())
        .mapToObj(nodes::getNode)
        .forEach(
            node -> {
              Entry.Placement former = findPlacementBefore(node, joinTimestamp);
              if (former.family() == joined.childFamily) {
                siblings.put(former.key(), node);
              }
            });
    return siblings;
  }

  private static Entry.Placement findPlacementBefore(Node node, long timestamp) {
    return Placements.streamPlacements(node)
        .filter(placement -> placement.timestamp() < timestamp)
        .findFirst()
        .orElse(node.getInitialPlacement());
  }

  /**
   * Returns the last host of a text that was split off the parent of {@code child} without it, or
   * null.
   */
  private static @Nullable Node findUnseenTail(NodeSource nodes, Node child) {
    int[] key = child.placement.key();
    return UnseenCrossings.listCrossingsOver(nodes, nodes.getNode(child.placement.family()), key)
        .stream()
        .filter(
            each ->
                each.cause() == Entry.Crossing.Cause.TEXT_SPLIT
                    && !Regroupings.isSeen(child, key, each))
        .map(each -> Regroupings.findContent(nodes, each))
        .filter(Objects::nonNull)
        .reduce((first, second) -> DocumentOrder.isBefore(nodes, first, second) ? second : first)
        .orElse(null);
  }
}
