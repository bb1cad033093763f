package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.tree.NodeHashes;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;

/**
 * Commits or rolls back, together, what has changed in the parts of a document: its header, nodes,
 * tree and deferred edits. The end of one transaction starts the next. It belongs to the document's
 * thread.
 */
final class Transaction {
  private final Header header;
  private final NodeTable nodes;
  private final TreeResolver tree;
  private final DeferringBacking backing;

  /** What a rollback restores: the summary, and each advanced counter as a packed id. */
  private final TreeSummary committedSummary = new TreeSummary();

  private final LongArrayList previousCounters = new LongArrayList();

  Transaction(Header header, NodeTable nodes, TreeResolver tree, DeferringBacking backing) {
    this.header = header;
    this.nodes = nodes;
    this.tree = tree;
    this.backing = backing;
    committedSummary.assignFrom(header.summary);
  }

  /** Call it before the version's counter of {@code siteIndex} changes. */
  void rememberCounter(int siteIndex) {
    previousCounters.add(PackedIds.pack(siteIndex, header.version.getCounterAt(siteIndex)));
  }

  /** Returns by how many the visible nodes have increased. */
  int getVisibleNodeIncrease() {
    return header.summary.visibleNodeCount - committedSummary.visibleNodeCount;
  }

  /** Adds the deferred edits that have been applied to the tree hash. No rollback undoes that. */
  void addDeferredHashChange() {
    long change = backing.takeHashChange();
    header.summary.treeHash += change;
    committedSummary.treeHash += change;
  }

  /** Keeps the changes, whose highest timestamp is {@code timestamp}. */
  void commit(long timestamp) {
    List<Node> touchedNodes = nodes.getTouchedNodes();
    for (int index = 0; index < touchedNodes.size(); index++) {
      Node node = touchedNodes.get(index);
      header.summary.treeHash +=
          NodeHashes.hashChange(NodeTable.getBefore(node), node, header.sites);
    }
    header.summary.treeHash += nodes.pendingStates.getHashChange();
    backing.deferred.commit();
    nodes.commit();
    header.clock = Math.max(header.clock, timestamp);
    committedSummary.assignFrom(header.summary);
    previousCounters.clear();
  }

  void rollBack() {
    tree.discardPending();
    boolean hadDeferredEdits = backing.deferred.rollBack();
    nodes.rollBack();
    if (hadDeferredEdits) {
      nodes.evictAllNodes(); // A node that was loaded with such an edit must be loaded again.
    }
    header.summary.assignFrom(committedSummary);
    while (!previousCounters.isEmpty()) {
      long id = previousCounters.popLong();
      header.version.setCounterAt(PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
    }
  }
}
