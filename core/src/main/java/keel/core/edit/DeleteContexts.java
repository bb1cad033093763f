package keel.core.edit;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.tree.TreeResolver;

/** Computes the part of the local version that covers every entry of a subtree. */
final class DeleteContexts {
  private final Int2IntOpenHashMap counters = new Int2IntOpenHashMap();

  private DeleteContexts() {}

  /**
   * Leaves out the subtrees that are unlisted, which stay deleted under their own markers. The
   * caller must give {@code root} a marker with the result; see {@link TreeResolver#prepareDelete}.
   */
  static long[] prepareDelete(NodeSource nodes, TreeResolver tree, Node root) {
    DeleteContexts context = new DeleteContexts();
    tree.prepareDelete(root, node -> context.addNode(node, nodes.getTextFamily(node).text));
    context.counters.remove(SiteTable.INITIAL_SITE);
    LongArrayList ids = new LongArrayList();
    context.counters.forEach((siteIndex, counter) -> ids.add(PackedIds.pack(siteIndex, counter)));
    ids.sort(null);
    return ids.toLongArray();
  }

  private void addNode(Node node, Text text) {
    for (Entry entry : node.listAllEntries()) {
      addId(entry.id());
    }
    if (!text.isInitial()) {
      for (Run run : text.getRuns()) {
        addId(run.getNewestId());
      }
    }
  }

  private void addId(long id) {
    if (PackedIds.getCounter(id) > counters.get(PackedIds.getSiteIndex(id))) {
      counters.put(PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
    }
  }
}
