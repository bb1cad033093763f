package keel.core.legacy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Branch;
import keel.core.text.DisputedMark;
import keel.core.text.Heads;
import keel.core.text.Hunk;
import keel.core.text.MarkBackups;
import keel.core.text.MarkChange;
import keel.core.text.Markups;
import keel.core.text.Patch;
import keel.core.text.ResizedMark;

/** Decides which marks the merged text of one family has. */
final class MarkMerger {
  final Node family;
  private final Heads heads;
  private final SiteTable sites;
  private final List<Entry.Markup> marks;
  private final List<Entry.Markup> lostMarks;

  MarkMerger(Node family, Heads heads, SiteTable sites) {
    this.family = family;
    this.heads = heads;
    this.sites = sites;
    marks = new ArrayList<>(family.getList(EntryKind.MARK));
    lostMarks = MarkBackups.listLostMarks(family, sites);
  }

  /** Brings back the marks that were removed with {@code text}, which is shown again. */
  void restoreMarks(Text text) {
    for (Entry.MarkTombstone tombstone : listDisputedTombstones()) {
      Entry.Markup markup = tombstone.markup();
      if (!Markups.isErasure(tombstone) && Markups.countCharacters(markup, text, sites) > 0) {
        Markups.addIfAbsent(marks, markup);
      }
    }
    lostMarks.stream()
        .filter(markup -> Markups.countCharacters(markup, text, sites) > 0)
        .forEach(markup -> Markups.addIfAbsent(marks, markup));
  }

  /** Gives the characters that {@code shown} shares with hidden versions only its own marks. */
  void showMarksOf(HunkMarks hunk, Branch shown) {

    marks.removeIf(
        markup ->
            hunk.isOfOtherVersion(family, markup, shown)
                && hunk.hunk().stream()
                    .anyMatch(
                        cell ->
                            cell.isShown
                                && cell.range.family().id == family.id
                                && Markups.countCharacters(markup, cell.text, sites) > 0));
    hunk.addHiddenMarks(family, shown, marks);
  }

  /** Also adds to {@code hunks} the versions whose {@link MarkChange} it reverts. */
  void addToPatch(Patch patch, MarkConflicts conflicts, List<Hunk> hunks) {
    listDisputedTombstones().stream().filter(Markups::isErasure).forEach(this::applyErasure);
    List<ResizedMark> resized = ResizedMark.listAll(family, heads, sites);
    resized.forEach(mark -> mark.mergeVersions(marks, conflicts.cells()));
    DisputedMark.listAll(family, heads, sites)
        .forEach(mark -> conflicts.mergeMark(mark, marks, hunks));
    List<Entry.Markup> stored = family.getList(EntryKind.MARK);
    if (!marks.equals(stored)) {
      // Ids decide how equal ranges nest, so all resized marks are inserted again, in order.
      Predicate<Entry.Markup> isResized =
          markup -> resized.stream().anyMatch(mark -> mark.hasVersion(markup));
      stored.stream()
          .filter(markup -> !marks.contains(markup) || isResized.test(markup))
          .forEach(markup -> patch.removedEntries().add(new Patch.Item<>(family.id, markup)));
      marks.stream()
          .filter(markup -> !stored.contains(markup) || isResized.test(markup))
          .forEach(markup -> patch.insertedEntries().add(new Patch.Item<>(family.id, markup)));
    }
  }

  /**
   * An erasure also applies to the equal marks that its author did not see, such as another
   * removal's remainder.
   */
  private void applyErasure(Entry.MarkTombstone erasure) {
    Entry.Markup erased = Markups.getRemovedMarkup(erasure);
    BitSet viewers = heads.getChange(family, erasure.id()).getViewers(heads.size());
    Markups.eraseRange(
        marks,
        erased,
        markup -> !heads.getChange(family, markup.id()).isSeenByAny(viewers),
        family.text,
        sites);
  }

  private List<Entry.MarkTombstone> listDisputedTombstones() {
    return family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
        .filter(each -> !heads.getChange(family, each.id()).isCommon())
        .toList();
  }
}
