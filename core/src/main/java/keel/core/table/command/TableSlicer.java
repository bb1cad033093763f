package keel.core.table.command;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.table.Grid;
import keel.core.table.SpanRows;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.view.CachingView;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a table into views that hide all but a range of its rows, so that a command reads the cells
 * of those rows only. No row span crosses the edge of a slice, so its rows have the same layout as
 * in the whole table. It belongs to the thread of its snapshot.
 */
public final class TableSlicer {
  /** The least number of rows in a slice, and on each side of the row that a command names. */
  private static final int MIN_ROW_COUNT = 64;

  /** A child of the table or a row group; {@code rowIndex} counts the rows before it. */
  private record Part(Id id, Id parent, int rowIndex) {}

  private final CachingView snapshot;
  private final Id table;
  private final List<Part> rows = new ArrayList<>();
  private final List<Part> otherParts = new ArrayList<>();

  /** The table and its row groups. */
  private final Set<Id> containers = new HashSet<>();

  /** Lists the rows of the plain table or CALS {@code tgroup} with the id {@code table}. */
  public TableSlicer(DocumentView snapshot, Id table) {
    // Reading a row reads its parent, whose long child list every slice would decode again.
    this.snapshot = new CachingView(snapshot, MIN_ROW_COUNT);
    this.table = table;
    addParts(table);
  }

  private void addParts(Id container) {
    containers.add(container);
    for (Id child : snapshot.getChildren(container)) {
      String type = snapshot.getType(child);
      Part part = new Part(child, container, rows.size());
      (type.equals("row") ? rows : otherParts).add(part);
      if (container.equals(table) && TableSource.GROUP_TYPES.contains(type)) {
        addParts(child);
      }
    }
  }

  /** Returns consecutive slices, which are read on demand. Each row is in exactly one. */
  public Iterator<DocumentView> iterateSlices() {
    return streamSlices().<DocumentView>map(slice -> slice).iterator();
  }

  /**
   * Returns a view with the slices that decide a column's insertion or move: the first, that of
   * {@code row}, and each in which a cell spans columns.
   */
  public DocumentView selectColumnSpans(@Nullable Id row) {
    List<Part> selected = new ArrayList<>();
    streamSlices()
        .filter(slice -> slice.from == 0 || slice.hasRow(row) || hasColumnSpan(slice))
        .forEach(slice -> selected.addAll(slice.shownRows));
    return new RowView(snapshot, selected);
  }

  private boolean hasColumnSpan(Slice slice) {
    return new TableSource(slice, table)
        .rows.stream()
            .flatMap(row -> row.entries().stream())
            .anyMatch(TableSource.SourceEntry::hasColumnSpan);
  }

  private Stream<Slice> streamSlices() {
    return Stream.iterate(
        sliceFrom(0),
        slice -> slice.from == 0 || slice.from < rows.size(),
        slice -> sliceFrom(slice.to));
  }

  /**
   * Returns a slice with more than {@code distance} rows on each side of {@code row}, or of the
   * first row if the table lacks {@code row}.
   */
  public DocumentView sliceAround(@Nullable Id row, long distance) {
    int rowIndex =
        rows.stream()
            .filter(part -> part.id().equals(row))
            .findFirst()
            .map(Part::rowIndex)
            .orElse(0);
    int margin = MIN_ROW_COUNT + Math.clamp(distance, 0, rows.size());
    return createSlice(findStart(Math.max(0, rowIndex - margin)), rowIndex + margin);
  }

  private Slice sliceFrom(int from) {
    return createSlice(from, from + MIN_ROW_COUNT);
  }

