package keel.core.edit;

import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import org.jspecify.annotations.Nullable;

/** Relabel and set attribute: the operations that replace the values that they saw. */
final class ValueOperations {
  private final EditContext edit;

  ValueOperations(EditContext edit) {
    this.edit = edit;
  }

  /** Sets the label, whose {@code name} is empty, or an attribute; null removes the value. */
  void setValue(Node node, EntryKind kind, String name, @Nullable String value) {
    setValue(node, kind, name, value, edit.timestamp, null);
  }

  /** Replaces only the label {@code seen}, unless that is null. */
  void setLabel(Node node, String label, @Nullable String seen) {
    setValue(node, EntryKind.LABEL, "", label, edit.timestamp, seen);
  }

  private void setValue(
      Node node,
      EntryKind kind,
      String name,
      @Nullable String value,
      long timestamp,
      @Nullable String seen) {
    List<Entry.Value> replaced =
        node.<Entry.Value>getList(kind).stream()
            .filter(
                entry -> entry.name().equals(name) && (seen == null || seen.equals(entry.value())))
            .toList();
    BoundaryCopies copies = new BoundaryCopies(edit);
    replaced.forEach(entry -> copies.removeEntry(node, entry));
    boolean wasInitial = !replaced.isEmpty() && replaced.stream().allMatch(Entry.Value::isInitial);
    String previous = replaced.isEmpty() ? null : replaced.getFirst().value();
    if (replaced.stream().map(Entry.Value::value).distinct().count() > 1) {
      previous = null; // An undo reopens the conflict instead.
      replaced.forEach(entry -> edit.inverses.add(new Inverse.RevertEntry(node.id, entry, false)));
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
            inverse.wasInitial() ? 0 : Entry.Value.REINSTATED_TIMESTAMP,
            null);
      } else {
        edit.reportSkipped(node.id);
      }
    } else if (isPresent) {
      for (Entry.Value entry : node.<Entry.Value>getList(kind)) {
        if (entry.name().equals(name) && entry.value().equals(value)) {
          new BoundaryCopies(edit).removeEntry(node, entry);
        }
      }
      edit.inverses.add(new Inverse.RevertValue(node.id, kind, name, concurrent, value, false));
    } else {
      edit.reportSkipped(node.id);
    }
  }

  /** Adds or removes the side {@code value} of a conflict. */
  void setSidePresent(Node node, Entry.Value value, boolean isPresent) {
    for (Entry.Value entry : node.<Entry.Value>getList(value.kind())) {
      if (entry.name().equals(value.name())
          && entry.timestamp() == value.timestamp()
          && entry.value().equals(value.value())) {
        new BoundaryCopies(edit).removeEntry(node, entry);
      }
    }
    if (isPresent) {
      edit.insertEntry(
          node.id,
          new Entry.Value(
              edit.createId(), value.kind(), value.timestamp(), value.name(), value.value()));
    }
    edit.inverses.add(new Inverse.RevertEntry(node.id, value, isPresent));
  }
}
