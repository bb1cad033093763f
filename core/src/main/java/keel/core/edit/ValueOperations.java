package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.tree.ConflictFinder;
import keel.core.tree.NodeViews;
import org.jspecify.annotations.Nullable;

/** Relabel, set attribute and dismiss: the operations that replace the values that they saw. */
final class ValueOperations {
  private final EditContext edit;

  ValueOperations(EditContext edit) {
    this.edit = edit;
  }

  /** Sets the label, whose {@code name} is empty, or an attribute; null removes the value. */
  void setValue(Node node, EntryKind kind, String name, @Nullable String value) {
    setValue(node, kind, name, value, edit.timestamp);
  }

  private void setValue(
      Node node, EntryKind kind, String name, @Nullable String value, long timestamp) {
    String previous = getValue(node, kind, name);
    boolean wasInitial = true;
    BoundaryCopies copies = new BoundaryCopies(edit);
    for (Entry.Value entry : node.<Entry.Value>getList(kind)) {
      if (entry.name().equals(name)) {
        wasInitial &= entry.isInitial();
        copies.removeEntry(node, entry);
      }
    }
    if (value != null) {
      long id = edit.createId();
      edit.insertEntry(node.id, new Entry.Value(id, kind, timestamp, name, value));
      if (timestamp != 0) {
        copies.copyStart(node, id);
      }
    }
    edit.inverses.add(new Inverse.RevertValue(node.id, kind, name, value, previous, wasInitial));
  }

  /**
   * Withdraws a value. A concurrent value takes over; without one, the previous value does. That
   * loses to every concurrent change.
   */
  void revertValue(Node node, Inverse.RevertValue inverse) {
    EntryKind kind = inverse.kind();
    String name = inverse.name();
    String value = inverse.value();
    boolean isPresent = false;
    String concurrent = null;
    for (Entry.Value entry : node.<Entry.Value>getList(kind)) {
      if (entry.name().equals(name)) {
        if (entry.value().equals(value)) {
          isPresent = true;
        } else if (concurrent == null) {
          concurrent = entry.value();
        }
      }
    }
    if (concurrent == null) {
      if (isPresent || value == null) {
        setValue(
            node,
            kind,
            name,
            inverse.previous(),
            inverse.wasInitial() ? 0 : Entry.Value.REINSTATED_TIMESTAMP);
      }
    } else if (isPresent) {
      for (Entry.Value entry : node.<Entry.Value>getList(kind)) {
        if (entry.name().equals(name) && entry.value().equals(value)) {
          new BoundaryCopies(edit).removeEntry(node, entry);
        }
      }
      edit.inverses.add(new Inverse.RevertValue(node.id, kind, name, concurrent, value, false));
    }
  }

  /** Does nothing if the conflict has been closed meanwhile. */
  void dismissConflict(String conflictId) {
    int separator = conflictId.indexOf(ConflictFinder.ID_SEPARATOR);
    Id nodeId = separator < 0 ? null : Id.parse(conflictId.substring(0, separator));
    if (nodeId == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_CONFLICT,
          "'" + conflictId + "' is not the id of a conflict");
    }
    Node node = edit.getNode(nodeId);
    LongArrayList fingerprints = new LongArrayList();
    for (Conflict conflict : ConflictFinder.findAll(edit.nodes, node)) {
      fingerprints.add(ConflictFinder.getFingerprint(conflict));
    }
    for (Entry.Dismissal dismissal : node.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
      if (!fingerprints.contains(dismissal.fingerprint())) {
        edit.removeEntry(node.id, dismissal.id());
      }
    }
    for (Conflict conflict : ConflictFinder.findOpen(edit.nodes, node)) {
      if (conflict.id().equals(conflictId)) {
        for (Conflict piece : ConflictFinder.findOpenPieces(edit.nodes, node, conflict)) {
          edit.insertEntry(
              node.id, new Entry.Dismissal(edit.createId(), ConflictFinder.getFingerprint(piece)));
        }
      }
    }
  }

  private static @Nullable String getValue(Node node, EntryKind kind, String name) {
    return kind == EntryKind.LABEL
        ? NodeViews.getLabel(node)
        : NodeViews.getAttributes(node).get(name);
  }
}
