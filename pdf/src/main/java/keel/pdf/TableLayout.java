package keel.pdf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The grid and column widths of a table. FOP has only the fixed table layout. */
final class TableLayout {
  /** In em, on each side of a cell. */
  static final double CELL_PADDING = 0.4;

  /** In em. A wider word may wrap; the table is scaled down before a narrower one does. */
  private static final double MAX_WORD_WIDTH = 18;

  /** In em. It covers the rounding of glyph widths. */
  private static final double WIDTH_TOLERANCE = 0.1;

  /** In em. A taller header is not repeated, since it could fill the page. */
  private static final double MAX_HEADER_HEIGHT = 12;

  record Cell(Element element, int columnIndex, int columnSpan, int rowSpan) {}

  /** {@code containers} are the row group, if any, and the row. */
  record Row(List<Element> containers, List<Cell> cells) {}

  final List<Element> captions = new ArrayList<>();
  final List<Row> rows = new ArrayList<>();

  private final Pictures pictures;
  private int columnCount;

  /** The minimum and the unwrapped width of each column, in em. */
  private final double[] minWidths;

  private final double[] maxWidths;

  TableLayout(Element table, Style style, Pictures pictures) {
    this.pictures = pictures;
    List<List<Element>> sourceRows = new ArrayList<>();
    for (Element child : table.children()) {
      switch (child.tag()) {
        case "caption" -> captions.add(child);
        case "tr" -> sourceRows.add(List.of(child));
        default -> child.children().forEach(row -> sourceRows.add(List.of(child, row)));
      }
    }
    // As in HTML, a footer follows the body wherever it is stored.
    sourceRows.sort(Comparator.comparing(row -> row.getFirst().tag().equals("tfoot")));
    placeCells(sourceRows);
    minWidths = new double[columnCount];
    maxWidths = new double[columnCount];
    Arrays.fill(minWidths, 1 + 2 * CELL_PADDING);
    List<Runnable> spanningCells = new ArrayList<>();
    for (Row row : rows) {
      for (Cell cell : row.cells) {
        Runnable widening = () -> widenColumns(cell, enterRow(row, style));
        if (cell.columnSpan == 1) {
          widening.run();
        } else {
          spanningCells.add(widening);
        }
      }
    }
    spanningCells.forEach(Runnable::run);
    Arrays.setAll(maxWidths, index -> Math.max(minWidths[index], maxWidths[index]));
  }

  static Style enterRow(Row row, Style style) {
    Style result = style;
    for (Element container : row.containers) {
      result = result.enterElement(container);
    }
    return result;
  }

  /** Returns the scale at which the narrowest form of the table fits {@code style}. */
  double selectScale(Style style) {
    return Math.min(style.scale(), style.width() / Style.FONT_SIZE / sumWidths(minWidths));
  }

  /** Returns the widths in points, which add up to that of {@code scaled}. */
  double[] distributeWidth(Style scaled) {
    double available = scaled.width() / scaled.getFontSize();
    double minTotal = sumWidths(minWidths);
    double maxTotal = sumWidths(maxWidths);
    double[] widths = new double[columnCount];
    for (int index = 0; index < columnCount; index++) {
      double width =
          maxTotal <= available || maxTotal == minTotal
              ? maxWidths[index] * available / maxTotal
              : minWidths[index]
                  + (maxWidths[index] - minWidths[index])
                      * (available - minTotal)
                      / (maxTotal - minTotal);
      widths[index] = width * scaled.getFontSize();
    }
    return widths;
  }

  /** Returns how many rows each page repeats, for columns of {@code widths} in points. */
  int countHeaderRows(double[] widths, Style scaled) {
    int count = 0;
    int spannedRowCount = 0;
    double height = 0;
    while (count < rows.size() && rows.get(count).containers.getFirst().tag().equals("thead")) {
      double lineCount = 1;
      for (Cell cell : rows.get(count).cells) {
        if (cell.element.containsMatch(element -> element.tag().matches("img|table|pre"))) {
          return 0;
        }
        spannedRowCount = Math.max(spannedRowCount, count + cell.rowSpan);
        lineCount = Math.max(lineCount, estimateLineCount(cell, widths, scaled));
      }
      height += lineCount * scaled.scale();
      count++;
    }
    return count < rows.size() && spannedRowCount <= count && height <= MAX_HEADER_HEIGHT
        ? count
        : 0;
  }

  static double measureCell(Cell cell, double[] widths) {
    return Arrays.stream(widths, cell.columnIndex, cell.columnIndex + cell.columnSpan).sum();
  }

