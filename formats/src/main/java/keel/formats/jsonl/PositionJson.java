package keel.formats.jsonl;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private final DocumentView document;

  /** The latest deleted node and its deleted ancestors, the innermost last. */
  private final List<Id> deletedPath = new ArrayList<>();

  /** In ascending order. A memory area has millions, so they are in no hash map. */
  private final List<Id> memoryRoots;

  /** For each of those, its index among all its siblings; -1 until one of them is written. */
  private final int[] rootIndexes;

  private final Set<Id> readTables = new HashSet<>();
  private final Map<Id, CellPosition> columnsByEntry = new HashMap<>();

  PositionJson(DocumentView document, List<Id> memoryRoots) {
    this.document = document;
    this.memoryRoots = memoryRoots;
    rootIndexes = new int[memoryRoots.size()];
    Arrays.fill(rootIndexes, -1);
    tree = new ManualTree(document);
  }

  /** Must receive the nodes in preorder. */
  void writePosition(JsonGenerator json, NodeView node) throws IOException {
    if (node.state() == NodeState.DELETED) {
      while (!deletedPath.isEmpty() && !deletedPath.getLast().equals(node.parent())) {
        deletedPath.removeLast();
      }
      if (node.parent() != null && deletedPath.isEmpty()) {
        json.writeNumberField("index", findIndex(node.id(), node.parent()));
      }
      deletedPath.add(node.id());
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

  private int findIndex(Id node, Id parent) {
    int rank = Collections.binarySearch(memoryRoots, node);
    if (rank >= 0 && rootIndexes[rank] >= 0) {
      return rootIndexes[rank];
    }
    List<Id> siblings = document.getAllChildren(parent);
    for (int index = 0; index < siblings.size(); index++) {
      int siblingRank = Collections.binarySearch(memoryRoots, siblings.get(index));
      if (siblingRank >= 0) {
        rootIndexes[siblingRank] = index;
      }
    }
    return siblings.indexOf(node);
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
