package keel.core.table.command;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.conflict.FormatTwoResize;
import keel.core.table.EntryCopies;
import keel.core.table.Grid;
import keel.core.table.GridBuilder;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.SpanWitnesses;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.table.TableSource.SourceEntry;

/**
 * Turns a table command into ordinary operations. Indexes refer to {@link #getGrid}, the table as
 * it was when the planner was created; an invalid one throws {@link InvalidOperationException}.
 *
 * <p>A command that could shift an entry's implicit column first pins the entries of the rows
 * concerned. Peers pin an entry to the same value, so concurrent pinning is no conflict.
 */
public final class TablePlanner {
  /** The random digits of a position, which make a tie between two peers improbable. */
  private static final int POSITION_DIGIT_COUNT = 12;

  private final TableSource source;
  private final Grid grid;
  private final List<Grid.Column> hiddenColumns;
  private final Map<String, Integer> endIndexes;
  private final RandomGenerator random;
  private final TablePins tablePins;

  /** Reads the plain table or CALS {@code tgroup} with the id {@code table}. */
  public TablePlanner(DocumentView document, Id table, RandomGenerator random) {
    this(new TableSource(document, table), random);
  }

  TablePlanner(TableSource source, RandomGenerator random) {
    this.source = source;
    GridBuilder builder = new GridBuilder(source);
    grid = builder.build();
    hiddenColumns = builder.hiddenColumns;
    endIndexes = builder.endIndexes;
    this.random = random;
    tablePins = new TablePins(source);
  }

  public Grid getGrid() {
    return grid;
  }

  /** Inserts a column at {@code columnIndex}. Its cells are missing until they are filled. */
  public TablePlan planInsertColumn(int columnIndex) {
    checkRange("columnIndex", columnIndex, 0, grid.columns().size());
    BigDecimal position = insertPosition(listPositions(grid.columns()), columnIndex);
    String id = TableAttributes.createColumnId(position);
    Set<Operation> pins = new LinkedHashSet<>();
    Operation spans =
        setColumnSpans(
            id,
            cell ->
                cell.columnIndex() < columnIndex
                    && columnIndex < cell.columnIndex() + cell.columnSpan(),
            pins);
    pins.add(spans); // An undo keeps the column if someone has written in it.
    return new TablePlan(List.copyOf(pins), List.of(setPosition(id, position)));
  }

  /**
   * Lists the merged cells that cover {@code column}, and adds their pins to {@code pins}. A
   * deleted cell stays listed, as it may be restored.
   */
  private Operation setColumnSpans(
      String column, Predicate<Grid.Cell> coversColumn, Set<Operation> pins) {
    Set<String> spanIds =
        new HashSet<>(SpanIds.parseIds(grid.table().attributes().get(SpanIds.SPANS + column)));
    spanIds.remove("");
    source.rows.stream()
        .flatMap(row -> row.entries().stream())
        .forEach(entry -> SpanIds.listSpanIds(entry.node()).forEach(spanIds::remove));
    for (int rowIndex = grid.rows().size() - 1; rowIndex >= 0; rowIndex--) {
      for (Grid.Cell cell : grid.rows().get(rowIndex).cells()) {
        if (cell.columnSpan() > 1 && coversColumn.test(cell)) {
          pins.addAll(tablePins.pinColumns(rowIndex));
          pins.addAll(SpanWitnesses.listChangedSpanPins(cell.entries().getFirst()));
          spanIds.addAll(SpanIds.listSpanIds(cell.entries().getFirst()));
        }
      }
    }
    return new Operation.SetAttribute(
        grid.table().id(), SpanIds.SPANS + column, SpanIds.formatIds(spanIds));
  }

