package keel.core.table;

import java.util.Set;

/**
 * Recognizes pins: the attributes that only name the rows and columns in which an entry already is.
 * A pin changes nothing that is shown, and later commands rely on it, so it is never reverted.
 */
public final class ColumnPins {
  private ColumnPins() {}

  /** Returns whether the table attribute {@code name} marks a column as deleted. */
  public static boolean isColumnDeletion(String name) {
    return name.startsWith(TableAttributes.DELETED);
  }

  /** Returns whether {@code name} is a pin of a node that had and has the given attributes. */
  public static boolean isPin(String name, Set<String> oldNames, Set<String> newNames) {
    if (name.equals(SpanIds.SPAN)
        || name.equals(TableAttributes.CHANGED_SPAN)
        || name.startsWith(TableAttributes.ORIGINAL)
        || name.startsWith(SpanRows.SPANNED_BY)
        || name.startsWith(SpanRows.COPY_PIN)
        || name.startsWith(TableAttributes.DELETED_ROW)
        || name.startsWith(TableAttributes.ENDS_BEFORE)
        || name.equals(SpanRows.MOVED)) {
      return true;
    }
    if (name.startsWith(SpanIds.SPANS + "n") && !oldNames.contains(name)) {
      return !oldNames.contains(TableAttributes.POSITION + name.substring(SpanIds.SPANS.length()));
    }
    return (name.equals(TableAttributes.COLUMN) || name.equals(TableAttributes.LAST_COLUMN))
        && !oldNames.contains(TableAttributes.COLUMN)
        && newNames.contains(TableAttributes.COLUMN);
  }
}
