package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open faults of reverts that are planned from the history. */
class KnownRevertFaultsTest {
  /** See journal/bug-reverted-revert-drops-mark.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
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
    Id revert =
        first.revertEdits(
            first.apply(new Operation.Splice(first.getId("t"), 8, 1, " anw", revision)));
    first.receiveEdits(second.log);
    List<String> expected = first.describeMarks("t");
    first.revertEdits(revert);

    assertThat(first.describeMarks("t")).as(first.getText("t")).isEqualTo(expected);
  }

  /** See journal/bug-reverted-choice-adds-space.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void revertOfAChoiceAddsNoSpace() {
    List<Peer> peers = Scenario.createPeers("R(t'Set 12' u'5 bar now')", 2);
    Peer first = peers.getFirst();
    first.clockMillis += 1000;
    first.joinText("u", "t");
    peers.getLast().replaceText("u", "bar ", "");
    Peer.synchronize(peers);
    String expected = first.renderTree();
    first.revertEdits(
        first.apply(new Operation.Resolve(first.document.listConflicts().getFirst().id(), 1)));

    assertThat(first.renderTree()).isEqualTo(expected);
  }
}
