package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.getEntry;
import static keel.core.scenario.TableTest.getRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.NodeContent;
import keel.core.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check of a small merged cell reads some rows, and a cell beside it can start above those. */
class TallCellTest {
  private static final int ROW_COUNT = 300;

  @ParameterizedTest
  @CsvSource({"0, 300, true", "0, 300, false", "0, 201, false", "1, 300, false", "2, 201, true"})
  void oneAuthorGetsNoConflict(int columnIndex, int rowSpan, boolean hasColumnCount) {
    Peer peer = createTable(ROW_COUNT, columnIndex, rowSpan, hasColumnCount);
    peer.apply(new Operation.SetAttribute(getRow(peer, 3), "condition", "H-101"));
    assertThat(peer.describeConflicts()).isEmpty();
    applyPlan(peer, planner -> planner.planInsertColumn(3));
    peer.apply(new Operation.Splice(getEntry(peer, 200, 0), 0, 0, "1", null));
    assertThat(peer.describeConflicts()).isEmpty();
    applyPlan(peer, planner -> planner.planDeleteRow(151));
    assertThat(peer.describeConflicts()).isEmpty();
  }

  /**
   * One cell of {@code rowSpan} rows is inserted among a column of two-row cells and a plain one.
   */
  static Peer createTable(int rowCount, int columnIndex, int rowSpan, boolean hasColumnCount) {
    NodeContent[] rows = new NodeContent[rowCount];
    for (int index = 0; index < rowCount; index++) {
      List<NodeContent> entries = new ArrayList<>();
      if (index % 2 == 0) {
        entries.add(createEntry("Group " + index, Map.of("morerows", "1")));
      }
      entries.add(createEntry(index + " Nm", Map.of()));
      if (index == 0 || index >= rowSpan) {
        entries.add(
            Math.max(0, columnIndex - index % 2),
            createEntry(
                "Engine",
                index == 0 ? Map.of("morerows", Integer.toString(rowSpan - 1)) : Map.of()));
      }
      rows[index] = createNode("row", Map.of(), entries.toArray(NodeContent[]::new));
    }
    Peer peer = new Peer(Map.of(), 0);
    TableTest.insertRoot(
        peer, createNode("table", hasColumnCount ? Map.of("cols", "3") : Map.of(), rows));
    return peer;
  }
}
