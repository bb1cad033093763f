package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToDoubleFunction;
import keel.benchmarks.driver.HealClock.Completion;
import keel.benchmarks.driver.LoadDriver.EditStream;
import keel.testkit.network.Network;
import keel.testkit.network.Partition;
import keel.testkit.network.Sites;
import keel.testkit.process.Endpoint;
import keel.testkit.workload.EditGenerator;
import keel.testkit.workload.EditGenerator.Mix;
import keel.testkit.workload.ExportedNode;
import keel.testkit.workload.ManualModel;
import keel.testkit.workload.PlannedEdit;
import org.jspecify.annotations.Nullable;

/** The peers, network and load of one run, and the steps that scenarios share. Single-threaded. */
final class Testbed {
  /** The time and the traffic between peers from a process start to its first saved edit. */
  record JoinResult(long startNanos, double millis, long sentBytes) {}

  /** The last check of a partition comes this long before its scheduled end. */
  private static final Duration ISOLATION_CHECK_LEAD = Duration.ofMillis(400);

  /** Covers the offsets between the clocks of the driver and of the peers' machines. */
  private static final Duration CLOCK_MARGIN = Duration.ofMillis(100);

  final Cluster cluster;
  final Network network;
  final @Nullable Sites sites;
  final ScenarioOptions options;
  final EditLedger ledger;
  final EditGenerator generator;
  final LoadDriver load;
  final Verifier verifier;
  private final @Nullable LocalPeers localPeers;
  private final UsageMeter usageMeter;

  /** Misses that do not prevent the run from continuing. */
  final List<String> failures = new ArrayList<>();

  private Report report;
  private Partition partition;
  private List<String> isolationMarkers = List.of();
  private List<Integer> stoppedPeers = List.of();

  Testbed(
      Cluster cluster,
      Network network,
      @Nullable Sites sites,
      @Nullable SiteMeters siteMeters,
      @Nullable LocalPeers localPeers,
      ScenarioOptions options)
      throws Exception {
    this.cluster = cluster;
    this.network = network;
    this.sites = sites;
    this.localPeers = localPeers;
    this.options = options;
    ledger = new EditLedger(cluster.getPeerCount());
    verifier = new Verifier(cluster, ledger, options.exportCount);
    List<ExportedNode> nodes = new ArrayList<>();
    verifier.verifyCluster(nodes::add);
    generator = new EditGenerator(new ManualModel(nodes, options.seed), options.seed);
    load = new LoadDriver(cluster, generator, ledger, sites);
    usageMeter = new UsageMeter(cluster, network, localPeers, siteMeters);
    report = new Report(usageMeter, options.editingPeerCount, sites);
    partition = Partition.connectAll(cluster.getPeerCount());
  }

  Report getReport() {
    return report;
  }

  Report startReport() throws Exception {
    report = new Report(usageMeter, options.editingPeerCount, sites);
    return report;
  }

  boolean hasLocalPeers() {
    return localPeers != null;
  }

  LocalPeers getLocalPeers() {
    if (localPeers == null) {
      throw new IllegalStateException("peers from --endpoints cannot be started or killed");
    }
    return localPeers;
  }

  /** Starts edits on all editing peers until they are stopped. */
  EditStream startLiveLoad(Mix mix, double editsPerSecond) {
    return startStream(mix, listEditingPeers(), editsPerSecond, Long.MAX_VALUE);
  }

  List<Integer> listEditingPeers() {
    return Partition.listRange(0, Math.clamp(options.editingPeerCount, 1, cluster.getPeerCount()));
  }

  EditStream startStream(Mix mix, List<Integer> peers, double editsPerSecond, long editLimit) {
    return load.startStream(mix, peers, editsPerSecond, editLimit, report::getPhase);
  }

