package keel.core.text;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides which of the {@code branches} of {@code hunk}, given from the latest on, is shown. */
record BranchRanking(List<Cell> hunk, BranchCells versions, List<Branch> branches) {
  /** What a version changed. A later spelling correction must not hide a corrected torque. */
  private enum ChangeKind {
    NUMBER,
    WORD_AFTER_NUMBER,
    OTHER
  }

  /**
   * @param breakCount the paragraph breaks by which it differs from the tree
   */
  private record Rank(
      Branch branch, boolean hasGap, boolean isCut, long breakCount, ChangeKind change) {}

  private static final int FIRST_CELL_COUNT = 16;

  /** Returns the branches with the shown one first. */
  List<Branch> sortBranches() {
    if (branches.size() == 1) {
      return branches;
    }
    boolean hasDigit = hunk.stream().anyMatch(cell -> Words.hasDigit(cell.render()));
    // The latest other branch is the first for all but the first.
    List<Cell> seenByFirst =
        hunk.stream().filter(cell -> cell.hasInsertionSeenBy(branches.getFirst())).toList();
    return branches.stream()
        .map(
            branch -> {
              List<Cell> own = versions.listCells(branch);
              return new Rank(
                  branch,
                  HunkMerger.hasGap(own, branch),
                  !Cell.isIntact(own, branch),
                  countDifferentBreaks(own, branch),
                  hasDigit ? classifyChange(own, seenByFirst, branch) : ChangeKind.OTHER);
            })
        .sorted(
            Comparator.comparing(Rank::hasGap)
                .thenComparing(Rank::isCut)
                .thenComparing(rank -> rank.branch.timestamp() == Branch.OUTDATED_TIMESTAMP)
                .thenComparing(Rank::change)
                .thenComparingLong(Rank::breakCount))
        .map(Rank::branch)
        .toList();
  }

  private static long countDifferentBreaks(List<Cell> own, Branch branch) {
    return own.stream()
        .filter(cell -> cell.kind == Cell.Kind.BREAK && cell.isIn(branch) != cell.isStored)
        .count();
  }

  /** Compares {@code branch} with the base that it shares with the latest other branch. */
  private ChangeKind classifyChange(List<Cell> own, List<Cell> seenByFirst, Branch branch) {
    Branch other = branches.get(branches.getFirst().head() == branch.head() ? 1 : 0);
    List<String> words = listWords(own, cell -> cell.isIn(branch));
    List<List<String>> numbers = listNumbers(words, 1);
    if (numbers.isEmpty()) {
      return ChangeKind.OTHER;
    }
    Predicate<Cell> isInBase = cell -> cell.isInBase(branch, other);
    // Most branches of a long hunk differ from the base in one of its first numbers.
    for (int count = FIRST_CELL_COUNT; count < seenByFirst.size() / 2; count *= 4) {
      List<String> prefix = listWords(seenByFirst.subList(0, count), isInBase);
      List<List<String>> first = listNumbers(prefix.subList(0, Math.max(0, prefix.size() - 1)), 1);
      if (!first.equals(numbers.subList(0, Math.min(first.size(), numbers.size())))) {
        return ChangeKind.NUMBER;
      }
    }
    List<String> baseWords = listWords(seenByFirst, isInBase);
    if (!numbers.equals(listNumbers(baseWords, 1))) {
      return ChangeKind.NUMBER;
    }
    return listNumbers(words, 2).equals(listNumbers(baseWords, 2))
        ? ChangeKind.OTHER
        : ChangeKind.WORD_AFTER_NUMBER;
  }

  private static List<String> listWords(List<Cell> cells, Predicate<Cell> isPresent) {
    StringBuilder text = new StringBuilder();
    cells.stream().filter(isPresent).forEach(cell -> text.append(cell.render()));
    return Words.split(text.toString());
  }

  /** Returns up to {@code wordCount} of {@code words} from each number on. */
  private static List<List<String>> listNumbers(List<String> words, int wordCount) {
    return IntStream.range(0, words.size())
        .filter(index -> Words.hasDigit(words.get(index)))
        .mapToObj(index -> words.subList(index, Math.min(words.size(), index + wordCount)))
        .toList();
  }
}
