package keel.core.conflict;

import java.util.Comparator;
import java.util.List;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.DocumentOrder;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code TEXT_END} crossings, which name the end of the joined text that a child follows.
 * Whoever splits or separates that text concurrently may see it in another host, and then records
 * no crossing over the child. {@code node} is the last member, and {@code placementId} the member
 * whose boundary ended it, or none.
 */
public final class TextEnds {
  private TextEnds() {}

  /** Returns those of {@code family}, oldest first. */
  public static List<Entry.Crossing> listEnds(Node family) {
    return family.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
        .filter(crossing -> crossing.cause() == Entry.Crossing.Cause.TEXT_END)
        .sorted(Comparator.comparingInt(Entry.Crossing::generation))
        .toList();
  }

  /** Returns null unless the text that the author of {@code child} saw has left its parent. */
  static @Nullable Displacement findDisplacement(NodeSource nodes, Node child) {
    if (!child.hasKind(EntryKind.CROSSING_CONTEXT)
        || !child.state.isVisible()
        || child.placement.family() == PackedIds.NONE
        || nodes.getOwner(child.placement).id != child.placement.family()) {
      return null;
    }
    for (Entry.Crossing end : listEnds(nodes.getNode(child.placement.family())).reversed()) {
      if (Regroupings.isSeen(child, child.placement.key(), end)) {
        Node host = findHost(nodes, end);
        return host == null
                || host.childFamily == child.placement.family()
                || (host.placement.family() == child.placement.family()
                    && DocumentOrder.isBefore(nodes, host, child))
                || JoinedChildren.findOverriddenOrigin(nodes, child) != null
            ? null
            : new Displacement(child, end, host);
      }
    }
    return null;
  }

  /** Returns the node that shows the last visible part of the member of {@code end}, or null. */
  private static @Nullable Node findHost(NodeSource nodes, Entry.Crossing end) {
    if (nodes.findNode(end.node()) == null
        || (end.placementId() != PackedIds.NONE && nodes.findNode(end.placementId()) == null)) {
      return null; // Only a malformed edit names an unknown node.
    }
    Boundaries boundaries =
        nodes.getTextFamily(nodes.getNode(end.node())).getBoundaries(EntryKind.TEXT_BOUNDARY);
    int lastIndex = boundaries.size();
    if (end.placementId() != PackedIds.NONE) {
      int nextIndex = boundaries.findMember(end.placementId());
      if (nextIndex <= 0 && !nodes.getNode(end.placementId()).isPart()) {
        return null; // Only a malformed edit names a next member that is no part.
      }
      lastIndex =
          nextIndex > 0
              ? nextIndex - 1
              : boundaries.countBefore(
                  nodes.getNode(end.placementId()).getBoundaryKey(), nodes.sites);
    }
    int firstIndex = boundaries.findMember(end.node());
    Node host = null;
    for (int index = lastIndex;
        host == null && index >= (firstIndex < 0 ? lastIndex : firstIndex);
        index--) {
      host = nodes.findVisibleNode(Joins.findHost(nodes, boundaries.getMember(index)));
    }
    return host;
  }
}
