package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delayed insert finds the sibling that its author saw, however many have left since. */
class DelayedInsertTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 15, 16, 20, 100})
  void warningBeforeAStepThatHasLeftIsListed(int laterMoveCount) {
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
}
