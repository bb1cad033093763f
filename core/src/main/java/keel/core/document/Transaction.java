package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.composition.NodeDelta;
import keel.core.ot.CompositionIntegrator;
import keel.core.ot.IndexedIntegrator;
import keel.core.ot.Step;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.table.command.TableSummaries;
import keel.core.tree.NodeHashes;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import keel.core.view.Header;
import org.jspecify.annotations.Nullable;

/**
 * The mutable parts of a state: its header, nodes and tree, and the integrators that change them.
 * They are committed or rolled back together, and the end of one transaction starts the next. Used
 * by one thread at a time.
 */
final class Transaction {
  final Header header;
  final NodeRecords records;
  final NodeTable nodes;
  final TreeResolver tree;
  final IndexedIntegrator steps;
  final CompositionIntegrator compositions;
  final TableSummaries tables;
  final @Nullable Consumer<Step> observer;

  /** What a rollback restores: the summary, and each advanced counter as a packed id. */
  private final TreeSummary committedSummary = new TreeSummary();

  private final LongArrayList previousCounters = new LongArrayList();

  Transaction(Header header, NodeRecords records, @Nullable Consumer<Step> observer) {
    this.header = header;
    this.records = records;
    this.observer = observer;
    nodes = new NodeTable(header.sites, records);
    nodes.setSharedMerges(header.merges);
    tables = new TableSummaries(nodes);
    tree = new TreeResolver(nodes, header.summary);
    steps = new IndexedIntegrator(nodes, tree, observer);
    compositions = new CompositionIntegrator(nodes, steps);
    rememberCommittedState();
  }

  /** Call it before the version's counter of {@code siteIndex} changes. */
  void rememberCounter(int siteIndex) {
    previousCounters.add(PackedIds.pack(siteIndex, header.version.getCounterAt(siteIndex)));
  }

  /** Returns by how many the visible nodes have increased. */
  int getVisibleNodeIncrease() {
    return header.summary.visibleNodeCount - committedSummary.visibleNodeCount;
  }

  /** Applies transformed steps, and resolves the tree once for all of them. */
  void applySteps(List<NodeDelta> deltas) {
    boolean isComplete = compositions.apply(deltas);
    tree.resolve();
    header.hasPendingSteps |= !isComplete;
  }

  /** Returns the result of {@code changes}, and rolls back if that throws. */
  <T extends @Nullable Object> T callOrRollBack(Supplier<T> changes) {
    boolean hasSucceeded = false;
    try {
      T result = changes.get();
      hasSucceeded = true;
      return result;
    } finally {
      if (!hasSucceeded) {
        rollBack();
      }
    }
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
    header.conflicts.addChanges(nodes);
    tables.recordChanges();
    header.clock = Math.max(header.clock, timestamp);
    rememberCommittedState();
    previousCounters.clear();
    nodes.commit();
  }

  void rollBack() {
    tables.recordChanges();
    tree.discardPending();
    nodes.rollBack();
    header.summary.assignFrom(committedSummary);
    while (!previousCounters.isEmpty()) {
      long id = previousCounters.popLong();
      header.version.setCounterAt(PackedIds.getSiteIndex(id), PackedIds.getCounter(id));
    }
  }

  /** Returns a copy of the committed state for another thread, which must define no site. */
  Transaction fork(@Nullable Consumer<Step> forkObserver) {
    nodes.saveNodes();
    Header copy = header.copy();
    copy.conflicts = header.conflicts.createFork();
    return new Transaction(copy, records.copy(copy), forkObserver);
  }

  /** Exchanges the committed state with that of {@code fork}, which {@link #fork} returned. */
  void exchangeState(Transaction fork) {
    nodes.evictAllNodes();
    fork.nodes.evictAllNodes();
    tables.discardAll();
    fork.tables.discardAll();
    Header own = header.copy();
    header.assignFrom(fork.header);
    fork.header.assignFrom(own);
    records.exchangeChanges(fork.records);
    header.conflicts.addFork(fork.header.conflicts);
    rememberCommittedState();
  }

  private void rememberCommittedState() {
    committedSummary.assignFrom(header.summary);
  }
}
