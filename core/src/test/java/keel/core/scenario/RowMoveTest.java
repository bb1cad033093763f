package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.readGrid;
import static keel.core.scenario.TableTest.renderGrid;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.Grid;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A move of rows changes no row's values. See {@link TableTest} for the notation. */
class RowMoveTest {
  private static Operation createMove(Peer peer, int rowIndex, int previousIndex) {
    return new Operation.Move(
        getRow(peer, rowIndex),
        peer.document.getRootId(),
        new Position.After(getRow(peer, previousIndex)));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 4, title _ _|nut 50[2x1] y|stud z|pin _ _|bolt 50 x",
    "2, 4, title _ _|bolt 50[2x1] x|stud z|pin _ _|nut 50 y",
    "1, 2, title _ _|nut 50 y|bolt 50[2x1] x|stud z|pin _ _",
    "2, 3, title _ _|bolt 50[3x1] x|stud z|nut y|pin _ _",
    "4, 1, title _ _|bolt 50 x|pin _ _|nut 50[2x1] y|stud z"
  })
  void separatedRowsKeepTheMergedValue(int rowIndex, int previousIndex, String expected) {
    Peer peer = MergedCellTest.createPeer();
    String initial = renderGrid(peer);
    Id move = peer.apply(createMove(peer, rowIndex, previousIndex));
    assertThat(renderGrid(peer)).isEqualTo(expected);
    Id undo = peer.undoEdit(move);
    assertThat(renderGrid(peer)).isEqualTo(initial);
    Id redo = peer.undoEdit(undo);
    assertThat(renderGrid(peer)).isEqualTo(expected);
    peer.revertEdits(redo);
    assertThat(renderGrid(peer)).isEqualTo(initial);
  }

  @Test
  void moveOfAllItsRowsKeepsTheCell() {
    Peer peer = MergedCellTest.createPeer();
    peer.apply(createMove(peer, 1, 4), createMove(peer, 2, 1), createMove(peer, 3, 2));
    assertThat(renderGrid(peer)).isEqualTo("title _ _|pin _ _|bolt 50[3x1] x|nut y|stud z");
    assertThat(peer.document.listMemoryRoots()).isEmpty();
  }

  @Test
  void equalMovesShowTheValueOnce() {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(peer -> peer.apply(createMove(peer, 2, 4)))
        .editOffline(peer -> peer.apply(createMove(peer, 2, 4)))
        .assertConflicts("concurrent_move:_")
        .forEachOutcome(
            peers ->
                assertThat(renderGrid(peers.getFirst()))
                    .isEqualTo("title _ _|bolt 50[2x1] x|stud z|pin _ _|nut 50 y"));
  }

  @Test
  void concurrentChangeOfTheValueIsListed() {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(peer -> peer.apply(createMove(peer, 3, 4)))
        .editOffline(peer -> typeInCell(peer, 1, 1, "55"))
        .assertConflicts("concurrent_split:_");
  }

  @Test
  void entryKeepsItsIdentityAndXmlId() {
    Peer peer = MergedCellTest.createPeer();
    Id entry = TableTest.getEntry(peer, 1, 1);
    peer.apply(new Operation.SetAttribute(entry, "id", "torque"));
    peer.apply(createMove(peer, 3, 4), new Operation.Splice(entry, 1, 1, "", null));
    assertThat(renderGrid(peer)).isEqualTo("title _ _|bolt 5[2x1] x|nut y|pin _ _|stud 50 z");
    assertThat(peer.describeConflicts()).containsExactly("concurrent_split:_");
    assertThat(peer.document.getNode(TableTest.getEntry(peer, 4, 1)).attributes())
        .doesNotContainKey("id");
    typeInCell(peer, 4, 1, "5");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void undoOfAMoveRevivesNoDeletedColumn() {
    Peer peer = MergedCellTest.createPeer();
    Id move = peer.apply(createMove(peer, 3, 4));
    applyPlan(peer, planner -> planner.planDeleteColumn(1));
    peer.undoEdit(move);
    assertThat(renderGrid(peer)).isEqualTo("title _|bolt x|nut y|stud z|pin _");
  }

  /** See journal/bugs/undone-row-move-empties-merged-cell.md, also for the next two tests. */
  @Test
  void undoAfterTheDeletionOfTheSourceRowKeepsTheValue() {
    assertCopyKeepsItsValue(Peer::undoEdit, /* isConcurrent= */ false);
  }

  @Test
  void revertAfterTheDeletionOfTheSourceRowKeepsTheValue() {
    assertCopyKeepsItsValue(Peer::revertEdits, /* isConcurrent= */ false);
  }

  @Test
  void undoDuringTheDeletionOfTheSourceRowKeepsTheValue() {
    assertCopyKeepsItsValue(Peer::undoEdit, /* isConcurrent= */ true);
  }

  private static void assertCopyKeepsItsValue(BiConsumer<Peer, Id> reversal, boolean isConcurrent) {
    List<Peer> peers = List.of(MergedCellTest.createPeer(), new Peer(Map.of(), 7));
    Peer mover = peers.getFirst();
    Id move = mover.apply(isConcurrent ? createMove(mover, 1, 4) : createMove(mover, 4, 1));
    Peer.synchronize(peers);
    applyPlan(peers.getLast(), planner -> planner.planDeleteRow(isConcurrent ? 4 : 1));
    if (!isConcurrent) {
      Peer.synchronize(peers);
    }
    reversal.accept(mover, move);
    Peer.synchronize(peers);
    if (mover.describeConflicts().isEmpty()) {
      assertThat(renderGrid(mover)).contains("nut 50");
    }
  }

  @Test
  void rowWithoutEntriesKeepsItsMergedValue() {
    Peer peer = new Peer(Map.of(), 0);
    TableTest.insertRoot(
        peer,
        TableTest.createNode(
            "table",
            Map.of(),
            TableTest.createNode(
                "row", Map.of(), TableTest.createEntry("50", Map.of("morerows", "1"))),
            TableTest.createRow(),
            TableTest.createRow()));
    peer.apply(createMove(peer, 1, 2));
    assertThat(renderGrid(peer)).isEqualTo("50|_|50");
  }

  @Test
  void randomMovesKeepEveryValue() {
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      Peer peer = MergedCellTest.createPeer();
      for (int step = 0; step < 8; step++) {
        int rowCount = readGrid(peer).rows().size();
        int rowIndex = random.nextInt(rowCount);
        Id row = getRow(peer, rowIndex);
        String before = renderGrid(peer);
        Map<List<Object>, String> expected = readValues(peer);
        int kind = random.nextInt(6);
        Id edit;
        if (kind == 0) {
          edit = applyPlan(peer, planner -> planner.planInsertRow(rowIndex));
        } else if (kind == 1 && rowCount > 2) {
          edit = applyPlan(peer, planner -> planner.planDeleteRow(rowIndex));
          expected.keySet().removeIf(slot -> slot.contains(row));
        } else {
          edit =
              peer.apply(
                  createMove(peer, rowIndex, (rowIndex + random.nextInt(1, rowCount)) % rowCount));
        }
        Map<List<Object>, String> actual = readValues(peer);
        actual.keySet().removeIf(slot -> kind == 0 && slot.contains(getRow(peer, rowIndex)));
        assertThat(actual)
            .as("seed %d: %s became %s", seed, before, renderGrid(peer))
            .isEqualTo(expected);
        if (random.nextInt(4) == 0) {
          peer.undoEdit(edit);
          assertThat(renderGrid(peer)).as("undo in seed %d", seed).isEqualTo(before);
        }
      }
    }
  }

  /** Returns the texts by row id and column index. */
  private static Map<List<Object>, String> readValues(Peer peer) {
    Map<List<Object>, String> values = new HashMap<>();
    List<Grid.Row> rows = readGrid(peer).rows();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (Grid.Cell cell : rows.get(rowIndex).cells()) {
        for (Grid.Row row : rows.subList(rowIndex, rowIndex + cell.rowSpan())) {
          for (NodeView entry : cell.entries()) {
            values.merge(
                List.of(row.node().id(), cell.columnIndex()), entry.text(), String::concat);
          }
        }
      }
    }
    return values;
  }

  @Test
  void erasureDuringTheDeletionOfFirstRowsIsListed() {
    for (int deletionCount : new int[] {1, 2}) {
      new Scenario(MergedCellTest::insertTable)
          .editOffline(
              peer -> {
                for (int count = 0; count < deletionCount; count++) {
                  applyPlan(peer, planner -> planner.planDeleteRow(1));
                }
              })
          .editOffline(
              peer ->
                  peer.apply(new Operation.Splice(TableTest.getEntry(peer, 1, 1), 1, 1, "", null)))
          .assertConflicts("concurrent_split:_");
    }
  }

  @Test
  void copiesOfTwoDeletersInDifferentRowsAreListedIfTheyDiffer() {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteRow(1)))
        .editOffline(
            peer -> {
              applyPlan(peer, planner -> planner.planInsertRow(2));
              applyPlan(peer, planner -> planner.planDeleteRow(1));
              typeInCell(peer, 1, 1, "55");
            })
        .assertConflicts("concurrent_split:_");
  }

  /** See journal/bugs/open-tree-faults.md. */
  @Test
  @ExpectedToFail(
      value = "the copy counts as a new value, which retains the column",
      symptom = "unexpected: ..concurrent_split")
  void copyRetainsNoConcurrentlyDeletedColumn() {
    TableTest.assertGrid(
        new Scenario(MergedCellTest::insertTable)
            .editOffline(peer -> peer.apply(createMove(peer, 3, 4)))
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteColumn(1))),
        "title _|bolt x|nut y|pin _|stud z");
  }

  @ParameterizedTest
  @CsvSource({"3, 4, true", "3, 4, false", "4, 2, true"})
  void changeOfASiblingCopyIsListed(int rowIndex, int previousIndex, boolean isDeletion) {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(peer -> peer.apply(createMove(peer, rowIndex, previousIndex)))
        .editOffline(
            peer -> {
              if (isDeletion) {
                applyPlan(peer, planner -> planner.planDeleteRow(1));
              } else {
                peer.apply(createMove(peer, 1, 4));
              }
              typeInCell(peer, 1, 1, "55");
            })
        .assertConflicts("concurrent_split:_");
  }

  @Test
  void rowThatConcurrentMovesLeaveWithoutTheValueIsListed() {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(peer -> peer.apply(createMove(peer, 1, 4)))
        .editOffline(peer -> peer.apply(createMove(peer, 2, 4)))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              assertThat(peer.describeConflicts()).containsExactly("concurrent_split:_");
              assertThat(peer.document.listConflicts().getFirst().sides().getLast().target())
                  .isEqualTo(getRow(peer, 1));
            });
  }

  @ParameterizedTest
  @CsvSource({"3, 4, false", "2, 4, false", "1, 1, false", "3, 4, true"})
  void undoOfAMoveKeepsALaterCorrection(int rowIndex, int copyRowIndex, boolean isRedone) {
    Peer peer = MergedCellTest.createPeer();
    String initial = renderGrid(peer);
    Id move = peer.apply(createMove(peer, rowIndex, 4));
    if (isRedone) {
      move = peer.undoEdit(peer.undoEdit(move));
    }
    typeInCell(peer, copyRowIndex, 1, "55");
    Id correction = peer.log.getLast().getId();
    String corrected = renderGrid(peer);
    peer.undoEdit(move);
    assertThat(renderGrid(peer)).isEqualTo(corrected);
    peer.apply(new Operation.Undo(correction), new Operation.Undo(move));
    assertThat(renderGrid(peer)).isEqualTo(initial);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "1, true"})
  void rowTakesTheValueOfADeletedColumnToAnotherTable(int columnIndex, boolean movesGroup) {
    NodeContent table =
        TableTest.createNode(
            "tgroup",
            Map.of(),
            TableTest.createNode("tbody", Map.of(), TableTest.createRow("M10", "50", "60")));
    BiFunction<Peer, Integer, Id> getTable =
        (peer, index) -> peer.document.getChildren(peer.document.getRootId()).get(index);
    new Scenario(
            peer ->
                TableTest.insertRoot(peer, TableTest.createNode("part", Map.of(), table, table)))
        .editOffline(
            peer -> {
              Id group = peer.document.getChildren(getTable.apply(peer, 0)).getFirst();
              Id target = getTable.apply(peer, 1);
              peer.apply(
                  movesGroup
                      ? new Operation.Move(group, target, Position.LAST)
                      : new Operation.Move(
                          peer.document.getChildren(group).getFirst(),
                          peer.document.getChildren(target).getFirst(),
                          Position.LAST));
            })
        .editOffline(
            peer ->
                peer.commitEdit(
                    new TablePlanner(peer.document, getTable.apply(peer, 0), peer.random)
                        .planDeleteColumn(columnIndex)
                        .listOperations()))
        .assertConflicts("moved_while_deleted:_")
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              assertThat(Grid.read(peer.document, getTable.apply(peer, 1)).rows().getLast().cells())
                  .flatExtracting(Grid.Cell::entries)
                  .extracting(NodeView::text)
                  .containsExactly("M10", "50", "60");
            });
  }

  @Test
  void rowMovesToAnotherTableOnlyIfNeitherHasHadAColumnCommand() {
    for (int changedIndex = 0; changedIndex < 3; changedIndex++) {
      Peer peer = Scenario.createPeers("R", 1).getFirst();
      List<Id> tables = new ArrayList<>();
      for (int count = 0; count < 3; count++) {
        NodeContent table =
            TableTest.createNode(
                "table",
                Map.of(),
                TableTest.createRow("Bolt", "Torque", "Length"),
                TableTest.createRow("M10", "50", "60"));
        tables.add(
            peer.commitEdit(List.of(new Operation.Insert(peer.getId("R"), Position.LAST, table)))
                .getCreated()
                .getFirst());
      }

      TablePlan plan =
          new TablePlanner(peer.document, tables.get(changedIndex), peer.random)
              .planDeleteColumn(1);
      if (!plan.pins().isEmpty()) {
        peer.commitEdit(plan.pins());
      }
      peer.commitEdit(plan.changes());
      Operation move =
          new Operation.Move(
              peer.document.getChildren(tables.get(0)).getLast(), tables.get(1), Position.LAST);
      if (changedIndex < 2) {
        assertThatThrownBy(() -> peer.apply(move)).hasMessageContaining("under other headings");
      } else {
        peer.apply(move);
        assertThat(peer.document.getChildren(tables.get(1))).hasSize(3);
      }
    }
  }
}
