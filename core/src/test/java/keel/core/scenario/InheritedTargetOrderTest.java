package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Q inherits the target of the restore of P, whose author has seen neither Q nor n, and so passes
 * n. See journal/intention-runs-tree.md.
 */
class InheritedTargetOrderTest {
  private final List<Peer> peers = Scenario.createPeers("R(S(a'a ' b'b '))", 3);
  private final Peer restorer = peers.get(0);
  private final Peer deleter = peers.get(1);
  private final Peer inserter = peers.get(2);

  @BeforeEach
  void restoreOneOfTwoEqualParts() {
    deleter.splitNode("S", "b", "P");
    deleter.deleteNode("P");
    inserter.splitNode("S", "b", "Q");
    inserter.insertNode("R", 1, "n'new '");
    restorer.receiveEdits(deleter.log);
    restorer.clockMillis = 5000;
    restorer.restoreNode("P");
    deleter.receiveEdits(inserter.log);
    deleter.undoEdit(deleter.restoreNode("Q"));
  }

  @Test
  void changedOrderIsListed() {
    assertListedUntilInsertIsMoved();
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, 9000})
  void concurrentRestoreOfTheHolderClosesNoConflict(long clockMillis) {
    deleter.clockMillis = clockMillis;
    deleter.restoreNode("P");
    assertListedUntilInsertIsMoved();
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, 9000})
  void concurrentMoveOfTheHolderClosesNoConflict(long clockMillis) {
    deleter.clockMillis = clockMillis;
    deleter.restoreNode("P");
    deleter.moveNode("P", "R", 0);
    assertListedUntilInsertIsMoved();
  }

  @Test
  void laterDeletionOfTheEmptyHolderClosesNoConflict() {
    Peer.synchronize(peers);
    restorer.deleteNode("P");
    assertListedUntilInsertIsMoved();
  }

  private void assertListedUntilInsertIsMoved() {
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      peer.restart();
      assertThat(peer.renderTree()).endsWith("Q(b'b ') n'new ')");
      assertThat(peer.describeConflicts()).contains("changed_order:n");
    }

    inserter.moveNode("n", "R", 1);
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      assertThat(peer.renderTree()).endsWith("Q(b'b '))");
      assertThat(peer.document.getChildren(peer.getId("R")).get(1)).isEqualTo(peer.getId("n"));
      assertThat(peer.describeConflicts()).noneMatch(name -> name.startsWith("changed_order"));
    }
  }
}
