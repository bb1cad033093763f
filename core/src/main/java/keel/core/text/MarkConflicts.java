package keel.core.text;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.MergeRules;
import keel.core.state.SiteTable;

/**
 * Finds the {@link MarkChange mark changes} whose number, or the word beside it, the merged text
 * shows differently. Each becomes a hidden side; the shown characters do not depend on marks.
 */
record MarkConflicts(List<Cell> cells, Heads heads, SiteTable sites) {
  /**
   * Returns whether the merged text must not have {@code change}. If so, one of {@code hunks} then
   * lists its version.
   */
  boolean hideChange(MarkChange change, List<Hunk> hunks) {
    IntSummaryStatistics indexes =
        IntStream.range(0, cells.size())
            .filter(index -> change.coversCell(cells.get(index), sites))
            .summaryStatistics();
    if (indexes.getCount() == 0) {
      return false;
    }
    Branch author = Branch.ofHead(change.change().getViewers(heads.size()).nextSetBit(0), 0);
    int from = findRangeBound(indexes.getMin(), -1, author) + 1;
    int to = findRangeBound(indexes.getMax(), 1, author);
    List<Branch> shown =
        IntStream.range(0, heads.size())
            .mapToObj(head -> Branch.ofHead(head, 0))
            .filter(branch -> isShown(from, to, branch))
            .toList();
    if (shown.stream().anyMatch(branch -> branch.hasSeen(change.change()))) {
      return false;
    }
    if (hunks.stream()
        .filter(hunk -> hunk.from() <= indexes.getMin() && indexes.getMax() < hunk.to())
        .flatMap(hunk -> hunk.listHiddenSides().stream())
        .noneMatch(branch -> change.change().isSeenBy(branch.head()))) {
      List<Branch> sides = new ArrayList<>(shown.subList(0, Math.min(1, shown.size())));
      sides.add(author);
      hunks.add(
          new Hunk(
              from, to, sides, !shown.isEmpty(), List.of(), List.of(), List.of(change.change())));
    }
    return true;
  }

  /** Includes the next word in the direction {@code step} if its sentence shows another one. */
  private int findRangeBound(int start, int step, Branch author) {
    int wordBound = findWordBound(start, step, author);
    if (!isSpace(wordBound)) {
      return wordBound;
    }
    int bound = findWordBound(wordBound + step, step, author);
    List<Cell> block = cells.subList(Math.min(wordBound, bound) + 1, Math.max(wordBound, bound));
    String ownWord = getEdgeWord(Cell.renderView(block, author), step);
    String leftWord = step < 0 ? ownWord : Cell.renderView(cells.subList(start, wordBound), author);
    return ownWord.equals(getEdgeWord(Cell.renderShown(block), step))
            || Words.endsSentence(leftWord, MergeRules.FORMAT_3)
        ? wordBound
        : bound;
  }

  private static String getEdgeWord(String text, int step) {
    List<String> words = Words.split(text);
    return words.isEmpty() ? "" : step < 0 ? words.getLast() : words.getFirst();
  }

  /** Returns the index of the first separator that is shown and that {@code author} has. */
  private int findWordBound(int start, int step, Branch author) {
    int index = start;
    for (; 0 <= index && index < cells.size(); index += step) {
      Cell cell = cells.get(index);
      if (cell.isStoredBreak() || (!cell.isWordPart() && cell.isShown && cell.isIn(author))) {
        break;
      }
    }
    return index;
  }

  private boolean isSpace(int index) {
    return 0 <= index && index < cells.size() && cells.get(index).kind == Cell.Kind.SPACE;
  }

  private boolean isShown(int from, int to, Branch branch) {
    return cells.subList(from, to).stream()
        .allMatch(cell -> !cell.isWordPart() || cell.isShown == cell.isIn(branch));
  }
}
