package keel.testkit.checker.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.FaultSchedule;
import keel.testkit.network.KernelNetwork;
import keel.testkit.network.Network;
import keel.testkit.network.Partition;
import keel.testkit.network.ProxyNetwork;
import keel.testkit.process.Directories;
import keel.testkit.process.Launcher;
import org.jspecify.annotations.Nullable;

/**
 * Injects rounds of faults, each round a network fault with a process or disk fault inside it. The
 * seed fixes kinds, victims and durations. Each kind occurs once before any repeats. With sites,
 * the victims of every odd round are the peers that carry the traffic between them.
 * Single-threaded.
 */
final class FaultInjector {
  /** About the time that a new process needs to start and to join a small manual. */
  private static final long MAX_JOIN_MILLIS = 1500;

  private enum NetworkFault {
    SPLIT,
    ISOLATE,
    FLAP,
    LOSS_AND_DELAY,
    NONE,
    SEPARATE_SITE,
    LOSS_BETWEEN_SITES
  }

  private static final Set<NetworkFault> SINGLE_SITE_FAULTS =
      EnumSet.range(NetworkFault.SPLIT, NetworkFault.NONE);
  private static final Set<NetworkFault> SITE_FAULTS =
      EnumSet.range(NetworkFault.NONE, NetworkFault.LOSS_BETWEEN_SITES);
  private static final List<PeerFault> GATEWAY_FAULTS = List.of(PeerFault.KILL, PeerFault.PAUSE);

  private enum PeerFault {
    KILL,
    KILL_ALL,
    PAUSE,
    OLD_DISK,
    CLONED_DISK,
    EMPTY_DISK,
    /** Several peers lose their disks, and peers are killed while those join. */
    INTERRUPTED_JOIN
  }

  private final LocalPeers peers;
  private final ProxyNetwork proxy;
  private final @Nullable KernelNetwork kernel;
  private final @Nullable SiteFaults siteFaults;
  private final Network network;
  private final FaultSchedule schedule;
  private final SplittableRandom random;
  private final int peerCount;
  private final long meanDurationMillis;
  private final Deque<NetworkFault> networkFaults = new ArrayDeque<>();
  private final Deque<PeerFault> peerFaults = new ArrayDeque<>();

  FaultInjector(
      LocalPeers peers,
      ProxyNetwork proxy,
      @Nullable KernelNetwork kernel,
      @Nullable SiteFaults siteFaults,
      FaultSchedule schedule,
      long seed,
      long meanDurationMillis) {
    this.peers = peers;
    this.proxy = proxy;
    this.kernel = kernel;
    this.siteFaults = siteFaults;
    this.schedule = schedule;
    this.meanDurationMillis = meanDurationMillis;
    network = kernel == null ? proxy : kernel;
    random = new SplittableRandom(seed);
    peerCount = peers.listHttpAddresses().size();
  }

  /** Runs one round, and returns the time at which its last fault was undone. */
  long runRound(int round) throws IOException, InterruptedException {
    NetworkFault networkFault =
        drawKind(networkFaults, siteFaults == null ? SINGLE_SITE_FAULTS : SITE_FAULTS);
    boolean hitsGateways = siteFaults != null && round % 2 == 1;
    PeerFault peerFault =
        hitsGateways
            ? GATEWAY_FAULTS.get(round / 2 % GATEWAY_FAULTS.size())
            : drawKind(peerFaults, EnumSet.allOf(PeerFault.class));
    List<Integer> order = shufflePeers();
    int victimCount =
        switch (peerFault) {
          case KILL, PAUSE, INTERRUPTED_JOIN -> random.nextInt(1, Math.max(2, peerCount / 2 + 1));
          case KILL_ALL -> peerCount;
          default -> 1;
        };
    List<Integer> victims =
        hitsGateways
            ? Objects.requireNonNull(siteFaults).findGateways(random)
            : order.subList(0, victimCount);
    System.err.printf(
        "round %d: %s, %s on %s%s%n",
        round, networkFault, peerFault, hitsGateways ? "the gateways " : "", victims);

    long backupMillis = System.currentTimeMillis();
    Path copy = null;
    if (peerFault == PeerFault.OLD_DISK || peerFault == PeerFault.CLONED_DISK) {
      int source = peerFault == PeerFault.OLD_DISK ? order.getFirst() : order.getLast();
      schedule.beginFault(Fault.Kind.PAUSE, Set.of(source), 0);
      copy = peers.copyDataDirectory(source, "copy");
      schedule.endFaults(System.currentTimeMillis());
    }
    sleepRandomly(0.5);
    schedule.beginFault(Fault.Kind.NETWORK, Set.copyOf(order), 0);
    injectNetworkFault(networkFault, order.getFirst());
    sleepRandomly(0.5);
    injectPeerFault(peerFault, victims, copy, peerFault == PeerFault.OLD_DISK ? backupMillis : 0);
    if (peerFault == PeerFault.INTERRUPTED_JOIN) {
      Thread.sleep(random.nextLong(MAX_JOIN_MILLIS));
      injectPeerFault(PeerFault.KILL, shufflePeers().subList(0, peerCount / 2), null, 0);
    }
    // Some victims return into the network fault, and the others at its end.
    sleepRandomly(random.nextBoolean() ? 0.5 : 0);

    long healMillis = System.currentTimeMillis();
    network.healPartition();
    setLinkQuality(0, Duration.ZERO);
    if (siteFaults != null) {
      siteFaults.resetLinks();
    }
    schedule.endFaults(healMillis);
    return healMillis;
  }

