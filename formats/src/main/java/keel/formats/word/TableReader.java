package keel.formats.word;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Converts one table to CALS, with its merged cells. */
final class TableReader {
  /** Word itself allows 63 cells in a row, but their edges may divide the grid further. */
  private static final int MAX_COLUMN_COUNT = 1000;

  private static final class Cell {
    final XmlNode entry;
    final int firstRow;
    final int column;
    final int width;
    int height = 1;

    Cell(XmlNode entry, int firstRow, int column, int width) {
      this.entry = entry;
      this.firstRow = firstRow;
      this.column = column;
      this.width = width;
    }
  }

  private final BlockReader blockReader;
  private final ImportReport report;
  private final List<XmlNode> rows = new ArrayList<>();
  private final List<Integer> rowWidths = new ArrayList<>();
  private final List<Cell> cells = new ArrayList<>();

  /** The cells that reach into the previous row, by their first column. */
  private Map<Integer, Cell> cellsAbove = Map.of();

  private int columnCount;

  TableReader(BlockReader blockReader, ImportReport report) {
    this.blockReader = blockReader;
    this.report = report;
  }

  /** Returns null for a table without cells. */
  @Nullable XmlNode readTable(WordElement table) throws IOException {
    int headingRowCount = 0;
    for (WordElement row : table.listChildren("tr")) {
      if (headingRowCount == rows.size()
          && row.getChild("trPr").getChild("tblHeader").isEnabled()) {
        headingRowCount++;
      }
      readRow(row);
    }
    if (cells.isEmpty()) {
      return null;
    }
    for (Cell cell : cells) {
      if (cell.width > 1) {
        cell.entry.setAttribute("namest", "c" + (cell.column + 1));
        cell.entry.setAttribute("nameend", "c" + (cell.column + cell.width));
      }
      cell.entry.setAttribute(
          "morerows", cell.height > 1 ? Integer.toString(cell.height - 1) : null);
      if (cell.firstRow < headingRowCount) { // No cell may span two row groups.
        headingRowCount = Math.max(headingRowCount, cell.firstRow + cell.height);
      }
    }
    for (int index = 0; index < rows.size(); index++) {
      addEmptyEntries(rows.get(index), columnCount - rowWidths.get(index));
    }
    XmlNode group = Block.createElement("tgroup", "cols", Integer.toString(columnCount), List.of());
    for (int column = 1; column <= columnCount; column++) {
      group.getChildren().add(Block.createElement("colspec", "colname", "c" + column, List.of()));
    }
    headingRowCount = headingRowCount == rows.size() ? 0 : headingRowCount;
    if (headingRowCount > 0) {
      group.getChildren().add(Block.createElement("thead", rows.subList(0, headingRowCount)));
    }
    group
        .getChildren()
        .add(Block.createElement("tbody", rows.subList(headingRowCount, rows.size())));
    return Block.createElement("informaltable", List.of(group));
  }

  private void readRow(WordElement source) throws IOException {
    XmlNode row = Block.createElement("row", List.of());
    Map<Integer, Cell> rowCells = new HashMap<>();
    int column = parseWidth(source.getChild("trPr").getChild("gridBefore"), 0);
    addEmptyEntries(row, column);
    List<WordElement> sources = source.listChildren("tc");
    for (int index = 0; index < sources.size(); ) {
      WordElement cellSource = sources.get(index);
      int width = 0;
      List<XmlNode> content = new ArrayList<>();
      do {
        width += parseWidth(sources.get(index).getChild("tcPr").getChild("gridSpan"), 1);
        content.addAll(blockReader.readCell(sources.get(index++)));
      } while (index < sources.size() && continuesMerge(sources.get(index), "hMerge"));
      Cell cell = continuesMerge(cellSource, "vMerge") ? cellsAbove.get(column) : null;
      if (cell != null && cell.width == width) {
        cell.height++;
        if (!cellSource.collectText().isEmpty()) {
          report.addWarning(
              "the text %s, which a merged cell covers, is left out"
                  .formatted(ImportReport.quoteText(cellSource.collectText())));
        }
      } else {
        cell = new Cell(createEntry(content), rows.size(), column, width);
        cells.add(cell);
        row.getChildren().add(cell.entry);
      }
      rowCells.put(column, cell);
      column += width;
      if (column > MAX_COLUMN_COUNT) {
        throw new IOException("a table has more than " + MAX_COLUMN_COUNT + " columns");
      }
    }
    rows.add(row);
    rowWidths.add(column);
    cellsAbove = rowCells;
    columnCount = Math.max(columnCount, column);
  }

  private static int parseWidth(WordElement property, int minimum) {
    return Math.clamp(property.parseInteger("val", minimum), minimum, MAX_COLUMN_COUNT + 1);
  }

  private static boolean continuesMerge(WordElement cell, String propertyName) {
    WordElement merge = cell.getChild("tcPr").getChild(propertyName);
    return merge.isPresent() && !merge.getValue().equals("restart");
  }

  /** A single paragraph becomes the entry itself, so it stays the target of its bookmarks. */
  private static XmlNode createEntry(List<XmlNode> content) {
    if (content.size() == 1 && content.getFirst().name.equals("para")) {
      content.getFirst().name = "entry";
      return content.getFirst();
    }
    return Block.createElement("entry", content);
  }

  private static void addEmptyEntries(XmlNode row, int count) {
    for (int index = 0; index < count; index++) {
      row.getChildren().add(Block.createElement("entry", List.of()));
    }
  }
}
