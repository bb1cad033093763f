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
  /** It does not depend on the machine, so that a simulation has one schedule for each seed. */
  private static final int MAX_THREAD_COUNT = 8;

  private final List<Runnable> tasks;
  private final Executor workers;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final Semaphore endedTasks = new Semaphore(0);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  private ParallelTasks(List<Runnable> tasks, Executor workers) {
    this.tasks = tasks;
    this.workers = workers;
  }

  /** Returns once no task runs. Throws the first failure, after which no task is started. */
  public static void runAll(List<Runnable> tasks, Executor workers) {
    ParallelTasks run = new ParallelTasks(tasks, workers);
    for (int count = 1; count < Math.min(tasks.size(), MAX_THREAD_COUNT); count++) {
      workers.execute(run::runOnWorker);
    }
    while (run.runNextTask()) {}
    run.endedTasks.acquireUninterruptibly(tasks.size());
    switch (run.failure.get()) {
      case null -> {}
      case RuntimeException exception -> throw exception;
      case Throwable error -> throw new IllegalStateException(error);
    }
  }

  /** Queues again after each task, so that other work waits for one task at most. */
  private void runOnWorker() {
    if (runNextTask()) {
      workers.execute(this::runOnWorker);
    }
  }

  /** Returns false if every task has been taken. */
  private boolean runNextTask() {
    int index = nextIndex.getAndIncrement();
    if (index >= tasks.size()) {
      return false;
    }
    try {
      if (failure.get() == null) {
        tasks.get(index).run();
      }
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    } finally {
      endedTasks.release();
    }
    return true;
  }
}
