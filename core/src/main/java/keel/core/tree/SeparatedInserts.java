package keel.core.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;

/**
 * Finds the inserts, such as a warning, that a boundary or a move separates from the step after
 * them.
 */
public final class SeparatedInserts {
  /** Only nodes that an inserter did not see can lie between the insert and the boundary. */
  private static final int MAX_DISTANCE = 32;

  private SeparatedInserts() {}

  /**
   * Returns the children of {@code parent}, and the nodes joined to them, that were inserted before
   * a key beyond {@code end}.
   */
  public static List<Node> findChildren(NodeSource nodes, Node parent, Entry.Boundary end) {
    List<Node> children = new ArrayList<>(0);
    for (int index = Math.max(0, parent.getChildCount() - MAX_DISTANCE);
        index < parent.getChildCount();
        index++) {
      Node child = nodes.findVisibleNode(parent.getChild(index));
      if (child != null) {
        (Joins.hasJoinInFamily(nodes, child) ? new Joins(nodes).listMembers(child) : List.of(child))
            .stream()
                .filter(
                    each ->
                        each.placement.family() == parent.childFamily
                            && isSeparated(nodes, each, end))
                .forEach(children::add);
      }
    }
    return children;
  }

  /** Returns the keep markers of {@code node} that its mover did not see. Reads no other node. */
  static List<Entry.KeepMarker> listUnseenKeeps(Node node) {
    return node.placement.kind() == EntryKind.TARGET && node.hasKind(EntryKind.KEEP)
        ? node.<Entry.KeepMarker>getList(EntryKind.KEEP).stream()
            .filter(keep -> !node.placement.supersedes(keep.id()))
            .toList()
        : List.of();
  }

  /**
   * Returns the nodes that were inserted between the live {@code node} and its previous sibling,
   * while one concurrent edit moved those two to another parent.
   */
  static List<Node> findLeftBehind(NodeSource nodes, Node node) {
    List<Node> inserted = new ArrayList<>(0);
    for (Entry.KeepMarker keep : listUnseenKeeps(node)) {
      Node owner = nodes.findVisibleNode(keep.owner());
      Node parent = nodes.getOwner(node.placement);
      int index = ChildLists.findChild(nodes, parent, node.id);
      if (owner != null
          && index > 0
          && owner.hasKind(EntryKind.NEXT_SIBLING)
          && owner.placement.hasSamePosition(owner.getInitialPlacement())
          && nodes.getOwner(owner.placement).id != parent.id) {
        Node previous = nodes.getNode(parent.getChild(index - 1));
        if (isSameEdit(previous.placement, node.placement) && wasBefore(nodes, previous, owner)) {
          inserted.add(owner);
        }
      }
    }
    return inserted;
  }

  private static boolean isSameEdit(Entry.Placement first, Entry.Placement second) {
    return first.timestamp() == second.timestamp()
        && PackedIds.getSiteIndex(first.id()) == PackedIds.getSiteIndex(second.id());
  }

  private static boolean wasBefore(NodeSource nodes, Node node, Node other) {
    return Arrays.stream(node.getEffectiveEntries())
        .anyMatch(
            entry ->
                entry instanceof Entry.Placement earlier
                    && earlier.family() == other.placement.family()
                    && OrderKeys.compare(earlier.key(), other.placement.key(), nodes.sites) < 0);
  }

  private static boolean isSeparated(NodeSource nodes, Node node, Entry.Boundary end) {
    return node.placement.hasSamePosition(node.getInitialPlacement())
        && node.<Entry.NextSibling>getList(EntryKind.NEXT_SIBLING).stream()
            .anyMatch(next -> OrderKeys.compare(end.key(), next.key(), nodes.sites) < 0);
  }
}
