package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.assertGrid;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getEntry;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.readGrid;
import static keel.core.scenario.TableTest.renderGrid;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.Reversion;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A merged cell keeps its rows and columns. See {@link TableTest} for the notation. */
class MergedCellTest {
  /** The row "pin" has a missing cell, which does not end a span. */
  static void insertTable(Peer peer) {
    insertRoot(
        peer,
        createNode(
            "table",
            Map.of(),
            createRow("title"),
            createNode(
                "row",
                Map.of(),
                createEntry("bolt", Map.of()),
                createEntry("50", Map.of("morerows", "2")),
                createEntry("x", Map.of())),
            createRow("nut", "y"),
            createRow("stud", "z"),
            createRow("pin")));
  }

  static Peer createPeer() {
    Peer peer = new Peer(Map.of(), 0);
    insertTable(peer);
    return peer;
  }

  private static Consumer<Peer> deleteRow(int rowIndex) {
    return peer -> applyPlan(peer, planner -> planner.planDeleteRow(rowIndex));
  }

  private static Scenario assertMerge(
      Consumer<Peer> first, Consumer<Peer> second, String expected) {
    return assertGrid(
        new Scenario(MergedCellTest::insertTable).editOffline(first).editOffline(second), expected);
  }

  @Test
  void concurrentRowCommandsKeepEachRowsValue() {
    assertMerge(deleteRow(2), deleteRow(3), "title _ _|bolt 50 x|pin _ _");
    Consumer<Peer> insertRow = peer -> applyPlan(peer, planner -> planner.planInsertRow(3));
    assertMerge(
        insertRow,
        peer -> applyPlan(peer, planner -> planner.planInsertRow(2)),
        "title _ _|bolt 50[5x1] x|_ _|nut y|_ _|stud z|pin _ _");
    assertMerge(insertRow, deleteRow(1), "title _ _|nut 50[3x1] y|_ _|stud z|pin _ _");
    assertMerge(
        deleteRow(2),
        peer -> applyPlan(peer, planner -> planner.planSetSpans(1, 1, 2, 1)),
        "title _ _|bolt 50 x|stud _ z|pin _ _");
  }

  @Test
  void plainDeleteOrMoveOfARowKeepsEachRowsValues() {
    assertMerge(
        peer -> peer.apply(new Operation.Delete(getRow(peer, 2))),
        _ -> {},
        "title _ _|bolt 50[2x1] x|stud z|pin _ _");
    assertMerge(
        peer ->
            peer.apply(
                new Operation.Move(getRow(peer, 3), peer.document.getRootId(), Position.LAST)),
        _ -> {},
        "title _ _|bolt 50[2x1] x|nut y|pin _ _|stud 50 z");
  }

  @Test
  void plainChangeOfMoreRowsAppliesToAPinnedSpan() {
    Peer peer = createPeer();
    deleteRow(2).accept(peer);
    Id edit = peer.apply(new Operation.SetAttribute(getEntry(peer, 1, 1), "morerows", null));
    assertThat(renderGrid(peer)).isEqualTo("title _ _|bolt 50 x|stud _ z|pin _ _");
    peer.undoEdit(edit);
    assertThat(renderGrid(peer)).isEqualTo("title _ _|bolt 50[2x1] x|stud z|pin _ _");
  }

  @Test
  void spanCoversAnUndoneColumnInWhichSomeoneHasWritten() {
    for (boolean isRevert : List.of(false, true)) {
      Peer peer = createPeer();
      applyPlan(peer, planner -> planner.planSetSpans(0, 0, 1, 3));
      Id insertion = applyPlan(peer, planner -> planner.planInsertColumn(1));
      Id pins = peer.log.get(peer.log.size() - 2).getId();
      applyPlan(peer, planner -> planner.planFillCell(4, 1, "new"));

      Id _ = isRevert ? peer.revertEdits(pins, insertion) : peer.undoEdit(insertion);

      assertThat(renderGrid(peer)).startsWith("title[1x4]|").endsWith("pin new _ _");
    }
  }

  @Test
  void spanOverADeletedColumnDoesNotCoverANewOne() {
    Peer peer = createPeer();
    applyPlan(peer, planner -> planner.planSetSpans(0, 0, 1, 3));
    applyPlan(peer, planner -> planner.planDeleteColumn(2));
    applyPlan(peer, planner -> planner.planInsertColumn(2));
    assertThat(renderGrid(peer)).startsWith("title[1x2] _|");
  }

