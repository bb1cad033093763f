package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a split within a mark, each half ends where its paragraph does. */
class SplitMarkTest {
  private final List<Peer> peers = Scenario.createPeers("R(p'At 1045 Pa')", 2);
  private final Peer first = peers.getFirst();
  private final Peer second = peers.getLast();
  private Id split;

  @BeforeEach
  void splitMarkedText() {
    first.addMark("p", "45", "sup");
    split = first.splitText("p", "5 Pa", "q");
    Peer.synchronize(peers);
  }

  private void assertOnlyOldTextIsMarked() {
    Peer.synchronize(peers);
    assertThat(second.describeState()).isEqualTo(first.describeState());
    assertThat(first.describeMarks("p")).containsExactly("sup:4");
    assertThat(first.describeMarks("q")).containsExactly("sup:5");
    assertThat(first.describeConflicts()).isEmpty();
  }

  @Test
  void textAtTheEndOfTheFirstPartIsNotMarked() {
    first.spliceText("p", 6, 0, " or 20");
    assertOnlyOldTextIsMarked();
  }

  @Test
  void concurrentTextsOnBothSidesOfTheBreakAreNotMarked() {
    first.spliceText("p", 6, 0, " or 20");
    second.spliceText("q", 0, 0, "Then 10");
    assertOnlyOldTextIsMarked();
  }

  @Test
  void concurrentRemovalOfTheMarkStillApplies() {
    first.spliceText("p", 6, 0, " or 20");
    second.removeMark("q", "5", "sup");
    Peer.synchronize(peers);
    assertThat(first.describeMarks("p")).containsExactly("sup:4");
    assertThat(first.describeMarks("q")).isEmpty();
  }

  @Test
  void undosRestoreTheWholeMark() {
    Id insertion = first.spliceText("q", 0, 0, "Then 10");
    assertOnlyOldTextIsMarked();
    first.undoEdit(insertion);
    first.undoEdit(split);
    assertThat(first.describeMarks("p")).containsExactly("sup:45");
  }
}
