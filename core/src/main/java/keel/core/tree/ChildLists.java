package keel.core.tree;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import keel.core.NodeState;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/** Keeps each listed node in the child list of its parent, in key order. */
public final class ChildLists {
  /** Finding one child by its key costs about as much as reading the state of this many. */
  private static final int SEARCH_COST = 8;

  /** A search moves its probe by up to this many children to avoid reading a record. */
  private static final int MAX_PROBE_DISTANCE = 16;

  private final NodeTable nodes;

  ChildLists(NodeTable nodes) {
    this.nodes = nodes;
  }

  /** Returns the visible children of a visible node, in order. */
  public static LongArrayList getVisibleChildren(NodeSource nodes, Node parent) {
    LongSet candidates = parent.visibleChildCandidates;
    if (candidates != null
        && candidates.size() <= SEARCH_COST + parent.getChildCount() / SEARCH_COST) {
      return selectVisibleChildren(nodes, parent, candidates);
    }
    LongArrayList children = new LongArrayList(parent.getChildCount());
    for (int index = 0; index < parent.getChildCount(); index++) {
      // A live node lists no deleted child.
      if (parent.state == NodeState.LIVE || nodes.isVisible(parent.getChild(index))) {
        children.add(parent.getChild(index));
      }
    }
    if (parent.state == NodeState.RETAINED) {
      parent.visibleChildCandidates = new LongOpenHashSet(children);
    }
    return children;
  }

  private static LongArrayList selectVisibleChildren(
      NodeSource nodes, Node parent, LongSet candidates) {
    IntArrayList indexes = new IntArrayList();
    for (long id : candidates.toLongArray()) {
      int index = nodes.findVisibleNode(id) == null ? -1 : findChild(nodes, parent, id);
      if (index >= 0) {
        indexes.add(index);
      }
    }
    return LongArrayList.toList(indexes.intStream().sorted().mapToLong(parent::getChild));
  }

  /**
   * Keeps {@link Node#visibleChildCandidates} of the retained {@code parent} valid when a child may
   * have appeared or disappeared. {@code visibleChild} is that child if it is visible.
   */
  static void onChildStateChanged(NodeTable nodes, Node parent, @Nullable Node visibleChild) {
    nodes.touch(parent); // A set that is computed from now on does not hold after a rollback.
    if (visibleChild != null && parent.visibleChildCandidates != null) {
      parent.visibleChildCandidates.add(visibleChild.id);
    }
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

  /**
   * Returns the node {@code distance} visible siblings after the listed {@code node}, or null.
   * Deleted ones must not count: which of them a retained parent lists depends on the order of
   * delivery.
   */
  public static @Nullable Node findSibling(NodeSource nodes, Node node, int distance) {
    Node parent = nodes.getOwner(node.placement);
    int index = findChild(nodes, parent, node.id);
    Node sibling = node.state.isVisible() ? node : null;
    for (int remaining = Math.abs(distance); remaining > 0; remaining -= sibling == null ? 0 : 1) {
      index += Integer.signum(distance);
      if (index < 0 || index >= parent.getChildCount()) {
        return null;
      }
      sibling = nodes.findVisibleNode(parent.getChild(index));
    }
    return sibling;
  }

  /**
   * As {@link #findSibling}, in constant time. It may return null if a deleted sibling is nearer.
   */
  public static @Nullable Node findListedSibling(NodeSource nodes, Node node, int distance) {
    Node parent = nodes.getOwner(node.placement);
    int index = findChild(nodes, parent, node.id) + distance;
    return index >= 0 && index < parent.getChildCount()
        ? nodes.findVisibleNode(parent.getChild(index))
        : null;
  }

  /** Pushes in reverse, so that a walk reads the records in their stored order. */
  public static void pushChildren(Node parent, LongArrayList stack) {
    for (int index = parent.getChildCount() - 1; index >= 0; index--) {
      stack.push(parent.getChild(index));
    }
    sortLongList(stack, parent.getChildCount());
  }

  static void pushChildren(NodeOutline parent, LongArrayList stack) {
    long[] children = parent.children.elements();
    for (int index = parent.children.size() - 1; index >= 0; index--) {
      stack.add(children[index]);
    }
    sortLongList(stack, parent.children.size());
  }

  /** Sorts the top {@code childCount} ids, if they are many: the rows may have been reordered. */
  private static void sortLongList(LongArrayList stack, int childCount) {
    if (childCount > Node.MAX_FLAT_CHILD_COUNT) {
      Arrays.sort(stack.elements(), stack.size() - childCount, stack.size());
      LongArrays.reverse(stack.elements(), stack.size() - childCount, stack.size());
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
    onRangeChanging(owner);
    onRangeChanging(member);
    int start = getRank(nodes, owner, key, PackedIds.NONE);
    copyChildren(owner, start, owner.getChildCount(), member);
    copyChildren(owner, 0, start, owner);
  }

  /** Appends the children of {@code member} to those of {@code owner}, whose keys are lower. */
  void mergeChildren(Node member, Node owner) {
    onRangeChanging(owner);
    onRangeChanging(member);
    long[] ids = new long[owner.getChildCount() + member.getChildCount()];
    int[][] keys = new int[ids.length][];
    int count = 0;
    for (Node source : List.of(owner, member)) {
      for (int index = 0; index < source.getChildCount(); index++) {
        ids[count] = source.getChild(index);
        keys[count++] = source.findChildKey(index);
      }
    }
    owner.setChildren(ids, keys);
    copyChildren(member, 0, 0, member);
  }

  private void onRangeChanging(Node member) {
    nodes.touch(member);
    member.childRangeVersion++;
    member.visibleChildCandidates = null;
  }

  private static void copyChildren(Node source, int start, int end, Node target) {
    long[] ids = new long[end - start];
    int[][] keys = new int[ids.length][];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = source.getChild(start + index);
      keys[index] = source.findChildKey(start + index);
    }
    target.setChildren(ids, keys);
  }

  /**
   * Returns the number of children before {@code key}. Only a malformed edit repeats a key; {@code
   * id} then decides, so that peers still agree.
   */
  public static int getRank(NodeSource nodes, Node parent, int[] key, long id) {
    int low = 0;
    int high = parent.getChildCount();
    // A new parent is filled in order, so its last child is probed first.
    int probe = parent.isNew() ? high - 1 : high >>> 1;
    while (low < high) {
      probe = findKnownKey(parent, probe, low, high);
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

  /**
   * Returns an index near {@code probe}, from {@code low} to before {@code high}, whose key needs
   * no read. Returns {@code probe} if there is none.
   */
  private static int findKnownKey(Node parent, int probe, int low, int high) {
    for (int distance = 0; distance <= MAX_PROBE_DISTANCE; distance++) {
      if (probe + distance < high && parent.findChildKey(probe + distance) != null) {
        return probe + distance;
      }
      if (probe - distance >= low && parent.findChildKey(probe - distance) != null) {
        return probe - distance;
      }
    }
    return probe;
  }

  /** Returns the visible children of {@code parent}, and those that its restoration brings back. */
  public static LongArrayList listRestorableChildren(NodeSource nodes, Node parent) {
    LongArrayList children = new LongArrayList();
    for (int index = 0; index < parent.getChildCount(); index++) {
      Node child = nodes.getNode(parent.getChild(index));
      if (child.state.isVisible() || !Deletions.isDeletedDirectly(child)) {
        children.add(child.id);
      }
    }
    return children;
  }
}
