package keel.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import keel.core.Conflict;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.document.Document;
import keel.storage.Replica;
import org.jspecify.annotations.Nullable;

/** Requires that two of the converged {@code edits} with one key are listed as a conflict. */
record RepetitionChecker(Simulation simulation, BitSet edits) {
  record Repetition(EditRecord first, EditRecord second) {
    Violation createViolation() {
      return new Violation(
          "P1", "edit " + second.index() + " repeats " + second.key() + " without a conflict");
    }
  }

  /** Returns a violation if the directory that accepted a retry could list it, and has not. */
  @Nullable Violation findUnlistedByAuthor() {
    for (Repetition repetition : listUnlisted()) {
      for (Machine machine : simulation.machines) {
        if (machine.diskRecord.equals(repetition.second().disk())
            && storesEdit(machine, repetition.first())
            && storesEdit(machine, repetition.second())) {
          return repetition.createViolation();
        }
      }
    }
    return null;
  }

  /** Call it after a scrub of every peer. The hash of a key exists only in an edit's history. */
  void checkListedByAnyPeer() {
    for (Repetition repetition : listUnlisted()) {
      if (!simulation.hasDestroyedDisk()
          || (isStoredAnywhere(repetition.first()) && isStoredAnywhere(repetition.second()))) {
        throw repetition.createViolation();
      }
      simulation.countBranch(Branch.HISTORY_OF_REPETITION_LOST);
    }
  }

  /** A conflict may have been dismissed since, so this looks after each edit. */
  List<Repetition> listUnlisted() {
    List<EditRecord> records = simulation.ledger.listRecords(edits);
    Map<String, EditRecord> firstByKey = new HashMap<>();
    List<Repetition> unlisted = new ArrayList<>();
    for (EditRecord record : records) {
      EditRecord first = firstByKey.putIfAbsent(record.key(), record);
      if (first != null) {
        unlisted.add(new Repetition(first, record));
      }
    }
    Document replay = Document.open(EmptyNodeStore.INSTANCE, 0, new SplittableRandom(0));
    for (int index = 0; index < records.size() && !unlisted.isEmpty(); index++) {
      replay.integrate(List.of(records.get(index).edit()));
      for (Conflict conflict : replay.listConflicts()) {
        if (conflict.kind() == Conflict.Kind.REPEATED_REQUEST) {
          String key = simulation.ledger.getRecord(conflict.sides().getLast().entry()).key();
          unlisted.removeIf(repetition -> repetition.first().key().equals(key));
        }
      }
    }
    return unlisted;
  }

  private boolean isStoredAnywhere(EditRecord record) {
    return simulation.machines.stream().anyMatch(machine -> storesEdit(machine, record));
  }

  static boolean storesEdit(Machine machine, EditRecord record) {
    Replica replica = Objects.requireNonNull(Objects.requireNonNull(machine.peer).replica);
    Id id = record.edit().getId();
    return replica.listHistoryGaps().stream()
        .noneMatch(gap -> gap.to().contains(id) && !gap.from().contains(id));
  }
}
