package keel.benchmarks.dissemination;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import keel.benchmarks.dissemination.DisseminationModel.Order;
import keel.benchmarks.dissemination.DisseminationModel.Route;
import keel.testkit.workload.ZipfSampler;
import org.HdrHistogram.Histogram;

/**
 * Runs {@link SocketPeer}s in real time, each on a thread of its own, over loopback TCP. Authors
 * follow Zipf's law and edits a Poisson process. There is no TLS, log or merge. Every delivery is
 * checked for causal order, and every survivor must end with the edits of all survivors.
 */
public final class SocketBenchmark {
  private static final long ROUND_NANOS = 15_000_000;
  private static final long DRAIN_TIMEOUT_NANOS = 60_000_000_000L;

  /**
   * One run. It has a warm-up and a measured interval, each of {@code duration}.
   *
   * @param deadCount the peers that go silent, one at a time, in the measured interval
   */
  record Setup(
      int peerCount,
      int editsPerSecond,
      Duration duration,
      Route route,
      Order order,
      Duration graftTimeout,
      int deadCount) {}

  /** The delays in microseconds, and a survivor's mean rates. */
  record Result(Histogram delays, double writes, double bytes, double cpuSeconds, double grafts) {}

  private record PlannedEdit(long offsetNanos, int payloadBytes) {}

  @SuppressWarnings("ArrayRecordComponent") // The array is never changed or compared.
  private record Creation(WireEdit edit, long scheduledNanos, int[] predecessors) {}

  private final Setup setup;
  private final List<Runner> runners = new ArrayList<>();
  private final Map<Long, Creation> creations = new ConcurrentHashMap<>();
  private final AtomicIntegerArray expectedCounters;
  private final AtomicInteger activeAuthorCount = new AtomicInteger();
  private final LongAdder writeCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();
  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder graftCount = new LongAdder();
  private long startNanos;
  private volatile boolean isStopped;

  SocketBenchmark(Setup setup) {
    this.setup = setup;
    expectedCounters = new AtomicIntegerArray(setup.peerCount());
  }

  /** The arguments are the peer count, the edits a second, the seconds and the seed count. */
  public static void main(String[] arguments) throws Exception {
    int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    // Interpreted code cannot keep up with the load, so small runs compile it first.
    for (Order order : Order.values()) {
      new SocketBenchmark(
              new Setup(
                  20,
                  3000,
                  Duration.ofSeconds(2),
                  Route.ORIGIN_TREES,
                  order,
                  Duration.ofMillis(30),
                  1))
          .runLoad(0);
    }
    System.out.println(
        "route,order,graftMs,deadPeers,seed,p50Ms,p99Ms,writesPerSecond,kbPerSecond,cpuPercent,graftsPerSecond");
    for (int seed = 0; seed < numbers[3]; seed++) {
      for (int deadCount : new int[] {0, numbers[0] / 15}) {
        for (Order order : Order.values()) {
          // A graft timeout of 0 stands for flooding, which has none.
          for (int graftMillis : new int[] {0, 30, 100}) {
            Route route = graftMillis == 0 ? Route.FLOODING : Route.ORIGIN_TREES;
            Setup setup =
                new Setup(
                    numbers[0],
                    numbers[1],
                    Duration.ofSeconds(numbers[2]),
                    route,
                    order,
                    Duration.ofMillis(graftMillis),
                    deadCount);
            Result result = new SocketBenchmark(setup).runLoad(seed);
            System.out.printf(
                "%s,%s,%d,%d,%d,%.1f,%.1f,%.0f,%.0f,%.2f,%.1f%n",
                route,
                order,
                graftMillis,
                deadCount,
                seed,
                result.delays().getValueAtPercentile(50) / 1e3,
                result.delays().getValueAtPercentile(99) / 1e3,
                result.writes(),
                result.bytes() / 1e3,
                result.cpuSeconds() * 100,
                result.grafts());
          }
        }
      }
    }
  }

