package keel.core.document;

import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.codec.NodeDecoder;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.view.RecordIndex;

/** Corrects what an earlier format has derived differently from the same entries, and stored. */
final class EarlierFormatRepair {
  private EarlierFormatRepair() {}

  static void repairRecords(NodeStore store, Transaction state) {
    NodeDecoder decoder = new NodeDecoder(state.header.sites, state.header.symbols);
    store
        .scanFetchedRecords()
        .forEachRemaining(
            record -> repairRecord(record, decoder.decode(record.key(), record.bytes()), state));
  }

  private static void repairRecord(NodeRecord record, Node stored, Transaction state) {
    // The present rules find conflicts in more nodes. Saving a node computes its flags again.
    if ((record.indexFlags() & RecordIndex.MAY_HAVE_CONFLICT) == 0
        && RecordIndex.getFlags(stored, state.header.sites, RecordIndex.MAY_HAVE_CONFLICT) != 0) {
      state.nodes.touch(state.nodes.getNode(stored.id));
      state.commit(0);
    }
    // If the marker of a format-1 join arrived before the join, a split-off part stayed deleted.
    if (state.header.storedFormatVersion == 2
        && state.header.hasMemoryArea
        && stored.hasKind(EntryKind.JOIN)) {
      state.tree.invalidateJoinedParts(state.nodes.getNode(stored.id));
      state.tree.resolve();
      state.commit(0);
    }
  }
}
