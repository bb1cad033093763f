package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import keel.core.NodeState;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeOutline.Detail;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import org.jspecify.annotations.Nullable;

/**
 * Decides which deletions reach a node. The markers of a node judge that node together. Each of
 * them reaches a descendant if it alone observed every placement on the path below the node. A node
 * is live if no deletion reaches it.
 */
public final class Deletions {
  /** A node that a walk has yet to enter, and the deletions that reach its parent. */
  record Visit(Node node, Deletion[] reachingParent) {}

  static final Deletion[] NONE = {};

  private Deletions() {}

  /** Returns the deletions that reach {@code node}, outermost first. */
  public static Deletion[] findReaching(NodeSource nodes, @Nullable Node node) {
    int pathLength = 0;
    int depth = 0;
    for (Node ancestor = node; ancestor != null; ancestor = nodes.getParent(ancestor)) {
      depth++;
      if (ancestor.hasDeleteMarker()) {
        pathLength = depth;
      }
    }
    if (pathLength == 0) {
      return NONE;
    }
    Node[] path = new Node[pathLength];
    Node ancestor = node;
    for (int index = pathLength - 1; index >= 0; index--) {
      path[index] = Objects.requireNonNull(ancestor);
      ancestor = nodes.getParent(path[index]);
    }
    Deletion[] reaching = NONE;
    for (Node member : path) {
      reaching = descend(reaching, member);
    }
    return reaching;
  }

  /** Returns the deletions that reach {@code node}, given those that reach its parent. */
  static Deletion[] descend(Deletion[] reachingParent, Node node) {
    boolean hasMarker = node.hasDeleteMarker();
    if (!hasMarker && (reachingParent.length == 0 || isUnmoved(node))) {
      return reachingParent;
    }
    List<Deletion> reaching = new ArrayList<>(reachingParent.length + 1);
    for (Deletion deletion : reachingParent) {
      Deletion observing = deletion.selectObservers(node);
      if (!observing.markers().isEmpty()) {
        reaching.add(observing);
      }
    }
    Deletion own = hasMarker ? Deletion.of(node) : null;
    if (own != null && own.isInEffect()) {
      reaching.add(own);
    }
    return reaching.toArray(NONE);
  }

  private static boolean isUnmoved(Node node) {
    return node.getFirstPlacement().kind() == EntryKind.INITIAL
        && node.getEffectiveList(EntryKind.UNDO).isEmpty();
  }

  /**
   * Returns whether {@code reaching} ends with the last deletion of {@code reachingAncestor} or
   * with one below that ancestor.
   */
  static boolean hasInnermost(Deletion[] reaching, Deletion[] reachingAncestor) {
    for (int index = 0; index < reachingAncestor.length - 1 && reaching.length > 0; index++) {
      if (reachingAncestor[index].node().id == reaching[reaching.length - 1].node().id) {
        return false;
      }
    }
    return reaching.length > 0;
  }

  /**
   * Returns whether the subtree of {@code root} is deleted whatever happens to its ancestors. Its
   * parent then need not list it, and a retained parent does not keep it in the live tier.
   */
  static boolean isSelfDeleted(NodeTable nodes, Node root) {
    if (!root.hasDeleteMarker()) {
      return false;
    }
    List<Visit> stack = new ArrayList<>(List.of(new Visit(root, NONE)));
    LongArrayList ids = new LongArrayList();
    NodeOutline outline = new NodeOutline();
    while (!stack.isEmpty()) {
      Visit visit = stack.removeLast();
      Deletion[] reaching = descend(visit.reachingParent(), visit.node());
      if (reaching.length == 0) {
        return false;
      }
      ChildLists.pushChildren(visit.node(), ids);
      while (!ids.isEmpty()) {
        long id = ids.popLong();
        if (nodes.readOutline(id, outline, Detail.STRUCTURE) && followsParent(outline, reaching)) {
          ChildLists.pushChildren(outline, ids);
        } else {
          stack.add(new Visit(nodes.getNode(id), reaching));
        }
      }
    }
    return true;
  }

  /** Returns true only if exactly the deletions that reach its parent reach {@code node}. */
  static boolean followsParent(NodeOutline node, Deletion[] reachingParent) {
    for (int index = 0; index < reachingParent.length; index++) {
      if (!reachingParent[index].observesAll(node.moveIds)) {
        return false;
      }
    }
    return node.isPlain;
  }

  /**
   * Returns whether a delete marker whose id {@code isSelected} reaches {@code node} under {@code
   * parent}.
   */
  public static boolean isReachedBy(
      NodeSource nodes, Node parent, Node node, LongPredicate isSelected) {
    return Arrays.stream(descend(findReaching(nodes, parent), node))
        .flatMap(deletion -> deletion.markers().stream())
        .anyMatch(marker -> isSelected.test(marker.id()));
  }

  /** Returns whether {@code node} would keep its state if it got a new undo marker. */
  public static boolean isUnaffectedByUndo(NodeSource nodes, Node node) {
    return node.state == NodeState.LIVE
        || isDeletedDirectly(node)
        || Arrays.stream(findReaching(nodes, node))
            .flatMap(deletion -> deletion.markers().stream())
            .anyMatch(marker -> marker.namesNode(node.id));
  }

  /** Returns whether the markers that apply to {@code node} itself delete it. */
  public static boolean isDeletedDirectly(Node node) {
    return node.hasDeleteMarker() && Deletion.of(node).isInEffect();
  }
}
