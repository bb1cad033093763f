package keel.storage.task;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keel.storage.file.Failures;

/** Runs asynchronous jobs one at a time, in order. Used on the owner thread. */
public final class JobQueue {
  private final ArrayDeque<Runnable> waitingJobs = new ArrayDeque<>();
  private boolean isJobRunning;
  private boolean isDraining;

  public boolean isIdle() {
    return !isJobRunning && waitingJobs.isEmpty();
  }

  /** Starts {@code job} once all earlier jobs have ended; a failure is a StorageException. */
  public <T> CompletableFuture<T> enqueue(Supplier<CompletableFuture<T>> job) {
    CompletableFuture<T> result = new CompletableFuture<>();
    waitingJobs.add(() -> startJob(job, result));
    drainJobs();
    return result;
  }

  private <T> void startJob(Supplier<CompletableFuture<T>> job, CompletableFuture<T> result) {
    CompletableFuture<T> running;
    try {
      running = job.get();
    } catch (RuntimeException e) {
      running = CompletableFuture.failedFuture(e);
    }
    var _ =
        running.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(Failures.translate(failure));
              }
              isJobRunning = false;
              drainJobs();
            });
  }

  private void drainJobs() {
    if (isDraining) {
      return;
    }
    isDraining = true;
    while (!isJobRunning && !waitingJobs.isEmpty()) {
      isJobRunning = true;
      waitingJobs.remove().run();
    }
    isDraining = false;
  }
}
