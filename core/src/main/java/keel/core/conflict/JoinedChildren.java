package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongSet;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** A join moves the children of its node, and those moves apply even if the join is overridden. */
public final class JoinedChildren {
  private JoinedChildren() {}

  /** Adds the children of each member of {@code family}. */
  public static void addCandidates(NodeSource nodes, Node family, LongSet candidates) {
    if (family.hasKind(EntryKind.JOIN)) {
      for (long id : TextSlice.listMembers(family).toLongArray()) {
        Node member = nodes.findVisibleNode(id);
        if (member != null) {
          candidates.addAll(ChildLists.getVisibleChildren(nodes, member));
        }
      }
    }
  }

  /**
   * Returns where {@code child} was before a join moved it, if that join does not hold; or null.
   */
  static Entry.@Nullable Placement findOverriddenOrigin(NodeSource nodes, Node child) {
    Entry.Placement origin =
        child.state.isVisible() ? findOrigin(nodes, child, child.placement) : null;
    return origin != null && !Joins.isJoined(nodes, nodes.getNode(origin.family())) ? origin : null;
  }

  /** Returns whether equal joins have written {@code target} and the placement in effect. */
  public static boolean isEqualMove(NodeSource nodes, Node child, Entry.Placement target) {
    return target.family() == child.placement.family()
        && findOrigin(nodes, child, target) != null
        && findOrigin(nodes, child, child.placement) != null;
  }

  /** Returns null unless the edit of {@code target} joined the parent that {@code child} left. */
  private static Entry.@Nullable Placement findOrigin(
      NodeSource nodes, Node child, Entry.Placement target) {
    if (target.kind() != EntryKind.TARGET
        || !Joins.hasJoinInFamily(nodes, nodes.getOwner(target))) {
      return null;
    }
    Entry.Placement origin = Candidates.getNext(child, target);
    while (origin.kind() == EntryKind.TARGET && !target.supersedes(origin.id())) {
      origin = Candidates.getNext(child, origin);
    }
    Node parent =
        origin.family() == target.family() ? null : nodes.findFetchedNode(origin.family());
    return parent != null
            && parent.<Entry.DeleteMarker>getList(EntryKind.DELETE).stream()
                .anyMatch(
                    marker ->
                        marker.timestamp() == target.timestamp()
                            && PackedIds.getSiteIndex(marker.id())
                                == PackedIds.getSiteIndex(target.id())
                            && !parent.isSuperseded(marker.id())
                            && Joins.isJoinMarker(nodes, parent, marker))
        ? origin
        : null;
  }
}
