package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Conflict;
import keel.core.Id;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Undoes numbers that several authors typed at one point. In a history, {@code A+1} is A typing
 * "t1" there, {@code A-1} its undo, {@code A.} an edit elsewhere, and {@code A<B} a delivery to A.
 */
class SideUndoTest {
  @ParameterizedTest
  @ValueSource(strings = {"B+1 C+2 C<B C+3 A<B A+4 A<C A-4", "B+1 A+2 A<B A+3 B+4 B<A B-4"})
  void undoOfAShownSideKeepsTheWordThatAMergeHidInTheOther(String history) {
    assertKeepsIntent(history);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "B+1 D<B A+2 A+3 B<A D+4 A<D B-1 A-2 D. A<B A<D",
        "B+1 C<B C+2 D+3 D+4 A+5 C-2 B<D D<C B. D-3"
      })
  void undoInAHiddenSideKeepsItsOtherWords(String history) {
    assertKeepsIntent(history);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A+1 C+2 B<A A<C C-2 C<B C+3 A-1",
        "C+1 A<C B+2 C<B B-2 A<B C-1 A.",
        "C+1 A+2 C<A A<C A-2 C-1 C<A A+3 C."
      })
  void withdrawnSideDoesNotReturnWithAConcurrentVersion(String history) {
    assertKeepsIntent(history);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D+1 C+2 A<D A+3 C. D<C A<C D-1 A-3 C<D C<A C-2"})
  void undoShowsNoSideWithAWithdrawnWord(String history) {
    assertKeepsIntent(history);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D+1 A+2 C<D D<A A-2 D. D<A C+3 D<C D-1"})
  void undoOfAWordThatIsBothShownAndHiddenClosesNoConflict(String history) {
    assertKeepsIntent(history);
  }

  @ParameterizedTest
  @ValueSource(strings = {"B+1 A+2 C<B B-1 C+3 A<C B<A A-2 B."})
  void withdrawalKeepsAnotherAuthorsUndoInTheSameSide(String history) {
    assertKeepsIntent(history);
  }

  @Test
  void wordStaysUndoneWhenTwoOtherAuthorsUndoTheirSides() {
    assertKeepsIntent("B+1 A+2 A<B C+3 B-1 B<A B. C<A C-3 B<C B. A-2");
  }

  /** An undone word is shown only in a conflict or after a skipped undo, and no other is lost. */
  private static void assertKeepsIntent(String history) {
    List<Peer> peers = Scenario.createPeers("P(p'Close the valve.')", 4);
    Map<String, Id> editsByWord = new HashMap<>();
    Set<String> undoneWords = new HashSet<>();
    long clockMillis = 2000;
    for (String step : history.split(" ", -1)) {
      Peer peer = peers.get(step.charAt(0) - 'A');
      peer.clockMillis = clockMillis += 10;
      String word = "t" + step.substring(2);
      switch (step.charAt(1)) {
        case '+' -> editsByWord.put(word, peer.spliceText("p", 0, 0, word + " "));
        case '.' -> peer.spliceText("p", peer.getText("p").indexOf("valve"), 0, "red ");
        case '<' -> peer.receiveEdits(peers.get(step.charAt(2) - 'A').log);
        default -> {
          if (peer.document.listSkippedNodes(peer.undoEdit(editsByWord.remove(word))).isEmpty()) {
            undoneWords.add(word);
          }
        }
      }
    }
    Peer.synchronize(peers);
    String shown = peers.getFirst().getText("p");
    String sides =
        peers.getFirst().document.listConflicts().stream()
            .flatMap(conflict -> conflict.sides().stream())
            .map(Conflict.Side::value)
            .toList()
            .toString();

    assertThat(editsByWord.keySet()).as(shown + sides).allMatch((shown + sides)::contains);
    assertThat(undoneWords)
        .as(shown + sides)
        .noneMatch(word -> shown.contains(word) && !sides.contains(word));
  }
}
