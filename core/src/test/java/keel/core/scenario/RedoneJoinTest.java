package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A paragraph is deleted while a colleague undoes and redoes the join of its second half. */
class RedoneJoinTest {
  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "true, 3", "true, 4", "false, 1", "false, 2", "false, 4"})
  void outcomeIsListed(boolean isSplitFirst, int undoCount) {
    List<Peer> peers =
        Scenario.createPeers(isSplitFirst ? "R(a'Stop. Vent.' z)" : "R(a'Stop. ' b'Vent.' z)", 3);
    Peer joiner = peers.getFirst();
    if (isSplitFirst) {
      peers.getLast().splitText("a", "Vent.", "b");
      Peer.synchronize(peers);
    }
    Id edit = joiner.joinText("b", "a");
    Peer.synchronize(peers);
    peers.get(1).deleteNode("a");
    for (int count = 0; count < undoCount; count++) {
      edit = joiner.undoEdit(edit);
    }
    Peer.synchronize(peers);

    if (isSplitFirst || undoCount % 2 == 1) {
      assertThat(joiner.renderTree()).isEqualTo("R(b'Vent.' z)");
    }
    assertThat(joiner.describeConflicts()).isNotEmpty();
  }
}
