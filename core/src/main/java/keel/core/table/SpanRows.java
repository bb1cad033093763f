package keel.core.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.TableSource.SourceEntry;
import keel.core.table.TableSource.SourceRow;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one entry covers. Table commands leave {@code morerows} unchanged and mark the rows
 * instead. Commands of formats 1 and 2, and their reverts, change only {@code morerows}. A pin
 * therefore names the count for which it was written, and another count is merged with it.
 */
public final class SpanRows {
  /** The most consecutive rows without a pin that are covered because a pinned row follows. */
  public static final int MAX_GAP_LENGTH = 64;

  /** On a row, followed by a span id: it was inserted into that span, and is not counted. */
  public static final String INSERTED_IN = TableAttributes.PREFIX + "inserted-in-";

  /**
   * Marks a row that was inserted beside a pinned row or after a column deletion, but into no span.
   */
  public static final String INSERTED_IN_NONE = INSERTED_IN + "none";

  /** Followed by a {@link PinKey}: the pin of an entry and of the rows that it covered. */
  static final String SPANNED_BY = TableAttributes.PREFIX + "spanned-by-";

  /** The pin of a moved row, whose other pins say nothing about its new neighbours. */
  public static final String MOVED = TableAttributes.PREFIX + "moved";

  /** On a row, followed by a {@link PinKey}: "true" or "false", which overrides its pin. */
  private static final String MERGED = TableAttributes.PREFIX + "merged-";

  /**
   * On the row of a copy of format 2, followed by the id of its source: the name of the copy's pin.
   * Such a copy has a span id of its own, and a revert can bring the source back.
   */
  static final String COPY_PIN = TableAttributes.PREFIX + "copy-pin-";

  /** Its groups are the span id and the count. */
  public static final Pattern PIN_NAME = Pattern.compile(SPANNED_BY + "(.+)-([0-9]+)");

  private record PinKey(String spanId, int moreRows) {
    String formatName(String prefix) {
      return prefix + spanId + "-" + moreRows;
    }
  }

  private final List<SourceRow> rows;
  private final NodeView entry;
  private final int rowIndex;
  private final List<String> spanIds;
  private final PinKey currentKey;

  public SpanRows(List<SourceRow> rows, NodeView entry, int rowIndex) {
    this.rows = rows;
    this.entry = entry;
    this.rowIndex = rowIndex;
    spanIds = SpanIds.listSpanIds(entry);
    currentKey = getCurrentKey(entry);
  }

  /** Returns the attribute that {@code entry} and its rows have once those are pinned. */
  public static String getPinName(NodeView entry) {
    return getCurrentKey(entry).formatName(SPANNED_BY);
  }

  /** Returns whether the rows of {@code entry} are pinned for its current {@code morerows}. */
  public static boolean hasPinnedRows(NodeView entry) {
    return SpanIds.hasSpanId(entry) && entry.attributes().containsKey(getPinName(entry));
  }

  public static boolean namesAnySpan(NodeView row) {
    return Stream.of(MERGED, SPANNED_BY, INSERTED_IN).anyMatch(prefix -> hasPrefix(row, prefix));
  }

