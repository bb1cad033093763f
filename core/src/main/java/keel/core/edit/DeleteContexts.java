package keel.core.edit;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/** Computes the part of the local version that covers every entry of a subtree. */
final class DeleteContexts {
  private final Int2IntOpenHashMap counters = new Int2IntOpenHashMap();

  private DeleteContexts() {}

  /** Leaves out the subtrees that are unlisted, which stay deleted under their own markers. */
  static long[] compute(NodeTable nodes, Node root) {
    DeleteContexts context = new DeleteContexts();
    NodeSource uncachedNodes = nodes.createUncachedSource();
    LongArrayList stack = LongArrayList.of(root.id);
    while (!stack.isEmpty()) {
      Node node = uncachedNodes.getNode(stack.popLong());
      for (Entry entry : node.listAllEntries()) {
        context.addId(entry.id());
      }
      Text text = nodes.getTextFamily(node).text;
      if (!text.isInitial()) {
        for (Run run : text.getRuns()) {
          context.addId(run.getNewestId());
        }
      }
      for (int index = node.getChildCount() - 1; index >= 0; index--) { // In the stored order.
        stack.push(node.getChild(index));
      }
    }
    context.counters.remove(SiteTable.INITIAL_SITE);
    LongArrayList ids = new LongArrayList();
    context.counters.forEach((siteIndex, counter) -> ids.add(PackedIds.pack(siteIndex, counter)));
    ids.sort(null);
    return ids.toLongArray();
  }

  private void addId(long id) {
    if (PackedIds.getCounter(id) > counters.get(PackedIds.getSiteIndex(id))) {
      counters.put(PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
    }
  }
}
