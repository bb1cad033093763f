package keel.core.intention;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keel.core.NodeContent;
import keel.core.table.Grid;

/** Table commands on an imported table that has one large merged cell. */
final class SpanWorkload extends TableWorkload {
  private static final int SIZE = 4;

  @Override
  NodeContent createManual(RandomGenerator random) {
    int firstRow = random.nextInt(2);
    int lastRow = firstRow + random.nextInt(3);
    int firstColumn = random.nextInt(2);
    int lastColumn = firstColumn + random.nextInt(3);
    Map<String, String> span =
        Map.of(
            "morerows", Integer.toString(lastRow - firstRow),
            "namest", "c" + firstColumn,
            "nameend", "c" + lastColumn);
    List<NodeContent> children = new ArrayList<>();
    for (int column = 0; column < SIZE; column++) {
      children.add(createLeaf("colspec", "", Map.of("colname", "c" + column)));
    }
    for (int row = 0; row < SIZE; row++) {
      List<NodeContent> entries = new ArrayList<>();
      for (int column = 0; column < SIZE; column++) {
        boolean isCovered =
            firstRow <= row && row <= lastRow && firstColumn <= column && column <= lastColumn;
        if (row == firstRow && column == firstColumn) {
          entries.add(createLeaf("entry", createWord(true), span));
        } else if (!isCovered && random.nextInt(3) == 0) { // A missing cell does not end a span.
          entries.add(createLeaf("entry", createWord(true), Map.of("colname", "c" + column)));
        }
      }
      children.add(createParent("row", entries));
    }
    return createParent("table", children);
  }

  /** Two deletions and an undo can divide a long span into cells that each have its value. */
  @Override
  void checkDuplicates(Stream<Grid.Cell> cells) {
    cells.forEach(cell -> TableRules.checkNoDuplicates(Stream.of(cell)));
  }

  private static NodeContent createLeaf(String type, String text, Map<String, String> attributes) {
    return new NodeContent(type, "", text, attributes, List.of(), List.of());
  }
}
