package keel.core.table.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.core.table.Grid;
import keel.core.table.GridBuilder;
import keel.core.table.TableSource;
import keel.core.view.CachingView;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TableWindowTest {
  private static final int COLUMN_COUNT = 3;
  private static final Map<String, String> TALL = Map.of("morerows", "100");

  private final Random random = new Random(1);
  private Document document = openDocument();
  private Id table = new Id(1, 1);

  @Test
  void windowHasTheLayoutOfTheWholeTable() {
    int partialCount = 0;
    for (int seed = 0; seed < 4; seed++) {
      random.setSeed(seed);
      document = openDocument();
      table = insertTable(generateRows(600, seed % 4 == 3), seed % 2 == 0);
      for (int round = 0; round < 4; round++) {
        TableSource whole = new TableSource(document, table);
        for (int count = 0; count < 12; count++) {
          partialCount += compareWindow(whole, random.nextInt(whole.rows.size())) ? 1 : 0;
        }
        for (int count = 0; count < 30; count++) {
          changeRandomRow();
        }
      }
    }
    assertThat(partialCount).isGreaterThan(120);
  }

  @Test
  void moveOutOfASpanOfALongTableKeepsEveryValueInEachRow() {
    table = insertTable(generateRows(600, false), true);
    for (int count = 0; count < 40; count++) {
      Map<Id, List<String>> expected = readValues();
      List<Id> rows = listRows();
      Id row = rows.get(random.nextInt(rows.size()));
      commitEdit(new Operation.Move(row, getParent(rows.getLast()), Position.LAST));
      assertThat(readValues()).isEqualTo(expected);
    }
  }

  @Test
  void rowOfARetainedTableKeepsItsDeclaredColumn() {
    NodeContent colspec =
        new NodeContent(
            "colspec", "", "", Map.of("colname", "torque", "colnum", "3"), List.of(), List.of());
    NodeContent row =
        createRow(
            List.of(createEntry("M8", Map.of()), createEntry("25", Map.of("colname", "torque"))));
    table =
        insertTable(
            Stream.concat(Stream.of(colspec), Stream.generate(() -> row).limit(50)).toList(),
            false);
    Id survivor = listRows().get(20);
    Id entry = document.getChildren(survivor).getLast();
    Document deleter = Document.copyOf(document.createSnapshot(), new Random(7));
    deleter.prepareEdit("", List.of(new Operation.Delete(table)), 1).commit();
    NodeContent note = NodeContent.of("para", "", "Dry");
    Id moved =
        commitEdit(new Operation.Insert(document.getRootId(), Position.LAST, note)).getFirst();
    commitEdit(new Operation.Move(moved, entry, Position.LAST));
    document.mergeState(deleter.createSnapshot());

    assertThat(listRows()).containsExactly(survivor);
    assertThat(document.getNode(entry).attributes()).doesNotContainKey("keel-column");
    commitEdit(new Operation.Delete(survivor));
    assertThat(document.getNode(entry).attributes()).containsEntry("keel-column", "3");
  }

  /** Each makes the first entry of the table span 100 further rows. */
  static Stream<Named<BiConsumer<TableWindowTest, Id>>> listSpanArrivals() {
    NodeContent tallRow = createRow(List.of(createEntry("tall", TALL)));
    return Stream.of(
        Named.of("insert", (test, _) -> test.insertFirstRow(test.table, tallRow)),
        Named.of(
            "attribute",
            (test, _) -> {
              Id entry = test.document.getChildren(test.listRows().getFirst()).getFirst();
              test.commitEdit(new Operation.SetAttribute(entry, "morerows", "100"));
            }),
        Named.of(
            "restore", (test, deletedRow) -> test.commitEdit(new Operation.Restore(deletedRow))),
        Named.of(
            "move",
            (test, _) -> {
              Id row = test.createDeletedTallRow(test.document.getRootId());
              test.commitEdit(new Operation.Delete(test.listRows().getLast()));
              test.commitEdit(new Operation.Move(row, test.table, Position.FIRST));
            }),
        Named.of(
            "merge",
            (test, _) -> {
              Document other = Document.copyOf(test.document.createSnapshot(), new Random(7));
              Operation insert = new Operation.Insert(test.table, Position.FIRST, tallRow);
              other.prepareEdit("", List.of(insert), 1).commit();
              test.document.mergeState(other.createSnapshot());
            }));
  }

  @ParameterizedTest
  @MethodSource("listSpanArrivals")
  void summaryFollowsChangesOfTheTable(BiConsumer<TableWindowTest, Id> arrival) {
    NodeContent row = createRow(List.of(createEntry("a", Map.of()), createEntry("b", Map.of())));
    table = insertTable(Stream.generate(() -> row).limit(400).toList(), false);
    Id deletedRow = createDeletedTallRow(table);
    document = Document.copyOf(document.createSnapshot(), new Random(5));
    commitEdit(new Operation.Delete(listRows().getLast()));

    arrival.accept(this, deletedRow);

    assertPinsOfWholeTable(listRows().get(50));
  }

  @Test
  void summaryIsValidAfterARollback() {
    List<NodeContent> rows = new ArrayList<>(List.of(createRow(List.of(createEntry("a", TALL)))));
    rows.addAll(
        Stream.generate(() -> createRow(List.of(createEntry("b", Map.of())))).limit(400).toList());
    table = insertTable(rows, false);
    Id entry = document.getChildren(listRows().getFirst()).getFirst();
    List<Operation> operations =
        List.of(
            new Operation.SetAttribute(entry, "morerows", null),
            new Operation.Delete(listRows().getLast()));

    document.prepareEdit("", operations, 1).abort();

    assertPinsOfWholeTable(listRows().get(50));
  }

  private void assertPinsOfWholeTable(Id row) {
    TablePins whole = new TablePins(new TableSource(document, table));
    List<Operation> expected = whole.pinSpans(whole.findRow(row));
    commitEdit(new Operation.Delete(row));
    assertThat(expected)
        .map(Operation.SetAttribute.class::cast)
        .hasSizeGreaterThan(100)
        .allSatisfy(
            pin ->
                assertThat(document.getNode(pin.node()).attributes())
                    .containsEntry(pin.name(), pin.value()));
  }

  /** Returns whether the window is smaller than the table. */
  private boolean compareWindow(TableSource whole, int rowIndex) {
    NodeView row = whole.rows.get(rowIndex).node();
    TableSummary summary = new TableSummary(document.getNodes(), document.lookUp(table));
    TableWindow window =
        TableWindow.readAround(new CachingView(document), whole.table, summary, row);
    if (window == null) {
      return false;
    }
    TablePins pins = new TablePins(window.source());
    int index = pins.findRow(row.id());
    assertThat(index).isBetween(window.from(), window.to() - 1);
    int shift = rowIndex - index;
    assertThat(pins.pinSpans(index)).isEqualTo(new TablePins(whole).pinSpans(rowIndex));
    assertThat(new GridBuilder(window.source()).build().rows().subList(window.from(), window.to()))
        .map(TableWindowTest::listFilledCells)
        .isEqualTo(
            new GridBuilder(whole)
                .build().rows().subList(window.from() + shift, window.to() + shift).stream()
                    .map(TableWindowTest::listFilledCells)
                    .toList());
    return window.source().rows.size() < whole.rows.size();
  }

  private static List<Grid.Cell> listFilledCells(Grid.Row row) {
    return row.cells().stream().filter(cell -> !cell.entries().isEmpty()).toList();
  }

  private void changeRandomRow() {
    List<Id> rows = listRows();
    int index = random.nextInt(rows.size());
    Id other = rows.get(Math.clamp(index + random.nextInt(-80, 80), 0, rows.size() - 1));
    switch (random.nextInt(5)) {
      case 0 -> commitEdit(new Operation.Delete(rows.get(index)));
      case 1 -> commitPlan(new TablePlanner(document, table, random).planInsertRow(index));
      case 2 -> commitPlan(new TablePlanner(document, table, random).planDeleteRow(index));
      default ->
          commitEdit(
              new Operation.Move(rows.get(index), getParent(other), new Position.After(other)));
    }
  }

  /** In an irregular table, some rows ignore the spans above them, or have a further entry. */
  private List<NodeContent> generateRows(int rowCount, boolean isIrregular) {
    List<NodeContent> rows = new ArrayList<>();
    int[] spanEnds = new int[COLUMN_COUNT + 1];
    for (int index = 0; index < rowCount; index++) {
      List<NodeContent> entries = new ArrayList<>();
      boolean ignoresSpans = isIrregular && random.nextInt(40) == 0;
      int width = COLUMN_COUNT + (isIrregular && index == 3 ? 1 : 0);
      for (int column = 0; column < width; column++) {
        if (spanEnds[column] <= index || ignoresSpans) {
          int moreRows = random.nextInt(20) > 0 ? 0 : random.nextInt(1 << random.nextInt(6));
          spanEnds[column] = Math.max(spanEnds[column], index + 1 + moreRows);
          entries.add(
              createEntry(
                  index + "." + column,
                  moreRows == 0 ? Map.of() : Map.of("morerows", Integer.toString(moreRows))));
        }
      }
      rows.add(createRow(entries));
    }
    return rows;
  }

  /** Returns the text of each slot, by row. */
  private Map<Id, List<String>> readValues() {
    Map<Id, List<String>> values = new HashMap<>();
    String[] texts = new String[COLUMN_COUNT];
    for (Grid.Row row : Grid.read(document, table).rows()) {
      for (Grid.Cell cell : row.cells()) {
        texts[cell.columnIndex()] =
            cell.entries().isEmpty() ? "" : cell.entries().getFirst().text();
      }
      values.put(row.node().id(), List.of(texts));
    }
    return values;
  }

  private Id insertTable(List<NodeContent> rows, boolean hasGroups) {
    List<NodeContent> children =
        hasGroups
            ? List.of(
                NodeContent.of("colspec", "", ""),
                createNode("thead", List.of(createRow(List.of()))),
                createNode("tbody", rows))
            : rows;
    NodeContent root = createNode("section", List.of(createNode("table", children)));
    return commitEdit(new Operation.Insert(null, Position.LAST, root)).get(1);
  }

  private Id insertFirstRow(Id parent, NodeContent row) {
    return commitEdit(new Operation.Insert(parent, Position.FIRST, row)).getFirst();
  }

  /** The entry gets its span after the deletion, which would have pinned it. */
  private Id createDeletedTallRow(Id parent) {
    Id row = insertFirstRow(parent, createRow(List.of(createEntry("tall", Map.of()))));
    Id entry = document.getChildren(row).getFirst();
    commitEdit(new Operation.Delete(row));
    commitEdit(new Operation.SetAttribute(entry, "morerows", "100"));
    return row;
  }

  private List<Id> listRows() {
    return new TableSource(document, table).rows.stream().map(row -> row.node().id()).toList();
  }

  private Id getParent(Id node) {
    return Objects.requireNonNull(document.getNode(node).parent());
  }

  private void commitPlan(TablePlan plan) {
    commitEdit(plan.listOperations().toArray(Operation[]::new));
  }

  private List<Id> commitEdit(Operation... operations) {
    PendingEdit pending = document.prepareEdit("", List.of(operations), 1);
    pending.commit();
    return pending.getCreated();
  }

  private static Document openDocument() {
    return Document.open(EmptyNodeStore.INSTANCE, 1, new Random(1));
  }

  private static NodeContent createRow(List<NodeContent> entries) {
    return createNode("row", entries);
  }

  private static NodeContent createEntry(String text, Map<String, String> attributes) {
    return new NodeContent("entry", "", text, attributes, List.of(), List.of());
  }

  private static NodeContent createNode(String type, List<NodeContent> children) {
    return new NodeContent(type, "", "", Map.of(), List.of(), children);
  }
}
