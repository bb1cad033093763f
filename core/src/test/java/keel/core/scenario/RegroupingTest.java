package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Indents, outdents, headings and paragraph splits against concurrent inserts; see {@link Script}.
 */
class RegroupingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          P(s'A' t'B') / move t s 0 / insert s 0 w / P(s'A'(w t'B'))
          P(s'A'(a'B') t'C') / move t s 1 / insert s 1 w / P(s'A'(a'B' w t'C'))
          P(s'A'(a'B') t'C') / move a P 1 / insert P 1 w / P(s'A' a'B' w t'C')
          P(s'A' t'B') / move t s 0; undo / insert P 1 w / P(s'A' w t'B')
          P(s'A' t'B') / move t s 0 | / insert P 1 w / P(s'A'(t'B') w)
          P(s'A B') / enter s B q; undo / insert s 0 w / P(s'A B'(w))
          P(s'A B') / enter s B q | / insert s 0 w / P(s'A '(w) q'B')
          P(s'A B') / enter s B q | undo / insert s 0 w / P(s'A '(w) q'B')
          P(s'A B') / enter s B q | undo / insert q 0 w; undo / P(s'A B')
          P(s'A B'(w)) / enter s B q / relabel w w / P(s'A '(w) q'B')
          """)
  void orderIsKeptWithoutAConflict(String tree, String first, String second, String expected) {
    assertThat(Script.assertMerge(tree, first, second, expected)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          P(s'A' t'B') / move t s 0 / insert P 1 w / P(s'A'(t'B') w) / P(s'A'(w t'B'))
          P(s'A' t'B') / move t s 0 / insert P 1 w; insert P 2 y / P(s'A'(t'B') w y) / P(s'A'(w y t'B'))
          P(s'A' t'B' w) / move t s 0 / move w P 1 / P(s'A'(t'B') w) / P(s'A'(w t'B'))
          P(s'A' t'B' u'C') / delete t; move u s 0 / insert P 1 w / P(s'A'(u'C') w) / P(s'A'(w u'C'))
          P(s'A B' t'C') / move t s 0 / enter s B w / P(s'A '(t'C') w'B') / P(s'A '(w'B' t'C'))
          P(s'A' w t'B') / delete w | undo / move t s 0 / P(s'A'(t'B') w) / P(s'A'(w t'B'))
          P(s'A B') / enter s B q / insert s 0 w / P(s'A '(w) q'B') / P(s'A ' q'B'(w))
          P(s'A B C') / enter s C r / enter s B q; insert q 0 w / P(s'A ' q'B '(w) r'C') / P(s'A ' q'B ' r'C'(w))
          P(s'A ' t'B') / join t s | undo / insert s 0 w / P(s'A '(w) t'B') / P(s'A ' t'B'(w))
          P(H s(a'A') t(b'B')) / move s H 0; move t H 1 / insert P 2 w / P(H(s(a'A') t(b'B')) w) / P(H(s(a'A') w t(b'B')))
          P(s'A'(a'B' b'C')) / move b a 0; move a P 1 / insert s 2 w / P(s'A'(w) a'B'(b'C')) / P(s'A' a'B'(b'C') w)
          P(s'A'(a'B' b'C')) / move b a 0; move a P 1 / insert s 1 w / P(s'A'(w) a'B'(b'C')) / P(s'A' a'B'(w b'C'))
          """)
  void changedOrderIsListedAndCanBeRestored(
      String tree, String first, String second, String merged, String restored) {
    for (List<Peer> peers : Script.runMerges(tree, first, second)) {
      Peer peer = peers.getFirst();
      assertThat(peer.renderTree()).isEqualTo(merged);
      assertThat(peer.describeConflicts()).containsExactly("changed_order:w");
      List<Conflict> conflicts = peer.document.listConflicts();

      Id edit =
          peer.apply(
              new Operation.Resolve(
                  peer.document.getConflicts(peer.getId("w")).getFirst().id(), 1));
      assertThat(peer.renderTree()).isEqualTo(restored);
      assertThat(peer.describeConflicts()).isEmpty();

      peer.undoEdit(edit);
      assertThat(peer.renderTree()).isEqualTo(merged);
      assertThat(peer.document.listConflicts()).isEqualTo(conflicts);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          P(s'A' t'B' D) / move t s 0 / move s D 0 / P(D(s'A'(t'B'))) / changed_order:s
          P(s'A'(t'B') D) / move t P 1 / move s D 0 / P(t'B' D(s'A')) / changed_order:s
          P(C(s'A' t'B' u'C')) / move t s 0 / split C t N / P(C(s'A'(t'B')) N(u'C')) / changed_order:N
          P(s'A' t'B' D) / move t D 0 / insert P 1 w / P(s'A' w D(t'B')) / concurrent_split:t
          P(s'A' t'B') / move t P 0 / insert P 1 w / P(t'B' s'A' w) / concurrent_split:t
          P(t(a'B') D) / move t D 0 / insert P 0 w'A' / P(w'A' D(t(a'B'))) / concurrent_split:t
          """)
  void separationFromANeighbourIsListed(
      String tree, String first, String second, String expected, String conflict) {
    assertThat(Script.assertMerge(tree, first, second, expected)).containsExactly(conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      value = {"P(s'A B') / P(s'A '(w) q'B')", "P(s'A B'(k'C')) / P(s'A '(w k'C') q'B')"})
  void redoOfASplitAndOfAnInsertBetweenItsPartsOpensNoConflict(String tree, String expected) {
    Peer peer = Scenario.createPeers(tree, 1).getFirst();
    Id split = peer.splitText("s", "B", "q");
    Id insert = peer.insertNode("s", 0, "w");
    for (int redoCount = 0; redoCount < 3; redoCount++) {
      Id undoneInsert = peer.undoEdit(insert);
      split = peer.undoEdit(peer.undoEdit(split));
      insert = peer.undoEdit(undoneInsert);
      assertThat(peer.renderTree()).isEqualTo(expected);
      assertThat(peer.describeConflicts()).isEmpty();
    }
  }

  @Test
  void undoOfAnIndentDoesNotPassWhatAColleagueHasAdded() {
    List<Peer> peers = Scenario.createPeers("P(s'A' t'B')", 2);
    Peer peer = peers.getFirst();
    Id indent = peer.moveNode("t", "s", 0);
    Peer.synchronize(peers);
    peers.getLast().insertNode("s", 1, "u'C'");
    Peer.synchronize(peers);

    assertThat(peer.document.listSkippedNodes(peer.undoEdit(indent)))
        .containsExactly(peer.getId("t"));
    assertThat(peer.renderTree()).isEqualTo("P(s'A'(t'B' u'C'))");
  }

  @Test
  void nodeThatReturnsBetweenReunitedHalvesFollowsThemAndIsListed() {
    assertThat(
            Script.assertMerge(
                "P(s'A B C')",
                "enter s B q; insert P 1 w; undo; undo | restore w",
                "enter s C r",
                "P(s'A B ' r'C' w)"))
        .containsExactly("changed_order:w");
  }

  @Test
  void cyclesOfIndentAndOutdentHaveAConstantSize() {
    Peer peer = Scenario.createPeers("P(s'A' t'B' u'C')", 1).getFirst();
    for (int cycle = 0; cycle < 500; cycle++) {
      peer.moveNode("t", "s", 0);
      peer.moveNode("t", "P", 1);
    }
    assertThat(peer.describeConflicts()).isEmpty();
    assertThat(peer.log).allSatisfy(edit -> assertThat(edit.bytes()).hasSizeLessThan(200));
  }
}
