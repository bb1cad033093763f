package keel.core.table;

import java.util.List;
import java.util.function.LongPredicate;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.state.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that make a change of a span count as an edit of its entry. If someone deletes
 * that entry concurrently, a row or column loses its value, and a conflict says so.
 */
public final class SpanWitnesses {
  /** On a copy: a command of format 3 may have separated it from its deleted source. */
  private static final String SEPARATED = TableAttributes.PREFIX + "separated";

  /**
   * On an entry, followed by a row or column id. Its deletion removes this, and the undo restores
   * it.
   */
  private static final String COVERS = TableAttributes.PREFIX + "covers-";

  /** On an entry: a resize or a redo has given its value to further slots. */
  private static final String EXTENDED = TableAttributes.PREFIX + "extended";

  /** On an entry, only within one edit: the hash of the content with which it has lost slots. */
  public static final String GUARD = TableAttributes.PREFIX + "narrowed";

  private SpanWitnesses() {}

  public static boolean isGuard(Entry.Value value) {
    return value.name().equals(GUARD);
  }

  /**
   * Returns whether {@code entry} has lost rows or columns by the change of its attribute {@code
   * name}, which had the value {@code former}.
   */
  public static boolean hasLostSlots(NodeView entry, String name, @Nullable String former) {
    String value = entry.attributes().get(name);
    if (name.startsWith(SpanIds.COLUMNS)) {
      String last = name.substring(SpanIds.COLUMNS.length());
      String first = TableAttributes.getColumnId(entry, TableAttributes.COLUMN);
      return first != null
          && TableAttributes.isColumnId(last)
          && !new TableSource.SourceEntry(entry, first, last, 0, true, false, null)
              .listColumns()
              .containsAll(SpanIds.parseIds(former));
    }
    return (name.startsWith(COVERS) && value == null)
        || (name.startsWith(SpanIds.EXCLUDED) && value != null)
        || (name.equals(TableAttributes.MORE_ROWS)
            && TableAttributes.parseNumber(value) < TableAttributes.parseNumber(former));
  }

  /** Returns the change that records that more slots have the value of {@code entry} now. */
  public static Operation markExtended(Id entry) {
    return new Operation.SetAttribute(entry, EXTENDED, "true");
  }

  /**
   * Returns whether {@code value} is a witness that a deleter, whose context {@code isCovered}
   * tests, has missed.
   */
  public static boolean isUnseenWitness(Entry.Value value, LongPredicate isCovered) {
    return (value.name().equals(SEPARATED) || value.name().equals(EXTENDED))
        ? !value.isInitial() && !isCovered.test(value.origin())
        : value.name().startsWith(COVERS)
            && isCovered.test(value.origin())
            && !isCovered.test(value.id());
  }

  /**
   * Adds what the deletion of the row or column {@code id} needs, which is not the first of {@code
   * cell}.
   */
  public static void addRemoval(
      Grid.Cell cell, String id, List<Operation> pins, List<Operation> changes) {
    for (NodeView entry : cell.entries()) {
      pins.add(new Operation.SetAttribute(entry.id(), COVERS + id, "true"));
      pins.addAll(listChangedSpanPins(entry));
      changes.add(new Operation.SetAttribute(entry.id(), COVERS + id, null));
    }
  }

  /** Returns the pins for a command that changes the rows or columns of {@code entry}. */
  public static List<Operation> listChangedSpanPins(NodeView entry) {
    return entry.attributes().containsKey(TableAttributes.CHANGED_SPAN)
        ? List.of()
        : List.of(new Operation.SetAttribute(entry.id(), TableAttributes.CHANGED_SPAN, "true"));
  }
}
