package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import keel.core.conflict.Arrival;
import keel.core.conflict.AttributeScopes;
import keel.core.conflict.ConditionPath;
import keel.core.conflict.ConditionRecord;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.NodeViews;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Retractions;
import keel.core.table.ColumnPins;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Relabel and set attribute: the operations that replace the values that they saw. */
public final class ValueOperations {
  /** A retraction matters only while an undo races with it, so a node keeps a few. */
  private static final int MAX_RETRACTION_COUNT = 32;

  private final EditContext edit;
  private final BoundaryCopies copies;

  public ValueOperations(EditContext edit) {
    this.edit = edit;
    copies = new BoundaryCopies(edit);
  }

  /** Replaces only the label {@code seen}, unless that is null. */
  public void setLabel(Node node, String label, @Nullable String seen) {
    setValue(node, EntryKind.LABEL, "", label, seen, edit.timestamp);
  }

  public void setAttribute(Node node, String name, @Nullable String value) {
    setAttribute(node, name, value, null);
  }

  /** A null {@code value} removes the attribute. {@code seen} is as in {@link #setLabel}. */
  public void setAttribute(Node node, String name, @Nullable String value, @Nullable String seen) {
    setValue(node, EntryKind.ATTRIBUTE, name, value, seen, edit.timestamp);
  }

