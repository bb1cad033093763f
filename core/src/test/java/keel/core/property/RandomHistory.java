package keel.core.property;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import keel.core.Hashes;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.state.SiteTable;

/** Replicas that edit and exchange edits at random, from one seed. */
final class RandomHistory {
  /** Called around each local edit, which has one operation. */
  interface EditCheck {
    void check(
        List<NodeView> before, Operation operation, Replica replica, Replica.Message message);
  }

  final SiteTable sites = new SiteTable();
  final Random random;
  final RandomOperations operations;
  final List<Replica> replicas = new ArrayList<>();
  EditCheck editCheck = (_, _, _, _) -> {};
  Consumer<Replica> stateCheck = _ -> {};

  /** Null if the history draws from {@link #operations}. */
  private final ParagraphOperations paragraphs;

  RandomHistory(long seed, boolean editsParagraphs) {
    random = new Random(Hashes.mix(seed));
    operations = new RandomOperations(random);
    paragraphs = editsParagraphs ? new ParagraphOperations(operations) : null;
    for (int count = 3 + random.nextInt(3); count > 0; count--) {
      replicas.add(new Replica(sites, random));
    }
    NodeContent manual = editsParagraphs ? paragraphs.createManual() : operations.createContent(3);
    replicas.getFirst().commitEdit(List.of(new Operation.Insert(null, Position.LAST, manual)), 1);
    synchronizeAll();
  }

  /**
   * Runs {@code test} on each seed, and on a third as many histories of {@link
   * ParagraphOperations}. The property {@code keel.seedFactor} multiplies their number.
   */
  static void forEachSeed(int seedCount, Consumer<RandomHistory> test) {
    runSeeds(seedCount, false, test);
    forEachParagraphSeed(seedCount / 3, test);
  }

  static void forEachParagraphSeed(int seedCount, Consumer<RandomHistory> test) {
    runSeeds(seedCount, true, test);
  }

  private static void runSeeds(
      int seedCount, boolean editsParagraphs, Consumer<RandomHistory> test) {
    for (long seed = 0;
        seed < (long) seedCount * Integer.getInteger("keel.seedFactor", 1);
        seed++) {
      try {
        test.accept(new RandomHistory(seed, editsParagraphs));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            (editsParagraphs ? "paragraph seed " : "seed ") + seed + ": " + e.getMessage(), e);
      }
    }
  }

  void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      Replica replica = pickReplica();
      int choice = random.nextInt(20);
      if (choice < 5) {
        List<Replica.Message> missing = replica.listMissing(pickReplica());
        replica.receiveMessages(
            random.nextBoolean()
                ? missing
                : missing.subList(0, random.nextInt(missing.size() + 1)));
      } else if (choice < 7) {
        replica.advanceCheckpoint();
      } else {
        editRandomly(replica);
      }
      stateCheck.accept(replica);
    }
  }

  Replica.Message editRandomly(Replica replica) {
    List<NodeView> before = Dumps.listAllNodes(replica.document);
    Operation operation =
        paragraphs != null
            ? paragraphs.createOperation(replica.document, replica.ownEdits)
            : operations.createOperation(replica.document, replica.ownEdits);
    Replica.Message message =
        replica.commitEdit(List.of(operation), random.nextInt(3)); // Wrong clocks, and ties.
    editCheck.check(before, operation, replica, message);
    return message;
  }

  void synchronizeAll() {
    for (Replica target : replicas) {
      List<Replica> sources = new ArrayList<>(replicas);
      Collections.shuffle(sources, random);
      for (Replica source : sources) {
        if (!target.listMissing(source).isEmpty()) {
          target.receiveMessages(target.listMissing(source));
          stateCheck.accept(target);
        }
      }
    }
  }

  private Replica pickReplica() {
    return replicas.get(random.nextInt(replicas.size()));
  }
}
