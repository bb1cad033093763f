package keel.storage.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keel.core.ArchiveUnavailableException;
import keel.core.InvalidOperationException;
import keel.core.MalformedDataException;
import keel.storage.file.Failures;
import keel.storage.task.JobQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs that fork the document one at a time, and between them the steps of a checkpoint,
 * which no fork may span. Used on the owner thread.
 */
final class ForkQueue {
  private final JobQueue jobs = new JobQueue();
  private long failedMergeCount;

  /** The steps that have not started. Each also has a job in the queue. */
  private final List<Runnable> waitingSteps = new ArrayList<>();

  private boolean isYielding;

  /** As {@link JobQueue#enqueue}, but a refusal by the document keeps its type. */
  <T> CompletableFuture<T> enqueue(Supplier<CompletableFuture<T>> job) {
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ =
        jobs.enqueue(job)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(
                        isRefusal(failure.getCause()) ? failure.getCause() : failure);
                  }
                });
    return result;
  }

  /** As {@link #enqueue}. If it fails, so do the merges that wait, since they may depend on it. */
  CompletableFuture<Void> enqueueMerge(Supplier<CompletableFuture<Void>> merge) {
    long expectedCount = failedMergeCount;
    return enqueue(
        () -> {
          if (failedMergeCount != expectedCount) {
            throw new ArchiveUnavailableException("an earlier merge has failed; retry after it");
          }
          return CompletableFuture.completedFuture(merge)
              .thenCompose(Supplier::get)
              .whenComplete((_, failure) -> failedMergeCount += failure == null ? 0 : 1);
        });
  }

  /** Calls {@code step} once no fork is open. The next job does not wait for its result. */
  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  <T> CompletableFuture<T> startBetweenForks(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<CompletableFuture<T>> started = new CompletableFuture<>();
    Runnable starter =
        () -> {
          try {
            started.complete(step.get());
          } catch (RuntimeException e) {
            started.completeExceptionally(Failures.translate(e));
          }
        };
    if (isYielding) {
      starter.run();
    } else {
      waitingSteps.add(starter);
      jobs.enqueue(
          () -> {
            if (waitingSteps.remove(starter)) {
              starter.run();
            }
            return CompletableFuture.completedFuture(null);
          });
    }
    return started.thenCompose(result -> result);
  }

  /**
   * Lets the steps pass the queued jobs until {@code task} has ended. The running job calls it
   * before it opens its fork, and waits for the result.
   */
  CompletableFuture<Void> yieldToSteps(Supplier<CompletableFuture<Void>> task) {
    isYielding = true;
    while (!waitingSteps.isEmpty()) {
      waitingSteps.removeFirst().run();
    }
    return task.get().whenComplete((_, _) -> isYielding = false);
  }

  private static boolean isRefusal(@Nullable Throwable cause) {
    return cause instanceof MalformedDataException
        || cause instanceof ArchiveUnavailableException
        || cause instanceof InvalidOperationException;
  }
}
