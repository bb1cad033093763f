package keel.formats.html;

import java.util.HashMap;
import java.util.Map;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.formats.presentation.ManualTree;

/**
 * Estimates minimum widths in em, because a browser truncates a table that is wider than the sheet,
 * and an export has no script to measure it.
 */
final class PrintWidths {
  /** A4 within its margins, at 11 pt. */
  private static final double SHEET_WIDTH = 43.8;

  /** A wider word wraps. It equals the {@code min-width} of {@code .long-word} in manual.css. */
  private static final double MAX_WORD_WIDTH = 18;

  /** Allows for generated words, which are not measured. */
  private static final double MIN_WORD_WIDTH = 3;

  private static final double CELL_PADDING = 1.1;

  private PrintWidths() {}

  /**
   * Returns the class that scales a table of {@code rows} to the sheet, in tenths, or "" if it
   * fits.
   */
  static String selectTableClass(ManualTree tree, Iterable<Grid.Row> rows) {
    Map<Integer, Double> widthsByColumn = new HashMap<>();
    for (Grid.Row row : rows) {
      for (Grid.Cell cell : row.cells()) {
        double width =
            Math.clamp(measureCell(tree, cell) / cell.columnSpan(), MIN_WORD_WIDTH, MAX_WORD_WIDTH);
        for (int offset = 0; offset < cell.columnSpan(); offset++) {
          widthsByColumn.merge(cell.columnIndex() + offset, width + CELL_PADDING, Math::max);
        }
      }
    }
    double tableWidth = widthsByColumn.values().stream().mapToDouble(Double::doubleValue).sum();
    return tableWidth <= SHEET_WIDTH
        ? ""
        : "zoom-" + Math.max(1, (int) (10 * SHEET_WIDTH / tableWidth));
  }

  /** Returns the class that lets a long word of {@code text} wrap in a cell, or "". */
  static String selectParagraphClass(String text) {
    return measureWidestWord(text) > MAX_WORD_WIDTH ? "long-word" : "";
  }

  private static double measureCell(ManualTree tree, Grid.Cell cell) {
    StringBuilder text = new StringBuilder();
    for (NodeView entry : cell.entries()) {
      tree.getDocument()
          .walkSubtree(
              entry.id(),
              (node, _) -> {
                text.append(node.text()).append(' ');
                return true;
              });
    }
    return measureWidestWord(text);
  }

  private static double measureWidestWord(CharSequence text) {
    double maxWidth = 0;
    double width = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      boolean isBreak = character <= ' ' || character >= '\u2E80'; // CJK text wraps anywhere.
      width = isBreak ? 0 : width + (character >= 'a' ? 0.6 : 0.8);
      maxWidth = Math.max(maxWidth, width);
    }
    return maxWidth;
  }
}
