package keel.peer.api.edit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.conflict.TableConflicts;
import keel.core.table.Grid;
import keel.core.table.command.ChangedCells;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import keel.core.table.command.TableSlicer;
import keel.formats.json.JsonReader;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.SharedRows;
import keel.formats.presentation.TargetIndex;
import keel.peer.api.context.RequestBody;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /tables/{id}/edits}. Rows and columns are named by id, so a command means
 * the same after others' edits.
 */
final class TableCommand {
  private static final List<String> NAMES =
      List.of("insertRow", "deleteRow", "insertColumn", "deleteColumn", "moveColumn", "setSpans");

  /** A table to which the command applies, with the row and column that it names there. */
  record Target(Id table, String row, String column) {}

  /** A view that has some rows of the table of {@code target}. */
  record Slice(Target target, DocumentView view) {}

  /** Bounds the tables that one request reads. */
  private static final int MAX_OTHER_TABLE_COUNT = 1000;

  private final List<Target> targets = new ArrayList<>();
  private String author = "";
  private String name = "";
  private int offset;
  private int rowSpan = 1;
  private int columnSpan = 1;
  private Operation.@Nullable Base base;

  /** The last row and column of a span, as its author saw them. */
  private @Nullable String endRow;

  private @Nullable String endColumn;

  TableCommand(Id table, JsonReader reader) throws IOException {
    String row = "";
    String column = "";
    reader.nextDocument();
    reader.expectObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "author" -> author = RequestBody.readAuthor(reader);
        case "command" -> name = reader.readString();
        case "row" -> row = reader.readString();
        case "column" -> column = reader.readString();
        case "offset" -> offset = reader.readClampedInt();
        case "rowSpan" -> rowSpan = reader.readClampedInt();
        case "columnSpan" -> columnSpan = reader.readClampedInt();
        case "base" -> base = BaseJson.readBase(reader);
        case "end" -> readEnd(reader);
        case "otherTables" -> readOtherTables(reader);
        default ->
            throw reader.createUnknownFieldError(
                "author, command, row, column, offset, rowSpan, columnSpan, base, end, otherTables");
      }
    }
    reader.expectEnd();
    if (!NAMES.contains(name)) {
      throw reader.createError(
          "has command %s, expected one of: %s"
              .formatted(JsonReader.quoteValue(name), String.join(", ", NAMES)));
    }
    targets.addFirst(new Target(table, row, column));
    if (targets.stream().map(Target::table).distinct().count() < targets.size()) {
      throw reader.createError("names a table twice in its path and otherTables");
    }
  }

  private void readOtherTables(JsonReader reader) throws IOException {
    reader.expectArray();
    while (reader.nextElement()) {
      if (targets.size() == MAX_OTHER_TABLE_COUNT) {
        throw reader.createError("has more than " + MAX_OTHER_TABLE_COUNT + " tables");
      }
      Id table = null;
      String row = "";
      String column = "";
      reader.expectObject();
      for (String field = reader.nextField(); field != null; field = reader.nextField()) {
        switch (field) {
          case "table" -> table = Id.parse(reader.readString());
          case "row" -> row = reader.readString();
          case "column" -> column = reader.readString();
          default -> throw reader.createUnknownFieldError("table, row, column");
        }
      }
      if (table == null) {
        throw reader.createError("needs a node id in the field table");
      }
      targets.add(new Target(table, row, column));
    }
  }

  private void readEnd(JsonReader reader) throws IOException {
    reader.expectObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "row" -> endRow = reader.readString();
        case "column" -> endColumn = reader.readString();
        default -> throw reader.createUnknownFieldError("row, column");
      }
    }
  }

  /** Returns the state that the author of a deletion saw, or null. */
  Operation.@Nullable Base getBase() {
    return base != null && base.version() != null && name.startsWith("delete") ? base : null;
  }

  /**
   * Refuses a column command that would put the values of a reused row under other headings.
   * Returns the changes that list such a row as a conflict if it is deleted now, and restored
   * later.
   */
  List<Operation> checkSharedRows(DocumentView snapshot) {
    if (!name.endsWith("Column")) {
      return List.of();
    }
    // The shared index of targets can be outdated.
    Map<Id, TargetIndex> indexes = new HashMap<>(1);
    Presenter presenter =
        new Presenter(
            new ManualTree(snapshot),
            () -> indexes.computeIfAbsent(snapshot.getRootId(), _ -> TargetIndex.build(snapshot)));
    List<Operation> changes = new ArrayList<>();
    for (Target target : targets) {
      NodeView other = SharedRows.findOtherTable(presenter, target.table);
      if (other != null) {
        throw new InvalidOperationException(
            InvalidOperationException.Code.SHARED_ROWS,
            "this table shares reused rows with one in %s, so their columns must stay the same"
                .formatted(
                    JsonReader.quoteValue(
                        presenter.formatTitle(presenter.tree.findSection(other)))));
      }
      SharedRows.listDeletedReferences(presenter, target.table)
          .forEach(reference -> changes.add(TableConflicts.markChangedColumns(reference)));
    }
    return changes;
  }

  String getAuthor() {
    return author;
  }

  /** Returns the slices of the tables that the command changes, each read on demand. */
  Iterator<Slice> iterateSlices(DocumentView snapshot) {
    return new Iterator<>() {
      private int targetIndex = -1;
      private Iterator<DocumentView> views = Collections.emptyIterator();

      @Override
      public boolean hasNext() { // Every table has a slice.
        return views.hasNext() || targetIndex + 1 < targets.size();
      }

      @Override
      public Slice next() {
        if (!views.hasNext()) {
          views = iterateViews(snapshot, targets.get(++targetIndex));
        }
        return new Slice(targets.get(targetIndex), views.next());
      }
    };
  }

  private Iterator<DocumentView> iterateViews(DocumentView snapshot, Target target) {
    TableSlicer slicer = new TableSlicer(snapshot, target.table);
    Id row = Id.parse(target.row);
    return switch (name) {
      case "deleteColumn" -> slicer.iterateSlices();
      case "insertColumn", "moveColumn" -> List.of(slicer.selectColumnSpans(row)).iterator();
      default ->
          List.of(slicer.sliceAround(row, Math.max(Math.abs((long) offset), rowSpan))).iterator();
    };
  }

  /** Returns null if {@code slice} does not show the column that is to be deleted. */
  @Nullable TablePlan planSlice(DocumentView snapshot, Slice slice) {
    Target target = slice.target;
    TablePlanner planner = new TablePlanner(slice.view, target.table, new SplittableRandom());
    Grid grid = planner.getGrid();
    int columnIndex = grid.columns().stream().map(Grid.Column::id).toList().indexOf(target.column);
    if (columnIndex < 0 && !name.endsWith("Row")) {
      if (name.equals("deleteColumn")) {
        return null;
      }
      throw createNotFound(target.table, "column", target.column);
    }
    return switch (name) {
      case "insertRow" -> planner.planInsertRow(findRow(grid, target) + offset);
      case "deleteRow" -> planner.planDeleteRow(findRow(grid, target));
      case "insertColumn" -> planner.planInsertColumn(columnIndex + offset);
      case "deleteColumn" -> planner.planDeleteColumn(columnIndex);
      case "moveColumn" -> planner.planMoveColumns(columnIndex, columnSpan, columnIndex + offset);
      default -> {
        checkEnd(grid, target, columnIndex);
        checkCellIsSeen(snapshot, grid, findRow(grid, target), columnIndex);
        yield planner.planSetSpans(findRow(grid, target), columnIndex, rowSpan, columnSpan);
      }
    };
  }

  private void checkEnd(Grid grid, Target target, int columnIndex) {
    List<String> rows = grid.rows().stream().map(each -> each.node().id().toString()).toList();
    List<String> columns = grid.columns().stream().map(Grid.Column::id).toList();
    if ((endRow != null && rows.indexOf(endRow) - findRow(grid, target) + 1 != rowSpan)
        || (endColumn != null && columns.indexOf(endColumn) - columnIndex + 1 != columnSpan)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "rowSpan=%d and columnSpan=%d no longer reach exactly to end"
              .formatted(rowSpan, columnSpan));
    }
  }

  /** A resize would spread a value, or undo a merge, that its author has not seen. */
  private void checkCellIsSeen(DocumentView snapshot, Grid grid, int rowIndex, int columnIndex) {
    if (base != null
        && base.version() != null
        && new ChangedCells(snapshot, base).hasChangedCell(grid, rowIndex, columnIndex)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "the content or the span of the cell has changed after base.version");
    }
  }

  /** Refuses the command unless each of its tables is among {@code plannedTargets}. */
  void checkAllPlanned(Set<Target> plannedTargets) {
    for (Target target : targets) {
      if (!plannedTargets.contains(target)) {
        throw createNotFound(target.table, "column", target.column);
      }
    }
  }

  private static int findRow(Grid grid, Target target) {
    Id id = Id.parse(target.row);
    for (int index = 0; index < grid.rows().size(); index++) {
      if (grid.rows().get(index).node().id().equals(id)) {
        return index;
      }
    }
    throw createNotFound(target.table, "row", target.row);
  }

  private static InvalidOperationException createNotFound(Id table, String field, String value) {
    return new InvalidOperationException(
        InvalidOperationException.Code.UNKNOWN_NODE,
        "table " + table + " has no " + field + " " + JsonReader.quoteValue(value));
  }
}
