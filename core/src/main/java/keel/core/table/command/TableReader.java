package keel.core.table.command;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.TableSource;
import keel.core.view.CachingView;

/**
 * Reads only a {@link TableWindow} of a long table, and keeps what is derived from each window. It
 * does not notice later changes, so an instance serves at most one edit.
 */
final class TableReader<T> {
  /** Once the windows of a table have cost as much as this many rows, it is read whole. */
  private static final int MAX_WINDOW_COST = 4096;

  /** What finding a window costs, in rows. */
  private static final int SEARCH_COST = 16;

  private record RowKey(Id table, Id row) {}

  private final DocumentView document;
  private final TableSummaries summaries;
  private final Function<TableWindow, T> derivation;
  private final Map<RowKey, T> resultsByRow = new HashMap<>(0);
  private final Map<Id, Integer> windowCosts = new HashMap<>(0);
  private int maxWindowCost = MAX_WINDOW_COST;

  TableReader(
      DocumentView document, TableSummaries summaries, Function<TableWindow, T> derivation) {
    this.document = document;
    this.summaries = summaries;
    this.derivation = derivation;
  }

  /** Returns the result for a window with {@code row}, if its table has that row. */
  T readRow(NodeView row) {
    NodeView table = TableSource.findTable(document, Objects.requireNonNull(row.parent()));
    T result = resultsByRow.get(new RowKey(table.id(), row.id()));
    if (result == null) {
      TableWindow window = readWindow(table, row);
      windowCosts.merge(table.id(), SEARCH_COST + window.source().rows.size(), Integer::sum);
      result = derivation.apply(window);
      for (TableSource.SourceRow each : window.source().rows.subList(window.from(), window.to())) {
        resultsByRow.put(new RowKey(table.id(), each.node().id()), result);
      }
    }
    return result;
  }

  /** Reads each table whole from now on. */
  void disableWindows() {
    maxWindowCost = 0;
  }

  private TableWindow readWindow(NodeView table, NodeView row) {
    TableSummary summary =
        row.state().isVisible() && windowCosts.getOrDefault(table.id(), 0) < maxWindowCost
            ? summaries.findSummary(table)
            : null;
    TableWindow window =
        summary == null
            ? null
            : TableWindow.readAround(new CachingView(document), table, summary, row);
    return window != null ? window : TableWindow.readAllRows(document, table.id());
  }

  /** Returns false only if no entry of {@code table} spans rows or columns. */
  boolean mayHaveSpans(NodeView table) {
    TableSummary summary = summaries.findSummary(table);
    return summary == null || summary.mayHaveSpans;
  }
}
