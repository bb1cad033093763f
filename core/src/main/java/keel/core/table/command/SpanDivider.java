package keel.core.table.command;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.Grid;
import keel.core.table.SpanRows;
import keel.core.table.TableSource;

/**
 * Keeps the value of a merged cell in each of its rows when moves or splits separate those rows. An
 * instance serves one edit.
 */
public final class SpanDivider {
  private final DocumentView document;
  private final Set<Id> recordedTables = new HashSet<>(0);

  /** By entry, the rows that it covered before the recorded operations. */
  private final Map<Id, List<Id>> rowsByEntry = new LinkedHashMap<>(0);

  /** {@code document} shows the result of the edit's operations so far. */
  public SpanDivider(DocumentView document) {
    this.document = document;
  }

  /**
   * Consecutive operations of this kind count as one, so a run of moves can take a whole span
   * along.
   */
  public static boolean maySeparateRows(Operation operation) {
    return operation instanceof Operation.Move || operation instanceof Operation.Split;
  }

  /** Call it before {@code operation}, and after its pins. */
  public void recordSpans(Operation operation) {
    switch (operation) {
      case Operation.Move move when new EntryPinner(document).affectsPinnedSpan(move) -> {
        recordSpans(
            Objects.requireNonNullElse(document.getNode(move.node()).parent(), move.parent()));
        recordSpans(move.parent());
      }
      case Operation.Split split when SpanRows.namesAnySpan(document.getNode(split.at())) ->
          recordSpans(split.node());
      default -> {}
    }
  }

  private void recordSpans(Id group) {
    NodeView table = TableSource.findTable(document, group);
    if (!table.state().isVisible() || !recordedTables.add(table.id())) {
      return;
    }
    List<Grid.Row> rows = Grid.read(document, table.id()).rows();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Grid.Cell cell : rows.get(rowIndex).cells()) {
        if (cell.rowSpan() > 1) {
          rowsByEntry.putIfAbsent(
              cell.entries().getFirst().id(),
              rows.subList(rowIndex, rowIndex + cell.rowSpan()).stream()
                  .map(row -> row.node().id())
                  .toList());
        }
      }
    }
  }

  /** Returns the changes for the recorded spans that have lost a row, and discards the records. */
  public List<Operation> takeChanges() {
    if (recordedTables.isEmpty()) {
      return List.of();
    }
    List<Operation> changes = new ArrayList<>();
    Map<Id, TablePlanner> planners = new HashMap<>();
    rowsByEntry.forEach(
        (entry, rows) -> {
          Id group = Objects.requireNonNull(document.getNode(rows.getFirst()).parent());
          TablePlanner planner =
              planners.computeIfAbsent(
                  TableSource.findTable(document, group).id(),
                  table -> new TablePlanner(document, table, new Random(0)));
          changes.addAll(
              planner.planDivideCell(
                  entry,
                  rows.getFirst(),
                  covered -> covered.containsAll(rows),
                  () -> listRunStarts(rows)));
        });
    recordedTables.clear();
    rowsByEntry.clear();
    return changes;
  }

  /** Returns the first of {@code rows}, and those that directly follow none of the others. */
  private List<Id> listRunStarts(List<Id> rows) {
    List<Id> starts = new ArrayList<>(rows.subList(0, 1));
    for (Id row : rows.subList(1, rows.size())) {
      List<Id> siblings =
          document.getChildren(Objects.requireNonNull(document.getNode(row).parent()));
      int index = siblings.indexOf(row);
      if (index < 1 || !rows.contains(siblings.get(index - 1))) {
        starts.add(row);
      }
    }
    return starts;
  }
}
