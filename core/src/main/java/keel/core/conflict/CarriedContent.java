package keel.core.conflict;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.DocumentOrder;
import org.jspecify.annotations.Nullable;

/**
 * A crossing of a node also applies to what that contained at the time. {@code content} was in the
 * node during {@code crossing}, but not during its next move, or during the crossing that this one
 * reverts.
 */
record CarriedContent(Entry.Crossing crossing, Node content) {
  static List<CarriedContent> listAll(NodeSource nodes, List<Entry.Crossing> crossings) {
    List<CarriedContent> carried = new ArrayList<>(0);
    for (List<Entry.Crossing> group :
        Regroupings.groupByNode(crossings.stream().filter(Entry.Crossing::isMove).toList())) {
      Node carrier = nodes.findNode(group.getFirst().node());
      for (int index = 0; carrier != null && index < group.size(); index++) {
        Entry.Crossing first = group.get(index);
        Entry.Crossing second = findNextCrossing(first, group.subList(index + 1, group.size()));
        if (first.isForward() == group.getFirst().isForward()
            && (second == null || first.isForward() != second.isForward())) {
          addChangesBetween(nodes, carrier, first, second, carried);
        }
      }
    }
    return carried;
  }

  /** Prefers the site of {@code first}, as {@code later} may start with a concurrent crossing. */
  private static Entry.@Nullable Crossing findNextCrossing(
      Entry.Crossing first, List<Entry.Crossing> later) {
    return later.stream()
        .filter(
            each ->
                each.generation() == first.generation() + 1
                    && PackedIds.getSiteIndex(each.id()) == PackedIds.getSiteIndex(first.id()))
        .findFirst()
        .orElse(later.isEmpty() ? null : later.getFirst());
  }

  private static void addChangesBetween(
      NodeSource nodes,
      Node carrier,
      Entry.Crossing first,
      Entry.@Nullable Crossing second,
      List<CarriedContent> carried) {
    List<Entry.Crossing> changes =
        nodes.getNode(carrier.childFamily).<Entry.Crossing>getList(EntryKind.CROSSING).stream()
            .filter(
                each ->
                    each.parent() == carrier.id
                        && each.placementId() != carrier.placement.id()
                        && (isBetween(carrier, each.placementId(), first, second)
                            || (isBetween(carrier, each.id(), first, second)
                                && isAfter(
                                    carrier,
                                    second == null ? carrier.placement.id() : second.id(),
                                    each))))
            .toList();
    for (Entry.Crossing change : Regroupings.selectUnreverted(changes)) {
      Node content = Regroupings.findContent(nodes, change);
      Entry.Crossing applying = change.isForward() ? first : second;
      if (content != null
          && applying != null
          && DocumentOrder.isInside(nodes, content, carrier) != change.isForward()) {
        carried.add(new CarriedContent(applying, content));
      }
    }
    for (EntryKind kind : Boundaries.KINDS) {
      Entry.Boundary end =
          nodes.getNode(carrier.getFamily(kind)).getBoundaries(kind).findEnd(carrier.id);
      Node part = end == null ? null : nodes.findVisibleNode(end.member());
      if (part != null
          && isBetween(carrier, part.id, first, second)
          && part.placement.id() != carrier.placement.id()) {
        carried.add(new CarriedContent(first, part));
      }
    }
  }

  /**
   * Returns whether {@code id}, which may be a placement of {@code carrier}, is known to be later.
   */
  private static boolean isAfter(Node carrier, long id, Entry.@Nullable Crossing crossing) {
    if (crossing == null) {
      return false;
    }
    return PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(crossing.id())
        ? id > crossing.id()
        : carrier.<Entry.Placement>getEffectiveList(EntryKind.TARGET).stream()
            .anyMatch(target -> target.id() == id && target.supersedes(crossing.id()));
  }

  private static boolean isBetween(
      Node carrier, long id, Entry.Crossing first, Entry.@Nullable Crossing second) {
    return isAfter(carrier, id, first) && !isAfter(carrier, id, second);
  }
}