  /**
   * Moves {@code count} columns so that they start at {@code newIndex}, or beyond it if that is
   * inside a merged cell. Every merged cell keeps its columns.
   */
  public TablePlan planMoveColumns(int columnIndex, int count, int newIndex) {
    checkRange("columnIndex", columnIndex, 0, grid.columns().size() - 1);
    checkRange("count", count, 1, grid.columns().size() - columnIndex);
    checkRange("newIndex", newIndex, 0, grid.columns().size() - count);
    ColumnMove move = ColumnMove.findMove(grid, columnIndex, count, newIndex);
    List<Operation> operations = new ArrayList<>();
    List<BigDecimal> positions = listPositions(grid.columns());
    positions.subList(columnIndex, columnIndex + count).clear();
    for (int index = move.index(); index < move.index() + count; index++) {
      operations.add(setPosition(move.order().get(index).id(), insertPosition(positions, index)));
    }
    List<Grid.Column> moved = grid.columns().subList(columnIndex, columnIndex + count);
    Set<Operation> pins = new LinkedHashSet<>();
    for (int rowIndex = grid.rows().size() - 1; rowIndex >= 0; rowIndex--) {
      for (Grid.Cell cell : grid.rows().get(rowIndex).cells()) {
        List<Grid.Column> columns = ColumnMove.listColumns(grid, cell);
        if (cell.entries().isEmpty() || Collections.disjoint(columns, moved)) {
          continue;
        }
        SourceEntry entry = findEntry(rowIndex, cell.entries().getFirst());
        Set<String> ids = entry.listColumns();
        ids.addAll(listIds(columns));
        if (entry.hasColumnSpan() && !ids.equals(entry.getNamedColumns())) {
          pins.addAll(tablePins.pinColumns(rowIndex));
          operations.addAll(entry.setColumns(ids));
        }
      }
    }
    for (Grid.Column column : moved) {
      operations.add(
          setColumnSpans(
              column.id(), cell -> ColumnMove.listColumns(grid, cell).contains(column), pins));
    }
    return new TablePlan(List.copyOf(pins), operations);
  }

  /**
   * Deletes a column with its entries. A cell that spans other columns too becomes narrower. The
   * column is marked first, so after any prefix of the changes it is shown as retained.
   */
  public TablePlan planDeleteColumn(int columnIndex) {
    Grid.Column column = getColumn(columnIndex);
    List<Operation> operations = new ArrayList<>();
    // It replaces no earlier deletion of a retained column, so its undo revives none.
    operations.add(
        new Operation.SetAttribute(
            grid.table().id(), TableAttributes.DELETED + column.id(), "true", ""));
    Set<Id> changedEntries = new HashSet<>();
    for (int rowIndex = 0; rowIndex < grid.rows().size(); rowIndex++) {
      Grid.Row row = grid.rows().get(rowIndex);
      for (Grid.Cell cell : row.cells()) {
        for (NodeView entry :
            cell.columnIndex() == columnIndex ? cell.entries() : List.<NodeView>of()) {
          changedEntries.add(entry.id());
          if (cell.columnSpan() > 1) {
            operations.add(
                copyEntry(
                    findEntry(rowIndex, entry),
                    row.node().id(),
                    columnIndex + 1,
                    cell.columnSpan() - 1));
          }
          operations.add(new Operation.Delete(entry.id()));
        }
      }
    }
    List<Operation> pins = pinOriginalColumns();
    pins.addAll(tablePins.pinNeighbors(changedEntries));
    grid.rows().stream()
        .flatMap(row -> row.cells().stream())
        .filter(
            cell ->
                cell.columnIndex() < columnIndex
                    && columnIndex < cell.columnIndex() + cell.columnSpan())
        .flatMap(cell -> cell.entries().stream())
        .forEach(entry -> pins.addAll(SpanWitnesses.listChangedSpanPins(entry)));
    return new TablePlan(pins, operations);
  }

