package keel.storage.task;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.storage.StorageEnvironment;
import keel.storage.file.Failures;

/** Moves work off the owner thread, and its result back. */
public final class Tasks {
  private Tasks() {}

  /** Runs {@code task} on a worker; the future completes on the owner thread. */
  public static <T> CompletableFuture<T> callOnWorker(
      StorageEnvironment environment, Failures.IoSupplier<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Executor owner = environment.owner();
    environment
        .worker()
        .execute(
            () -> {
              try {
                T result = task.get();
                owner.execute(() -> future.complete(result));
              } catch (IOException | RuntimeException | Error e) {
                owner.execute(() -> future.completeExceptionally(Failures.translate(e)));
              }
            });
    return future;
  }

  public static CompletableFuture<Void> runOnWorker(
      StorageEnvironment environment, Failures.IoAction task) {
    return callOnWorker(
            environment,
            () -> {
              task.run();
              return true;
            })
        .thenAccept(_ -> {});
  }
}
