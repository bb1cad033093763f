package keel.core.table.command;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.SpanIds;
import keel.core.table.SpanRows;
import keel.core.table.SpanWitnesses;
import keel.core.table.TableAttributes;
import keel.core.table.TableSource;
import keel.core.table.TableSource.SourceEntry;
import keel.core.table.TableSource.SourceRow;

/** Computes the {@linkplain TablePlan#pins pins} of one table. */
final class TablePins {
  private final TableSource source;
  private final Map<Id, Integer> rowIndexes = new HashMap<>();

  /** For each row index and the end, whether an earlier entry of the row's group spans to it. */
  private final boolean[] isSpanned;

  TablePins(TableSource source) {
    this.source = source;
    isSpanned = new boolean[source.rows.size() + 1];
    int spanEnd = 0;
    for (int index = 0; index < source.rows.size(); index++) {
      SourceRow row = source.rows.get(index);
      if (index > 0 && !row.group().id().equals(source.rows.get(index - 1).group().id())) {
        spanEnd = 0;
      }
      rowIndexes.put(row.node().id(), index);
      isSpanned[index] = index < spanEnd;
      for (SourceEntry entry : row.entries()) {
        spanEnd = Math.max(spanEnd, index + 1 + entry.moreRows());
      }
    }
  }

  /** Returns whether an entry of an earlier row spans to {@code rowIndex}. */
  boolean isSpanned(int rowIndex) {
    return isSpanned[rowIndex];
  }

  /** Returns the index of {@code row}, or -1. */
  int findRow(Id row) {
    return rowIndexes.getOrDefault(row, -1);
  }

  List<Operation> pinAllRows() {
    return pinRows(0, source.rows.size(), Set.of());
  }

  List<Operation> pinAllSpans() {
    return pinNeighbors(
        source.rows.stream()
            .flatMap(row -> row.entries().stream())
            .filter(entry -> entry.moreRows() > 0)
            .map(entry -> entry.node().id())
            .collect(Collectors.toSet()));
  }

  /** Pins the columns of the row at {@code rowIndex}, and of all that spans join to it. */
  List<Operation> pinColumns(int rowIndex) {
    return pinRows(rowIndex, rowIndex + 1, Set.of());
  }

  /** As {@link #pinColumns}, and pins the rows of each span that has that row. */
  List<Operation> pinSpans(int rowIndex) {
    Set<Id> entries = new HashSet<>();
    int index = rowIndex;
    do {
      for (SourceEntry entry : source.rows.get(index).entries()) {
        if (index + entry.moreRows() >= rowIndex) {
          entries.add(entry.node().id());
        }
      }
    } while (isSpanned[index--]);
    return pinRows(rowIndex, rowIndex + 1, entries);
  }

  /**
   * Pins the columns of the rows from {@code from} to before {@code to}, and of all that spans join
   * to them. Pins the rows of only {@code changedEntries}, as the counts of the others stay exact.
   */
  List<Operation> pinRows(int from, int to, Set<Id> changedEntries) {
    while (isSpanned[from]) {
      from--;
    }
    while (isSpanned[to]) {
      to++;
    }
    List<Operation> operations = new ArrayList<>();
    for (int index = to - 1; index >= from; index--) {
      for (SourceEntry entry : source.rows.get(index).entries().reversed()) {
        pinEntry(entry, index, changedEntries, operations);
      }
    }
    return operations;
  }

  /** Pins what the deletion or narrowing of {@code changedEntries} could shift. */
  List<Operation> pinNeighbors(Set<Id> changedEntries) {
    List<Operation> operations = new ArrayList<>();
    for (int index = source.rows.size() - 1; index >= 0; index--) {
      List<SourceEntry> entries = source.rows.get(index).entries();
      boolean hasSpan = isSpanned[index] || entries.stream().anyMatch(SourceEntry::hasSpan);
      for (SourceEntry entry :
          (hasSpan ? entries : selectNeighbors(entries, changedEntries)).reversed()) {
        pinEntry(entry, index, changedEntries, operations);
      }
    }
    return operations;
  }

  /**
   * Returns each deleted entry of a row without spans, which must find its column when it is
   * restored, and its successors up to one in a later original column. The rest of the row counts
   * its columns from that one, so a wide table needs no more pins than a narrow one.
   */
  private static List<SourceEntry> selectNeighbors(List<SourceEntry> row, Set<Id> deletedEntries) {
    List<SourceEntry> selected = new ArrayList<>();
    int deletedNumber = 0;
    for (SourceEntry entry : row) {
      int number = TableSource.getNumber(entry.column());
      if (deletedEntries.contains(entry.node().id())) {
        selected.add(entry);
        deletedNumber = Math.max(deletedNumber, number);
      } else if (deletedNumber > 0) {
        selected.add(entry);
        deletedNumber = number > deletedNumber ? 0 : deletedNumber;
      }
    }
    return selected;
  }

  private void pinEntry(
      SourceEntry entry, int rowIndex, Set<Id> changedEntries, List<Operation> operations) {
    if (!entry.isPinned()) {
      Id id = entry.node().id();
      if (!entry.lastColumn().equals(entry.column())) {
        operations.add(
            new Operation.SetAttribute(id, TableAttributes.LAST_COLUMN, entry.lastColumn()));
      }
      operations.add(new Operation.SetAttribute(id, TableAttributes.COLUMN, entry.column()));
    }
    if (entry.hasSpan() && !SpanIds.hasSpanId(entry.node())) {
      operations.add(pinSpanId(entry.node()));
    }
    if (entry.hasSpan() && changedEntries.contains(entry.node().id())) {
      operations.addAll(new SpanRows(source.rows, entry.node(), rowIndex).listPins());
      operations.addAll(SpanWitnesses.listChangedSpanPins(entry.node()));
    }
    if (SpanRows.hasPinnedRows(entry.node()) && changedEntries.contains(entry.node().id())) {
      operations.addAll(
          RestoredSpans.listPins(source.rows, entry.node(), rowIndex + 1 + entry.moreRows()));
    }
  }

  static Operation pinSpanId(NodeView entry) {
    return new Operation.SetAttribute(entry.id(), SpanIds.SPAN, SpanIds.getSpanId(entry));
  }
}
