package keel.core.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import keel.core.WorkScope;
import keel.core.state.Entry.Markup;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/** A mark on a part of a number, with its {@code changes}, of which some head lacks one. */
public record DisputedMark(
    Node family, Markup markup, List<MarkChange> changes, Heads heads, SiteTable sites) {
  private static final int WORK_PER_MARK = 20;

  public static List<DisputedMark> listAll(Node family, Heads heads, SiteTable sites) {
    return listAll(family, MarkChange.listAll(family), heads, sites);
  }

  static List<DisputedMark> listAll(
      Node family, List<MarkChange> all, Heads heads, SiteTable sites) {
    List<MarkChange> disputed =
        all.stream()
            .filter(each -> !heads.getChange(family, each.markup().id()).isCommon())
            .toList();
    return MarkChange.listDistinctMarks(disputed).stream()
        .map(markup -> of(family, markup, all, heads, sites))
        .toList();
  }

  /**
   * Returns whether the latest change of {@code markup} that {@code branch} has seen removed it.
   */
  public static boolean isRemovedIn(
      Branch branch, Node family, Markup markup, Heads heads, SiteTable sites) {
    DisputedMark mark = of(family, markup, heads.getMarks(family).changes, heads, sites);
    return !mark.changes.isEmpty() && !mark.isIn(branch);
  }

  /**
   * Calls {@link #setPresent} of each of {@code all} for {@code branch}, and leaves only the {@code
   * marks} that pass {@code filter}. A part of a mark that fails it must fail it too.
   */
  static void selectVersions(
      List<DisputedMark> all, Branch branch, List<Markup> marks, Predicate<Markup> filter) {
    // Another mark matters only if it can keep one of these from being added.
    List<DisputedMark> additions = new ArrayList<>(0);
    Predicate<Markup> isRelevant =
        markup ->
            filter.test(markup)
                || additions.stream()
                    .anyMatch(each -> Markups.shareRange(each.markup, markup, each.sites));
    List<DisputedMark> steps = new ArrayList<>(0);
    // A mark of which the branch has seen no change must not erase a part that it has added.
    List<DisputedMark> sorted = new ArrayList<>(all);
    sorted.sort(Comparator.comparing(mark -> mark.hasChangeIn(branch)));
    for (DisputedMark mark : sorted.reversed()) {
      if (!mark.isIn(branch)) {
        steps.add(mark);
      } else if (isRelevant.test(mark.markup)) {
        steps.add(mark);
        additions.add(mark);
      }
    }
    marks.removeIf(isRelevant.negate());
    for (DisputedMark mark : steps.reversed()) {
      WorkScope.addMergeWork((long) WORK_PER_MARK * (1 + marks.size()));
      if (mark.isIn(branch)) {
        mark.setPresent(marks, true);

      } else if (mark.hasChangeIn(branch)
          || !marks.removeIf(other -> Markups.haveSameValue(other, mark.markup))) {
        Markups.eraseRange(marks, mark.markup, _ -> true, isRelevant, mark.family.text, mark.sites);
      }
    }
    additions.forEach(mark -> mark.removeIfNested(marks));
    marks.removeIf(filter.negate());
  }

  private boolean hasChangeIn(Branch branch) {
    return changes.stream().anyMatch(each -> getChange(each).isSeenBy(branch.head()));
  }

  /** Another author has added this mark inside a wider one. */
  private void removeIfNested(List<Markup> marks) {
    if (marks.stream()
        .anyMatch(
            other ->
                Markups.containsRange(other, markup, sites)
                    && !Markups.haveSameValue(other, markup))) {
      marks.removeIf(other -> Markups.haveSameValue(other, markup));
    }
  }

  private static DisputedMark of(
      Node family, Markup markup, List<MarkChange> all, Heads heads, SiteTable sites) {
    return new DisputedMark(
        family,
        markup,
        all.stream().filter(each -> each.coversMark(markup, sites)).toList(),
        heads,
        sites);
  }

  public boolean coversCell(Cell cell) {
    return cell.range.family().id == family.id
        && Markups.countCharacters(markup, cell.text, sites) > 0;
  }

  int countCharacters() {
    return Markups.countCharacters(markup, family.text, sites);
  }

  public boolean isIn(Branch branch) {
    return isInBase(branch, branch);
  }

  /** Returns whether {@code branch} differs from what both branches have seen. */
  public boolean isChangedBy(Branch branch, Branch other) {
    return isIn(branch) != isInBase(branch, other);
  }

  public List<Change> listChanges() {
    return changes.stream().map(this::getChange).filter(change -> !change.isCommon()).toList();
  }

  /** Adds this mark to {@code marks}, or removes it. */
  public void setPresent(List<Markup> marks, boolean isPresent) {
    if (!isPresent) {
      Markups.eraseRange(marks, markup, _ -> true, family.text, sites);
    } else if (marks.stream().noneMatch(other -> Markups.shareRange(other, markup, sites))) {
      marks.add(markup);
    }
  }

  public boolean isInBase(Branch first, Branch second) {
    for (MarkChange each : changes.reversed()) {
      if (getChange(each).isSeenBy(first.head()) && getChange(each).isSeenBy(second.head())) {
        return each.isAddition();
      }
    }
    return !changes.getFirst().isAddition();
  }

  private Change getChange(MarkChange change) {
    return heads.getChange(family, change.markup().id());
  }
}
