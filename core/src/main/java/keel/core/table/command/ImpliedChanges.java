package keel.core.table.command;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.EntryCopies;
import keel.core.table.GridBuilder;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;

/** The changes that an operation in a merged cell needs beside itself. Its undo reverts them. */
public final class ImpliedChanges {
  private ImpliedChanges() {}

  /** Returns whether an entry with the attribute {@code name} can need such changes. */
  public static boolean isMergeAttribute(String name) {
    return name.equals(SpanIds.SPAN) || name.equals(TableAttributes.COPY_OF);
  }

  /**
   * Returns whether a change of the attribute {@code name} changes the content or the size of a
   * cell.
   */
  public static boolean changesCell(String name) {
    return !name.startsWith(TableAttributes.PREFIX) || name.startsWith(SpanIds.COLUMNS);
  }

  /** Returns what must precede {@code operation}, which changes the subtree of {@code entryId}. */
  public static List<Operation> listChanges(
      DocumentView document, Id entryId, Operation operation) {
    NodeView entry = document.getNode(entryId);
    Id row = entry.parent();
    Id group = row == null ? null : document.getNode(row).parent();
    if (row == null || group == null) {
      return List.of();
    }
    if (operation instanceof Operation.SetAttribute set
        && set.node().equals(entryId)
        && set.name().equals(TableAttributes.MORE_ROWS)
        && SpanIds.hasSpanId(entry)) {
      TableSource source = new TableSource(document, TableSource.findTable(document, group).id());
      int rowIndex = new TablePins(source).findRow(row);
      return rowIndex < 0
          ? List.of()
          : new SpanRows(source.rows, entry, rowIndex)
              .translateMoreRows(TableAttributes.parseNumber(set.value()));
    }
    if (!EntryCopies.isCopy(entry)) {
      return List.of();
    }
    EntryCopies rules = new EntryCopies(document, TableSource.findTable(document, group));
    boolean isResize =
        operation instanceof Operation.SetAttribute set && set.name().startsWith(SpanIds.COLUMNS);
    // JSON Lines would keep the former value of a copy that only the grid omits.
    return Stream.concat(
            listCopiesInRow(rules, entry, document.getNode(row)).stream(),
            listCopiesBelow(rules, entry, document.getNode(row), group).stream())
        .filter(copy -> !copy.id().equals(entryId))
        // A resize chooses no value, so it closes no conflict.
        .filter(copy -> !isResize || rules.hashContent(copy).equals(rules.hashContent(entry)))
        .<Operation>map(copy -> new Operation.Delete(copy.id()))
        .toList();
  }

  /** Returns the omitted copies that {@code entry} covers in the rows after its own. */
  private static List<NodeView> listCopiesBelow(
      EntryCopies rules, NodeView entry, NodeView row, Id group) {
    String spanId = SpanIds.getSpanId(entry);
    String insertedIn = SpanRows.INSERTED_IN + spanId;
    if (!row.attributes().containsKey(insertedIn)) {
      return List.of();
    }
    List<NodeView> covered = new ArrayList<>();
    List<NodeView> rowsAbove = new ArrayList<>(List.of(row));
    List<Id> siblings = rules.nodes().getChildren(group);
    for (int index = siblings.indexOf(row.id()) + 1;
        index < siblings.size() && rowsAbove.getFirst().attributes().containsKey(insertedIn);
        index++) {
      NodeView below = rules.nodes().getNode(siblings.get(index));
      rules.readChildren(below).stream()
          .filter(
              copy ->
                  EntryCopies.isCopy(copy)
                      && SpanIds.getSpanId(copy).equals(spanId)
                      && rules.isCoveredFromAbove(copy, below, rowsAbove.stream()))
          .forEach(covered::add);
      rowsAbove.addFirst(below);
    }
    return covered;
  }

  private static List<NodeView> listCopiesInRow(EntryCopies rules, NodeView entry, NodeView row) {
    List<NodeView> copies = rules.readChildren(row).stream().filter(EntryCopies::isCopy).toList();
    List<NodeView> ordered = new ArrayList<>(copies);
    // A column's deletion marks it first, after which the grid could prefer another copy.
    if (rules.isInDeletedColumn(entry) && ordered.remove(entry)) {
      ordered.addFirst(entry);
    }
    return rules.listRedundantCopies(ordered);
  }

  /**
   * Returns whether the source of {@code copy} would not reach the columns of that again if the
   * table lost {@code attribute}, which deletes a column: others have been moved or inserted since.
   */
  public static boolean isSeparatedCopy(
      DocumentView document, Id table, String attribute, Id copy) {
    NodeView node = document.getNode(copy);
    if (!attribute.startsWith(TableAttributes.DELETED)
        || !EntryCopies.isCopy(node)
        || !node.state().isVisible()) {
      return false;
    }
    GridBuilder builder = new GridBuilder(new TableSource(document, table));
    var _ = builder.build();
    Integer deletedIndex =
        builder.endIndexes.get(attribute.substring(TableAttributes.DELETED.length()));
    Integer index = builder.endIndexes.get(node.attributes().get(TableAttributes.COLUMN));
    return deletedIndex != null && index != null && index != deletedIndex + 1;
  }
}
