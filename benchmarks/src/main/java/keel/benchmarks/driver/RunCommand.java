package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.LinkProperties;
import keel.testkit.network.Network;
import keel.testkit.network.PeerAddresses;
import keel.testkit.network.ProxyNetwork;
import keel.testkit.network.ScheduledNetwork;
import keel.testkit.network.SiteLinks;
import keel.testkit.network.SiteTopology;
import keel.testkit.network.Sites;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Json;
import keel.testkit.process.Launcher;
import keel.testkit.workload.ManualGenerator;
import keel.testkit.workload.ManualGenerator.Shape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts or connects to the peers, runs scenarios in order, and prints the results. */
@Command(
    name = "run",
    description = "Runs scenarios on real peer processes and checks every export.",
    showDefaultValues = true,
    sortOptions = false)
final class RunCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "SCENARIO", description = "${COMPLETION-CANDIDATES}")
  List<Scenario> scenarios = new ArrayList<>();

  @Option(names = "--peers", description = "The number of local peer processes.")
  int peerCount = 8;

  @Option(names = "--nodes", description = "The size of the generated manual.")
  int nodeCount = 400_000;

  @Option(names = "--shape", description = "${COMPLETION-CANDIDATES}")
  Shape shape = Shape.ORDINARY;

  @Mixin ScenarioOptions options = new ScenarioOptions();

  @Option(names = "--network", description = "The links between peers: ${COMPLETION-CANDIDATES}.")
  NetworkProfile networkProfile = NetworkProfile.LAN;

  @Option(
      names = "--loss-percent",
      description = "Packets dropped in each direction; with sites, only between them.")
  double lossPercent;

  @Option(
      names = "--round-trip-ms",
      description = "Delay between peers, added by a proxy; with sites, that of their links.")
  int roundTripMillis;

  @Option(
      names = "--mbit",
      description = "Rate limit of each peer each way; with sites, that of their links.")
  double megabitsPerSecond;

  @Option(names = "--keel", description = "The bin/keel to measure; by default this checkout's.")
  Path keelScript = Path.of(System.getProperty("keel.bench.script", "bin/keel"));

  @Option(
      names = "--peer-java-options",
      description = "KEEL_JAVA_OPTS for the peers, but not for the import.")
  String peerJavaOptions = "";

  @Option(
      names = "--cores-per-peer",
      description = "Pins each local peer to this many cores of its own; 0 is none.")
  int coreCountPerPeer;

  @Option(names = "--first-core", description = "The lowest core index for --cores-per-peer.")
  int firstCore;

  @Option(names = "--data", description = "Keeps the peers' data and logs in this new directory.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--endpoints",
      description =
          "Drives running peers: a file of endpoint.json objects or of \"URL TOKEN\" lines.")
  List<Path> endpointFiles = new ArrayList<>();

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "COUNT",
      description = "The number of peers in each site, in the order of --endpoints.")
  List<Integer> sitePeerCounts = new ArrayList<>();

  @Option(
      names = "--meters",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The \"keel-bench meter\" of each host of --endpoints.")
  List<String> meterAddresses = new ArrayList<>();

  @Option(names = "--schedule", description = BenchMain.SCHEDULE_DESCRIPTION)
  @Nullable ScheduledNetwork schedule;

  @Option(
      names = "--json",
      description = "Also writes the results to this file, after each repetition.")
  @Nullable Path jsonFile;

  /** Set by bin/keel-bench once it has created a network namespace. */
  private final boolean inNamespace = Boolean.getBoolean("keel.bench.namespace");

  private @Nullable Sites sites;
  private final ObjectNode results = Json.MAPPER.createObjectNode();
  private final List<String> failures = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    List<Endpoint> endpoints =
        endpointFiles.isEmpty() ? List.of() : Cluster.readEndpoints(endpointFiles);
    peerCount = endpoints.isEmpty() ? peerCount : endpoints.size();
    sites = dividePeers();
    validateOptions();
    results
        .putObject("setup")
        .put("peers", peerCount)
        .put("seed", options.seed)
        .put("driverCores", Runtime.getRuntime().availableProcessors())
        .put("partitions", !endpoints.isEmpty() ? "scheduled" : inNamespace ? "nftables" : "proxy")
        .put("network", networkProfile.name())
        .put("mix", options.mix.name())
        .put("editors", !options.omitsEditors)
        .put("lossPercent", lossPercent)
        .put("roundTripMs", roundTripMillis)
        .put("mbit", megabitsPerSecond)
        .put("coresPerPeer", coreCountPerPeer)
        .put("peerJavaOptions", peerJavaOptions);
    if (sites != null) {
      results.withObjectProperty("setup").set("sites", Json.MAPPER.valueToTree(sites.peerCounts()));
    }
    if (endpoints.isEmpty()) {
      runOnLocalPeers();
    } else {
      // Without a schedule, validateOptions admits only scenarios that never partition.
      Network network =
          schedule != null
              ? schedule
              : new ScheduledNetwork(
                  Instant.EPOCH, Duration.ofSeconds(1), Duration.ofSeconds(2), 0);
      awaitHistories(endpoints);
      runScenarios(endpoints, network, null);
    }
    results.put("result", failures.isEmpty() ? "passed" : "FAILED");
    writeResults();
    System.out.print(Report.formatText(results, ""));
    return failures.isEmpty() ? 0 : 1;
  }

  /** Replaces the JSON file atomically. It has no field "result" until the run has ended. */
  private void writeResults() {
    results.remove("failures");
    results.set("failures", Json.MAPPER.valueToTree(failures));
    if (jsonFile == null) {
      return;
    }
    Path temporaryFile = Path.of(jsonFile + ".tmp");
    try {
      Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), results);
      Files.move(temporaryFile, jsonFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      // The results still reach standard output.
      System.err.println("keel-bench: cannot write --json=" + jsonFile + ": " + e);
    }
  }

  private @Nullable Sites dividePeers() {
    if (sitePeerCounts.isEmpty()) {
      require(meterAddresses.isEmpty(), "--meters requires --sites");
      SiteTopology topology = networkProfile.getTopology();
      return topology == null ? null : topology.dividePeers(peerCount);
    }
    require(!endpointFiles.isEmpty(), "--sites requires --endpoints");
    Sites remoteSites = new Sites(sitePeerCounts);
    require(
        remoteSites.getPeerCount() == peerCount,
        "--sites=" + sitePeerCounts + " does not add up to the " + peerCount + " endpoints");
    return remoteSites;
  }

  private void validateOptions() {
    boolean remote = !endpointFiles.isEmpty();
    require(peerCount >= 2, "at least 2 peers are required, not " + peerCount);
    require(firstCore >= 0, "--first-core=" + firstCore + " is negative");
    require(nodeCount >= 1000, "--nodes=" + nodeCount + " is less than 1000");
    require(options.repeatCount > 0, "--heals=" + options.repeatCount + " is not positive");
    require(
        options.liveRate > 0 && options.bulkRate > 0, "--rate and --bulk-rate must be positive");
    require(
        options.offlinePeerCount == null
            || (options.offlinePeerCount > 0 && options.offlinePeerCount < peerCount),
        "--offline-peers=" + options.offlinePeerCount + " is not in 1.." + (peerCount - 1));
    require(
        lossPercent >= 0 && lossPercent < 100,
        "--loss-percent=" + lossPercent + " is not in [0, 100)");
    require(
        networkProfile == NetworkProfile.LAN || inNamespace,
        "--network=" + networkProfile + " requires a network namespace and nft");
    require(lossPercent == 0 || inNamespace, "--loss-percent requires a network namespace and nft");
    require(
        !remote || (roundTripMillis == 0 && megabitsPerSecond == 0),
        "--round-trip-ms and --mbit do not apply to --endpoints");
    require(options.exportCount > 0, "--export-count=" + options.exportCount + " is not positive");
    require(remote || schedule == null, "--schedule requires --endpoints");
    require(scenarios.lastIndexOf(Scenario.TRACE) <= 0, "trace must be the first scenario");
    for (Scenario scenario : scenarios) {
      require(
          scenario != Scenario.TRACE || options.traceDirectory != null, "trace requires --trace");
      require(
          scenario != Scenario.LONG_HISTORY || peerCount >= LongHistory.MIN_PEER_COUNT,
          "long-history requires at least " + LongHistory.MIN_PEER_COUNT + " peers");
      require(
          !scenario.requiresSites() || sites != null,
          scenario + " requires --network two_sites, five_sites or ship, or --sites");
      require(scenario != Scenario.RELAY || peerCount >= 3, "relay requires at least 3 peers");
      require(
          !remote || !(scenario.requiresLocalPeers() || scenario == Scenario.INTERRUPTED),
          scenario + " cannot run on --endpoints");
      require(
          !remote || !scenario.requiresPartitions() || schedule != null,
          scenario + " requires --schedule with --endpoints");
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  private void runOnLocalPeers() throws Exception {
    Path directory =
        dataDirectory == null
            ? Files.createTempDirectory("keel-bench")
            : Files.createDirectory(dataDirectory);
    Path manual = directory.resolve("manual.jsonl");
    if (options.traceDirectory != null) {
      manual = options.traceDirectory.resolve("manual.jsonl");
    } else {
      ManualGenerator.writeManual(options.seed, nodeCount, shape, Files.newOutputStream(manual));
    }
    // Without a namespace, concurrent runs share the addresses and need different ports.
    PeerAddresses addresses =
        new PeerAddresses(10_000 + (int) (ProcessHandle.current().pid() % 10_000) * 2);
    boolean usesProxy =
        !inNamespace || (sites == null && (roundTripMillis > 0 || megabitsPerSecond > 0));
    Duration roundTrip = Duration.ofMillis(roundTripMillis);
    try (Network proxy =
            new ProxyNetwork(addresses, usesProxy ? peerCount : 0, roundTrip, megabitsPerSecond);
        KernelNetwork kernel =
            inNamespace ? new KernelNetwork(sites == null ? lossPercent : 0) : null;
        LocalPeers peers =
            new LocalPeers(
                Launcher.ofScript(keelScript), peerJavaOptions, directory, addresses, usesProxy)) {
      Runtime.getRuntime().addShutdownHook(new Thread(peers::close));
      peers.pinPeers(firstCore, coreCountPerPeer);
      if (kernel != null && networkProfile != NetworkProfile.LAN) {
        kernel.useLaptopTcp();
      }
      // The peers measure their real distances from the start, but join at full speed.
      SiteLinks siteLinks =
          kernel == null || sites == null
              ? null
              : kernel.addSites(
                  sites,
                  (source, target) -> getSiteLink(source, target).keepOnlyDelay(),
                  options.seed);
      System.err.println("starting " + peerCount + " peers in " + directory);
      long startNanos = System.nanoTime();
      List<Endpoint> endpoints = peers.startPeers(manual, peerCount);
      System.err.printf("  started in %.0f ms%n", Tasks.measureMillisSince(startNanos));
      if (siteLinks != null) {
        awaitHistories(endpoints);
        siteLinks.setLinks(this::getSiteLink);
      }
      if (kernel == null) {
        runScenarios(endpoints, proxy, peers);
      } else {
        try (var _ =
            networkProfile.applyLimits(kernel, peerCount, options.getLaptopCount(peerCount))) {
          runScenarios(endpoints, kernel, peers);
        }
      }
      peers.listCrashedPeers().forEach(peer -> failures.add("peer " + peer + " exited"));
    }
    if (!failures.isEmpty()) {
      System.err.println("the peers' data and logs are in " + directory);
    } else if (dataDirectory == null) {
      LocalPeers.deleteRecursively(directory);
    }
  }

  private LinkProperties getSiteLink(int sourceSite, int targetSite) {
    return Objects.requireNonNull(networkProfile.getTopology())
        .getLink(sourceSite, targetSite)
        .applyOverrides(new LinkProperties(roundTripMillis, megabitsPerSecond, lossPercent));
  }

  private static void awaitHistories(List<Endpoint> endpoints) throws Exception {
    try (Cluster cluster = new Cluster(endpoints)) {
      HealClock.awaitHistory(cluster, cluster.listPeers());
    }
  }

  private void runScenarios(List<Endpoint> endpoints, Network network, @Nullable LocalPeers peers) {
    SiteMeters siteMeters =
        sites == null || meterAddresses.isEmpty()
            ? null
            : new SiteMeters(meterAddresses, endpoints, sites);
    try (Cluster cluster = new Cluster(endpoints);
        OpenEditors editors = new OpenEditors(cluster)) {
      Testbed testbed = new Testbed(cluster, network, sites, siteMeters, peers, options);
      ScenarioRunner runner = new ScenarioRunner(testbed);
      if (!options.omitsEditors) {
        editors.openAll(testbed.generator::pickSectionId);
      }
      if (scenarios.getFirst() != Scenario.TRACE) {
        runner.warmUp();
      }
      editors.drainFigures(testbed.getReport());
      for (Scenario scenario : scenarios) {
        System.err.println("running " + scenario);
        Report report = testbed.startReport();
        String name = scenario.toString();
        String key = results.has(name) ? name + "#" + results.size() : name;
        Runnable publishReport =
            () -> {
              results.set(key, report.toJson());
              testbed.failures.forEach(failure -> failures.add(name + ": " + failure));
              testbed.failures.clear();
              writeResults();
            };
        try {
          runner.runScenario(scenario, publishReport);
        } finally {
          editors.drainFigures(report);
          report.awaitUsage();
          publishReport.run();
        }
      }
    } catch (Exception e) {
      failures.add(BenchMain.describeFailure(e));
    }
  }
}
