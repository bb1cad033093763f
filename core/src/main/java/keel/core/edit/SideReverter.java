package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Mark;
import keel.core.state.Entry.Markup;
import keel.core.state.Entry.TextSides;
import keel.core.state.Entry.Tombstone;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Inverse;
import keel.core.state.Inverse.RevertSplice;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.MarkChange;
import keel.core.text.Marks;
import keel.core.text.Markups;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.text.UndoRecords;
import keel.core.text.Words;
import keel.core.tree.TextConflicts;
import keel.core.tree.TextDifference;

/**
 * Applies an undo to the hidden sides of text conflicts. A version that the undo returns to the
 * {@link HiddenSide#hasBase base} of a side yields to the other, as it would have before they met.
 */
record SideReverter(
    EditContext edit, TextOperations texts, MarkOperations marks, SideOperations sides) {
  private record OpenSide(Node family, TextSides entry, HiddenSide side) {
    TextRange getRange() {
      return new TextRange(family, OrderKeys.getBoundAfter(entry.lower()), entry.upper());
    }

    boolean containsRange(SplicedRange range) {
      return getRange().containsKey(range.first(), range.sites())
          && getRange().containsKey(range.last(), range.sites());
    }

    boolean touchesRange(SplicedRange range) {
      return TextConflicts.touches(
          new Patch.Item<>(family.id, entry),
          new TextRange(family, range.first(), range.last()),
          range.sites());
    }

    boolean isOpen() {
      return family.findEntry(entry.id()) >= 0
          && new SideIndex(family).listOpenSides(entry).contains(side);
    }
  }

  /**
   * Returns whether {@code text}, a version of the family's, has the base of a side at {@code
   * range}.
   */
  static boolean hasBaseOfSide(Text text, SplicedRange range) {
    SiteTable sites = range.sites();
    return listSides(range.family(), sites, open -> open.touchesRange(range)).stream()
        .anyMatch(open -> open.side.hasBase(open.getRange().slice(text, sites), sites));
  }

  /**
   * Applies the {@code skipped} inverses to the sides that have their text, and returns those. The
   * undo of a redo also reverts the skipped {@code markRemovals}, as the side may be shown by then.
   */
  List<RevertSplice> revertHiddenSides(
      Node family,
      List<RevertSplice> skipped,
      List<Inverse.RevertMark> markRemovals,
      boolean keepsSides) {
    List<RevertSplice> applied = new ArrayList<>();
    for (OpenSide open : listSides(family, edit.sites, _ -> true)) {
      List<RevertSplice> splices =
          skipped.stream().filter(splice -> open.containsRange(getRange(family, splice))).toList();
      if (splices.isEmpty() || !open.isOpen()) {
        continue;
      }
      int start = edit.inverses.size();
      if (!keepsSides && tryRevertSide(open, splices, splices.size() == skipped.size())) {
        applied.addAll(splices);
        groupInverses(
            family,
            start,
            Stream.<Inverse>concat(
                    markRemovals.stream()
                        .filter(
                            each ->
                                each.node() == family.id && isRemovedBy(each.markup(), splices)),
                    splices.reversed().stream())
                .toList());
      } else if (edit.isByUndoingAuthor(open.side.author())) {
        clearBases(open);
      }
    }
    return applied;
  }

  /** Shows a hidden side if {@code reverted} was part of its winner, which is now its base. */
  void promoteSide(Node family, RevertSplice reverted) {
    SplicedRange range = getRange(family, reverted);
    for (OpenSide open :
        listSides(
            family, edit.sites, each -> each.containsRange(range) && !isMarkChange(reverted))) {
      Text shown = open.getRange().slice(family.text, edit.sites);
      if (!open.side.hasBase(shown, edit.sites)
          || !isPartOfWinner(reverted, open)
          || !hasOrderedKeys(open)
          || UndoRecords.hasWithdrawnText(family, open.side, edit.sites)
          || !hasWholeWords(open.getRange(), shown)) {
        continue;
      }
      Text hidden = open.side.toText(edit.sites);
      List<Markup> markups = listMarkups(open.side, hidden);
      if (open.side.hasMarkChange()
          || TextDifference.findCommonParts(shown, hidden, edit.sites).stream()
              .allMatch(part -> haveSameMarks(markups, family.getList(EntryKind.MARK), part))) {
        int start = edit.inverses.size();
        closeSide(open, UndoRecords.createPromotion(open.side));
        // A merge ignores a removal that follows its author's restoration, so these removals yield
        // to a concurrent undo by the side's author.
        for (TextDifference difference : TextDifference.compute(shown, hidden, edit.sites)) {
          edit.texts.restoreCharacters(family.id, difference.getRemoved(shown));
        }
        texts.replaceText(family, shown, hidden);
        for (Markup markup : family.<Markup>getList(EntryKind.MARK)) {
          if (open.side.hasMarkChange()
              && open.containsRange(
                  new SplicedRange(family, markup.first(), markup.last(), edit.sites))
              && MarkChange.listAll(family).stream()
                  .anyMatch(
                      change ->
                          !change.isAddition()
                              && Markups.shareRange(change.markup(), markup, edit.sites))
              && markups.stream().noneMatch(other -> Markups.haveSameValue(other, markup))) {
            marks.removeMarkup(family, markup);
          }
        }
        markups.forEach(markup -> marks.restoreMissingParts(family, markup));
        groupInverses(family, start, List.of());
        return;
      }
    }
  }

  /** Returns whether {@code entry} is a promotion whose range no longer has the promoted text. */
  boolean isChangedPromotion(Node family, TextSides entry) {
    OpenSide promoted = new OpenSide(family, entry, entry.sides().getFirst());
    return UndoRecords.isPromotion(entry)
        && !promoted
            .getRange()
            .slice(family.text, edit.sites)
            .getCharacters()
            .equals(promoted.side.text());
  }

  /** Returns whether a later splice has taken other words into the range of {@code entry}. */
  boolean hasRemovedBound(Node family, TextSides entry) {
    return Stream.of(entry.lower(), entry.upper())
        .filter(
            key ->
                family.text.getRank(key, edit.sites) == family.text.getRankAfter(key, edit.sites))
        .map(key -> new Run(key, 1, Run.ORIGINAL_ONLY))
        .anyMatch(
            bound ->
                family.listTombstones().stream()
                    .anyMatch(
                        each ->
                            each.toRun().countSharedCharacters(bound) > 0
                                && OrderKeys.sharesRunPrefix(each.key(), bound.key())));
  }

  /** Returns whether {@code splices} removed characters of {@code markup}, and inserted none. */
  private boolean isRemovedBy(Markup markup, List<RevertSplice> splices) {
    Predicate<Text> isMarked = text -> Markups.countCharacters(markup, text, edit.sites) > 0;
    return splices.stream().map(RevertSplice::removed).anyMatch(isMarked)
        && splices.stream().map(RevertSplice::inserted).noneMatch(isMarked);
  }

  private void groupInverses(Node family, int start, List<Inverse> splices) {
    List<Inverse> added = edit.inverses.subList(start, edit.inverses.size());
    List<Inverse> steps = List.copyOf(added);
    added.clear();
    edit.inverses.add(new Inverse.RevertSideChange(family.id, steps, splices));
  }

  private static boolean isPartOfWinner(RevertSplice splice, OpenSide open) {
    LongArrayList ids = new LongArrayList();
    for (Run run : splice.inserted().getRuns()) {
      run.slice(0, 1).forEachId(ids::add);
      run.forEachId(ids::add);
    }
    for (Run run : splice.removed().getRuns()) {
      open.family.<Tombstone>getList(EntryKind.TOMBSTONE).stream()
          .filter(tombstone -> tombstone.toRun().countSharedCharacters(run) > 0)
          .forEach(tombstone -> ids.add(tombstone.id()));
    }
    return UndoRecords.streamWinners(open.family, open.entry.winner())
        .anyMatch(
            winner ->
                ids.longStream().anyMatch(id -> PackedIds.isCovered(id, new long[] {winner})));
  }

  /**
   * Later typing can narrow the bounds of a side, so that restoring it by keys would fuse words.
   */
  private boolean hasOrderedKeys(OpenSide open) {
    return open.getRange()
        .slice(open.side.toText(edit.sites), edit.sites)
        .getCharacters()
        .equals(open.side.text());
  }

  /** Reverts only a part of the side if the {@code splices} {@code areComplete}. */
  private boolean tryRevertSide(OpenSide open, List<RevertSplice> splices, boolean areComplete) {
    Text before = open.side.toText(edit.sites);
    Text text = before;
    boolean hasSeenWords =
        areComplete && splices.stream().allMatch(this::isOwnTyping) && hasOrderedKeys(open);
    for (RevertSplice splice : splices) {
      SplicedRange range = getRange(open.family, splice);
      int start = text.getRank(range.first(), edit.sites);
      int end = text.getRankAfter(range.last(), edit.sites);
      if (EqualChanges.isTypedByOthers(open.family, text.slice(start, end))
          || (!isMarkChange(splice)
              && !TextDifference.findCommonParts(open.family.text, splice.inserted(), edit.sites)
                  .isEmpty())
          || !TextDifference.compute(text.slice(start, end), splice.inserted(), edit.sites)
              .isEmpty()) {
        return false;
      }
      String characters = text.getCharacters();
      Text word = text.slice(Words.findStart(characters, start), Words.findEnd(characters, end));
      hasSeenWords &=
          MarkChange.listAll(open.family).stream()
                  .noneMatch(
                      change -> Markups.countCharacters(change.markup(), word, edit.sites) > 0)
              && splice.before() != null
              && splice.after() != null
              && Surroundings.of(characters, start, end)
                  .hasEdgeWordsOf(new Surroundings(splice.before(), splice.after()))
              && Surroundings.of(characters, start, end)
                  .allowsReplacement(
                      splice.inserted().getCharacters(),
                      splice.removed().getCharacters(),
                      new Surroundings(splice.before(), splice.after()));
      text = text.replace(start, end - start, null, "").insertAll(splice.removed(), edit.sites);
    }
    HiddenSide rest =
        HiddenSide.of(open.side.author(), open.family.id, text, computeMarks(open, before, text));
    boolean revertsMarks = splices.stream().anyMatch(this::isMarkChange);
    List<Mark> shownMarks =
        Markups.renderMarks(open.family.getList(EntryKind.MARK), text, edit.sites);
    boolean isAuthor = edit.isByUndoingAuthor(open.side.author());
    if (open.side.hasBase(text, edit.sites)
        && (!open.side.hasMarkChange()
            || (revertsMarks && isAuthor && countDifferences(rest.marks(), shownMarks) == 1))) {
      HiddenSide base =
          HiddenSide.of(
              rest.author(), open.family.id, text, revertsMarks ? shownMarks : rest.marks());
      closeSide(open, UndoRecords.createWithdrawal(open.side, base));
      return true;
    }
    if (!hasSeenWords || !isAuthor || revertsMarks || rest.text().equals(open.side.text())) {
      return false;
    }
    closeSide(open, List.of(open.side));
    long baseHash = open.side.hashBase(edit.sites);
    sides.setSideOpen(
        open.family,
        copyEntry(
            open,
            List.of(
                rest.withBaseDelta(
                    HiddenSide.encodeBaseDelta(
                        baseHash - text.hashIdentities(edit.sites), open.side.hasMarkChange())))),
        true);
    return true;
  }

  /** See {@link MarkSnapshot}. */
  private boolean isMarkChange(RevertSplice splice) {
    return TextDifference.compute(splice.removed(), splice.inserted(), edit.sites).isEmpty();
  }

  /** An undo inserts older characters, and its redo must not take those out of a side. */
  private boolean isOwnTyping(RevertSplice splice) {
    long[] ids = Arrays.stream(splice.inserted().getRuns()).mapToLong(Run::getNewestId).toArray();
    return Arrays.stream(ids)
        .allMatch(
            id ->
                edit.isByUndoingAuthor(id)
                    && Arrays.stream(splice.removed().getRuns())
                        .noneMatch(run -> PackedIds.isCovered(id, new long[] {run.getNewestId()})));
  }

  private static long countDifferences(List<Mark> first, List<Mark> second) {
    return Stream.concat(first.stream(), second.stream())
        .filter(mark -> first.contains(mark) != second.contains(mark))
        .distinct()
        .count();
  }

  /** A side that its author has tried to undo is shown only by a choice. */
  private void clearBases(OpenSide open) {
    edit.removeEntry(open.family.id, open.entry.id());
    edit.insertEntry(
        open.family.id,
        open.entry
            .withSides(open.entry.sides().stream().map(side -> side.withBaseDelta(0)).toList())
            .copy(edit.createId(), false));
  }

  /** The characters that {@code after} restores get the marks that the family has or had there. */
  private List<Mark> computeMarks(OpenSide open, Text before, Text after) {
    List<Markup> markups = new ArrayList<>(listMarkups(open.side, before));
    Markups.listPresentAndRemoved(open.family).stream()
        .filter(
            markup ->
                TextDifference.compute(before, after, edit.sites).stream()
                    .anyMatch(
                        each ->
                            Markups.countCharacters(markup, each.getInserted(after), edit.sites)
                                > 0))
        .forEach(markups::add);
    return Markups.renderMarks(markups, after, edit.sites).stream().distinct().toList();
  }

  private boolean haveSameMarks(List<Markup> first, List<Markup> second, Text text) {
    return Marks.computeCoverage(Markups.renderMarks(first, text, edit.sites))
        .equals(Marks.computeCoverage(Markups.renderMarks(second, text, edit.sites)));
  }

  /** Returns whether one paragraph has {@code shown}, the text of {@code range}, between spaces. */
  private boolean hasWholeWords(TextRange range, Text shown) {
    TextLocation start = TextLocation.ofKey(edit.nodes, range.family().id, range.lower());
    TextLocation end = TextLocation.ofKey(edit.nodes, range.family().id, range.upper());
    return start.text().node() == end.text().node()
        && end.offset() - start.offset() == shown.length()
        && Words.findStart(start.text(), start.offset()) == start.offset()
        && Words.findEnd(end.text(), end.offset()) == end.offset();
  }

  /** Closes only the side of {@code open}, which is the first of {@code closedSides}. */
  private void closeSide(OpenSide open, List<HiddenSide> closedSides) {
    TextSides closed = copyEntry(open, closedSides);
    if (!UndoRecords.isPromotion(closed)) {
      closed =
          new SideContexts(edit).addContext(closed, new Patch.Item<>(open.family.id, open.entry));
    }
    if (open.entry.sides().size() == 1) {
      edit.removeEntry(open.family.id, open.entry.id());
    }
    sides.setSideOpen(open.family, closed, false);
  }

  private TextSides copyEntry(OpenSide open, List<HiddenSide> newSides) {
    return open.entry.withSides(newSides).copy(edit.createId(), false);
  }

  private SplicedRange getRange(Node family, RevertSplice splice) {
    return SplicedRange.of(family, splice.removed(), splice.inserted(), edit.sites);
  }

  private static List<Markup> listMarkups(HiddenSide side, Text text) {
    return side.marks().stream()
        .map(
            mark ->
                new Markup(
                    PackedIds.NONE,
                    text.getKey(mark.from()),
                    text.getKey(mark.to() - 1),
                    mark.type(),
                    mark.attributes()))
        .toList();
  }

  /** Returns the open sides whose base is known; first those that a redo has hidden again. */
  private static List<OpenSide> listSides(
      Node family, SiteTable sites, Predicate<OpenSide> filter) {
    List<OpenSide> found =
        family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(entry -> !entry.isClosed() && entry.upperFamily() == family.id)
            // Its bounds are reversed if its paragraphs were joined in the other order.
            .filter(entry -> OrderKeys.compare(entry.lower(), entry.upper(), sites) < 0)
            .flatMap(entry -> entry.sides().stream().map(side -> new OpenSide(family, entry, side)))
            .filter(open -> open.side.baseDelta() != 0 && filter.test(open))
            .filter(
                open -> open.side.sources().stream().allMatch(each -> each.family() == family.id))
            .toList();
    if (found.isEmpty()) {
      return found;
    }
    SideIndex index = new SideIndex(family);
    return found.stream()
        .filter(open -> index.listOpenSides(open.entry).contains(open.side))
        .sorted(Comparator.comparing(open -> !open.entry.isReopened()))
        .toList();
  }
}
