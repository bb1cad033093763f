package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/** Decides which marks the merged text of one family has. */
final class MarkMerger {
  final Node family;
  private final Heads heads;
  private final SiteTable sites;
  private final List<Entry.Markup> marks;
  private final List<Entry.Markup> lostMarks;
  private final List<Entry.MarkTombstone> disputedTombstones;

  MarkMerger(Node family, Heads heads, SiteTable sites) {
    this.family = family;
    this.heads = heads;
    this.sites = sites;
    marks = new ArrayList<>(family.getList(EntryKind.MARK));
    lostMarks = heads.getMarks(family).lostMarks;
    disputedTombstones = listDisputedTombstones();
  }

  /** Brings back the marks that were removed with {@code cells}, which are shown again. */
  void restoreMarks(List<Cell> cells) {
    if (disputedTombstones.isEmpty() && lostMarks.isEmpty()) {
      return;
    }
    CellIndex index = new CellIndex(cells, family.id, sites);
    List<Entry.Markup> removed =
        Stream.concat(
                disputedTombstones.stream()
                    .filter(tombstone -> !Markups.isErasure(tombstone))
                    .map(Entry.MarkTombstone::markup),
                lostMarks.stream())
            .filter(markup -> index.countCharacters(markup) > 0)
            .collect(Collectors.toCollection(ArrayList::new));
    for (Cell cell : cells) {
      for (Iterator<Entry.Markup> rest = removed.iterator(); rest.hasNext(); ) {
        Entry.Markup markup = rest.next();
        if (Markups.countCharacters(markup, cell.text, sites) > 0) {
          Markups.addIfAbsent(marks, markup);
          rest.remove();
        }
      }
    }
  }

  /** Gives the characters that {@code shown} shares with hidden versions only its own marks. */
  void showMarksOf(HunkMarks hunk, Branch shown) {
    hunk.removeHiddenMarks(family, shown, marks);
    hunk.addHiddenMarks(family, shown, marks);
  }

  /** Also adds to {@code hunks} the versions whose {@link MarkChange} it reverts. */
  void addToPatch(Patch patch, MarkConflicts conflicts, List<Hunk> hunks) {
    disputedTombstones.stream().filter(Markups::isErasure).forEach(this::applyErasure);
    List<ResizedMark> resized = heads.getMarks(family).resizedMarks;
    resized.forEach(mark -> mark.mergeVersions(marks, conflicts.cells));
    conflicts.mergeMarks(heads.getMarks(family).disputedMarks, marks, hunks);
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