  /**
   * Inserts a row of empty entries at {@code rowIndex}, in the group of the row that is there now,
   * or else of the last row. A span across that index grows.
   */
  public TablePlan planInsertRow(int rowIndex) {
    List<Grid.Row> rows = grid.rows();
    checkRange("rowIndex", rowIndex, 0, rows.size());
    List<Operation> pins =
        new ArrayList<>(tablePins.isSpanned(rowIndex) ? tablePins.pinColumns(rowIndex) : List.of());
    Map<String, String> attributes = new TreeMap<>();
    boolean[] isCovered = new boolean[grid.columns().size()];
    for (int index = 0; index < rowIndex; index++) {
      for (Grid.Cell cell : rows.get(index).cells()) {
        if (index + cell.rowSpan() > rowIndex) {
          SpanIds.listSpanIds(cell.entries().getFirst())
              .forEach(id -> attributes.put(SpanRows.INSERTED_IN + id, "true"));
          pins.addAll(SpanWitnesses.listChangedSpanPins(cell.entries().getFirst()));
          Arrays.fill(isCovered, cell.columnIndex(), cell.columnIndex() + cell.columnSpan(), true);
        }
      }
    }
    if (attributes.isEmpty()
        && (!hiddenColumns.isEmpty() // A deleted column may have a span without pins.
            || source
                .rows
                .subList(Math.max(0, rowIndex - 1), Math.min(rows.size(), rowIndex + 1))
                .stream()
                .anyMatch(SpanRows::hasPins))) {
      attributes.put(SpanRows.INSERTED_IN_NONE, "true");
    }
    List<NodeContent> entries = new ArrayList<>();
    for (int index = 0; index < isCovered.length; index++) {
      if (!isCovered[index] && !getColumn(index).isRetained()) {
        entries.add(createEntry(index, ""));
      }
    }
    Id group =
        rows.isEmpty()
            ? source.getDefaultGroup()
            : rows.get(Math.min(rowIndex, rows.size() - 1)).group().id();
    Position position =
        rowIndex == rows.size()
            ? Position.LAST
            : source.getPositionBefore(rows.get(rowIndex).node());
    return new TablePlan(
        pins,
        List.of(
            new Operation.Insert(
                group, position, new NodeContent("row", "", "", attributes, List.of(), entries))));
  }

  /**
   * Deletes a row. A span across it shrinks, and a cell that spans from it is copied to the next
   * row.
   */
  public TablePlan planDeleteRow(int rowIndex) {
    List<Grid.Row> rows = grid.rows();
    checkRange("rowIndex", rowIndex, 0, rows.size() - 1);
    List<Operation> operations = new ArrayList<>();
    for (Grid.Cell cell : rows.get(rowIndex).cells()) {
      if (cell.rowSpan() > 1) {
        for (NodeView entry : cell.entries()) {
          operations.add(
              copyEntry(
                  findEntry(rowIndex, entry),
                  rows.get(rowIndex + 1).node().id(),
                  cell.columnIndex(),
                  cell.columnSpan()));
        }
      }
    }
    operations.add(new Operation.Delete(rows.get(rowIndex).node().id()));
    boolean isInSpan = tablePins.isSpanned(rowIndex) || tablePins.isSpanned(rowIndex + 1);
    List<Operation> pins = pinOriginalColumns();
    pins.addAll(isInSpan ? tablePins.pinSpans(rowIndex) : List.of());
    Id row = rows.get(rowIndex).node().id();
    for (int index = 0; index < rowIndex; index++) {
      for (Grid.Cell cell : rows.get(index).cells()) {
        if (index + cell.rowSpan() > rowIndex) {
          cell.entries().forEach(entry -> pins.addAll(SpanWitnesses.listChangedSpanPins(entry)));
          pins.addAll(FormatTwoResize.listPins(cell.entries().getFirst(), row));
        }
      }
    }
    return new TablePlan(pins, operations);
  }

