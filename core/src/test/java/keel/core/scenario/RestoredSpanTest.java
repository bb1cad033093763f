package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.getEntry;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.readGrid;
import static keel.core.scenario.TableTest.renderGrid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.Reversion;
import keel.core.table.Grid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rows change while the column of a merged cell is deleted. See {@link TableTest} for the notation.
 */
class RestoredSpanTest {
  private final Peer peer = MergedCellTest.createPeer();
  private final Id entry = getEntry(peer, 1, 1);

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void dividesTheCellAroundAnInsertedRow(boolean isFormatTwo, boolean isRevert) {
    Id deletion = deleteColumn(isFormatTwo);
    applyPlan(peer, planner -> planner.planInsertRow(2));
    String deletedGrid = renderGrid(peer);
    String expected =
        "title _ _|bolt 50 x|_ _ _|%s|pin _ _"
            .formatted(isFormatTwo ? "nut 50 y|stud 50 z" : "nut 50[2x1] y|stud z");

    Id undo = invertEdit(deletion, isRevert);
    assertThat(renderGrid(peer)).isEqualTo(expected);
    Id redo = invertEdit(undo, isRevert);
    assertThat(renderGrid(peer)).isEqualTo(deletedGrid);
    invertEdit(redo, isRevert);
    assertThat(renderGrid(peer)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheEntryIfTheInsertedRowFollowsIt(boolean isFormatTwo) {
    Id deletion = deleteColumn(isFormatTwo);
    applyPlan(peer, planner -> planner.planInsertRow(4));
    invertEdit(deletion, true);
    assertThat(renderGrid(peer)).contains("bolt 50[3x1] x");
    assertThat(getEntry(peer, 1, 1)).isEqualTo(entry);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDividesTheCellAroundAnInsertedRow(boolean isRevert) {
    peer.apply(new Operation.Delete(entry));
    applyPlan(peer, planner -> planner.planInsertRow(2));
    String deletedGrid = renderGrid(peer);
    String expected = "title _ _|bolt 50 x|_ _ _|nut 50[2x1] y|stud z|pin _ _";

    Id restore = peer.apply(new Operation.Restore(entry));
    assertThat(renderGrid(peer)).isEqualTo(expected);
    Id undo = invertEdit(restore, isRevert);
    assertThat(renderGrid(peer)).isEqualTo(deletedGrid);
    invertEdit(undo, isRevert);
    assertThat(renderGrid(peer)).isEqualTo(expected);
  }

  @Test
  void rowInsertIntoADeletedCellCanBeUndoneAfterTheRestore() {
    Id deletion = deleteColumn(false);
    Id insert = applyPlan(peer, planner -> planner.planInsertRow(2));
    invertEdit(deletion, false);
    invertEdit(insert, false);
    assertThat(renderGrid(peer)).contains("bolt 50 x|nut 50[2x1] y");
  }

  @Test
  void undoConcurrentWithARowInsertKeepsTheRowsOrListsAConflict() {
    Id deletion = deleteColumn(false);
    Peer other = new Peer(Map.of(), 5);
    other.receiveEdits(peer.log);
    applyPlan(other, planner -> planner.planInsertRow(2));
    peer.undoEdit(deletion);
    Peer.synchronize(List.of(peer, other));
    assertThat(peer)
        .satisfiesAnyOf(
            merged -> assertThat(renderGrid(merged)).contains("nut 50[2x1] y"),
            merged -> assertThat(merged.describeConflicts()).isNotEmpty());
  }

  @Test
  void listsACellWhoseFirstRowWasDeleted() {
    Id deletion = deleteColumn(false);
    applyPlan(peer, planner -> planner.planDeleteRow(1));
    peer.revertEdits(deletion);
    assertThat(renderGrid(peer)).contains("50[3x1] _|nut y|stud z");
    assertThat(peer.describeConflicts()).containsExactly("moved_while_deleted:_");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsACellIntoWhichARowWasMoved(boolean isFormatTwo) {
    Id deletion = deleteColumn(isFormatTwo);
    peer.apply(
        new Operation.Move(
            getRow(peer, 4), peer.document.getRootId(), new Position.After(getRow(peer, 1))));
    assertThat(peer.document.listSkippedNodes(peer.revertEdits(deletion))).contains(entry);
  }

  @Test
  void earlierVersionOfTheTableAddsNoEmptyColumn() {
    Id deletion = deleteColumn(false);
    String expected = renderGrid(peer);
    Id table = peer.document.getRootId();
    peer.apply(new Operation.SetAttribute(table, "frame", "all"));
    NodeHistory history = peer.document.createSnapshot().startHistory(table);
    List<NodeVersion> versions =
        peer.log.stream().map(history::applyEdit).filter(Objects::nonNull).toList();
    peer.commitEdit(
        history
            .createReversion(versions.getFirst())
            .planOperations(EnumSet.of(Reversion.Field.ATTRIBUTES), null));
    assertThat(renderGrid(peer)).isEqualTo(expected);
    invertEdit(deletion, true);
    assertThat(renderGrid(peer)).contains("bolt 50[3x1] x");
  }

  private Id invertEdit(Id edit, boolean isRevert) {
    Id inverse = isRevert ? peer.revertEdits(edit) : peer.undoEdit(edit);
    assertThat(peer.document.listSkippedNodes(inverse)).isEmpty();
    assertThat(peer.describeConflicts()).isEmpty();
    return inverse;
  }

  /** The command of format 2 pinned the columns of entries, but no rows. */
  private Id deleteColumn(boolean isFormatTwo) {
    if (!isFormatTwo) {
      return applyPlan(peer, planner -> planner.planDeleteColumn(1));
    }
    for (Grid.Row row : readGrid(peer).rows()) {
      for (Grid.Cell cell : row.cells()) {
        for (NodeView node : cell.entries()) {
          peer.apply(
              new Operation.SetAttribute(
                  node.id(), "keel-column", Integer.toString(cell.columnIndex() + 1)));
        }
      }
    }
    return peer.apply(
        new Operation.SetAttribute(peer.document.getRootId(), "keel-deleted-2", "true"),
        new Operation.SetAttribute(entry, "morerows", null), // The deletion then adds no pins.
        new Operation.Delete(entry));
  }
}
