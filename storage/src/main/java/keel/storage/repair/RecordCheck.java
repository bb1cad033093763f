package keel.storage.repair;

import java.util.Arrays;
import java.util.function.Consumer;
import keel.core.Hashes;
import keel.core.RecordScan;
import keel.core.codec.NodeDecoder;
import keel.core.document.DocumentSnapshot;
import keel.core.paragraph.NodeViews;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.NodeHashes;
import keel.storage.table.MergingScan;
import keel.storage.table.TableStore;

/**
 * Checks all nodes of a state in the order of their keys, which decompresses each block once and
 * takes constant memory. A walk of the memory area would do neither.
 */
final class RecordCheck {
  private RecordCheck() {}

  /** Reports violated invariants, and returns whether the records have the state's tree hash. */
  static boolean checkRecords(DocumentSnapshot snapshot, Consumer<String> problemConsumer) {
    NodeDecoder decoder = new NodeDecoder(snapshot.header.sites, snapshot.header.symbols);
    RecordScan records =
        new MergingScan(
            RecordScan.fromIterator(snapshot.encodeChangedRecords()),
            ((TableStore) snapshot.getStore()).listTables());
    long treeHash = 0;
    // Each pair of a family and a listed child is added for one and subtracted for the other.
    long childListHash = 0;
    int visibleCount = 0;
    while (records.advance()) {
      Node node =
          decoder.decode(
              records.key, Arrays.copyOfRange(records.bytes, records.start, records.end));
      treeHash += NodeHashes.hashNode(node, snapshot.header.sites);
      for (int index = 0; index < node.getChildCount(); index++) {
        childListHash += Hashes.combine(node.childFamily, node.getChild(index));
      }
      if (node.isListed && node.placement.family() != PackedIds.NONE) {
        childListHash -= Hashes.combine(node.placement.family(), node.id);
      }
      if (node.state.isVisible()) {
        visibleCount++;
      } else {
        var _ = NodeViews.createView(snapshot.getNodes(), node, null); // It merges the text.
      }
    }
    if (childListHash != 0) {
      problemConsumer.accept("the child lists disagree with the positions of the nodes");
    }
    if (visibleCount != snapshot.getNodeCount()) {
      problemConsumer.accept(
          visibleCount + " nodes are visible, but nodeCount is " + snapshot.getNodeCount());
    }
    return treeHash == snapshot.getTreeHash();
  }
}
