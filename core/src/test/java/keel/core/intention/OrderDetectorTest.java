package keel.core.intention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import keel.core.Conflict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/order-detector.md. */
class OrderDetectorTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 500);
  private static final int STEP_COUNT = 30;

  @ParameterizedTest
  @ValueSource(
      longs = {
        8366128, 8441949, 8516264, 10000973, 11125502, 11149627, 21076808, 21079760, 60021831,
        70019864, 10049051, 11074358, 41001639, 200027282, 200031265, 200031545, 200038666
      })
  void changedOrderWithoutACrossingIsListed(long seed) {
    assertThat(
            IntentionChecker.checkHistories(IntentionChecker.WorkloadType.NESTING, seed, 1)
                .failures())
        .isEmpty();
  }

  @Test
  void sequentialEditsReverseNoSeenOrder() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      checkHistory(seed);
    }
  }

  private static void checkHistory(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Workload workload = new NestingWorkload();
    History history = new History(workload.createManual(random), ClockMode.OFFLINE);
    workload.history = history;
    List<Author> authors = List.of(history.addAuthor("A", random), history.addAuthor("B", random));
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = random.nextInt(2);
      Author author = authors.get(index);
      history.deliverActions(authors.get(1 - index), author, Integer.MAX_VALUE);
      author.undoStack.clear();
      workload.editRandomly(author, random);
      if (author.undoStack.stream().anyMatch(action -> action.kind() == Action.Kind.RESTORE)) {
        return; // The edits since the deletion have not seen the restored content.
      }
      while (!author.undoStack.isEmpty() && random.nextInt(4) == 0) {
        history.undoAction(author, author.undoStack.getLast());
      }
      assertThat(author.view.conflicts)
          .as(() -> "seed " + seed + "\n" + history.renderTrace())
          .noneMatch(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_JOIN)
          .flatMap(Conflict::sides)
          .noneMatch(side -> side.action() == Conflict.Action.ORDER);
    }
  }
}
