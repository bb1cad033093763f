package keel.simulator;

import java.util.random.RandomGenerator;
import keel.storage.Replica;

/**
 * Isolates a machine with its inviter, so that they make edits which nobody else has. The machine
 * then joins again, and {@code stopSource} runs as soon as it has stored the live part, or else as
 * soon as the join counts.
 */
record SourceLoss(
    Simulation simulation, Machine joiner, Runnable emptyJoinerDisk, Runnable stopSource) {
  /** No other fault uses this side of a partition. */
  private static final int SIDE = 9;

  void start(RandomGenerator random) {
    joiner.setSide(SIDE);
    simulation.getInviter(joiner).setSide(SIDE);
    simulation.scheduleWhileFaulty(
        1 + random.nextInt(simulation.settings.durationMillis() / 2),
        () -> {
          emptyJoinerDisk.run();
          awaitProgress(random.nextBoolean());
        });
  }

  private void awaitProgress(boolean needsWholeCheckpoint) {
    SimulatedPeer peer = joiner.peer;
    Replica replica = peer == null ? null : peer.replica;
    if (replica == null && (needsWholeCheckpoint || !hasLivePart())) {
      simulation.scheduleWhileFaulty(1, () -> awaitProgress(needsWholeCheckpoint));
    } else if (replica == null || !replica.hasHistory()) {
      simulation.countBranch(
          replica == null
              ? Branch.SOURCE_LOST_BEFORE_MEMORY_AREA
              : Branch.SOURCE_LOST_BEFORE_HISTORY);
      stopSource.run();
      joiner.crashAndRestart(false); // Drops the chunks that are in flight.
      joiner.setSide(0);
    }
  }

  private boolean hasLivePart() {
    return joiner.disk.listFiles().stream().anyMatch(name -> name.endsWith(".live"));
  }
}