  /**
   * Repeats the cell of {@code entryId} in each of {@code targetRows}, unless {@code isIntact}
   * accepts the rows that it covers. The entry stays if its rows are pinned; otherwise a copy
   * replaces it.
   */
  List<Operation> planDivideCell(
      Id entryId, Id firstRow, Predicate<Set<Id>> isIntact, Supplier<List<Id>> targetRows) {
    int rowIndex = tablePins.findRow(firstRow);
    List<Operation> operations = new ArrayList<>();
    for (Grid.Cell cell : rowIndex < 0 ? List.<Grid.Cell>of() : grid.rows().get(rowIndex).cells()) {
      if (cell.entries().stream().noneMatch(entry -> entry.id().equals(entryId))
          || isIntact.test(
              grid.rows().subList(rowIndex, rowIndex + cell.rowSpan()).stream()
                  .map(row -> row.node().id())
                  .collect(Collectors.toSet()))) {
        continue;
      }
      for (NodeView entry : cell.entries()) {
        for (Id row : targetRows.get()) {
          Operation.Insert copy =
              copyEntry(findEntry(rowIndex, entry), row, cell.columnIndex(), cell.columnSpan());
          if (!row.equals(firstRow)) {
            operations.add(
                new Operation.Insert(
                    row, copy.position(), EntryCopies.removeXmlIds(copy.content())));
          } else if (!SpanRows.hasPinnedRows(entry)) {
            operations.addAll(List.of(new Operation.Delete(entry.id()), copy));
          }
        }
      }
    }
    return operations;
  }

  /**
   * Pins the columns that only entries imply. Any command that removes entries needs them all, as a
   * concurrent one may remove the other entries of a column.
   */
  private List<Operation> pinOriginalColumns() {
    int declaredCount = TableAttributes.parseNumber(grid.table().attributes().get("cols"));
    List<Operation> pins = new ArrayList<>();
    for (Grid.Column column : grid.columns()) {
      String name = TableAttributes.ORIGINAL + column.id();
      if (column.colspec() == null
          && TableSource.getNumber(column.id()) > declaredCount
          && !grid.table().attributes().containsKey(name)) {
        pins.add(new Operation.SetAttribute(grid.table().id(), name, "true"));
      }
    }
    return pins;
  }

  /** Returns the attributes that put a new entry in {@code column}. */
  public static Map<String, String> getEntryAttributes(Grid.Column column) {
    return Map.of(TableAttributes.COLUMN, column.id());
  }

  /** Creates the entry of a missing cell. It goes last in its row, so that it shifts no other. */
  public TablePlan planFillCell(int rowIndex, int columnIndex, String text) {
    if (!getCell(rowIndex, columnIndex).entries().isEmpty()) {
      throw createBadRequest(describeCell(rowIndex, columnIndex) + " has an entry already");
    }
    return TablePlan.createUnpinned(
        new Operation.Insert(
            grid.rows().get(rowIndex).node().id(), Position.LAST, createEntry(columnIndex, text)));
  }

