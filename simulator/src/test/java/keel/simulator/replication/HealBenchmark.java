package keel.simulator.replication;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures a {@link ReturningShift} with the real replicator in virtual time. The arguments are the
 * peer count, the laptop count and the laptops' edit count; the others make three times as many.
 * See journal/replication-catch-up.md.
 */
final class HealBenchmark {
  private static final int SEED_COUNT = 4;

  private HealBenchmark() {}

  public static void main(String[] arguments) {
    int[] counts = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    for (boolean isCrew : List.of(false, true)) {
      IntStream.range(0, SEED_COUNT)
          .parallel()
          .mapToObj(seed -> new SimulatedCluster(seed, counts[0]))
          .map(cluster -> ReturningShift.runHeal(cluster, counts[1], counts[2], isCrew))
          .forEachOrdered(result -> System.out.println((isCrew ? "crew: " : "apart: ") + result));
    }
  }
}
