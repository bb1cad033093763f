package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import keel.core.Operation;
import keel.core.paragraph.NodeText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A skipped step of an undo or revert has no effect on other paragraphs, or on a later revert. */
class PartialRevertTest {
  @ParameterizedTest
  @CsvSource({"t, u, false", "u, t, false", "t, u, true", "u, t, true"})
  void untouchedOccurrenceIsReverted(String corrected, String extended, boolean isUndo) {
    for (boolean isSplit : new boolean[] {false, true}) {
      Peer peer =
          Scenario.createPeers(
                  isSplit ? "R(t'Use 55 Nm.Set 55 Nm.')" : "R(t'Use 55 Nm.' u'Set 55 Nm.')", 1)
              .getFirst();
      if (isSplit) {
        peer.splitText("t", "Set", "u");
      }
      String expected = peer.getText(extended) + " Check it.";
      Id edit =
          peer.apply(
              new Operation.Splice(peer.getId("t"), 7, 2, "kNm", null),
              new Operation.Splice(peer.getId("u"), 7, 2, "kNm", null));
      peer.spliceText(extended, peer.getText(extended).length(), 0, " Check it.");
      peer.replaceText(corrected, "k", "");
      Id revert = isUndo ? peer.undoEdit(edit) : peer.revertEdits(edit);

      assertThat(peer.getText(extended)).isEqualTo(expected);
      assertThat(peer.document.listSkippedNodes(revert)).containsExactly(peer.getId(corrected));
    }
  }

  /** See journal/bugs/reverted-revert-drops-mark.md. */
  @Test
  void revertOfARevertedStaleSpliceKeepsTheMarks() {
    List<Peer> peers = Scenario.createPeers("R(t'5p93k26pu3 qg')", 2);
    Peer first = peers.getFirst();
    Peer second = peers.getLast();
    String revision = first.getRevision("t");
    second.clockMillis += 1000;
    second.replaceText("t", "5p", "4g9");
    second.addMark("t", "4", "superscript");
    first.replaceText("t", "2", "7");
    first.receiveEdits(second.log);
    second.clockMillis += 1000;
    second.spliceText("t", 10, 1, "n");
    // Names the old characters with the present mark changes, as an unseen exponent is refused.
    String current = first.getRevision("t");
    revision += current.substring(NodeText.removeMarkSuffix(current).length());
    Id revert =
        first.revertEdits(
            first.apply(new Operation.Splice(first.getId("t"), 8, 1, " anw", revision)));
    first.receiveEdits(second.log);
    List<String> expected = first.describeMarks("t");
    first.revertEdits(revert);

    assertThat(first.describeMarks("t")).as(first.getText("t")).isEqualTo(expected);
  }
}
