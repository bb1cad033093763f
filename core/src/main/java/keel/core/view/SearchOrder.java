package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;

/**
 * Orders nodes so that those of one subtree are consecutive. A search reads the ancestors of its
 * node, whose records can be a thousand times as large; in this order each is decoded about once.
 */
final class SearchOrder {
  private final NodeSource nodes;
  private final LongSet selectedIds = new LongOpenHashSet();

  /** For each selected node and ancestor, the previously added child of its parent's family. */
  private final Long2LongMap nextSiblings = new Long2LongOpenHashMap();

  private final Long2LongMap firstChildren = new Long2LongOpenHashMap();

  SearchOrder(NodeSource nodes) {
    this.nodes = nodes;
    firstChildren.defaultReturnValue(PackedIds.NONE);
  }

  void addNode(Node node) {
    selectedIds.add(node.id);
    for (Node child = node; child != null && !nextSiblings.containsKey(child.id); ) {
      long family = child.placement.family();
      nextSiblings.put(child.id, firstChildren.put(family, child.id));
      child =
          family == PackedIds.NONE || nextSiblings.containsKey(family)
              ? null
              : nodes.findFetchedNode(family);
    }
  }

  /** Returns each added node once. Call it only once. */
  long[] takeIds() {
    LongArrayList ids = new LongArrayList(selectedIds.size());
    LongArrayList stack = LongArrayList.of(firstChildren.get(PackedIds.NONE));
    while (!stack.isEmpty()) {
      long id = stack.popLong();
      if (id != PackedIds.NONE) {
        if (selectedIds.remove(id)) {
          ids.add(id);
        }
        stack.push(nextSiblings.get(id));
        stack.push(firstChildren.get(id));
      }
    }
    // A family can lie below its own part, so that no path of families leads to the root.
    ids.addAll(selectedIds);
    return ids.toLongArray();
  }
}
