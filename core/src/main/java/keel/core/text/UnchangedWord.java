package keel.core.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.state.OrderKeys;

/** Finds the word that ends a hunk only because unknown text hides the separator before it. */
public final class UnchangedWord {
  private UnchangedWord() {}

  /** Returns the cells of the last word of {@code hunk} if each branch has it whole, or none. */
  public static List<Cell> findCells(List<Cell> hunk, List<Branch> branches) {
    List<Cell> word = new ArrayList<>();
    for (Cell cell : hunk.reversed()) {
      int holderCount = cell.countHolders(branches);
      if (cell.kind == Cell.Kind.WORD
          && holderCount == branches.size()
          && (word.isEmpty() || isContinuedBy(cell, word.getFirst()))) {
        word.addFirst(cell);
      } else if (cell.kind == Cell.Kind.WORD && holderCount == branches.size()) {
        return List.of();
      } else if (holderCount > 0 && (word.isEmpty() || !cell.endsWithSeparator)) {
        break;
      }
    }
    // The unknown text before a number may be its first groups, as in "1 500".
    if (word.isEmpty() || Words.hasWesternDigit(word.getFirst().render().substring(0, 1))) {
      return List.of();
    }
    List<Cell> before = hunk.subList(0, hunk.indexOf(word.getFirst()));
    return branches.stream().allMatch(branch -> endsWithSeparator(before, branch))
        ? word
        : List.of();
  }

  private static boolean endsWithSeparator(List<Cell> cells, Branch branch) {
    return cells.reversed().stream()
        .filter(cell -> cell.isIn(branch))
        .limit(1)
        .allMatch(cell -> !cell.isWordPart() || cell.endsWithSeparator);
  }

  private static boolean isContinuedBy(Cell left, Cell right) {
    return Arrays.equals(
        OrderKeys.addOffset(left.getLastKey(), OrderKeys.OFFSET_STEP), right.getFirstKey());
  }
}
