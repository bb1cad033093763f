package keel.formats;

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
 * for a deleted subtree, and {@code column} for a cell of a retained row. Owned by one export.
 */
final class PositionJson {
  private final ManualTree tree;
  private final Set<Id> deletedNodes = new HashSet<>();
  private final Map<Id, Integer> indexes = new HashMap<>();
  private final Set<Id> readTables = new HashSet<>();
  private final Map<Id, String> columnsByEntry = new HashMap<>();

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
    } else if (node.state() == NodeState.RETAINED && Role.fromType(node.type()) == Role.ROW) {
      readColumns(node);
    } else if (columnsByEntry.containsKey(node.id())) {
      json.writeStringField("column", columnsByEntry.get(node.id()));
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

  private void readColumns(NodeView row) {
    NodeView table = Grids.findTable(tree, row);
    if (!readTables.add(table.id())) {
      return;
    }
    Grid grid = Grids.readGrid(tree, table);
    for (Grid.Row gridRow : grid.rows()) {
      for (Grid.Cell cell :
          gridRow.node().state() == NodeState.RETAINED ? gridRow.cells() : List.<Grid.Cell>of()) {
        cell.entries()
            .forEach(
                entry ->
                    columnsByEntry.put(entry.id(), grid.columns().get(cell.columnIndex()).id()));
      }
    }
  }
}
