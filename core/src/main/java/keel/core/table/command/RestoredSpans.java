package keel.core.table.command;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.Grid;
import keel.core.table.GridBuilder;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.SpanWitnesses;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.table.TableSource.SourceRow;

/**
 * The merged entries of one table whose deletion an edit has reverted. Row commands did not see
 * them while they were deleted. An entry is divided around the rows that were inserted meanwhile.
 */
public final class RestoredSpans {

  private final TableSource source;
  private final Grid grid;

  /** The indexes of the rows whose insertion has recorded the spans that it saw. */
  private final BitSet insertedRows = new BitSet();

  private RestoredSpans(DocumentView document, Id table) {
    source = new TableSource(document, table);
    grid = new GridBuilder(source).build();
    IntStream.range(0, source.rows.size())
        .filter(index -> SpanRows.hasPrefix(source.rows.get(index).node(), SpanRows.INSERTED_IN))
        .forEach(insertedRows::set);
  }

  /**
   * Gives each of {@code entries} its former rows, and returns those for which that may have
   * failed.
   *
   * @param applier applies an operation to {@code document}
   */
  public static List<Id> restoreRows(
      DocumentView document, List<Id> entries, Consumer<Operation> applier) {
    List<Id> incomplete = new ArrayList<>();
    groupSpansByTable(document, entries)
        .forEach(
            (table, spans) -> {
              Map<NodeView, List<Id>> divisions =
                  new RestoredSpans(document, table).findDivisions(new HashSet<>(spans));
              divisions.keySet().stream()
                  .filter(entry -> !SpanIds.hasSpanId(entry))
                  .map(TablePins::pinSpanId)
                  .forEach(applier);
              TablePlanner planner = new TablePlanner(document, table, new Random(0));
              divisions.forEach(
                  (entry, rows) ->
                      planner
                          .planDivideCell(entry.id(), rows.getFirst(), _ -> false, () -> rows)
                          .forEach(applier));
              RestoredSpans result = new RestoredSpans(document, table);
              spans.forEach(entry -> SpanWitnesses.listChangedSpanPins(entry).forEach(applier));
              spans.stream()
                  .filter(result::mayLackRow)
                  .forEach(entry -> incomplete.add(entry.id()));
            });
    return incomplete;
  }

  /**
   * Returns the pins that keep a restore of {@code entry} from extending it beyond {@code
   * endIndex}.
   */
  static List<Operation> listPins(List<SourceRow> rows, NodeView entry, int endIndex) {
    return rows.stream()
            .skip(endIndex + 1L)
            .limit(SpanRows.MAX_GAP_LENGTH)
            .anyMatch(row -> SpanRows.isNamedByRow(entry, row.node()))
        ? List.of(
            new Operation.SetAttribute(
                entry.id(), TableAttributes.ENDS_BEFORE + rows.get(endIndex).node().id(), "true"))
        : List.of();
  }

  private static Map<Id, List<NodeView>> groupSpansByTable(
      DocumentView document, List<Id> entries) {
    Map<Id, List<NodeView>> spansByTable = new LinkedHashMap<>();
    for (Id id : entries) {
      NodeView entry = document.getNode(id);
      Id row =
          SpanIds.hasSpanId(entry) || TableSource.getMoreRows(entry) > 0 ? entry.parent() : null;
      Id group = row == null ? null : document.getNode(row).parent();
      NodeView table = group == null ? null : TableSource.findTable(document, group);
      if (table != null && table.state().isVisible()) {
        spansByTable.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(entry);
      }
    }
    return spansByTable;
  }

  /**
   * Returns, for each of {@code entries} that covers other rows than before, those of its copies.
   */
  private Map<NodeView, List<Id>> findDivisions(Set<NodeView> entries) {
    Map<NodeView, List<Id>> divisions = new LinkedHashMap<>();
    for (int rowIndex = 0; rowIndex < grid.rows().size(); rowIndex++) {
      for (Grid.Cell cell : grid.rows().get(rowIndex).cells()) {
        if (cell.entries().isEmpty() || !entries.contains(cell.entries().getFirst())) {
          continue;
        }
        NodeView entry = cell.entries().getFirst();
        List<Integer> former = listFormerRows(entry, rowIndex, cell);
        if (former.size() < cell.rowSpan() || former.getLast() >= rowIndex + former.size()) {
          divisions.put(
              entry,
              former.stream() // A copy extends over the pinned rows that follow it.
                  .filter(index -> !SpanRows.hasPinnedRows(entry) || !former.contains(index - 1))
                  .map(index -> source.rows.get(index).node().id())
                  .toList());
        }
      }
    }
    return divisions;
  }

  /** Returns the row indexes of {@code cell} without the rows that were inserted unaware of it. */
  private List<Integer> listFormerRows(NodeView entry, int rowIndex, Grid.Cell cell) {
    SpanRows spanRows = new SpanRows(source.rows, entry, rowIndex);
    Id group = source.rows.get(rowIndex).group().id();
    List<String> columns =
        ColumnMove.listColumns(grid, cell).stream().map(Grid.Column::id).toList();
    List<Integer> indexes = new ArrayList<>(List.of(rowIndex));
    for (int index = rowIndex + 1; index < source.rows.size(); index++) {
      SourceRow row = source.rows.get(index);
      if (insertedRows.get(index) && !spanRows.isNamedByRow(index)) {
        if (entry.attributes().containsKey(TableAttributes.ENDS_BEFORE + row.node().id())) {
          break;
        }
        continue;
      }
      if (!row.group().id().equals(group)
          || row.entries().stream().anyMatch(other -> columns.contains(other.column()))) {
        break;
      }
      indexes.add(index);
    }
    List<SourceRow> rows = indexes.stream().map(source.rows::get).toList();
    return indexes.subList(0, 1 + new SpanRows(rows, entry, 0).countRows());
  }

  /**
   * Returns whether a row that {@code entry} may have covered has a missing cell in its column. If
   * an earlier format deleted it, no row names it, and that is the row after its last.
   */
  private boolean mayLackRow(NodeView entry) {
    int columnIndex =
        grid.columns().stream()
            .map(Grid.Column::id)
            .toList()
            .indexOf(entry.attributes().getOrDefault(TableAttributes.COLUMN, ""));
    SpanRows spanRows = new SpanRows(source.rows, entry, 0);
    int countedEnd = -1;
    for (int index = 0; index < grid.rows().size(); index++) {
      for (Grid.Cell cell : grid.rows().get(index).cells()) {
        if (cell.columnIndex() != columnIndex) {
          continue;
        }
        if (cell.entries().isEmpty()) {
          if (spanRows.isNamedByRow(index) || (index == countedEnd && !insertedRows.get(index))) {
            return true;
          }
        } else if (cell.entries().getFirst().id().equals(entry.id())
            && TableSource.getMoreRows(entry) > 0) {
          countedEnd = index + cell.rowSpan();
        }
      }
    }
    return false;
  }
}
