package keel.simulator;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Version;
import keel.core.document.Document;
import keel.replication.ReplicationStatus;
import keel.storage.EditCursor;
import keel.storage.Replica;

/** Checks, after convergence, what the docs promise about old edits and about the status. */
record QuiescenceChecker(Simulation simulation) {
  private static final int TIMEOUT_MILLIS = 10_000;

  /** History behind lost edits waits for seconds at each hop. */
  private static final int HISTORY_TIMEOUT_MILLIS = 60_000;

  /** A peer that reports a complete history must serve every edit unchanged, in causal order. */
  void checkStoredEdits(Machine machine) {
    SimulatedPeer peer = Objects.requireNonNull(machine.peer);
    Replica replica = Objects.requireNonNull(peer.replica);
    if (!replica.hasHistory()) {
      return;
    }
    Version empty = Document.open(EmptyNodeStore.INSTANCE, 0, new SplittableRandom(0)).getVersion();
    // An edit that marks a repeated request may still await its fsync.
    simulation.network.runUntil(
        () ->
            replica.getSendableVersion().getDigest()
                == replica.getDocument().getVersion().getDigest(),
        TIMEOUT_MILLIS);
    BitSet expected = Objects.requireNonNull(peer.observation).edits();
    EditCursor cursor = replica.readEdits(empty, replica.getSendableVersion());
    CompletableFuture<List<Edit>> batch = cursor.readBatch(Integer.MAX_VALUE);
    simulation.network.runUntil(batch::isDone, TIMEOUT_MILLIS);
    BitSet served = new BitSet();
    for (Edit edit : batch.join()) {
      EditRecord record = simulation.ledger.getRecord(edit.getId());
      if (!edit.equals(record.edit()) || served.get(record.index())) {
        throw new Violation("history", machine + " has changed or repeated edit " + record.index());
      }
      BitSet missing = Ledger.subtract(record.dependencies(), served);
      if (!missing.isEmpty()) {
        throw new Violation(
            "P3", machine + " stores edit " + record.index() + " before " + missing);
      }
      served.set(record.index());
    }
    if (!served.equals(expected)) {
      throw new Violation("history", machine + " stores " + served + ", expected " + expected);
    }
  }

  /**
   * Once all peers hold the same edits, none may go on reporting a backlog or an unsent edit, or
   * lack history that no fault has destroyed.
   */
  void awaitIdleStatus() {
    for (int elapsedMillis = 0; ; elapsedMillis += 100) {
      Machine busy = simulation.machines.stream().filter(this::isBusy).findAny().orElse(null);
      if (busy == null) {
        awaitSurvivingHistory();
        return;
      }
      if (elapsedMillis >= TIMEOUT_MILLIS) {
        throw new Violation("status", busy + " reports " + getStatus(busy));
      }
      simulation.runFor(100);
    }
  }

  /** An edit of which one copy has survived must reach the history of every peer. */
  private void awaitSurvivingHistory() {
    SimulatedPeer peer = Objects.requireNonNull(simulation.machines.getFirst().peer);
    int elapsedMillis = 0;
    for (EditRecord record :
        simulation.ledger.listRecords(Objects.requireNonNull(peer.observation).edits())) {
      Predicate<Machine> storesEdit = machine -> RepetitionChecker.storesEdit(machine, record);
      while (simulation.machines.stream().anyMatch(storesEdit)
          && !simulation.machines.stream().allMatch(storesEdit)) {
        if (elapsedMillis >= HISTORY_TIMEOUT_MILLIS) {
          throw new Violation("history", "only some peers store edit " + record.index());
        }
        simulation.runFor(100);
        elapsedMillis += 100;
      }
    }
  }

  private boolean isBusy(Machine machine) {
    ReplicationStatus status = getStatus(machine);
    return status.isCatchingUp()
        || status.unsentEditCount() > 0
        || (!getReplica(machine).hasHistory() && !simulation.hasDestroyedDisk());
  }

  private static Replica getReplica(Machine machine) {
    return Objects.requireNonNull(Objects.requireNonNull(machine.peer).replica);
  }

  private static ReplicationStatus getStatus(Machine machine) {
    return Objects.requireNonNull(machine.peer).getReplicator().getStatus();
  }
}
