package keel.simulator;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import keel.core.Hashes;

/**
 * Consecutive seeds, which run in parallel.
 *
 * @param peerCount 0 to draw it from each seed
 */
public record SeedRange(long firstSeed, int seedCount, int peerCount) {
  private static final int DEFAULT_TIMEOUT_SECONDS = 300;

  /**
   * The outcome of all seeds. It does not depend on the number of threads.
   *
   * @param failures for each failed seed, the cause and the command that replays it
   */
  public record Summary(
      SortedMap<Long, String> failures,
      Map<Branch, Integer> seedCountsByBranch,
      int maxConvergenceMillis,
      long fingerprint) {}

  public Summary run(int threadCount) throws InterruptedException {
    return run(threadCount, DEFAULT_TIMEOUT_SECONDS);
  }

  /** A seed that runs for {@code timeoutSeconds} of real time fails as an endless loop. */
  public Summary run(int threadCount, int timeoutSeconds) throws InterruptedException {
    ExecutorService executor =
        Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
    try {
      List<Future<Simulation.Result>> futures = new ArrayList<>();
      for (int index = 0; index < seedCount; index++) {
        long seed = firstSeed + index;
        futures.add(executor.submit(() -> Simulation.runSeed(seed, peerCount, null)));
      }
      List<Simulation.Result> results = new ArrayList<>();
      for (Future<Simulation.Result> future : futures) {
        try {
          results.add(future.get(timeoutSeconds, TimeUnit.SECONDS));
        } catch (ExecutionException e) {
          results.add(new Simulation.Result(0, Set.of(), 0, e));
        } catch (TimeoutException e) {
          // Its thread may never return, so the later seeds are abandoned.
          Violation violation = new Violation("endless loop", "the later seeds are not reported");
          results.add(new Simulation.Result(0, Set.of(), 0, violation));
          break;
        }
      }
      return summarizeResults(results);
    } finally {
      executor.shutdownNow();
    }
  }

  private Summary summarizeResults(List<Simulation.Result> results) {
    SortedMap<Long, String> failures = new TreeMap<>();
    Map<Branch, Integer> seedCounts = new EnumMap<>(Branch.class);
    for (Branch branch : Branch.values()) {
      seedCounts.put(branch, 0);
    }
    int maxConvergenceMillis = 0;
    long fingerprint = 0;
    for (int index = 0; index < results.size(); index++) {
      Simulation.Result result = results.get(index);
      long seed = firstSeed + index;
      if (result.failure() != null) {
        failures.put(seed, describeFailure(seed, result.failure()));
        continue;
      }
      result.branches().forEach(branch -> seedCounts.merge(branch, 1, Integer::sum));
      maxConvergenceMillis = Math.max(maxConvergenceMillis, result.convergenceMillis());
      fingerprint = Hashes.combine(fingerprint, result.fingerprint());
    }
    return new Summary(failures, seedCounts, maxConvergenceMillis, fingerprint);
  }

  private String describeFailure(long seed, Throwable cause) {
    return "bin/keel-simulate --trace --seed %d%s  # %.300s"
        .formatted(seed, peerCount == 0 ? "" : " --peers " + peerCount, cause)
        .replace(Violation.class.getName() + ": ", "");
  }
}
