package keel.simulator;

import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code bin/keel-simulate}. */
@Command(
    name = "keel-simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs peers under seeded faults in virtual time, and checks every promise.")
public final class SimulatorMain implements Callable<Integer> {
  private static final int MAX_PRINTED_FAILURE_COUNT = 40;

  @Option(names = "--seed", description = "The first seed.")
  long firstSeed;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  int seedCount = 1;

  @Option(names = "--peers", description = "The number of peers; 0 draws 2 to 16 from each seed.")
  int peerCount;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print the events of the first seed, and run no other.")
  boolean isTracing;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorMain()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1 || peerCount < 0) {
      System.err.println(
          "keel-simulate: --seeds and --threads must be positive, --peers at least 0");
      return CommandLine.ExitCode.USAGE;
    }
    if (isTracing) {
      Simulation.Result result = Simulation.runSeed(firstSeed, peerCount, System.out);
      System.out.println("fingerprint " + Long.toHexString(result.fingerprint()));
      Throwable failure = result.failure();
      if (failure != null) {
        failure.printStackTrace(System.out);
      }
      return failure == null ? 0 : 1;
    }
    long startNanos = System.nanoTime();
    SeedRange.Summary summary = new SeedRange(firstSeed, seedCount, peerCount).run(threadCount);
    for (Map.Entry<Branch, Integer> entry : summary.seedCountsByBranch().entrySet()) {
      System.out.printf("%9d  %s%n", entry.getValue(), entry.getKey());
    }
    summary.failures().values().stream()
        .limit(MAX_PRINTED_FAILURE_COUNT)
        .forEach(System.out::println);
    System.out.printf(
        "%d of %d seeds failed in %.1f s; slowest convergence %d ms; fingerprint %x%n",
        summary.failures().size(),
        seedCount,
        (System.nanoTime() - startNanos) / 1e9,
        summary.maxConvergenceMillis(),
        summary.fingerprint());
    return summary.failures().isEmpty() ? 0 : 1;
  }
}
