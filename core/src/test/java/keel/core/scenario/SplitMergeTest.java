package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row has two {@link Script scripts}, the merged tree, and its one conflict if it has any. */
class SplitMergeTest {
  private static final String SECTIONS = "P(C(a b c d) D)";
  private static final String STEPS = "P(p'A B C D ' s'E ' t'F ' D)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          split C b N; undo / insert C 3 warning / P(C(a b c warning d) D) /
          split C b N; undo / insert C 3 warning; split C warning M / P(C(a b c) M(warning d) D) /
          split C b N; undo / delete c / P(C(a b d) D) /
          split C b N; undo / move c D 0 / P(C(a b d) D(c)) /
          split C b N; undo / delete C / P(D) /
          move b D 0; undo / delete C / P(D) /
          move b D 0; undo / delete b / P(C(a c d) D) /
          move b D 0; undo / move b d 0 / P(C(a c d(b)) D) /
          move b D 0 | move b a 0; move b c 0; undo; undo / delete D / P(C(a c d)) /
          delete b; undo / delete C / P(D) /
          delete b; undo / delete b / P(C(a c d) D) /
          delete b; undo / move b D 0 / P(C(a c d) D(b)) /
          delete b | undo / restore b; undo / P(C(a b c d) D) /
          relabel b x; undo / relabel b y / P(C(a y c d) D) /
          relabel b x; undo / delete C / P(D) /
          split C b N | undo / move N D 0; undo / P(C(a b c d) D) /
          """)
  void editAndItsUndoAreInvisible(String first, String second, String expected, String conflict) {
    assertMerge(SECTIONS, first, second, expected, conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          move b D 0 | undo / delete C / P(C*(b) D) / moved_while_deleted:b
          delete b | undo / delete C / P(C*(b) D) / moved_while_deleted:b
          """)
  void undoDoesNotReturnANodeToADeleterWhoSawItGone(
      String first, String second, String expected, String conflict) {
    assertMerge(SECTIONS, first, second, expected, conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          split C b N | undo / insert N 2 warning / P(C(a b c warning d) D) /
          split C b N | undo / split N d M / P(C(a b c) M(d) D) /
          split C b N | undo / relabel N Title / P(C(a) Title(b c d) D) /
          split C b N | undo / move N D 0 / P(C(a) D(N(b c d))) /
          split C b N | undo / move N C 0 / P(C(N(b c d) a) D) /
          split C b N | undo / delete C / P(N(b c d) D) /
          split C b N | undo / delete N / P(C(a) D) /
          split C b N | undo / insert P 1 X / P(C(a) X N(b c d) D) /
          """)
  void editThatReliesOnABoundaryKeepsIt(
      String first, String second, String expected, String conflict) {
    assertMerge(SECTIONS, first, second, expected, conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          split C b N / insert P 1 X / P(C(a) N(b c d) X D) /
          split C d K | split C b N / insert P 1 X / P(C(a) N(b c) X K(d) D) /
          split C b N; insert P 1 X / split C d M; insert P 1 Y / P(C(a) X N(b c) Y M(d) D) /
          split C d N / delete c; insert C 0 x; delete a; delete b / P(C(x) N(d) D) /
          """)
  void partsKeepTheirOrder(String first, String second, String expected, String conflict) {
    assertMerge(SECTIONS, first, second, expected, conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          split C c N; delete N / split C b M / P(C(a) M(b) D) /
          split C b N; delete N / split C d M / P(C(a) D) /
          split C d M; move C D 0 / split C b N / P(M(d) D(C(a) N(b c))) / concurrent_split:C
          """)
  void moveOrDeleteCoversWhatItsAuthorSaw(
      String first, String second, String expected, String conflict) {
    assertMerge(SECTIONS, first, second, expected, conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          enter p D z | insert P 1 X; enter p B q / enter p C r / P(p'A ' q'B ' r'C ' X z'D ' s'E ' t'F ' D) /
          enter p B q / insert P 1 X / P(p'A ' q'B C D ' X s'E ' t'F ' D) /
          enter p B q / delete p / P(s'E ' t'F ' D) / concurrent_split:p
          enter p B q / move p D 0 / P(s'E ' t'F ' D(p'A ' q'B C D ')) / concurrent_split:p
          enter p B q; undo / move p D 0 / P(s'E ' t'F ' D(p'A B C D ')) /
          enter p B q | undo / insert P 1 warning / P(p'A ' warning q'B C D ' s'E ' t'F ' D) /
          """)
  void paragraphPartsFollowTheSameRules(
      String first, String second, String expected, String conflict) {
    assertMerge(STEPS, first, second, expected, conflict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '/',
      quoteCharacter = '"',
      textBlock =
          """
          join t s / insert P 2 warning / P(p'A B C D ' s'E ' warning t'F ' D) / concurrent_join:t
          join t s; join s p / insert P 2 warning / P(p'A B C D E ' warning t'F ' D) / concurrent_join:t
          join s p; enter p B q / insert P 1 w / P(p'A ' q'B C D ' w s'E ' t'F ' D) / concurrent_join:s
          join t s / insert P 2 warning; undo / P(p'A B C D ' s'E F ' D) /
          join t s / insert s 0 warning / P(p'A B C D ' s'E '(warning) t'F ' D) / concurrent_join:t
          join t s / move D s 0 / P(p'A B C D ' s'E '(D) t'F ') / concurrent_join:t
          join t s / insert s 0 warning; undo / P(p'A B C D ' s'E F ' D) /
          join t s / move D s 0; undo / P(p'A B C D ' s'E F ' D) /
          """)
  void warningStaysBeforeItsStepDespiteAJoin(
      String first, String second, String expected, String conflict) {
    assertMerge(STEPS, first, second, expected, conflict);
  }

  @Test
  void insertThatAMoveOfBothNeighboursLeavesBehindIsAConflict() {
    new Scenario(peer -> peer.insertNode(null, 0, "P(s'E ' t'F ' D)"))
        .editOffline(SplitMergeTest::moveBothSteps)
        .editOffline(peer -> peer.insertNode("P", 1, "warning"))
        .assertConvergesTo("P(warning D(s'E ' t'F '))")
        .assertConflicts("concurrent_split:t");
  }

  @Test
  void insertThatTheMoverHasSeenIsNoConflict() {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, "P(s'E ' t'F ' D)");
              peer.insertNode("P", 1, "warning");
            })
        .editOffline(peer -> peer.relabelNode("D", "D"))
        .editOffline(SplitMergeTest::moveBothSteps)
        .assertConvergesTo("P(warning D(s'E ' t'F '))")
        .assertConflicts();
  }

  private static void moveBothSteps(Peer peer) {
    peer.apply(
        new Operation.Move(peer.getId("s"), peer.getId("D"), Position.LAST),
        new Operation.Move(peer.getId("t"), peer.getId("D"), Position.LAST));
  }

  @Test
  void equalJoinsOfAStepWithAChildStayInEffect() {
    assertThat(Script.assertMerge("P(s'E ' t'F '(c))", "join t s", "join t s", "P(s'E F '(c))"))
        .isEmpty();
  }

  @Test
  void splitsKeepTheirOrderBeforeSectionsThatBothHaveInserted() {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, "P(S(s1 s2 s3 s4 s5 s6))");
              peer.splitNode("S", "s6", "K");
            })
        .editOffline(
            peer -> {
              peer.insertNode("P", 1, "X");
              peer.splitNode("S", "s2", "N");
            })
        .editOffline(
            peer -> {
              peer.insertNode("P", 1, "Y");
              peer.splitNode("S", "s4", "M");
            })
        .assertConvergesTo(
            "P(S(s1) N(s2 s3) M(s4 s5) X Y K(s6))", "P(S(s1) N(s2 s3) M(s4 s5) Y X K(s6))")
        .assertConflicts();
  }

  /**
   * The splitter's left neighbour is not the inserter's, so the boundary can follow the warning.
   */
  @Test
  void splitBetweenAWarningAndItsStepIsAConflict() {
    assertMerge(
        SECTIONS,
        "split C d N",
        "delete c; insert C 2 warning",
        "P(C(a b warning) N(d) D)",
        "concurrent_split:C");
  }

  @Test
  void textThatIsTypedInAnEmptyParagraphOverridesItsDeletion() {
    assertMerge("P(a'A ' p'')", "relabel p | type p Drain", "delete p", "P(a'A ' p'Drain')", null);
  }

  @Test
  void splitBetweenTwoPartsKeepsTheirBoundary() {
    assertMerge("R(P(C(a b)))", "split C b N | undo", "split P N Q; delete P", "R(Q(N(b)))", null);
  }

  @Test
  void cyclesOfSplitAndUndoHaveAConstantSize() {
    Peer peer = Scenario.createPeers(SECTIONS, 1).getFirst();
    int baseCount = peer.log.size();
    for (int cycle = 0; cycle < 500; cycle++) {
      String at = String.valueOf("abcd".charAt(peer.random.nextInt(4)));
      peer.undoEdit(peer.splitNode("C", at, "N"));
    }
    assertThat(peer.renderTree()).isEqualTo(SECTIONS);
    assertThat(peer.log.subList(baseCount, peer.log.size()))
        .allSatisfy(edit -> assertThat(edit.bytes()).hasSizeLessThan(150));
  }

  private static void assertMerge(
      String tree, String first, String second, String expected, String conflict) {
    assertThat(Script.assertMerge(tree, first, second, expected))
        .isEqualTo(conflict == null ? List.of() : List.of(conflict));
  }
}
