package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.renderGrid;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.replace.Replacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An undo gives no row or column a value that a merged cell got after they had left it. */
class NarrowedCellTest {
  /** Each takes slots from the cell at rowIndex=1, columnIndex=1, and returns its last edit. */
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Narrowing {
    UNMERGE(peer -> setSpans(peer, 1, 1)),
    FEWER_ROWS(peer -> setSpans(peer, 2, 1)),
    FEWER_COLUMNS(
        peer -> {
          widenCell(peer);
          return setSpans(peer, 3, 1);
        }),
    UNDONE_ROW_MERGE(
        peer -> {
          setSpans(peer, 1, 1);
          return peer.undoEdit(setSpans(peer, 2, 1));
        }),
    UNDONE_MERGE_OF_A_FURTHER_ROW(peer -> peer.undoEdit(setSpans(peer, 4, 1))),
    UNDONE_COLUMN_MERGE(peer -> peer.undoEdit(widenCell(peer))),
    ROW_DELETION(peer -> applyPlan(peer, planner -> planner.planDeleteRow(2))),
    PLAIN_ROW_DELETION(peer -> peer.apply(new Operation.Delete(getRow(peer, 3)))),
    COLUMN_DELETION(
        peer -> {
          widenCell(peer);
          return applyPlan(peer, planner -> planner.planDeleteColumn(2));
        });

    final Function<Peer, Id> command;

    Narrowing(Function<Peer, Id> command) {
      this.command = command;
    }
  }

  /** See journal/bugs/restored-row-takes-later-cell-value.md. */
  @Test
  void restoredRowTakesNoLaterValueSilently() {
    Peer peer = MergedCellTest.createPeer();
    Id row = getRow(peer, 3);
    applyPlan(peer, planner -> planner.planDeleteRow(3));
    typeInCell(peer, 1, 1, "35");
    peer.apply(new Operation.Restore(row));
    if (peer.describeConflicts().isEmpty()) {
      assertThat(renderGrid(peer)).doesNotContain("35[3x1]");
    }
  }

  @Test
  void changeOfNestedContentIsListedOnlyIfItMissesARow() {
    List<BiFunction<Peer, List<Id>, Operation>> changes =
        List.of(
            (_, lines) -> new Operation.Splice(lines.getFirst(), 0, 2, "35", null),
            (_, lines) -> new Operation.SplitText(lines.getFirst(), 3, null),
            (_, lines) -> new Operation.JoinText(lines.getLast(), lines.getFirst()),
            (_, lines) -> new Operation.Delete(lines.getLast()),
            (_, lines) ->
                new Operation.AddMark(lines.getFirst(), new Mark(1, 2, "sup", Map.of()), null),
            (_, lines) -> new Operation.SetAttribute(lines.getLast(), "role", "note"),
            (peer, lines) ->
                new Operation.Move(lines.getLast(), TableTest.getEntry(peer, 1, 0), Position.LAST),
            (_, lines) ->
                new Operation.Replace(lines.getFirst(), new Replacement("50", "35", true, false)));
    for (BiFunction<Peer, List<Id>, Operation> change : changes) {
      Consumer<Peer> script =
          peer ->
              peer.apply(
                  change.apply(peer, peer.document.getChildren(TableTest.getEntry(peer, 1, 1))));
      Consumer<Peer> insertion = peer -> applyPlan(peer, planner -> planner.planInsertRow(2));
      new Scenario(NarrowedCellTest::insertParagraphs)
          .editOffline(insertion.andThen(script))
          .assertConflicts();
      new Scenario(NarrowedCellTest::insertParagraphs)
          .editOffline(
              insertion.andThen(script).andThen(peer -> peer.undoEdit(peer.log.getLast().getId())))
          .assertConflicts();
      new Scenario(NarrowedCellTest::insertParagraphs)
          .editOffline(insertion)
          .editOffline(script)
          .assertConflicts("concurrent_split:_");
    }
  }

  private static void insertParagraphs(Peer peer) {
    MergedCellTest.insertTable(peer);
    for (String text : List.of("50 Nm ", "dry")) {
      peer.apply(
          new Operation.Insert(
              TableTest.getEntry(peer, 1, 1), Position.LAST, NodeContent.of("para", "", text)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void undoIsSkippedUntilTheLaterValueIsUndone(Narrowing narrowing) {
    for (boolean isRevert : List.of(false, true)) {
      List<Peer> peers = List.of(MergedCellTest.createPeer(), new Peer(Map.of(), 7));
      Peer author = peers.getFirst();
      Peer colleague = peers.getLast();
      Id edit = narrowing.command.apply(author);
      String narrowed = renderGrid(author);
      Peer.synchronize(peers);
      typeInCell(colleague, 1, 1, "35");
      Id change = colleague.log.getLast().getId();
      Peer.synchronize(peers);
      String changed = renderGrid(author);

      Id undo = isRevert ? author.revertEdits(edit) : author.undoEdit(edit);

      assertThat(renderGrid(author)).isEqualTo(changed);
      assertThat(author.document.listSkippedNodes(undo)).isNotEmpty();

      if (isRevert) {
        undo = author.revertEdits(edit, change);
      } else {
        colleague.undoEdit(change);
        Peer.synchronize(peers);
        undo = author.undoEdit(edit);
      }
      assertThat(author.document.listSkippedNodes(undo)).isEmpty();
      assertThat(renderGrid(author)).isNotEqualTo(narrowed).doesNotContain("35");
    }
  }

  @ParameterizedTest
  @EnumSource
  void redoAppliesAfterAChangeOfTheWholeCell(Narrowing narrowing) {
    Peer peer = MergedCellTest.createPeer();
    Id edit = narrowing.command.apply(peer);
    String narrowed = renderGrid(peer);
    Id undo = peer.undoEdit(edit);
    typeInCell(peer, 1, 1, "35");
    String changed = renderGrid(peer);

    Id redo = peer.undoEdit(undo);
    assertThat(renderGrid(peer)).isEqualTo(narrowed.replace("50", "35"));
    peer.undoEdit(redo);
    assertThat(renderGrid(peer)).isEqualTo(changed);
  }

  private static Id widenCell(Peer peer) {
    applyPlan(peer, planner -> planner.planInsertColumn(2));
    return setSpans(peer, 3, 2);
  }

  private static Id setSpans(Peer peer, int rowSpan, int columnSpan) {
    return applyPlan(peer, planner -> planner.planSetSpans(1, 1, rowSpan, columnSpan));
  }
}
