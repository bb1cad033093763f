package keel.core.table;

import java.util.List;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;

/** Finds the one {@code concurrent_split} conflict that a visible part of a table can have. */
public final class TableConflicts {
  /**
   * On a reference to rows: the columns of its table or their table changed while it was deleted.
   */
  private static final String COLUMNS_CHANGED = TableAttributes.PREFIX + "reused-columns-changed";

  private TableConflicts() {}

  /** Returns the change that makes the deleted {@code reference} a conflict once it is restored. */
  public static Operation markChangedColumns(Id reference) {
    return new Operation.SetAttribute(reference, COLUMNS_CHANGED, "true");
  }

  /** Reads no other node than {@code node}. */
  public static boolean mayHaveConflict(Node node) {
    return RowCopies.isCopy(node)
        || (node.hasKind(EntryKind.ATTRIBUTE)
            && RowCopies.hasAttribute(node, COLUMNS_CHANGED::equals));
  }

  /** {@code hasLateEdit} tests whether a deleted node is listed as {@code edited_while_deleted}. */
  public static List<Conflict.Side> findSides(
      NodeSource nodes, Node node, Predicate<Node> hasLateEdit) {
    if (RowCopies.isVisibleCopy(node)) {
      return new RowCopies(nodes, node).findConflictSides(hasLateEdit);
    }
    for (Entry.Value value : node.getValues(EntryKind.ATTRIBUTE)) {
      if (value.name().equals(COLUMNS_CHANGED) && !value.isInitial()) {
        Id reference = nodes.sites.unpack(node.id);
        return List.of(
            new Conflict.Side(Conflict.Action.INSERT, reference, null, reference),
            new Conflict.Side(
                Conflict.Action.EDIT, nodes.sites.unpack(value.origin()), null, null));
      }
    }
    return List.of();
  }
}
