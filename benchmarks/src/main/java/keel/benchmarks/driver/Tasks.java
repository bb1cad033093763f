package keel.benchmarks.driver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Helpers for blocking work on many peers. */
final class Tasks {
  @FunctionalInterface
  interface Task<T, R> {
    R run(T input) throws Exception;
  }

  private Tasks() {}

  /** Runs {@code task} for each input, {@code concurrency} at a time; returns results in order. */
  static <T, R> List<R> mapConcurrently(List<T> inputs, int concurrency, Task<T, R> task)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory())) {
      try {
        List<Future<R>> futures = new ArrayList<>();
        for (T input : inputs) {
          Callable<R> call = () -> task.run(input);
          futures.add(executor.submit(call));
        }
        List<R> results = new ArrayList<>();
        for (Future<R> future : futures) {
          results.add(future.get());
        }
        return results;
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Waits for a response; the timeout catches a peer that accepts a request and never replies. */
  static <T> T awaitResult(Future<T> future)
      throws InterruptedException, ExecutionException, TimeoutException {
    return awaitResult(future, Duration.ZERO);
  }

  /** Waits for the response to a long poll that the peer may hold for {@code pollTimeout}. */
  static <T> T awaitResult(Future<T> future, Duration pollTimeout)
      throws InterruptedException, ExecutionException, TimeoutException {
    return future.get(pollTimeout.plusMinutes(3).toMillis(), TimeUnit.MILLISECONDS);
  }

  static double measureMillisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
