package keel.core.table;

import java.util.List;
import java.util.function.LongPredicate;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.state.Entry;

/**
 * The attributes by which a change of a span is noticed later. Those of earlier formats, which have
 * no {@link SlotRecords}, make it count as an edit of its entry if someone deletes that
 * concurrently.
 */
public final class SpanWitnesses {
  /** On a copy: a command of format 3 may have separated it from its deleted source. */
  private static final String SEPARATED = TableAttributes.PREFIX + "separated";

  /**
   * On an entry, followed by a row or column id. Its deletion in format 3 or 4 has removed this,
   * and the undo restores it.
   */
  private static final String COVERS = TableAttributes.PREFIX + "covers-";

  /** On an entry, only within one edit: the hash of the content with which it has lost slots. */
  public static final String GUARD = TableAttributes.PREFIX + "narrowed";

  private SpanWitnesses() {}

  public static boolean isGuard(Entry.Value value) {
    return value.name().equals(GUARD);
  }

  /**
   * Returns whether {@code value} is a witness that a deleter, whose context {@code isCovered}
   * tests, has missed.
   */
  public static boolean isUnseenWitness(Entry.Value value, LongPredicate isCovered) {
    return value.name().equals(SEPARATED)
        ? !value.isInitial() && !isCovered.test(value.origin())
        : value.name().startsWith(COVERS)
            && isCovered.test(value.origin())
            && !isCovered.test(value.id());
  }

  /** Returns the pins for a command that changes the rows or columns of {@code entry}. */
  public static List<Operation> listChangedSpanPins(NodeView entry) {
    return entry.attributes().containsKey(TableAttributes.CHANGED_SPAN)
        ? List.of()
        : List.of(new Operation.SetAttribute(entry.id(), TableAttributes.CHANGED_SPAN, "true"));
  }
}
