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
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.Grid;
import keel.core.table.command.TableSlicer;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/**
 * The table commands of earlier formats, which change only {@code morerows} and {@code
 * keel-last-column}, merge with current ones. See {@link TableTest} for the notation.
 */
class FormatTwoSpanTest {
  private static final Map<String, String> SPAN =
      Map.of("keel-column", "2", "keel-last-column", "3", "morerows", "2");

  /** The operations of those commands, for the cell at rowIndex=1, columnIndex=1. */
  private static final class FormatTwo {
    static Operation setMoreRows(Peer peer, int count) {
      return new Operation.SetAttribute(
          getEntry(peer, 1, 1), "morerows", count == 0 ? null : Integer.toString(count));
    }

    static Id setLastColumn(Peer peer, int number) {
      return peer.apply(
          new Operation.SetAttribute(
              getEntry(peer, 1, 1),
              "keel-last-column",
              number == 2 ? null : Integer.toString(number)));
    }

    static Id insertRow(Peer peer, int rowIndex) {
      return peer.apply(
          setMoreRows(peer, 0), // The next operation must not pin the span.
          new Operation.Insert(
              peer.document.getRootId(),
              new Position.After(getRow(peer, rowIndex - 1)),
              createNode("row", Map.of(), createEntry("new", Map.of("keel-column", "1")))),
          setMoreRows(peer, getRowSpan(peer)));
    }

    static Id deleteRow(Peer peer, int rowIndex) {
      return peer.apply(
          setMoreRows(peer, 0),
          new Operation.Delete(getRow(peer, rowIndex)),
          setMoreRows(peer, getRowSpan(peer) - 2));
    }

    static Id deleteFirstRow(Peer peer) {
      Map<String, String> attributes = new HashMap<>(SPAN);
      attributes.put("morerows", "1");
      attributes.put("keel-copy-of", getEntry(peer, 1, 1).toString());
      return peer.apply(
          setMoreRows(peer, 0),
          new Operation.Delete(getRow(peer, 1)),
          new Operation.Insert(getRow(peer, 2), Position.LAST, createEntry("50", attributes)));
    }

    static void insertColumn(Peer peer, String position) {
      peer.apply(
          new Operation.SetAttribute(peer.document.getRootId(), "keel-position-nx", position));
    }

    private static int getRowSpan(Peer peer) {
      return readGrid(peer).rows().get(1).cells().get(1).rowSpan();
    }
  }

  /** The cells around the span are missing, so that none of them ends it. */
  private static void insertTable(Peer peer) {
    insertRoot(
        peer,
        createNode(
            "table",
            Map.of(),
            createRow("A", "B", "C", "D"),
            createNode("row", Map.of(), createEntry("bolt", Map.of()), createEntry("50", SPAN)),
            createRow("nut"),
            createRow("stud"),
            createRow("pin"),
            createRow("cap")));
  }

  private static Peer createPeer() {
    Peer peer = new Peer(Map.of(), 0);
    insertTable(peer);
    return peer;
  }

