package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;

/** Keeps each listed node in the child list of its parent, in key order. */
public final class ChildLists {
  private final NodeTable nodes;

  ChildLists(NodeTable nodes) {
    this.nodes = nodes;
  }

  /** Returns the visible children of a visible node, in order. */
  public static LongArrayList getVisibleChildren(NodeSource nodes, Node parent) {
    LongArrayList children = new LongArrayList(parent.getChildCount());
    for (int index = 0; index < parent.getChildCount(); index++) {
      // A live node lists no deleted child.
      if (parent.state == NodeState.LIVE || nodes.isVisible(parent.getChild(index))) {
        children.add(parent.getChild(index));
      }
    }
    return children;
  }

  /** Returns the key of a listed child, and keeps it in {@code parent} if it had to be read. */
  public static int[] getChildKey(NodeSource nodes, Node parent, int index) {
    int[] key = parent.findChildKey(index);
    if (key == null) {
      key = nodes.getPlacementKey(parent.getChild(index));
      parent.setChildKey(index, key);
    }
    return key;
  }

  /** Returns the index of the node {@code id} in the child list of {@code parent}, or -1. */
  public static int findChild(NodeSource nodes, Node parent, long id) {
    if (parent.getChildCount() <= Node.MAX_FLAT_CHILD_COUNT) {
      return parent.findChild(id); // A search by key might have to read siblings.
    }
    int rank = getRank(nodes, parent, nodes.getPlacementKey(id), id);
    return rank < parent.getChildCount() && parent.getChild(rank) == id ? rank : -1;
  }

  /** Pushes in reverse, so that a walk reads the records in their stored order. */
  public static void pushChildren(Node parent, LongArrayList stack) {
    for (int index = parent.getChildCount() - 1; index >= 0; index--) {
      stack.push(parent.getChild(index));
    }
  }

  static void pushChildren(NodeOutline parent, LongArrayList stack) {
    long[] children = parent.children.elements();
    for (int index = parent.children.size() - 1; index >= 0; index--) {
      stack.add(children[index]);
    }
  }

  void attach(Node node) {
    if (node.isListed) {
      return;
    }
    nodes.touch(node);
    node.isListed = true;
    Node parent = nodes.getParent(node);
    if (parent != null) {
      nodes.touch(parent);
      parent.insertChild(
          getRank(nodes, parent, node.placement.key(), node.id), node.id, node.placement.key());
    }
  }

  void detach(Node node, Node parent) {
    if (node.isListed) {
      nodes.touch(node);
      nodes.touch(parent);
      node.isListed = false;
      parent.removeChild(findChild(nodes, parent, node.id));
    }
  }

  /** Gives the children of {@code owner} from {@code key} on to the childless {@code member}. */
  void splitChildren(Node owner, int[] key, Node member) {
    nodes.touch(owner);
    nodes.touch(member);
    int start = getRank(nodes, owner, key, PackedIds.NONE);
    for (int index = start; index < owner.getChildCount(); index++) {
      Node child = nodes.getNode(owner.getChild(index));
      nodes.touch(child); // The executed form moves it.
      member.insertChild(index - start, child.id, child.placement.key());
    }
    while (owner.getChildCount() > start) {
      owner.removeChild(owner.getChildCount() - 1);
    }
  }

  /** Only a malformed edit repeats a key. The id then decides, so that peers still agree. */
  private static int getRank(NodeSource nodes, Node parent, int[] key, long id) {
    int low = 0;
    int high = parent.getChildCount();
    // A new parent is filled in order, so its last child is probed first.
    int probe = parent.isNew() ? high - 1 : high >>> 1;
    while (low < high) {
      int order = OrderKeys.compare(getChildKey(nodes, parent, probe), key, nodes.sites);
      if (order == 0 && id != PackedIds.NONE) {
        order = nodes.sites.unpack(parent.getChild(probe)).compareTo(nodes.sites.unpack(id));
      }
      if (order < 0) {
        low = probe + 1;
      } else {
        high = probe;
      }
      probe = (low + high) >>> 1;
    }
    return low;
  }
}
