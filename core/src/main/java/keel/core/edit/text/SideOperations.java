package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keel.core.conflict.SideTypists;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.text.UndoRecords;
import keel.core.tree.Joins;

/** Closes and reopens the hidden sides of text conflicts. Their text must have been opened. */
public final class SideOperations {
  /** The undo of a typist's change credits the side to the previous one. */
  private static final int MAX_TYPIST_COUNT = 4;

  private final EditContext edit;
  private final List<SplicedRange> deferredRanges = new ArrayList<>(0);
  private boolean isDeferring;

  public SideOperations(EditContext edit) {
    this.edit = edit;
  }

  void closeSides(TextConflict conflict) {
    List<Patch.Item<Entry.TextSides>> items = new ArrayList<>(conflict.entries());
    if (items.size() <= SideRanges.MAX_ENTRY_COUNT) {
      items.replaceAll(
          item ->
              new Patch.Item<>(
                  item.family(), new SideContexts(edit).addContext(item.content(), item)));
    }
    for (Patch.Item<Entry.TextSides> item : items) {
      setSideOpen(edit.nodes.getNode(item.family()), item.content(), false);
    }
  }

  /**
   * Runs a {@code step} of an undo, whose text may equal a hidden side only until the next step.
   */
  void runWithoutClosing(Runnable step) {
    isDeferring = true;
    step.run();
    isDeferring = false;
  }

  public void closeDeferredSides() {
    deferredRanges.forEach(this::closeEqualSides);
    deferredRanges.clear();
  }

  /** Closes each conflict at {@code range} whose hidden sides the author has just written. */
  void closeEqualSides(SplicedRange range) {
    if (!TextConflicts.mayHaveConflict(range.family())) {
      return;
    }
    if (isDeferring) {
      deferredRanges.add(range);
      return;
    }
    Node host = edit.nodes.getNode(Joins.findHost(edit.nodes, range.getFirstMember()));
    TextRange keys = new TextRange(range.family(), range.first(), range.last());
    for (Entry.TextSides entry : range.family().<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
      if (!entry.isClosed()
          && entry.sides().size() > 1
          && TextConflicts.touches(new Patch.Item<>(range.family().id, entry), keys, edit.sites)) {
        return; // No text equals two sides.
      }
    }
    for (TextConflict conflict :
        TextConflicts.findAmong(
            edit.nodes, host, side -> TextConflicts.touches(side, keys, edit.sites))) {
      if (!conflict.isDisputed()) {
        closeSides(conflict);
      }
    }
  }

  /**
   * Credits each shown side that {@code splice} has changed to its author, unless it is an undo.
   */
  void recordTypist(SplicedRange range, Inverse.RevertSplice splice) {
    Node family = range.family();
    if (isDeferring || !family.hasKind(EntryKind.TEXT_SIDE)) {
      return;
    }
    int[] removedKey =
        Arrays.stream(splice.removed().getRuns())
            .filter(run -> !edit.requestingAuthor.test(run.getNewestId()))
            .map(Run::key)
            .findFirst()
            .orElse(null);
    if (removedKey == null
        && Arrays.stream(splice.inserted().getRuns())
            .noneMatch(run -> edit.isNew(run.getNewestId()))) {
      return;
    }
    TextRange keys = new TextRange(family, range.first(), range.last());
    List<Entry.TextSides> touched =
        family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(entry -> !entry.isClosed() && entry.winner() != PackedIds.NONE)
            .filter(
                entry ->
                    TextConflicts.touches(new Patch.Item<>(family.id, entry), keys, edit.sites))
            .toList();
    LongSet winners = SideTypists.selectShownWinners(family, touched, edit.sites);
    for (Entry.TextSides entry : touched) {
      if (winners.remove(entry.winner())
          && !edit.requestingAuthor.test(SideTypists.findAuthor(family, entry, edit.sites))) {
        pruneTypists(family, entry.winner());
        edit.insertEntry(
            family.id,
            new Entry.SideTypist(
                edit.createId(), edit.timestamp, entry.winner(), edit.getFirstId(), removedKey));
      }
    }
  }

  /** Makes room for a typist of {@code winner}, and removes those of closed conflicts. */
  private void pruneTypists(Node family, long winner) {
    LongSet openWinners =
        LongOpenHashSet.toSet(
            family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
                .filter(entry -> !entry.isClosed())
                .mapToLong(Entry.TextSides::winner));
    Stream.concat(
            SideTypists.listTypists(family, winner, edit.sites).stream().skip(MAX_TYPIST_COUNT - 1),
            family.<Entry.SideTypist>getList(EntryKind.SIDE_TYPIST).stream()
                .filter(typist -> !openWinners.contains(typist.winner())))
        .toList()
        .forEach(typist -> edit.removeEntry(family.id, typist.id()));
  }

  /** A closed entry stays, to close the copy that a concurrent edit may have stored. */
  void setSideOpen(Node family, Entry.TextSides recorded, boolean isOpen) {
    edit.texts.openText(family);
    Entry.TextSides side = SideContexts.removeContext(recorded);
    Entry.TextSides stored = isOpen ? side.withSides(UndoRecords.listReopenedSides(side)) : side;
    for (Entry.TextSides other : family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
      if (isOpen
          ? other.isClosed()
              && side.sides().stream().anyMatch(each -> SideIndex.closes(other, side, each))
          : other.id() == side.id()) {
        edit.removeEntry(family.id, other.id());
        stored = isOpen ? stored.copyAsReopened() : stored;
      }
    }
    stored = stored.copy(edit.createId(), !isOpen);
    edit.insertEntry(family.id, stored);
    Patch.Item<Entry.TextSides> extended =
        isOpen
            ? new SideContexts(edit).extendSides(new Patch.Item<>(family.id, stored), recorded)
            : null;
    if (extended == null) {
      edit.inverses.add(new Inverse.RevertEntry(family.id, recorded, isOpen));
    } else {
      edit.removeEntry(family.id, stored.id());
      edit.insertEntry(extended.family(), extended.content());
      edit.inverses.add(new Inverse.RevertEntry(extended.family(), extended.content(), true));
    }
  }
}
