package keel.core.conflict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.paragraph.NodeViews;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.Grid;
import keel.core.table.GridBuilder;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.table.TableSource.SourceEntry;
import keel.core.tree.ChildLists;
import org.jspecify.annotations.Nullable;

/**
 * Finds a slot that has lost its merged value. A cell is a rectangle, so it ends before a row,
 * column or value that a concurrent edit has put in its way, and it starts where its entry is. A
 * row and a column that still name its span can then meet in a missing cell.
 */
final class UncoveredSlots {

  /** A cell of the span, and the entry of the span in it. */
  private record Part(int rowIndex, Grid.Cell cell, SourceEntry entry, Set<String> sourceColumns) {
    boolean coversRow(int index) {
      return rowIndex <= index && index < rowIndex + cell.rowSpan();
    }

    boolean coversColumn(int index) {
      return cell.columnIndex() <= index && index < cell.columnIndex() + cell.columnSpan();
    }
  }

  private final TableSource source;
  private final GridBuilder builder;
  private final Grid grid;
  private final List<Part> parts = new ArrayList<>();

  private UncoveredSlots(TableSource source, String spanId) {
    this.source = source;
    builder = new GridBuilder(source);
    grid = builder.build();
    for (int rowIndex = 0; rowIndex < grid.rows().size(); rowIndex++) {
      for (SourceEntry entry : source.rows.get(rowIndex).entries()) {
        if (SpanIds.getSpanId(entry.node()).equals(spanId)) {
          for (Grid.Cell cell : grid.rows().get(rowIndex).cells()) {
            if (cell.entries().contains(entry.node())) {
              parts.add(new Part(rowIndex, cell, entry, listSourceColumns(entry.node())));
            }
          }
        }
      }
    }
  }

