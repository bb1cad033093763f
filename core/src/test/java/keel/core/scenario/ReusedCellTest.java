package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.assertGrid;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.insertRoot;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry with a content reference has content. See {@link TableTest} for the notation. */
class ReusedCellTest {
  private static NodeContent createReferenceRow(String attribute) {
    return createNode(
        "row",
        Map.of(),
        createEntry("25", Map.of()),
        createEntry("", Map.of(attribute, "pump/value")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"conref", "conkeyref"})
  void spanCannotCoverIt(String attribute) {
    Peer peer = new Peer(Map.of(), 0);
    insertRoot(peer, createNode("table", Map.of(), createReferenceRow(attribute)));
    assertThatThrownBy(() -> applyPlan(peer, planner -> planner.planSetSpans(0, 0, 1, 2)))
        .hasMessageContaining("has content");
  }

  @ParameterizedTest
  @ValueSource(strings = {"conref", "conkeyref"})
  void retainsAConcurrentlyDeletedColumn(String attribute) {
    assertGrid(
        new Scenario(peer -> insertRoot(peer, createNode("table", Map.of(), createRow("A", "B"))))
            .editOffline(peer -> applyPlan(peer, planner -> planner.planDeleteColumn(1)))
            .editOffline(
                peer ->
                    peer.apply(
                        new Operation.Insert(
                            peer.document.getRootId(),
                            Position.LAST,
                            createReferenceRow(attribute)))),
        "A _|25 _");
  }
}