  private static double estimateLineCount(Cell cell, double[] widths, Style scaled) {
    double lineLength = measureCell(cell, widths) / scaled.getFontSize() / 0.6;
    double[] lineCount = {0};
    cell.element.visitSubtree(
        element ->
            lineCount[0] += element.isParagraph() ? 1 : element.text().length() / lineLength);
    return lineCount[0];
  }

  /** Omits each row in which no cell starts, as FOP requires, and shortens the spans over it. */
  private void placeCells(List<List<Element>> sourceRows) {
    Map<Integer, Integer> endRowsByColumn = new HashMap<>();
    int[] rowIndexes = new int[sourceRows.size() + 1];
    for (int index = 0; index < sourceRows.size(); index++) {
      rowIndexes[index + 1] =
          rowIndexes[index] + (sourceRows.get(index).getLast().children().isEmpty() ? 0 : 1);
    }
    for (int index = 0; index < sourceRows.size(); index++) {
      List<Cell> cells = new ArrayList<>();
      int column = 0;
      for (Element element : sourceRows.get(index).getLast().children()) {
        while (endRowsByColumn.getOrDefault(column, 0) > index) {
          column++;
        }
        int maxSpan = element.hasClass("aside") ? 1 : readSpan(element, "colspan");
        int endRow = Math.min(sourceRows.size(), index + readSpan(element, "rowspan"));
        int span = 0;
        while (span < maxSpan && endRowsByColumn.getOrDefault(column + span, 0) <= index) {
          endRowsByColumn.put(column + span++, endRow);
        }
        cells.add(new Cell(element, column, span, rowIndexes[endRow] - rowIndexes[index]));
        column += span;
        columnCount = Math.max(columnCount, column);
      }
      if (!cells.isEmpty()) {
        rows.add(new Row(sourceRows.get(index), cells));
      }
    }
    extendAsides();
  }

  /** A notice between rows spans the table, unless a cell of an earlier row reaches beside it. */
  private void extendAsides() {
    int spannedRowCount = 0;
    for (int index = 0; index < rows.size(); index++) {
      List<Cell> cells = rows.get(index).cells;
      Element first = cells.getFirst().element;
      if (first.hasClass("aside") && cells.size() == 1 && spannedRowCount <= index) {
        cells.set(0, new Cell(first, 0, columnCount, 1));
      }
      for (Cell cell : cells) {
        spannedRowCount = Math.max(spannedRowCount, index + cell.rowSpan);
      }
    }
  }

  private static int readSpan(Element cell, String name) {
    String value = cell.getAttribute(name);
    return value.matches("[1-9]\\d{0,5}") ? Integer.parseInt(value) : 1;
  }

  private void widenColumns(Cell cell, Style style) {
    Paragraph.Extent extent = measureBlock(cell.element, style);
    double padding = 2 * CELL_PADDING + WIDTH_TOLERANCE;
    widenRange(minWidths, cell, extent.wordWidth() + padding);
    // A long paragraph wraps anyway, and must not take the room of the short columns.
    widenRange(maxWidths, cell, Math.min(extent.lineWidth(), 2 * MAX_WORD_WIDTH) + padding);
  }

  private static void widenRange(double[] widths, Cell cell, double width) {
    double increment = Math.max(0, width - measureCell(cell, widths)) / cell.columnSpan;
    for (int offset = 0; offset < cell.columnSpan; offset++) {
      widths[cell.columnIndex + offset] += increment;
    }
  }

  private Paragraph.Extent measureBlock(Element block, Style outer) {
    Style style = outer.enterElement(block);
    if (block.isParagraph() || block.isInline()) {
      ParagraphStyle appearance = ParagraphStyle.fromElement(block, style.face());
      Paragraph.Extent extent =
          new Paragraph(List.of(block), appearance.face(), pictures).measureExtent();
      return new Paragraph.Extent(
          Math.min(MAX_WORD_WIDTH, extent.wordWidth() * appearance.scale()),
          extent.lineWidth() * appearance.scale());
    } else if (block.tag().equals("table")) {
      TableLayout nested = new TableLayout(block, style, pictures);
      return new Paragraph.Extent(sumWidths(nested.minWidths), sumWidths(nested.maxWidths));
    }
    double wordWidth = 0;
    double lineWidth = 0;
    for (Element child : block.children()) {
      Paragraph.Extent extent = measureBlock(child, style);
      wordWidth = Math.max(wordWidth, extent.wordWidth());
      lineWidth = Math.max(lineWidth, extent.lineWidth());
    }
    double indent = BlockWriter.measureIndent(block, pictures);
    return new Paragraph.Extent(wordWidth + indent, lineWidth + indent);
  }

  private static double sumWidths(double[] widths) {
    return Arrays.stream(widths).sum();
  }
}