  /** Sets the size of a cell. The cells that it comes to cover must be empty, and are deleted. */
  public TablePlan planSetSpans(int rowIndex, int columnIndex, int rowSpan, int columnSpan) {
    Grid.Cell anchor = getCell(rowIndex, columnIndex);
    if (anchor.entries().isEmpty()) {
      throw createBadRequest(describeCell(rowIndex, columnIndex) + " has no entry; fill it first");
    }
    int groupEnd = rowIndex;
    while (groupEnd < grid.rows().size()
        && grid.rows().get(groupEnd).group().equals(grid.rows().get(rowIndex).group())) {
      groupEnd++;
    }
    checkRange("rowSpan", rowSpan, 1, groupEnd - rowIndex);
    checkRange("columnSpan", columnSpan, 1, grid.columns().size() - columnIndex);
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < rowIndex + rowSpan; index++) {
      for (Grid.Cell cell : grid.rows().get(index).cells()) {
        boolean overlaps =
            index + cell.rowSpan() > rowIndex
                && cell.columnIndex() < columnIndex + columnSpan
                && cell.columnIndex() + cell.columnSpan() > columnIndex;
        if (overlaps && !cell.equals(anchor)) {
          deleteEmptyCell(index, cell, operations);
        }
      }
    }
    checkNoCellExtends(rowIndex, columnIndex + 1, columnIndex + columnSpan);
    NodeView entry = anchor.entries().getFirst();
    SpanRows spanRows = new SpanRows(source.rows, entry, rowIndex);
    operations.addAll(
        findEntry(rowIndex, entry)
            .setColumns(listIds(grid.columns().subList(columnIndex, columnIndex + columnSpan))));
    operations.addAll(spanRows.setRowSpan(rowSpan));
    if (rowIndex + rowSpan < groupEnd
        && grid.rows().get(rowIndex + rowSpan).cells().stream()
            .noneMatch(cell -> cell.columnIndex() == columnIndex && !cell.entries().isEmpty())) {
      operations.addAll(spanRows.endSpanAtCopy(rowSpan));
    }
    if (EntryCopies.isCopy(entry)) {
      operations.add(new Operation.SetAttribute(entry.id(), EntryCopies.RESIZED, "true"));
    }
    Set<String> formerColumns = findEntry(rowIndex, entry).listColumns();
    for (int index = 0; index < grid.columns().size(); index++) {
      String column = getColumn(index).id();
      if (index < columnIndex || index >= columnIndex + columnSpan) {
        if (formerColumns.contains(column)
            || SpanIds.isNamedByColumn(entry, grid.table(), column)) {
          operations.add(new Operation.SetAttribute(entry.id(), SpanIds.EXCLUDED + column, "true"));
        }
      } else if (EntryCopies.isCopy(entry) && !formerColumns.contains(column)) {
        operations.add(
            new Operation.SetAttribute(
                grid.rows().get(rowIndex).node().id(),
                SpanIds.formatWidenedName(entry, column),
                "true"));
      }
    }
    Set<Operation> pins =
        new LinkedHashSet<>(tablePins.pinRows(rowIndex, rowIndex + rowSpan, Set.of()));
    if (!SpanIds.hasSpanId(entry)) {
      pins.add(TablePins.pinSpanId(entry));
    }
    pins.addAll(spanRows.listPins());
    pins.addAll(SpanWitnesses.listChangedSpanPins(entry));
    pins.addAll(pinOriginalColumns());
    return new TablePlan(List.copyOf(pins), operations);
  }

  /**
   * Refuses to delete the entries of row {@code rowIndex} from column {@code from} to before {@code
   * to} if only they end a cell above, which would then take their slots.
   */
  private void checkNoCellExtends(int rowIndex, int from, int to) {
    Grid.Row row = grid.rows().get(rowIndex);
    for (int index = 0; index < rowIndex; index++) {
      for (Grid.Cell above : grid.rows().get(index).cells()) {
        int end = above.columnIndex() + above.columnSpan();
        if (index + above.rowSpan() == rowIndex
            && !above.entries().isEmpty()
            && grid.rows().get(index).group().equals(row.group())
            && findEntry(index, above.entries().getFirst()).moreRows() >= above.rowSpan()
            && from <= above.columnIndex()
            && above.columnIndex() < to
            && row.cells().stream()
                .filter(cell -> to <= cell.columnIndex() && cell.columnIndex() < end)
                .allMatch(cell -> cell.entries().isEmpty())) {
          throw createBadRequest(
              describeCell(index, above.columnIndex())
                  + " was merged over this row too; set its span first");
        }
      }
    }
  }

  private SourceEntry findEntry(int rowIndex, NodeView node) {
    return source.rows.get(rowIndex).entries().stream()
        .filter(entry -> entry.node().id().equals(node.id()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Repeats a merged entry in the slots that remain of it. Moving it would take along a value that
   * someone concurrently types for the deleted row or column; that is a conflict instead.
   */
  private Operation.Insert copyEntry(SourceEntry entry, Id row, int columnIndex, int columnSpan) {
    List<String> columns = listIds(grid.columns().subList(columnIndex, columnIndex + columnSpan));
    int lastIndex = endIndexes.getOrDefault(entry.lastColumn(), columnIndex);
    String lastColumn = columns.get(Math.clamp(lastIndex - columnIndex, 0, columnSpan - 1));
    Map<String, String> attributes = new TreeMap<>(entry.node().attributes());
    attributes.keySet().removeIf(name -> name.startsWith(SpanIds.COLUMNS));
    attributes.put(TableAttributes.COLUMN, columns.getFirst());
    attributes.put(TableAttributes.LAST_COLUMN, lastColumn);
    // A deleted column may be restored.
    Set<String> namedColumns = entry.listColumns();
    namedColumns.retainAll(listIds(hiddenColumns));
    namedColumns.addAll(columns);
    attributes.put(SpanIds.COLUMNS + lastColumn, SpanIds.formatIds(namedColumns));
    attributes.put(SpanRows.getPinName(entry.node()), "true");
    return new Operation.Insert(
        row, Position.LAST, source.copies.createCopy(entry.node(), attributes));
  }

  private void deleteEmptyCell(int rowIndex, Grid.Cell cell, List<Operation> operations) {
    for (SourceEntry entry : source.rows.get(rowIndex).entries()) {
      if (cell.entries().contains(entry.node())) {
        if (!entry.isEmpty() || cell.rowSpan() > 1 || cell.columnSpan() > 1) {
          throw createBadRequest(
              "the span would cover "
                  + describeCell(rowIndex, cell.columnIndex())
                  + ", which has content or a span");
        }
        operations.add(new Operation.Delete(entry.node().id()));
      }
    }
  }

  private static List<BigDecimal> listPositions(List<Grid.Column> columns) {
    return new ArrayList<>(columns.stream().map(Grid.Column::position).toList());
  }

  /**
   * Returns a random point in the middle half of the gap at {@code index}, and adds that point to
   * {@code positions}. The gap starts after the deleted columns there, at which a span may end.
   */
  private BigDecimal insertPosition(List<BigDecimal> positions, int index) {
    BigDecimal upper = index < positions.size() ? positions.get(index) : null;
    BigDecimal lower =
        index > 0
            ? positions.get(index - 1)
            : upper == null ? BigDecimal.ZERO : upper.subtract(BigDecimal.ONE);
    for (Grid.Column hidden : hiddenColumns) {
      if (upper == null || hidden.position().compareTo(upper) < 0) {
        lower = lower.max(hidden.position());
      }
    }
    BigDecimal gap = upper == null ? BigDecimal.ONE : upper.subtract(lower);
    BigDecimal step = gap.multiply(BigDecimal.valueOf(random.nextDouble(0.25, 0.75)));
    int scale = Math.max(0, gap.scale() - gap.precision()) + POSITION_DIGIT_COUNT;
    positions.add(index, lower.add(step).setScale(scale, RoundingMode.HALF_EVEN));
    return positions.get(index);
  }

  private Operation setPosition(String column, BigDecimal position) {
    return new Operation.SetAttribute(
        grid.table().id(), TableAttributes.POSITION + column, position.toPlainString());
  }

  private static List<String> listIds(List<Grid.Column> columns) {
    return columns.stream().map(Grid.Column::id).toList();
  }

  private NodeContent createEntry(int columnIndex, String text) {
    return new NodeContent(
        "entry", "", text, getEntryAttributes(getColumn(columnIndex)), List.of(), List.of());
  }

  private Grid.Column getColumn(int columnIndex) {
    checkRange("columnIndex", columnIndex, 0, grid.columns().size() - 1);
    return grid.columns().get(columnIndex);
  }

  private Grid.Cell getCell(int rowIndex, int columnIndex) {
    checkRange("rowIndex", rowIndex, 0, grid.rows().size() - 1);
    checkRange("columnIndex", columnIndex, 0, grid.columns().size() - 1);
    return grid.rows().get(rowIndex).cells().stream()
        .filter(cell -> cell.columnIndex() == columnIndex)
        .findAny()
        .orElseThrow(
            () -> createBadRequest(describeCell(rowIndex, columnIndex) + " is covered by a span"));
  }

  private static String describeCell(int rowIndex, int columnIndex) {
    return "the cell at rowIndex=" + rowIndex + ", columnIndex=" + columnIndex;
  }

  private static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          name + "=" + value + ", expected " + minimum + " to " + maximum);
    }
  }

  private static InvalidOperationException createBadRequest(String message) {
    return new InvalidOperationException(InvalidOperationException.Code.BAD_REQUEST, message);
  }
}