  static void sleepSeconds(double seconds) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((long) (seconds * 1e9)));
  }

  /** Sleeps for {@code seconds}, but wakes in time for the network's next scheduled change. */
  void sleepWithinSlot(double seconds) throws InterruptedException {
    double limit =
        network
            .getTimeUntilChange()
            .map(time -> time.minus(ISOLATION_CHECK_LEAD).toNanos() / 1e9)
            .orElse(seconds);
    sleepSeconds(Math.min(seconds, limit));
  }

  /** Ends the load and the partition of a repetition that cannot go on, so that checks can run. */
  void abortRepetition() throws Exception {
    load.stopAllStreams();
    report.endPhase();
    if (hasLocalPeers()) {
      network.healPartition();
      restartKilledPeers();
    }
    resumeLoad();
    partition = Partition.connectAll(cluster.getPeerCount());
    load.setPartition(partition);
  }

  void killPeers(List<Integer> peers) {
    excludePeers(peers);
    peers.parallelStream().forEach(getLocalPeers()::killPeer);
  }

  /** Leaves {@code peers} out of the load and its samples until {@link #resumeLoad}. */
  void excludePeers(List<Integer> peers) {
    stoppedPeers = peers;
    load.setStoppedPeers(peers);
  }

  /** Restarts the killed peers. They get no new load until {@link #resumeLoad}. */
  void restartKilledPeers() throws Exception {
    List<Integer> peers = stoppedPeers.stream().filter(p -> !getLocalPeers().isStarted(p)).toList();
    Tasks.mapConcurrently(peers, Math.max(1, peers.size()), this::restartPeer);
  }

  Endpoint restartPeer(int peer) throws Exception {
    Endpoint endpoint = getLocalPeers().restartPeer(peer);
    cluster.getClient(peer).setEndpoint(endpoint);
    return endpoint;
  }

  /** Replaces {@code peer} with an empty one that joins by the invitation of {@code inviter}. */
  JoinResult replaceWithJoiner(int peer, int inviter) throws Exception {
    LocalPeers peers = getLocalPeers();
    peers.killPeer(peer);
    LocalPeers.deleteRecursively(peers.getDataDirectory(peer));
    String invitation = peers.createInvitation(inviter);
    long startBytes = network.countSentBytes().orElseThrow();
    long startNanos = System.nanoTime();
    cluster.getClient(peer).setEndpoint(peers.joinPeer(peer, invitation));
    cluster.saveMarker(peer);
    double millis = Tasks.measureMillisSince(startNanos);
    return new JoinResult(startNanos, millis, network.countSentBytes().orElseThrow() - startBytes);
  }

  /** Saves and records an edit that must succeed; returns the nodes that it created. */
  List<String> saveEdit(int peer, String operations) throws Exception {
    long sentNanos = System.nanoTime();
    String request = new PlannedEdit(peer, operations).formatRequest();
    return ledger.recordAcknowledgement(
        peer,
        sentNanos,
        Tasks.awaitResult(cluster.getClient(peer).postEdit(request)).requireJson());
  }

  void resumeLoad() {
    stoppedPeers = List.of();
    load.setStoppedPeers(stoppedPeers);
  }

  void applyPartition(Partition newPartition) throws Exception {
    load.setPartition(newPartition);
    network.applyPartition(newPartition);
    partition = newPartition;
    isolationMarkers = List.of();
  }

  /** Saves an edit on each side, which {@link #checkIsolation} must not find on the next side. */
  void saveIsolationMarkers() throws Exception {
    List<List<Integer>> sides = partition.sides();
    isolationMarkers =
        Tasks.mapConcurrently(sides, sides.size(), side -> cluster.saveMarker(side.getFirst()));
  }

  /** Throws if edits cross the partition, because the heal time would then mean nothing. */
  void checkIsolation() throws Exception {
    List<Integer> observers = new ArrayList<>();
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    for (String marker : isolationMarkers) {
      int nextSide = (observers.size() + 1) % isolationMarkers.size();
      observers.add(partition.sides().get(nextSide).getFirst());
      replies.add(cluster.getClient(observers.getLast()).hasEdit(marker, Duration.ZERO));
    }
    for (int index = 0; index < replies.size(); index++) {
      // A reply from after the scheduled end shows nothing; healPartition then reports the miss.
      if (Tasks.awaitResult(replies.get(index))
          && network.getTimeUntilChange().orElse(CLOCK_MARGIN).compareTo(CLOCK_MARGIN) >= 0) {
        throw new IllegalStateException(
            "edit %s crossed the partition to peer %d"
                .formatted(isolationMarkers.get(index), observers.get(index)));
      }
    }
  }

  /** Heals the partition, records the heal-to-identical time, and returns the heal's nanoTime. */
  long measureHeal() throws Exception {
    return measureHeal("healToIdenticalMs", () -> null);
  }

  /**
   * Records the time as {@code name}, and runs {@code fault} on another thread from the heal on.
   */
  long measureHeal(String name, Callable<?> fault) throws Exception {
    Thread.sleep(network.getTimeUntilChange().orElse(Duration.ZERO).minus(ISOLATION_CHECK_LEAD));
    Map<Integer, CompletableFuture<JsonNode>> statuses = new HashMap<>();
    for (int peer : partition.listSeparatedPeers()) {
      if (!stoppedPeers.contains(peer)) {
        statuses.put(peer, cluster.getClient(peer).getStatus());
      }
    }
    checkIsolation();
    // Reading the peers' resource use is done before the heal, so that it cannot slow it.
    report.beginMetering("healing");
    long healNanos = network.healPartition();
    report.beginPhase("healing");
    FutureTask<?> faultTask = new FutureTask<>(fault);
    Thread.startVirtualThread(faultTask);
    List<Integer> observers =
        cluster.listPeers().stream().filter(peer -> !stoppedPeers.contains(peer)).toList();
    List<Completion> completions = HealClock.awaitAcknowledgedEdits(cluster, ledger, observers);
    if (sites != null) {
      report.copyUsageToPhase("untilIdentical");
    }
    faultTask.get();
    recordCompletions(name, healNanos, completions);
    recordReceivedBytes(statuses, completions);
    if (network.getTimeUntilChange().filter(Duration::isNegative).isPresent()) {
      report.countEvent("interruptedHeals", "the next partition began before the heal ended");
    }
    partition = Partition.connectAll(cluster.getPeerCount());
    load.setPartition(partition);
    return healNanos;
  }

  private void recordCompletions(String name, long healNanos, List<Completion> completions) {
    ToDoubleFunction<Completion> getMillis = entry -> (entry.nanos() - healNanos) / 1e6;
    recordHealTime(name, getMillis.applyAsDouble(completions.getLast()));
    report.addDetail(
        "medianPeerHealMs", getMillis.applyAsDouble(completions.get((completions.size() - 1) / 2)));
    List<Completion> survivors = completions.stream().filter(c -> !c.wasDisconnected()).toList();
    List<Integer> firstSide = partition.sides().getFirst();
    for (boolean isFirstSide : List.of(true, false)) {
      survivors.stream()
          .filter(entry -> firstSide.contains(entry.peer()) == isFirstSide)
          .mapToDouble(getMillis)
          .max()
          .ifPresent(
              millis ->
                  report.addDetail(isFirstSide ? "firstSideHealMs" : "separatedHealMs", millis));
    }
    if (survivors.size() < completions.size()) {
      report.addSample("peersCrashedInHeal", completions.size() - survivors.size());
    }
  }

  /** Records the mean bytes that a separated peer received between its status and completion. */
  private void recordReceivedBytes(
      Map<Integer, CompletableFuture<JsonNode>> statuses, List<Completion> completions)
      throws Exception {
    DoubleSummaryStatistics megabytes = new DoubleSummaryStatistics();
    for (Completion completion : completions) {
      CompletableFuture<JsonNode> status = statuses.get(completion.peer());
      if (status != null && !completion.wasDisconnected()) {
        long startBytes = Tasks.awaitResult(status).path("receivedBytes").asLong();
        megabytes.accept((completion.receivedBytes() - startBytes) / 1e6);
      }
    }
    if (megabytes.getCount() > 0) {
      report.addDetail("separatedReceivedMB", megabytes.getAverage());
    }
  }

  /**
   * Ends {@code liveLoad} after a heal: at once to check the exports, if the options ask for it.
   */
  void finishHeal(long healNanos, EditStream liveLoad) throws Exception {
    if (options.verifiesEachHeal) {
      liveLoad.stopAndDrain();
      verifier.awaitSameVersion();
      recordHealTime("healToSameVersionMs", Tasks.measureMillisSince(healNanos));
      verifyCluster();
    } else {
      FutureTask<Long> history =
          new FutureTask<>(() -> HealClock.awaitHistory(cluster, cluster.listPeers()));
      Thread.startVirtualThread(history);
      // The phase "healing" goes on, since a peer may still be writing what it has merged.
      sleepWithinSlot(options.holdSeconds);
      report.beginPhase("fetchingHistory");
      Duration timeout = network.getTimeUntilChange().orElse(Duration.ofDays(1));
      try {
        long nanos =
            history.get(timeout.minus(ISOLATION_CHECK_LEAD).toNanos(), TimeUnit.NANOSECONDS);
        report.addSample("healToHistoryMs", (nanos - healNanos) / 1e6);
      } catch (TimeoutException e) {
        history.cancel(true);
        report.countEvent("incompleteHistories", "the next partition began first");
      }
      liveLoad.stopAndDrain();
      report.endPhase();
    }
  }

  void recordHealTime(String name, double millis) {
    report.addSample(name, millis);
    if (millis > options.healLimitSeconds * 1000) {
      failures.add(
          "%s=%.0f exceeds --heal-limit-seconds=%s"
              .formatted(name, millis, options.healLimitSeconds));
    }
  }

  void verifyCluster() throws Exception {
    report.endPhase();
    report.recordMemory();
    long startNanos = System.nanoTime();
    Verifier.Result result = verifier.verifyCluster();
    report.putValue("lastVerification", result);
    report.addDetail("verificationMs", Tasks.measureMillisSince(startNanos));
  }
}
