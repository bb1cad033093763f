package keel.peer.api.edit;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.table.Grid;
import keel.core.table.TablePlan;
import keel.core.table.TablePlanner;
import keel.core.table.TableSlicer;
import keel.formats.JsonReader;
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
        default ->
            throw reader.createUnknownFieldError(
                "author, command, row, column, offset, rowSpan, columnSpan");
      }
    }
    reader.expectEnd();
    if (!NAMES.contains(name)) {
      throw reader.createError(
          "has command %s, expected one of: %s"
              .formatted(JsonReader.quoteValue(name), String.join(", ", NAMES)));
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
      default -> planner.planSetSpans(findRow(grid), columnIndex, rowSpan, columnSpan);
    };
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
