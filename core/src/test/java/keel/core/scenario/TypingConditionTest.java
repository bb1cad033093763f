package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.conflict.ConditionRecord;
import org.junit.jupiter.api.Test;

/**
 * Words keep the hulls for which they were typed, unless someone saw them or a conflict says so.
 */
class TypingConditionTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 500);
  private static final String TREE = "R(S(a'Drain. Flush. ' b'Fill. Close. ') T(c'Vent. '))";
  private static final Consumer<Peer> TYPE_WORDS = peer -> peer.spliceText("a", 0, 0, "Lock it. ");

  private static Consumer<Peer> setCondition(String node, String value) {
    return peer -> peer.setAttribute(node, "condition", value);
  }

  private static Scenario createScenario(Consumer<Peer> preparation) {
    Consumer<Peer> insertTree = peer -> peer.insertNode(null, 0, TREE);
    return new Scenario(insertTree.andThen(preparation));
  }

  @Test
  void wordsUnderAConcurrentMarkAreListed() {
    for (String node : List.of("a", "S")) {
      Scenario.parseTree(TREE)
          .editOffline(setCondition(node, "H-101"))
          .editOffline(TYPE_WORDS)
          .assertConflicts("concurrent_condition:a");
    }
  }

  @Test
  void wordsWhoseMarkIsChangedRemovedOrLeftAreListed() {
    for (Consumer<Peer> change : List.of(setCondition("S", "H-102"), setCondition("S", null))) {
      createScenario(setCondition("S", "H-101"))
          .editOffline(change)
          .editOffline(TYPE_WORDS)
          .assertConflicts("concurrent_condition:a");
    }
    createScenario(setCondition("S", "H-101"))
        .editOffline(peer -> peer.moveNode("a", "T", 0))
        .editOffline(TYPE_WORDS)
        .assertConflicts("concurrent_condition:a");
  }

  @Test
  void undoneMarkErasureOrOtherParagraphIsNoConflict() {
    createScenario(setCondition("S", "H-101"))
        .editOffline(
            peer -> {
              peer.undoEdit(peer.setAttribute("S", "condition", "H-102"));
              peer.setAttribute("b", "condition", "H-101");
              peer.setAttribute("c", "condition", "H-102");
            })
        .editOffline(TYPE_WORDS.andThen(peer -> peer.replaceText("c", "Vent. ", " ")))
        .assertConflicts();
  }

  @Test
  void laterTypingLeavesTheConflictOpenAndAMarkClosesIt() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("a", "H-101"))
        .editOffline(TYPE_WORDS)
        .forEachOutcome(
            peers -> {
              Peer typist = peers.getLast();
              List<Conflict> conflicts = typist.document.listConflicts();
              typist.replaceText("a", "Flush", "Rinse");
              assertThat(typist.document.listConflicts()).isEqualTo(conflicts).hasSize(1);
              typist.setAttribute("a", "condition", "H-102");
              assertThat(typist.describeConflicts()).isEmpty();
            });
  }

  @Test
  void wordsInAConcurrentlyMarkedLongSectionAreListed() {
    String steps =
        IntStream.range(0, 40).mapToObj(index -> " s" + index).collect(Collectors.joining());
    Scenario.parseTree("R(S(a'Drain. '" + steps + "))")
        .editOffline(setCondition("S", "H-101"))
        .editOffline(TYPE_WORDS)
        .assertConflicts("concurrent_condition:a");
  }

  @Test
  void wordsJoinedToAMarkedParagraphAreListed() {
    createScenario(setCondition("a", "H-101"))
        .editOffline(peer -> peer.joinText("b", "a"))
        .editOffline(peer -> peer.spliceText("b", 6, 0, "Lock it. "))
        .forEachOutcome(TypingConditionTest::assertConditionIsListed);
  }

  @Test
  void wordsUnderARepeatedMarkAreListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer typist = peers.getLast();
    setCondition("a", "H-101").accept(typist);
    typist.spliceText("a", 7, 0, "Wait. ");
    setCondition("a", null).accept(typist);
    Peer.synchronize(peers);
    setCondition("a", "H-101").accept(peers.getFirst());
    TYPE_WORDS.accept(typist);
    assertConditionIsListed(peers);
  }

  @Test
  void wordsRestoredUnderAConcurrentMarkAreListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer typist = peers.getLast();
    TYPE_WORDS.accept(typist);
    Id deletion = typist.replaceText("a", "Lock it. ", "");
    Peer.synchronize(peers);
    setCondition("a", "H-101").accept(peers.getFirst());
    typist.undoEdit(deletion);
    assertConditionIsListed(peers);
  }

  @Test
  void wordsWhoseTypistMarksTheSectionAreListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("a", "H-101"))
        .editOffline(TYPE_WORDS.andThen(setCondition("S", "H-101;H-102")))
        .forEachOutcome(TypingConditionTest::assertConditionIsListed);
  }

  @Test
  void wordsMovedWithinAMarkedSectionAreListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101"))
        .editOffline(TYPE_WORDS.andThen(peer -> peer.moveNode("a", "S", 2)))
        .forEachOutcome(TypingConditionTest::assertConditionIsListed);
  }

  @Test
  void wordsWhoseParagraphLeavesTheirConcurrentMarkAreListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101").andThen(TYPE_WORDS))
        .editOffline(peer -> peer.moveNode("a", "T", 0))
        .assertConflicts("concurrent_condition:a");
  }

  @Test
  void restoredStepUnderAConcurrentMarkIsListed() {
    createScenario(peer -> peer.deleteNode("b"))
        .editOffline(setCondition("S", "H-101"))
        .editOffline(peer -> peer.restoreNode("b"))
        .assertConflicts("concurrent_condition:b");
  }

  @Test
  void insertedSubtreeIsListedOnceAndAnUndoneMoveNotAtAll() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101"))
        .editOffline(
            peer -> {
              peer.undoEdit(peer.moveNode("b", "S", 0));
              peer.insertNode("S", 0, "U(d)");
              peer.insertNode("U", 1, "e");
              peer.spliceText("d", 0, 0, "Lock it. ");
            })
        .assertConflicts("concurrent_condition:U");
  }

  @Test
  void splitKeepsTheConflictOpenOrDismissed() {
    for (boolean isDismissed : List.of(false, true)) {
      Scenario.parseTree(TREE)
          .editOffline(setCondition("a", "H-101"))
          .editOffline(peer -> peer.spliceText("a", 7, 0, "Lock it. "))
          .forEachOutcome(
              peers -> {
                Peer peer = peers.getFirst();
                List<Conflict> conflicts = peer.document.listConflicts();
                if (isDismissed) {
                  Operation dismissal = new Operation.Dismiss(conflicts.getFirst().id());
                  Id undo = peer.undoEdit(peer.apply(dismissal));
                  assertThat(peer.document.listConflicts()).isEqualTo(conflicts);
                  peer.undoEdit(undo);
                }
                peer.splitText("a", "Lock", "t");
                assertThat(peer.describeConflicts())
                    .isEqualTo(isDismissed ? List.of() : List.of("concurrent_condition:t"));
              });
    }
  }

  @Test
  void wordsThatArriveAfterADismissalAreListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer marker = peers.getFirst();
    marker.setAttribute("S", "condition", "H-101");
    peers.getLast().insertNode("S", 0, "d'Stop. '");
    marker.receiveEdits(peers.getLast().log);
    marker.apply(new Operation.Dismiss(marker.document.listConflicts().getFirst().id()));
    peers.getLast().spliceText("d", 0, 0, "Lock it. ");
    assertConditionIsListed(peers);
  }

  @Test
  void delayedWordsAreListedOnlyIfTheyMissedOtherConditions() {
    for (boolean isMark : List.of(false, true)) {
      Peer peer = Scenario.createPeers(TREE, 1).getFirst();
      peer.setAttribute("a", "condition", "H-101");
      Id seen = peer.splitText("a", "Flush", "t");
      Id _ = isMark ? peer.setAttribute("a", "condition", null) : peer.joinText("t", "a");
      peer.apply(
          new Operation.Splice(peer.getId("a"), 0, 0, "Lock it. ", null),
          new Operation.Base(List.of(seen), Map.of()));
      assertThat(peer.describeConflicts())
          .isEqualTo(isMark ? List.of("concurrent_condition:a") : List.of());
    }
  }

  @Test
  void unusedTypingRecordsAreRemoved() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    peer.setAttribute("S", "condition", "H-101");
    TYPE_WORDS.accept(peer);
    for (int count = 0; count < 60; count++) {
      peer.restart();
      peer.undoEdit(peer.spliceText("a", 0, 0, "Wait. "));
    }
    assertThat(ConditionRecord.listRecords(peer.document.lookUp(peer.getId("a"))))
        .hasSizeLessThan(20);
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void repeatedMarkClosesAllItsConflicts() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101"))
        .editOffline(TYPE_WORDS.andThen(peer -> peer.spliceText("b", 0, 0, "Wait. ")))
        .forEachOutcome(
            peers -> {
              assertThat(peers.getFirst().describeConflicts()).hasSize(2);
              peers.getFirst().setAttribute("S", "condition", "H-101");
              assertThat(peers.getFirst().describeConflicts()).isEmpty();
            });
  }

  private static void assertConditionIsListed(List<Peer> peers) {
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts())
        .anyMatch(conflict -> conflict.startsWith("concurrent_condition:"));
  }

  @Test
  void authorsWhoSeeEachEditGetNoConflictOfConditions() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed * 7919L);
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      List<Id> ids = new ArrayList<>();
      List<String> trace = new ArrayList<>();
      for (int step = 0; step < 25; step++) {
        Peer peer = peers.get(random.nextInt(2));
        peer.document.walkSubtree(peer.getId("R"), (node, _) -> ids.add(node.id()));
        Operation operation = createOperation(peer, ids, random);
        try {
          trace.add(peer.apply(operation) + " " + operation);
        } catch (InvalidOperationException refusal) {
          continue;
        }
        Peer.synchronize(peers);
        assertThat(peer.document.listConflicts())
            .as("seed %d: %s", seed, trace)
            .noneMatch(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION);
      }
    }
  }

  private static Operation createOperation(Peer peer, List<Id> ids, Random random) {
    NodeView node = peer.document.getNode(ids.get(random.nextInt(ids.size())));
    Id other = ids.get(random.nextInt(ids.size()));
    int offset = node.text().lastIndexOf(' ', random.nextInt(node.text().length() + 1)) + 1;
    return switch (random.nextInt(12)) {
      case 0, 1 ->
          new Operation.SetAttribute(
              node.id(), "condition", random.nextInt(4) == 0 ? null : "H-" + random.nextInt(3));
      case 2 -> new Operation.Move(node.id(), other, Position.LAST);
      case 3 -> new Operation.SplitText(node.id(), offset, null);
      case 4 -> new Operation.JoinText(node.id(), other);
      case 5 -> new Operation.Split(node.id(), other, null);
      case 6 ->
          node.state().isVisible()
              ? new Operation.Delete(node.id())
              : new Operation.Restore(node.id());
      case 7, 8 ->
          new Operation.Undo(
              peer.log.get(Math.max(0, peer.log.size() - 1 - random.nextInt(4))).getId());
      default -> new Operation.Splice(node.id(), offset, 0, "Word ", null);
    };
  }
}
