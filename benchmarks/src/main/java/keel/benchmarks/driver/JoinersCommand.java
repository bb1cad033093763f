package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import keel.testkit.network.Partition;
import keel.testkit.network.PeerAddresses;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Json;
import keel.testkit.process.Launcher;
import keel.testkit.workload.ManualGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts many empty peers at once, beside two that hold the manual. Single-threaded. */
@Command(
    name = "joiners",
    description = "Joins many peers at once with one invitation, and reports who served them.",
    showDefaultValues = true)
final class JoinersCommand implements Callable<Integer> {
  private static final int MEMBER_COUNT = 2;

  /** A peer that has sent this much has served a checkpoint, or the old edits. */
  private static final double MIN_SOURCE_MEGABYTES = 1;

  private record Joiner(Endpoint endpoint, double millis) {}

  @Option(names = "--joiners", description = "The number of empty peers.")
  int joinerCount = 30;

  @Option(names = "--nodes", description = "The size of the generated manual.")
  int nodeCount = 400_000;

  @Option(names = "--keel", description = "The bin/keel to measure; by default this checkout's.")
  Path keelScript = Path.of(System.getProperty("keel.bench.script", "bin/keel"));

  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory("keel-bench");
    PeerAddresses addresses =
        new PeerAddresses(10_000 + (int) (ProcessHandle.current().pid() % 10_000) * 2);
    try (LocalPeers peers =
        new LocalPeers(Launcher.ofScript(keelScript), "", directory, addresses, false)) {
      Path manual = directory.resolve("manual.jsonl");
      ManualGenerator.writeManual(
          1, nodeCount, ManualGenerator.Shape.ORDINARY, Files.newOutputStream(manual));
      System.out.print(Report.formatText(measureJoins(peers, manual), ""));
    } finally {
      LocalPeers.deleteRecursively(directory);
    }
    return 0;
  }

  private ObjectNode measureJoins(LocalPeers peers, Path manual) throws Exception {
    List<Endpoint> endpoints = new ArrayList<>(peers.startPeers(manual, MEMBER_COUNT));
    double initialMegabytes;
    try (Cluster members = new Cluster(endpoints)) {
      members.awaitStatus(1, "hasHistory");
      initialMegabytes = readSentMegabytes(members, 0);
    }
    String invitation = peers.createInvitation(0);
    long startNanos = System.nanoTime();
    List<Joiner> joiners =
        Tasks.mapConcurrently(
            Partition.listRange(MEMBER_COUNT, MEMBER_COUNT + joinerCount),
            joinerCount,
            peer ->
                new Joiner(peers.joinPeer(peer, invitation), Tasks.measureMillisSince(startNanos)));
    joiners.forEach(joiner -> endpoints.add(joiner.endpoint()));
    try (Cluster cluster = new Cluster(endpoints)) {
      List<Double> megabytes = new ArrayList<>();
      for (int peer : cluster.listPeers()) {
        megabytes.add(readSentMegabytes(cluster, peer) - (peer == 0 ? initialMegabytes : 0));
      }
      ObjectNode results = Json.MAPPER.createObjectNode();
      results.set("joinMs", Report.summarize(joiners.stream().map(Joiner::millis).toList()));
      results.put("sentMB", Report.roundValue(megabytes.stream().mapToDouble(sent -> sent).sum()));
      results.put("sentByInviterMB", Report.roundValue(megabytes.getFirst()));
      results.put("sentByOtherMemberMB", Report.roundValue(megabytes.get(1)));
      results.put(
          "sourceCount", megabytes.stream().filter(sent -> sent >= MIN_SOURCE_MEGABYTES).count());
      new Verifier(cluster, new EditLedger(endpoints.size()), 4).verifyCluster();
      return results;
    }
  }

  private static double readSentMegabytes(Cluster cluster, int peer) throws Exception {
    return cluster.getStatus(peer).required("sentBytes").asLong() / 1e6;
  }
}
