package keel.core.edit.text;

import java.util.ArrayList;
import java.util.List;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.text.UndoRecords;
import keel.core.tree.Joins;

/** Closes and reopens the hidden sides of text conflicts. Their text must have been opened. */
public final class SideOperations {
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
