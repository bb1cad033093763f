package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.core.view.RecordIndex;
import org.junit.jupiter.api.Test;

/** The nodes that a search for all conflicts must read. */
class ConflictCandidateTest {
  private final List<Peer> peers = Scenario.createPeers("R(S(a'Set 50 Nm.' b) T)", 2);
  private final Peer ann = peers.getFirst();
  private final Peer ben = peers.getLast();

  @Test
  void lateEditIsACandidateOnlyUntilItsDeleterHasSeenIt() {
    ann.deleteNode("S");
    ben.replaceText("a", "50", "65");
    Peer.synchronize(peers);
    ann.restart();
    assertThat(listCandidates()).contains(ann.getId("a"));

    ann.restoreNode("S");
    ann.restart();
    ann.deleteNode("S");
    assertThat(listCandidates()).doesNotContain(ann.getId("a"));
  }

  @Test
  void insertedNodeIsACandidateOnlyWhileItIsVisible() {
    ann.insertNode("S", 1, "n'Wait.'");
    ann.deleteNode("S");
    ann.restart();
    assertThat(listCandidates()).doesNotContain(ann.getId("n"));

    ann.restoreNode("S");
    assertThat(listCandidates()).contains(ann.getId("n"));
  }

  private List<Id> listCandidates() {
    DocumentSnapshot snapshot = ann.document.createSnapshot();
    return Arrays.stream(snapshot.findIndexed(RecordIndex.MAY_HAVE_CONFLICT))
        .mapToObj(snapshot.getNodes().sites::unpack)
        .toList();
  }
}
