package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An exponent is a change of its sentence. */
class ExponentInSentenceTest {
  @Test
  void exponentConflictsWithAChangeOfAnotherNumberInItsSentence() {
    List<Peer> peers = Scenario.createPeers("R(t'Run from 103 up to 2000 cycles.')", 2);
    peers.getFirst().addMark("t", "3", "superscript");
    peers.getLast().replaceText("t", "2000", "500");
    Peer.synchronize(peers);

    assertThat(peers.getFirst().describeConflicts()).hasSize(1);
  }
}
