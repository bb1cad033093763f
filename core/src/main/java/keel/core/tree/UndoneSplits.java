package keel.core.tree;

import java.util.Objects;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;

/**
 * A boundary is never removed, so the undo of a section's split moves the children in front of it
 * and deletes the second half. This class maps an earlier position in that half in the same way,
 * for a later undo, restore or revert. No merge rule depends on it.
 */
public final class UndoneSplits {
  /** The attribute that tells such a half from a section that someone has deleted. */
  public static final String ATTRIBUTE = "keel-split-undone";

  private UndoneSplits() {}

  public static boolean hasAttribute(Node node) {
    return NodeViews.getAttributes(node).containsKey(ATTRIBUTE);
  }

  /** Returns {@code earlier} with a key outside the second halves of all undone splits. */
  public static Entry.Placement resolvePlacement(NodeSource nodes, Entry.Placement earlier) {
    Node owner = nodes.getOwner(earlier);
    return owner.state == NodeState.DELETED
            && owner.childFamily != owner.id
            && owner.hasKind(EntryKind.DELETE)
            && hasAttribute(owner)
        ? moveBeforeBoundary(nodes, earlier)
        : earlier;
  }

  /** Returns what {@code placement}, under a split-off node, becomes if that split is undone. */
  public static Entry.Placement moveBeforeBoundary(NodeSource nodes, Entry.Placement placement) {
    int[] key = OrderKeys.mapBefore(placement.key(), getBoundary(nodes, nodes.getOwner(placement)));
    return resolvePlacement(
        nodes,
        Entry.Placement.createTarget(
            placement.id(), placement.timestamp(), placement.family(), key));
  }

  /** Returns the node that gets the children of the split-off {@code half} if that is undone. */
  public static Node findFirstHalf(NodeSource nodes, Node half) {
    int[] start = OrderKeys.getBoundAfter(getBoundary(nodes, half));
    return nodes.getOwner(
        moveBeforeBoundary(nodes, Entry.Placement.createInitial(half.id, half.childFamily, start)));
  }

  private static int[] getBoundary(NodeSource nodes, Node half) {
    Node family = nodes.getNode(half.childFamily);
    return Objects.requireNonNull(
        KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, half.id).lower());
  }
}
