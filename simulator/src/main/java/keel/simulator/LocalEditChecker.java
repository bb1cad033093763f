package keel.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;

/**
 * Checks that an edit removes from its author's tree only what its operation names. A removal that
 * passes this check may excuse a missing node in the check of P6.
 */
final class LocalEditChecker {
  /** The components of an {@link EditRecord} that have these names. */
  record EditEffects(List<Id> created, List<Id> moved, Set<Id> removed) {}

  /** For each edit, the nodes that it named, created, moved, removed, restored or filled. */
  private final Map<Id, Set<Id>> affectedNodesByEdit = new HashMap<>();

  /** Disjoint sets of the nodes that splits and joins relate, as a link towards each set's root. */
  private final Map<Id, Id> lineageParents = new HashMap<>();

  /** For each edit of a hidden part of an undone split, that part, which it splits off again. */
  private final Map<Id, Id> hiddenPartsByEdit = new HashMap<>();

  private final Map<Id, Id> partsBySplit = new HashMap<>();
  private final Set<Id> undoneParts = new HashSet<>();

  /** Also adds the part of a split to {@code ledger}. */
  EditEffects checkEdit(
      Edit edit, Operation operation, TreeView before, TreeView after, Ledger ledger) {
    List<Id> created = new ArrayList<>();
    for (NodeView node : after.nodes()) {
      if (node.id().site() == edit.site() && node.id().counter() >= edit.firstCounter()) {
        created.add(node.id());
      }
    }
    Set<Id> removed = checkRemovedNodes(edit.getId(), operation, before, after, ledger);
    List<Id> moved = new ArrayList<>();
    switch (operation) {
      case Operation.Move move when after.isLive(move.node()) -> moved.add(move.node());
      case Operation.Delete delete -> removed.add(delete.node());
      case Operation.Split split -> ledger.addPart(created.getFirst(), split.node());
      case Operation.SplitText split -> ledger.addPart(created.getFirst(), split.node());
      default -> {}
    }
    return new EditEffects(created, moved, removed);
  }

  /** Returns the nodes that were live in {@code before} and are not in {@code after}. */
  private Set<Id> checkRemovedNodes(
      Id edit, Operation operation, TreeView before, TreeView after, Ledger ledger) {
    Set<Id> removed = new HashSet<>();
    for (NodeView node : before.nodes()) {
      if (before.isLive(node.id()) && !after.isLive(node.id())) {
        if (mayRemove(operation, node.id(), before)) {
          removed.add(node.id());
        } else if (!(operation instanceof Operation.Undo
            && hasReturnedToDeletion(node.id(), before, after, ledger))) {
          throw new Violation("P6", operation + " has removed the unrelated node " + node.id());
        }
      }
      if (operation instanceof Operation.Delete delete
          && after.isLive(node.id())
          && before.isAncestorOrSelf(delete.node(), node.id())
          && before.isLive(node.id())) {
        throw new Violation("P4", operation + " has left node " + node.id() + " live");
      }
    }
    recordAffectedNodes(edit, operation, before, after);
    return removed;
  }

  private boolean mayRemove(Operation operation, Id node, TreeView before) {
    return switch (operation) {
      case Operation.Delete delete -> isInSubtree(node, delete.node(), before);
      case Operation.Move move ->
          !before.isLive(move.parent()) && isInSubtree(node, move.node(), before);
      case Operation.JoinText join -> node.equals(join.node());
      case Operation.Undo undo ->
          isAffected(undo.edit(), node, before) || node.equals(hiddenPartsByEdit.get(undo.edit()));
      default -> false;
    };
  }

  /**
   * An undo that ends a cycle lets a rejected move apply again, and with it a deletion that had
   * followed that move. This removal excuses nothing in the check of P6.
   */
  private static boolean hasReturnedToDeletion(
      Id node, TreeView before, TreeView after, Ledger ledger) {
    for (Id root = node; root != null && !after.isLive(root); root = after.findParent(root)) {
      Id parent = after.findParent(root);
      for (int index = 0; index < ledger.getEditCount(); index++) {
        EditRecord record = ledger.getRecord(index);
        if (!Objects.equals(parent, before.findParent(root))
            && record.removed().contains(root)
            && Objects.equals(parent, record.view().findParent(root))) {
          return true;
        }
      }
    }
    return false;
  }

  /** An operation that names the part of an undone split first splits it off again. */
  private boolean isInSubtree(Id node, Id root, TreeView tree) {
    return tree.isAncestorOrSelf(root, node)
        || (!tree.isLive(root) && hasRelatedAncestor(node, Set.of(root), tree));
  }

  /** Returns true also if damage kept the simulator from reading the result of {@code edit}. */
  private boolean isAffected(Id edit, Id node, TreeView tree) {
    Set<Id> affected = affectedNodesByEdit.get(edit);
    return affected == null || hasRelatedAncestor(node, affected, tree);
  }

  /** Returns whether {@code node} or an ancestor has the lineage of one of {@code others}. */
  private boolean hasRelatedAncestor(Id node, Set<Id> others, TreeView tree) {
    for (Id ancestor = node; ancestor != null; ancestor = tree.findParent(ancestor)) {
      if (others.stream().map(this::findLineage).anyMatch(findLineage(ancestor)::equals)) {
        return true;
      }
    }
    return false;
  }

  private void recordAffectedNodes(Id edit, Operation operation, TreeView before, TreeView after) {
    Set<Id> affected = new HashSet<>();
    for (NodeView node : after.nodes()) {
      NodeView previous = before.nodesById().get(node.id());
      if (previous == null
          || before.isLive(node.id()) != after.isLive(node.id())
          || !Objects.equals(previous.parent(), node.parent())
          || previous.text().isEmpty() != node.text().isEmpty()) {
        affected.add(node.id());
      }
      if (previous == null && operation instanceof Operation.Split split) {
        partsBySplit.put(edit, node.id());
        uniteLineages(node.id(), split.node());
      } else if (previous == null && operation instanceof Operation.SplitText split) {
        partsBySplit.put(edit, node.id());
        uniteLineages(node.id(), split.node());
      }
    }
    Id edited =
        switch (operation) {
          case Operation.Move move -> move.parent();
          case Operation.Insert insert -> insert.parent();
          case Operation.Splice splice -> splice.node();
          case Operation.Relabel relabel -> relabel.node();
          case Operation.SetAttribute set -> set.node();
          default -> null;
        };
    if (edited != null && undoneParts.contains(edited) && !after.isLive(edited)) {
      hiddenPartsByEdit.put(edit, edited);
    }
    switch (operation) {
      case Operation.Move move -> affected.add(move.node());
      case Operation.Delete delete -> affected.add(delete.node());
      case Operation.Restore restore -> affected.add(restore.node());
      case Operation.JoinText join -> uniteLineages(join.node(), join.target());
      case Operation.Undo undo -> {
        affected.addAll(affectedNodesByEdit.getOrDefault(undo.edit(), Set.of()));
        if (partsBySplit.containsKey(undo.edit())) {
          undoneParts.add(partsBySplit.get(undo.edit()));
        }
      }
      default -> {}
    }
    affectedNodesByEdit.put(edit, affected);
  }

  private void uniteLineages(Id first, Id second) {
    if (!findLineage(first).equals(findLineage(second))) {
      lineageParents.put(findLineage(first), findLineage(second));
    }
  }

  private Id findLineage(Id node) {
    Id parent = lineageParents.get(node);
    return parent == null ? node : findLineage(parent);
  }
}
