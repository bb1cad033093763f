package keel.core.table;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keel.core.NodeView;
import keel.core.Operation;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that name the rows and columns of a merged cell. A count or a range would cover
 * other rows and columns after a concurrent insert, move or deletion.
 */
final class SpanIds {
  /** On an entry: the id of its span, which its copies share. It overrides {@code morerows}. */
  static final String SPAN = TableAttributes.PREFIX + "span";

  /** On a row, followed by a span id: the pin of a row that {@code morerows} covered. */
  static final String SPANNED_BY = TableAttributes.PREFIX + "spanned-by-";

  /** On a row, followed by a span id: "true" or "false", which overrides {@link #SPANNED_BY}. */
  static final String MERGED = TableAttributes.PREFIX + "merged-";

  /** On an entry: the ids of its columns. It overrides {@link TableAttributes#LAST_COLUMN}. */
  static final String COLUMNS = TableAttributes.PREFIX + "columns";

  /**
   * On the table, followed by a column id: the spans that covered it when it was inserted or moved.
   */
  static final String SPANS = TableAttributes.PREFIX + "spans-";

  private SpanIds() {}

  static boolean hasSpanId(NodeView entry) {
    return entry.attributes().containsKey(SPAN);
  }

  /** Returns the id that the span of {@code entry} has, or gets when it is pinned. */
  static String getSpanId(NodeView entry) {
    return entry.attributes().getOrDefault(SPAN, entry.id().toString());
  }

  static boolean coversRow(NodeView entry, NodeView row) {
    String merged = row.attributes().get(MERGED + getSpanId(entry));
    return merged != null
        ? Boolean.parseBoolean(merged)
        : row.attributes().containsKey(SPANNED_BY + getSpanId(entry));
  }

  static boolean namesAnySpan(NodeView row) {
    return row.attributes().keySet().stream()
        .anyMatch(name -> name.startsWith(MERGED) || name.startsWith(SPANNED_BY));
  }

  /** Returns the operations that give the pinned {@code entry} at {@code rowIndex} that span. */
  static List<Operation> setRowSpan(TableSource source, NodeView entry, int rowIndex, int rowSpan) {
    List<Operation> operations = new ArrayList<>();
    for (int index = rowIndex + 1; index < source.rows.size(); index++) {
      NodeView row = source.rows.get(index).node();
      boolean isCovered = index < rowIndex + rowSpan;
      if (isCovered
          || coversRow(entry, row)
          || index <= rowIndex + TableSource.getMoreRows(entry)) {
        operations.add(
            new Operation.SetAttribute(
                row.id(), MERGED + getSpanId(entry), Boolean.toString(isCovered)));
      }
    }
    return operations;
  }

  static Set<String> parseIds(@Nullable String value) {
    return value == null ? Set.of() : new HashSet<>(List.of(value.split(" ", -1)));
  }

  /** Sorts {@code ids}, so that two peers write one set as the same value. */
  static String formatIds(Collection<String> ids) {
    return String.join(" ", new TreeSet<>(ids));
  }
}
