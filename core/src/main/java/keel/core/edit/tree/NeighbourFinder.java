package keel.core.edit.tree;

import java.util.List;
import java.util.function.Predicate;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Finds the nearest nodes in document order for which {@code isMatch} holds. */
record NeighbourFinder(NodeSource nodes, Predicate<Node> isMatch) {
  /**
   * The members that have the {@code first} and {@code last} text of a range, and those around it.
   * A subtree without a match has its root as both.
   */
  record Neighbours(@Nullable Node previous, Node first, Node last, @Nullable Node next) {}

  /** Ends a search in a long run of empty or deleted nodes. */
  private static final int MAX_STEP_COUNT = 256;

  /** Returns the neighbours of the shown text from {@code member} to the end of its host. */
  Neighbours findAroundText(Node member) {
    Node host = nodes.getNode(Joins.findHost(nodes, member));
    List<Node> members = Joins.listMembers(nodes, host);
    List<Node> earlier = members.stream().takeWhile(each -> each.id != member.id).toList();
    return new Neighbours(
        earlier.isEmpty() ? null : earlier.getLast(),
        member,
        members.getLast(),
        findMatch(host, 0, 1, null));
  }

  /** Returns the neighbours of the visible {@code node}, which is not the root. */
  Neighbours findAroundSubtree(Node node) {
    Node first = isMatch.test(node) ? node : findMatch(node, 0, 1, node);
    Node last = findMatch(node, node.getChildCount() - 1, -1, node);
    Node parent = nodes.getOwner(node.placement);
    int index = ChildLists.findChild(nodes, parent, node.id);
    return new Neighbours(
        findMatch(parent, index - 1, -1, null),
        first == null ? node : first,
        last == null ? node : last,
        findMatch(parent, index + 1, 1, null));
  }

  /**
   * Returns the first match from the child {@code startIndex} of {@code startParent}, or null.
   *
   * @param direction 1 for document order, or -1 for its reverse
   * @param limit the root of the subtree that the search does not leave, or null
   */
  private @Nullable Node findMatch(
      Node startParent, int startIndex, int direction, @Nullable Node limit) {
    Node parent = startParent;
    int index = startIndex;
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      if (0 <= index && index < parent.getChildCount()) {
        Node child = nodes.findVisibleNode(parent.getChild(index));
        if (child == null) {
          index += direction;
        } else if (direction > 0 && isMatch.test(child)) {
          return child;
        } else {
          parent = child;
          index = direction > 0 ? 0 : child.getChildCount() - 1;
        }
      } else if (direction < 0 && isMatch.test(parent)) {
        return Joins.listMembers(nodes, parent).getLast();
      } else {
        Node outer = limit != null && parent.id == limit.id ? null : nodes.getParent(parent);
        if (outer == null) {
          return null;
        }
        index = ChildLists.findChild(nodes, outer, parent.id) + direction;
        parent = outer;
      }
    }
    return null;
  }
}