  /**
   * Returns the columns that the replaced sources of {@code entry} name, which a concurrent resize
   * may have added.
   */
  private Set<String> listSourceColumns(NodeView entry) {
    return source.copies.listSources(entry).stream()
        .takeWhile(
            replaced ->
                !replaced.state().isVisible()
                    && replaced.attributes().containsKey(TableAttributes.CHANGED_SPAN))
        .flatMap(replaced -> replaced.attributes().entrySet().stream())
        .filter(attribute -> attribute.getKey().startsWith(SpanIds.COLUMNS))
        .flatMap(attribute -> SpanIds.parseIds(attribute.getValue()).stream())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the first row in which a slot lacks the value of {@code node}. Reads only the entries
   * of the span's rows.
   */
  static @Nullable Id findRow(NodeSource nodes, Node node) {
    StoredTable table = new StoredTable(nodes, node);
    if (!table.row.type.equals("row")
        || table.table.id == table.row.id
        || table.table.state != NodeState.LIVE
        || nodes.getOwner(table.row.placement).state != NodeState.LIVE) {
      return null;
    }
    NodeView view = NodeViews.createView(nodes, node);
    int maxGapLength =
        RowCopies.isAtMovedRow(nodes, node) ? Integer.MAX_VALUE : SpanRows.MAX_GAP_LENGTH;
    List<Node> rows =
        new ArrayList<>(listSpanRows(nodes, table.row, view, -1, maxGapLength).reversed());
    rows.add(table.row);
    rows.addAll(listSpanRows(nodes, table.row, view, 1, maxGapLength));
    addStartRows(nodes, rows);
    table.selectRows(rows);
    Id tableId = nodes.sites.unpack(table.table.id);
    String spanId = SpanIds.getSpanId(view);
    UncoveredSlots slots = new UncoveredSlots(new TableSource(table, tableId), spanId);
    if (slots.parts.stream().anyMatch(slots::mayEndAtRetainedColumn)) {
      slots = new UncoveredSlots(new TableSource(new StoredTable(nodes, node), tableId), spanId);
    }
    return slots.findMissingCell(view.id());
  }

  /**
   * Returns the rows in {@code direction} from {@code start}, up to the last that the span names or
   * counts.
   */
  private static List<Node> listSpanRows(
      NodeSource nodes, Node start, NodeView entry, int direction, int maxGapLength) {
    Node group = nodes.getOwner(start.placement);
    Predicate<String> namesSpan = SpanRows.createNameFilter(SpanIds.getSpanId(entry));
    int remainingCount = direction > 0 ? TableSource.getMoreRows(entry) : 0;
    List<Node> rows = new ArrayList<>();
    int rowCount = 0;
    for (int index = ChildLists.findChild(nodes, group, start.id) + direction;
        0 <= index && index < group.getChildCount() && rows.size() - rowCount <= maxGapLength;
        index += direction) {
      Node row = nodes.findVisibleNode(group.getChild(index));
      if (row != null && row.type.equals("row")) {
        rows.add(row);
        if (RowCopies.hasAttribute(row, namesSpan) || remainingCount-- > 0) {
          rowCount = rows.size();
        }
      }
    }
    return rows.subList(0, rowCount);
  }

  /** Prepends the rows in which a span across the first of {@code rows} may start. */
  private static void addStartRows(NodeSource nodes, List<Node> rows) {
    for (int count = 0; count < SpanRows.MAX_GAP_LENGTH; count++) {
      Node above = ChildLists.findSibling(nodes, rows.getFirst(), -1);
      if (above == null
          || !above.type.equals("row")
          || !SpanRows.namesAnySpan(NodeViews.createView(nodes, rows.getFirst()))) {
        return;
      }
      rows.addFirst(above);
    }
  }

  /** A value in any row of the table retains a hidden column, which then ends the cell. */
  private boolean mayEndAtRetainedColumn(Part part) {
    return passesDeletedColumn(part) || passesUndoneColumn(part);
  }

  /** Of a column whose insertion was undone, the table keeps only the {@link SpanIds#SPANS}. */
  private boolean passesUndoneColumn(Part part) {
    Set<String> names = source.table.attributes().keySet();
    Grid.Column first = grid.columns().get(part.cell.columnIndex());
    Grid.Column last = grid.columns().get(part.cell.columnIndex() + part.cell.columnSpan() - 1);
    return names.stream()
        .filter(name -> name.startsWith(SpanIds.SPANS))
        .map(name -> name.substring(SpanIds.SPANS.length()))
        .filter(id -> TableAttributes.isColumnId(id) && TableSource.getNumber(id) == 0)
        .filter(id -> !names.contains(TableAttributes.POSITION + id))
        .map(TableAttributes::getInitialPosition)
        .anyMatch(
            position ->
                first.position().compareTo(position) < 0
                    && position.compareTo(last.position()) < 0);
  }

  private boolean passesDeletedColumn(Part part) {
    return builder.hiddenColumns.stream()
        .anyMatch(
            column -> {
              int index = builder.endIndexes.getOrDefault(column.id(), -1);
              return part.coversColumn(index)
                  && part.coversColumn(index + 1)
                  && !namesColumn(part, column);
            });
  }

  /** Of several parts that could cover a slot, only the nearest lists it. */
  private @Nullable Id findMissingCell(Id entry) {
    for (int index = 0; index < grid.rows().size(); index++) {
      int rowIndex = index;
      Grid.Row row = grid.rows().get(rowIndex);
      for (Grid.Cell cell : row.cells()) {
        if (cell.entries().isEmpty()
            && row.node().state() == NodeState.LIVE
            && !grid.columns().get(cell.columnIndex()).isRetained()
            && parts.stream()
                .filter(
                    part ->
                        !part.entry.isEmpty()
                            && hasRow(part, rowIndex)
                            && hasColumn(part, cell.columnIndex()))
                .min(Comparator.comparingInt(part -> Math.abs(part.rowIndex - rowIndex)))
                .filter(part -> part.entry.node().id().equals(entry))
                .isPresent()) {
          return row.node().id();
        }
      }
    }
    return null;
  }

  /** Returns whether {@code part} covers the row, or names it while no other part covers it. */
  private boolean hasRow(Part part, int rowIndex) {
    int offset = rowIndex - part.rowIndex;
    return part.coversRow(rowIndex)
        || (parts.stream().noneMatch(other -> other.coversRow(rowIndex))
            && ((0 < offset && offset <= part.entry.moreRows())
                || SpanRows.isNamedByRow(part.entry.node(), grid.rows().get(rowIndex).node())));
  }

  private boolean hasColumn(Part part, int columnIndex) {
    return part.coversColumn(columnIndex) || namesColumn(part, grid.columns().get(columnIndex));
  }

  private boolean namesColumn(Part part, Grid.Column column) {
    String widenedName = SpanIds.formatWidenedName(part.entry.node(), column.id());
    Set<String> named = builder.findNamedColumns(part.entry);
    return (named.isEmpty() ? part.entry.listColumns() : named).contains(column.id())
        || (!part.entry.node().attributes().containsKey(SpanIds.EXCLUDED + column.id())
            && (part.sourceColumns.contains(column.id())
                || source.rows.stream()
                    .anyMatch(row -> row.node().attributes().containsKey(widenedName))))
        || SpanIds.isNamedByColumn(part.entry.node(), source.table, column.id());
  }
}
