package keel.core.table;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keel.core.NodeView;

/**
 * The attributes with which an exporter writes a {@link Grid} as a valid CALS table: one colspec
 * for each column, and one entry for each cell with the content of all its entries. The result
 * needs no spanspec and no colspec within a row group.
 */
public final class CalsAttributes {
  private static final Set<String> LAYOUT_ATTRIBUTES =
      Set.of("colname", "colnum", "namest", "nameend", "spanname", TableAttributes.MORE_ROWS);

  private CalsAttributes() {}

  /**
   * Returns whether the table has had a column edit or holds a pinned entry. If not, its stored
   * nodes and attributes already say what the grid shows.
   */
  public static boolean needsRewriting(Grid grid) {
    return hasIdentityAttribute(grid.table())
        || grid.rows().stream()
            .flatMap(row -> row.cells().stream())
            .flatMap(cell -> cell.entries().stream())
            .anyMatch(CalsAttributes::hasIdentityAttribute);
  }

  /** Returns the attributes of the {@code tgroup}. */
  public static Map<String, String> getTableAttributes(Grid grid) {
    Map<String, String> attributes = copyAttributes(grid.table().attributes());
    attributes.put("cols", Integer.toString(grid.columns().size()));
    return attributes;
  }

  /** Returns the attributes of the colspec at {@code columnIndex}. */
  public static Map<String, String> getColumnAttributes(Grid grid, int columnIndex) {
    NodeView colspec = grid.columns().get(columnIndex).colspec();
    Map<String, String> attributes =
        copyAttributes(colspec == null ? Map.of() : colspec.attributes());
    attributes.put("colname", getColumnName(columnIndex));
    return attributes;
  }

  /** Returns the attributes of the entry that stands for {@code cell}. */
  public static Map<String, String> getCellAttributes(Grid.Cell cell) {
    List<NodeView> entries = cell.entries();
    Map<String, String> attributes =
        copyAttributes(entries.isEmpty() ? Map.of() : entries.getFirst().attributes());
    if (cell.columnSpan() > 1) {
      attributes.put("namest", getColumnName(cell.columnIndex()));
      attributes.put("nameend", getColumnName(cell.columnIndex() + cell.columnSpan() - 1));
    }
    if (cell.rowSpan() > 1) {
      attributes.put(TableAttributes.MORE_ROWS, Integer.toString(cell.rowSpan() - 1));
    }
    return attributes;
  }

  private static boolean hasIdentityAttribute(NodeView node) {
    return node.attributes().keySet().stream()
        .anyMatch(name -> name.startsWith(TableAttributes.PREFIX));
  }

  private static String getColumnName(int columnIndex) {
    return "c" + (columnIndex + 1);
  }

  /** Returns {@code source} without the attributes of the layout. */
  public static Map<String, String> copyAttributes(Map<String, String> source) {
    Map<String, String> attributes = new TreeMap<>(source);
    attributes
        .keySet()
        .removeIf(
            name -> name.startsWith(TableAttributes.PREFIX) || LAYOUT_ATTRIBUTES.contains(name));
    return attributes;
  }
}
