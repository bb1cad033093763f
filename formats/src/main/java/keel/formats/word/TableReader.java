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

  /** A cell's edge is that of a column if they are at most this many twips apart. */
  private static final int EDGE_TOLERANCE = 20;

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

  /**
   * The position of a cell in its row. It has several {@code parts} if {@code hMerge} joins them.
   */
  private record Slot(List<WordElement> parts, int column, int width) {
    WordElement findVerticalMerge() {
      return parts.getFirst().getChild("tcPr").getChild("vMerge");
    }

    boolean isContinuation() {
      return continuesMerge(parts.getFirst(), "vMerge");
    }
  }

  private final BlockReader blockReader;
  private final ImportReport report;
  private final List<XmlNode> rows = new ArrayList<>();
  private final List<Integer> rowWidths = new ArrayList<>();
  private final List<Cell> cells = new ArrayList<>();

  /** The distance of each column's right edge from the table's left edge, in twips. */
  private final List<Integer> columnEdges = new ArrayList<>();

  /** The vertically merged cells that the next row can continue, by their first column. */
  private Map<Integer, Cell> cellsAbove = Map.of();

  private int columnCount;

  TableReader(BlockReader blockReader, ImportReport report) {
    this.blockReader = blockReader;
    this.report = report;
  }

  /** Returns null for a table without cells. */
  @Nullable XmlNode readTable(WordElement table) throws IOException {
    int headingRowCount = 0;
    for (WordElement column : table.getChild("tblGrid").listChildren("gridCol")) {
      columnEdges.add(
          (columnEdges.isEmpty() ? 0 : columnEdges.getLast())
              + WordElement.parseTwips(column.getAttribute("w")));
    }
    for (WordElement row : table.children()) {
      if (row.name().equals(Revisions.REMOVED_ROW)) {
        endMerges(row);
      }
      if (!row.name().equals("tr")) {
        continue;
      }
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
    Map<Integer, Cell> mergedCells = new HashMap<>();
    int column = parseWidth(source.getChild("trPr").getChild("gridBefore"), 0);
    addEmptyEntries(row, column);
    for (Slot slot : listSlots(source)) {
      Cell cell = slot.isContinuation() ? cellsAbove.get(slot.column) : null;
      if (cell != null && cell.width == slot.width) {
        // Word neither shows nor counts the paragraphs of a covered cell.
        cell.height++;
        String text = WordElement.ABSENT.withChildren(slot.parts).collectText();
        if (!text.isEmpty()) {
          report.addWarning(
              "the text %s, which a merged cell covers, is left out"
                  .formatted(ImportReport.quoteText(text)));
        }
      } else {
        if (slot.isContinuation() && !rows.isEmpty()) {
          report.addWarning(
              "a merged cell has no first row, so it has no value from above in the row %s"
                  .formatted(ImportReport.quoteText(source.collectText())));
        }
        List<XmlNode> content = new ArrayList<>();
        for (WordElement part : slot.parts) {
          content.addAll(blockReader.readCell(part));
        }
        cell = new Cell(createEntry(content), rows.size(), slot.column, slot.width);
        cells.add(cell);
        row.getChildren().add(cell.entry);
      }
      if (slot.findVerticalMerge().isPresent()) {
        mergedCells.put(slot.column, cell);
      }
      column = slot.column + slot.width;
    }
    rows.add(row);
    rowWidths.add(column);
    cellsAbove = mergedCells;
    columnCount = Math.max(columnCount, column);
  }

  /** A later row continues only the merged cells that {@code removedRow} continued too. */
  private void endMerges(WordElement removedRow) throws IOException {
    Map<Integer, Cell> mergedCells = new HashMap<>();
    for (Slot slot : listSlots(removedRow)) {
      Cell cell = cellsAbove.get(slot.column);
      if (cell != null && slot.isContinuation()) {
        mergedCells.put(slot.column, cell);
      }
    }
    cellsAbove = mergedCells;
  }

  private List<Slot> listSlots(WordElement row) throws IOException {
    List<WordElement> sources = row.listChildren("tc");
    int column = parseWidth(row.getChild("trPr").getChild("gridBefore"), 0);
    List<Integer> widths = findWidths(row, sources, column);
    List<Slot> slots = new ArrayList<>();
    for (int index = 0; index < sources.size(); ) {
      int start = index;
      int width = 0;
      do {
        width += widths.get(index++);
      } while (index < sources.size() && continuesMerge(sources.get(index), "hMerge"));
      slots.add(new Slot(sources.subList(start, index), column, width));
      column += width;
      if (column > MAX_COLUMN_COUNT) {
        throw new IOException("a table has more than " + MAX_COLUMN_COUNT + " columns");
      }
    }
    return slots;
  }

  /**
   * Returns the number of columns of each cell. If their spans leave the row short, Word places
   * them by their preferred widths.
   */
  private List<Integer> findWidths(WordElement row, List<WordElement> sources, int firstColumn) {
    List<Integer> spans =
        sources.stream()
            .map(cell -> parseWidth(cell.getChild("tcPr").getChild("gridSpan"), 1))
            .toList();
    int endColumn = firstColumn + spans.stream().mapToInt(Integer::intValue).sum();
    if (endColumn + parseWidth(row.getChild("trPr").getChild("gridAfter"), 0)
        >= columnEdges.size()) {
      return spans;
    }
    List<Integer> widths = new ArrayList<>();
    int column = firstColumn;
    int edge = column == 0 ? 0 : columnEdges.get(column - 1);
    for (WordElement cell : sources) {
      WordElement width = cell.getChild("tcPr").getChild("tcW");
      edge += WordElement.parseTwips(width.getAttribute("w"));
      int end = column;
      while (end < columnEdges.size() && columnEdges.get(end) < edge - EDGE_TOLERANCE) {
        end++;
      }
      if (!width.getAttribute("type").equals("dxa")
          || end == columnEdges.size()
          || columnEdges.get(end) > edge + EDGE_TOLERANCE) {
        report.addWarning(
            "the row %s has fewer cells than its table has columns; check their positions"
                .formatted(ImportReport.quoteText(row.collectText())));
        return spans;
      }
      widths.add(end + 1 - column);
      column = end + 1;
    }
    return widths;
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
