package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.InvalidOperationException.Code;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.CalsAttributes;
import keel.core.table.Grid;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import keel.core.table.command.TableSlicer;
import org.junit.jupiter.api.Test;

/** Column identities. A grid is written as rows between bars, with {@code _} for an empty cell. */
class TableTest {

  private static void insertPlainTable(Peer peer) {
    insertRoot(
        peer, createNode("table", Map.of(), createRow("A", "B", "C"), createRow("a", "b", "c")));
  }

  private static void insertCalsTable(Peer peer) {
    insertRoot(
        peer,
        createNode(
            "tgroup",
            Map.of("cols", "3"),
            createNode("colspec", Map.of("colname", "x", "colwidth", "2*")),
            createNode("colspec", Map.of("colname", "y")),
            createNode("colspec", Map.of("colname", "z")),
            createNode("spanspec", Map.of("spanname", "yz", "namest", "y", "nameend", "z")),
            createNode("thead", Map.of(), createRow("A", "B", "C")),
            createNode(
                "tbody",
                Map.of(),
                createNode(
                    "row",
                    Map.of(),
                    createEntry("a", Map.of("morerows", "1")),
                    createEntry("b", Map.of("spanname", "yz"))),
                createRow("b2", "c2"),
                createNode("row", Map.of(), createEntry("c3", Map.of("colname", "z"))))));
  }

  private static void appendPlainRow(Peer peer) {
    peer.apply(
        new Operation.Insert(
            peer.document.getRootId(), Position.LAST, createRow("a2", "b2", "c2")));
  }

