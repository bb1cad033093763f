package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/intention-runs-tree.md. */
class InheritedTargetOrderTest {
  /** Q inherits the target of the restore of P, whose author has seen neither Q nor n. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void partThatPassesAnInsertThroughAnInheritedTargetIsListed(
      boolean hasUndoneRestore, boolean hasSecondRestore) {
    List<Peer> peers = Scenario.createPeers("R(S(a'a ' b'b '))", 3);
    Peer restorer = peers.get(0);
    Peer deleter = peers.get(1);
    Peer inserter = peers.get(2);
    deleter.splitNode("S", "b", "P");
    deleter.deleteNode("P");
    inserter.splitNode("S", "b", "Q");
    inserter.insertNode("R", 1, "n'new '");
    restorer.receiveEdits(deleter.log);
    restorer.restoreNode("P");
    deleter.receiveEdits(inserter.log);
    if (hasUndoneRestore) {
      deleter.undoEdit(deleter.restoreNode("Q"));
    }
    if (hasSecondRestore) {
      deleter.clockMillis += 1000; // This target takes effect for P, but does not extend to Q.
      deleter.restoreNode("P");
    }

    Peer.synchronize(peers);
    for (Peer peer : peers) {
      peer.restart();
      assertThat(peer.renderTree()).isEqualTo("R(S(a'a ') P Q(b'b ') n'new ')");
      assertThat(peer.describeConflicts()).contains("changed_order:n");
    }

    inserter.moveNode("n", "R", 1);
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      assertThat(peer.renderTree()).isEqualTo("R(S(a'a ') n'new ' P Q(b'b '))");
      assertThat(peer.describeConflicts()).noneMatch(name -> name.startsWith("changed_order"));
    }
  }
}
