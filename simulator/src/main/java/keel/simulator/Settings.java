package keel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import keel.storage.CheckpointPolicy;

/**
 * The shape of one run. Each seed enables a random subset of the faults, because one kind of fault
 * can hide the bugs that another would expose.
 */
record Settings(
    int peerCount,
    int durationMillis,
    int editCount,
    int faultCount,
    List<Fault> faults,
    int maxSyncMicros,
    int maxWorkerMicros,
    CheckpointPolicy checkpointPolicy) {

  private static final int MAX_DRAWN_PEER_COUNT = 16;

  /** Draws the settings; {@code peerCount} is 0 to draw that too. */
  static Settings draw(RandomGenerator random, int peerCount) {
    int drawnCount =
        random.nextInt(50) == 0
            ? random.nextInt(7, MAX_DRAWN_PEER_COUNT + 1)
            : random.nextInt(2, 7);
    int count = peerCount > 0 ? peerCount : drawnCount;
    List<Fault> faults = new ArrayList<>();
    double enabledFraction = random.nextDouble(0.2, 0.9);
    for (Fault fault : Fault.values()) {
      if (random.nextDouble() < enabledFraction) {
        faults.add(fault);
      }
    }
    // A long run outlasts the timeout of a silent link.
    int durationMillis = random.nextInt(10) == 0 ? 40_000 : random.nextInt(1000, 9000);
    return new Settings(
        count,
        durationMillis,
        random.nextInt(20, 90),
        faults.isEmpty() ? 0 : random.nextInt(3, 20) + count / 4,
        List.copyOf(faults),
        random.nextInt(4) == 0 ? 100_000 : 2000,
        random.nextInt(4) == 0 ? 100_000 : 5000,
        new CheckpointPolicy(
            random.nextInt(2, 40), random.nextInt(200, 4000), random.nextInt(4, 1500), 2000));
  }
}
