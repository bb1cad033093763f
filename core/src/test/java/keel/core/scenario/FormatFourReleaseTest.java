package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.document.DocumentSnapshot;
import org.junit.jupiter.api.Test;

/** A later merge rule does not apply to a release of format 4. The expected values are 0.4.0's. */
class FormatFourReleaseTest {
  @Test
  void redoAfterARestartOverridesAConcurrentRevertWithoutAConflict() {
    List<Peer> peers = Scenario.createPeers("R(a'Vent the line.')", 2);
    Peer author = peers.getFirst();
    Id deletion = author.replaceText("a", " the", "");
    Peer.synchronize(peers);
    peers.getLast().revertEdits(deletion);
    Id undo = author.undoEdit(deletion);
    author.restart();
    author.undoEdit(undo);
    Peer.synchronize(peers);
    DocumentSnapshot release = author.document.createSnapshot();
    release.setRules(MergeRules.FORMAT_4);

    assertThat(release.getValueConflicts(author.getId("a"))).isEmpty();
    assertThat(release.getNode(author.getId("a")).text()).isEqualTo("Vent line.");
    assertThat(author.getText("a")).isEqualTo("Vent the line.");
  }
}
