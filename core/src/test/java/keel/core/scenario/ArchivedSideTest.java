package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.core.history.SideHistory;
import org.junit.jupiter.api.Test;

/** The old sides of a contended range stay listed, and their text is read from the history. */
class ArchivedSideTest {
  private final List<Peer> peers = Scenario.createPeers("R(t'Set 1000 Nm')", 3);
  private final Peer first = peers.getFirst();

  /** The texts that authors wrote, except those that were overwritten while they were shown. */
  private final List<String> writtenTexts = new ArrayList<>();

  private int lastValue = 1000;

  @Test
  void everyWrittenValueIsASideWithItsMarks() {
    first.addMark("t", "Nm", "unit");
    Peer.synchronize(peers);
    writeConcurrently(peers, 100);
    first.restart();

    assertThat(getConflict(first)).isEqualTo(getConflict(peers.getLast()));
    assertThat(getConflict(first).sides())
        .filteredOn(side -> !SideHistory.mayBeIncomplete(side))
        .hasSizeLessThan(110);
    List<Conflict.Side> sides = first.readSides(getConflict(first));
    assertThat(sides).map(Conflict.Side::value).containsExactlyInAnyOrderElementsOf(writtenTexts);
    assertThat(sides).map(Conflict.Side::marks).containsOnly(first.getNode("t").marks());
  }

  @Test
  void archivedSideIsUnknownWithoutHistory() {
    writeConcurrently(peers, 60);
    Conflict conflict = getConflict(first);
    List<Conflict.Side> sides =
        first.document.createSnapshot().readSides(conflict, (_, _) -> {}).listCompleteSides();

    assertThat(sides).containsNull();
    assertThat(sides)
        .isEqualTo(
            conflict.sides().stream()
                .map(side -> SideHistory.mayBeIncomplete(side) ? null : side)
                .toList());
  }

  @Test
  void undoOfADismissalReopensArchivedSides() {
    writeConcurrently(peers, 60);
    Id dismissal = first.apply(new Operation.Dismiss(getConflict(first).id()));
    assertThat(first.describeConflicts()).isEmpty();

    first.undoEdit(dismissal);
    assertThat(readValues()).containsExactlyInAnyOrderElementsOf(writtenTexts);
  }

  @Test
  void dismissalClosesOnlyItsSidesAmongThoseArchivedConcurrently() {
    writeConcurrently(peers, 40);
    List<String> dismissed = new ArrayList<>(writtenTexts);
    dismissed.remove(first.getText("t"));
    first.apply(new Operation.Dismiss(getConflict(first).id()));
    writeConcurrently(peers.subList(1, 3), 70);
    Peer.synchronize(peers);

    assertThat(readValues())
        .containsAll(writtenTexts.subList(dismissed.size(), writtenTexts.size()))
        .doesNotContainAnyElementsOf(dismissed);
  }

  private void writeConcurrently(List<Peer> authors, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      writtenTexts.remove(authors.getFirst().getText("t"));
      for (Peer peer : authors) {
        peer.spliceText("t", 4, 4, Integer.toString(++lastValue));
        writtenTexts.add(peer.getText("t"));
      }
      Peer.synchronize(authors);
    }
  }

  private List<String> readValues() {
    return first.readSides(getConflict(first)).stream().map(Conflict.Side::value).toList();
  }

  private static Conflict getConflict(Peer peer) {
    assertThat(peer.document.listConflicts()).hasSize(1);
    return peer.document.listConflicts().getFirst();
  }
}
