package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open faults of reverts that are planned from the history. */
class KnownRevertFaultsTest {

  /** See journal/bugs/reverted-choice-adds-space.md. */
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
