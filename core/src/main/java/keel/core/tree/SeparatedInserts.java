package keel.core.tree;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;

/** Finds the inserts, such as a warning, that a boundary separates from the step after them. */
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

  private static boolean isSeparated(NodeSource nodes, Node node, Entry.Boundary end) {
    return node.placement.hasSamePosition(node.getInitialPlacement())
        && node.<Entry.NextSibling>getList(EntryKind.NEXT_SIBLING).stream()
            .anyMatch(next -> OrderKeys.compare(end.key(), next.key(), nodes.sites) < 0);
  }
}