  @Test
  void newSpanDoesNotCoverAConcurrentlyMovedColumn() {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(peer -> applyPlan(peer, planner -> planner.planSetSpans(0, 0, 1, 2)))
        .editOffline(peer -> applyPlan(peer, planner -> planner.planMoveColumns(2, 1, 1)))
        .assertConflicts("concurrent_split:_")
        .forEachOutcome(
            peers ->
                peers.forEach(
                    peer ->
                        assertThat(renderGrid(peer))
                            .isEqualTo("title _ _|bolt x 50[3x1]|nut y|stud z|pin _ _")));
  }

  @Test
  void equalCopiesInAnInsertedRowAndTheNextAreOneCell() {
    Consumer<Peer> insertRow = peer -> applyPlan(peer, planner -> planner.planInsertRow(2));
    String expected = "title _ _|_ 50[3x1] _|nut y|stud z|pin _ _";
    assertMerge(deleteRow(1), insertRow.andThen(deleteRow(1)), expected)
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              typeInCell(peer, 1, 1, "55");
              assertThat(renderGrid(peer)).isEqualTo(expected.replace("50", "55"));
              assertThat(peer.renderTree()).doesNotContain("50");
              assertThat(peer.describeConflicts()).isEmpty();
            });
  }

  @Test
  void valueOfACellThatTwoDeletersCopiedIsReplacedOnce() {
    String expected = "title _ _|nut 55[2x1] y|stud z|pin _ _";
    assertOutdatedCopyIsListed(
        deleteRow(1).andThen(peer -> typeInCell(peer, 1, 1, "55")), expected);
    assertMerge(deleteRow(1), deleteRow(1), expected.replace("55", "50"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              typeInCell(peer, 1, 1, "55");
              assertThat(renderGrid(peer)).isEqualTo(expected);
              assertThat(peer.renderTree()).doesNotContain("50");
            })
        .forEachOutcome(
            peers -> {
              applyPlan(peers.getFirst(), planner -> planner.planDeleteColumn(1));
              assertThat(renderGrid(peers.getFirst())).isEqualTo("title _|nut y|stud z|pin _");
            });
  }

  /** {@code script} deletes row 1 and changes 50 to 55, while another peer deletes that row. */
  private static void assertOutdatedCopyIsListed(Consumer<Peer> script, String expectedGrid) {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(deleteRow(1))
        .editOffline(script)
        .forEachOutcome(
            peers -> {
              peers.forEach(each -> assertThat(renderGrid(each)).isEqualTo(expectedGrid));
              Peer peer = peers.getFirst();
              assertThat(peer.describeConflicts()).containsExactly("concurrent_split:_");
              peer.apply(new Operation.Dismiss(peer.document.listConflicts().getFirst().id()));
              assertThat(renderGrid(peer)).isEqualTo(expectedGrid);
              assertThat(peer.renderTree()).doesNotContain("50");
              assertThat(peer.describeConflicts()).isEmpty();
            });
  }

  /** See journal/bugs/undone-cell-value-stays-in-tree.md. */
  @Test
  @ExpectedToFail(
      value = "only the grid omits the other deleter's copy",
      symptom = "_'50' _'55'.* not to contain")
  void replacedValueOfACopiedCellLeavesTheTree() {
    new Scenario(MergedCellTest::insertTable)
        .editOffline(deleteRow(1))
        .editOffline(deleteRow(1).andThen(peer -> typeInCell(peer, 1, 1, "55")))
        .forEachOutcome(peers -> assertThat(peers.getFirst().renderTree()).doesNotContain("50"));
  }

  @Test
  void editedCopySurvivesDeletionOfItsFirstColumn() {
    Peer peer = new Peer(Map.of(), 0);
    insertRoot(
        peer, createNode("table", Map.of(), createRow("50", "", "x"), createRow("", "", "y")));
    applyPlan(peer, planner -> planner.planSetSpans(0, 0, 2, 2));
    deleteRow(0).accept(peer);
    typeInCell(peer, 0, 0, "55");
    applyPlan(peer, planner -> planner.planDeleteColumn(0));
    assertThat(renderGrid(peer)).isEqualTo("55 y");
  }

  @Test
  void undoOfAColumnDeletionDropsNoValueOfAColumnThatWasMovedSince() {
    Peer peer = new Peer(Map.of(), 0);
    insertRoot(
        peer, createNode("table", Map.of(), createRow("a", "b", "c"), createRow("50", "", "x")));
    applyPlan(peer, planner -> planner.planSetSpans(1, 0, 1, 2));
    applyPlan(peer, planner -> planner.planDeleteColumn(0));
    Id deletion = peer.log.getLast().getId();
    applyPlan(peer, planner -> planner.planMoveColumns(0, 1, 1));
    Id move = peer.log.getLast().getId();
    Id undo = peer.undoEdit(deletion);
    assertThat(renderGrid(peer)).isEqualTo("c b|x 50");
    assertThat(peer.document.listSkippedNodes(undo)).isNotEmpty();
    peer.undoEdit(move);
    peer.undoEdit(deletion);
    assertThat(renderGrid(peer)).isEqualTo("a b c|50[1x2] x");
  }

  @Test
  void wrongColumnCountAddsFewColumns() {
    Peer peer = createPeer();
    peer.apply(
        new Operation.SetAttribute(peer.document.getRootId(), "cols", "9999"),
        new Operation.SetAttribute(getEntry(peer, 4, 0), "keel-column", "9000"));
    assertThat(readGrid(peer).columns()).hasSize(101);
    assertThat(renderGrid(peer)).endsWith("_ pin");
  }

  @Test
  void restoredVersionOfACellKeepsItsPins() {
    Peer peer = createPeer();
    Id entry = getEntry(peer, 1, 1);
    typeInCell(peer, 1, 1, "55");
    deleteRow(2).accept(peer);
    applyPlan(peer, planner -> planner.planDeleteColumn(0));
    NodeHistory history = peer.document.createSnapshot().startHistory(entry);
    List<NodeVersion> versions =
        peer.log.stream().map(history::applyEdit).filter(Objects::nonNull).toList();
    peer.commitEdit(
        history
            .createReversion(versions.getFirst())
            .planOperations(
                EnumSet.allOf(Reversion.Field.class), peer.document.getRevision(entry)));
    assertThat(renderGrid(peer)).isEqualTo("_ _|50[2x1] x|z|_ _");
  }

  @Test
  void valueChangedBeforeOneOfTwoDeletionsIsShownAlone() {
    Consumer<Peer> type = peer -> typeInCell(peer, 1, 1, "55");
    assertOutdatedCopyIsListed(
        type.andThen(deleteRow(1)), "title _ _|nut 55[2x1] y|stud z|pin _ _");
  }

  @Test
  void undoneDeletionThatLeavesASlotWithoutItsValueIsListed() {
    assertUndoRaceIsListed(
        "entry", planner -> planner.planDeleteColumn(1), planner -> planner.planInsertColumn(1));
    assertUndoRaceIsListed(
        "entry",
        planner -> planner.planDeleteColumn(1),
        planner -> planner.planMoveColumns(1, 1, 0));
    assertUndoRaceIsListed(
        "row", planner -> planner.planDeleteColumn(2), planner -> planner.planDeleteColumn(1));
    assertUndoRaceIsListed(
        "row", planner -> planner.planDeleteRow(1), planner -> planner.planDeleteRow(0));
  }

  @Test
  void undoneDeletionOfTheFirstRowFollowsARowThatWasInsertedFirst() {
    Peer peer =
        mergeUndoRace(planner -> planner.planDeleteRow(0), planner -> planner.planInsertRow(0));
    assertThat(renderGrid(peer)).isEqualTo("_ _ _|a 80[2x2]|b");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  private static void assertUndoRaceIsListed(
      String expectedNodeType,
      Function<TablePlanner, TablePlan> deletion,
      Function<TablePlanner, TablePlan> command) {
    Peer peer = mergeUndoRace(deletion, command);
    assertThat(peer.describeConflicts()).containsExactly("concurrent_split:_");
    Id entry = peer.document.listConflicts().getFirst().sides().getFirst().target();
    assertThat(peer.document.getNode(entry).text()).isEqualTo("80");
    assertThat(peer.document.listConflicts().getFirst().node())
        .isEqualTo(
            expectedNodeType.equals("entry")
                ? entry
                : TableTest.readGrid(peer).rows().getFirst().node().id());
  }

  /**
   * Both peers see {@code deletion} in a cell of 2x2 slots. Its undo races with {@code command}.
   */
  private static Peer mergeUndoRace(
      Function<TablePlanner, TablePlan> deletion, Function<TablePlanner, TablePlan> command) {
    List<Peer> peers = List.of(new Peer(Map.of(), 0), new Peer(Map.of(), 1));
    Peer peer = peers.getFirst();
    insertRoot(
        peer, createNode("table", Map.of(), createRow("a", "80", ""), createRow("b", "", "")));
    applyPlan(peer, planner -> planner.planSetSpans(0, 1, 2, 2));
    applyPlan(peer, deletion);
    Id edit = peer.log.getLast().getId();
    Peer.synchronize(peers);
    applyPlan(peers.getLast(), command);
    peer.undoEdit(edit);
    Peer.synchronize(peers);
    return peer;
  }
}
