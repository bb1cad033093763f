package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getEntry;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.renderGrid;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.replace.Replacement;
import org.junit.jupiter.api.Test;

/** A revert reaches the copy of a merged cell. See {@link TableTest} for the notation. */
class CopiedCellRevertTest {
  private final Peer peer = new Peer(Map.of(), 0);
  private final Id mistake = insertTableAndReplace(peer);

  private static Id insertTableAndReplace(Peer peer) {
    insertRoot(
        peer,
        createNode(
            "table", Map.of(), createRow("bolt", "50", ""), createRow("nut"), createRow("stud")));
    applyPlan(peer, planner -> planner.planSetSpans(0, 1, 3, 2));
    return replaceText(peer, getEntry(peer, 0, 1), "50", "60");
  }

  private static Id replaceText(Peer peer, Id node, String find, String replace) {
    return peer.apply(new Operation.Replace(node, new Replacement(find, replace, true, false)));
  }

  private static Id deleteFirstRow(Peer peer) {
    return applyPlan(peer, planner -> planner.planDeleteRow(0));
  }

  private Id assertRevert(String expectedGrid, Id... edits) {
    Id revert = peer.revertEdits(edits);
    assertThat(renderGrid(peer)).isEqualTo(expectedGrid);
    assertThat(peer.document.listSkippedNodes(revert)).isEmpty();
    return revert;
  }

  @Test
  void revertAndItsRevertChangeTheCopyOfACopy() {
    deleteFirstRow(peer);
    applyPlan(peer, planner -> planner.planDeleteColumn(1));
    Id revert = assertRevert("nut 50[2x1]|stud", mistake);
    assertRevert("nut 60[2x1]|stud", revert);
  }

  @Test
  void revertIncludesTheDeletionOrALaterChange() {
    Id deletion = deleteFirstRow(peer);
    peer.undoEdit(assertRevert("bolt 50[3x2]|nut|stud", mistake, deletion));
    assertRevert("nut 50[2x2]|stud", mistake, replaceText(peer, getEntry(peer, 0, 1), "60", "70"));
  }

  @Test
  void changedCopyIsSkipped() {
    deleteFirstRow(peer);
    typeInCell(peer, 0, 1, "70");
    Id revert = peer.revertEdits(mistake);
    assertThat(renderGrid(peer)).isEqualTo("nut 70[2x2]|stud");
    assertThat(peer.document.listSkippedNodes(revert)).containsExactly(getEntry(peer, 0, 1));
  }

  @Test
  void undoReportsTheCopyAsSkipped() {
    deleteFirstRow(peer);
    assertThat(peer.document.listSkippedNodes(peer.undoEdit(mistake)))
        .containsExactly(getEntry(peer, 0, 1));
  }

  @Test
  void revertedAttributeIsReportedAsSkipped() {
    Id edit = peer.apply(new Operation.SetAttribute(getEntry(peer, 0, 1), "condition", "dry"));
    deleteFirstRow(peer);
    assertThat(peer.document.listSkippedNodes(peer.revertEdits(edit)))
        .containsExactly(getEntry(peer, 0, 1));
  }

  @Test
  void revertKeepsTheMarksOfAParagraph() {
    List<Mark> marks =
        List.of(new Mark(0, 7, "bold", Map.of()), new Mark(2, 3, "superscript", Map.of()));
    Id entry = getEntry(peer, 0, 1);
    peer.apply(
        new Operation.Insert(
            entry,
            Position.LAST,
            new NodeContent("para", "", "106 bar", Map.of(), marks, List.of())));
    Id edit = replaceText(peer, peer.document.getChildren(entry).getFirst(), "106 bar", "9 Pa");
    deleteFirstRow(peer);
    peer.revertEdits(edit);
    NodeView copy =
        peer.document.getNode(peer.document.getChildren(getEntry(peer, 0, 1)).getFirst());
    assertThat(copy.text()).isEqualTo("106 bar");
    assertThat(copy.marks()).isEqualTo(marks);
  }

  @Test
  void twoDeletionsOrTwoRevertsShowOneValue() {
    List<Id> edits = new ArrayList<>();
    new Scenario(author -> edits.add(insertTableAndReplace(author)))
        .editOffline(CopiedCellRevertTest::deleteFirstRow)
        .editOffline(CopiedCellRevertTest::deleteFirstRow)
        .forEachOutcome(
            peers -> {
              peers.forEach(reverter -> reverter.revertEdits(edits.getLast()));
              Peer.synchronize(peers);
              assertThat(renderGrid(peers.getFirst())).isEqualTo("nut 50[2x2]|stud");
            });
  }
}
