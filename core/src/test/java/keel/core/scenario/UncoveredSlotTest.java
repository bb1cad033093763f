package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.assertGrid;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.renderGrid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import org.junit.jupiter.api.Test;

/** No slot loses its merged value silently. See {@link TableTest} for the notation. */
class UncoveredSlotTest {
  private static final Consumer<Peer> PLAIN_TABLE =
      peer ->
          insertRoot(
              peer,
              createNode(
                  "tgroup",
                  Map.of(),
                  createNode("thead", Map.of(), createRow("Bolt", "Dry", "Oiled", "Class")),
                  createNode(
                      "tbody",
                      Map.of(),
                      createRow("M8", "50"),
                      createRow("M9"),
                      createRow("M10"))));
  private static final Consumer<Peer> MERGE =
      createCommand(planner -> planner.planSetSpans(1, 1, 2, 2));
  private static final Consumer<Peer> MERGED_TABLE = PLAIN_TABLE.andThen(MERGE);
  private static final List<Function<TablePlanner, TablePlan>> FIRST_SLOT_DELETIONS =
      List.of(planner -> planner.planDeleteRow(1), planner -> planner.planDeleteColumn(1));

  private static Consumer<Peer> createCommand(Function<TablePlanner, TablePlan> plan) {
    return peer -> applyPlan(peer, plan);
  }

