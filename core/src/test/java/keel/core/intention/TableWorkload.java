package keel.core.intention;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.intention.Action.Kind;
import keel.core.table.Grid;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;

/** Table commands, and typing of unique values in cells. */
class TableWorkload extends Workload {
  private static final String NEW_ID = "new";

  /** Renders a cell as {@code columnIndex:text[rowSpan x columnSpan]}. */
  static String renderGrid(Grid grid, Function<Id, String> names) {
    StringBuilder text = new StringBuilder();
    for (Grid.Column column : grid.columns()) {
      text.append("%.4s%s ".formatted(column.id(), column.isRetained() ? "*" : ""));
    }
    for (Grid.Row row : grid.rows()) {
      text.append("| ").append(names.apply(row.node().id()));
      text.append(row.node().state() == NodeState.RETAINED ? "* " : " ");
      for (Grid.Cell cell : row.cells()) {
        text.append(cell.columnIndex()).append(':');
        text.append(
            cell.entries().stream()
                .map(NodeView::text)
                .filter(value -> !value.isEmpty())
                .collect(Collectors.joining("+")));
        boolean hasSpan = cell.rowSpan() > 1 || cell.columnSpan() > 1;
        text.append(hasSpan ? "[" + cell.rowSpan() + "x" + cell.columnSpan() + "] " : " ");
      }
    }
    return text.toString();
  }

  @Override
  NodeContent createManual(RandomGenerator random) {
    Supplier<NodeContent> entries =
        () -> NodeContent.of("entry", "", random.nextInt(5) < 2 ? "" : createWord(true));
    return createParent(
        "table",
        Stream.generate(() -> createParent("row", Stream.generate(entries).limit(3).toList()))
            .limit(3)
            .toList());
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    Grid grid = author.view.grid;
    int rowCount = grid.rows().size();
    int columnCount = grid.columns().size();
    if (rowCount == 0 || columnCount == 0) {
      return;
    }
    TablePlanner planner = new TablePlanner(author.document, author.view.root, random);
    int row = random.nextInt(rowCount);
    int column = random.nextInt(columnCount);
    int newIndex = random.nextInt(columnCount);
    int rowSpan = random.nextInt(1, 3);
    int columnSpan = random.nextInt(1, 3);
    List<Object> expectedRows = listRowIds(grid);
    List<Object> expectedColumns = listColumnIds(grid);
    switch (random.nextInt(12)) {
      case 0 -> {
        applyPlan(author, Kind.INSERT, "row " + row, () -> planner.planInsertRow(row));
        expectedRows.add(row, NEW_ID);
      }
      case 1 -> {
        applyPlan(author, Kind.DELETE, "row " + row, () -> planner.planDeleteRow(row));
        expectedRows.remove(row);
      }
      case 2 -> {
        applyPlan(author, Kind.INSERT, "column " + column, () -> planner.planInsertColumn(column));
        expectedColumns.add(column, NEW_ID);
      }
      case 3 -> {
        applyPlan(author, Kind.DELETE, "column " + column, () -> planner.planDeleteColumn(column));
        expectedColumns.remove(column);
      }
      case 4 -> {
        if (applyPlan(
            author,
            Kind.MOVE,
            "column " + column + " to " + newIndex,
            () -> planner.planMoveColumns(column, 1, newIndex))) {
          Object moved = expectedColumns.remove(column);
          // A column that would stop inside a merged cell passes that cell instead.
          expectedColumns.add(
              hasColumnSpan(grid) ? listColumnIds(author.view.grid).indexOf(moved) : newIndex,
              moved);
        }
      }
      case 5, 6, 7 -> {
        if (applyPlan(
            author,
            Kind.SPAN,
            "row " + row + " column " + column + " to " + rowSpan + "x" + columnSpan,
            () -> planner.planSetSpans(row, column, rowSpan, columnSpan))) {
          checkExtent(grid, author.view.grid, row, column, List.of(rowSpan, columnSpan));
        }
      }
      default -> typeValue(author, planner, row, random);
    }
    Grid result = author.view.grid;
    checkIds("rows after a local command", grid, expectedRows, listRowIds(result));
    if (!result.rows().isEmpty()) { // The rows of a plain table define its columns.
      checkIds("columns after a local command", grid, expectedColumns, listColumnIds(result));
    }
  }

