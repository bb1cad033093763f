package keel.core.text;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.state.Entry;
import keel.core.state.SiteTable;

/**
 * Finds the {@link MarkChange mark changes} whose sentence the merged text shows differently. Each
 * becomes a hidden side; the shown characters do not depend on marks.
 */
record MarkConflicts(List<Cell> cells, Heads heads, SiteTable sites) {
  /** The cells of a number in {@code branch}, and those with its neighbours that are not shown. */
  private record Version(Branch branch, int from, int wordStart, int wordEnd, int to) {}

  /**
   * Gives {@code marks} the state of {@code mark} in the shown version, and lists other changes.
   */
  void mergeMark(DisputedMark mark, List<Entry.Markup> marks, List<Hunk> hunks) {
    IntSummaryStatistics indexes =
        IntStream.range(0, cells.size())
            .filter(index -> mark.coversCell(cells.get(index)))
            .summaryStatistics();
    if (indexes.getCount() == 0) {
      return;
    }
    List<Cell> marked = cells.subList(indexes.getMin(), indexes.getMax() + 1);
    List<Version> versions =
        IntStream.range(0, heads.size())
            .mapToObj(
                head -> findVersion(Branch.ofHead(head, 0), indexes.getMin(), indexes.getMax()))
            .toList();
    List<Branch> shown = listShownBranches(mark, versions);
    Branch winner =
        shown.stream()
            .filter(
                branch ->
                    shown.stream()
                        .noneMatch(
                            other ->
                                mark.isIn(other) != mark.isIn(branch)
                                    && mark.isChangedBy(other, branch)))
            .findFirst()
            .orElse(shown.getFirst());
    boolean isVisible = marked.stream().anyMatch(cell -> cell.isShown);
    if (isVisible) {
      mark.setPresent(marks, mark.isIn(winner));
    }
    boolean isCombined =
        versions.stream().noneMatch(each -> isShown(each.from, each.to, each.branch));
    for (Version version : versions) {
      Branch branch = version.branch;
      boolean isOwnChange =
          mark.isChangedBy(branch, winner)
              && versions.stream()
                  .noneMatch(
                      other ->
                          mark.isChangedBy(other.branch, branch)
                              && !mark.isChangedBy(branch, other.branch));
      if (!shown.contains(branch)
          && marked.stream().anyMatch(cell -> cell.isIn(branch))
          && (mark.isIn(branch) != mark.isIn(winner) || !isVisible)
          && (isOwnChange || (isCombined && isShown(version.from, version.wordEnd, branch)))) {
        addSide(version, winner, mark.listChanges(), hunks);
      }
    }
  }

  private Version findVersion(Branch branch, int first, int last) {
    return new Version(
        branch,
        findRangeBound(first, -1, branch) + 1,
        findWordBound(first, -1, branch) + 1,
        findWordBound(last, 1, branch),
        findRangeBound(last, 1, branch));
  }

  /**
   * Prefers those whose number is shown with its sentence, and then with the rest of it. A number
   * that no branch has is their base, which has no change of {@code mark}.
   */
  private List<Branch> listShownBranches(DisputedMark mark, List<Version> versions) {
    return Stream.<Predicate<Version>>of(
            each -> isShown(each.from, each.to, each.branch),
            each -> isShown(each.wordStart, each.to, each.branch),
            each -> isShown(each.wordStart, each.wordEnd, each.branch),
            each ->
                versions.stream().noneMatch(other -> mark.isChangedBy(each.branch, other.branch)),
            _ -> true)
        .map(filter -> versions.stream().filter(filter).map(Version::branch).toList())
        .filter(branches -> !branches.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  /** The overlapping ranges of one branch form one side, so that a choice gives all its marks. */
  private static void addSide(
      Version version, Branch winner, List<Change> changes, List<Hunk> hunks) {
    Predicate<Branch> isSame = branch -> branch.head() == version.branch.head();
    if (hunks.stream()
        .filter(hunk -> hunk.from() <= version.wordStart && version.wordEnd <= hunk.to())
        .anyMatch(hunk -> hunk.listHiddenSides().stream().anyMatch(isSame))) {
      return;
    }
    int from = version.from;
    int to = version.to;
    for (int index = hunks.size() - 1; index >= 0; index--) {
      Hunk hunk = hunks.get(index);
      if (hunk.from() < to
          && from < hunk.to()
          && hunk.listHiddenSides().stream().anyMatch(isSame)) {
        from = Math.min(from, hunk.from());
        to = Math.max(to, hunk.to());
        hunks.set(
            index,
            new Hunk(
                hunk.from(),
                hunk.to(),
                hunk.sides().stream().filter(isSame.negate()).toList(),
                hunk.showsFirstSide(),
                hunk.equalSides(),
                hunk.sharedSides(),
                hunk.markChanges()));
      }
    }
    hunks.add(
        new Hunk(from, to, List.of(winner, version.branch), true, List.of(), List.of(), changes));
  }

  /** Returns the index of the first sentence boundary that is shown and that {@code author} has. */
  private int findRangeBound(int start, int step, Branch author) {
    SentenceBoundaries boundaries = new SentenceBoundaries(cells, List.of(author));
    int index = findWordBound(start, step, author);
    while (0 <= index
        && index < cells.size()
        && !cells.get(index).isStoredBreak()
        && !boundaries.isBoundary(index)) {
      index = findWordBound(index + step, step, author);
    }
    return index;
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

  private boolean isShown(int from, int to, Branch branch) {
    return cells.subList(from, to).stream()
        .allMatch(cell -> !cell.isWordPart() || cell.isShown == cell.isIn(branch));
  }
}