  /** Returns the headings of the rows and columns of each cell that has the value 50. */
  private static String describeSpan(Peer peer) {
    List<Grid.Row> rows = readGrid(peer).rows();
    List<Grid.Cell> headings = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      for (Grid.Cell cell : rows.get(index).cells()) {
        if (getText(cell).equals("50")) {
          assertThat(cell.entries()).hasSize(1);
          rows.subList(index, index + cell.rowSpan())
              .forEach(row -> headings.add(row.cells().getFirst()));
          headings.addAll(
              rows.getFirst()
                  .cells()
                  .subList(cell.columnIndex(), cell.columnIndex() + cell.columnSpan()));
        }
      }
    }
    return String.join(" ", headings.stream().map(FormatTwoSpanTest::getText).toList());
  }

  private static String getText(Grid.Cell cell) {
    return cell.entries().isEmpty() || cell.entries().getFirst().text().isEmpty()
        ? "_"
        : cell.entries().getFirst().text();
  }

  private static void assertMerge(
      Consumer<Peer> earlier,
      Consumer<Peer> current,
      String expected,
      String... expectedConflicts) {
    new Scenario(FormatTwoSpanTest::insertTable)
        .editOffline(earlier)
        .editOffline(current)
        .assertConflicts(expectedConflicts)
        .forEachOutcome(peers -> assertThat(describeSpan(peers.getFirst())).isEqualTo(expected));
  }

  private static Consumer<Peer> deleteRow(int rowIndex) {
    return peer -> applyPlan(peer, planner -> planner.planDeleteRow(rowIndex));
  }

  private static Consumer<Peer> insertRow(int rowIndex) {
    return peer -> applyPlan(peer, planner -> planner.planInsertRow(rowIndex));
  }

  private static Consumer<Peer> setSpans(int rowSpan, int columnSpan) {
    return peer -> applyPlan(peer, planner -> planner.planSetSpans(1, 1, rowSpan, columnSpan));
  }

  private static Consumer<Peer> setMoreRows(int count) {
    return peer -> peer.apply(FormatTwo.setMoreRows(peer, count));
  }

  private static void deleteLastColumn(Peer peer) {
    applyPlan(peer, planner -> planner.planDeleteColumn(3));
  }

  @Test
  void changedCountSurvivesOtherCommands() {
    assertMerge(setMoreRows(0), FormatTwoSpanTest::deleteLastColumn, "bolt B C");
    assertMerge(setMoreRows(0), deleteRow(2), "bolt B C");
    assertMerge(setMoreRows(1), insertRow(2), "bolt _ nut B C");
    assertMerge(setMoreRows(1), setSpans(3, 3), "bolt nut B C D", "concurrent_split:_");
    assertMerge(setMoreRows(3), deleteRow(2), "bolt stud pin B C");
    assertMerge(setMoreRows(3), setSpans(2, 2), "bolt nut B C", "concurrent_split:_");
  }

  @Test
  void changedCountThatItsPeerHasPinnedIgnoresThePinsOfTheFormerCount() {
    assertMerge(setMoreRows(1).andThen(setSpans(2, 1)), deleteRow(2), "bolt B");
  }

  @Test
  void insertedRowIsCovered() {
    Consumer<Peer> insert = peer -> FormatTwo.insertRow(peer, 3);
    assertMerge(insert, FormatTwoSpanTest::deleteLastColumn, "bolt nut new stud B C");
    assertMerge(insert, insertRow(2), "bolt _ nut new stud B C");
    assertMerge(insert, deleteRow(2), "bolt new stud B C");
    assertMerge(insert, deleteRow(3), "bolt nut new B C");
    assertMerge(insert, setSpans(4, 2), "bolt nut new stud pin B C");
    assertMerge(
        insert.andThen(peer -> FormatTwo.deleteRow(peer, 2)),
        setSpans(3, 1),
        "bolt new stud B",
        "concurrent_split:_");
  }

  @Test
  void deletedRowExtendsNoSpan() {
    Consumer<Peer> delete = peer -> FormatTwo.deleteRow(peer, 2);
    assertMerge(delete, deleteRow(2), "bolt stud B C");
    assertMerge(delete, deleteRow(3), "bolt B C");
    assertMerge(delete, setSpans(4, 2), "bolt stud pin B C");
  }

  @Test
  @ExpectedToFail(
      value = "the visible nodes equal those after two deletions of that row",
      symptom = "unexpected: ..concurrent_split")
  void reducedCountIncludesAConcurrentlyDeletedRow() {
    assertMerge(setMoreRows(1), deleteRow(2), "bolt B C");
  }

  @Test
  void reducedCountThatIncludesADeletedRowIsListed() {
    assertMerge(setMoreRows(1), deleteRow(2), "bolt stud B C", "concurrent_split:_");
    assertMerge(setMoreRows(1), deleteRow(3), "bolt nut B C");
  }

  @Test
  void reducedCountThatIncludesARowDeletedByFormatThreeIsListed() {
    Consumer<Peer> deletion =
        peer -> {
          Id entry = getEntry(peer, 1, 1);
          String pin = "keel-spanned-by-" + entry + "-2";
          peer.apply(
              new Operation.SetAttribute(entry, "keel-span", entry.toString()),
              new Operation.SetAttribute(getRow(peer, 2), pin, "true"),
              new Operation.SetAttribute(getRow(peer, 3), pin, "true"),
              new Operation.SetAttribute(entry, pin, "true"),
              new Operation.Delete(getRow(peer, 2)));
          for (String name : peer.document.getNode(entry).attributes().keySet()) {
            if (name.matches("keel-(changed-span|removed-row-.*|ends-before-.*)")) {
              peer.apply(new Operation.SetAttribute(entry, name, null));
            }
          }
        };
    assertMerge(setMoreRows(1), deletion, "bolt stud B C", "concurrent_split:_");
    assertMerge(setMoreRows(0), deletion, "bolt B C");
  }

  @Test
  void copyFollowsTheCommandsOnItsSource() {
    assertMerge(FormatTwo::deleteFirstRow, deleteRow(1), "nut stud B C");
    assertMerge(FormatTwo::deleteFirstRow, deleteRow(3), "nut B C");
    assertMerge(FormatTwo::deleteFirstRow, insertRow(3), "nut _ stud B C");
    assertMerge(
        FormatTwo::deleteFirstRow, peer -> TableTest.insertColumn(peer, 2, "N"), "nut stud B N C");
  }

  @Test
  void entryThatFormatOneMovedIsShownOnceBesideItsCopy() {
    Consumer<Peer> move =
        peer ->
            peer.apply(
                FormatTwo.setMoreRows(peer, 0),
                new Operation.Move(getEntry(peer, 1, 1), getRow(peer, 2), Position.LAST),
                new Operation.Delete(getRow(peer, 1)),
                FormatTwo.setMoreRows(peer, 1));
    assertMerge(move, deleteRow(1), "nut stud B C");
    assertGrid(
        new Scenario(FormatTwoSpanTest::insertTable)
            .editOffline(move)
            .editOffline(deleteRow(1).andThen(peer -> TableTest.typeInCell(peer, 1, 1, "55"))),
        "A B C D|nut 55[2x2] _|stud _|pin _ _ _|cap _ _ _");
  }

  @Test
  void changedColumnsSurviveOtherCommands() {
    assertMerge(peer -> FormatTwo.setLastColumn(peer, 2), setSpans(2, 2), "bolt nut B");
    assertMerge(
        peer -> FormatTwo.setLastColumn(peer, 4),
        setSpans(2, 2),
        "bolt nut B C D",
        "concurrent_split:_");
    assertMerge(
        peer -> FormatTwo.setLastColumn(peer, 4),
        setSpans(2, 1),
        "bolt nut B",
        "concurrent_split:_");
    assertMerge(
        peer -> FormatTwo.insertColumn(peer, "2.5"),
        setSpans(2, 3),
        "bolt nut B _ C D",
        "concurrent_split:_");
    assertMerge(
        peer -> FormatTwo.insertColumn(peer, "3.5"),
        setSpans(2, 3),
        "bolt nut B C",
        "concurrent_split:_");
  }

  @Test
  void revertedRowDeletionRestoresTheSpan() {
    for (Consumer<Peer> command : List.of(FormatTwoSpanTest::deleteLastColumn, setSpans(2, 2))) {
      Peer peer = createPeer();
      Id edit = FormatTwo.deleteRow(peer, 2);
      command.accept(peer);
      peer.revertEdits(edit);
      assertThat(describeSpan(peer)).isEqualTo("bolt nut stud B C");
    }
  }

  @Test
  void restoredRowDoesNotTakeTheValueOfTheLastRow() {
    Peer peer = createPeer();
    Id row = getRow(peer, 2);
    FormatTwo.deleteRow(peer, 2);
    peer.apply(new Operation.Restore(row));
    assertThat(describeSpan(peer)).isEqualTo("bolt nut stud B C");
  }

  @Test
  void revertKeepsLaterRowsAndColumns() {
    Peer peer = createPeer();
    Id edit = FormatTwo.deleteFirstRow(peer);
    insertRow(2).accept(peer);
    TableTest.insertColumn(peer, 2, "N");
    peer.revertEdits(edit);
    // The deletion has pinned the span id, which that of format 2 did not.
    peer.apply(new Operation.SetAttribute(getEntry(peer, 1, 1), "keel-span", null));
    assertThat(describeSpan(peer)).isEqualTo("bolt nut _ stud B N C");

    peer = createPeer();
    edit = FormatTwo.setLastColumn(peer, 2);
    setSpans(3, 3).accept(peer);
    peer.revertEdits(edit);
    assertThat(describeSpan(peer)).isEqualTo("bolt nut stud B C D");
  }

  @Test
  void revertedDeletionOfTheFirstRowKeepsALaterResize() {
    assertRevertKeeps(setSpans(3, 2), "bolt nut stud pin B C");
    assertRevertKeeps(setSpans(4, 2), "bolt nut stud pin cap B C");
    assertRevertKeeps(setSpans(1, 2), "bolt nut B C");
    assertRevertKeeps(setSpans(3, 2).andThen(setSpans(2, 2)), "bolt nut stud B C");
    assertRevertKeeps(setSpans(3, 2).andThen(insertRow(3)), "bolt nut stud _ pin B C");
    assertRevertKeeps(deleteRow(2), "bolt nut B C");
    assertRevertKeeps(setSpans(2, 1), "bolt nut stud B");
    assertRevertKeeps(setSpans(2, 3), "bolt nut stud B C D");
  }

  private static void assertRevertKeeps(Consumer<Peer> command, String expected) {
    List<Edit> edits = FormatTwoEditsTest.readEdits("deleted first row");
    Peer peer = new Peer(Map.of(), 0);
    peer.receiveEdits(edits);
    command.accept(peer);
    peer.revertEdits(edits.getLast().getId());
    assertThat(describeSpan(peer)).isEqualTo(expected);
  }

  @Test
  void rowInsertedWhileTheCellWasDeletedIsNotCovered() {
    Peer peer = createPeer();
    setSpans(3, 1).accept(peer);
    Id deletion = applyPlan(peer, planner -> planner.planDeleteColumn(1));
    insertRow(3).accept(peer);
    peer.undoEdit(deletion);
    assertThat(describeSpan(peer)).isEqualTo("bolt nut B stud B");
  }

  @Test
  void movedRowOfASpanCoversNoRowBeforeIt() {
    Peer peer = createPeer();
    peer.apply(new Operation.SetAttribute(getEntry(peer, 4, 0), "keel-column", "1"));
    peer.apply(
        new Operation.Move(
            getRow(peer, 3), peer.document.getRootId(), new Position.After(getRow(peer, 4))));
    assertThat(describeSpan(peer)).isEqualTo("bolt nut B C stud B C");
  }

  @Test
  void slicesKeepSpansWithUncountedAndUnpinnedRows() {
    NodeContent[] rows = new NodeContent[300];
    Arrays.fill(rows, createRow("a", "b"));
    rows[1] =
        createNode(
            "row",
            Map.of(),
            createEntry("a", Map.of()),
            createEntry("50", Map.of("morerows", "140")));
    Arrays.fill(rows, 2, 142, createRow("a"));
    for (Consumer<Peer> command : List.of(insertRow(2), setSpans(142, 1))) {
      rows[142] = createRow("a");
      new Scenario(peer -> insertRoot(peer, createNode("table", Map.of(), rows)))
          .editOffline(peer -> FormatTwo.insertRow(peer, 64))
          .editOffline(command)
          .forEachOutcome(peers -> assertSlices(peers.getFirst()));
    }
  }

  private static void assertSlices(Peer peer) {
    assertThat(renderGrid(peer)).contains("50[143x1]");
    Grid grid = readGrid(peer);
    Id table = grid.table().id();
    TableSlicer slicer = new TableSlicer(peer.document.createSnapshot(), table);
    List<Grid.Row> slicedRows = new ArrayList<>();
    slicer
        .iterateSlices()
        .forEachRemaining(slice -> slicedRows.addAll(Grid.read(slice, table).rows()));
    assertThat(slicedRows).isEqualTo(grid.rows());
    for (int index : List.of(128, 206, 207, 208)) {
      Grid.Row row = grid.rows().get(index);
      assertThat(Grid.read(slicer.sliceAround(row.node().id(), 0), table).rows())
          .contains(row)
          .isSubsetOf(grid.rows());
    }
  }
}
