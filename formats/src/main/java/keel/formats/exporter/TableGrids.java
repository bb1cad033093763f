package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.CalsAttributes;
import keel.core.table.Grid;
import keel.formats.presentation.Grids;
import keel.formats.xml.Reserved;
import keel.formats.xml.TableStructure;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;

/** Writes a table whose columns were edited as the rectangle that {@link Grid} reads from it. */
public final class TableGrids {
  /** Stands in a cell of a deleted column that is still shown for the sake of another cell. */
  public static final String DELETED_CELL_TEXT = "[deleted]";

  private static final List<String> LAYOUT_ATTRIBUTES =
      List.of("colname", "namest", "nameend", "spanname", "morerows");
  private static final List<String> IDENTITY_PREFIXES =
      List.of("keel-column", "keel-position-", "keel-deleted-", "keel-copy-of");

  private TableGrids() {}

  /** Returns the children of {@code table}, laid out if it has column identities. */
  static List<XmlNode> layOutChildren(ManualIndex index, XmlNode table, List<XmlNode> children) {
    List<XmlNode> rows = TableStructure.listRows(children);
    boolean needsLayout = hasLayoutAttribute(table);
    for (XmlNode row : rows) {
      // Anything but an entry, such as the notice in a retained row, would take a column.
      boolean isChecked = !row.attributes.containsKey(Reserved.UNCHECKED_CONTENT);
      needsLayout |=
          row.nodeId != null
              && (index.isRetained(row.nodeId)
                  || !index.presenter.tree.getType(row.nodeId).equals("row"));
      for (XmlNode entry : row.getChildren()) {
        needsLayout |=
            hasLayoutAttribute(entry)
                || (isChecked
                    && index.vocabulary != Vocabulary.GENERIC
                    && !entry.isIgnorable()
                    && !TableStructure.isEntry(entry));
      }
    }
    if (!needsLayout || rows.isEmpty() || table.nodeId == null) {
      return children;
    }
    Grid grid = Grids.readGrid(index.presenter.tree, index.presenter.tree.getNode(table.nodeId));
    Map<Id, XmlNode> rowsById = new HashMap<>();
    rows.forEach(row -> rowsById.put(row.nodeId, row));
    for (Grid.Row gridRow : grid.rows()) {
      XmlNode row = rowsById.get(gridRow.node().id());
      // The rows and entries of resolved content references are not in this grid.
      if (row != null
          && row.getChildren().stream()
              .noneMatch(child -> TableStructure.isEntry(child) && child.nodeId == null)) {
        layOutRow(grid, gridRow, row);
      }
    }
    List<XmlNode> result = removeCoveredRows(children);
    result.removeIf(TableGrids::isSpecification);
    for (XmlNode child : result) {
      if (child.name.matches("thead|tfoot")) {
        child.setChildren(child.getChildren().stream().filter(n -> !isSpecification(n)).toList());
      }
    }
    int specificationIndex = !result.isEmpty() && result.getFirst().name.equals("title") ? 1 : 0;
    for (int column = 0; column < grid.columns().size(); column++) {
      result.add(
          specificationIndex + column,
          new XmlNode("colspec", CalsAttributes.getColumnAttributes(grid, column)));
    }
    if (table.name.equals("tgroup")) {
      table.setAttribute("cols", Integer.toString(grid.columns().size()));
    }
    return result;
  }

  /** A row needs an entry, so one that spans cover entirely is omitted, and they are shortened. */
  private static List<XmlNode> removeCoveredRows(List<XmlNode> siblings) {
    List<XmlNode> result = new ArrayList<>();
    Map<XmlNode, Integer> remainingRowCounts = new HashMap<>();
    for (XmlNode node : siblings) {
      if (node.name.matches("thead|tbody|tfoot")) {
        node.setChildren(removeCoveredRows(node.getChildren()));
      } else if (node.name.equals("row")) {
        remainingRowCounts.values().removeIf(count -> count == 0);
        remainingRowCounts.replaceAll((_, count) -> count - 1);
        if (node.getChildren().isEmpty()
            && node.getXmlId() == null
            && !remainingRowCounts.isEmpty()) {
          remainingRowCounts
              .keySet()
              .forEach(
                  entry ->
                      entry.setAttribute("morerows", Integer.toString(parseMoreRows(entry) - 1)));
          continue;
        }
        node.getChildren().forEach(entry -> remainingRowCounts.put(entry, parseMoreRows(entry)));
      }
      result.add(node);
    }
    return result;
  }

  private static int parseMoreRows(XmlNode entry) {
    String value = entry.attributes.getOrDefault("morerows", "");
    return value.matches("[0-9]{1,9}") ? Integer.parseInt(value) : 0;
  }

  /** A node that was moved into a colspec keeps it in the table. */
  private static boolean isSpecification(XmlNode node) {
    return node.name.matches("colspec|spanspec") && node.getChildren().isEmpty();
  }

  static boolean isIdentityAttribute(String name) {
    return IDENTITY_PREFIXES.stream().anyMatch(name::startsWith);
  }

  private static boolean hasLayoutAttribute(XmlNode element) {
    for (String name : element.attributes.keySet()) {
      if (isIdentityAttribute(name)) {
        return true;
      }
    }
    return false;
  }

  private static void layOutRow(Grid grid, Grid.Row gridRow, XmlNode row) {
    Map<Id, XmlNode> entriesById = new HashMap<>();
    List<XmlNode> otherNodes = new ArrayList<>();
    for (XmlNode child : row.getChildren()) {
      if (TableStructure.isEntry(child)) {
        entriesById.put(child.nodeId, child);
      } else {
        otherNodes.add(child);
      }
    }
    List<XmlNode> entries = new ArrayList<>();
    for (Grid.Cell cell : gridRow.cells()) {
      entries.add(createEntry(grid, cell, entriesById));
    }
    if (entries.isEmpty()) {
      entries.addAll(otherNodes);
    } else if (!otherNodes.isEmpty()) {
      entries.getLast().insertChildren(Integer.MAX_VALUE, otherNodes);
    }
    row.setChildren(entries);
  }

  private static XmlNode createEntry(Grid grid, Grid.Cell cell, Map<Id, XmlNode> entriesById) {
    XmlNode entry = null;
    for (NodeView node : cell.entries()) {
      XmlNode element = Objects.requireNonNull(entriesById.get(node.id()));
      if (entry == null) {
        entry = element;
      } else {
        element.name = "para";
        LAYOUT_ATTRIBUTES.forEach(name -> element.setAttribute(name, null));
        entry.insertChildren(Integer.MAX_VALUE, List.of(element));
      }
    }
    if (entry == null) {
      boolean isDeleted = grid.columns().get(cell.columnIndex()).isRetained();
      entry =
          XmlNode.createElement(
              "entry", isDeleted ? List.of(XmlNode.createText(DELETED_CELL_TEXT)) : List.of());
    }
    Map<String, String> attributes = CalsAttributes.getCellAttributes(cell);
    for (String name : LAYOUT_ATTRIBUTES) {
      entry.setAttribute(name, attributes.get(name));
    }

    return entry;
  }
}
