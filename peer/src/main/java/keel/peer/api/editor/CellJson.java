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
import org.jspecify.annotations.Nullable;

/** Names the row and the column of a table cell. One instance serves one request. */
final class CellJson {
  /** The position of an entry in {@code rows}. */
  private record Slot(List<Grid.Row> rows, int rowIndex, int columnIndex) {}

  private final Presenter presenter;
  private final Map<Id, Map<Id, Slot>> slotsByTable = new HashMap<>();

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
    Slot slot = entry == null ? null : findSlot(entry);
    if (slot != null) {
      json.writeObjectFieldStart("cell");
      json.writeNumberField("rowIndex", slot.rowIndex);
      json.writeNumberField("columnIndex", slot.columnIndex);
      json.writeStringField(
          "rowTitle", slot.columnIndex == 0 ? "" : summarizeSlot(slot.rows, slot.rowIndex, 0));
      json.writeStringField("columnTitle", formatColumnTitle(slot));
      json.writeEndObject();
    }
  }

  /** Returns the heading of the column of {@code entry}, or "" if its table does not show it. */
  String findColumnTitle(NodeView entry) {
    Slot slot = findSlot(entry);
    return slot == null ? "" : formatColumnTitle(slot);
  }

  private @Nullable Slot findSlot(NodeView entry) {
    ManualTree tree = presenter.tree;
    if (entry.parent() == null || !entry.state().isVisible()) {
      return null;
    }
    NodeView table = Grids.findTable(tree, tree.getNode(entry.parent()));
    return slotsByTable
        .computeIfAbsent(table.id(), _ -> indexSlots(Grids.readGrid(tree, table).rows()))
        .get(entry.id());
  }

  private static Map<Id, Slot> indexSlots(List<Grid.Row> rows) {
    Map<Id, Slot> slots = new HashMap<>();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Grid.Cell cell : rows.get(rowIndex).cells()) {
        for (NodeView entry : cell.entries()) {
          slots.putIfAbsent(entry.id(), new Slot(rows, rowIndex, cell.columnIndex()));
        }
      }
    }
    return slots;
  }

  /** A table without heading rows has its titles in the first row. */
  private String formatColumnTitle(Slot slot) {
    long headingCount =
        slot.rows.stream().takeWhile(row -> row.group().type().equals("thead")).count();
    return IntStream.range(0, slot.rowIndex)
        .limit(Math.max(1, headingCount))
        .mapToObj(index -> summarizeSlot(slot.rows, index, slot.columnIndex))
        .filter(title -> !title.isEmpty())
        .distinct()
        .collect(Collectors.joining(" / "));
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
