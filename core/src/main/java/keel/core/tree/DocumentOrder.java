package keel.core.tree;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import org.jspecify.annotations.Nullable;

/** Compares visible nodes in the order in which the manual is read. */
public final class DocumentOrder {
  private DocumentOrder() {}

  /** Returns whether {@code first} starts before {@code second}. */
  public static boolean isBefore(NodeSource nodes, Node first, Node second) {
    List<Node> firstPath = listPath(nodes, first);
    List<Node> secondPath = listPath(nodes, second);
    for (int depth = 0; depth < Math.min(firstPath.size(), secondPath.size()); depth++) {
      Node left = firstPath.get(depth);
      Node right = secondPath.get(depth);
      if (left.id != right.id) {
        return OrderKeys.compare(left.placement.key(), right.placement.key(), nodes.sites) < 0;
      }
    }
    return firstPath.size() < secondPath.size();
  }

  /**
   * Returns the innermost of {@code node} and its ancestors whose parent is a member of {@code
   * family}, or null.
   */
  public static @Nullable Node findAncestorIn(NodeSource nodes, Node node, long family) {
    return listPath(nodes, node).reversed().stream()
        .filter(each -> each.placement.family() == family)
        .findFirst()
        .orElse(null);
  }

  public static boolean isInside(NodeSource nodes, Node node, Node ancestor) {
    return listPath(nodes, node).stream().anyMatch(each -> each.id == ancestor.id);
  }

  /** Returns the nodes from the root to {@code node}. */
  private static List<Node> listPath(NodeSource nodes, Node node) {
    List<Node> path = new ArrayList<>();
    for (Node next = node; next != null; next = nodes.getParent(next)) {
      path.add(next);
    }
    return path.reversed();
  }
}
