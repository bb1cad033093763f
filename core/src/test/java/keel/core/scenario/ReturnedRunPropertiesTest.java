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
import org.junit.jupiter.api.Test;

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

  /** Restores the location that {@code step} had after the first {@code editCount} edits. */
  private static void moveBack(Peer peer, Id step, int editCount) {
    NodeHistory history = peer.document.createSnapshot().startHistory(step);
    List<NodeVersion> versions = new ArrayList<>();
    peer.log.forEach(edit -> versions.add(history.applyEdit(edit)));
    NodeVersion version =
        versions.subList(0, editCount).stream().filter(Objects::nonNull).toList().getLast();
    peer.commitEdit(
        history
            .createReversion(version)
            .planOperations(EnumSet.of(Reversion.Field.LOCATION), null));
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