  /** A resized cell has {@code expectedSpans}, unless a retained row or column has vanished. */
  private static void checkExtent(
      Grid before, Grid after, int rowIndex, int columnIndex, List<Integer> expectedSpans) {
    if (before.rows().size() != after.rows().size()
        || before.columns().size() != after.columns().size()) {
      return;
    }
    for (Grid.Cell cell : after.rows().get(rowIndex).cells()) {
      if (cell.columnIndex() == columnIndex) {
        checkEqual(
            "extent after a resize", expectedSpans, List.of(cell.rowSpan(), cell.columnSpan()));
      }
    }
  }

  /** A row or column that was retained in {@code before} may vanish with its last entry. */
  private static void checkIds(
      String rule, Grid before, List<Object> expected, List<Object> actual) {
    Map<Object, Boolean> isRetainedById = new HashMap<>();
    before
        .rows()
        .forEach(
            row -> isRetainedById.put(row.node().id(), row.node().state() == NodeState.RETAINED));
    before.columns().forEach(column -> isRetainedById.put(column.id(), column.isRetained()));
    checkEqual(
        rule,
        expected.stream()
            .filter(id -> actual.contains(id) || !isRetainedById.getOrDefault(id, false))
            .toList(),
        actual.stream().map(id -> isRetainedById.containsKey(id) ? id : NEW_ID).toList());
  }

  private static boolean hasColumnSpan(Grid grid) {
    return grid.rows().stream()
        .flatMap(row -> row.cells().stream())
        .anyMatch(cell -> cell.columnSpan() > 1);
  }

  private static List<Object> listRowIds(Grid grid) {
    return new ArrayList<>(grid.rows().stream().map(row -> row.node().id()).toList());
  }

  private static List<Object> listColumnIds(Grid grid) {
    return new ArrayList<>(grid.columns().stream().map(Grid.Column::id).toList());
  }

  @Override
  void checkView(View view) {
    TextRules.checkWordsAreAuthored(history, view);
    checkDuplicates(view.grid.rows().stream().flatMap(row -> row.cells().stream()));
    new TableRules(history, view).checkAll();
  }

  @Override
  void checkUndo(Action undo) {
    TableRules.checkNoLaterValueSpreads(history, undo);
  }

  void checkDuplicates(Stream<Grid.Cell> cells) {
    TableRules.checkNoDuplicates(cells);
  }

  private void typeValue(Author author, TablePlanner planner, int row, RandomGenerator random) {
    List<Grid.Cell> cells = author.view.grid.rows().get(row).cells();
    if (cells.isEmpty()) {
      return;
    }
    Grid.Cell cell = pickElement(cells, random);
    String value = createWord(true);
    if (cell.entries().isEmpty()) {
      applyPlan(
          author,
          Kind.TYPE,
          "fills row " + row + " column " + cell.columnIndex(),
          () -> planner.planFillCell(row, cell.columnIndex(), value));
    } else {
      NodeView entry = cell.entries().getFirst();
      replaceText(author, entry.id(), 0, entry.text().length(), value, random.nextBoolean());
    }
  }

  /** Returns false if the planner refuses a move or a span, which a merged cell can obstruct. */
  private boolean applyPlan(
      Author author, Kind kind, String description, Supplier<TablePlan> command) {
    TablePlan plan;
    try {
      plan = command.get();
    } catch (InvalidOperationException refusal) {
      if (kind != Kind.MOVE && kind != Kind.SPAN) {
        throw new Violation("refused table command", description + ": " + refusal.getMessage());
      }
      history.addCount("refused table commands", 1);
      return false;
    }
    if (!plan.pins().isEmpty()) {
      history.perform(author, Kind.PIN, author.view.root, "", List.of(plan.pins()));
    }
    if (!plan.changes().isEmpty()) {
      // The first change of a resize names its entry.
      Id node =
          kind == Kind.SPAN
              ? plan.changes().stream()
                  .filter(Operation.SetAttribute.class::isInstance)
                  .map(change -> ((Operation.SetAttribute) change).node())
                  .findFirst()
                  .orElseThrow()
              : author.view.root;
      Action action = history.perform(author, kind, node, description, List.of(plan.changes()));
      if (kind != Kind.DELETE) {
        checkEqual("local table command", List.of(), action.listRemovedWords());
      }
    }
    return true;
  }
}