  private static Scenario assertRowIsListed(
      Consumer<Peer> table,
      Consumer<Peer> first,
      Function<TablePlanner, TablePlan> second,
      int... rowIndexes) {
    return new Scenario(table)
        .editOffline(first)
        .editOffline(createCommand(second))
        .assertConflicts("concurrent_split:_")
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              Conflict conflict = peer.document.listConflicts().getFirst();
              assertThat(peer.document.getNode(conflict.node()).text()).isEqualTo("50");
              assertThat(conflict.sides().stream().skip(1).map(side -> side.target()))
                  .containsExactlyElementsOf(
                      Arrays.stream(rowIndexes).mapToObj(index -> getRow(peer, index)).toList());
            });
  }

  @Test
  void mergeThatAConcurrentCommandInterruptsIsListed() {
    assertRowIsListed(PLAIN_TABLE, MERGE, planner -> planner.planInsertRow(2), 3);
    assertRowIsListed(PLAIN_TABLE, MERGE, planner -> planner.planInsertColumn(2), 1, 2);
    assertRowIsListed(PLAIN_TABLE, MERGE, planner -> planner.planMoveColumns(2, 1, 1), 1, 2);
    assertRowIsListed(PLAIN_TABLE, MERGE, planner -> planner.planFillCell(2, 2, "40"), 2);
  }

  @Test
  void insertDuringTheDeletionOfTheFirstRowOrColumnIsListed() {
    assertRowIsListed(
        MERGED_TABLE,
        createCommand(planner -> planner.planDeleteRow(1)),
        planner -> planner.planInsertRow(2),
        1);
    assertRowIsListed(
        MERGED_TABLE,
        createCommand(planner -> planner.planDeleteColumn(1)),
        planner -> planner.planInsertColumn(2),
        1,
        2);
  }

  @Test
  void resizeThatACopyMissesIsListed() {
    assertRowIsListed(
        MERGED_TABLE,
        createCommand(planner -> planner.planDeleteRow(1)),
        planner -> planner.planSetSpans(1, 1, 2, 3),
        1);
  }

  @Test
  void columnThatAnotherRowRetainsInsideTheCellIsListed() {
    assertRowIsListed(
        PLAIN_TABLE,
        createCommand(planner -> planner.planDeleteColumn(2)).andThen(MERGE),
        planner -> planner.planFillCell(3, 2, "40"),
        1,
        2);
  }

  @Test
  void fillingTheSlotOrResizingTheCellClosesTheConflict() {
    for (Consumer<Peer> repair :
        List.of(
            createCommand(planner -> planner.planFillCell(2, 1, "50")),
            createCommand(planner -> planner.planSetSpans(1, 1, 1, 1)))) {
      assertRowIsListed(PLAIN_TABLE, MERGE, planner -> planner.planFillCell(2, 2, "40"), 2)
          .forEachOutcome(
              peers -> {
                repair.accept(peers.getFirst());
                assertThat(peers.getFirst().describeConflicts()).isEmpty();
              });
    }
  }

  @Test
  void commandsOfOneAuthorListNothing() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Peer peer = new Peer(Map.of(), 0);
      (seed % 2 == 0 ? MERGED_TABLE : (Consumer<Peer>) MergedCellTest::insertTable).accept(peer);
      StringBuilder trace = new StringBuilder("seed " + seed);
      for (int step = 0; step < 25; step++) {
        int row = random.nextInt(4);
        int column = random.nextInt(4);
        int kind = random.nextInt(8);
        try {
          applyPlan(
              peer,
              planner ->
                  switch (kind) {
                    case 0 -> planner.planInsertRow(row);
                    case 1 -> planner.planDeleteRow(row);
                    case 2 -> planner.planInsertColumn(column);
                    case 3 -> planner.planDeleteColumn(column);
                    case 4 ->
                        planner.planMoveColumns(column, random.nextInt(1, 3), random.nextInt(4));
                    default ->
                        planner.planSetSpans(
                            row, column, random.nextInt(1, 4), random.nextInt(1, 4));
                  });
        } catch (InvalidOperationException e) {
          continue; // The index is out of range, or a cell is in the way.
        }
        trace.append("%n%d at %d,%d: %s".formatted(kind, row, column, renderGrid(peer)));
        assertThat(peer.describeConflicts()).as(trace::toString).isEmpty();
      }
    }
  }

  @Test
  void resizeOfOneOfTwoEqualCopiesApplies() {
    Consumer<Peer> deleteRow = createCommand(planner -> planner.planDeleteRow(1));
    assertGrid(
        new Scenario(MERGED_TABLE)
            .editOffline(deleteRow)
            .editOffline(
                deleteRow.andThen(createCommand(planner -> planner.planSetSpans(1, 1, 1, 3)))),
        "Bolt Dry Oiled Class|M9 50[1x3]|M10 _ _ _");
  }

  @Test
  void resizeOfASeparatedCellLeavesTheOtherRows() {
    Peer peer = MergedCellTest.createPeer();
    peer.apply(
        new Operation.Move(
            getRow(peer, 4), peer.document.getRootId(), new Position.After(getRow(peer, 1))));
    applyPlan(peer, planner -> planner.planSetSpans(1, 1, 2, 1));
    assertThat(renderGrid(peer)).isEqualTo("title _ _|bolt 50[2x1] x|pin _|nut 50[2x1] y|stud z");
  }

  @Test
  void restoredColumnIsCoveredAfterItsCellWasCopied() {
    Peer peer = new Peer(Map.of(), 0);
    PLAIN_TABLE.accept(peer);
    applyPlan(peer, planner -> planner.planSetSpans(1, 1, 1, 3));
    Id deletion = applyPlan(peer, planner -> planner.planDeleteColumn(3));
    applyPlan(peer, planner -> planner.planDeleteColumn(1));
    peer.undoEdit(deletion);
    assertThat(renderGrid(peer)).startsWith("Bolt Oiled Class|M8 50[1x2]|");
  }

  @Test
  void mergeDuringTheDeletionOfItsFirstRowOrColumnIsListed() {
    for (Consumer<Peer> deletion :
        FIRST_SLOT_DELETIONS.stream().map(UncoveredSlotTest::createCommand).toList()) {
      new Scenario(PLAIN_TABLE)
          .editOffline(MERGE)
          .editOffline(deletion)
          .forEachOutcome(
              peers ->
                  assertThat(peers.getFirst().describeConflicts()).contains("concurrent_split:_"));
    }
  }

  @Test
  void redoOfADeletionDuringItsRevertIsListed() {
    for (Function<TablePlanner, TablePlan> deletion : FIRST_SLOT_DELETIONS) {
      new Scenario(MERGED_TABLE.andThen(createCommand(deletion)))
          .editOffline(peer -> peer.revertEdits(peer.log.getLast().getId()))
          .editOffline(peer -> peer.undoEdit(peer.revertEdits(peer.log.getLast().getId())))
          .forEachOutcome(
              peers ->
                  assertThat(peers.getFirst().describeConflicts()).contains("concurrent_split:_"));
    }
  }
}
