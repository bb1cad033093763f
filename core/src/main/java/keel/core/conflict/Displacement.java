package keel.core.conflict;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import keel.core.Conflict;
import keel.core.state.Boundaries;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.tree.ChildLists;
import keel.core.tree.DocumentOrder;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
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
    return Dismissals.isDismissed(node, Conflict.Kind.CHANGED_ORDER, createSides(nodes));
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
        .filter(each -> each.cause() == Entry.Crossing.Cause.BACKWARD_MOVE)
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

  /**
   * Returns the run, and its later siblings up to the last that the author of the split saw and
   * left behind.
   */
  public List<Node> listRunWithKnownSiblings(NodeSource nodes) {
    List<Entry.Crossing> crossings =
        Regroupings.listCrossings(nodes.getNode(node.placement.family()), crossing.node());
    List<Node> siblings = new ArrayList<>();
    int count = listRun(nodes).size();
    for (Node next = node; next != null; next = ChildLists.findSibling(nodes, next, 1)) {
      siblings.add(next);
      int[] key = next.placement.key();
      if (crossings.stream()
          .anyMatch(
              each ->
                  each.cause() == Entry.Crossing.Cause.KNOWN_CHILD
                      && each.range().contains(key, nodes.sites))) {
        count = Math.max(count, siblings.size());
      }
    }
    return siblings.subList(0, count);
  }

  /**
   * Returns the last part of the split-off text, or an earlier one that has former siblings of the
   * node.
   */
  public Node findLastPart(NodeSource nodes) {
    Node last = neighbour;
    Boundaries boundaries = nodes.getTextFamily(last).getBoundaries(EntryKind.TEXT_BOUNDARY);
    while (crossing.cause() == Entry.Crossing.Cause.TEXT_SPLIT
        && last.textFamily != last.id
        && !hasFormerSibling(nodes, last)) {
      int lastIndex = boundaries.findMember(last.id);
      Node next =
          last.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
              .filter(
                  each ->
                      each.cause() == Entry.Crossing.Cause.TEXT_SPLIT
                          && boundaries.findMember(each.node()) > lastIndex)
              .map(each -> nodes.findVisibleNode(each.node()))
              .filter(Objects::nonNull)
              .max(Comparator.comparingInt(part -> boundaries.findMember(part.id)))
              .orElse(null);
      if (next == null) {
        break;
      }
      last = next;
    }
    return last;
  }

  private boolean hasFormerSibling(NodeSource nodes, Node parent) {
    return ChildLists.getVisibleChildren(nodes, parent)
        .longStream()
        .mapToObj(nodes::getNode)
        .flatMap(Placements::streamPlacements)
        .anyMatch(earlier -> earlier.family() == node.placement.family());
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

  /**
   * Returns whether {@code child} went from an earlier to a later member of the text of {@code
   * part}, as on Enter.
   */
  private static boolean hasFollowedItsText(
      NodeSource nodes, Node part, Entry.Crossing crossing, Node child) {
    if (part.textFamily == part.id || crossing.cause() != Entry.Crossing.Cause.FORWARD_MOVE) {
      return false;
    }
    Boundaries boundaries = nodes.getTextFamily(part).getBoundaries(EntryKind.TEXT_BOUNDARY);
    int partIndex = boundaries.findMember(part.id);
    return boundaries.findMember(child.placement.family()) > partIndex
        && Placements.streamPlacements(child)
            .mapToInt(earlier -> boundaries.findMember(earlier.family()))
            .anyMatch(index -> 0 <= index && index < partIndex);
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
        && !hasFollowedItsText(nodes, node, crossing, neighbour)
        && ((DocumentOrder.isBefore(nodes, node, neighbour) == crossing.isForward()
                && !DocumentOrder.isInside(nodes, neighbour, node))
            || isInOtherMember(nodes, node, crossing, neighbour));
  }
}
