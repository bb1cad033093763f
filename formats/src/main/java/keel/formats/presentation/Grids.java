package keel.formats.presentation;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.table.Grid;

/**
 * Reads a table of any model as a {@link Grid}: CALS, HTML, and DITA's simple, choice and
 * properties tables. Used once.
 */
public final class Grids {
  /** As in HTML. */
  private static final int MAX_SPAN = 1000;

  /** In a properties table, each is optional and its name decides its column. */
  private static final List<String> PROPERTY_CELLS = List.of("proptype", "propvalue", "propdesc");

  private final ManualTree tree;
  private final List<Grid.Row> rows = new ArrayList<>();
  private List<String> propertyColumns = List.of();
  private int columnCount;

  private Grids(ManualTree tree) {
    this.tree = tree;
  }

  /** Outside the CALS model, a row ends with its last cell. */
  public static Grid readGrid(ManualTree tree, NodeView table) {
    Grid grid = Grid.read(tree.getDocument(), table.id());
    return grid.rows().isEmpty() ? new Grids(tree).readTable(table) : grid;
  }

  /** Returns the nearest of {@code node} and its ancestors that is no row or row group. */
  public static NodeView findTable(ManualTree tree, NodeView node) {
    NodeView table = node;
    while (table.parent() != null && holdsCells(table.type())) {
      table = tree.getNode(table.parent());
    }
    return table;
  }

  /** Returns whether {@code type} is that of a row or a row group. */
  public static boolean holdsCells(String type) {
    return Role.fromType(type) == Role.ROW || Role.fromType(type) == Role.ROWS;
  }

  private Grid readTable(NodeView table) {
    if (table.type().equals("properties")) {
      List<NodeView> cells =
          listParts(table, Role.ROW).stream()
              .flatMap(row -> listParts(row, Role.ENTRY).stream())
              .toList();
      propertyColumns =
          PROPERTY_CELLS.stream()
              .filter(name -> cells.stream().anyMatch(cell -> cell.type().startsWith(name)))
              .toList();
    }
    readRows(table);
    listParts(table, Role.ROWS).forEach(this::readRows);
    return new Grid(
        table,
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(
                number ->
                    new Grid.Column(
                        Integer.toString(number), BigDecimal.valueOf(number), null, false))
            .toList(),
        rows);
  }

  private void readRows(NodeView group) {
    Map<Integer, Integer> firstFreeRows = new HashMap<>();
    List<NodeView> nodes = listParts(group, Role.ROW);
    for (int rowIndex = 0; rowIndex < nodes.size(); rowIndex++) {
      List<Grid.Cell> cells = new ArrayList<>();
      boolean isVisible = nodes.get(rowIndex).state().isVisible();
      int column = 0;
      for (NodeView entry : listParts(nodes.get(rowIndex), Role.ENTRY)) {
        for (; column < propertyColumns.indexOf(entry.type().replace("hd", "")); column++) {
          cells.add(new Grid.Cell(column, 1, 1, List.of()));
        }
        // The span of a deleted row is negative, and leaves an empty cell.
        for (; Math.abs(firstFreeRows.getOrDefault(column, 0)) > rowIndex; column++) {
          if (firstFreeRows.getOrDefault(column, 0) < 0) {
            cells.add(new Grid.Cell(column, 1, 1, List.of()));
          }
        }
        int columnSpan = parseSpan(entry, "colspan");
        int rowEnd = Math.min(nodes.size(), rowIndex + parseSpan(entry, "rowspan"));
        long rowSpan =
            nodes.subList(rowIndex, rowEnd).stream().filter(row -> row.state().isVisible()).count();
        cells.add(
            new Grid.Cell(
                column,
                columnSpan,
                (int) rowSpan,
                entry.state().isVisible() ? List.of(entry) : List.of()));
        for (int end = column + columnSpan; column < end; column++) {
          firstFreeRows.put(column, isVisible ? rowEnd : -rowEnd);
        }
      }
      columnCount = Math.max(columnCount, column);
      if (isVisible) {
        rows.add(new Grid.Row(nodes.get(rowIndex), group, cells));
      }
    }
  }

  /**
   * Includes the nodes that were deleted with {@code parent}, so that a survivor keeps its column.
   */
  private List<NodeView> listParts(NodeView parent, Role role) {
    List<Id> children =
        parent.state() == NodeState.LIVE
            ? tree.getChildren(parent)
            : tree.getDocument().getRestorableChildren(parent.id());
    return children.stream()
        .filter(id -> Role.fromType(tree.getType(id)) == role)
        .map(tree::getNode)
        .toList();
  }

  private static int parseSpan(NodeView entry, String attribute) {
    String value = entry.attributes().getOrDefault(attribute, "").strip();
    if (attribute.equals("rowspan") && value.equals("0")) {
      return MAX_SPAN; // To the end of the row group.
    }
    return value.matches("[1-9][0-9]{0,8}") ? Math.min(MAX_SPAN, Integer.parseInt(value)) : 1;
  }
}
