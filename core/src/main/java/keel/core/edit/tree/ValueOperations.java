package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import keel.core.conflict.AttributeScopes;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.table.ColumnPins;
import org.jspecify.annotations.Nullable;

/** Relabel and set attribute: the operations that replace the values that they saw. */
public final class ValueOperations {
  /** A retraction matters only while an undo races with it, so a node keeps a few. */
  private static final int MAX_RETRACTION_COUNT = 16;

  private final EditContext edit;
  private final BoundaryCopies copies;

  public ValueOperations(EditContext edit) {
    this.edit = edit;
    copies = new BoundaryCopies(edit);
  }

  /** Replaces only the label {@code seen}, unless that is null. */
  public void setLabel(Node node, String label, @Nullable String seen) {
    setValue(node, EntryKind.LABEL, "", label, seen);
  }

  public void setAttribute(Node node, String name, @Nullable String value) {
    setAttribute(node, name, value, null);
  }

  /** A null {@code value} removes the attribute. {@code seen} is as in {@link #setLabel}. */
  public void setAttribute(Node node, String name, @Nullable String value, @Nullable String seen) {
    setValue(node, EntryKind.ATTRIBUTE, name, value, seen);
  }

  private void setValue(
      Node node, EntryKind kind, String name, @Nullable String value, @Nullable String seen) {
    List<Entry.Value> before = listValues(node, kind, name);
    List<Entry.Value> values = new ArrayList<>(before);
    values.removeIf(entry -> seen == null || seen.equals(entry.value()));
    if (value != null) {
      values.add(new Entry.Value(PackedIds.NONE, kind, edit.timestamp, name, value));
    }
    recordScope(node, kind, name, false);
    replaceValues(node, kind, name, before, values);
  }

  /**
   * Withdraws the values that a change added. A concurrent value takes over; without one, the
   * replaced values do, with their timestamps. Returns false if someone has changed it since.
   */
  public boolean revertValues(Node node, Inverse.RevertValues change) {
    if (change.before().isEmpty() && change.after().isEmpty()) {
      return true;
    }
    Entry.Value sample = (change.after().isEmpty() ? change.before() : change.after()).getFirst();
    List<Entry.Value> current = listValues(node, sample.kind(), sample.name());
    List<Entry.Value> added = subtractValues(change.after(), change.before());
    List<Entry.Value> result = subtractValues(current, added);
    List<Entry.Value> replaced = subtractValues(change.before(), change.after());
    List<Entry.Value> fallbacks =
        current.stream()
            .filter(value -> value.isInitial() && hasOrigin(replaced, value.origin()))
            .toList();
    boolean hasOthers =
        !subtractValues(
                subtractValues(current, change.after()), added.isEmpty() ? List.of() : fallbacks)
            .isEmpty();
    if (added.isEmpty() ? hasOthers : result.size() == current.size()) {
      return false;
    }
    if (!hasOthers) {
      result.addAll(replaced);
    } else if (!replaced.isEmpty()) {
      // The other value may be undone concurrently. Without a timestamp, this one is no conflict.
      Entry.Value value = replaced.getFirst();
      result.add(
          new Entry.Value(
              value.id(), value.kind(), 0, value.name(), value.value(), value.origin()));
    }
    // A redo retracts the values that it replaces, which nobody has thereby rejected.
    if (current.stream()
        .noneMatch(value -> value.id() == value.origin() && hasOrigin(added, value.origin()))) {
      removeRetractions(node, result, _ -> true);
    }
    recordScope(node, sample.kind(), sample.name(), true);
    replaceValues(node, sample.kind(), sample.name(), current, result);
    removeRetractions(
        node,
        subtractValues(change.before(), change.after()),
        id -> !edit.isNew(id) && edit.isByUndoingAuthor(id));
    return true;
  }