  private void setValue(
      Node node,
      EntryKind kind,
      String name,
      @Nullable String value,
      @Nullable String seen,
      long timestamp) {
    List<Entry.Value> before = listValues(node, kind, name);
    List<Entry.Value> values = new ArrayList<>(before);
    values.removeIf(entry -> seen == null || seen.equals(entry.value()));
    if (value != null) {
      values.add(new Entry.Value(PackedIds.NONE, kind, timestamp, name, value));
    }
    recordScope(node, kind, name, false);
    replaceValues(node, kind, name, before, values, null);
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
    // A concurrent change can hide a value that an undo has restored.
    boolean isHidden =
        !hasOthers && added.stream().anyMatch(value -> node.findEntry(value.id()) >= 0);
    if (added.isEmpty() ? hasOthers : result.size() == current.size() && !isHidden) {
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

    if (result.isEmpty()) { // A concurrent redo has removed the value to fall back to.
      change.before().stream().filter(Entry.Value::isInitial).limit(1).forEach(result::add);
    }
    if (result.isEmpty() && !change.before().isEmpty()) {
      return false; // Someone has withdrawn the values beside which the change added its own.
    }
    List<Node> parts = listPartsWithCopy(node, sample);
    recordScope(node, sample.kind(), sample.name(), true);
    // A restored value gets a new entry, as a concurrent edit can remove the present one.
    for (Entry.Value value : current) {
      if (hasOrigin(replaced, value.origin())) {
        copies.removeEntry(node, value);
      }
    }
    replaceValues(node, sample.kind(), sample.name(), current, result, change);
    // A redo retracts the values that it replaces, which nobody has thereby rejected.
    if (current.stream()
        .noneMatch(value -> value.id() == value.origin() && hasOrigin(added, value.origin()))) {
      removeRetractions(node, result, _ -> true);
    }
    removeRetractions(
        node,
        subtractValues(change.before(), change.after()),
        id -> !edit.isNew(id) && edit.isByUndoingAuthor(id));
    if (listValues(node, sample.kind(), sample.name()).isEmpty()) {
      // Only a concurrent removal hides the restored value if no other one is left.
      List<Entry.Retraction> links = Retractions.listLinks(node);
      removeRetractions(node, result, id -> links.stream().anyMatch(link -> link.origin() == id));
    }
    edit.inverses.set(
        edit.inverses.size() - 1,
        new Inverse.RevertValues(node.id, current, listValues(node, sample.kind(), sample.name())));
    String value = parts.isEmpty() ? null : NodeViews.getAttributes(node).get(sample.name());
    for (Node part : parts) {
      if (!Objects.equals(value, NodeViews.getAttributes(part).get(sample.name()))) {
        // Without a timestamp it is a copy, and no value that someone has chosen for the part.
        setValue(part, EntryKind.ATTRIBUTE, sample.name(), value, null, 0);
      }
    }
    return true;
  }

  /** Returns the parts that have the attribute of {@code sample} only through its latest change. */
  private List<Node> listPartsWithCopy(Node node, Entry.Value sample) {
    String name = sample.name();
    return sample.kind() != EntryKind.ATTRIBUTE || !AttributeScopes.appliesToParts(name)
        ? List.of()
        : AttributeScopes.listInheritingParts(edit.nodes, node, name).stream()
            .filter(part -> part.isPart() && !Joins.wasJoined(edit.nodes, part))
            .filter(
                part -> part.getFamily(part.getSplitKind()) == node.getFamily(part.getSplitKind()))
            .filter(part -> !AttributeScopes.listDifferences(node, part).contains(name))
            .filter(part -> Arrival.testSubtree(edit.nodes, part, id -> isUndoable(node, id)))
            .toList();
  }

  /** Returns false for what a colleague has written or moved since the change of {@code node}. */
  private boolean isUndoable(Node node, long id) {
    return id == node.id
        || edit.isByUndoingAuthor(id)
        || edit.requestingAuthor.test(id)
        || ConditionRecord.listRecords(node, ConditionRecord.Kind.CHANGE).stream()
            .anyMatch(change -> change.coversId(id));
  }

  /**
   * Revokes the retractions and revocations that the undone edit has written for {@code change}, so
   * the two edits together hide and show nothing, whatever is concurrent with them.
   */
  private void revokeUndoneEntries(Node node, Entry.Value sample, Inverse.RevertValues change) {
    List<Entry.Value> values = new ArrayList<>(node.getList(sample.kind()));
    values.removeIf(value -> !value.name().equals(sample.name()));
    values.addAll(change.before());
    values.addAll(change.after());
    List<Entry.Retraction> all = node.getList(EntryKind.RETRACTION);
    List<Entry.Retraction> entries = new ArrayList<>(all);
    entries.removeIf(each -> !hasOrigin(values, each.origin()));
    for (int index = 0; index < entries.size(); index++) {
      entries.addAll(Retractions.listRevocations(entries.get(index), all));
    }
    entries.removeIf(
        each -> !edit.isInUndoneEdit.test(each.id()) || !Retractions.isInEffect(each, all));
    for (Entry.Retraction each : entries) {
      List<Entry.Retraction> present = node.getList(EntryKind.RETRACTION);
      if (Retractions.isInEffect(each, present)) {
        toggleEffect(node, each, present);
      }
    }
  }

  /**
   * Replaces {@code before} by {@code values} in a label or attribute. One without an origin is
   * new.
   */
  private void replaceValues(
      Node node,
      EntryKind kind,
      String name,
      List<Entry.Value> before,
      List<Entry.Value> values,
      Inverse.@Nullable RevertValues undone) {
    boolean isUndo = undone != null;
    boolean isRemoval = values.isEmpty() && !before.isEmpty();
    List<Entry.Value> retracted = new ArrayList<>(1);
    for (Entry.Value entry : node.<Entry.Value>getList(kind)) {
      // A retracted value stays, as a revert would take it for one that this author saw.
      if (entry.name().equals(name)
          && !hasOrigin(values, entry.origin())
          && (before.contains(entry)
              || (entry.isLayout() && (isRemoval || hasOrigin(values, PackedIds.NONE))))) {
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
          retracted.add(entry);
        }
      }
    }
    // Of equal timestamps, the later id is shown.
    List<Entry.Value> kept = new ArrayList<>(before);
    kept.removeIf(value -> node.findEntry(value.id()) < 0);
    for (Entry.Value value : values.reversed()) {
      if (!hasOrigin(kept, value.origin())) {
        kept.add(value);
        insertValue(node, value, before.isEmpty());
      }
    }
    List<Entry.Value> changed = subtractValues(values, before);
    changed.addAll(subtractValues(before, values));
    if (undone != null && !changed.isEmpty() && !changed.getFirst().isLayout()) {
      revokeUndoneEntries(node, changed.getFirst(), undone);
    }
    // The undo of a first value is a removal, also beside a concurrent value.
    boolean isLinked = !values.isEmpty() && (undone == null || !undone.before().isEmpty());
    for (Entry.Value value : retracted) {
      pruneRetractions(node);
      if (isUndo && Retractions.isRetracted(value, node.getList(EntryKind.RETRACTION))) {
        if (values.isEmpty()) {
          keepSplitsForRemoval(node, value, edit.getLatestId());
        }
      } else if (!(isUndo && repeatRemoval(node, value, isLinked))) {
        retractValue(node, value, isLinked);
      }
    }
    removeRetractions(node, values, edit::isByUndoingAuthor);
    removeRetractions(node, values.stream().filter(before::contains).toList(), _ -> true);
    if (isRemoval) {
      Retractions.listLinks(node).forEach(link -> edit.removeEntry(node.id, link.id()));
    }

    edit.inverses.add(new Inverse.RevertValues(node.id, before, listValues(node, kind, name)));
  }