  /** Returns the last index up to {@code rowIndex} that no span from an earlier row reaches. */
  private int findStart(int rowIndex) {
    if (rowIndex == 0) {
      return 0;
    }
    long originalColumnCount =
        Grid.read(new Slice(snapshot, 0, MIN_ROW_COUNT), table).columns().stream()
            .filter(column -> !column.isRetained() && TableSource.getNumber(column.id()) > 0)
            .count();
    int start = rowIndex;
    boolean isMarked = findMarkedEnd(start) > start;
    int countedRowCount = 0;
    for (int index = rowIndex; index >= 0; index--) {
      List<NodeView> entries = readEntries(snapshot, index);
      if (getMoreRows(entries) >= countedRowCount || isMarked) {
        start = index;
        isMarked = findMarkedEnd(start) > start;
        countedRowCount = 0;
      }
      countedRowCount += isInsertedInSpan(index) ? 0 : 1;
      // No span passes a row that has an entry in every column.
      if (!isMarked
          && entries.stream().filter(TableSlicer::isInOriginalColumn).count()
              >= originalColumnCount) {
        break;
      }
    }
    return start;
  }

  /** Ends the slice at the first index from {@code minEnd} on that no span in it reaches. */
  private Slice createSlice(int from, int minEnd) {
    DocumentView cache = new CachingView(snapshot); // The slice reads the same entries.
    int end = minEnd;
    int countedEnd = from;
    for (int index = from; index < Math.min(end, rows.size()); index++) {
      if (index < countedEnd && isInsertedInSpan(index)) {
        countedEnd++;
      }
      countedEnd = Math.max(countedEnd, index + 1 + getMoreRows(readEntries(cache, index)));
      end = Math.max(end, countedEnd);
      if (end == index + 1) {
        end = findMarkedEnd(end);
      }
    }
    return new Slice(cache, from, end);
  }

  /**
   * Returns the index after the next row whose attributes can put the row at {@code rowIndex} into
   * a span, or else {@code rowIndex}.
   */
  private int findMarkedEnd(int rowIndex) {
    int limit = Math.min(rows.size(), rowIndex + SpanRows.MAX_GAP_LENGTH + 1);
    for (int index = rowIndex; index < limit; index++) {
      if (SpanRows.namesAnySpan(snapshot.getNode(rows.get(index).id()))) {
        return index + 1;
      }
    }
    return rowIndex;
  }

  private boolean isInsertedInSpan(int rowIndex) {
    return SpanRows.hasPrefix(snapshot.getNode(rows.get(rowIndex).id()), SpanRows.INSERTED_IN);
  }

  private List<NodeView> readEntries(DocumentView view, int rowIndex) {
    return view.getChildren(rows.get(rowIndex).id()).stream()
        .map(view::getNode)
        .filter(node -> TableSource.isEntry(node.type()))
        .toList();
  }

  private static int getMoreRows(List<NodeView> entries) {
    return entries.stream().mapToInt(TableSource::getMoreRows).max().orElse(0);
  }

  private static boolean isInOriginalColumn(NodeView entry) {
    String column = TableAttributes.getColumnId(entry, TableAttributes.COLUMN);
    return column == null || TableSource.getNumber(column) > 0;
  }

  private final class Slice extends RowView {
    private final int from;
    private final int to;

    Slice(DocumentView source, int from, int to) {
      super(source, rows.subList(Math.min(from, rows.size()), Math.min(to, rows.size())));
      this.from = from;
      this.to = to;
    }
  }

  private class RowView extends CachingView {
    final List<Part> shownRows;

    RowView(DocumentView source, List<Part> shownRows) {
      super(source);
      this.shownRows = shownRows;
    }

    boolean hasRow(@Nullable Id row) {
      return shownRows.stream().anyMatch(part -> part.id().equals(row));
    }

    @Override
    public List<Id> getChildren(Id id) {
      if (!containers.contains(id)) {
        return super.getChildren(id);
      }
      // The sort is stable, so another part stays before the row with its index.
      return Stream.concat(otherParts.stream(), shownRows.stream())
          .filter(part -> part.parent().equals(id))
          .sorted(Comparator.comparingInt(Part::rowIndex))
          .map(Part::id)
          .toList();
    }
  }
}
