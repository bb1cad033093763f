package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import keel.core.conflict.AttributeScopes;
import keel.core.conflict.ConditionPath;
import keel.core.conflict.ConflictFinder;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;

/** Gives a text or children that leave {@code source} the attributes that they had in it. */
record AttributeCopier(EditContext edit, Node source) {
  /** Writes the difference records of the join of {@code member} that has {@code markerId}. */
  void recordDifferences(Node member, long markerId) {
    for (String name : AttributeScopes.listDifferences(source, member)) {
      String difference = AttributeScopes.formatDifference(source, member, name);
      AttributeScopes.listScopes(member, difference)
          .forEach(earlier -> edit.removeEntry(member.id, earlier.id()));
      edit.insertEntry(
          member.id,
          AttributeScopes.createScope(edit.createId(), difference, LongArrayList.of(markerId)));
    }
  }

  /** Copies what was changed while {@code member} was joined. Call it before its separation. */
  void copyChangesSinceJoin(Node member) {
    for (String name : AttributeScopes.listDifferences(source, member)) {
      if (AttributeScopes.isChangedSinceJoin(source, member, name)) {
        copyAttribute(member, name);
        // A concurrent part of member lacks the copy.
        if (ConditionPath.NAMES.contains(name)) {
          AttributeScopes.listScopes(member, name)
              .forEach(earlier -> edit.removeEntry(member.id, earlier.id()));
          new ValueOperations(edit)
              .insertScope(member, name, AttributeScopes.listExtentIds(edit.nodes, member));
        }
      }
    }
  }

  /** Copies what was changed while the split of {@code part}, which is redone, was undone. */
  void copyChangesSinceUndo(Node part) {
    for (String name : AttributeScopes.listDifferences(source, part)) {
      if (AttributeScopes.hasChangeOfOnePart(edit.nodes, source, part, name)) {
        copyAttribute(part, name);
      }
    }
  }

  /** Gives the new {@code part} each open conflict of an attribute too. */
  void copyConflicts(Node part) {
    source.getValues(EntryKind.ATTRIBUTE).stream()
        .map(Entry.Value::name)
        .distinct()
        .filter(name -> AttributeScopes.appliesToParts(name) && hasOpenConflict(name))
        .forEach(name -> copyAttribute(part, name));
  }

  private void copyAttribute(Node target, String name) {
    List<Entry.Value> replaced = ValueOperations.listValues(target, EntryKind.ATTRIBUTE, name);
    for (Entry.Value value : target.<Entry.Value>getList(EntryKind.ATTRIBUTE)) {
      if (value.name().equals(name)) {
        new BoundaryCopies(edit).removeEntry(target, value);
      }
    }
    List<Entry.Value> values = ValueOperations.listValues(source, EntryKind.ATTRIBUTE, name);
    if (hasOpenConflict(name)) {
      for (Entry.Value value : values.reversed()) { // Of equal timestamps, the later id is shown.
        edit.insertEntry(target.id, value.withIds(edit.createId(), value.origin()));
      }
    } else if (!values.isEmpty()) {
      edit.insertInitialValues(target.id, "", Map.of(name, values.getFirst().value()));
    }
    // A concurrent undo can restore them.
    replaced.stream()
        .filter(value -> values.stream().noneMatch(copy -> copy.origin() == value.origin()))
        .forEach(value -> new ValueOperations(edit).retractReplacedValue(target, value));
  }

  private boolean hasOpenConflict(String name) {
    return ValueOperations.listValues(source, EntryKind.ATTRIBUTE, name).size() > 1
        && ConflictFinder.findOpenValueConflicts(edit.nodes, source).stream()
            .anyMatch(conflict -> name.equals(conflict.attribute()));
  }
}
