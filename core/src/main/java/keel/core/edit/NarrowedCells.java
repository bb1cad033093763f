package keel.core.edit;

import java.util.Collection;
import java.util.List;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.table.EntryCopies;
import keel.core.table.SpanWitnesses;
import keel.core.table.VisibleCopies;

/**
 * Keeps an undo from giving rows or columns a value that a merged cell got after they had left it.
 * An edit that takes slots from a cell ends with a <i>guard</i>, which has the hash of its content.
 */
record NarrowedCells(EditContext edit, DocumentView view) {
  /** Call it after the last operation. No state keeps a guard; a revert reads it from the edit. */
  void recordGuards(Collection<Id> narrowedEntries) {
    for (Id id : narrowedEntries) {
      NodeView entry = view.getNode(id);
      if (!entry.state().isVisible()) {
        continue;
      }
      long node = edit.sites.pack(entry.id());
      Entry.Value guard =
          new Entry.Value(
              edit.createId(),
              EntryKind.ATTRIBUTE,
              edit.timestamp,
              SpanWitnesses.GUARD,
              hashContent(entry));
      edit.insertEntry(node, guard);
      edit.removeEntry(node, guard.id());
      edit.inverses.add(new Inverse.RevertValues(node, List.of(), List.of(guard)));
    }
  }

  static boolean isGuard(Inverse inverse) {
    return inverse instanceof Inverse.RevertValues change
        && change.after().stream().anyMatch(SpanWitnesses::isGuard);
  }

  /** Returns whether the cell of {@code guard}, or a copy that replaces it, has other content. */
  boolean hasChangedContent(Inverse guard) {
    String hash = ((Inverse.RevertValues) guard).after().getFirst().value();
    NodeView entry = view.getNode(edit.sites.unpack(guard.node()));
    List<Id> shown =
        entry.state().isVisible()
            ? List.of(entry.id())
            : new VisibleCopies(view).listCopies(entry.id());
    return shown.stream().anyMatch(id -> !hashContent(view.getNode(id)).equals(hash));
  }

  private String hashContent(NodeView entry) {
    return new EntryCopies(view, entry).hashContent(entry);
  }
}
