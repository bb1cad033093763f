package keel.storage.task;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on the calling worker and on idle ones. The caller waits only for tasks that have
 * started, so a busy or single-threaded executor cannot block it.
 */
public final class ParallelTasks {
  private final List<Runnable> tasks;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final Semaphore endedTasks = new Semaphore(0);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  private ParallelTasks(List<Runnable> tasks) {
    this.tasks = tasks;
  }

  /** Returns once no task runs. Throws the first failure, after which no task is started. */
  public static void runAll(List<Runnable> tasks, Executor workers) {
    ParallelTasks run = new ParallelTasks(tasks);
    int threadCount = Math.min(tasks.size(), Runtime.getRuntime().availableProcessors());
    for (int count = 1; count < threadCount; count++) {
      workers.execute(run::runRemainingTasks);
    }
    run.runRemainingTasks();
    run.endedTasks.acquireUninterruptibly(tasks.size());
    switch (run.failure.get()) {
      case null -> {}
      case RuntimeException exception -> throw exception;
      case Throwable error -> throw new IllegalStateException(error);
    }
  }

  private void runRemainingTasks() {
    for (int index = nextIndex.getAndIncrement();
        index < tasks.size();
        index = nextIndex.getAndIncrement()) {
      try {
        if (failure.get() == null) {
          tasks.get(index).run();
        }
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      } finally {
        endedTasks.release();
      }
    }
  }
}
