package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import keel.benchmarks.driver.LoadDriver.EditStream;
import keel.testkit.network.MissedSlotException;
import keel.testkit.network.Partition;
import keel.testkit.network.ScheduledNetwork;
import keel.testkit.network.Sites;
import keel.testkit.process.PeerClient;
import keel.testkit.process.Polling;
import keel.testkit.workload.EditGenerator.Mix;
import keel.testkit.workload.Operations;

/** Runs scenarios on a {@link Testbed}. Separated peers are the last ones. Single-threaded. */
final class ScenarioRunner {
  private static final String HEAL_FIGURE = "healToIdenticalMs";

  /** A backlog that is still incomplete this long before a scheduled heal is cut short. */
  private static final Duration BACKLOG_DEADLINE = Duration.ofSeconds(1);

  private final Testbed testbed;
  private final Cluster cluster;
  private final ScenarioOptions options;
  private final int peerCount;
  private final RandomGenerator random;
  private int moveStormCount;

  /** The figure under which the next heal is recorded. */
  private String healFigure = HEAL_FIGURE;

  ScenarioRunner(Testbed testbed) {
    this.testbed = testbed;
    cluster = testbed.cluster;
    options = testbed.options;
    peerCount = cluster.getPeerCount();
    random = new SplittableRandom(options.seed);
  }

  /** Runs live load whose figures are discarded. */
  void warmUp() throws Exception {
    EditStream liveLoad = startLiveLoad();
    testbed.sleepWithinSlot(options.warmupSeconds);
    liveLoad.stopAndDrain();
    if (testbed.hasLocalPeers()) {
      testbed.verifier.awaitSameVersion();
    }
  }

  /**
   * Runs {@code scenario} into the testbed's current report, and verifies the cluster, also after a
   * repetition has failed. Calls {@code progressListener} after each repetition.
   */
  void runScenario(Scenario scenario, Runnable progressListener) throws Exception {
    long initialCycleCount = testbed.generator.getForcedCycleCount();
    boolean repeats =
        !List.of(
                Scenario.IDLE,
                Scenario.USUAL,
                Scenario.EXPORT,
                Scenario.DEATHS,
                Scenario.LONG_HISTORY,
                Scenario.TRACE)
            .contains(scenario);
    int expectedCount = repeats ? options.repeatCount : 1;
    int completedCount = 0;
    try {
      while (completedCount < expectedCount && hasUsableSlot(scenario)) {
        try {
          runRepetition(scenario);
          completedCount += healFigure.equals(HEAL_FIGURE) ? 1 : 0;
        } catch (MissedSlotException e) {
          testbed.getReport().countEvent("missedSlots", BenchMain.describeFailure(e));
          testbed.abortRepetition();
        }
        testbed.load.stopAllStreams();
        progressListener.run();
      }
    } catch (Exception e) {
      testbed.failures.add(BenchMain.describeFailure(e));
      progressListener.run();
      testbed.abortRepetition();
    }
    if (completedCount < expectedCount) {
      testbed.failures.add(completedCount + " of " + expectedCount + " repetitions completed");
    }
    if (!options.verifiesEachHeal
        || !scenario.requiresPartitions()
        || scenario == Scenario.RELAY
        || completedCount < expectedCount) {
      testbed.verifyCluster();
    }
    long cycleCount = testbed.generator.getForcedCycleCount() - initialCycleCount;
    if (cycleCount > 0) {
      testbed.getReport().putValue("forcedCycles", cycleCount);
      testbed.getReport().putValue("openConflicts", countConflicts());
    }
  }

  private boolean hasUsableSlot(Scenario scenario) {
    return !scenario.requiresPartitions()
        || !(testbed.network instanceof ScheduledNetwork schedule)
        || schedule.findUsableSlot();
  }

