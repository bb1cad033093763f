package keel.core.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import keel.core.Conflict;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Says that {@code node} is on the other side of {@code neighbour} than its author saw it, because
 * it lies in a range that the neighbour has passed; see {@link Entry.Crossing}.
 */
public record Displacement(Node node, Entry.Crossing crossing, Node neighbour) {

  /** Returns the displacement by the farthest neighbour that has passed {@code node}, or null. */
  public static @Nullable Displacement find(NodeSource nodes, Node node) {
    Displacement farthest = null;
    for (Entry.Crossing crossing : listCandidates(nodes, node)) {
      Node neighbour = Regroupings.findContent(nodes, crossing);

      if (neighbour != null
          && isOnOtherSide(nodes, node, crossing, neighbour)
          && (farthest == null
              || DocumentOrder.isBefore(nodes, farthest.neighbour, neighbour)
                  == crossing.isForward())) {
        farthest = new Displacement(node, crossing, neighbour);
      }
    }
    if (farthest != null) {
      return farthest;
    }
    for (CarriedContent carried :
        CarriedContent.listAll(nodes, UnseenCrossings.listAll(nodes, node))) {
      if (isOnOtherSide(nodes, node, carried.crossing(), carried.content())) {
        return new Displacement(node, carried.crossing(), carried.content());
      }
    }
    return TextEnds.findDisplacement(nodes, node);
  }

  public boolean isDismissed(NodeSource nodes) {
    return ConflictFinder.isDismissed(node, Conflict.Kind.CHANGED_ORDER, createSides(nodes));
  }

  /** Returns the crossings that may have left their node on the other side of {@code node}. */
  private static List<Entry.Crossing> listCandidates(NodeSource nodes, Node node) {
    List<Entry.Crossing> unseen = UnseenCrossings.listAll(nodes, node);
    if (unseen.size() < 2) {
      return unseen;
    }
    List<Entry.Crossing> candidates = new ArrayList<>(Regroupings.selectUnreverted(unseen));
    // A concurrent indent or outdent can override the move that has crossed back.
    for (Entry.Crossing crossing :
        unseen.stream().sorted(Comparator.comparingInt(Entry.Crossing::generation)).toList()) {
      Node moved =
          crossing.isMove()
                  && candidates.stream().noneMatch(other -> other.node() == crossing.node())
              ? nodes.findVisibleNode(crossing.node())
              : null;
      if (moved != null && Regroupings.isRegrouping(nodes, moved, moved.placement)) {
        candidates.add(crossing);
      }
    }
    candidates.addAll(
        Regroupings.selectUnreverted(UnseenCrossings.listBoundaryCrossings(nodes, node)));
    return candidates;
  }

  /**
   * Returns the node before which the author saw the displaced one, if a crossing has moved that.
   */
  public @Nullable Node findFormerSuccessor(NodeSource nodes) {
    return listCandidates(nodes, node).stream()
        .filter(each -> !each.isForward())
        .map(each -> Regroupings.findContent(nodes, each))
        .filter(Objects::nonNull)
        .reduce((first, second) -> DocumentOrder.isBefore(nodes, first, second) ? first : second)
        .orElse(null);
  }

  /**
   * Returns whether another node has the conflict: the previous sibling, if it is displaced in the
   * same way, or the neighbour, if the two have passed each other.
   */
  boolean isListedElsewhere(NodeSource nodes) {
    Displacement inverse = crossing.isForward() ? find(nodes, neighbour) : null;
    return findDisplacedSibling(nodes, node, -1) != null
        || (inverse != null && inverse.neighbour.id == node.id && !inverse.crossing.isForward());
  }

  /** Returns the node, and the siblings directly after it that are displaced in the same way. */
  public List<Node> listRun(NodeSource nodes) {
    List<Node> run = new ArrayList<>();
    for (Node next = node; next != null; next = findDisplacedSibling(nodes, next, 1)) {
      run.add(next);
    }
    return run;
  }

  /** Returns the side of the crossing, and one for each node of the run. */
  List<Conflict.Side> createSides(NodeSource nodes) {
    SiteTable sites = nodes.sites;
    Conflict.Action action =
        switch (crossing.cause()) {
          case TEXT_SPLIT, TEXT_END -> Conflict.Action.SPLIT;
          case TEXT_JOIN -> Conflict.Action.JOIN;
          default -> Conflict.Action.REGROUP;
        };
    List<Conflict.Side> sides = new ArrayList<>();
    sides.add(
        new Conflict.Side(action, sites.unpack(crossing.id()), null, sites.unpack(neighbour.id)));
    for (Node displaced : listRun(nodes)) {
      sides.add(
          new Conflict.Side(
              isOverBoundary(nodes, displaced, crossing)
                  ? Conflict.Action.SPLIT
                  : Conflict.Action.INSERT,
              sites.unpack(displaced.isPart() ? displaced.id : displaced.placement.id()),
              null,
              sites.unpack(displaced.id)));
    }
    return sides;
  }

  private @Nullable Node findDisplacedSibling(NodeSource nodes, Node start, int distance) {
    Node sibling = ChildLists.findSibling(nodes, start, distance);
    Displacement other = sibling == null ? null : find(nodes, sibling);
    return other != null && other.crossing.id() == crossing.id() ? sibling : null;
  }

  /**
   * The author of {@code part} saw {@code neighbour} on the other side of its boundary, wherever
   * the parts have been moved since.
   */
  private static boolean isInOtherMember(
      NodeSource nodes, Node part, Entry.Crossing crossing, Node neighbour) {
    if (!isOverBoundary(nodes, part, crossing)) {
      return false;
    }
    Node child = DocumentOrder.findAncestorIn(nodes, neighbour, part.childFamily);
    return child == null
        ? !crossing.isForward() && part.hasKind(EntryKind.TARGET)
        : (OrderKeys.compare(child.placement.key(), part.getBoundaryKey(), nodes.sites) > 0)
            == crossing.isForward();
  }

  private static boolean isOverBoundary(NodeSource nodes, Node part, Entry.Crossing crossing) {
    return UnseenCrossings.listBoundaryCrossings(nodes, part).stream()
        .anyMatch(each -> each.id() == crossing.id());
  }

  private static boolean isOnOtherSide(
      NodeSource nodes, Node node, Entry.Crossing crossing, Node neighbour) {
    if (crossing.cause()
        == Entry.Crossing.Cause.TEXT_JOIN) { // An equal join has moved its children.
      return neighbour.id != crossing.node()
          && neighbour.id == nodes.getOwner(node.placement).id
          && Arrays.stream(node.getEffectiveEntries())
              .noneMatch(
                  entry ->
                      entry instanceof Entry.Placement earlier
                          && earlier.family() == crossing.node());
    }
    if (neighbour.id == node.id) { // A join has appended the text that passed the node.
      return crossing.isForward()
          && crossing.node() != node.id
          && Joins.findHost(nodes, crossing.node()) == node.id;
    }
    boolean isPartOfNeighbour = neighbour.placement.id() == node.placement.id();
    return !isPartOfNeighbour
        && ((DocumentOrder.isBefore(nodes, node, neighbour) == crossing.isForward()
                && !DocumentOrder.isInside(nodes, neighbour, node))
            || isInOtherMember(nodes, node, crossing, neighbour));
  }
}
