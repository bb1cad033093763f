package keel.core.table;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keel.core.NodeView;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that name the rows and columns of a merged cell. A count or a range would cover
 * other rows and columns after a concurrent insert, move or deletion.
 */
public final class SpanIds {
  /** On an entry: the id of its span, which its copies share; see {@link SpanRows}. */
  public static final String SPAN = TableAttributes.PREFIX + "span";

  /**
   * On an entry, followed by a column id: the ids of its columns. It applies while {@link
   * TableAttributes#LAST_COLUMN}, which only commands of formats 1 and 2 change, is that column.
   */
  public static final String COLUMNS = TableAttributes.PREFIX + "columns-";

  /**
   * On the table, followed by a column id: the spans that covered it when it was inserted or moved.
   */
  public static final String SPANS = TableAttributes.PREFIX + "spans-";

  /**
   * On the row of a copy of format 2, followed by the id of its source: the copy's {@link
   * #COLUMNS}, which the source has after a revert.
   */
  static final String COPY_COLUMNS = TableAttributes.PREFIX + "copy-columns-";

  /**
   * On an entry, followed by a column id: a resize has removed that column, although its {@link
   * #SPANS} or a source of the entry has it in the span.
   */
  public static final String EXCLUDED = TableAttributes.PREFIX + "excluded-";

  private static final Set<String> SPAN_ATTRIBUTES =
      Set.of(
          TableAttributes.MORE_ROWS,
          TableAttributes.LAST_COLUMN,
          TableAttributes.COPY_OF,
          SPAN,
          "nameend",
          "spanname");

  private SpanIds() {}

  /** Returns false only if {@code node} is no entry that spans, or has spanned, several slots. */
  public static boolean mayBeSpan(Node node) {
    return TableSource.isEntry(node.type)
        && node.<Entry.Value>getList(EntryKind.ATTRIBUTE).stream()
            .map(Entry.Value::name)
            .anyMatch(name -> SPAN_ATTRIBUTES.contains(name) || name.startsWith(COLUMNS));
  }

  /**
   * Returns whether {@code column} was inserted or moved into the span of {@code entry}, and not
   * removed since.
   */
  public static boolean isNamedByColumn(NodeView entry, NodeView table, String column) {
    return !entry.attributes().containsKey(EXCLUDED + column)
        && parseIds(table.attributes().get(SPANS + column)).contains(getSpanId(entry));
  }

  /**
   * Returns the attribute of a row whose copy of {@code entry} was extended to {@code column}. It
   * outlasts a concurrent undo that deletes the copy.
   */
  public static String formatWidenedName(NodeView entry, String column) {
    return TableAttributes.PREFIX + "copy-widened-" + getSpanId(entry) + "-" + column;
  }

  public static boolean hasSpanId(NodeView entry) {
    return entry.attributes().containsKey(SPAN);
  }

  /** Returns the id that the span of {@code entry} has, or gets when it is pinned. */
  public static String getSpanId(NodeView entry) {
    return entry.attributes().getOrDefault(SPAN, entry.id().toString());
  }

  /** Returns the ids that rows and columns may have for {@code entry}, its own first. */
  public static List<String> listSpanIds(NodeView entry) {
    return EntryCopies.isFormatTwoCopy(entry)
        ? List.of(getSpanId(entry), EntryCopies.getSourceId(entry))
        : List.of(getSpanId(entry));
  }

  public static Set<String> parseIds(@Nullable String value) {
    return value == null ? Set.of() : new HashSet<>(List.of(value.split(" ", -1)));
  }

  /** Sorts {@code ids}, so that two peers write one set as the same value. */
  public static String formatIds(Collection<String> ids) {
    return String.join(" ", new TreeSet<>(ids));
  }
}
