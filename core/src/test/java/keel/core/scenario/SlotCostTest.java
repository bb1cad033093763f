package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getEntry;
import static keel.core.scenario.TableTest.getRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The slot records of a merged cell cost time linear in its rows, and none in other rows. */
class SlotCostTest {
  private static final int ROW_COUNT = 400;

  /** Each returns the measured action for a table of {@code rowCount} rows. */
  enum Work implements IntFunction<Runnable> {
    TYPING_IN_A_SMALL_CELL,
    ROW_DELETION_IN_A_SMALL_CELL,
    CONFLICTS_OF_SMALL_CELLS,
    TYPING_IN_ONE_CELL,
    ROW_DELETION_IN_ONE_CELL,
    CONFLICTS_OF_ONE_CELL;

    @Override
    public Runnable apply(int rowCount) {
      int rowSpan = name().endsWith("ONE_CELL") ? rowCount : 4;
      Peer peer = createTable(rowCount, rowSpan);
      int firstRow = (rowCount / 2) / rowSpan * rowSpan;
      Operation typing = new Operation.Splice(getEntry(peer, firstRow, 1), 0, 0, "1", null);
      Id row = getRow(peer, firstRow + 1);
      peer.apply(typing);
      return switch (this) {
        case TYPING_IN_A_SMALL_CELL, TYPING_IN_ONE_CELL -> () -> peer.apply(typing);
        case ROW_DELETION_IN_A_SMALL_CELL, ROW_DELETION_IN_ONE_CELL ->
            () -> peer.apply(new Operation.Delete(row));
        case CONFLICTS_OF_SMALL_CELLS, CONFLICTS_OF_ONE_CELL ->
            () -> assertThat(peer.describeConflicts()).isEmpty();
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void workGrowsOnlyWithTheRowsConcerned(Work work) throws ClassNotFoundException {
    long smallCount = WorkCounter.measureWork(work, ROW_COUNT).callCount();
    long largeCount = WorkCounter.measureWork(work, 4 * ROW_COUNT).callCount();
    double maxGrowth = work.name().endsWith("IN_A_SMALL_CELL") ? 1.5 : 5;
    assertThat((double) largeCount / smallCount).isLessThan(maxGrowth);
  }

  /** Each returns the measured action for {@code rowCount} rows of two-row cells and a tall one. */
  enum TallCellWork implements IntFunction<Runnable> {
    COLUMN_DELETION,
    CONFLICTS,
    CONFLICTS_WITHOUT_IT;

    @Override
    public Runnable apply(int rowCount) {
      Peer peer =
          TallCellTest.createTable(rowCount, 0, this == CONFLICTS_WITHOUT_IT ? 1 : rowCount, true);
      if (this != COLUMN_DELETION) {
        applyPlan(peer, planner -> planner.planInsertColumn(3));
        return () -> peer.document.listConflicts();
      }
      TablePlan plan =
          new TablePlanner(peer.document, peer.document.getRootId(), peer.random)
              .planDeleteColumn(1);
      return () -> {
        // A peer saves the pins in edits of bounded size.
        plan.pins().stream().gather(Gatherers.windowFixed(64)).forEach(peer::commitEdit);
        peer.commitEdit(plan.changes());
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void workBesideATallCellIsLinear(TallCellWork work) throws ClassNotFoundException {
    long smallCount = WorkCounter.measureWork(work, ROW_COUNT).callCount();
    long largeCount = WorkCounter.measureWork(work, 4 * ROW_COUNT).callCount();
    assertThat((double) largeCount / smallCount).isLessThan(5);
  }

  @Test
  void tallCellAddsLittleToTheCheckOfTheCellsBesideIt() throws ClassNotFoundException {
    long tallCount = WorkCounter.measureWork(TallCellWork.CONFLICTS, ROW_COUNT).callCount();
    long plainCount =
        WorkCounter.measureWork(TallCellWork.CONFLICTS_WITHOUT_IT, ROW_COUNT).callCount();
    assertThat((double) tallCount / plainCount).isLessThan(3);
  }

  @Test
  void keyInAMergedCellKeepsItsSize() {
    Peer peer = createTable(8, 4);
    Id entry = getEntry(peer, 0, 1);
    for (int offset = 2; offset < 2000; offset++) {
      peer.apply(new Operation.Splice(entry, offset, 0, offset % 6 == 0 ? " " : "a", null));
    }
    assertThat(peer.log.getLast().bytes().length).isLessThan(peer.log.get(20).bytes().length + 16);
  }

  /** A column command gives each merged cell its records. */
  private static Peer createTable(int rowCount, int rowSpan) {
    Map<String, String> span = Map.of("morerows", Integer.toString(rowSpan - 1));
    NodeContent[] rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                index ->
                    index % rowSpan == 0
                        ? createNode(
                            "row", Map.of(), createEntry("M8", Map.of()), createEntry("50", span))
                        : createRow("M10"))
            .toArray(NodeContent[]::new);
    Peer peer = new Peer(Map.of(), 0);
    TableTest.insertRoot(peer, createNode("table", Map.of("cols", "2"), rows));
    applyPlan(peer, planner -> planner.planInsertColumn(2));
    return peer;
  }
}
