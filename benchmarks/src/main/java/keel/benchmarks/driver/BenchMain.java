package keel.benchmarks.driver;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import keel.testkit.network.ScheduledNetwork;
import keel.testkit.network.TrafficMeter;
import keel.testkit.workload.ManualGenerator;
import keel.testkit.workload.ManualGenerator.Shape;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/keel-bench}. The exit status is 0 only if every check passed. */
@Command(
    name = "keel-bench",
    subcommands = {RunCommand.class, AgingCommand.class, JoinersCommand.class})
public final class BenchMain {
  static final String SCHEDULE_DESCRIPTION =
      "START,DURATION,PERIOD,COUNT in seconds: partition i of COUNT begins at Unix time"
          + " START + i * PERIOD.";

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Prints this help.")
  boolean printsHelp;

  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BenchMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Scenario.class, Scenario::parseName)
        .registerConverter(ScheduledNetwork.class, BenchMain::parseSchedule)
        .registerConverter(Inet4Address.class, host -> (Inet4Address) InetAddress.getByName(host))
        .setExecutionExceptionHandler(
            (exception, commandLine, parseResult) -> {
              commandLine.getErr().println("keel-bench: " + describeFailure(exception));
              return 1;
            });
  }

  @Command(name = "generate", description = "Writes a seeded manual as JSON Lines.")
  void generateManual(
      @Parameters(paramLabel = "FILE", description = "A file that does not exist.") Path file,
      @Option(names = "--nodes", defaultValue = "400000") int nodeCount,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(
              names = "--shape",
              defaultValue = "ORDINARY",
              description = "${COMPLETION-CANDIDATES}")
          Shape shape)
      throws IOException {
    if (nodeCount < 1) {
      throw new IllegalArgumentException("--nodes=" + nodeCount + " is not positive");
    }
    ManualGenerator.writeManual(
        seed, nodeCount, shape, Files.newOutputStream(file, StandardOpenOption.CREATE_NEW));
  }

  @Command(
      name = "firewall",
      description = "Partitions this machine from other hosts on a schedule, with nftables.")
  void runFirewall(
      @Option(
              names = "--block",
              required = true,
              split = ",",
              description = "The hosts of the other sides.")
          List<Inet4Address> hosts,
      @Option(names = "--schedule", required = true, description = SCHEDULE_DESCRIPTION)
          ScheduledNetwork schedule)
      throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(BenchMain::removeFirewall));
    System.out.println("maximumHealDelayMs " + schedule.runFirewall(hosts).toMillis());
  }

  @Command(
      name = "meter",
      description = "Serves the count of the bytes that this machine receives from peers.")
  void runMeter(
      @Option(names = "--port", required = true, description = "The HTTP port, on all interfaces.")
          int port,
      @Option(
              names = "--own-site",
              required = true,
              split = ",",
              description = "The hosts of this site, this one included.")
          List<Inet4Address> ownSiteHosts,
      @Option(
              names = "--other-sites",
              required = true,
              split = ",",
              description = "The hosts of the other sites.")
          List<Inet4Address> otherSiteHosts)
      throws IOException, InterruptedException {
    TrafficMeter.startServer(port, ownSiteHosts, otherSiteHosts);
    Thread.sleep(Long.MAX_VALUE);
  }

  private static void removeFirewall() {
    try {
      ScheduledNetwork.removeFirewall();
    } catch (IOException | InterruptedException e) {
      System.err.println("keel-bench: cannot remove table ip keel_schedule: " + e.getMessage());
    }
  }

  private static ScheduledNetwork parseSchedule(String text) {
    String[] fields = text.split(",", -1);
    if (fields.length != 4) {
      throw new IllegalArgumentException("expected START,DURATION,PERIOD,COUNT");
    }
    return new ScheduledNetwork(
        Instant.ofEpochSecond(Long.parseLong(fields[0])),
        Duration.ofSeconds(Long.parseLong(fields[1])),
        Duration.ofSeconds(Long.parseLong(fields[2])),
        Integer.parseInt(fields[3]));
  }

  static String describeFailure(Throwable failure) {
    if ((failure instanceof ExecutionException || failure instanceof CompletionException)
        && failure.getCause() != null) {
      return describeFailure(failure.getCause());
    }
    boolean isSelfExplanatory =
        List.of(IOException.class, IllegalStateException.class, IllegalArgumentException.class)
            .contains(failure.getClass());
    return isSelfExplanatory ? String.valueOf(failure.getMessage()) : failure.toString();
  }
}
