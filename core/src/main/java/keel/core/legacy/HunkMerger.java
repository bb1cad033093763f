package keel.core.legacy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.MergeRules;
import keel.core.state.SiteTable;
import keel.core.text.Branch;
import keel.core.text.Cell;
import keel.core.text.Heads;
import keel.core.text.Hunk;
import keel.core.text.Marks;
import keel.core.text.UnchangedWord;

/**
 * Decides which cells are shown. White space that all versions have divides a text into hunks. Each
 * hunk shows one version whole, unless {@link InsertionMerger} can combine them. So every shown
 * word is a word of some version.
 */
final class HunkMerger {
  private record Content(String text, Map<Marks.Format, BitSet> marks) {}

  private final List<Cell> cells;
  private final Heads heads;
  private final SiteTable sites;
  private final MergeRules rules;
  private final List<Hunk> hunks = new ArrayList<>();

  HunkMerger(List<Cell> cells, Heads heads, SiteTable sites, MergeRules rules) {
    this.cells = cells;
    this.heads = heads;
    this.sites = sites;
    this.rules = rules;
  }

  /** Sets {@link Cell#isShown}, and returns the hunks that show one of several versions. */
  List<Hunk> merge(List<Branch> branches) {
    mergeRange(0, cells.size(), branches);
    return hunks;
  }

  private void mergeRange(int from, int to, List<Branch> branches) {
    showBranch(cells.subList(from, to), branches.getFirst());
    for (HunkFinder.Range range : new HunkFinder(cells, branches, rules).findHunks(from, to)) {
      List<Branch> remaining =
          SupersededBranches.removeFrom(cells.subList(range.from(), range.to()), branches, rules);
      if (remaining.size() < branches.size()) { // Fewer versions have more white space in common.
        mergeRange(range.from(), range.to(), remaining);
      } else {
        mergeHunk(range, branches);
      }
    }
  }

  private void mergeHunk(HunkFinder.Range range, List<Branch> branches) {
    List<Cell> hunk = cells.subList(range.from(), range.to());
    Map<Integer, Long> ranksByHead = new HashMap<>();
    branches.forEach(branch -> ranksByHead.put(branch.head(), computeRank(hunk, branch)));
    List<Branch> ranked = new ArrayList<>(branches);
    ranked.sort(Comparator.comparing(branch -> ranksByHead.getOrDefault(branch.head(), 0L)));
    Map<Content, Branch> branchesByText = new HashMap<>();
    List<Branch> distinct = new ArrayList<>();
    List<Branch> typing = new ArrayList<>();
    List<Branch> equal = new ArrayList<>();
    List<Branch> shared = new ArrayList<>();
    for (Branch branch : ranked) {
      Branch twin =
          hasGap(hunk, branch)
              ? null
              : branchesByText.putIfAbsent(readContent(hunk, branch), branch);
      if (twin == null) {
        distinct.add(branch);
      } else if (rules != MergeRules.FORMAT_2
          && twin.head() == ranked.getFirst().head()
          && hunk.stream().anyMatch(cell -> cell.isTypedUnseen(branch, twin))) {
        equal.add(branch);
      } else {
        shared.add(twin);
      }
      if (twin == null
          || new InsertionMerger(cells, range, List.of(twin, branch), rules).areFirstKeystrokes()) {
        typing.add(branch);
      }
    }
    if ((typing.size() > distinct.size()
            && new InsertionMerger(cells, range, typing, rules).tryMerge())
        || (distinct.size() > 1 && new InsertionMerger(cells, range, distinct, rules).tryMerge())) {
      return;
    }
    Branch first = distinct.getFirst();
    // A word is copied across a break only inside a listed conflict.
    boolean isWhole = distinct.size() > 1 ? !hasGap(hunk, first) : Cell.isIntact(hunk, first);
    hunk.forEach(cell -> cell.isShown = isWhole && cell.isIn(first));
    if (rules != MergeRules.FORMAT_2 && hasGap(hunk, first)) {
      UnchangedWord.findCells(hunk, distinct).forEach(cell -> cell.isShown = true);
    }
    hunks.add(
        new Hunk(
            range.from(),
            range.to(),
            distinct,
            isWhole,
            isWhole ? equal : List.of(),
            shared,
            List.of()));
  }

  private Content readContent(List<Cell> hunk, Branch branch) {
    List<Cell> own = hunk.stream().filter(cell -> cell.isIn(branch)).toList();
    return new Content(
        Cell.renderView(own, branch),
        rules == MergeRules.FORMAT_2
            ? Map.of()
            : Marks.computeCoverage(
                new HunkMarks(hunk, heads, sites, rules).renderMarks(own, branch)));
  }

  private static void showBranch(List<Cell> range, Branch branch) {
    range.forEach(cell -> cell.isShown = cell.isIn(branch));
  }

  private static boolean hasGap(List<Cell> hunk, Branch branch) {
    return hunk.stream().anyMatch(cell -> cell.kind == Cell.Kind.GAP && cell.isIn(branch));
  }

  /**
   * The least rank is shown. The tree shows the stored breaks, so a version with exactly those fits
   * it best.
   */
  private static long computeRank(List<Cell> hunk, Branch branch) {
    int defect = hasGap(hunk, branch) ? 2 : Cell.isIntact(hunk, branch) ? 0 : 1;
    return defect * (hunk.size() + 1L)
        + hunk.stream()
            .filter(cell -> cell.kind == Cell.Kind.BREAK && cell.isIn(branch) != cell.isStored)
            .count();
  }
}
