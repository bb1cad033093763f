package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.util.Base64;
import java.util.Map;
import keel.core.Edit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the edits that testkit/fixtures/WriteDismissedEdits.java wrote. */
class EarlierDismissalTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void conflictsThatAnEarlierReleaseDismissedStayClosed(String release) {
    Peer peer = new Peer(Map.of(), 1);
    peer.receiveEdits(
        linesOf(EarlierDismissalTest.class.getResource("/dismissed-" + release + ".txt")).stream()
            .map(line -> Edit.parse(Base64.getDecoder().decode(line)))
            .toList());

    assertThat(peer.document.getNodeCount()).isPositive();
    assertThat(peer.document.listConflicts()).isEmpty();
  }
}
