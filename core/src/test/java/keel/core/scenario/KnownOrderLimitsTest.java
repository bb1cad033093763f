package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** See journal/bugs/open-tree-faults.md. */
class KnownOrderLimitsTest {
  @Test
  @ExpectedToFail(
      value = "the delete marker names only the present descendants",
      symptom = "expected: .R. but was: .*a'Stop")
  void delayedDeletionCoversAStepWhoseUnseenDeletionIsUndone() {
    List<Peer> peers = Scenario.createPeers("R(S(a'Stop.' b'Drain.'))", 2);
    Peer peer = peers.getFirst();
    Operation base = new Operation.Base(List.of(peer.log.getLast().getId()), Map.of());
    Id deletion = peer.deleteNode("a");
    Peer.synchronize(peers);
    peers.getLast().apply(new Operation.Delete(peer.getId("S")), base);
    Peer.synchronize(peers);
    peer.undoEdit(deletion);
    assertThat(peer.renderTree()).isEqualTo("R");
  }
}
