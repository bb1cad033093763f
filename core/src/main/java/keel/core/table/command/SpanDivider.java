package keel.core.table.command;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.table.Grid;
import keel.core.table.GridBuilder;
import keel.core.table.SpanRows;
import keel.core.view.CachingView;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the value of a merged cell in each of its rows when moves or splits separate those rows. An
 * instance serves one edit.
 */
public final class SpanDivider {
  private final DocumentView document;
  private final TableSummaries summaries;
  private final EntryPinner pinner;

  /** Records the spans of each window that it reads. Null until an operation affects a span. */
  private @Nullable TableReader<TableWindow> recorder;

  /** By entry, the rows that it covered before the recorded operations. */
  private final Map<Id, List<Id>> rowsByEntry = new LinkedHashMap<>(0);

  /** {@code document} shows the result of the edit's operations so far. */
  public SpanDivider(DocumentView document, TableSummaries summaries) {
    this.document = document;
    this.summaries = summaries;
    pinner = new EntryPinner(document, summaries);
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
      case Operation.Move move when recorder != null || pinner.affectsPinnedSpan(move) -> {
        recordSpans(move.node());
        pinner.listChildrenFrom(move.parent(), move.position()).stream()
            .map(document::getNode)
            .filter(node -> node.type().equals("row"))
            .limit(1)
            .forEach(row -> recordSpans(row.id()));
      }
      case Operation.Split split
          when recorder != null || SpanRows.namesAnySpan(document.getNode(split.at())) ->
          recordSpans(split.at());
      default -> {}
    }
  }

  private void recordSpans(Id id) {
    if (recorder == null) {
      recorder = new TableReader<>(document, summaries, this::recordWindow);
    }
    NodeView node = document.getNode(id);
    if (node.parent() != null && node.type().equals("row") && node.state().isVisible()) {
      var _ = recorder.readRow(node);
    }
  }

  private TableWindow recordWindow(TableWindow window) {
    List<Grid.Row> rows = new GridBuilder(window.source()).build().rows();
    for (int rowIndex = window.from(); rowIndex < window.to(); rowIndex++) {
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
    return window;
  }

  /** Returns the changes for the recorded spans that have lost a row, and discards the records. */
  public List<Operation> takeChanges() {
    if (recorder == null) {
      return List.of();
    }
    List<Operation> changes = new ArrayList<>();
    TableReader<TablePlanner> planners =
        new TableReader<>(
            document, summaries, window -> new TablePlanner(window.source(), new Random(0)));
    rowsByEntry.forEach(
        (entry, rows) -> {
          TablePlanner planner = planners.readRow(document.getNode(rows.getFirst()));
          changes.addAll(
              planner.planDivideCell(
                  entry,
                  rows.getFirst(),
                  covered -> covered.containsAll(rows),
                  () -> listRunStarts(rows)));
        });
    recorder = null;
    rowsByEntry.clear();
    return changes;
  }

  /** Returns the first of {@code rows}, and those that directly follow none of the others. */
  private List<Id> listRunStarts(List<Id> rows) {
    List<Id> starts = new ArrayList<>(rows.subList(0, 1));
    for (Id row : rows.subList(1, rows.size())) {
      List<Id> siblings =
          new CachingView(document)
              .getChildren(Objects.requireNonNull(document.getNode(row).parent()));
      int index = siblings.indexOf(row);
      if (index < 1 || !rows.contains(siblings.get(index - 1))) {
        starts.add(row);
      }
    }
    return starts;
  }
}
