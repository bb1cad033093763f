package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keel.core.Mark;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** See journal/bugs/conflict-across-join-loses-mark.md. */
class MarkAgainstJoinTest {
  @Test
  @ExpectedToFail(value = "each side omits it", symptom = "marks of the text and its sides")
  void markAfterChangesOfBothJoinedTextsIsShownOrInASide() {
    List<Peer> peers = Scenario.createPeers("R(a'Set 40 bar.' b'Vent it.')", 2);
    Peer author = peers.getFirst();
    peers.getLast().joinText("b", "a");
    author.replaceText("b", "ent", "");
    author.replaceText("a", "40 ", "");
    author.addMark("b", "it", "emphasis");
    Peer.synchronize(peers);

    List<Mark> marks = new ArrayList<>(author.getNode("a").marks());
    author.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .forEach(side -> marks.addAll(side.marks()));
    assertThat(marks).as("marks of the text and its sides").isNotEmpty();
  }
}
