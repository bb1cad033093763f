package keel.simulator.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import keel.core.Id;
import keel.simulator.network.SimulatedNetwork;

/** Records the virtual time until each of some peers holds a sampled edit. */
final class VisibilityMeter {
  record Latency(int medianMillis, int p99Millis, int maxMillis) {}

  private record Sample(Id edit, long startMicros, List<SimulatedPeer> waitingPeers) {}

  private final SimulatedNetwork network;
  private final List<Sample> samples = new ArrayList<>();
  private final IntList delays = new IntArrayList();

  VisibilityMeter(SimulatedNetwork network) {
    this.network = network;
  }

  /** Times a new edit on each of {@code observers} but its author. */
  void addSample(Id edit, List<SimulatedPeer> observers) {
    List<SimulatedPeer> waitingPeers = new ArrayList<>(observers);
    waitingPeers.removeIf(peer -> peer.replica.version.contains(edit));
    samples.add(new Sample(edit, network.getMicros(), waitingPeers));
  }

  boolean hasPendingSamples() {
    return !samples.isEmpty();
  }

  /** Call it after each millisecond. */
  void recordArrivals() {
    for (Sample sample : samples) {
      int waitingCount = sample.waitingPeers.size();
      sample.waitingPeers.removeIf(peer -> peer.replica.version.contains(sample.edit));
      for (int count = sample.waitingPeers.size(); count < waitingCount; count++) {
        delays.add((int) ((network.getMicros() - sample.startMicros) / 1000));
      }
    }
    samples.removeIf(sample -> sample.waitingPeers.isEmpty());
  }

  Latency computeLatency() {
    delays.sort(null);
    return new Latency(
        delays.getInt(delays.size() / 2),
        delays.getInt(delays.size() / 100 * 99),
        delays.getInt(delays.size() - 1));
  }
}
