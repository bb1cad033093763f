package keel.core.edit.text;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import keel.core.text.Confirmations;
import keel.core.text.Patch;
import keel.core.text.Sentences;
import keel.core.text.TextRange;
import keel.core.text.Words;

/** Keeps an undo from silently reverting a change that another author made too, concurrently. */
record EqualChanges(EditContext edit) {
  /** A choice in a conflict does not count: it is its own author, and its undo leaves it. */
  static boolean isTypedByOthers(Node family, Text typed) {
    return family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(entry -> Confirmations.isConfirmation(entry) && entry.id() != entry.winner())
        .flatMap(entry -> entry.sides().getFirst().sources().stream())
        .anyMatch(
            source ->
                Arrays.stream(typed.getRuns())
                    .anyMatch(
                        run -> !run.isRestored() && run.countSharedCharacters(source.run()) > 0));
  }

  /**
   * Call it before {@code removed} is restored. If someone else removed it too and has not undone
   * that, the present text becomes their side of a conflict.
   */
  void keepOtherRemoval(SplicedRange range, Text removed) {
    Node family = range.family();
    List<Entry.Tombstone> tombstones =
        family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE).stream()
            .filter(each -> overlaps(removed, each.toRun()))
            .toList();
    Entry.Tombstone own =
        tombstones.stream()
            .filter(each -> edit.isByUndoingAuthor(each.id()) || edit.isOwnSite(each.id()))
            .max(Comparator.comparingInt(Entry.Tombstone::generation))
            .orElse(null);
    TextRange keys = new TextRange(family, range.first(), range.last());
    if (own == null
        || tombstones.size() == 1
        || family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .anyMatch(
                entry ->
                    TextConflicts.touches(new Patch.Item<>(family.id, entry), keys, edit.sites))) {
      return;
    }
    tombstones.stream()
        .filter(
            each ->
                !edit.isByUndoingAuthor(each.id())
                    && !edit.isOwnSite(each.id())
                    && each.copy() == own.copy()
                    && tombstones.stream()
                        .noneMatch(
                            later ->
                                later.copy() > each.id()
                                    && PackedIds.getSiteIndex(later.copy())
                                        == PackedIds.getSiteIndex(each.id()))
                    && each.toRun().countSharedCharacters(own.toRun()) > 0)
        .findFirst()
        .ifPresent(
            other -> insertSide(range.locateStart(edit.nodes), other.id(), own.id(), removed));
  }

  private void insertSide(TextLocation start, long author, long ownId, Text removed) {
    Revision text = start.text();
    int from = Sentences.findStart(text, start.offset());
    int to = Sentences.findEnd(text, start.offset());
    if (!Words.hasDigit(text.subSequence(from, to) + removed.getCharacters())) {
      from = Words.findStart(text, start.offset());
      to = Words.findEnd(text, start.offset());
    }
    HiddenSide side =
        SideReader.of(NodeText.of(edit.nodes, edit.nodes.getNode(text.node())), edit.sites)
            .readSide(author, from, to);
    Patch.Item<Entry.TextSides> item =
        SideRanges.createEntry(edit, text, from, to, ownId, List.of(side));
    Entry.TextSides entry = item.content();
    edit.insertEntry(item.family(), entry);
    // This closes the side that a concurrent undo by the other author writes for this one.
    HiddenSide own = new HiddenSide(ownId, side.text(), List.of(), List.of());
    edit.insertEntry(
        item.family(),
        new Entry.TextSides(
            edit.createId(),
            author,
            entry.lower(),
            entry.upperFamily(),
            entry.upper(),
            true,
            List.of(own)));
  }

  private static boolean overlaps(Text text, Run other) {
    return Arrays.stream(text.getRuns()).anyMatch(run -> run.countSharedCharacters(other) > 0);
  }
}
