package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.Reversion;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that return to earlier positions one by one, in any order, have their earlier order. */
class ReturnedRunPropertiesTest {
  private static final String TREE = "M(P(a'1' b'2' c'3' d'4' e'5' f'6' g'7') Q(x'8' y'9'))";
  private static final int SEED_COUNT = 300;

  @Test
  void choiceOfOneAuthorsMovesGivesThatAuthorsOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      List<Id> run = pickRun(peers.getFirst(), random);
      peers.forEach(peer -> moveRun(peer, run, random.nextBoolean() ? "P" : "Q", random));
      Peer author = peers.get(random.nextInt(2));
      String expected = author.renderTree();
      long authorSite = author.log.getLast().site();
      Peer.synchronize(peers);
      Peer reviewer = peers.get(random.nextInt(2));
      List<Conflict> conflicts = new ArrayList<>(reviewer.document.listConflicts());
      conflicts.removeIf(conflict -> conflict.kind() != Conflict.Kind.CONCURRENT_MOVE);
      assertThat(conflicts).as("seed %d", seed).hasSameSizeAs(run);
      Collections.shuffle(conflicts, random);
      String merged = reviewer.renderTree();
      List<Id> edits = new ArrayList<>();
      for (Conflict conflict : conflicts) {
        int sideIndex = conflict.sides().getFirst().entry().site() == authorSite ? 0 : 1;
        edits.add(reviewer.apply(new Operation.Resolve(conflict.id(), sideIndex)));
      }
      assertThat(reviewer.renderTree()).as("seed %d", seed).isEqualTo(expected);
      assertThat(reviewer.describeConflicts()).as("seed %d", seed).isEmpty();
      edits.reversed().forEach(reviewer::undoEdit);
      assertThat(reviewer.renderTree()).as("seed %d", seed).isEqualTo(merged);
      assertThat(reviewer.document.listConflicts()).as("seed %d", seed).containsAll(conflicts);
    }
  }

  @Test
  void stepsMovedBackFromTheHistoryHaveTheirEarlierOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer peer = peers.getFirst();
      for (int count = random.nextInt(3); count > 0; count--) {
        moveRun(peer, pickRun(peer, random), "P", random);
      }
      String expected = peer.renderTree();
      int editCount = peer.log.size();
      List<Id> run = new ArrayList<>(pickRun(peer, random));
      // After several moves, only the history has the earlier placement.
      for (int count = random.nextInt(6); count > 0; count--) {
        moveRun(peer, run, random.nextBoolean() ? "P" : "Q", random);
      }
      moveRun(peer, run, "Q", random);
      Peer.synchronize(peers);
      Collections.shuffle(run, random);
      for (Id step : run) {
        moveBack(peers.get(random.nextInt(2)), step, editCount);
        if (random.nextBoolean()) {
          Peer.synchronize(peers);
        }
      }
      Peer.synchronize(peers);
      assertThat(peer.renderTree()).as("seed %d", seed).isEqualTo(expected);
      assertThat(peer.describeConflicts()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void stepsMovedWithinOneListReturnInAnyOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      Peer peer = Scenario.createPeers(TREE, 1).getFirst();
      String expected = peer.renderTree();
      int editCount = peer.log.size();
      List<Id> steps = new ArrayList<>(peer.document.getChildren(peer.getId("P")));
      for (int count = 0; count < 4; count++) {
        moveRun(peer, List.of(steps.get(random.nextInt(steps.size()))), "P", random);
      }
      Collections.shuffle(steps, random);
      for (Id step : steps) {
        if (!planReturn(peer, step, editCount).isEmpty()) {
          moveBack(peer, step, editCount);
        }
        assertThat(planReturn(peer, step, editCount)).as("seed %d", seed).isEmpty();
      }
      assertThat(peer.renderTree()).as("seed %d", seed).isEqualTo(expected);
      assertThat(peer.describeConflicts()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void choiceOfAnIndentCanBeUndone() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getFirst();
    long site = moveAfter(peer, "x", "P", "g").site();
    peers.getLast().relabelNode("M", "Manual");
    moveAfter(peers.getLast(), "x", "P", "a");
    Peer.synchronize(peers);
    String merged = peer.renderTree();
    Conflict conflict = peer.document.listConflicts().getFirst();
    int sideIndex = conflict.sides().getFirst().entry().site() == site ? 0 : 1;
    Id choice = peer.apply(new Operation.Resolve(conflict.id(), sideIndex));
    assertThat(peer.renderTree()).isNotEqualTo(merged);
    peer.undoEdit(choice);
    assertThat(peer.renderTree()).isEqualTo(merged);
    assertThat(peer.document.listConflicts()).containsExactly(conflict);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnToAnIndentCanBeUndoneAndRedone(boolean isIndentedAgain) {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    peer.apply(new Operation.Move(peer.getId("b"), peer.getId("a"), Position.FIRST));
    String indented = peer.renderTree();
    int editCount = peer.log.size();
    moveAfter(peer, "b", "P", "d");
    if (isIndentedAgain) {
      peer.apply(new Operation.Move(peer.getId("b"), peer.getId("d"), Position.FIRST));
    }
    String moved = peer.renderTree();
    Id edit = moveBack(peer, peer.getId("b"), editCount);
    for (String expected : List.of(moved, indented, moved, indented)) {
      edit = peer.undoEdit(edit);
      assertThat(peer.renderTree()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void undoIsSkippedAfterAColleaguesReturnButNotAfterTheirUndo(int moveCount) {
    for (boolean isUndone : List.of(false, true)) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer author = peers.getFirst();
      Peer colleague = peers.getLast();
      String original = author.renderTree();
      Id edit = moveAfter(author, "b", "P", "c");
      String moved = author.renderTree();
      Peer.synchronize(peers);
      int editCount = colleague.log.size();
      List<Id> moves = new ArrayList<>();
      for (int index = 0; index < moveCount; index++) {
        moves.add(moveAfter(colleague, "b", "P", index % 2 == 0 ? "e" : "f"));
      }
      if (isUndone) {
        moves.reversed().forEach(colleague::undoEdit);
      } else {
        moveBack(colleague, colleague.getId("b"), editCount);
      }
      Peer.synchronize(peers);
      author.undoEdit(edit);
      assertThat(author.renderTree()).isEqualTo(isUndone ? original : moved);
    }
  }

  @Test
  void returnThatOutdentedAStepCanBeUndone() {
    assertUndoOfOutdentingReturnKeepsOrder(false);
  }

  @Test
  @ExpectedToFail(
      value = "the return does not count as an outdent",
      symptom = "the tree after the undo")
  void undoOfAReturnThatOutdentedAStepPassesNoOtherStep() {
    assertUndoOfOutdentingReturnKeepsOrder(true);
  }

  private static void assertUndoOfOutdentingReturnKeepsOrder(boolean hasStepBetween) {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer author = peers.getFirst();
    int editCount = author.log.size();
    author.apply(new Operation.Move(author.getId("b"), author.getId("a"), Position.FIRST));
    String indented = author.renderTree();
    Id edit = moveBack(author, author.getId("b"), editCount);
    Peer.synchronize(peers);
    if (hasStepBetween) {
      moveAfter(peers.getLast(), "d", "P", "a");
      Peer.synchronize(peers);
    }
    String expected = hasStepBetween ? author.renderTree() : indented;

    author.undoEdit(edit);

    assertThat(author.renderTree()).as("the tree after the undo").isEqualTo(expected);
  }

  private static Id moveAfter(Peer peer, String step, String parent, String sibling) {
    Position position = new Position.After(peer.getId(sibling));
    return peer.apply(new Operation.Move(peer.getId(step), peer.getId(parent), position));
  }

  /** Restores the location that {@code step} had after the first {@code editCount} edits. */
  private static Id moveBack(Peer peer, Id step, int editCount) {
    return peer.commitEdit(planReturn(peer, step, editCount)).getEdit().getId();
  }

  private static List<Operation> planReturn(Peer peer, Id step, int editCount) {
    NodeHistory history = peer.document.createSnapshot().startHistory(step);
    List<NodeVersion> versions = new ArrayList<>();
    peer.log.forEach(edit -> versions.add(history.applyEdit(edit)));
    NodeVersion version =
        versions.subList(0, editCount).stream().filter(Objects::nonNull).toList().getLast();
    return history
        .createReversion(version)
        .planOperations(EnumSet.of(Reversion.Field.LOCATION), null);
  }

  private static List<Id> pickRun(Peer peer, Random random) {
    List<Id> steps = peer.document.getChildren(peer.getId("P"));
    int length = random.nextInt(2, 5);
    int start = random.nextInt(steps.size() - length + 1);
    return IntStream.range(start, start + length).mapToObj(steps::get).toList();
  }

  private static void moveRun(Peer peer, List<Id> run, String parent, Random random) {
    List<Id> others = new ArrayList<>(peer.document.getChildren(peer.getId(parent)));
    others.removeAll(run);
    int index = random.nextInt(-1, others.size());
    Position position = index < 0 ? Position.FIRST : new Position.After(others.get(index));
    List<Operation> moves = new ArrayList<>();
    for (Id step : run) {
      moves.add(new Operation.Move(step, peer.getId(parent), position));
      position = new Position.After(step);
    }
    peer.commitEdit(moves);
  }
}
