package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.Conflict;
import keel.core.Id;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo neither retains a deleted section, nor hides an unseen edit, without a conflict. */
class RetainedSectionTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneMoveOutOfADeletedSectionIsListed(boolean isRevert) {
    List<Peer> peers = Scenario.createPeers("R(S(a b) D(c))", 2);
    Peer mover = peers.getFirst();
    Id move = mover.moveNode("a", "D", 0);
    peers.getLast().deleteNode("S");
    Peer.synchronize(peers);
    if (isRevert) {
      mover.revertEdits(move);
    } else {
      mover.undoEdit(move);
    }
    Peer.synchronize(peers);

    for (Peer peer : peers) {
      assertThat(peer.document.getConflicts(peer.getId("a")))
          .extracting(Conflict::kind)
          .containsExactly(Conflict.Kind.MOVED_WHILE_DELETED);
    }
  }

  @Test
  void repeatedOuterDeletionsDoNotGrow() {
    List<Peer> peers = Scenario.createPeers("R(C(S(a'Set 50 Nm.')) m)", 2);
    Peer peer = peers.getLast();
    peers.getFirst().deleteNode("S");
    peer.replaceText("a", "50", "65");
    peer.moveNode("m", "S", 1);
    Peer.synchronize(peers);

    Set<Integer> idCounts = new HashSet<>();
    for (int round = 0; round < 10; round++) {
      peer.deleteNode("C");
      idCounts.add(peer.log.getLast().lastCounter() - peer.log.getLast().firstCounter());
      peer.restoreNode("C");
    }

    assertThat(idCounts).hasSize(1);
    assertThat(peer.document.getConflicts(peer.getId("a")))
        .extracting(Conflict::kind)
        .containsExactly(Conflict.Kind.EDITED_WHILE_DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateEditStaysListedIfOnlyTheOuterDeletionRemains(boolean undoesOuterDeletion) {
    List<Peer> peers = Scenario.createPeers("R(C(S(a'Set 50 Nm.')) m)", 2);
    Peer first = peers.getFirst();
    Peer second = peers.getLast();
    Id innerDeletion = first.deleteNode("S");
    second.replaceText("a", "50", "65");
    second.moveNode("m", "S", 1);
    Peer.synchronize(peers);
    first.undoEdit(innerDeletion);
    Id outerDeletion = second.deleteNode("C");
    if (undoesOuterDeletion) {
      second.undoEdit(outerDeletion);
    }
    Peer.synchronize(peers);

    for (Peer peer : peers) {
      if (undoesOuterDeletion) {
        assertThat(peer.renderTree()).isEqualTo("R(C(S(a'Set 65 Nm.' m)))");
        assertThat(peer.describeConflicts()).isEmpty();
      } else {
        assertThat(peer.document.getConflicts(peer.getId("a")))
            .extracting(Conflict::kind)
            .containsExactly(Conflict.Kind.EDITED_WHILE_DELETED);
      }
    }
  }
}
