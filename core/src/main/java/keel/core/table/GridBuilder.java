package keel.core.table;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.table.TableSource.SourceEntry;
import keel.core.table.TableSource.SourceRow;
import org.jspecify.annotations.Nullable;

/**
 * Orders the columns and lays the entries out. Every entry gets the slot in its own column first; a
 * span then grows over free slots only, so no merge can hide or displace a value.
 */
public final class GridBuilder {
  private static final Comparator<Grid.Column> COLUMN_ORDER =
      Comparator.comparing(Grid.Column::position).thenComparing(Grid.Column::id);

  /** An original column with a higher number is shown only if a node or a command names it. */
  private static final int MAX_UNUSED_COLUMN_NUMBER = 100;

  /** The deleted columns that {@link #build} has omitted. */
  public final List<Grid.Column> hiddenColumns = new ArrayList<>();

  private final TableSource source;
  private final List<Grid.Column> columns = new ArrayList<>();
  private final Map<String, Integer> indexes = new HashMap<>();

  /** For each column, shown or not, the index of the last shown column up to it. */
  public final Map<String, Integer> endIndexes = new HashMap<>();

  /** By column id, the parsed {@link SpanIds#SPANS}. */
  private final Map<String, Set<String>> spanIds = new HashMap<>();

  /** For each row, the entries by the index of their first column. */
  private final List<Map<Integer, List<SourceEntry>>> anchors = new ArrayList<>();

  public GridBuilder(TableSource source) {
    this.source = source;
  }

  public Grid build() {
    orderColumns();
    for (SourceRow row : source.rows) {
      Map<Integer, List<SourceEntry>> entries = new HashMap<>();
      for (SourceEntry entry : row.entries()) {
        Integer index = indexes.get(entry.column());
        if (index != null) {
          entries.computeIfAbsent(index, _ -> new ArrayList<>()).add(entry);
        }
      }
      anchors.add(entries);
    }
    int[] firstFreeRows = new int[columns.size()];
    List<Grid.Row> rows = new ArrayList<>();
    for (SourceRow row : source.rows) {
      List<Grid.Cell> cells = new ArrayList<>();
      for (int index = 0; index < columns.size(); index++) {
        if (firstFreeRows[index] <= rows.size()) {
          cells.add(createCell(rows.size(), index, firstFreeRows));
        }
      }
      rows.add(new Grid.Row(row.node(), row.group(), List.copyOf(cells)));
    }
    return new Grid(source.table, List.copyOf(columns), List.copyOf(rows));
  }

  private void orderColumns() {
    Map<String, String> attributes = source.table.attributes();
    Set<String> ids = new HashSet<>();
    Set<String> idsWithContent = new HashSet<>();
    for (int number = 1; number <= source.getOriginalColumnCount(); number++) {
      String id = Integer.toString(number);
      if (number <= MAX_UNUSED_COLUMN_NUMBER || source.getColspec(id) != null) {
        ids.add(id);
      }
    }
    for (String name : attributes.keySet()) {
      for (String prefix : List.of(TableAttributes.POSITION, TableAttributes.ORIGINAL)) {
        if (name.startsWith(prefix)
            && TableAttributes.isColumnId(name.substring(prefix.length()))) {
          ids.add(name.substring(prefix.length()));
        }
      }
    }
    for (SourceRow row : source.rows) {
      for (SourceEntry entry : row.entries()) {
        ids.add(entry.column());
        ids.add(entry.lastColumn());
        entry.getNamedColumns().stream().filter(TableAttributes::isColumnId).forEach(ids::add);
        if (!entry.isEmpty()) {
          idsWithContent.add(entry.column());
        }
      }
    }
    ids.addAll(idsWithContent);
    List<Grid.Column> candidates = new ArrayList<>();
    for (String id : ids) {
      BigDecimal position =
          TableAttributes.parsePosition(attributes.get(TableAttributes.POSITION + id));
      int number = TableSource.getNumber(id);
      // An inserted column has no position if its insertion was undone or made in another table.
      boolean isDeleted =
          attributes.containsKey(TableAttributes.DELETED + id) || (position == null && number == 0);
      if (position == null) {
        position = TableAttributes.getInitialPosition(id);
      }
      candidates.add(new Grid.Column(id, position, source.getColspec(id), isDeleted));
    }
    candidates.sort(COLUMN_ORDER);
    for (Grid.Column column : candidates) {
      if (!column.isRetained() || idsWithContent.contains(column.id())) {
        indexes.put(column.id(), columns.size());
        columns.add(column);
      } else {
        hiddenColumns.add(column);
      }
      endIndexes.put(column.id(), columns.size() - 1);
    }
  }