  private void runRepetition(Scenario scenario) throws Exception {
    healFigure = HEAL_FIGURE;
    switch (scenario) {
      case IDLE -> {
        testbed.getReport().beginPhase("idle");
        Testbed.sleepSeconds(options.durationSeconds);
      }
      case USUAL -> runUsualLoad();
      case EXPORT -> runExports();
      case LAPTOP -> runShift(isolateLastPeers(1), 20_000, 60_000);
      case LAPTOPS -> runShift(isolateLastPeers(Math.min(30, peerCount / 5)), 20_000, 60_000);
      case CREW -> runShift(separateGroup(Math.min(8, peerCount / 3)), 20_000, 60_000);
      case SPLIT -> runShift(separateGroup(peerCount / 2), 40_000, 40_000);
      case SHIFT -> runShift(isolateLastPeers(options.getLaptopCount(peerCount)), 20_000, 60_000);
      case HEAVY_SHIFT ->
          runShift(isolateLastPeers(options.getLaptopCount(peerCount)), 300_000, 1_000_000);
      case SITE_SPLIT -> runShift(separateLastSite(), 30_000, 30_000);
      case SITE_SHIFT -> runShift(separateLastSite(), 20_000, 60_000);
      case SITE_HEAVY_SHIFT -> runShift(separateLastSite(), 300_000, 1_000_000);
      case GATEWAY_FAILURE -> new GatewayFailure(testbed).run();
      case INTERRUPTED -> runInterruptedHeal();
      case RELAY -> runRelay();
      case BURST -> runBurst();
      case LARGE_EDIT -> runLargeEdit();
      case MOVE_STORM -> runMoveStorm(50);
      case MOVE_STORM_500 -> runMoveStorm(500);
      case CRASHES -> runCrashes();
      case DEATHS -> runDeaths();
      case SOURCE_CRASH -> runSourceCrash();
      case JOIN -> runJoin();
      case RESTART -> runRestart();
      case LONG_HISTORY -> new LongHistory(testbed).run();
      case TRACE -> runTrace(Objects.requireNonNull(options.traceDirectory));
    }
  }

  private void runUsualLoad() throws Exception {
    testbed.getReport().beginPhase("connected");
    long editLimit =
        Objects.requireNonNullElse(
            options.editLimit, Math.round(options.liveRate * options.durationSeconds));
    testbed
        .startStream(options.mix, testbed.listEditingPeers(), options.liveRate, editLimit)
        .awaitCompletion();
  }

  private void runExports() throws Exception {
    testbed.getReport().beginPhase("exporting");
    EditStream liveLoad = startLiveLoad();
    long startNanos = System.nanoTime();
    List<Integer> peers = testbed.listEditingPeers();
    List<Integer> exportCounts =
        Tasks.mapConcurrently(
            peers,
            peers.size(),
            peer -> {
              int exportCount = 0;
              for (;
                  Tasks.measureMillisSince(startNanos) < 1000 * options.durationSeconds;
                  exportCount++) {
                try (InputStream export = cluster.openExport(peer, "all")) {
                  export.transferTo(OutputStream.nullOutputStream());
                }
              }
              return exportCount;
            });
    liveLoad.stopAndDrain();
    testbed.getReport().putValue("exports", exportCounts.stream().mapToLong(count -> count).sum());
  }

  private void runShift(Partition partition, int offlineEdits, int onlineEdits) throws Exception {
    fillBacklog(partition, offlineEdits, onlineEdits);
    healUnderLoad(startLiveLoad());
  }

  private void beginPartition(Partition partition) throws Exception {
    testbed.applyPartition(partition);
    testbed.saveIsolationMarkers();
  }

  private void fillBacklog(Partition partition, int offlineEdits, int onlineEdits)
      throws Exception {
    beginPartition(partition);
    testbed.getReport().beginPhase("backlog");
    Phase phase = testbed.getReport().getPhase();
    long initialCount = phase.getAcknowledgedCount();
    double ratePerEdit = options.bulkRate / (offlineEdits + onlineEdits);
    EditStream offline =
        testbed.startStream(
            options.mix,
            partition.listSeparatedPeers(),
            ratePerEdit * offlineEdits,
            options.scaleCount(offlineEdits));
    EditStream online =
        testbed.startStream(
            options.mix,
            partition.sides().getFirst(),
            ratePerEdit * onlineEdits,
            options.scaleCount(onlineEdits));
    PictureLoad.addPictures(
        testbed,
        index -> {
          List<Integer> side =
              index % 4 == 0 ? partition.listSeparatedPeers() : partition.sides().getFirst();
          return side.get(random.nextInt(side.size()));
        });
    if (!awaitBacklog(offline) || !awaitBacklog(online)) {
      offline.stopSending();
      online.stopAndDrain();
      offline.awaitCompletion();
      // A smaller backlog heals faster, so its time must not count as the scenario's.
      healFigure = "partialBacklogHealMs";
      testbed
          .getReport()
          .addSample("partialBacklogEdits", (double) (phase.getAcknowledgedCount() - initialCount));
    }
  }

