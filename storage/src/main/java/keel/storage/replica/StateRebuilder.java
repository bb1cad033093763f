package keel.storage.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.storage.RepairStatus;
import keel.storage.StorageEnvironment;
import keel.storage.archive.HistoryReader;
import keel.storage.checkpoint.TableReplay;
import keel.storage.disk.Disk;
import keel.storage.recovery.Recovery;
import keel.storage.segment.SiteRanges;
import keel.storage.table.TableStore;
import keel.storage.task.Tasks;

/**
 * Replaces an {@linkplain keel.core.document.Document#isComplete incomplete} state by the replay of
 * its edits, once all are stored. That completes a group of peers of which none has a complete
 * checkpoint. Used on the owner thread.
 */
final class StateRebuilder {
  private static final int RETRY_INTERVAL_SECONDS = 60 * 60;

  private final DurableReplica replica;
  private final Disk disk;
  private final StorageEnvironment environment;
  private final AtomicLong fileNumbers;
  private int secondsUntilRetry;

  StateRebuilder(
      DurableReplica replica, Disk disk, StorageEnvironment environment, AtomicLong fileNumbers) {
    this.replica = replica;
    this.disk = disk;
    this.environment = environment;
    this.fileNumbers = fileNumbers;
  }

  /** Returns {@code status}, with a note while the state is incomplete. */
  RepairStatus addNote(RepairStatus status) {
    if (replica.getDocument().isComplete()) {
      return status;
    }
    List<String> notes = new ArrayList<>(status.notes());
    notes.add(
        "a join was interrupted under an earlier release, so this peer lacks what some edits did"
            + " to deleted nodes; connect it to a peer that has those edits. Until then it serves no"
            + " join, and peers without those edits receive none of its later ones; see \"An"
            + " incomplete directory\" in docs/repair.md");
    return new RepairStatus(notes, status.waitingEditCount());
  }

  /** Is called once a second. */
  void rebuildIfDue() {
    if (!replica.getDocument().isComplete() && replica.hasHistory() && --secondsUntilRetry <= 0) {
      secondsUntilRetry = RETRY_INTERVAL_SECONDS;
      Checkpointer checkpointer = replica.getCheckpointer();
      var _ =
          checkpointer.enqueueJob(this::rebuildState).exceptionally(checkpointer::reportFailure);
    }
  }

  private CompletableFuture<Void> rebuildState() {
    if (replica.getDocument().isComplete() || !replica.hasHistory()) {
      secondsUntilRetry = 0;
      return CompletableFuture.completedFuture(null);
    }
    HistoryReader reader =
        replica.createReader(
            SiteRanges.subtract(replica.getDocument().getVersion(), FixedVersion.EMPTY));
    return replica
        .flush()
        .thenCompose(_ -> Tasks.callOnWorker(environment, () -> replayEdits(reader)))
        .thenCompose(replica.getCheckpointer()::installCheckpoint);
  }

  private TableStore replayEdits(HistoryReader reader) throws IOException {
    TableReplay replay = new TableReplay(disk, fileNumbers, TableStore.EMPTY);
    while (true) {
      List<Edit> edits = reader.readBatch(Recovery.REPLAY_BATCH_BYTES);
      if (edits.isEmpty()) {
        return replay.writeTables();
      }
      replay.applyEdits(edits);
    }
  }
}
