package keel.core.table;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;

/** The cell that each slot of a {@link Grid} shows. */
public final class Slots {
  /** The content hash of a cell without content. */
  public static final long EMPTY_HASH = 1;

  /** A cell with the ids of its rows and columns. */
  public final class Cell {
    /** Empty for a missing cell. */
    public final List<NodeView> entries;

    public final List<Id> rows;
    public final List<String> columns;
    private long contentHash;

    private Cell(List<NodeView> entries, List<Id> rows, List<String> columns) {
      this.entries = entries;
      this.rows = rows;
      this.columns = columns;
    }

    /** Returns whether the cell has several slots, or is a part of one that had. */
    public boolean isMerged() {
      return !entries.isEmpty()
          && (rows.size() > 1 || columns.size() > 1 || SpanIds.hasSpanId(entries.getFirst()));
    }

    public boolean startsAt(Id row, String column) {
      return rows.getFirst().equals(row) && columns.getFirst().equals(column);
    }

    public boolean hasSameEntries(Cell other) {
      return listEntryIds().equals(other.listEntryIds());
    }

    public List<Id> listEntryIds() {
      return entries.stream().map(NodeView::id).toList();
    }

    /** The cell must not be missing. */
    public int hashSpan() {
      return hashSpanId(SpanIds.getSpanId(entries.getFirst()));
    }

    public boolean isInSpan(int spanHash) {
      return entries.stream()
          .flatMap(entry -> SpanIds.listSpanIds(entry).stream())
          .anyMatch(id -> hashSpanId(id) == spanHash);
    }

    /** Returns the same hash for a copy as for its source. */
    public long hashContent() {
      if (contentHash == 0) {
        contentHash =
            EMPTY_HASH
                + entries.stream()
                    .filter(entry -> !TableSource.isEmpty(source.copies.nodes(), entry))
                    .map(entry -> UUID.fromString(source.copies.hashContent(entry)))
                    .mapToLong(UUID::getMostSignificantBits)
                    .sum();
      }
      return contentHash;
    }
  }

  /** The ids of the rows, in their order. */
  public final List<Id> rows;

  private final TableSource source;
  private final Map<Id, Map<String, Cell>> cellsByRow = new HashMap<>();

  public Slots(TableSource source) {
    this.source = source;
    Grid grid = new GridBuilder(source).build();
    rows = grid.rows().stream().map(row -> row.node().id()).toList();
    List<String> columns = grid.columns().stream().map(Grid.Column::id).toList();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      Grid.Row row = grid.rows().get(rowIndex);
      for (Grid.Cell each : row.cells()) {
        int columnIndex = each.columnIndex();
        if (!each.entries().isEmpty()
            || (row.node().state() == NodeState.LIVE
                && !grid.columns().get(columnIndex).isRetained())) {
          addCell(
              new Cell(
                  each.entries(),
                  rows.subList(rowIndex, rowIndex + each.rowSpan()),
                  columns.subList(columnIndex, columnIndex + each.columnSpan())));
        }
      }
    }
  }

  /** Returns the cells by column id, without the missing ones of a retained row or column. */
  public Map<String, Cell> getCells(Id row) {
    return cellsByRow.getOrDefault(row, Map.of());
  }

  private void addCell(Cell cell) {
    for (Id row : cell.rows) {
      Map<String, Cell> cells = cellsByRow.computeIfAbsent(row, _ -> new LinkedHashMap<>());
      cell.columns.forEach(column -> cells.put(column, cell));
    }
  }

  public static int hashSpanId(String spanId) {
    return spanId.hashCode() & Integer.MAX_VALUE;
  }
}