  private boolean awaitBacklog(EditStream stream) throws Exception {
    Duration remaining = testbed.network.getTimeUntilChange().orElse(Duration.ofDays(1));
    return stream.awaitCompletion(remaining.minus(BACKLOG_DEADLINE));
  }

  private void holdPartition() throws Exception {
    testbed.getReport().beginPhase("partitioned");
    // The random part keeps heals from falling at one point of the peers' probe interval.
    testbed.sleepWithinSlot(options.holdSeconds * (1 + 0.2 * random.nextDouble()));
  }

  private void healUnderLoad(EditStream liveLoad) throws Exception {
    holdPartition();
    testbed.finishHeal(testbed.measureHeal(healFigure, () -> null), liveLoad);
  }

  /** Lets packets pass for 50 to 500 ms, partitions again, and measures the second heal. */
  private void runInterruptedHeal() throws Exception {
    Partition partition = isolateLastPeers(1);
    fillBacklog(partition, 20_000, 60_000);
    EditStream liveLoad = startLiveLoad();
    testbed.checkIsolation();
    testbed.network.healPartition();
    Testbed.sleepSeconds(random.nextDouble(0.05, 0.5));
    beginPartition(partition);
    healUnderLoad(liveLoad);
  }

  /** The laptop hands its edits to one other peer and dies; that peer then returns. */
  private void runRelay() throws Exception {
    int author = peerCount - 1;
    fillBacklog(Partition.isolatePeers(peerCount, List.of(author)), 20_000, 60_000);
    testbed.checkIsolation();
    beginPartition(Partition.separateGroup(peerCount, 2));
    List<String> frontier = testbed.ledger.listFrontier(List.of(author));
    HealClock.requireEdits(cluster, author - 1, frontier, Polling.DEFAULT_TIMEOUT);
    testbed.killPeers(List.of(author));
    EditStream liveLoad = startLiveLoad();
    holdPartition();
    testbed.measureHeal();
    liveLoad.stopAndDrain();
    testbed.getReport().endPhase();
    testbed.restartKilledPeers();
    testbed.resumeLoad();
    testbed.verifier.awaitSameVersion();
  }

  private void runBurst() throws Exception {
    Report report = testbed.getReport();
    report.beginPhase("duringBurst");
    EditStream liveLoad = startLiveLoad();
    Phase burstPhase = report.getPhase("burstEdits");
    List<Integer> author = List.of(peerCount - 1);
    long startNanos = System.nanoTime();
    testbed
        .load
        .startStream(
            Mix.REPLACEMENTS,
            author,
            LoadDriver.BURST_RATE,
            options.scaleCount(30_000),
            () -> burstPhase)
        .awaitCompletion();
    report.addSample("burstSavedMs", Tasks.measureMillisSince(startNanos));
    long completeNanos =
        HealClock.awaitAcknowledgedEdits(cluster, testbed.ledger, cluster.listPeers())
            .getLast()
            .nanos();
    report.addSample("burstVisibleEverywhereMs", (completeNanos - startNanos) / 1e6);
    liveLoad.stopAndDrain();
    report.endPhase();
  }

  /** The last peer saves one edit of about 5 MB, on an otherwise idle cluster. */
  private void runLargeEdit() throws Exception {
    String chapter = testbed.generator.generateChapter((int) options.scaleCount(250), 100);
    long startNanos = System.nanoTime();
    testbed.saveEdit(peerCount - 1, Operations.formatAppend("root", chapter));
    testbed.getReport().beginPhase("sending");
    long completeNanos =
        HealClock.awaitAcknowledgedEdits(cluster, testbed.ledger, cluster.listPeers())
            .getLast()
            .nanos();
    testbed.getReport().addSample("visibleEverywhereMs", (completeNanos - startNanos) / 1e6);
    testbed.getReport().addDetail("requestMB", chapter.length() / 1e6);
    testbed.getReport().endPhase();
  }

