package keel.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import keel.testkit.checker.history.FaultSchedule;
import keel.testkit.checker.history.History;
import keel.testkit.checker.local.LocalRun;
import keel.testkit.checker.record.Recorder;
import keel.testkit.checker.rules.HistoryChecker;
import keel.testkit.checker.rules.Verdict;
import keel.testkit.network.SiteTopology;
import keel.testkit.process.Directories;
import keel.testkit.process.Launcher;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/keel-check}. Exits with 0 on a pass, 1 on a violation, else 2. */
@Command(
    name = "keel-check",
    description = "Record what clients see while peers fail, and check it against the promises.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class CheckerMain {
  private static final int MAX_DEFAULT_OBSERVER_COUNT = 24;
  private static final int PEAK_RATE_FACTOR = 3;

  @Option(
      names = "--heal-limit-seconds",
      scope = ScopeType.INHERIT,
      description = "The time from a heal to identical exports.")
  long healLimitSeconds = 10;

  /** The options of both commands that record. */
  static final class LoadOptions {
    @Option(names = "--rate", description = "Edits a second, over all peers.")
    double editsPerSecond = 1000;

    @Option(
        names = "--peak-rate",
        description =
            "Edits a second during faults. Default: --rate, or three times that with --network.")
    @Nullable Double peakEditsPerSecond;

    @Option(
        names = "--export-count",
        description =
            "Downloads at most this many exports after a heal; the other peers hash their own.")
    int exportCount = 150;

    @Option(names = "--seed", description = "Fixes the manual, the faults and the load's choices.")
    long seed = 1;

    @Option(
        names = "--observers",
        description = "The peers whose events are recorded. Default: three in four, at most 24.")
    @Nullable Integer observerCount;

    Recorder.Settings createSettings(int peerCount, long healLimitSeconds, boolean hasSites)
        throws IOException {
      double peakRate =
          Objects.requireNonNullElse(
              peakEditsPerSecond, editsPerSecond * (hasSites ? PEAK_RATE_FACTOR : 1));
      if (editsPerSecond <= 0 || peakRate <= 0 || exportCount <= 0) {
        throw new IOException("--rate, --peak-rate and --export-count must be positive");
      }
      int count =
          observerCount != null
              ? observerCount
              : Math.min(MAX_DEFAULT_OBSERVER_COUNT, peerCount - peerCount / 4);
      return new Recorder.Settings(
          editsPerSecond, peakRate, exportCount, count, healLimitSeconds * 1000, seed);
    }
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckerMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (exception, command, _) -> {
                  if (exception instanceof IOException) {
                    command.getErr().println("keel-check: " + exception);
                  } else {
                    exception.printStackTrace(command.getErr());
                  }
                  return 2;
                })
            .execute(arguments));
  }

  @Command(name = "run", description = "Start peers on this machine and inject seeded faults.")
  int runLocally(
      @Mixin LoadOptions load,
      @Option(names = "--peers", defaultValue = "8", paramLabel = "N", description = "At least 2.")
          int peerCount,
      @Option(
              names = "--nodes",
              defaultValue = "40000",
              paramLabel = "N",
              description = "The manual's size.")
          int nodeCount,
      @Option(
              names = "--rounds",
              defaultValue = "14",
              paramLabel = "N",
              description = "Seven rounds cover every kind of fault.")
          int roundCount,
      @Option(
              names = "--fault-seconds",
              defaultValue = "4",
              paramLabel = "S",
              description = "The mean duration of a round's faults.")
          double faultSeconds,
      @Option(
              names = "--network",
              paramLabel = "SITES",
              description = "Divides the peers into sites: ${COMPLETION-CANDIDATES}.")
          @Nullable SiteTopology topology,
      @Option(
              names = "--upgrade-from",
              paramLabel = "LAUNCHER",
              description =
                  "Start with the bin/keel of an earlier release, and upgrade peer by peer first.")
          @Nullable Path releasedScript)
      throws IOException, InterruptedException {
    if (peerCount < 2) {
      throw new IOException("--peers is " + peerCount + ", expected at least 2");
    }
    boolean isInNamespace = Boolean.getBoolean("keel.check.namespace");
    if (topology != null && !isInNamespace) {
      throw new IOException("--network requires a network namespace and nft");
    }
    if (topology != null && peerCount <= topology.getSiteCount()) {
      throw new IOException(
          "--peers is %d, expected more than the %d sites"
              .formatted(peerCount, topology.getSiteCount()));
    }
    Recorder.Settings settings = load.createSettings(peerCount, healLimitSeconds, topology != null);
    Path directory = Files.createTempDirectory("keel-check");
    Launcher launcher = Launcher.ofScript(Path.of(System.getProperty("keel.check.launcher")));
    History history =
        new LocalRun(
                launcher,
                releasedScript == null ? null : Launcher.ofScript(releasedScript),
                peerCount,
                nodeCount,
                roundCount,
                (long) (faultSeconds * 1000),
                isInNamespace,
                topology,
                settings)
            .recordHistory(directory);
    int exitStatus = printVerdict(history);
    if (exitStatus == 0) {
      Directories.deleteRecursively(directory);
    } else {
      history.writeFile(directory.resolve("history.json.gz"));
      System.out.println(
          "The history, data and logs of --seed " + load.seed + " are in " + directory);
    }
    return exitStatus;
  }

  @Command(
      name = "record",
      description = "Drive running peers while another tool injects faults on a schedule.")
  int recordRemotely(
      @Mixin LoadOptions load,
      @Option(
              names = "--endpoints",
              required = true,
              paramLabel = "FILE",
              description = "The HTTP HOST:PORT of one peer on each line.")
          Path endpointFile,
      @Option(
              names = "--token-file",
              required = true,
              paramLabel = "FILE",
              description = "The token of all peers.")
          Path tokenFile,
      @Option(
              names = "--faults",
              required = true,
              paramLabel = "FILE",
              description = "Lines of: START END network|pause|crash|replace PEERS")
          Path faultFile,
      @Option(
              names = "--origin",
              required = true,
              paramLabel = "UNIX_SECONDS",
              description = "The time that START and END count from.")
          double originSeconds,
      @Option(
              names = "--history",
              required = true,
              paramLabel = "FILE",
              description = "Where to write the history.")
          Path historyFile)
      throws IOException, InterruptedException {
    List<String> addresses =
        Files.readAllLines(endpointFile).stream()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
    FaultSchedule faults =
        FaultSchedule.readFile(faultFile, Math.round(originSeconds * 1000), addresses);
    List<Long> healTimes = faults.listHealTimes(healLimitSeconds * 1000);
    String token = Files.readString(tokenFile).strip();
    History history;
    try (Recorder recorder =
        new Recorder(
            addresses,
            token,
            faults,
            load.createSettings(addresses.size(), healLimitSeconds, false))) {
      if (healTimes.isEmpty() || healTimes.getFirst() < System.currentTimeMillis()) {
        throw new IOException(
            faultFile + " has no fault, or its first heal was before the load could start");
      }
      recorder.startLoad();
      recorder.startPublishingLoad();
      System.err.printf(
          "the load starts at second %.1f%n", System.currentTimeMillis() / 1000.0 - originSeconds);
      for (long healMillis : healTimes) {
        recorder.recordHeal(healMillis, healMillis < healTimes.getLast());
      }
      history = recorder.finishHistory();
    }
    history.writeFile(historyFile);
    return printVerdict(history);
  }

  @Command(name = "check", description = "Check a stored history again.")
  int checkFile(
      @Parameters(paramLabel = "HISTORY") Path historyFile,
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description = "Replaces the recorded faults, if the real times differed.")
          @Nullable Path faultFile,
      @Option(
              names = "--origin",
              defaultValue = "0",
              paramLabel = "UNIX_SECONDS",
              description = "As for record.")
          double originSeconds)
      throws IOException {
    History history = History.readFile(historyFile);
    if (faultFile != null) {
      history.faults().clear();
      history
          .faults()
          .addAll(
              FaultSchedule.readFile(
                      faultFile, Math.round(originSeconds * 1000), history.addresses())
                  .listFaults());
    }
    return printVerdict(history);
  }

  private int printVerdict(History history) {
    Verdict verdict = HistoryChecker.checkHistory(history, healLimitSeconds * 1000);
    System.out.println(verdict.formatReport());
    return verdict.hasPassed() ? 0 : 1;
  }
}
