package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Three task queues and a manual clock, run by the test's thread in a seeded order. */
public final class TestRuntime {
  public final ArrayDeque<Runnable> ownerTasks = new ArrayDeque<>();
  final ArrayDeque<Runnable> syncTasks = new ArrayDeque<>();
  public final List<Runnable> workerTasks = new ArrayList<>();
  public final SplittableRandom random;

  /** Has no {@code minJoinHistoryBytes}, so that a few edits give a joiner a history gap. */
  public CompositionPolicy compositionPolicy =
      new CompositionPolicy(
          CompositionPolicy.DEFAULT.minEditCount(),
          CompositionPolicy.DEFAULT.minBacklogMillis(),
          CompositionPolicy.DEFAULT.maxEditBytes(),
          CompositionPolicy.DEFAULT.minWorkerNodeCount());

  public long nowMillis = 1_800_000_000_000L;

  public TestRuntime(long seed) {
    random = new SplittableRandom(seed);
  }

  public StorageEnvironment createEnvironment() {
    return createEnvironment(CheckpointPolicy.DEFAULT);
  }

  StorageEnvironment createEnvironment(CheckpointPolicy policy) {
    return new StorageEnvironment(
        ownerTasks::add,
        syncTasks::add,
        workerTasks::add,
        () -> Instant.ofEpochMilli(nowMillis),
        random.split(),
        policy,
        compositionPolicy);
  }

  /** Runs one task; returns false if there is none. */
  boolean runTask() {
    int taskCount = ownerTasks.size() + syncTasks.size() + workerTasks.size();
    if (taskCount == 0) {
      return false;
    }
    int index = random.nextInt(taskCount);
    if (index < workerTasks.size()) {
      workerTasks.remove(index).run();
    } else if (index < workerTasks.size() + syncTasks.size()) {
      syncTasks.remove().run();
    } else {
      ownerTasks.remove().run();
    }
    return true;
  }

  public void runAllTasks() {
    for (boolean hasRun = true; hasRun; ) {
      hasRun = runTask();
    }
  }

  /** Runs tasks until {@code future} completes; returns its value or throws its cause. */
  public <T> T await(CompletableFuture<T> future) {
    while (!future.isDone()) {
      assertThat(runTask()).as("a task exists that can complete the future").isTrue();
    }
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
