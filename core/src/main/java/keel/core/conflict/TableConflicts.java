package keel.core.conflict;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.Operation;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import org.jspecify.annotations.Nullable;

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
            && RowCopies.hasAttribute(
                node,
                name -> name.equals(COLUMNS_CHANGED) || name.equals(TableAttributes.CHANGED_SPAN)))
        || reusesRows(node)
        || FormatTwoResize.findPinOfHigherCount(node) != null;
  }

  private static boolean reusesRows(Node node) {
    return node.hasKind(EntryKind.ATTRIBUTE)
        && (node.type.equals("row") || TableSource.GROUP_TYPES.contains(node.type))
        && RowCopies.hasAttribute(node, TableSource.CONTENT_REFERENCES::contains);
  }

  /** {@code hasLateEdit} tests whether a deleted node is listed as {@code edited_while_deleted}. */
  public static List<Conflict.Side> findSides(
      NodeSource nodes, Node node, Predicate<Node> hasLateEdit) {
    if (!mayHaveConflict(node) || nodes.getParent(node) == null) {
      return List.of();
    }
    if (!TableSource.isEntry(node.type)) {
      return findReferenceSides(nodes, node);
    }
    List<Conflict.Side> sides =
        RowCopies.isCopy(node)
            ? new RowCopies(nodes, node).findConflictSides(hasLateEdit)
            : List.of();
    if (!sides.isEmpty()) {
      return sides;
    }
    boolean isExamined =
        RowCopies.isCopy(node)
            || RowCopies.hasAttribute(node, TableAttributes.CHANGED_SPAN::equals);
    Id row = isExamined ? UncoveredSlots.findRow(nodes, node) : null;
    Id entry = nodes.sites.unpack(node.id);
    if (row == null) {
      return FormatTwoResize.findSides(nodes, node);
    }
    return Stream.concat(
            Stream.of(
                new Conflict.Side(Conflict.Action.EDIT, entry, null, entry),
                new Conflict.Side(Conflict.Action.MOVE, row, null, row)),
            SlotConflicts.listLostRows(nodes, node, nodes.getNode(nodes.sites.pack(row))).stream())
        .distinct()
        .toList();
  }

  private static List<Conflict.Side> findReferenceSides(NodeSource nodes, Node node) {
    List<Entry.Value> changes = listEditedValues(node, COLUMNS_CHANGED::equals);
    if (changes.isEmpty()
        && reusesRows(node)
        && nodes.getRules().compareTo(MergeRules.FORMAT_4) >= 0) {
      changes = listColumnChanges(nodes, node);
    }
    Id reference = nodes.sites.unpack(node.id);
    return changes.stream()
        .max(Comparator.comparingLong(Entry.Value::timestamp))
        .map(
            change ->
                List.of(
                    new Conflict.Side(Conflict.Action.INSERT, reference, null, reference),
                    new Conflict.Side(
                        Conflict.Action.EDIT, nodes.sites.unpack(change.origin()), null, null)))
        .orElse(List.of());
  }

  /**
   * Returns the column changes in the table of {@code reference} and in that of its source. A
   * column command is refused beside a visible reference to another table, so none of them has seen
   * it.
   */
  private static List<Entry.Value> listColumnChanges(NodeSource nodes, Node reference) {
    Node parent = nodes.getOwner(reference.placement);
    Node table = TableSource.GROUP_TYPES.contains(parent.type) ? nodes.getParent(parent) : parent;
    Node source = findSourceTable(nodes, reference);
    return source != null && table != null && source.id == table.id
        ? List.of()
        : Stream.of(table, source)
            .filter(Objects::nonNull)
            .flatMap(node -> listEditedValues(node, TableAttributes::isColumnChange).stream())
            .toList();
  }

  private static @Nullable Node findSourceTable(NodeSource nodes, Node reference) {
    Id id =
        Id.parse(
            NodeViews.createView(nodes, reference)
                .attributes()
                .getOrDefault(TableAttributes.SOURCE_TABLE, ""));
    return id == null || nodes.sites.findIndex(id.site()) < 0
        ? null
        : nodes.findVisibleNode(nodes.sites.pack(id));
  }

  private static List<Entry.Value> listEditedValues(Node node, Predicate<String> isName) {
    return node.getValues(EntryKind.ATTRIBUTE).stream()
        .filter(value -> !value.isInitial() && isName.test(value.name()))
        .toList();
  }
}
