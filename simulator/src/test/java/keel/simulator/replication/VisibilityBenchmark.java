package keel.simulator.replication;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedNetwork;

/**
 * Measures how long a live edit takes to reach each peer, and the packets that this costs, with the
 * real replicator in virtual time. CPU time is free there, so the delay of a hop should include
 * about 0.8 ms of processing. See journal/replication-dissemination.md.
 *
 * <p>The arguments are the peer count, the edits a millisecond, the one-way delay in microseconds,
 * and one or more {@link Scenario}s.
 */
final class VisibilityBenchmark {
  private static final int SEED_COUNT = 3;
  private static final int WARM_UP_MILLIS = 3000;
  private static final int DURATION_MILLIS = 5000;
  private static final int SAMPLE_INTERVAL_MILLIS = 23;
  private static final int EDIT_BYTES = ReturningShift.EDIT_BYTES;

  enum Scenario {
    /** All peers edit equally often. */
    UNIFORM,
    /** As {@link #UNIFORM}, with three tenths of the peers behind one link of 300 Mbit/s. */
    WIFI,
    /** A peer's share of the edits follows Zipf's law. The samples come from all peers equally. */
    ZIPF,
    /** One peer makes all edits but the samples. */
    ONE_AUTHOR,
    /** As {@link #UNIFORM}, while each peer pauses for 40 ms about once in four seconds. */
    PAUSES,
    /** As {@link #UNIFORM}, while a tenth of the peers lose power, one at a time. */
    DEATHS
  }

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final int editsPerMilli;
  private final Scenario scenario;

  /** The peers that edit, are timed and never die. */
  private final List<SimulatedPeer> survivors;

  private VisibilityBenchmark(SimulatedCluster cluster, int editsPerMilli, Scenario scenario) {
    this.cluster = cluster;
    this.network = cluster.network;
    this.editsPerMilli = editsPerMilli;
    this.scenario = scenario;
    int deathCount = scenario == Scenario.DEATHS ? cluster.peers.size() / 10 : 0;
    survivors = List.copyOf(cluster.peers.subList(0, cluster.peers.size() - deathCount));
  }

  public static void main(String[] arguments) {
    for (String name : List.of(arguments).subList(3, arguments.length)) {
      Scenario scenario = Scenario.valueOf(name.toUpperCase(Locale.ROOT));
      IntStream.range(0, SEED_COUNT)
          .parallel()
          .mapToObj(seed -> runSeed(seed, arguments, scenario))
          .forEachOrdered(result -> System.out.println(name + ": " + result));
    }
  }

  private static Result runSeed(int seed, String[] arguments, Scenario scenario) {
    SimulatedCluster cluster = new SimulatedCluster(seed, Integer.parseInt(arguments[0]));
    cluster.network.delayMicros = Long.parseLong(arguments[2]);
    // The check of causal order would take most of the time.
    cluster.peers.forEach(peer -> peer.replica.recordsDependencies = false);
    return new VisibilityBenchmark(cluster, Integer.parseInt(arguments[1]), scenario).runLoad();
  }

  /** The rates are for one peer and one second; a laptop's is for both ways, with headers. */
  private record Result(
      VisibilityMeter.Latency latency, long packetRate, long byteRate, long laptopByteRate) {}

  private Result runLoad() {
    AccessLink wifi = new AccessLink(300, 10);
    List<SimulatedPeer> laptops = survivors.subList(0, survivors.size() * 3 / 10);
    if (scenario == Scenario.WIFI) {
      cluster.moveBehind(wifi, laptops);
    }
    for (int millis = 0; millis < WARM_UP_MILLIS; millis++) {
      runMilli();
    }
    List<SimulatedPeer> peers = List.copyOf(cluster.peers);
    long packetCount = network.packetCount;
    long byteCount = SimulatedPeer.countSentBytes(peers);
    long wifiByteCount = wifi.countBytes();
    int deathCount = peers.size() - survivors.size();
    VisibilityMeter meter = new VisibilityMeter(network);
    int millis = 0;
    for (; millis < DURATION_MILLIS || meter.hasPendingSamples(); millis++) {
      if (millis < DURATION_MILLIS && millis % SAMPLE_INTERVAL_MILLIS == 0) {
        meter.addSample(pickSurvivor().makeEdit(EDIT_BYTES).getId(), survivors);
      }
      if (peers.size() - cluster.peers.size()
          < Math.min(deathCount, deathCount * millis / DURATION_MILLIS + 1)) {
        cluster.killPeer(cluster.peers.getLast());
      }
      runMilli();
      meter.recordArrivals();
    }
    long peerMillis = (long) peers.size() * millis;
    return new Result(
        meter.computeLatency(),
        (network.packetCount - packetCount) * 1000 / peerMillis,
        (SimulatedPeer.countSentBytes(peers) - byteCount) * 1000 / peerMillis,
        (wifi.countBytes() - wifiByteCount) * 1000 / millis / laptops.size());
  }

  private void runMilli() {
    for (int count = 0; count < editsPerMilli; count++) {
      SimulatedPeer author =
          switch (scenario) {
            case ONE_AUTHOR -> survivors.getFirst();
            case ZIPF ->
                survivors.get(
                    (int) Math.pow(survivors.size() + 1, network.random.nextDouble()) - 1);
            default -> pickSurvivor();
          };
      author.makeEdit(EDIT_BYTES);
    }
    if (scenario == Scenario.PAUSES && network.random.nextInt(4000) < survivors.size()) {
      SimulatedPeer paused = pickSurvivor();
      paused.setPaused(true);
      network.schedule(40_000, () -> paused.setPaused(false));
    }
    network.runFor(1);
  }

  private SimulatedPeer pickSurvivor() {
    return survivors.get(network.random.nextInt(survivors.size()));
  }
}
