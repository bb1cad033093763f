package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.state.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link MarkChange mark changes} whose sentence the merged text shows differently. Each
 * becomes a hidden side; the shown characters do not depend on marks.
 */
final class MarkConflicts {
  /** The cells of a number in {@code branch}, and those with its neighbours that are not shown. */
  private record Version(Branch branch, int from, int wordStart, int wordEnd, int to) {}

  /**
   * The indexes of cells, for one head.
   *
   * @param wordBounds the stored breaks, and the separators that are shown and that the head has
   * @param sentenceBounds those of them that end a sentence
   * @param differences the word parts that are either shown or in the head
   */
  private record HeadIndex(BitSet wordBounds, BitSet sentenceBounds, BitSet differences) {}

  /** A mark with its cells, the version of each head, and the branches whose version is shown. */
  private record LocatedMark(
      DisputedMark mark, List<Cell> cells, List<Version> versions, List<Branch> shown) {
    Version getVersion(Branch branch) {
      return versions.get(branch.head());
    }
  }

  final List<Cell> cells;

  private final Heads heads;
  private final @Nullable HeadIndex[] headIndexes;

  /** {@link Cell#isShown} must be final. */
  MarkConflicts(List<Cell> cells, Heads heads) {
    this.cells = cells;
    this.heads = heads;
    headIndexes = new HeadIndex[heads.size()];
  }

  /**
   * Gives {@code marks} the states of {@code disputed} in the shown version, and lists other
   * changes.
   */
  void mergeMarks(List<DisputedMark> disputed, List<Entry.Markup> marks, List<Hunk> hunks) {
    Map<Integer, List<LocatedMark>> marksBySentence = new LinkedHashMap<>();
    for (DisputedMark mark : disputed) {
      LocatedMark located = locateMark(mark);
      if (located != null) {
        mergeMark(located, marks, hunks);
        marksBySentence
            .computeIfAbsent(
                located.getVersion(located.shown.getFirst()).from, _ -> new ArrayList<>(1))
            .add(located);
      }
    }
    marksBySentence.values().forEach(sentence -> selectOneVersion(sentence, marks, hunks));
  }

  /**
   * Authors who changed different marks of one {@code sentence} would get a number that nobody had.
   */
  private void selectOneVersion(
      List<LocatedMark> sentence, List<Entry.Markup> marks, List<Hunk> hunks) {
    List<LocatedMark> visible =
        sentence.stream()
            .filter(each -> each.cells.stream().anyMatch(cell -> cell.isShown))
            .toList();
    if (visible.size() < 2) {
      return;
    }
    List<Branch> branches = new ArrayList<>(visible.getFirst().shown);
    visible.forEach(each -> branches.retainAll(new HashSet<>(each.shown)));
    BiPredicate<Branch, Branch> hasChange =
        (branch, other) -> visible.stream().anyMatch(each -> each.mark.isChangedBy(branch, other));
    Map<List<Boolean>, Branch> branchesByMarks = new LinkedHashMap<>();
    for (Branch branch : branches) {
      if (branches.stream()
          .noneMatch(other -> hasChange.test(other, branch) && !hasChange.test(branch, other))) {
        branchesByMarks.putIfAbsent(
            visible.stream().map(each -> each.mark.isIn(branch)).toList(), branch);
      }
    }
    List<Branch> rivals = List.copyOf(branchesByMarks.values());
    if (rivals.size() < 2) {
      return;
    }
    Branch winner = rivals.getFirst();
    visible.forEach(each -> each.mark.setPresent(marks, false));
    visible.stream()
        .map(LocatedMark::mark)
        .filter(mark -> mark.isIn(winner))
        .sorted(Comparator.comparingInt(DisputedMark::countCharacters).reversed())
        .forEach(mark -> mark.setPresent(marks, true));
    List<Change> changes =
        visible.stream().flatMap(each -> each.mark.listChanges().stream()).distinct().toList();
    for (Branch rival : rivals.subList(1, rivals.size())) {
      addSide(visible.getFirst().getVersion(rival), winner, changes, hunks);
    }
  }

  /** Returns null if no cell has a character of {@code mark}. */
  private @Nullable LocatedMark locateMark(DisputedMark mark) {
    IntSummaryStatistics indexes =
        IntStream.range(0, cells.size())
            .filter(index -> mark.coversCell(cells.get(index)))
            .summaryStatistics();
    if (indexes.getCount() == 0) {
      return null;
    }
    List<Cell> marked = cells.subList(indexes.getMin(), indexes.getMax() + 1);
    List<Version> versions =
        IntStream.range(0, heads.size())
            .mapToObj(
                head -> findVersion(Branch.ofHead(head, 0), indexes.getMin(), indexes.getMax()))
            .toList();
    return new LocatedMark(mark, marked, versions, listShownBranches(mark, versions));
  }

  private void mergeMark(LocatedMark located, List<Entry.Markup> marks, List<Hunk> hunks) {
    DisputedMark mark = located.mark;
    List<Cell> marked = located.cells;
    List<Version> versions = located.versions;
    List<Branch> shown = located.shown;
    Branch winner =
        shown.stream()
            .filter(
                candidate ->
                    shown.stream()
                        .noneMatch(
                            rival ->
                                mark.isIn(rival) != mark.isIn(candidate)
                                    && mark.isChangedBy(rival, candidate)))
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

      if (!shown.contains(branch)
          && marked.stream().anyMatch(cell -> cell.isIn(branch))
          && (mark.isIn(branch) != mark.isIn(winner) || !isVisible)
          && (isOwnChange(mark, branch, winner, versions)
              || (isCombined && isShown(version.from, version.wordEnd, branch)))) {
        addSide(version, winner, mark.listChanges(), hunks);
      }
    }
  }

  private static boolean isOwnChange(
      DisputedMark mark, Branch branch, Branch winner, List<Version> versions) {
    return mark.isChangedBy(branch, winner)
        && versions.stream()
            .noneMatch(
                other ->
                    mark.isChangedBy(other.branch, branch)
                        && !mark.isChangedBy(branch, other.branch));
  }

  private Version findVersion(Branch branch, int first, int last) {
    HeadIndex index = getHeadIndex(branch);
    return new Version(
        branch,
        index.sentenceBounds.previousSetBit(first) + 1,
        index.wordBounds.previousSetBit(first) + 1,
        index.wordBounds.nextSetBit(last),
        index.sentenceBounds.nextSetBit(last));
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

  private HeadIndex getHeadIndex(Branch branch) {
    HeadIndex index = headIndexes[branch.head()];
    if (index == null) {
      index = createHeadIndex(branch);
      headIndexes[branch.head()] = index;
    }
    return index;
  }

  private HeadIndex createHeadIndex(Branch branch) {
    SentenceBoundaries boundaries = new SentenceBoundaries(cells, List.of(branch));
    HeadIndex result = new HeadIndex(new BitSet(), new BitSet(), new BitSet());
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      if (cell.isWordPart()) {
        result.differences.set(index, cell.isShown != cell.isIn(branch));
      } else if (cell.isStoredBreak() || (cell.isShown && cell.isIn(branch))) {
        result.wordBounds.set(index);
        result.sentenceBounds.set(index, cell.isStoredBreak() || boundaries.isBoundary(index));
      }
    }
    result.wordBounds.set(cells.size());
    result.sentenceBounds.set(cells.size());
    return result;
  }

  private boolean isShown(int from, int to, Branch branch) {
    int difference = getHeadIndex(branch).differences.nextSetBit(from);
    return difference < 0 || difference >= to;
  }
}
