package keel.formats.jsonl;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.formats.presentation.Grids;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Role;

/**
 * The fields of JSON Lines for a position that the order of the lines does not tell: {@code index}
 * for a deleted subtree, and {@code column} and {@code emptyColumnCount} for a cell whose column
 * deleted cells decide. Owned by one export.
 */
final class PositionJson {
  /** {@code emptyColumnCount} counts the columns directly before the cell that no entry covers. */
  private record CellPosition(String column, int emptyColumnCount) {}

  private final ManualTree tree;
  private final Set<Id> deletedNodes = new HashSet<>();
  private final Map<Id, Integer> indexes = new HashMap<>();
  private final Set<Id> readTables = new HashSet<>();
  private final Map<Id, CellPosition> columnsByEntry = new HashMap<>();

  PositionJson(DocumentView document) {
    tree = new ManualTree(document);
  }

  /** Must receive each node after its parent. */
  void writePosition(JsonGenerator json, NodeView node) throws IOException {
    if (node.state() == NodeState.DELETED) {
      deletedNodes.add(node.id());
      if (node.parent() != null && !deletedNodes.contains(node.parent())) {
        writeIndex(json, node.id(), node.parent());
      }
    } else if (node.state() == NodeState.RETAINED
        && (Grids.holdsCells(node.type()) || Role.fromType(node.type()) == Role.TABLE)) {
      readColumns(node);
    } else if (columnsByEntry.containsKey(node.id())) {
      CellPosition position = columnsByEntry.get(node.id());
      json.writeStringField("column", position.column);
      if (position.emptyColumnCount > 0 && !node.type().matches("(entry|prop).*")) {
        json.writeNumberField("emptyColumnCount", position.emptyColumnCount);
      }
    }
  }

  private void writeIndex(JsonGenerator json, Id node, Id parent) throws IOException {
    if (!indexes.containsKey(node)) {
      List<Id> siblings = tree.getDocument().getAllChildren(parent);
      for (int index = 0; index < siblings.size(); index++) {
        indexes.put(siblings.get(index), index);
      }
    }
    json.writeNumberField("index", Objects.requireNonNull(indexes.get(node)));
  }

  private void readColumns(NodeView part) {
    NodeView table = Grids.findTable(tree, part);
    if (!readTables.add(table.id())) {
      return;
    }
    Grid grid = Grids.readGrid(tree, table);

    Map<Integer, Integer> firstFreeRows = new HashMap<>();
    for (int rowIndex = 0; rowIndex < grid.rows().size(); rowIndex++) {
      Grid.Row row = grid.rows().get(rowIndex);
      boolean needsPositions =
          row.node().state() == NodeState.RETAINED || table.state() == NodeState.RETAINED;
      int column = 0;
      for (Grid.Cell cell :
          row.cells().stream().filter(other -> !other.entries().isEmpty()).toList()) {
        int emptyColumnCount = 0;
        for (; column < cell.columnIndex(); column++) {
          emptyColumnCount += firstFreeRows.getOrDefault(column, 0) <= rowIndex ? 1 : 0;
        }
        needsPositions |= emptyColumnCount > 0;
        for (; column < cell.columnIndex() + cell.columnSpan(); column++) {
          // The span of a pinned CALS entry displaces no cell, so those beside it need positions
          // too.
          firstFreeRows.put(
              column,
              needsPositions && row.node().type().equals("row") ? 0 : rowIndex + cell.rowSpan());
        }
        if (needsPositions) {
          CellPosition position =
              new CellPosition(grid.columns().get(cell.columnIndex()).id(), emptyColumnCount);
          cell.entries().forEach(entry -> columnsByEntry.put(entry.id(), position));
        }
      }
    }
  }
}