  /** Moves run before, during and after a partition that differs from one heal to the next. */
  private void runMoveStorm(int movesPerSecond) throws Exception {
    int index = moveStormCount++;
    testbed.getReport().beginPhase("connected");
    EditStream moves = testbed.startLiveLoad(Mix.MOVE_STORM, movesPerSecond);
    testbed.sleepWithinSlot(options.holdSeconds);
    testbed.getReport().beginPhase("partitioned");
    List<Integer> peers = shufflePeers();
    int third = peerCount / 3;
    if (index % 3 == 0 || third == 0 || !testbed.hasLocalPeers()) {
      beginPartition(separateGroup(peerCount / 2));
    } else if (index % 3 == 1) {
      beginPartition(
          new Partition(
              List.of(
                  peers.subList(0, third),
                  peers.subList(third, 2 * third),
                  peers.subList(2 * third, peerCount))));
    } else {
      beginPartition(Partition.isolatePeers(peerCount, peers.subList(0, Math.min(5, third))));
    }
    healUnderLoad(moves);
  }

  /** Kills a tenth of the peers under load. They restart isolated, so only their disks can help. */
  private void runCrashes() throws Exception {
    testbed.getReport().beginPhase("connected");
    EditStream liveLoad = startLiveLoad();
    Testbed.sleepSeconds(options.holdSeconds);
    List<Integer> victims = shufflePeers().subList(0, countOfflinePeers(peerCount / 10));
    testbed.getReport().beginPhase("peersDown");
    testbed.killPeers(victims);
    Testbed.sleepSeconds(options.holdSeconds);
    testbed.getReport().beginPhase("restarting");
    testbed.applyPartition(Partition.isolatePeers(peerCount, victims));
    testbed.restartKilledPeers();
    testbed.saveIsolationMarkers();
    for (int peer : victims) {
      HealClock.requireEdits(cluster, peer, testbed.ledger.listEdits(peer), Duration.ZERO);
    }
    testbed.resumeLoad();
    healUnderLoad(liveLoad);
  }

  /**
   * Measures the survivors while the last peers die, one at a time. Peers on other machines must be
   * killed, and restarted afterwards, by another tool.
   */
  private void runDeaths() throws Exception {
    List<Integer> victims = isolateLastPeers(peerCount / 5).listSeparatedPeers();
    testbed.excludePeers(victims);
    testbed.getReport().beginPhase("peersDying");
    EditStream liveLoad = startLiveLoad();
    for (int victim : victims) {
      if (testbed.hasLocalPeers()) {
        testbed.getLocalPeers().killPeer(victim);
      }
      Testbed.sleepSeconds(options.durationSeconds / victims.size());
    }
    liveLoad.stopAndDrain();
    testbed.getReport().endPhase();
    if (testbed.hasLocalPeers()) {
      testbed.restartKilledPeers();
    }
    testbed.resumeLoad();
  }

  /** As the laptop's heal, but a peer that has linked to the laptop is killed and restarted. */
  private void runSourceCrash() throws Exception {
    Map<String, Integer> peersByDevice = new HashMap<>();
    for (int peer : cluster.listPeers()) {
      peersByDevice.put(cluster.getStatus(peer).required("deviceId").asText(), peer);
    }
    int laptop = peerCount - 1;
    fillBacklog(Partition.isolatePeers(peerCount, List.of(laptop)), 20_000, 60_000);
    EditStream liveLoad = startLiveLoad();
    holdPartition();
    double delaySeconds = random.nextDouble(0.15, 0.35);
    Callable<?> crash =
        () -> {
          Testbed.sleepSeconds(delaySeconds);
          int source = Objects.requireNonNull(peersByDevice.get(awaitLinkedDevice(laptop)));
          testbed.getLocalPeers().killPeer(source);
          return testbed.restartPeer(source);
        };
    testbed.finishHeal(testbed.measureHeal(healFigure, crash), liveLoad);
  }