  /**
   * An undo, or a change during an open conflict, chooses nothing for the parts that the former
   * change covered.
   */
  private void recordScope(Node node, EntryKind kind, String name, boolean isUndo) {
    if (kind != EntryKind.ATTRIBUTE || !AttributeScopes.appliesToParts(name)) {
      return;
    }
    List<Entry.CrossingContext> earlier = AttributeScopes.listScopes(node, name);
    LongList seenIds =
        !earlier.isEmpty() && (isUndo || AttributeScopes.hasOpenConflict(edit.nodes, node, name))
            ? new LongArrayList(earlier.getLast().context())
            : AttributeScopes.listExtentIds(edit.nodes, node);
    if (ConditionPath.NAMES.contains(name)) {
      // They keep the former value, which a concurrent part of theirs may lack.
      for (Node part : AttributeScopes.listInheritingParts(edit.nodes, node, name)) {
        insertScope(part, name, AttributeScopes.listExtentIds(edit.nodes, part));
        // The undo of an earlier split would extend their value to the next part.
        for (Entry.Value copy : listValues(part, kind, name)) {
          listValues(node, kind, name)
              .forEach(value -> copies.passEnds(part, value.id(), copy.id()));
        }
      }
    }
    earlier.forEach(scope -> edit.removeEntry(node.id, scope.id()));
    insertScope(node, name, seenIds);
  }

  void insertScope(Node node, String name, LongList seenIds) {
    seenIds.removeIf((long id) -> !edit.isKnownToAuthor(id));
    edit.insertEntry(node.id, AttributeScopes.createScope(edit.createId(), name, seenIds));
  }

  private void removeRetractions(Node node, List<Entry.Value> values, LongPredicate isSelected) {
    List<Entry.Retraction> all = node.getList(EntryKind.RETRACTION);
    for (Entry.Retraction retraction : all) {
      if (!hasOrigin(values, retraction.origin())
          || !isSelected.test(retraction.id())
          || !Retractions.isInEffect(retraction, all)) {
        continue;
      }
      if (values.getFirst().isLayout()) {
        removeRetraction(node, retraction);
      } else {
        toggleEffect(node, retraction, all);
      }
    }
  }

  /** Puts a revoked retraction of {@code value} in effect again. Returns false if it has none. */
  private boolean repeatRemoval(Node node, Entry.Value value, boolean isLinked) {
    List<Entry.Retraction> all = node.getList(EntryKind.RETRACTION);
    Optional<Entry.Retraction> revoked =
        all.reversed().stream()
            .filter(
                each ->
                    each.hidesValue(value)
                        && Retractions.hasLink(each, all) == isLinked
                        && !Retractions.isInEffect(each, all))
            .findFirst();
    if (revoked.isEmpty()) {
      return false;
    }
    toggleEffect(node, revoked.get(), all);
    if (!isLinked) {
      keepSplitsForRemoval(node, value, edit.getLatestId());
    }
    return true;
  }

  /** Revokes the latest entries on which the effect of {@code entry} depends. */
  private void toggleEffect(Node node, Entry.Retraction entry, List<Entry.Retraction> all) {
    List<Entry.Retraction> revocations = Retractions.listRevocations(entry, all);
    if (revocations.isEmpty()) {
      copies.removeCopies(node, entry.id());
      long id = edit.createId();
      boolean hasIdOfLink = id == entry.id() + 1;
      edit.insertEntry(
          node.id, new Entry.Retraction(hasIdOfLink ? edit.createId() : id, entry.id()));
    } else if (Retractions.isInEffect(entry, all)) {
      toggleEffect(node, revocations.getLast(), all);
    } else {
      revocations.stream()
          .filter(revocation -> Retractions.isInEffect(revocation, all))
          .forEach(revocation -> toggleEffect(node, revocation, all));
    }
  }