  /**
   * Restarts one peer after another with {@code launcher}, and returns the time of the last start.
   * The two builds share no link, so the upgrade is also a partition whose sides change.
   */
  long upgradePeers(Launcher launcher) throws IOException, InterruptedException {
    List<Integer> order = shufflePeers();
    long endMillis = 0;
    for (int peer : order) {
      schedule.beginFault(Fault.Kind.NETWORK, Set.copyOf(order), 0);
      boolean isIsolated = random.nextBoolean();
      boolean isKilled = random.nextBoolean();
      System.err.printf("upgrade of %d: isIsolated=%b, isKilled=%b%n", peer, isIsolated, isKilled);
      injectNetworkFault(isIsolated ? NetworkFault.ISOLATE : NetworkFault.NONE, peer);
      sleepRandomly(1);
      schedule.beginFault(Fault.Kind.CRASH, Set.of(peer), 0);
      if (isKilled) {
        peers.getProcess(peer).kill();
      } else {
        peers.getProcess(peer).stop();
      }
      peers.upgradePeer(peer, launcher);
      peers.getProcess(peer).awaitEndpoint();
      network.healPartition();
      endMillis = System.currentTimeMillis();
      schedule.endFaults(endMillis);
    }
    return endMillis;
  }

  private void injectNetworkFault(NetworkFault fault, int victim)
      throws IOException, InterruptedException {
    switch (fault) {
      case SPLIT -> network.applyPartition(drawPartition());
      case ISOLATE -> network.applyPartition(Partition.isolatePeers(peerCount, List.of(victim)));
      case FLAP -> {
        for (int count = 0; count < 5; count++) {
          network.healPartition();
          sleepRandomly(0.05);
          network.applyPartition(drawPartition());
          sleepRandomly(0.2);
        }
      }
      case LOSS_AND_DELAY ->
          setLinkQuality(random.nextInt(2, 15), Duration.ofMillis(random.nextInt(20, 400)));
      case NONE -> {}
      case SEPARATE_SITE -> Objects.requireNonNull(siteFaults).separateRandomSite(random);
      case LOSS_BETWEEN_SITES ->
          Objects.requireNonNull(siteFaults).setLossPercent(random.nextInt(3, 15));
    }
  }

  private void injectPeerFault(
      PeerFault fault, List<Integer> victims, @Nullable Path copy, long backupMillis)
      throws IOException, InterruptedException {
    Fault.Kind kind =
        switch (fault) {
          case PAUSE -> Fault.Kind.PAUSE;
          case KILL, KILL_ALL -> Fault.Kind.CRASH;
          default -> Fault.Kind.REPLACE;
        };
    schedule.beginFault(kind, Set.copyOf(victims), backupMillis);
    for (int victim : victims) {
      if (kind == Fault.Kind.PAUSE) {
        peers.getProcess(victim).pause();
      } else {
        peers.getProcess(victim).kill();
      }
    }
    sleepRandomly(0.5);
    for (int victim : victims) {
      if (kind == Fault.Kind.PAUSE) {
        peers.getProcess(victim).resume();
        continue;
      }
      if (kind == Fault.Kind.REPLACE) {
        Directories.deleteRecursively(peers.getDataDirectory(victim));
        if (copy != null) {
          Files.move(copy, peers.getDataDirectory(victim));
        }
      }
      peers.launchPeer(victim);
    }
  }

  private void setLinkQuality(double lossPercent, Duration roundTrip)
      throws IOException, InterruptedException {
    proxy.setRoundTrip(roundTrip);
    if (kernel != null) {
      kernel.setLossPercent(lossPercent);
    }
  }

  private Partition drawPartition() {
    List<Integer> order = shufflePeers();
    int cut = random.nextInt(1, peerCount);
    return new Partition(List.of(order.subList(0, cut), order.subList(cut, peerCount)));
  }

  private List<Integer> shufflePeers() {
    List<Integer> order = new ArrayList<>(Partition.listRange(0, peerCount));
    Collections.shuffle(order, random);
    return order;
  }

  private <T> T drawKind(Deque<T> remainingKinds, Set<T> allKinds) {
    if (remainingKinds.isEmpty()) {
      List<T> kinds = new ArrayList<>(allKinds);
      Collections.shuffle(kinds, random);
      remainingKinds.addAll(kinds);
    }
    return remainingKinds.remove();
  }

  private void sleepRandomly(double share) throws InterruptedException {
    Thread.sleep((long) (share * meanDurationMillis * random.nextDouble(0.3, 1.7)));
  }
}
