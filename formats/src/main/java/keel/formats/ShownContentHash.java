package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.zip.CRC32C;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.formats.presentation.Grids;
import keel.formats.presentation.ManualTree;

/**
 * Hashes what a manual shows: its export, with the merged text, marks and value conflicts, and the
 * grids of its tables. All of that is derived on reading, so the tree hash does not cover it.
 */
public final class ShownContentHash {
  private ShownContentHash() {}

  /** Reads the whole visible manual. */
  public static long computeHash(DocumentView document) {
    CRC32C grids = new CRC32C();
    Set<Id> hashedTables = new HashSet<>();
    ManualTree tree = new ManualTree(document);
    document.walkSubtree(
        document.getRootId(),
        (node, _) -> {
          if (Grids.holdsCells(node.type())) {
            NodeView table = Grids.findTable(tree, node);
            if (hashedTables.add(table.id())) {
              grids.update(formatLayout(Grids.readGrid(tree, table)).getBytes(UTF_8));
            }
          }
          return true;
        });
    return HexFormat.fromHexDigitsToLong(Formats.hashManual(document), 0, 16) ^ grids.getValue();
  }

  /** Returns the columns, rows and spans of {@code grid} as a text. */
  public static String formatLayout(Grid grid) {
    StringBuilder layout = new StringBuilder();
    grid.columns().forEach(column -> layout.append(column.id()).append(' '));
    for (Grid.Row row : grid.rows()) {
      layout.append('\n').append(row.node().id());
      for (Grid.Cell cell : row.cells()) {
        layout.append('|').append(cell.columnIndex()).append(' ');
        layout.append(cell.columnSpan()).append(' ').append(cell.rowSpan());
        cell.entries().forEach(entry -> layout.append(' ').append(entry.id()));
      }
    }
    return layout.toString();
  }
}