  private Grid.Cell createCell(int rowIndex, int columnIndex, int[] firstFreeRows) {
    List<SourceEntry> entries = anchors.get(rowIndex).getOrDefault(columnIndex, List.of());
    int columnEnd = columnIndex + 1;
    int rowEnd = rowIndex + 1;
    if (!entries.isEmpty()) {
      SourceEntry entry = entries.getFirst();
      Set<String> named = findNamedColumns(entry);
      int lastIndex = named.isEmpty() ? getEndIndex(entry.lastColumn()) : findLastIndex(named);
      while (columnEnd <= lastIndex
          && coversColumn(entry, named, columns.get(columnEnd).id())
          && firstFreeRows[columnEnd] <= rowIndex
          && !anchors.get(rowIndex).containsKey(columnEnd)) {
        columnEnd++;
      }
      while (rowEnd <= rowIndex + entry.moreRows()
          && canExtendSpan(rowEnd, columnIndex, columnEnd)) {
        rowEnd++;
      }
    }
    for (int index = columnIndex; index < columnEnd; index++) {
      firstFreeRows[index] = rowEnd;
    }
    return new Grid.Cell(
        columnIndex,
        columnEnd - columnIndex,
        rowEnd - rowIndex,
        entries.stream().map(SourceEntry::node).toList());
  }

  private int findLastIndex(Set<String> ids) {
    int lastIndex = -1;
    for (String id : ids) {
      lastIndex = Math.max(lastIndex, getEndIndex(id));
    }
    return lastIndex;
  }

  private int getEndIndex(String column) {
    return endIndexes.getOrDefault(column, -1);
  }

  /**
   * A list that was written for another last column still applies if it has narrowed the cell
   * further, or if both have widened it and the list has done so further.
   */
  public Set<String> findNamedColumns(SourceEntry entry) {
    Set<String> named = entry.getNamedColumns();
    if (!named.isEmpty() || !entry.hasColumnSpan()) {
      return named;
    }
    int lastIndex = getEndIndex(entry.lastColumn());
    for (Map.Entry<String, String> attribute : entry.node().attributes().entrySet()) {
      if (attribute.getKey().startsWith(SpanIds.COLUMNS)) {
        Set<String> ids = SpanIds.parseIds(attribute.getValue());
        int namedIndex = findLastIndex(ids);
        int baseIndex = getEndIndex(attribute.getKey().substring(SpanIds.COLUMNS.length()));
        if (namedIndex < Math.min(baseIndex, lastIndex)
            || (baseIndex < lastIndex && lastIndex < namedIndex)) {
          return ids;
        }
      }
    }
    return named;
  }

  /** Returns whether an author saw {@code entry} in {@code column}, which is within its range. */
  private boolean coversColumn(SourceEntry entry, Set<String> namedColumns, String column) {
    if (namedColumns.contains(column)
        || (namedColumns.isEmpty() && column.equals(entry.lastColumn()))) {
      return true;
    }
    String spans = findSpans(column);
    if (spans != null
        && !Collections.disjoint(
            spanIds.computeIfAbsent(column, _ -> SpanIds.parseIds(spans)),
            SpanIds.listSpanIds(entry.node()))) {
      return true;
    }
    int number = TableSource.getNumber(column);
    boolean isInOriginalRange =
        TableSource.getNumber(entry.column()) < number
            && number < TableSource.getNumber(entry.lastColumn());
    // The commands of format 2 did not list the spans of a column.
    boolean isInUnlistedRange =
        spans == null
            // The undo of an insertion removes the position.
            && (number > 0
                || source.table.attributes().containsKey(TableAttributes.POSITION + column))
            && findSpans(entry.column()) == null
            && findSpans(entry.lastColumn()) == null
            && getEndIndex(column) <= getEndIndex(entry.lastColumn());
    return namedColumns.isEmpty()
        ? isInOriginalRange || isInUnlistedRange
        : isInUnlistedRange
            && source.table.attributes().containsKey(TableAttributes.POSITION + column);
  }

  private @Nullable String findSpans(String column) {
    return source.table.attributes().get(SpanIds.SPANS + column);
  }

  private boolean canExtendSpan(int rowIndex, int columnIndex, int columnEnd) {
    if (rowIndex == source.rows.size()
        || !source
            .rows
            .get(rowIndex)
            .group()
            .id()
            .equals(source.rows.get(rowIndex - 1).group().id())) {
      return false;
    }
    for (int index = columnIndex; index < columnEnd; index++) {
      if (anchors.get(rowIndex).containsKey(index)) {
        return false;
      }
    }
    return true;
  }
}
