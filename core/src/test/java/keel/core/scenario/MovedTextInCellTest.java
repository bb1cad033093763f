package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getEntry;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A paragraph in a merged cell can show a text that is stored in a node outside that cell. */
class MovedTextInCellTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editsOfOneAuthorListNoConflict(boolean isJoined) {
    Peer peer = new Peer(Map.of(), 0);
    NodeContent paragraph =
        new NodeContent("para", "", "Clean the bolts. Oil them.", Map.of(), List.of(), List.of());
    NodeContent firstRow =
        createNode(
            "row",
            Map.of(),
            createNode("entry", Map.of(), paragraph, paragraph),
            createEntry("", Map.of()));
    TableTest.insertRoot(peer, createNode("table", Map.of(), firstRow, createRow("M10", "")));
    applyPlan(peer, planner -> planner.planSetSpans(0, 1, 2, 1));
    Id source = getEntry(peer, 0, 0);
    List<Id> paragraphs = peer.document.getChildren(source);
    peer.apply(
        isJoined
            ? new Operation.JoinText(paragraphs.getLast(), paragraphs.getFirst())
            : new Operation.SplitText(paragraphs.getFirst(), 17, null));
    Id node = peer.document.getChildren(source).get(isJoined ? 0 : 1);
    peer.apply(new Operation.Move(node, getEntry(peer, 0, 1), Position.LAST));
    int offset = peer.document.getNode(node).text().lastIndexOf("them");

    for (Operation operation :
        List.of(
            new Operation.Splice(node, offset, 0, "all of ", null),
            new Operation.AddMark(node, new Mark(offset, offset + 3, "emphasis", Map.of()), null),
            new Operation.RemoveMark(node, offset, offset + 3, "emphasis", null))) {
      Id edit = peer.apply(operation);
      assertThat(peer.describeConflicts()).as("after %s", operation).isEmpty();
      Id undo = peer.undoEdit(edit);
      assertThat(peer.describeConflicts()).as("after the undo of %s", operation).isEmpty();
      peer.revertEdits(undo);
      assertThat(peer.describeConflicts()).as("after the redo of %s", operation).isEmpty();
    }
  }
}