  Result runLoad(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < setup.peerCount(); index++) {
      runners.add(new Runner(index, random.nextLong(ROUND_NANOS)));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        connectPeers(new Graph(setup.peerCount(), random));
        planLoad(random);
        startNanos = System.nanoTime() + 200_000_000;
        List<Future<Histogram>> futures =
            runners.stream().map(r -> threads.submit(r::runRounds)).toList();
        awaitConvergence(futures);
        isStopped = true;
        return collectResult(futures);
      } finally {
        isStopped = true;
      }
    } finally {
      for (Runner runner : runners) {
        for (SocketLink link : runner.peer.links) {
          link.close();
        }
      }
    }
  }

  private void connectPeers(Graph graph) throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      for (int index = 0; index < setup.peerCount(); index++) {
        for (int neighbor : graph.listNeighbors(index)) {
          if (neighbor < index) {
            SocketChannel client = SocketChannel.open(server.getLocalAddress());
            runners.get(index).peer.links.add(new SocketLink(client, setup.peerCount()));
            runners
                .get(neighbor)
                .peer
                .links
                .add(new SocketLink(server.accept(), setup.peerCount()));
          }
        }
      }
    }
  }

  /** Most edits are keystrokes; about one in seven inserts a paragraph. */
  private void planLoad(SplittableRandom random) {
    long durationNanos = setup.duration().toNanos();
    for (long nanos = 0; nanos < 2 * durationNanos; ) {
      int size = random.nextInt(7) == 0 ? random.nextInt(150, 400) : random.nextInt(30, 70);
      int author = ZipfSampler.sampleRank(random, setup.peerCount());
      runners.get(author).plannedEdits.add(new PlannedEdit(nanos, size));
      nanos += (long) (random.nextExponential() * 1e9 / setup.editsPerSecond());
    }
    int[] victims = random.ints(0, setup.peerCount()).distinct().limit(setup.deadCount()).toArray();
    for (int index = 0; index < victims.length; index++) {
      runners.get(victims[index]).deathOffsetNanos =
          durationNanos + durationNanos * index / victims.length;
    }
    activeAuthorCount.set(setup.peerCount());
  }

  private void awaitConvergence(List<Future<Histogram>> futures) throws Exception {
    long deadlineNanos = startNanos + 2 * setup.duration().toNanos() + DRAIN_TIMEOUT_NANOS;
    while (activeAuthorCount.get() > 0 || !runners.stream().allMatch(Runner::isComplete)) {
      for (Future<Histogram> future : futures) {
        if (future.isDone()) {
          future.get();
        }
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException("the survivors of " + setup + " did not converge");
      }
      Thread.sleep(100);
    }
  }

  private Result collectResult(List<Future<Histogram>> futures) throws Exception {
    Histogram delays = new Histogram(3);
    for (Future<Histogram> future : futures) {
      delays.add(future.get());
    }
    double peerSeconds =
        (setup.peerCount() - setup.deadCount()) * (setup.duration().toNanos() / 1e9);
    return new Result(
        delays,
        writeCount.doubleValue() / peerSeconds,
        byteCount.doubleValue() / peerSeconds,
        cpuNanos.doubleValue() / 1e9 / peerSeconds,
        graftCount.doubleValue() / peerSeconds);
  }

  /** Drives and observes one peer. Owned by that peer's thread, except {@link #isComplete}. */
  private final class Runner implements SocketPeer.Observer {
    final SocketPeer peer;
    final Queue<PlannedEdit> plannedEdits = new ArrayDeque<>();
    long deathOffsetNanos = Long.MAX_VALUE;
    private final Histogram delays = new Histogram(3);
    private long roundOffsetNanos;
    private long scheduledNanos;
    private volatile int[] drainVersion = new int[0];

    Runner(int index, long roundOffsetNanos) {
      peer = new SocketPeer(index, setup, this);
      this.roundOffsetNanos = roundOffsetNanos;
    }

    Histogram runRounds() throws IOException {
      long durationNanos = setup.duration().toNanos();
      runUntil(durationNanos);
      addCounters(-1);
      runUntil(Math.min(deathOffsetNanos, 2 * durationNanos));
      addCounters(1);
      if (isSurvivor()) {
        runUntil(roundOffsetNanos + 1);
        for (int origin = 0; origin < peer.version.length; origin++) {
          expectedCounters.accumulateAndGet(origin, peer.version[origin], Math::max);
        }
      }
      activeAuthorCount.decrementAndGet();
      while (isSurvivor() && !isStopped) {
        runUntil(roundOffsetNanos + 1);
        drainVersion = peer.version.clone();
      }
      return delays;
    }

    /** As in the product, a local edit starts a round and restarts the interval. */
    private void runUntil(long endOffsetNanos) throws IOException {
      while (!isStopped) {
        PlannedEdit next = plannedEdits.peek();
        long offset =
            Math.min(roundOffsetNanos, next == null ? Long.MAX_VALUE : next.offsetNanos());
        if (offset >= endOffsetNanos) {
          return;
        }
        while (getOffsetNanos() < offset) {
          LockSupport.parkNanos(offset - getOffsetNanos());
        }
        long nowOffset = getOffsetNanos();
        while (!plannedEdits.isEmpty() && plannedEdits.element().offsetNanos() <= nowOffset) {
          scheduledNanos = startNanos + plannedEdits.element().offsetNanos();
          peer.createEdit(plannedEdits.remove().payloadBytes());
        }
        peer.runRound();
        roundOffsetNanos = nowOffset + ROUND_NANOS;
      }
    }

    private long getOffsetNanos() {
      return System.nanoTime() - startNanos;
    }

    private void addCounters(int sign) {
      if (isSurvivor()) {
        for (SocketLink link : peer.links) {
          writeCount.add(sign * link.writeCount);
          byteCount.add(sign * link.byteCount);
        }
        graftCount.add(sign * peer.graftCount);
        cpuNanos.add(sign * ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
      }
    }

    private boolean isSurvivor() {
      return deathOffsetNanos == Long.MAX_VALUE;
    }

    /**
     * Returns whether this peer has died or holds every edit that a survivor held after the load.
     */
    boolean isComplete() {
      int[] version = drainVersion;
      boolean isComplete = version.length > 0;
      for (int origin = 0; origin < version.length; origin++) {
        isComplete &= version[origin] >= expectedCounters.get(origin);
      }
      return isComplete || !isSurvivor();
    }

    @Override
    public void recordCreation(WireEdit edit, int[] version) {
      creations.put(edit.id(), new Creation(edit, scheduledNanos, version.clone()));
    }

    @Override
    public void recordDelivery(WireEdit edit, int[] version) {
      Creation creation = Objects.requireNonNull(creations.get(edit.id()));
      int origin = WireEdit.getOrigin(edit.id());
      boolean isInOrder = version[origin] == creation.predecessors()[origin];
      for (int other = 0; other < version.length; other++) {
        isInOrder &= version[other] >= creation.predecessors()[other];
      }
      if (!isInOrder) {
        throw new IllegalStateException("edit " + edit.id() + " is doubled or out of causal order");
      }
      if (creation.scheduledNanos() - startNanos >= setup.duration().toNanos()) {
        delays.recordValue((System.nanoTime() - creation.scheduledNanos()) / 1000);
      }
    }

    @Override
    public WireEdit getMergedEdit(long id) {
      return Objects.requireNonNull(creations.get(id)).edit();
    }
  }
}
