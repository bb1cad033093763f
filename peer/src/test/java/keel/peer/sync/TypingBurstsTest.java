package keel.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.replication.ReplicationListener;
import keel.replication.Scheduler;
import org.junit.jupiter.api.Test;

/** How long bursts delay edits, in simulated time. */
class TypingBurstsTest {
  private static final int SEED_COUNT = 200;
  private static final long MAX_DELAY_MILLIS = 10_000;

  @Test
  void editsMoveAfterTheLastInputWhateverTheDelaysOfRequests() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      for (int index = 0; index < 4; index++) {
        simulation.scheduleUnreliableBurst("burst" + index);
      }

      simulation.runWithRemoteEdits();

      assertThat(simulation.maxIdleDelayMillis).as("seed %d", seed).isBetween(0L, MAX_DELAY_MILLIS);
    }
  }

  @Test
  void editsMoveWhileTwoTabsTypeWithoutAPause() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      for (int index = 0; index < 2; index++) {
        simulation.startTab("tab" + index, simulation.drawNode());
      }

      simulation.runWithRemoteEdits();

      assertThat(simulation.maxDelayMillis).as("seed %d", seed).isBetween(1L, MAX_DELAY_MILLIS);
    }
  }

  @Test
  void lateRequestsOfADeletedBurstDoNotBlockTheNext() {
    Simulation simulation = new Simulation(0);
    TypingBursts bursts = simulation.bursts;
    Set<Id> ids = simulation.drawNode();
    bursts.endBurst("first");

    bursts.requestNodes("first", ids, -1);
    bursts.requestNodes("first", ids, 0);
    bursts.beginEdit("first", ids, true);

    assertThat(bursts.requestNodes("second", ids, -1).isGranted()).isTrue();
  }

  private record Task(long millis, int sequence, Runnable action) {}

  private static final class Simulation implements Scheduler {
    private static final long TYPING_MILLIS = 40_000;

    private final SplittableRandom random;
    private final Document document;
    private final List<Id> nodes = new ArrayList<>();
    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong(Task::millis).thenComparingInt(Task::sequence));
    private final Map<Id, Long> arrivalMillisByEdit = new HashMap<>();
    private final List<Edit> withheldEdits = new ArrayList<>();
    private final DeferredEdits deferredEdits = new DeferredEdits(this::recordDelays, this);
    final TypingBursts bursts =
        new TypingBursts(
            withheldEdits::add,
            () -> {
              recordDelays(withheldEdits);
              withheldEdits.clear();
            },
            deferredEdits,
            this,
            new ReplicationListener() {});
    private long nowMillis;
    private int taskCount;

    /** When the latest start or edit of a burst arrived. */
    private long inputMillis;

    long maxDelayMillis = -1;

    /** As {@link #maxDelayMillis}, but only the time after {@link #inputMillis}. */
    long maxIdleDelayMillis = -1;

    Simulation(int seed) {
      random = new SplittableRandom(seed);
      document = Document.open(EmptyNodeStore.INSTANCE, 1, random.split());
      for (int index = 0; index < 2; index++) {
        Id parent = nodes.isEmpty() ? null : nodes.getFirst();
        Operation insert =
            new Operation.Insert(parent, Position.LAST, NodeContent.of("para", "", ""));
        nodes.add(Document.listCreatedNodes(applyEdit(List.of(insert))).getFirst());
      }
    }

    Set<Id> drawNode() {
      return Set.of(nodes.get(random.nextInt(nodes.size())));
    }

    /** Each request of this burst can be late, and its deletion can be lost. */
    void scheduleUnreliableBurst(String id) {
      Set<Id> ids = drawNode();
      long startMillis = random.nextLong(10_000);
      long keyMillis = startMillis + random.nextLong(3000);
      schedule(
          () -> {
            inputMillis = nowMillis;
            bursts.requestNodes(id, ids, -1);
          },
          startMillis + drawDelayMillis());
      schedule(
          () -> {
            typeKey(id, ids, random.nextBoolean());
            scheduleRenewal(id, ids, keyMillis);
          },
          keyMillis + drawDelayMillis());
      if (random.nextBoolean()) {
        schedule(() -> bursts.endBurst(id), keyMillis + 5500 + drawDelayMillis());
      }
    }

    private void scheduleRenewal(String id, Set<Id> ids, long keyMillis) {
      long idleMillis = nowMillis - keyMillis;
      if (idleMillis < 15_000) {
        schedule(
            () -> {
              bursts.requestNodes(id, ids, idleMillis);
              schedule(() -> scheduleRenewal(id, ids, keyMillis), 250);
            },
            drawDelayMillis());
      }
    }

    private long drawDelayMillis() {
      return (long) (Math.pow(random.nextDouble(), 6) * 12_000);
    }

    /** Follows the editor's protocol, and types words of 5 to 8 keys once {@code id} is granted. */
    void startTab(String id, Set<Id> ids) {
      if (bursts.requestNodes(id, ids, -1).isGranted()) {
        typeWord(id, ids, random.nextInt(5, 9));
      } else {
        schedule(() -> startTab(id, ids), 80);
      }
    }

    private void typeWord(String id, Set<Id> ids, int keyCount) {
      if (keyCount > 0) {
        typeKey(id, ids, keyCount > 1);
        schedule(() -> typeWord(id, ids, keyCount - 1), random.nextInt(50, 150));
        return;
      }
      TypingBursts.Status status = bursts.requestNodes(id, ids, 0);
      if (status.isContended() || status.waitingMillis() >= 6500) {
        bursts.endBurst(id);
        startTab(id + "+", ids);
      } else if (nowMillis < TYPING_MILLIS) {
        typeWord(id, ids, random.nextInt(5, 9));
      } else {
        schedule(() -> bursts.endBurst(id), 1000);
      }
    }

    private void typeKey(String id, Set<Id> ids, boolean isWordUnfinished) {
      inputMillis = nowMillis;
      bursts.beginEdit(id, ids, isWordUnfinished);
      bursts.publishLocalEdit(createTimedEdit(ids));
      bursts.finishEdit(id, Set.of(), isWordUnfinished);
    }

    void runWithRemoteEdits() {
      for (int index = 0; index < 20; index++) {
        Set<Id> ids = random.nextBoolean() ? drawNode() : Set.copyOf(nodes);
        schedule(
            () -> deferredEdits.addEdits(List.of(createTimedEdit(ids))),
            random.nextLong(TYPING_MILLIS));
      }
      while (!tasks.isEmpty() && nowMillis < 3 * TYPING_MILLIS) {
        Task task = tasks.remove();
        nowMillis = task.millis;
        task.action.run();
      }
      assertThat(arrivalMillisByEdit.values())
          .allMatch(millis -> nowMillis - millis < MAX_DELAY_MILLIS);
    }

    private Edit createTimedEdit(Set<Id> ids) {
      Edit edit =
          applyEdit(
              ids.stream()
                  .sorted()
                  .<Operation>map(node -> new Operation.Splice(node, 0, 0, "x", null))
                  .toList());
      arrivalMillisByEdit.put(edit.getId(), nowMillis);
      return edit;
    }

    private Edit applyEdit(List<Operation> operations) {
      PendingEdit pending = document.prepareEdit("", operations, nowMillis);
      pending.commit();
      return pending.getEdit();
    }

    private void recordDelays(List<Edit> edits) {
      for (Edit edit : edits) {
        long arrivalMillis = arrivalMillisByEdit.remove(edit.getId());
        maxDelayMillis = Math.max(maxDelayMillis, nowMillis - arrivalMillis);
        maxIdleDelayMillis =
            Math.max(maxIdleDelayMillis, nowMillis - Math.max(arrivalMillis, inputMillis));
      }
    }

    @Override
    public long getNanoTime() {
      return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallClockMillis() {
      return nowMillis;
    }

    @Override
    public void schedule(Runnable task, long delayMillis) {
      tasks.add(new Task(nowMillis + delayMillis, taskCount++, task));
    }

    @Override
    public void execute(Runnable task) {
      schedule(task, 0);
    }
  }
}
