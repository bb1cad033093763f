package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Change;
import keel.core.Edit;
import org.junit.jupiter.api.Test;

/** The difference that the Edits panel shows for an edit in a sentence with a conflict. */
class EditDifferenceTest {
  private final List<Peer> peers = Scenario.createPeers("P(p'Torque to 50 Nm. Then wait.')", 2);
  private final Peer ann = peers.getFirst();
  private final Peer ben = peers.getLast();

  @Test
  void differenceOmitsAConcurrentReplacement() {
    assertDifferenceIsOwnReplacement("M8");
  }

  @Test
  void differenceOfAHiddenSideIsListed() {
    assertDifferenceIsOwnReplacement("Tighten");
  }

  @Test
  void differenceOmitsAConcurrentReplacementAfterAConcurrentSplit() {
    ann.splitText("p", "Then", "q");
    assertDifferenceIsOwnReplacement("M8");
  }

  @Test
  void differenceOfAHiddenSideIsListedAfterAConcurrentSplit() {
    ann.splitText("p", "Then", "q");
    assertDifferenceIsOwnReplacement("Tighten");
  }

  @Test
  void differenceOmitsEditsThatNameAnUnseenPart() {
    ann.splitText("p", "Then", "q");
    ann.splitText("q", "wait", "r");
    ann.deleteNode("q");
    assertDifferenceIsOwnReplacement("M8");
  }

  private void assertDifferenceIsOwnReplacement(String replacement) {
    ann.replaceText("p", "50", "55");
    ben.clockMillis = ann.clockMillis + 1000;
    ben.replaceText("p", "Torque", replacement);
    Edit edit = ben.log.getLast();
    Peer.synchronize(peers);

    List<Change> changes =
        ben.document
            .createSnapshot()
            .readChangeHistory(
                List.of(ben.getId("p")), (_, consumer) -> ben.log.forEach(consumer), false)
            .listChanges(ben.getId("p"), edit, edit);

    assertThat(changes).hasSize(1);
    assertThat(changes.getFirst().after()).startsWith(replacement + " to 50 Nm.");
    assertThat(changes.getFirst().before()).startsWith("Torque to 50 Nm.");
  }
}
