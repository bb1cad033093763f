package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.renderGrid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;

/**
 * A deleted column stays deleted, or a conflict says why not. See {@link TableTest} for the
 * notation.
 */
class DeletedColumnTest {
  private static void deleteMergedColumn(Peer peer) {
    applyPlan(peer, planner -> planner.planDeleteColumn(1));
  }

  @Test
  void copyThatRetainsADeletedColumnIsListed() {
    List<Consumer<Peer>> commands =
        List.of(
            peer -> applyPlan(peer, planner -> planner.planDeleteRow(1)),
            peer ->
                peer.apply(
                    new Operation.Move(getRow(peer, 3), peer.document.getRootId(), Position.LAST)));
    for (Consumer<Peer> command : commands) {
      new Scenario(MergedCellTest::insertTable)
          .editOffline(command)
          .editOffline(DeletedColumnTest::deleteMergedColumn)
          .assertConflicts("concurrent_split:_")
          .forEachOutcome(
              peers -> {
                deleteMergedColumn(peers.getFirst());
                assertThat(peers.getFirst().renderTree()).doesNotContain("50");
                assertThat(peers.getFirst().describeConflicts()).isEmpty();
              });
    }
  }

  /** See journal/bugs/redone-column-deletion-loses-heading.md. */
  @Test
  void redoAndConcurrentRevertLeaveNoColumnWithoutItsHeading() {
    assertColumnHasHeading(false);
  }

  @Test
  void redoAndConcurrentRevertLeaveNoCopiedValueWithoutItsHeading() {
    assertColumnHasHeading(true);
  }

  private static void assertColumnHasHeading(boolean insertsRow) {
    Peer first = new Peer(Map.of(), 0);
    Peer second = new Peer(Map.of(), 1);
    insertRoot(
        first,
        createNode(
            "table",
            Map.of(),
            createRow("Bolt", "Torque", "Class"),
            createNode(
                "row",
                Map.of(),
                createEntry("M10", Map.of()),
                createEntry("50", Map.of("morerows", "1")),
                createEntry("a", Map.of())),
            createRow("M11", "b")));
    Id deletion = applyPlan(first, planner -> planner.planDeleteColumn(1));
    second.receiveEdits(first.log);
    first.undoEdit(first.undoEdit(deletion));
    second.clockMillis += 1000;
    if (insertsRow) {
      applyPlan(second, planner -> planner.planInsertRow(2));
    }
    second.revertEdits(deletion);
    Peer.synchronize(List.of(first, second));

    assertThat(first)
        .satisfiesAnyOf(
            peer -> assertThat(renderGrid(peer)).containsAnyOf("Bolt Class|", "Bolt Torque Class|"),
            peer -> assertThat(peer.describeConflicts()).isNotEmpty());
  }
}