  /**
   * Replaces {@code before} by {@code values} in a label or attribute. One without an origin is
   * new.
   */
  private void replaceValues(
      Node node, EntryKind kind, String name, List<Entry.Value> before, List<Entry.Value> values) {
    for (Entry.Value entry : node.<Entry.Value>getList(kind)) {
      if (entry.name().equals(name) && !hasOrigin(values, entry.origin())) {
        copies.removeEntry(node, entry);
        // An attribute's new value can be removed later, which would uncover a restored one.
        // A restored side of a conflict would reopen that.
        boolean staysReplaced =
            before.size() == 1
                && hasOrigin(values, PackedIds.NONE)
                && (kind == EntryKind.LABEL || entry.isLayout());
        // A concurrent redo deletes the entries of a column again, so it must delete the column
        // too.
        if (before.contains(entry) && !staysReplaced && !ColumnPins.isColumnDeletion(name)) {
          retractValue(node, entry);
        }
      }
    }
    for (Entry.Value value : values) {
      if (!hasOrigin(node.getList(kind), value.origin())) {
        insertValue(node, value);
      }
    }
    removeRetractions(node, values, edit::isByUndoingAuthor);

    edit.inverses.add(new Inverse.RevertValues(node.id, before, listValues(node, kind, name)));
  }

  /**
   * An undo, or a change during an open conflict, chooses nothing for the parts that the former
   * change covered.
   */
  private void recordScope(Node node, EntryKind kind, String name, boolean isUndo) {
    if (kind != EntryKind.ATTRIBUTE || !SplitOperations.appliesToParts(name)) {
      return;
    }
    List<Entry.CrossingContext> earlier = AttributeScopes.listScopes(node, name);
    LongList seenIds =
        !earlier.isEmpty() && (isUndo || AttributeScopes.hasOpenConflict(edit.nodes, node, name))
            ? new LongArrayList(earlier.getLast().context())
            : AttributeScopes.listExtentIds(edit.nodes, node);
    seenIds.removeIf((long id) -> !edit.isKnownToAuthor(id));
    earlier.forEach(scope -> edit.removeEntry(node.id, scope.id()));
    edit.insertEntry(node.id, AttributeScopes.createScope(edit.createId(), name, seenIds));
  }

  private void removeRetractions(Node node, List<Entry.Value> values, LongPredicate isSelected) {
    for (Entry.Retraction retraction : node.<Entry.Retraction>getList(EntryKind.RETRACTION)) {
      if (hasOrigin(values, retraction.origin()) && isSelected.test(retraction.id())) {
        edit.removeEntry(node.id, retraction.id());
      }
    }
  }

  private static boolean hasOrigin(List<Entry.Value> values, long origin) {
    return values.stream().anyMatch(value -> value.origin() == origin);
  }

  private void insertValue(Node node, Entry.Value value) {
    long id = edit.createId();
    edit.insertEntry(
        node.id, value.withIds(id, value.origin() == PackedIds.NONE ? id : value.origin()));
    // Whoever can undo the split has seen the values of their own site.
    boolean isKnownToSplitter =
        value.origin() != PackedIds.NONE
            && PackedIds.getSiteIndex(value.origin()) == PackedIds.getSiteIndex(node.id)
            && !edit.isOwnSite(node.id);
    if (!value.isInitial() && !isKnownToSplitter) {
      copies.copyStart(node, id);
    }
  }

  private void retractValue(Node node, Entry.Value value) {
    List<Entry.Retraction> earlier = node.getList(EntryKind.RETRACTION);
    for (Entry entry : earlier.subList(0, Math.max(0, earlier.size() + 1 - MAX_RETRACTION_COUNT))) {
      edit.removeEntry(node.id, entry.id());
    }
    edit.insertEntry(node.id, new Entry.Retraction(edit.createId(), value.origin()));
  }

  public static List<Entry.Value> listValues(Node node, EntryKind kind, String name) {
    return node.getValues(kind).stream().filter(entry -> entry.name().equals(name)).toList();
  }

  private static List<Entry.Value> subtractValues(
      List<Entry.Value> values, List<Entry.Value> others) {
    List<Entry.Value> rest = new ArrayList<>(values);
    for (Entry.Value other : others) {
      rest.removeIf(
          value ->
              other.origin() == PackedIds.NONE
                  ? value.value().equals(other.value())
                  : value.origin() == other.origin());
    }
    return rest;
  }
}
