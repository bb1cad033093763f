package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/bugs/open-tree-faults.md. */
class KnownOrderLimitsTest {
  @Test
  void delayedWarningBeforeAStepThatLeftRecentlyIsListed() {
    assertDelayedWarningIsListed(10);
  }

  @Test
  @ExpectedToFail(
      value = "a parent keeps only its latest departures",
      withExceptions = AssertionError.class)
  void delayedWarningBeforeAStepThatLeftLongAgoIsListed() {
    assertDelayedWarningIsListed(20);
  }

  private static void assertDelayedWarningIsListed(int laterMoveCount) {
    Peer peer = Scenario.createPeers("R(S(a'Stop.' b'Drain.' c'Vent.') T(d'Fill.'))", 1).getFirst();
    for (int index = 0; index < laterMoveCount; index++) {
      peer.insertNode("S", 3, "n" + index + "'Step.'");
    }
    List<Id> version = new ArrayList<>();
    peer.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    peer.moveNode("b", "T", 1);
    for (int index = 0; index < laterMoveCount; index++) {
      peer.moveNode("n" + index, "T", 1);
    }
    peer.apply(
        new Operation.Insert(
            peer.getId("S"),
            new Position.After(peer.getId("a")),
            NodeContent.of("warning", "", "Hot.")),
        new Operation.Base(version, Map.of()));
    assertThat(peer.describeConflicts()).containsExactly("concurrent_split:b");
  }

  @Test
  @ExpectedToFail(
      value = "the delete marker names only the present descendants",
      withExceptions = AssertionError.class)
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
