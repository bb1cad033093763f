package keel.peer.api.edit;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.Grid;
import keel.core.table.TablePlan;
import keel.core.table.TablePlanner;
import keel.core.table.TableSlicer;
import keel.formats.JsonReader;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.SharedRows;
import keel.formats.presentation.TargetIndex;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /tables/{id}/edits}. Rows and columns are named by id, so a command means
 * the same after others' edits.
 */
final class TableCommand {
  private static final List<String> NAMES =
      List.of("insertRow", "deleteRow", "insertColumn", "deleteColumn", "moveColumn", "setSpans");

  private final Id table;
  private String author = "";
  private String name = "";
  private String row = "";
  private String column = "";
  private int offset;
  private int rowSpan = 1;
  private int columnSpan = 1;
  private Operation.@Nullable Base base;

  /** The last row and column of a span, as its author saw them. */
  private @Nullable String endRow;

  private @Nullable String endColumn;

  TableCommand(Id table, JsonReader reader) throws IOException {
    this.table = table;
    reader.nextDocument();
    reader.expectObject();
    for (String field = reader.nextField(); field != null; field = reader.nextField()) {
      switch (field) {
        case "author" -> author = EditRequest.readAuthor(reader);
        case "command" -> name = reader.readString();
        case "row" -> row = reader.readString();
        case "column" -> column = reader.readString();
        case "offset" -> offset = reader.readClampedInt();
        case "rowSpan" -> rowSpan = reader.readClampedInt();
        case "columnSpan" -> columnSpan = reader.readClampedInt();
        case "base" -> base = BaseJson.readBase(reader);
        case "end" -> readEnd(reader);
        default ->
            throw reader.createUnknownFieldError(
                "author, command, row, column, offset, rowSpan, columnSpan, base, end");
      }
    }
    reader.expectEnd();
    if (!NAMES.contains(name)) {
      throw reader.createError(
          "has command %s, expected one of: %s"
              .formatted(JsonReader.quoteValue(name), String.join(", ", NAMES)));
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

  /** Refuses a column command that would put the values of a reused row under other headings. */
  void checkSharedRows(DocumentView snapshot) {
    // The shared index of targets can be outdated.
    Map<Id, TargetIndex> indexes = new HashMap<>(1);
    Presenter presenter =
        new Presenter(
            new ManualTree(snapshot),
            () -> indexes.computeIfAbsent(table, _ -> TargetIndex.build(snapshot)));
    NodeView other = name.endsWith("Column") ? SharedRows.findOtherTable(presenter, table) : null;
    if (other != null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "this table shares reused rows with one in %s, so their columns must stay the same"
              .formatted(
                  JsonReader.quoteValue(presenter.formatTitle(presenter.tree.findSection(other)))));
    }
  }

  String getAuthor() {
    return author;
  }

  /** Returns the slices of the table that the command changes. */
  Iterator<DocumentView> iterateSlices(DocumentView snapshot) {
    TableSlicer slicer = new TableSlicer(snapshot, table);
    return switch (name) {
      case "deleteColumn" -> slicer.iterateSlices();
      case "insertColumn", "moveColumn" ->
          List.of(slicer.selectColumnSpans(Id.parse(row))).iterator();
      default ->
          List.of(slicer.sliceAround(Id.parse(row), Math.max(Math.abs((long) offset), rowSpan)))
              .iterator();
    };
  }

  /** Returns null if {@code slice} does not show the column that is to be deleted. */
  @Nullable TablePlan planSlice(DocumentView slice) {
    TablePlanner planner = new TablePlanner(slice, table, new SplittableRandom());
    Grid grid = planner.getGrid();
    int columnIndex = grid.columns().stream().map(Grid.Column::id).toList().indexOf(column);
    if (columnIndex < 0 && !name.endsWith("Row")) {
      if (name.equals("deleteColumn")) {
        return null;
      }
      throw createMissingColumnError();
    }
    return switch (name) {
      case "insertRow" -> planner.planInsertRow(findRow(grid) + offset);
      case "deleteRow" -> planner.planDeleteRow(findRow(grid));
      case "insertColumn" -> planner.planInsertColumn(columnIndex + offset);
      case "deleteColumn" -> planner.planDeleteColumn(columnIndex);
      case "moveColumn" -> planner.planMoveColumns(columnIndex, columnSpan, columnIndex + offset);
      default -> {
        checkEnd(grid, columnIndex);
        yield planner.planSetSpans(findRow(grid), columnIndex, rowSpan, columnSpan);
      }
    };
  }

  private void checkEnd(Grid grid, int columnIndex) {
    List<String> rows = grid.rows().stream().map(each -> each.node().id().toString()).toList();
    List<String> columns = grid.columns().stream().map(Grid.Column::id).toList();
    if ((endRow != null && rows.indexOf(endRow) - findRow(grid) + 1 != rowSpan)
        || (endColumn != null && columns.indexOf(endColumn) - columnIndex + 1 != columnSpan)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_RANGE,
          "rowSpan=%d and columnSpan=%d no longer reach exactly to end"
              .formatted(rowSpan, columnSpan));
    }
  }

  InvalidOperationException createMissingColumnError() {
    return createNotFound("column", column);
  }

  private int findRow(Grid grid) {
    Id id = Id.parse(row);
    for (int index = 0; index < grid.rows().size(); index++) {
      if (grid.rows().get(index).node().id().equals(id)) {
        return index;
      }
    }
    throw createNotFound("row", row);
  }

  private InvalidOperationException createNotFound(String field, String value) {
    return new InvalidOperationException(
        InvalidOperationException.Code.UNKNOWN_NODE,
        "table " + table + " has no " + field + " " + JsonReader.quoteValue(value));
  }
}
