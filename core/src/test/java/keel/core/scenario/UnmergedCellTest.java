package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.readGrid;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class UnmergedCellTest {
  @Test
  void unmergingKeepsAnEmptyLastColumn() {
    Peer peer = new Peer(Map.of(), 0);
    insertRoot(peer, createNode("table", Map.of(), createRow("a", "b", "")));
    applyPlan(peer, planner -> planner.planSetSpans(0, 1, 1, 2));
    applyPlan(peer, planner -> planner.planSetSpans(0, 1, 1, 1));
    assertThat(readGrid(peer).columns()).hasSize(3);
  }
}
