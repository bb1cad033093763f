package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.formats.presentation.Grids;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;

/** Names the row and the column of a table cell. One instance serves one request. */
final class CellJson {
  private final Presenter presenter;
  private final Map<Id, Grid> grids = new HashMap<>();

  CellJson(Presenter presenter) {
    this.presenter = presenter;
  }

  /** Writes the field {@code cell} if {@code node} is, or is in, a cell that its table shows. */
  void writeCell(JsonGenerator json, NodeView node) throws IOException {
    ManualTree tree = presenter.tree;
    NodeView entry =
        tree.listPath(node).reversed().stream()
            .filter(each -> Role.fromType(each.type()) == Role.ENTRY)
            .findFirst()
            .orElse(null);
    if (entry == null || entry.parent() == null) {
      return;
    }
    NodeView table = Grids.findTable(tree, tree.getNode(entry.parent()));
    List<Grid.Row> rows =
        grids.computeIfAbsent(table.id(), _ -> Grids.readGrid(tree, table)).rows();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Grid.Cell cell : rows.get(rowIndex).cells()) {
        if (cell.entries().stream().anyMatch(each -> each.id().equals(entry.id()))) {
          writePosition(json, rows, rowIndex, cell.columnIndex());
          return;
        }
      }
    }
  }

  /** A table without heading rows has its titles in the first row. */
  private void writePosition(JsonGenerator json, List<Grid.Row> rows, int rowIndex, int columnIndex)
      throws IOException {
    long headingCount = rows.stream().takeWhile(row -> row.group().type().equals("thead")).count();
    json.writeObjectFieldStart("cell");
    json.writeNumberField("rowIndex", rowIndex);
    json.writeNumberField("columnIndex", columnIndex);
    json.writeStringField("rowTitle", columnIndex == 0 ? "" : summarizeSlot(rows, rowIndex, 0));
    json.writeStringField(
        "columnTitle",
        IntStream.range(0, rowIndex)
            .limit(Math.max(1, headingCount))
            .mapToObj(index -> summarizeSlot(rows, index, columnIndex))
            .filter(title -> !title.isEmpty())
            .distinct()
            .collect(Collectors.joining(" / ")));
    json.writeEndObject();
  }

  /** A merged cell that covers the slot may start in an earlier row or column. */
  private String summarizeSlot(List<Grid.Row> rows, int rowIndex, int columnIndex) {
    for (int index = rowIndex; index >= 0; index--) {
      for (Grid.Cell cell : rows.get(index).cells()) {
        if (cell.columnIndex() <= columnIndex
            && columnIndex < cell.columnIndex() + cell.columnSpan()
            && rowIndex < index + cell.rowSpan()) {
          return cell.entries().isEmpty()
              ? ""
              : presenter.summarizeNode(cell.entries().getFirst()).text();
        }
      }
    }
    return "";
  }
}
