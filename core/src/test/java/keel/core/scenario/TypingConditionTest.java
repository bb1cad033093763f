package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
          .assertConflicts("concurrent_condition:" + node);
    }
  }

  @Test
  void wordsWhoseMarkIsChangedRemovedOrLeftAreListed() {
    for (Consumer<Peer> change : List.of(setCondition("S", "H-102"), setCondition("S", null))) {
      createScenario(setCondition("S", "H-101"))
          .editOffline(change)
          .editOffline(TYPE_WORDS)
          .assertConflicts("concurrent_condition:S");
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
  @ExpectedToFail(value = "only a small subtree is searched", withExceptions = AssertionError.class)
  void wordsInAConcurrentlyMarkedLongSectionAreListed() {
    String steps =
        IntStream.range(0, 40).mapToObj(index -> " s" + index).collect(Collectors.joining());
    Scenario.parseTree("R(S(a'Drain. '" + steps + "))")
        .editOffline(setCondition("S", "H-101"))
        .editOffline(TYPE_WORDS)
        .assertConflicts("concurrent_condition:S");
  }

  /** See journal/bugs/typed-words-miss-hull-conflict.md, also for the next four tests. */
  @Test
  @ExpectedToFail(value = "a join writes no change record", withExceptions = AssertionError.class)
  void wordsJoinedToAMarkedParagraphAreListed() {
    createScenario(setCondition("a", "H-101"))
        .editOffline(peer -> peer.joinText("b", "a"))
        .editOffline(peer -> peer.spliceText("b", 6, 0, "Lock it. "))
        .forEachOutcome(TypingConditionTest::assertConditionIsListed);
  }

  @Test
  @ExpectedToFail(
      value = "an outdated typing record has the same hash",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(value = "restored runs are not examined", withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "any change record that covers the words excuses them",
      withExceptions = AssertionError.class)
  void wordsWhoseTypistMarksTheSectionAreListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("a", "H-101"))
        .editOffline(TYPE_WORDS.andThen(setCondition("S", "H-101;H-102")))
        .forEachOutcome(TypingConditionTest::assertConditionIsListed);
  }

  @Test
  @ExpectedToFail(
      value = "a repositioned node is not searched",
      withExceptions = AssertionError.class)
  void wordsMovedWithinAMarkedSectionAreListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101"))
        .editOffline(TYPE_WORDS.andThen(peer -> peer.moveNode("a", "S", 2)))
        .forEachOutcome(TypingConditionTest::assertConditionIsListed);
  }

  private static void assertConditionIsListed(List<Peer> peers) {
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts())
        .anyMatch(conflict -> conflict.startsWith("concurrent_condition:"));
  }

  @Test
  void authorsWhoSeeEachEditGetNoConflictOfTheirWords() {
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
        for (Conflict conflict : peer.document.listConflicts()) {
          assertThat(conflict.sides())
              .as("seed %d: %s", seed, trace)
              .noneMatch(
                  side ->
                      conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION
                          && side.action() == Conflict.Action.INSERT
                          && !ids.contains(side.entry())
                          && !side.entry().equals(side.target()));
        }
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