  /** Also removes the link and the revocations of {@code retraction}. */
  private void removeRetraction(Node node, Entry.Retraction retraction) {
    for (Entry.Retraction each : node.<Entry.Retraction>getList(EntryKind.RETRACTION)) {
      if (each.id() == retraction.id()) {
        copies.removeEntry(node, each);
      } else if (each.origin() == retraction.id()) {
        removeRetraction(node, each);
      }
    }
  }

  private static boolean hasOrigin(List<Entry.Value> values, long origin) {
    return values.stream().anyMatch(value -> value.origin() == origin);
  }

  private void insertValue(Node node, Entry.Value value, boolean isOnlyValue) {
    long id = edit.createId();
    edit.insertEntry(
        node.id, value.withIds(id, value.origin() == PackedIds.NONE ? id : value.origin()));
    // Whoever can undo the split has seen the values of their own site.
    boolean isKnownToSplitter =
        value.origin() != PackedIds.NONE
            && PackedIds.getSiteIndex(value.origin()) == PackedIds.getSiteIndex(node.id)
            && !edit.isOwnSite(node.id);
    if (ConditionPath.NAMES.contains(value.name())
        && (value.origin() == PackedIds.NONE
            || (!value.isInitial() && (isOnlyValue || hasOtherValueInNextPart(node, value))))) {
      copies.copyAll(node, id); // The undo of a split would extend the condition to the next part.
    } else if (!value.isInitial() && !isKnownToSplitter) {
      copies.copyStart(node, id);
    }
  }

  private boolean hasOtherValueInNextPart(Node node, Entry.Value value) {
    return Boundaries.KINDS.stream()
        .map(kind -> copies.findEnd(node, kind))
        .filter(Objects::nonNull)
        .map(end -> edit.nodes.findVisibleNode(end.member()))
        .filter(Objects::nonNull)
        .anyMatch(part -> !value.value().equals(NodeViews.getAttributes(part).get(value.name())));
  }

  /** A revocation leaves only with its retraction, and that with the values which it hides. */
  private void pruneRetractions(Node node) {
    for (Entry.Retraction oldest : node.<Entry.Retraction>getList(EntryKind.RETRACTION)) {
      List<Entry.Retraction> all = node.getList(EntryKind.RETRACTION);
      if (all.size() + 2 <= MAX_RETRACTION_COUNT) {
        return;
      }
      if (all.stream().noneMatch(each -> each.id() == oldest.origin())) {
        List<Entry.Value> hidden = new ArrayList<>(node.getList(EntryKind.LABEL));
        hidden.addAll(node.getList(EntryKind.ATTRIBUTE));
        hidden.removeIf(
            value -> !oldest.hidesValue(value) || node.getValues(value.kind()).contains(value));
        hidden.forEach(value -> copies.removeEntry(node, value));
        removeRetraction(node, oldest);
      }
    }
  }

  /** Hides the concurrent copies of {@code value}, which a split or separation has replaced. */
  void retractReplacedValue(Node node, Entry.Value value) {
    pruneRetractions(node);
    edit.insertEntry(node.id, new Entry.Retraction(edit.createId(), value.origin()));
  }

  /** {@code isLinked} says that another value replaces {@code value}. */
  private void retractValue(Node node, Entry.Value value, boolean isLinked) {
    long id = edit.createId();
    edit.insertEntry(node.id, new Entry.Retraction(id, value.origin()));
    if (isLinked) {
      edit.insertEntry(node.id, new Entry.Retraction(edit.createId(), id));
    } else {
      keepSplitsForRemoval(node, value, id);
    }
  }

  /** The undo of a split would extend the removal of a condition to the next part. */
  private void keepSplitsForRemoval(Node node, Entry.Value value, long retractionId) {
    if (ConditionPath.NAMES.contains(value.name()) && !edit.isByUndoingAuthor(value.id())) {
      copies.copyAll(node, retractionId);
    }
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
