package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that leave a marked chapter. See journal/bugs/move-leaves-concurrent-hull-mark.md. */
class ConditionDepartureTest {
  private static final String TREE = "R(C(S(a'Drain. ' b'Fill. ') U(d'Test. ')) T(c'Vent. '))";
  private static final String CONFLICT = "concurrent_condition:a";
  private static final List<String> STEPS = IntStream.range(0, 40).mapToObj(i -> "p" + i).toList();

  private static final Consumer<Peer> CUT = peer -> peer.deleteNode("a");
  private static final Consumer<Peer> MOVE = peer -> peer.moveNode("a", "T", 1);
  private static final Consumer<Peer> REORDER = peer -> peer.moveNode("S", "C", 1);
  private static final Consumer<Peer> DELETE_SECTION = peer -> peer.deleteNode("S");

  private static void markChapter(Peer peer) {
    peer.setAttribute("C", "condition", "H-101");
  }

  private static List<Peer> createPeersWithSteps() {
    String steps = String.join("'Open. ' ", STEPS) + "'Open. ' ";
    return Scenario.createPeers("R(C(S(" + steps + "b'Fill. ')) T(c'Vent. '))", 2);
  }

  private static void moveSteps(Peer peer, List<String> steps, boolean isOneEdit) {
    List<Operation> moves =
        steps.stream()
            .<Operation>map(
                step ->
                    new Operation.Move(peer.getId(step), peer.getId("T"), peer.getPosition("T", 1)))
            .toList();
    if (isOneEdit) {
      peer.apply(moves.toArray(Operation[]::new));
    } else {
      moves.forEach(peer::apply);
    }
  }

  private static List<Peer> mergeWithMark(Consumer<Peer> edits) {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    peers.getFirst().spliceText("a", 0, 0, "Lock it. ");
    markChapter(peers.getFirst());
    edits.accept(peers.getLast());
    Peer.synchronize(peers);
    return peers;
  }

  private static void assertConflicts(List<Peer> peers, String... expected) {
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      assertThat(peer.describeConflicts()).as("conflicts").containsExactlyInAnyOrder(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachOfManyMovedStepsIsListedUntilItsDismissal(boolean isOneEdit) {
    List<Peer> peers = createPeersWithSteps();
    markChapter(peers.getFirst());
    Peer mover = peers.getLast();
    moveSteps(mover, STEPS, isOneEdit);
    assertConflicts(
        peers, STEPS.stream().map(step -> "concurrent_condition:" + step).toArray(String[]::new));
    int openCount = STEPS.size();
    for (Conflict conflict : mover.document.listConflicts()) {
      mover.apply(new Operation.Dismiss(conflict.id()));
      assertThat(mover.describeConflicts()).hasSize(--openCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyMovesBeforeAndAfterAMarkAreNoConflict(boolean isOneEdit) {
    for (int count : List.of(1, 16, 17, 20, 39)) {
      List<Peer> peers = createPeersWithSteps();
      moveSteps(peers.getLast(), STEPS.subList(0, count), isOneEdit);
      Peer.synchronize(peers);
      markChapter(peers.getFirst());
      assertConflicts(peers);
      moveSteps(peers.getLast(), STEPS.subList(count, STEPS.size()), isOneEdit);
      assertConflicts(peers);
    }
  }

  @Test
  void cutAndPasteIsListed() {
    assertConflicts(mergeWithMark(CUT.andThen(MOVE)), CONFLICT);
  }

  @Test
  void reorderedSectionKeepsTheConflict() {
    assertConflicts(mergeWithMark(MOVE.andThen(REORDER)), CONFLICT);
    assertConflicts(mergeWithMark(REORDER.andThen(MOVE)), CONFLICT);
    List<Peer> peers = mergeWithMark(MOVE);
    REORDER.accept(peers.getLast());
    assertConflicts(peers, CONFLICT);
  }

  @Test
  void deletedSectionLeavesAnOpenConflictUntilItsDismissal() {
    List<Peer> peers = mergeWithMark(MOVE);
    Peer peer = peers.getLast();
    DELETE_SECTION.accept(peer);
    assertConflicts(peers, CONFLICT);
    peer.apply(new Operation.Dismiss(peer.document.listConflicts().getFirst().id()));
    assertConflicts(peers);
  }

  /** A third author marks the chapter at each index of the sequence, in which two alternate. */
  @Test
  void sequentialEditsAreNoConflict() {
    for (List<Consumer<Peer>> edits :
        List.<List<Consumer<Peer>>>of(
            List.of(CUT, MOVE, REORDER),
            List.of(REORDER, MOVE, DELETE_SECTION),
            List.of(MOVE, DELETE_SECTION, REORDER),
            List.of(MOVE, DELETE_SECTION, peer -> peer.restoreNode("S")),
            List.of(peer -> peer.moveNode("S", "R", 0), MOVE, REORDER))) {
      for (int markIndex = 0; markIndex <= edits.size(); markIndex++) {
        List<Peer> peers = Scenario.createPeers(TREE, 3);
        for (int index = 0; index <= edits.size(); index++) {
          if (index == markIndex) {
            markChapter(peers.getLast());
            assertConflicts(peers);
          }
          if (index < edits.size()) {
            edits.get(index).accept(peers.get(index % 2));
            assertConflicts(peers);
          }
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a mark covers no deleted section",
      symptom = "(?s)conflicts.*condition:a")
  void moveOutOfASectionThatIsThenDeletedIsListed() {
    assertConflicts(mergeWithMark(MOVE.andThen(DELETE_SECTION)), CONFLICT);
  }

  @Test
  @ExpectedToFail(
      value = "a mark covers no deleted section",
      symptom = "(?s)conflicts.*condition:a")
  void pasteOutOfADeletedSectionIsListed() {
    assertConflicts(mergeWithMark(DELETE_SECTION.andThen(MOVE)), CONFLICT);
  }

  @Test
  @ExpectedToFail(value = "only the present parent is read", symptom = "(?s)conflicts.*condition:a")
  void moveOutOfASectionThatThenChangesItsParentIsListed() {
    assertConflicts(mergeWithMark(MOVE.andThen(peer -> peer.moveNode("S", "U", 1))), CONFLICT);
  }
}
