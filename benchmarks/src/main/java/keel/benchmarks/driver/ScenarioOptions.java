package keel.benchmarks.driver;

import java.nio.file.Path;
import keel.testkit.workload.EditGenerator.Mix;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that shape the traffic of a scenario. */
final class ScenarioOptions {
  @Option(names = "--seed", description = "Seeds the manual, the traffic and the faults.")
  long seed = 1;

  @Option(
      names = {"--heals", "--repeats"},
      description = "Heals, bursts, crashes, joins or restarts in each scenario.")
  int repeatCount = 3;

  @Option(names = "--rate", description = "Live edits a second, over all peers.")
  double liveRate = 1000;

  @Option(
      names = "--editing-peers",
      description = "Only this many peers get the live load; the others only receive it.",
      showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER)
  int editingPeerCount = Integer.MAX_VALUE;

  @Option(names = "--mix", description = "The traffic: ${COMPLETION-CANDIDATES}.")
  Mix mix = Mix.USUAL;

  @Option(names = "--seconds", description = "Duration of the scenarios usual, idle and deaths.")
  double durationSeconds = 30;

  @Option(
      names = "--edits",
      description = "Ends usual after this many edits instead; the length of long-history.")
  @Nullable Long editLimit;

  @Option(names = "--warmup-seconds", description = "Live load before the first scenario.")
  double warmupSeconds = 10;

  @Option(names = "--bulk-rate", description = "Edits a second that fill a partition's backlog.")
  double bulkRate = 4000;

  @Option(names = "--scale", description = "Multiplies the edit counts of backlogs and bursts.")
  double scale = 1;

  @Option(
      names = "--offline-peers",
      description = "Overrides the number of separated or dying peers.")
  @Nullable Integer offlinePeerCount;

  @Option(
      names = "--hold-seconds",
      description = "Live load within a partition before each heal, and after it.")
  double holdSeconds = 5;

  @Option(
      names = "--verify-each-heal",
      description = "Stops the load after each heal and checks every export.")
  boolean verifiesEachHeal;

  @Option(
      names = "--export-count",
      description =
          "Downloads at most this many exports in a check; the other peers hash their own.")
  int exportCount = 24;

  @Option(names = "--heal-limit-seconds", description = "A slower heal fails the run.")
  double healLimitSeconds = 10;

  @Option(
      names = "--trace",
      description = "A trace directory; its manual replaces the generated one.")
  @Nullable Path traceDirectory;

  @Option(names = "--plot", description = "Writes the figures of long-history to this SVG file.")
  @Nullable Path plotFile;

  @Option(
      names = "--picture-megabytes",
      description =
          "New pictures in each partition with a backlog, a quarter of them on the separated peers, and on the inviter before each join.")
  int pictureMegabytes;

  @Option(names = "--no-editors", description = "Opens no editor on the peers.")
  boolean omitsEditors;

  /** Returns how many of the last peers are the laptops of a shift. */
  int getLaptopCount(int peerCount) {
    return offlinePeerCount != null ? offlinePeerCount : Math.clamp(peerCount * 3L / 10, 1, 45);
  }

  long scaleCount(long editCount) {
    return Math.max(1, Math.round(editCount * scale));
  }
}
