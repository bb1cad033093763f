package keel.core.edit;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Operation;
import keel.core.conflict.RowCopies;
import keel.core.edit.context.EditContext;
import keel.core.edit.tree.ForeignContent;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.table.VisibleCopies;
import keel.core.table.command.ImpliedChanges;

/** Finds the merged cell that an operation changes, without creating a view of any other node. */
record MergedCells(EditContext edit, DocumentView view) {
  List<Operation> listImpliedChanges(Operation operation) {
    Id id =
        switch (operation) {
          case Operation.Splice splice -> splice.node();
          case Operation.Replace replace -> replace.node();
          case Operation.AddMark add -> add.node();
          case Operation.RemoveMark remove -> remove.node();
          case Operation.Insert insert -> insert.parent();
          case Operation.Delete delete -> delete.node();
          case Operation.Move move -> move.node();
          case Operation.SetAttribute set when ImpliedChanges.changesCell(set.name()) -> set.node();
          case Operation.Dismiss dismiss -> Conflict.parseNodeId(dismiss.conflict());
          default -> null;
        };
    Node node = id == null ? null : edit.getNode(id);
    for (int depth = 0;
        depth < RowCopies.MAX_DEPTH && node != null && node.state.isVisible();
        depth++) {
      if (node.type.equals("entry")
          && node.getValues(EntryKind.ATTRIBUTE).stream()
              .anyMatch(value -> ImpliedChanges.isMergeAttribute(value.name()))) {
        return ImpliedChanges.listChanges(view, edit.sites.unpack(node.id), operation);
      }
      node = edit.nodes.getParent(node);
    }
    return List.of();
  }

  /**
   * Returns the {@code inverses} of one edit without those in each table where they would drop,
   * duplicate or change the value of a merged cell. It reports such a table's first node.
   */
  List<Inverse> skipUnsafeTables(List<Inverse> inverses) {
    Set<Inverse> skipped = Collections.newSetFromMap(new IdentityHashMap<>(0));
    inverses.stream().filter(NarrowedCells::isGuard).forEach(skipped::add);
    for (List<Inverse> guarded : TableInverses.groupByTable(edit.nodes, inverses)) {
      List<Inverse> group = guarded.stream().filter(step -> !skipped.contains(step)).toList();
      if (group.isEmpty()) {
        continue;
      }
      if (guarded.stream()
              .filter(NarrowedCells::isGuard)
              .anyMatch(new NarrowedCells(edit, view)::hasChangedContent)
          || wouldDeleteChangedCopy(group)
          || wouldDeleteCopyWithoutSource(group)
          || wouldSeparateColumns(group)
          || wouldRestoreCopyBesideSource(group)
          || wouldRestoreSourceBesideCopy(group)) {
        edit.reportSkipped(group.getFirst().node());
        skipped.addAll(group);
      }
    }
    return inverses.stream().filter(inverse -> !skipped.contains(inverse)).toList();
  }

  /**
   * Returns whether {@code inverses} undo a move, and delete a copy that has changed since, or
   * whose source has.
   */
  private boolean wouldDeleteChangedCopy(List<Inverse> inverses) {
    // A redo of several edits may itself contain the change of the copy.
    boolean hasSplice = inverses.stream().anyMatch(Inverse.RevertSplice.class::isInstance);
    return inverses.stream().anyMatch(Inverse.RevertMove.class::isInstance)
        && inverses.stream()
            .filter(
                inverse ->
                    inverse instanceof Inverse.DeleteNode
                        || (inverse instanceof Inverse.RepeatDelete && !hasSplice))
            .anyMatch(
                inverse -> RowCopies.isChangedCopy(edit.nodes, edit.nodes.getNode(inverse.node())));
  }

  /**
   * Returns whether {@code inverses} undo a row's move, restore nothing, and delete a copy whose
   * source has been deleted since.
   */
  private boolean wouldDeleteCopyWithoutSource(List<Inverse> inverses) {
    return inverses.stream()
            .anyMatch(
                inverse ->
                    inverse instanceof Inverse.RevertMove
                        && edit.nodes.getNode(inverse.node()).type.equals("row"))
        && inverses.stream().noneMatch(Inverse.RevertDelete.class::isInstance)
        && inverses.stream()
            .filter(
                inverse ->
                    inverse instanceof Inverse.DeleteNode
                        || inverse instanceof Inverse.RepeatDelete)
            .anyMatch(
                inverse ->
                    RowCopies.isCopyWithoutSource(edit.nodes, edit.nodes.getNode(inverse.node())));
  }

  /** Returns the deleted entries that {@code inverses}, which are yet to be applied, restore. */
  List<Id> listRestoredEntries(List<Inverse> inverses) {
    return inverses.stream()
        .filter(Inverse.RevertDelete.class::isInstance)
        .map(inverse -> edit.nodes.getNode(inverse.node()))
        .filter(node -> node.type.equals("entry") && !node.state.isVisible())
        .map(node -> edit.sites.unpack(node.id))
        .toList();
  }

  /**
   * Returns {@code node}, which is yet to be restored, if it is a deleted entry of a visible row.
   */
  List<Id> listRestoredEntries(Node node) {
    if (!node.type.equals("entry") || node.state.isVisible()) {
      return List.of();
    }
    Node row = edit.nodes.getParent(node);
    return row != null && row.state.isVisible() ? List.of(edit.sites.unpack(node.id)) : List.of();
  }

  /** The undo of a row's deletion also withdraws its author's later ones, but not their copies. */
  private boolean wouldRestoreSourceBesideCopy(List<Inverse> inverses) {
    if (inverses.size() != 1 || !(inverses.getFirst() instanceof Inverse.RevertDelete delete)) {
      return false;
    }
    Node row = edit.nodes.getNode(delete.node());
    VisibleCopies copies = new VisibleCopies(view);
    return row.type.equals("row")
        && row.getDeleteMarkers().size() > 1
        && row.getDeleteMarkers().stream()
            .anyMatch(
                marker ->
                    marker.timestamp() > delete.timestamp() && edit.isByUndoingAuthor(marker.id()))
        && view.getRestorableChildren(edit.sites.unpack(row.id)).stream()
            .anyMatch(entry -> !copies.listCopies(entry).isEmpty());
  }

  /**
   * The redo of a deletion keeps a row in which others have written, and so the source of a copy.
   */
  private boolean wouldRestoreCopyBesideSource(List<Inverse> inverses) {
    return inverses.stream()
            .anyMatch(
                inverse ->
                    inverse instanceof Inverse.RevertDelete
                        && RowCopies.isCopy(edit.nodes.getNode(inverse.node())))
        && inverses.stream()
            .anyMatch(
                inverse ->
                    inverse instanceof Inverse.RepeatDelete delete
                        && new ForeignContent(edit, delete.prior().context())
                            .isInSubtree(edit.nodes.getNode(delete.node())));
  }

  /**
   * Returns whether {@code inverses} revert a column's deletion, and would leave the other columns
   * of a merged cell without its value. All copies of one deletion start in the same column.
   */
  private boolean wouldSeparateColumns(List<Inverse> inverses) {
    if (inverses.isEmpty()
        || !(inverses.getFirst() instanceof Inverse.RevertValues change)
        || change.after().isEmpty()) {
      return false;
    }
    return inverses.stream()
        .filter(Inverse.DeleteNode.class::isInstance)
        .limit(1)
        .anyMatch(
            copy ->
                ImpliedChanges.isSeparatedCopy(
                    view,
                    edit.sites.unpack(change.node()),
                    change.after().getFirst().name(),
                    edit.sites.unpack(copy.node())));
  }
}