  @Test
  void rowAddedDuringColumnInsertKeepsItsHeadings() {
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(TableTest::appendPlainRow)
            .editOffline(peer -> insertColumn(peer, 1, "N")),
        "A N B C|a _ b c|a2 _ b2 c2");
  }

  @Test
  void rowAddedDuringColumnMoveKeepsItsHeadings() {
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(TableTest::appendPlainRow)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planMoveColumns(2, 1, 0))),
        "C A B|c a b|c2 a2 b2");
  }

  private static Scenario moveCalsColumns(int columnIndex, int count, int newIndex) {
    return new Scenario(TableTest::insertCalsTable)
        .editOffline(
            peer ->
                applyPlan(peer, planner -> planner.planMoveColumns(columnIndex, count, newIndex)));
  }

  @Test
  void columnAndMergedCellPassEachOtherWhole() {
    String expected = "B C A|b[1x2] a[2x1]|b2 c2|_ c3 _";
    assertGrid(moveCalsColumns(0, 1, 1), expected);
    assertGrid(moveCalsColumns(1, 2, 0), expected);
  }

  @Test
  void columnsSwappedUnderAMergedCellStayUnderIt() {
    Consumer<Peer> mergeAndMove =
        peer -> {
          applyPlan(peer, planner -> planner.planInsertRow(0));
          applyPlan(peer, planner -> planner.planSetSpans(0, 0, 1, 3));
          applyPlan(peer, planner -> planner.planMoveColumns(1, 1, 2));
        };
    assertGrid(
        new Scenario(TableTest::insertPlainTable).editOffline(mergeAndMove), "_[1x3]|A C B|a c b");
  }

  @Test
  void firstColumnOfAMergedCellCannotMoveAlone() {
    for (int newIndex : List.of(0, 2)) {
      assertThatThrownBy(() -> moveCalsColumns(1, 1, newIndex).forEachOutcome(_ -> {}))
          .hasMessageContaining("would change a merged cell");
    }
  }

  @Test
  void deletedColumnIsRetainedOnlyForUnseenContent() {
    Consumer<Peer> deleteB = peer -> applyPlan(peer, planner -> planner.planDeleteColumn(1));
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planInsertRow(2)))
            .editOffline(deleteB),
        "A C|a c|_ _");
    assertGrid(
            new Scenario(TableTest::insertPlainTable)
                .editOffline(TableTest::appendPlainRow)
                .editOffline(deleteB),
            "A _ C|a _ c|a2 b2 c2")
        .forEachOutcome(
            peers -> {
              assertThat(readGrid(peers.getFirst()).columns())
                  .extracting(Grid.Column::isRetained)
                  .containsExactly(false, true, false);
              deleteB.accept(peers.getFirst());
              assertThat(renderGrid(peers.getFirst())).isEqualTo("A C|a c|a2 c2");
            });
  }

  @Test
  void firstColumnEditsOfTwoPeersBothApply() {
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(peer -> insertColumn(peer, 1, "N"))
            .editOffline(peer -> insertColumn(peer, 2, "M")),
        "A N B M C|a _ b _ c");
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteColumn(0)))
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteColumn(1))),
        "C|c");
  }

  @Test
  void cellFilledTwiceKeepsBothEntries() {
    Consumer<Peer> fill = peer -> applyPlan(peer, planner -> planner.planFillCell(3, 0, "v"));
    assertGrid(
        new Scenario(TableTest::insertCalsTable).editOffline(fill).editOffline(fill),
        "A B C|a[2x1] b[1x2]|b2 c2|v+v _ c3");
  }

  @Test
  void calsSpansFollowColumnAndRowEdits() {
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(peer -> insertColumn(peer, 2, "N"))
            .editOffline(peer -> applyPlan(peer, planner -> planner.planInsertRow(2))),
        "A B N C|a[3x1] b[1x3]|_ _ _|b2 _ c2|_ _ _ c3");
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteColumn(1))),
        "A C|a[2x1] b|c2|_ c3");
  }

  @Test
  void spanEndsAtConcurrentlyFilledCell() {
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planSetSpans(1, 0, 3, 1)))
            .editOffline(peer -> applyPlan(peer, planner -> planner.planFillCell(3, 0, "v"))),
        "A B C|a[2x1] b[1x2]|b2 c2|v _ c3",
        "concurrent_split:_");
  }

  @Test
  void undoRestoresDeletedColumn() {
    new Scenario(TableTest::insertCalsTable)
        .editOffline(_ -> {})
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              String before = renderGrid(peer);
              peer.undoEdit(applyPlan(peer, planner -> planner.planDeleteColumn(1)));
              assertThat(renderGrid(peer)).isEqualTo(before);
            });
  }

  @Test
  void columnDeletePinsTwoEntriesOfEachRowWhateverTheWidth() {
    Peer peer = new Peer(Map.of(), 0);
    NodeContent row = createRow("1", "2", "3", "4", "5", "6", "7");
    insertRoot(peer, createNode("table", Map.of(), row, row, row));
    TablePlanner planner = new TablePlanner(peer.document, peer.document.getRootId(), peer.random);
    TablePlan plan = planner.planDeleteColumn(2);
    assertThat(plan.pins()).hasSize(6 + 7); // The first command also pins each column.
    commitPlan(peer, plan);
    planner = new TablePlanner(peer.document, peer.document.getRootId(), peer.random);
    assertThat(planner.planDeleteColumn(3).pins()).hasSize(6);
  }

  /** Each value is the number of its column. One row names its first columns out of order. */
  @Test
  void concurrentColumnDeletesAndUndosInAnyOrderShiftNoValue() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = IntStream.range(0, 3).mapToObj(rank -> new Peer(Map.of(), rank)).toList();
      NodeContent namedRow =
          createNode(
              "row",
              Map.of(),
              createEntry("3", Map.of("colname", "z")),
              createEntry("1", Map.of("colname", "x")),
              createEntry("4", Map.of()),
              createEntry("5", Map.of()));
      insertRoot(
          peers.getFirst(),
          createNode(
              "tgroup",
              Map.of(),
              createNode("colspec", Map.of("colname", "x")),
              createNode("colspec", Map.of("colname", "y")),
              createNode("colspec", Map.of("colname", "z")),
              createRow("1", "2", "3", "4", "5", "6", "7", "8"),
              namedRow));
      Peer.synchronize(peers);
      List<List<Id>> deletes = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      for (int step = 0; step < 12; step++) {
        int rank = random.nextInt(3);
        Peer peer = peers.get(rank);
        List<Id> undoable = deletes.get(rank);
        int columnCount = readGrid(peer).columns().size();
        if (!undoable.isEmpty() && random.nextBoolean()) {
          peer.undoEdit(undoable.remove(random.nextInt(undoable.size())));
        } else if (columnCount > 0) {
          int column = random.nextInt(columnCount);
          undoable.add(applyPlan(peer, planner -> planner.planDeleteColumn(column)));
        }
        peer.receiveEdits(peers.get(random.nextInt(3)).log);
        Grid grid = readGrid(peer);
        for (Grid.Row row : grid.rows()) {
          for (Grid.Cell cell : row.cells()) {
            assertThat(joinText(cell))
                .as("seed %d", seed)
                .isIn("", grid.columns().get(cell.columnIndex()).id());
          }
        }
      }
    }
  }

  @Test
  void undoKeepsThePinsThatLaterCommandsRelyOn() {
    Peer peer = new Peer(Map.of(), 0);
    insertRoot(
        peer, createNode("table", Map.of(), createRow("A", "", "C"), createRow("a", "b", "c")));
    Id merge = applyPlan(peer, planner -> planner.planSetSpans(0, 0, 1, 1));
    applyPlan(peer, planner -> planner.planDeleteColumn(1));
    peer.undoEdit(merge);
    assertThat(renderGrid(peer)).isEqualTo("A C|a c");
  }

  @Test
  void newSpanShiftsNoValueWhenItsRowIsDeletedConcurrently() {
    Consumer<Peer> insertTable =
        peer ->
            insertRoot(
                peer,
                createNode(
                    "table", Map.of(), createRow("A", "B"), createRow("", "b"), createRow("a2")));
    assertGrid(
        new Scenario(insertTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planSetSpans(0, 0, 2, 1)))
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteRow(1))),
        "A B|a2 _");
  }

  @Test
  void slicesHaveTheLayoutOfTheWholeTable() {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      int[] spanEnds = new int[3];
      NodeContent[] rows = new NodeContent[700];
      for (int index = 0; index < rows.length; index++) {
        List<NodeContent> entries = new ArrayList<>();
        for (int column = 0; column < spanEnds.length; column++) {
          if (spanEnds[column] <= index) {
            int moreRows = random.nextInt(60) > 0 ? 0 : random.nextInt(1 << random.nextInt(9));
            spanEnds[column] = index + 1 + moreRows;
            entries.add(createEntry("x", Map.of("morerows", Integer.toString(moreRows))));
          }
        }
        rows[index] = createNode("row", Map.of(), entries.toArray(NodeContent[]::new));
      }
      Peer peer = new Peer(Map.of(), 0);
      insertRoot(peer, createNode("table", Map.of(), rows));
      Grid grid = readGrid(peer);
      Id table = grid.table().id();
      TableSlicer slicer = new TableSlicer(peer.document.createSnapshot(), table);
      List<Grid.Row> slicedRows = new ArrayList<>();
      slicer
          .iterateSlices()
          .forEachRemaining(slice -> slicedRows.addAll(Grid.read(slice, table).rows()));
      assertThat(slicedRows).as("seed %d", seed).isEqualTo(grid.rows());
      for (int index = 0; index < rows.length; index += 70) {
        Grid.Row row = grid.rows().get(index);
        DocumentView slice = slicer.sliceAround(row.node().id(), 0);
        assertThat(Grid.read(slice, table).rows()).contains(row).isSubsetOf(grid.rows());
      }
    }
  }

  @Test
  void exportKeepsColumnWidthsAndDropsIdentities() {
    new Scenario(TableTest::insertCalsTable)
        .editOffline(_ -> {})
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              assertThat(CalsAttributes.needsRewriting(readGrid(peer))).isFalse();
              insertColumn(peer, 0, "N");
              Grid grid = readGrid(peer);
              assertThat(CalsAttributes.needsRewriting(grid)).isTrue();
              assertThat(CalsAttributes.getTableAttributes(grid)).isEqualTo(Map.of("cols", "4"));
              assertThat(CalsAttributes.getColumnAttributes(grid, 1))
                  .isEqualTo(Map.of("colname", "c2", "colwidth", "2*"));
              assertThat(CalsAttributes.getCellAttributes(grid.rows().get(1).cells().getLast()))
                  .isEqualTo(Map.of("namest", "c3", "nameend", "c4"));
            });
  }

  @Test
  void invalidCommandsAreRejected() {
    new Scenario(TableTest::insertCalsTable)
        .editOffline(_ -> {})
        .forEachOutcome(
            peers -> {
              List<Function<TablePlanner, TablePlan>> plans =
                  List.of(
                      planner -> planner.planInsertColumn(4),
                      planner -> planner.planMoveColumns(0, 1, 3),
                      planner -> planner.planDeleteColumn(-1),
                      planner -> planner.planInsertRow(5),
                      planner -> planner.planFillCell(0, 0, "x"),
                      planner -> planner.planFillCell(2, 0, "x"),
                      planner -> planner.planSetSpans(0, 0, 2, 1),
                      planner -> planner.planSetSpans(0, 0, 1, 2));
              plans.forEach(
                  plan ->
                      assertThatThrownBy(() -> applyPlan(peers.getFirst(), plan))
                          .isInstanceOf(InvalidOperationException.class));
            });
  }

  /** Each value is the id of the column that it was typed in. */
  @Test
  void randomCommandsKeepValuesInTheirColumnsAndExportAsRectangles() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = IntStream.range(0, 3).mapToObj(rank -> new Peer(Map.of(), rank)).toList();
      insertRoot(
          peers.getFirst(),
          createNode(
              "table",
              Map.of(),
              createRow("1", "2", "3"),
              createRow("1", "2", "3"),
              createRow("1", "", ""),
              createRow("", "", "3")));
      Peer.synchronize(peers);
      for (int step = 0; step < 30; step++) {
        applyRandomCommand(peers.get(random.nextInt(3)), random);
        peers.get(random.nextInt(3)).receiveEdits(peers.get(random.nextInt(3)).log);
      }
      Peer.synchronize(peers);
      Peer peer = peers.getFirst();
      Grid grid = readGrid(peer);
      assertThat(readGrid(peers.getLast())).as("seed %d", seed).isEqualTo(grid);
      List<NodeView> values = new ArrayList<>();
      peer.document.walkSubtree(
          grid.table().id(), (node, _) -> node.text().isEmpty() || values.add(node));
      int slotCount = 0;
      for (Grid.Row row : grid.rows()) {
        for (Grid.Cell cell : row.cells()) {
          slotCount += cell.rowSpan() * cell.columnSpan();
          for (NodeView entry : cell.entries()) {
            if (values.remove(entry)) {
              assertThat(entry.text())
                  .as("seed %d", seed)
                  .isEqualTo(grid.columns().get(cell.columnIndex()).id());
            }
          }
        }
      }
      assertThat(values).as("values outside the grid, seed %d", seed).isEmpty();
      assertThat(slotCount).isEqualTo(grid.rows().size() * grid.columns().size());
      Peer importer = new Peer(Map.of(), 0);
      insertRoot(importer, exportGrid(grid));
      assertThat(renderGrid(importer)).as("seed %d", seed).isEqualTo(renderGrid(peer));
    }
  }

  private static void applyRandomCommand(Peer peer, Random random) {
    TablePlanner planner = new TablePlanner(peer.document, peer.document.getRootId(), random);
    Grid grid = planner.getGrid();
    int columnCount = grid.columns().size();
    if (columnCount == 0) {
      commitPlan(peer, planner.planInsertColumn(0));
      return;
    }
    int row = random.nextInt(grid.rows().size());
    int column = random.nextInt(columnCount);
    // Deleting the first column of a span moves its value on purpose.
    boolean startsSpan =
        grid.rows().stream()
            .flatMap(other -> other.cells().stream())
            .anyMatch(cell -> cell.columnIndex() == column && cell.columnSpan() > 1);
    try {
      commitPlan(
          peer,
          switch (random.nextInt(9)) {
            case 0 -> planner.planInsertColumn(column);
            case 1 -> planner.planMoveColumns(column, 1, random.nextInt(columnCount));
            case 2 ->
                startsSpan ? planner.planInsertRow(row + 1) : planner.planDeleteColumn(column);
            case 3 -> planner.planInsertRow(row);
            case 4 ->
                new TablePlan(
                    List.of(),
                    List.of(
                        new Operation.Insert(
                            grid.table().id(),
                            new Position.After(grid.rows().get(row).node().id()),
                            createRow("1", "2", "3"))));
            case 5, 6 -> planner.planFillCell(row, column, grid.columns().get(column).id());
            default ->
                planner.planSetSpans(row, column, 1 + random.nextInt(2), 1 + random.nextInt(2));
          });
    } catch (InvalidOperationException e) {
      assertThat(e.getCode()).isIn(Code.BAD_RANGE, Code.BAD_REQUEST);
    }
  }

  private static NodeContent exportGrid(Grid grid) {
    Stream<NodeContent> colspecs =
        IntStream.range(0, grid.columns().size())
            .mapToObj(
                index -> createNode("colspec", CalsAttributes.getColumnAttributes(grid, index)));
    Stream<NodeContent> rows =
        grid.rows().stream()
            .map(
                row ->
                    createNode(
                        "row",
                        Map.of(),
                        row.cells().stream()
                            .map(
                                cell ->
                                    createEntry(
                                        joinText(cell), CalsAttributes.getCellAttributes(cell)))
                            .toArray(NodeContent[]::new)));
    return createNode(
        "tgroup",
        CalsAttributes.getTableAttributes(grid),
        Stream.concat(colspecs, rows).toArray(NodeContent[]::new));
  }

  private static void insertTorqueTable(Peer peer) {
    insertRoot(
        peer,
        createNode("table", Map.of(), createRow("M10", "50", ""), createRow("M20", "", "dry")));
  }

  static void typeInCell(Peer peer, int rowIndex, int columnIndex, String value) {
    NodeView entry =
        readGrid(peer).rows().get(rowIndex).cells().get(columnIndex).entries().getFirst();
    peer.apply(new Operation.Splice(entry.id(), 0, entry.text().length(), value, null));
  }

  private static void mergeDownAndDeleteRow(Peer peer) {
    applyPlan(peer, planner -> planner.planSetSpans(0, 1, 2, 1));
    applyPlan(peer, planner -> planner.planDeleteRow(0));
  }

  @Test
  void valueTypedForADeletedRowDoesNotFollowItsMergedCell() {
    new Scenario(TableTest::insertTorqueTable)
        .editOffline(TableTest::mergeDownAndDeleteRow)
        .editOffline(peer -> typeInCell(peer, 0, 1, "55"))
        .assertConflicts("edited_while_deleted:_")
        .forEachOutcome(peers -> assertThat(renderGrid(peers.getFirst())).isEqualTo("M20 50 dry"));
  }

  @Test
  void twoDeletionsOfAMergedCellsFirstRowShowItsValueOnce() {
    assertGrid(
        new Scenario(TableTest::insertTorqueTable)
            .editOffline(TableTest::mergeDownAndDeleteRow)
            .editOffline(TableTest::mergeDownAndDeleteRow),
        "M20 50 dry");
  }

  @Test
  void valueTypedInACellEndsAConcurrentMerge() {
    assertGrid(
        new Scenario(TableTest::insertTorqueTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planSetSpans(0, 1, 2, 1)))
            .editOffline(peer -> typeInCell(peer, 1, 1, "90")),
        "M10 50 _|M20 90 dry",
        "concurrent_split:_");
  }

  @Test
  void undoneDeletionOfAColumnLeavesADeletedRowDeleted() {
    assertGrid(
        new Scenario(TableTest::insertTorqueTable)
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteRow(0)))
            .editOffline(
                peer -> peer.undoEdit(applyPlan(peer, planner -> planner.planDeleteColumn(1)))),
        "M20 _ dry");
  }

  @Test
  void cellOfARetainedRowStaysInItsColumn() {
    new Scenario(TableTest::insertPlainTable)
        .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteRow(1)))
        .editOffline(
            peer -> {
              Id cell = readGrid(peer).rows().get(1).cells().get(2).entries().getFirst().id();
              Operation insert =
                  new Operation.Insert(cell, Position.LAST, NodeContent.of("para", "", "note"));
              peer.apply(
                  new Operation.Move(
                      peer.commitEdit(List.of(insert)).getCreated().getFirst(),
                      cell,
                      Position.FIRST));
            })
        .forEachOutcome(peers -> assertThat(renderGrid(peers.getFirst())).isEqualTo("A B C|_ _ c"));
  }

  @Test
  void undoneColumnStaysInPositionIfAColleagueHasFilledIt() {
    new Scenario(TableTest::insertPlainTable)
        .editOffline(_ -> {})
        .editOffline(_ -> {})
        .forEachOutcome(
            peers -> {
              Id insert = applyPlan(peers.getFirst(), planner -> planner.planInsertColumn(1));
              Peer.synchronize(peers);
              applyPlan(peers.getLast(), planner -> planner.planFillCell(1, 1, "n"));
              peers.getFirst().undoEdit(insert);
              Peer.synchronize(peers);
              assertThat(renderGrid(peers.getFirst())).isEqualTo("A _ B C|a n b c");
            });
  }

  @Test
  void plainDeleteOfAnEntryShiftsNoValue() {
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(peer -> peer.apply(new Operation.Delete(getEntry(peer, 1, 0))))
            .editOffline(
                peer -> peer.undoEdit(peer.apply(new Operation.Delete(getEntry(peer, 1, 1))))),
        "A B C|_ b c");
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(peer -> peer.apply(new Operation.Delete(getEntry(peer, 1, 0)))),
        "A B C|_ b[1x2]|_ b2 c2|_ _ c3");
  }

  @Test
  void plainMoveOfAnEntryKeepsEachValueInItsColumn() {
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(
                peer ->
                    peer.apply(
                        new Operation.Move(getEntry(peer, 1, 2), getRow(peer, 1), Position.FIRST))),
        "A B C|a b c");
    assertGrid(
        new Scenario(TableTest::insertPlainTable)
            .editOffline(
                peer ->
                    peer.apply(
                        new Operation.Move(getEntry(peer, 1, 1), getRow(peer, 0), Position.FIRST))),
        "A b+B C|a _ c");
  }

  @Test
  void plainDeleteOrMoveOfARowInASpanShiftsNoValue() {
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(peer -> peer.apply(new Operation.Delete(getRow(peer, 1)))),
        "A B C|_ b2 c2|_ _ c3");
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(
                peer ->
                    peer.apply(
                        new Operation.Move(
                            getRow(peer, 2),
                            readGrid(peer).rows().get(2).group().id(),
                            Position.FIRST))),
        "A B C|a b2 c2|a b[1x2]|_ _ c3");
  }

  @Test
  void plainDeleteOfAColspecShiftsNoValue() {
    assertGrid(
        new Scenario(TableTest::insertCalsTable)
            .editOffline(
                peer ->
                    peer.apply(
                        new Operation.Delete(readGrid(peer).columns().getFirst().colspec().id()))),
        "A B C|a[2x1] b[1x2]|b2 c2|_ _ c3");
  }

  @Test
  void plainInsertOfAnEntryThatWouldShiftValuesIsRefused() {
    new Scenario(TableTest::insertPlainTable)
        .editOffline(_ -> {})
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              Operation insert =
                  new Operation.Insert(getRow(peer, 1), Position.FIRST, createEntry("n", Map.of()));
              assertThatThrownBy(() -> peer.apply(insert))
                  .hasMessageContaining("would shift the later entries");
              assertThat(renderGrid(peer)).isEqualTo("A B C|a b c");
            });
  }

  static Id getRow(Peer peer, int rowIndex) {
    return readGrid(peer).rows().get(rowIndex).node().id();
  }

  static Id getEntry(Peer peer, int rowIndex, int cellIndex) {
    return readGrid(peer).rows().get(rowIndex).cells().get(cellIndex).entries().getFirst().id();
  }

  static Scenario assertGrid(Scenario scenario, String expected, String... expectedConflicts) {
    return scenario
        .assertConflicts(expectedConflicts)
        .forEachOutcome(
            peers -> peers.forEach(peer -> assertThat(renderGrid(peer)).isEqualTo(expected)));
  }

  static void insertColumn(Peer peer, int index, String heading) {
    applyPlan(peer, planner -> planner.planInsertColumn(index));
    applyPlan(peer, planner -> planner.planFillCell(0, index, heading));
  }

  static Id applyPlan(Peer peer, Function<TablePlanner, TablePlan> plan) {
    return commitPlan(
        peer, plan.apply(new TablePlanner(peer.document, peer.document.getRootId(), peer.random)));
  }

  /** Returns the edit that an undo of the command names. */
  static Id commitPlan(Peer peer, TablePlan plan) {
    if (!plan.pins().isEmpty()) {
      peer.commitEdit(plan.pins());
    }
    return peer.commitEdit(plan.changes()).getEdit().getId();
  }

  static Grid readGrid(Peer peer) {
    return Grid.read(peer.document, peer.document.getRootId());
  }

  static String renderGrid(Peer peer) {
    return renderGrid(readGrid(peer));
  }

  static String renderGrid(Grid grid) {
    return grid.rows().stream()
        .map(
            row ->
                row.cells().stream()
                    .map(
                        cell ->
                            (joinText(cell).isEmpty() ? "_" : joinText(cell))
                                + (cell.rowSpan() * cell.columnSpan() > 1
                                    ? "[" + cell.rowSpan() + "x" + cell.columnSpan() + "]"
                                    : ""))
                    .collect(Collectors.joining(" ")))
        .collect(Collectors.joining("|"));
  }

  private static String joinText(Grid.Cell cell) {
    return cell.entries().stream().map(NodeView::text).collect(Collectors.joining("+"));
  }

  static void insertRoot(Peer peer, NodeContent table) {
    peer.apply(new Operation.Insert(null, Position.LAST, table));
  }

  static NodeContent createRow(String... texts) {
    return createNode(
        "row",
        Map.of(),
        Arrays.stream(texts).map(text -> createEntry(text, Map.of())).toArray(NodeContent[]::new));
  }

  static NodeContent createEntry(String text, Map<String, String> attributes) {
    return new NodeContent("entry", "", text, attributes, List.of(), List.of());
  }

  static NodeContent createNode(
      String type, Map<String, String> attributes, NodeContent... children) {
    return new NodeContent(type, "", "", attributes, List.of(), List.of(children));
  }

  @Test
  void valueSavedWhileItsColumnIsBeingDeletedIsAConflict() {
    Peer peer = new Peer(Map.of(), 0);
    insertTorqueTable(peer);
    DocumentView snapshot = peer.document.createSnapshot();
    TablePlan plan =
        new TablePlanner(snapshot, snapshot.getRootId(), peer.random).planDeleteColumn(1);
    peer.commitEdit(plan.pins());
    typeInCell(peer, 1, 1, "25");
    peer.commitEdit(TablePlan.addBaseVersion(plan.changes(), snapshot, peer.document));
    assertThat(renderGrid(peer)).isEqualTo("M10 _|M20 dry");
    assertThat(peer.describeConflicts()).containsExactly("edited_while_deleted:_");
  }
}
