package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongPredicate;
import keel.core.NodeStore;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.ParentFinder;
import keel.core.view.RecordIndex;

/**
 * The unlisted nodes of a snapshot, at 16 bytes each, by family or by parent. It serves a walk that
 * would otherwise search the stored index for every deleted node. Used by one thread.
 */
final class UnlistedIndex {
  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList ids = new LongArrayList();

  private UnlistedIndex() {}

  /** Reads only the stored index, so the result may have superseded entries. */
  static UnlistedIndex groupByFamily(NodeRecords records) {
    UnlistedIndex index = new UnlistedIndex();
    records.forEachIndexed(
        RecordIndex.UNLISTED, NodeStore.ANY_VALUE, (id, _, family, _) -> index.addNode(family, id));
    return index.sortEntries();
  }

  /**
   * Reads the nodes of {@code candidates}, which ascend, so that each block is decompressed once.
   */
  static UnlistedIndex groupByParent(NodeSource nodes, long[] candidates, ParentFinder parents) {
    UnlistedIndex index = new UnlistedIndex();
    for (long id : candidates) {
      Node node = nodes.getNode(id);
      if (!node.isListed) {
        index.addNode(parents.findParentId(node), id);
      }
    }
    return index.sortEntries();
  }

  /**
   * Returns the nodes whose key passes {@code test}, which gets each key once, in ascending order.
   */
  LongArrayList selectNodes(LongPredicate test) {
    LongArrayList selected = new LongArrayList();
    boolean isSelected = false;
    for (int index = 0; index < ids.size(); index++) {
      if (index == 0 || keys.getLong(index) != keys.getLong(index - 1)) {
        isSelected = test.test(keys.getLong(index));
      }
      if (isSelected) {
        selected.add(ids.getLong(index));
      }
    }
    return selected;
  }

  LongArrayList findNodes(long key) {
    long[] sorted = keys.elements();
    int first = Arrays.binarySearch(sorted, 0, ids.size(), key);
    while (first > 0 && sorted[first - 1] == key) {
      first--;
    }
    LongArrayList found = new LongArrayList();
    for (int index = first; index >= 0 && index < ids.size() && sorted[index] == key; index++) {
      found.add(ids.getLong(index));
    }
    return found;
  }

  private void addNode(long key, long id) {
    keys.add(key);
    ids.add(id);
  }

  private UnlistedIndex sortEntries() {
    LongArrays.radixSort(keys.elements(), ids.elements(), 0, ids.size());
    return this;
  }
}
