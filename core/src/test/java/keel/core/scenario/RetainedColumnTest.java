package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.renderGrid;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keel.core.NodeContent;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A deleted column that a concurrent value retains shows no later merged value silently. */
class RetainedColumnTest {
  @Test
  void valueInAColumnThatANearRowRetainsIsListed() {
    assertSpreadValueIsListed(5);
  }

  @Test
  @ExpectedToFail(
      value = "SlotConflicts reads only 128 rows on each side of the cell",
      symptom = "conflicts of the value in the retained column. Expecting actual not to be empty")
  void valueInAColumnThatADistantRowRetainsIsListed() {
    assertSpreadValueIsListed(200);
  }

  private static void assertSpreadValueIsListed(int retainingRowIndex) {
    NodeContent[] rows = new NodeContent[retainingRowIndex + 1];
    Arrays.setAll(rows, index -> createRow("M" + index));
    rows[0] = createRow("Bolt", "Dry", "Oiled");
    rows[1] = createRow("M1", "50", "");
    List<Peer> peers = List.of(new Peer(Map.of(), 0), new Peer(Map.of(), 1));
    Peer peer = peers.getFirst();
    insertRoot(peer, createNode("table", Map.of(), rows));
    applyPlan(peer, planner -> planner.planSetSpans(1, 1, 1, 2));
    Peer.synchronize(peers);

    applyPlan(peer, planner -> planner.planDeleteColumn(2));
    typeInCell(peer, 1, 1, "55");
    applyPlan(peers.getLast(), planner -> planner.planFillCell(retainingRowIndex, 2, "9"));
    Peer.synchronize(peers);

    assertThat(renderGrid(peer)).contains("|M1 55[1x2]|");
    assertThat(peer.describeConflicts())
        .as("conflicts of the value in the retained column")
        .isNotEmpty();
  }
}