  private String awaitLinkedDevice(int peer) throws Exception {
    PeerClient client = new PeerClient(cluster.getClient(peer).getEndpoint());
    List<String> devices = new ArrayList<>();
    Polling.waitUntil(
        "peer " + peer + " has a link",
        () -> {
          for (JsonNode member : client.getJson("/status?detail=true").path("members")) {
            if (member.path("connected").asBoolean()) {
              devices.add(member.required("deviceId").asText());
            }
          }
          return !devices.isEmpty();
        });
    return devices.getFirst();
  }

  /** Replaces the last peer with an empty one, on an otherwise idle cluster. */
  private void runJoin() throws Exception {
    int peer = peerCount - 1;
    int inviter = random.nextInt(peer);
    PictureLoad.addPictures(testbed, _ -> inviter);
    testbed.verifier.awaitSameVersion();
    testbed.getReport().beginPhase("joining");
    Testbed.JoinResult join = testbed.replaceWithJoiner(peer, inviter);
    testbed.getReport().endPhase();
    testbed.getReport().addSample("joinToFirstEditMs", join.millis());
    testbed.getReport().addSample("sentDuringJoinMB", join.sentBytes() / 1e6);
  }

  private void runRestart() throws Exception {
    testbed.getReport().beginPhase("connected");
    EditStream liveLoad = startLiveLoad();
    Testbed.sleepSeconds(options.holdSeconds);
    int peer = random.nextInt(peerCount);
    testbed.killPeers(List.of(peer));
    long startNanos = System.nanoTime();
    testbed.restartKilledPeers();
    cluster.saveMarker(peer);
    testbed.getReport().addSample("restartToFirstEditMs", Tasks.measureMillisSince(startNanos));
    testbed.resumeLoad();
    liveLoad.stopAndDrain();
  }

  private void runTrace(Path directory) throws Exception {
    TraceReplay local = new TraceReplay(cluster, testbed.ledger, directory, "local", 0);
    TraceReplay remote = new TraceReplay(cluster, testbed.ledger, directory, "remote", 0);
    local.checkTreeHash(0, "base");
    Partition partition = Partition.separateGroup(peerCount, 1);
    beginPartition(partition);
    testbed.getReport().beginPhase("replay");
    Tasks.mapConcurrently(
        List.of(0, 1),
        2,
        side -> {
          List.of(remote, local)
              .get(side)
              .replayBranch(partition.sides().get(side), testbed.getReport().getPhase());
          return side;
        });
    // The generator's model predates the trace, so the live load is one that needs no text offsets.
    healUnderLoad(testbed.startLiveLoad(Mix.MOVE_STORM, 50));
  }

  private Map<String, Integer> countConflicts() throws Exception {
    Map<String, Integer> counts = new TreeMap<>();
    String path = "/conflicts";
    while (true) {
      JsonNode page = Tasks.awaitResult(cluster.getClient(0).getJson(path));
      page.path("items").forEach(item -> counts.merge(item.path("kind").asText(), 1, Integer::sum));
      if (!page.hasNonNull("next")) {
        return counts;
      }
      path =
          "/conflicts?cursor="
              + URLEncoder.encode(page.path("next").asText(), StandardCharsets.UTF_8);
    }
  }

  private EditStream startLiveLoad() {
    return testbed.startLiveLoad(options.mix, options.liveRate);
  }

  private int countOfflinePeers(int defaultCount) {
    return Objects.requireNonNullElse(options.offlinePeerCount, Math.max(1, defaultCount));
  }

  private Partition isolateLastPeers(int defaultCount) {
    int firstIndex = peerCount - countOfflinePeers(defaultCount);
    return Partition.isolatePeers(peerCount, Partition.listRange(firstIndex, peerCount));
  }

  private Partition separateGroup(int defaultCount) {
    return Partition.separateGroup(peerCount, countOfflinePeers(defaultCount));
  }

  private Partition separateLastSite() {
    Sites sites = Objects.requireNonNull(testbed.sites);
    return sites.separateSite(sites.getSiteCount() - 1);
  }

  private List<Integer> shufflePeers() {
    List<Integer> peers = new ArrayList<>(cluster.listPeers());
    Collections.shuffle(peers, random);
    return peers;
  }
}
