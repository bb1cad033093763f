package keel.core.table.command;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.InvalidOperationException;
import keel.core.table.Grid;

/**
 * The order of a grid's columns after a move. Each merged cell covers the same columns as before,
 * so that no value comes under another heading. It also keeps its first column, which gets its
 * value if someone splits the cell concurrently.
 *
 * @param index where the moved columns start in {@code order}
 */
record ColumnMove(List<Grid.Column> order, int index) {
  /**
   * Moves {@code count} columns from {@code columnIndex} to {@code newIndex}, or further in that
   * direction if {@code newIndex} is inside a merged cell.
   *
   * @throws InvalidOperationException if each such move would change a merged cell
   */
  static ColumnMove findMove(Grid grid, int columnIndex, int count, int newIndex) {
    Set<List<Grid.Column>> spans = new HashSet<>();
    for (Grid.Row row : grid.rows()) {
      for (Grid.Cell cell : row.cells()) {
        if (cell.columnSpan() > 1) {
          spans.add(listColumns(grid, cell));
        }
      }
    }
    List<Grid.Column> moved = grid.columns().subList(columnIndex, columnIndex + count);
    int direction = newIndex < columnIndex ? -1 : 1;
    int maxIndex = grid.columns().size() - count;
    for (int index = newIndex; index >= 0 && index <= maxIndex; index += direction) {
      List<Grid.Column> order = new ArrayList<>(grid.columns());
      order.removeAll(moved);
      order.addAll(index, moved);
      ColumnMove move = new ColumnMove(order, index);
      if (spans.stream().allMatch(move::keepsSpan)) {
        return move;
      }
    }
    throw new InvalidOperationException(
        InvalidOperationException.Code.BAD_REQUEST,
        "moving columnIndex=%d to newIndex=%d would change a merged cell; split that cell first"
            .formatted(columnIndex, newIndex));
  }

  static List<Grid.Column> listColumns(Grid grid, Grid.Cell cell) {
    return grid.columns().subList(cell.columnIndex(), cell.columnIndex() + cell.columnSpan());
  }

  /** Returns {@code columns} in their new order. */
  List<Grid.Column> sortColumns(List<Grid.Column> columns) {
    return order.stream().filter(Set.copyOf(columns)::contains).toList();
  }

  private boolean keepsSpan(List<Grid.Column> columns) {
    List<Grid.Column> sorted = sortColumns(columns);
    return sorted.getFirst().equals(columns.getFirst())
        && order.indexOf(sorted.getLast()) - order.indexOf(sorted.getFirst()) < columns.size();
  }
}
