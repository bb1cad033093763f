package keel.simulator;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import keel.core.Conflict;
import keel.core.EmptyNodeStore;
import keel.core.document.Document;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/** Checks what must hold once the faults have ended. */
record FinalChecker(Simulation simulation) {
  private static final int CONVERGENCE_MILLIS = 10_000;
  private static final int POLL_MILLIS = 50;

  /**
   * Returns the virtual milliseconds until all peers showed the same edits, with no saved one lost.
   */
  int awaitConvergence() {
    // A peer that has just been resumed still has to run its queued edits and faults.
    simulation.runFor(POLL_MILLIS);
    for (int elapsedMillis = POLL_MILLIS; ; elapsedMillis += POLL_MILLIS) {
      Violation obstacle = findObstacle();
      if (obstacle == null) {
        return elapsedMillis;
      }
      if (elapsedMillis >= CONVERGENCE_MILLIS) {
        throw obstacle;
      }
      simulation.runFor(POLL_MILLIS);
    }
  }

  /** Has the peers find and repair all remaining damage. */
  void scrubDamagedDisks() {
    for (Machine machine : simulation.machines) {
      // One at a time, as the periodic scrubs of different peers hardly ever coincide.
      for (int count = 0; count < machine.diskRecord.flippedBitCount; count++) {
        scrubDisk(machine);
      }
    }
  }

  /** A retry whose directory is gone is listed by the scrub of any other peer. */
  void checkRepetitions() {
    for (Machine machine : simulation.machines) {
      if (new RepetitionChecker(simulation, getShownEdits()).listUnlisted().isEmpty()) {
        return;
      }
      simulation.runFor(CONVERGENCE_MILLIS); // The history follows the state.
      simulation.countBranch(Branch.REPETITION_LEFT_TO_SCRUB);
      scrubDisk(machine);
    }
    new RepetitionChecker(simulation, getShownEdits()).checkListedByAnyPeer();
  }

  private void scrubDisk(Machine machine) {
    SimulatedPeer peer = Objects.requireNonNull(machine.peer);
    CompletableFuture<Void> scrub = Objects.requireNonNull(peer.replica).scrubFiles();
    simulation.network.runUntil(
        () -> peer.isStopped() || scrub.state() == Future.State.SUCCESS, CONVERGENCE_MILLIS);
    awaitConvergence();
  }

  /** Compares each converged peer with a document that integrates the edits in the order made. */
  void compareWithReference() {
    Document reference = Document.open(EmptyNodeStore.INSTANCE, 0, new SplittableRandom(0));

    for (EditRecord record : simulation.ledger.listRecords(getShownEdits())) {
      reference.integrate(List.of(record.edit()));
    }
    TreeView expectedTree = TreeView.read(reference);
    List<Conflict> expectedConflicts = reference.listConflicts();
    expectedConflicts.forEach(this::countConflict);
    for (Machine machine : simulation.machines) {
      simulation.activeMachine = machine;
      Document document = getDocument(machine);
      if (!TreeView.read(document).isEquivalent(expectedTree)
          || !document.listConflicts().equals(expectedConflicts)
          || !document.listMemoryRoots().equals(reference.listMemoryRoots())) {
        throw new Violation("P2", machine + " differs from a replay of its edits");
      }
    }
  }

  /** Cuts the power of one machine, and runs {@code keel verify} on what is left. */
  void verifyDirectory() {
    Machine machine =
        simulation.machines.get(simulation.random.nextInt(simulation.machines.size()));
    simulation.activeMachine = machine;
    machine.stopPeer(true);
    List<String> problems = new DataDirectory(machine.disk.mount()).verify().problems();
    if (!problems.isEmpty()) {
      throw new Violation("storage", String.join("; ", problems));
    }
    for (String name : machine.disk.listFiles()) {
      if (name.matches("\\d+-0\\.\\w+\\.edits")) {
        simulation.countBranch(Branch.LOG_ARCHIVED);
      } else if (name.contains("+")) {
        simulation.countBranch(Branch.ARCHIVE_FILES_MERGED);
      } else if (name.endsWith(".memory")) {
        simulation.countBranch(Branch.MEMORY_SEGMENT_WRITTEN);
      }
    }
  }

  private static Document getDocument(Machine machine) {
    return Objects.requireNonNull(Objects.requireNonNull(machine.peer).replica).getDocument();
  }

  private BitSet getShownEdits() {
    SimulatedPeer peer = Objects.requireNonNull(simulation.machines.getFirst().peer);
    return Objects.requireNonNull(peer.observation).edits();
  }

  private @Nullable Violation findObstacle() {
    for (Machine machine : simulation.machines) {
      SimulatedPeer peer = machine.peer;
      if (peer == null || peer.isClosing() || peer.hasMetDamage() || peer.observation == null) {
        return new Violation("P2", machine + " does not show the whole manual");
      }
      if (!peer.observation.edits().equals(getShownEdits())) {
        return new Violation(
            "P2", machine + " shows " + peer.observation.edits() + ", not " + getShownEdits());
      }
    }
    for (Machine machine : simulation.machines) {
      Violation loss = findLostEdit(machine, getShownEdits());
      if (loss != null) {
        return loss;
      }
    }
    return new RepetitionChecker(simulation, getShownEdits()).findUnlistedByAuthor();
  }

  private @Nullable Violation findLostEdit(Machine machine, BitSet shownEdits) {
    BitSet lost = Ledger.subtract(machine.diskRecord.promised, shownEdits);
    for (EditRecord record : simulation.ledger.listRecords(lost)) {
      if (!machine.diskRecord.damaged.get(record.index())
          && !record.dependencies().intersects(lost)) {
        return new Violation("P1", "edit " + record.index() + " of " + machine + " is lost");
      }
    }
    return null;
  }

  private void countConflict(Conflict conflict) {
    switch (conflict.kind()) {
      case REJECTED_MOVE -> simulation.countBranch(Branch.MOVE_REJECTED_FOR_CYCLE);
      case MOVED_WHILE_DELETED -> simulation.countBranch(Branch.MOVE_SURVIVED_DELETE);
      case CONCURRENT_SPLIT -> simulation.countBranch(Branch.CONCURRENT_SPLIT);
      case CONCURRENT_JOIN -> simulation.countBranch(Branch.CONCURRENT_JOIN);
      case CONCURRENT_TEXT -> simulation.countBranch(Branch.CONCURRENT_TEXT);
      default -> {}
    }
  }
}
