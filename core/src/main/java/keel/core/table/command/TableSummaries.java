package keel.core.table.command;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.table.SpanIds;
import keel.core.table.TableSource;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link TableSummary} of the long tables that a document has edited, across edits. */
public final class TableSummaries {
  private static final int MAX_TABLE_COUNT = 64;

  /** Reading more changed nodes than this costs about as much as reading a long table again. */
  private static final int MAX_CHANGED_COUNT = 10_000;

  private final NodeTable changes;
  private final NodeSource nodes;
  private final Long2ObjectLinkedOpenHashMap<TableSummary> summaries =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** The entries, rows and parts that the summaries may not reflect. */
  private final LongSet changedIds = new LongOpenHashSet(0);

  public TableSummaries(NodeTable nodes) {
    changes = nodes;
    this.nodes = nodes.createUncachedSource();
  }

  /** Records the open transaction. Call it before each commit and each rollback. */
  public void recordChanges() {
    if (summaries.isEmpty()) {
      return;
    }
    for (Node node : changes.getTouchedNodes()) {
      Node before = NodeTable.getBefore(node);
      if (before != null && before.isUndonePart() != node.isUndonePart()) {
        discardAll(); // The children of a part change their parent without being touched.
        return;
      }
      if (SpanIds.mayBeSpan(node)
          || (before != null && SpanIds.mayBeSpan(before))
          || ((node.type.equals("row") || TableSource.isPart(node.type))
              && hasNewPosition(before, node))) {
        changedIds.add(node.id);
      }
    }
    if (changedIds.size() > MAX_CHANGED_COUNT) {
      discardAll();
    }
  }

  /** Call it when the state has changed without a transaction. */
  public void discardAll() {
    summaries.clear();
    changedIds.clear();
  }

  /** Returns false only if the row group {@code group} has no copy of a merged entry. */
  public boolean mayHaveCopies(DocumentView document, Id group) {
    TableSummary summary = findSummary(TableSource.findTable(document, group));
    return summary == null || summary.mayHaveCopies;
  }

  /**
   * Includes the changes of the open transaction. Returns null unless the table is visible and
   * long.
   */
  @Nullable TableSummary findSummary(NodeView view) {
    Node table = nodes.getNode(nodes.sites.pack(view.id()));
    if (!table.state.isVisible() || !TableSummary.isLong(nodes, table)) {
      return null;
    }
    recordChanges();
    changedIds.forEach(this::applyChange);
    changedIds.clear();
    TableSummary summary = summaries.getAndMoveToLast(table.id);
    if (summary == null) {
      summary = new TableSummary(nodes, table);
      summaries.put(table.id, summary);
      if (summaries.size() > MAX_TABLE_COUNT) {
        summaries.removeFirst();
      }
    }
    return summary;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean hasNewPosition(@Nullable Node before, Node node) {
    return before == null || before.placement != node.placement || before.isListed != node.isListed;
  }

  private void applyChange(long id) {
    Node node = nodes.findFetchedNode(id);
    if (node == null) {
      return;
    }
    boolean isPart = TableSource.isPart(node.type);
    if (isPart) {
      summaries.values().removeIf(summary -> summary.parts.contains(id));
    }
    // An entry has a row, a row group and a table above it.
    Node ancestor = findParent(node);
    for (int level = 0; level < 3 && ancestor != null; level++, ancestor = findParent(ancestor)) {
      TableSummary summary = isPart ? null : summaries.get(ancestor.id);
      if (summary == null) {
        summaries.remove(ancestor.id);
      } else if (node.type.equals("row")) {
        summary.addRow(nodes, node);
      } else {
        summary.addEntry(node);
      }
    }
  }

  private @Nullable Node findParent(Node node) {
    long family = node.placement.family();
    return family == PackedIds.NONE || nodes.findFetchedNode(family) == null
        ? null
        : nodes.getParent(node);
  }
}