  /** Returns the ids of the spans that the attributes of {@code row} name. */
  public static List<String> listNamedSpans(NodeView row) {
    return row.attributes().keySet().stream()
        .map(SpanRows::parseSpanId)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the id of the span that the row attribute {@code name} names, or null. */
  public static @Nullable String parseSpanId(String name) {
    if (name.startsWith(INSERTED_IN) && !name.equals(INSERTED_IN_NONE)) {
      return name.substring(INSERTED_IN.length());
    }
    for (String prefix : List.of(MERGED, SPANNED_BY)) {
      if (name.startsWith(prefix) && name.lastIndexOf('-') >= prefix.length()) {
        return name.substring(prefix.length(), name.lastIndexOf('-'));
      }
    }
    return null;
  }

  /** Returns a test for the attribute names by which a row names the span {@code spanId}. */
  public static Predicate<String> createNameFilter(String spanId) {
    String pinInfix = "-" + spanId + "-";
    String insertedIn = INSERTED_IN + spanId;
    return name -> name.contains(pinInfix) || name.equals(insertedIn);
  }

  public static boolean hasPins(SourceRow row) {
    return namesAnySpan(row.node())
        || row.entries().stream().anyMatch(entry -> hasPinnedRows(entry.node()));
  }

  public static boolean hasPrefix(NodeView row, String prefix) {
    return row.attributes().keySet().stream().anyMatch(name -> name.startsWith(prefix));
  }

  /** Returns the number of rows that the entry covers after its own. */
  public int countRows() {
    PinKey key = findPinKey();
    int baseEnd = findBaseEnd(key);
    int end = rowIndex + 1;
    for (; end < rows.size(); end++) {
      String merged = getAttributes(end).get(key.formatName(MERGED));
      boolean isAdded =
          "true".equals(merged) ? key.equals(currentKey) || !hasPin(end, key) : isInserted(end);
      if ("false".equals(merged) || (end >= baseEnd && !isAdded)) {
        break;
      }
    }
    return end - rowIndex - 1;
  }

  /** Returns whether the attributes of the row at {@code index} assign it to the span. */
  public boolean isNamedByRow(int index) {
    return isNamedByRow(entry, rows.get(index).node());
  }

  public static boolean isNamedByRow(NodeView entry, NodeView row) {
    PinKey key = getCurrentKey(entry);
    String merged = row.attributes().get(key.formatName(MERGED));
    return merged == null
        ? row.attributes().containsKey(key.formatName(SPANNED_BY))
            || isInserted(row, SpanIds.listSpanIds(entry))
        : merged.equals("true");
  }

  /** Returns the pins of the covered rows. That of the entry is last, and puts them into effect. */
  public List<Operation> listPins() {
    if (hasPinnedRows(entry)) {
      return List.of();
    }
    List<Operation> pins = new ArrayList<>();
    for (SourceRow row : rows.subList(rowIndex + 1, rowIndex + 1 + countRows())) {
      if (row.group().id().equals(rows.get(rowIndex).group().id())) {
        pins.add(new Operation.SetAttribute(row.node().id(), getPinName(entry), "true"));
      }
    }
    if (EntryCopies.isFormatTwoCopy(entry)) {
      pins.add(
          new Operation.SetAttribute(
              rows.get(rowIndex).node().id(),
              COPY_PIN + EntryCopies.getSourceId(entry),
              getPinName(entry)));
    }
    pins.add(new Operation.SetAttribute(entry.id(), getPinName(entry), "true"));
    return pins;
  }

  /** Returns the operations that give the entry {@code rowSpan}, after {@link #listPins}. */
  public List<Operation> setRowSpan(int rowSpan) {
    return markRows(currentKey, rowSpan);
  }

  /**
   * Ends the span after {@code rowSpan} rows if the next row has a copy, which {@link #setRowSpan}
   * leaves unmarked. The mark does not affect that copy, whose span begins in that row.
   */
  public List<Operation> endSpanAtCopy(int rowSpan) {
    int index = rowIndex + rowSpan;
    return rowSpan <= countRows() && hasCopy(index)
        ? List.of(
            new Operation.SetAttribute(
                rows.get(index).node().id(), currentKey.formatName(MERGED), "false"))
        : List.of();
  }

  /** Returns the operations that make {@code moreRows} count the current rows. */
  public List<Operation> translateMoreRows(int moreRows) {
    PinKey key = new PinKey(currentKey.spanId, moreRows);
    List<Operation> operations = markRows(key, moreRows + 1);
    operations.add(new Operation.SetAttribute(entry.id(), key.formatName(SPANNED_BY), "true"));
    return operations;
  }

  private List<Operation> markRows(PinKey key, int rowSpan) {
    List<Operation> operations = new ArrayList<>();
    String name = key.formatName(MERGED);
    int lastIndex = rowIndex + countRows();
    for (int index = rowIndex + 1; index < rows.size(); index++) {
      boolean isCovered = index < rowIndex + rowSpan;
      if (!isCovered && hasCopy(index)) {
        break; // The further rows belong to that cell.
      }
      if (isCovered
          || index <= lastIndex
          || (!"false".equals(getAttributes(index).get(name))
              && (getAttributes(index).containsKey(name)
                  || hasPin(index, key)
                  || isInserted(index)))) {
        operations.add(
            new Operation.SetAttribute(
                rows.get(index).node().id(), name, Boolean.toString(isCovered)));
      }
    }
    return operations;
  }

  private static PinKey getCurrentKey(NodeView entry) {
    return new PinKey(
        SpanIds.getSpanId(entry),
        TableAttributes.parseNumber(entry.attributes().get(TableAttributes.MORE_ROWS)));
  }

  /**
   * Returns the key of the pins in effect, or {@link #currentKey} if there are none. A copy of
   * format 2 finds those of its source on its row.
   */
  private PinKey findPinKey() {
    for (String spanId : hasPinnedRows(entry) ? List.<String>of() : spanIds) {
      String prefix = SPANNED_BY + spanId + "-";
      Map<String, String> attributes =
          spanId.equals(currentKey.spanId) ? entry.attributes() : getAttributes(rowIndex);
      for (String name : attributes.keySet()) {
        if (name.startsWith(prefix)) {
          return new PinKey(spanId, TableAttributes.parseNumber(name.substring(prefix.length())));
        }
      }
    }
    return hasPinnedRows(entry) ? currentKey : findPinKeyOfCopy();
  }

  private PinKey findPinKeyOfCopy() {
    Matcher name = PIN_NAME.matcher(Objects.requireNonNullElse(findCopyValue(COPY_PIN), ""));
    return name.matches()
        ? new PinKey(name.group(1), TableAttributes.parseNumber(name.group(2)))
        : currentKey;
  }

  /** Returns what the row of the entry's copy has under {@code prefix}: its own, or the next. */
  @Nullable String findCopyValue(String prefix) {
    String value = getAttributes(rowIndex).get(prefix + entry.id());
    return value == null && rowIndex + 1 < rows.size()
        ? getAttributes(rowIndex + 1).get(prefix + entry.id())
        : value;
  }

  /**
   * Returns the index after the rows that {@code morerows} stands for. Pinned rows may have been
   * deleted, so it exceeds them only by the growth of the count since {@code key}.
   */
  private int findBaseEnd(PinKey key) {
    boolean isPinned = hasPinnedRows(entry);
    boolean hasPins = isPinned || !key.equals(currentKey);
    int pinnedEnd = hasPins ? findPinnedEnd(key) : rows.size();
    int remainingCount = isPinned ? rows.size() : currentKey.moreRows;
    int growth = currentKey.moreRows - key.moreRows;
    int end = rowIndex + 1;
    for (; end < rows.size(); end++) {
      if (!isInserted(end)) {
        if (remainingCount == 0 || (end >= pinnedEnd && growth <= 0)) {
          break;
        }
        remainingCount--;
        growth -= hasPin(end, key) ? 0 : 1;
      }
    }
    return end;
  }

  /**
   * Returns the index after the last pinned row of the span. A row that an earlier format inserted
   * or deleted before it has no pin, but its entries name their columns.
   */
  private int findPinnedEnd(PinKey key) {
    int end = rowIndex + 1;
    boolean hasMovedRow = getAttributes(rowIndex).containsKey(MOVED);
    for (int index = end; index < rows.size() && index - end <= MAX_GAP_LENGTH; index++) {
      hasMovedRow |= getAttributes(index).containsKey(MOVED);
      if ("false".equals(getAttributes(index).get(key.formatName(MERGED)))
          || (index > end && hasCopy(index))) {
        break;
      } else if (hasPin(index, key) && (index == end || !hasMovedRow)) {
        end = index + 1;
      } else if (index == end && isInserted(index)) {
        end++;
      } else if ((hasPrefix(rows.get(index).node(), INSERTED_IN) && !isInserted(index))
          || !rows.get(index).entries().stream().allMatch(SourceEntry::isPinned)) {
        break;
      }
    }
    return end;
  }

  private boolean hasCopy(int index) {
    return rows.get(index).entries().stream()
        .anyMatch(other -> SpanIds.getSpanId(other.node()).equals(currentKey.spanId));
  }

  private boolean hasPin(int index, PinKey key) {
    return getAttributes(index).containsKey(key.formatName(SPANNED_BY));
  }

  private boolean isInserted(int index) {
    return isInserted(rows.get(index).node(), spanIds);
  }

  private static boolean isInserted(NodeView row, List<String> spanIds) {
    return spanIds.stream().anyMatch(id -> row.attributes().containsKey(INSERTED_IN + id));
  }

  private Map<String, String> getAttributes(int index) {
    return rows.get(index).node().attributes();
  }
}
