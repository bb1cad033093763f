package keel.core.table.command;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.SpanIds;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;

/**
 * What the rows of a {@link TableWindow} depend on outside it. The bounds may be too high, as they
 * are not lowered when an entry changes or leaves.
 */
final class TableSummary {
  /** A table has no summary unless it, or one of its row groups, has this many children. */
  private static final int MIN_LONG_GROUP_SIZE = 32;

  /** The row groups and column declarations, in document order. */
  final LongArrayList parts = new LongArrayList();

  /** False only if no entry spans rows or columns. */
  boolean mayHaveSpans;

  /** False only if no entry is the copy of a merged one. */
  boolean mayHaveCopies;

  /** At least the highest {@code morerows} of an entry. */
  int maxMoreRows;

  /** Reads all of {@code table}. */
  TableSummary(NodeSource nodes, Node table) {
    addChildren(nodes, table, true);
  }

  static boolean isLong(NodeSource nodes, Node table) {
    return table.getChildCount() >= MIN_LONG_GROUP_SIZE
        || IntStream.range(0, table.getChildCount())
            .mapToObj(index -> nodes.getNode(table.getChild(index)))
            .anyMatch(child -> child.getChildCount() >= MIN_LONG_GROUP_SIZE);
  }

  void addRow(NodeSource nodes, Node row) {
    for (int index = 0; index < row.getChildCount(); index++) {
      addEntry(nodes.getNode(row.getChild(index)));
    }
  }

  void addEntry(Node entry) {
    if (SpanIds.mayBeSpan(entry)) {
      mayHaveSpans = true;
      for (Entry.Value value : entry.<Entry.Value>getList(EntryKind.ATTRIBUTE)) {
        mayHaveCopies |= value.name().equals(TableAttributes.COPY_OF);
        if (value.name().equals(TableAttributes.MORE_ROWS)) {
          maxMoreRows = Math.max(maxMoreRows, TableAttributes.parseNumber(value.value()));
        }
      }
    }
  }

  private void addChildren(NodeSource nodes, Node container, boolean isTable) {
    for (int index = 0; index < container.getChildCount(); index++) {
      Node child = nodes.getNode(container.getChild(index));
      if (child.type.equals("row")) {
        addRow(nodes, child);
      } else if (TableSource.isPart(child.type)) {
        parts.add(child.id);
        if (isTable && TableSource.GROUP_TYPES.contains(child.type)) {
          addChildren(nodes, child, false);
        }
      }
    }
  }
}
