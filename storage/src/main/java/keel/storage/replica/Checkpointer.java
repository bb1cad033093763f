package keel.storage.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeRecord;
import keel.core.Version;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.storage.HistoryGap;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.archive.EditHistory;
import keel.storage.archive.HistoryReader;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.CheckpointSchedule;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.log.WriteAheadLog;
import keel.storage.recovery.Recovery;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.task.JobQueue;
import keel.storage.task.Tasks;
import keel.storage.transfer.CheckpointDownload;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs that change a replica's checkpoint or edit archive, one at a time. A checkpoint
 * rotates the log and takes a snapshot on the owner thread, waits until the log is durable, writes
 * and commits on a worker, and is installed on the owner thread.
 */
final class Checkpointer {
  /** What a new checkpoint covers besides the nodes, captured at a rotation of the log. */
  private record Cut(
      long firstLog,
      long logBytes,
      long nowMillis,
      List<RecordTable> replyTables,
      List<NodeRecord> replies,
      List<Checkpoint.Gap> gaps) {}

  private record Installation(
      Document document, DocumentSnapshot snapshot, Checkpoint checkpoint) {}

  private final DurableReplica replica;
  private final Disk disk;
  private final StorageEnvironment environment;
  private final WriteAheadLog log;
  private final EditHistory history;
  private final ReplyIndex replies;
  private final AtomicLong fileNumbers;
  private final CheckpointSchedule schedule;
  private final JobQueue jobs = new JobQueue();
  private Checkpoint checkpoint;

  /** The bytes of the edits that the checkpoint lacks. */
  private long logBytes;

  private boolean mayHaveUnarchivedLogs = true;
  private @Nullable String blockedJoinNote;
  private volatile @Nullable CheckpointWriter runningWriter;

  Checkpointer(
      DurableReplica replica,
      Disk disk,
      StorageEnvironment environment,
      WriteAheadLog log,
      EditHistory history,
      ReplyIndex replies,
      Checkpoint checkpoint,
      AtomicLong fileNumbers) {
    this.replica = replica;
    this.disk = disk;
    this.environment = environment;
    this.log = log;
    this.history = history;
    this.replies = replies;
    this.checkpoint = checkpoint;
    this.fileNumbers = fileNumbers;
    this.schedule = new CheckpointSchedule(environment);
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  long getLogBytes() {
    return logBytes;
  }

  boolean isLongMergeRunning() {
    CheckpointWriter writer = runningWriter;
    return writer != null && writer.hasStartedLongMerge();
  }

  void addLogBytes(long byteCount) {
    logBytes += byteCount;
  }

  void recordMerge(int editCount) {
    schedule.recordMerge(editCount);
  }

  /** Queues a job, which fails without starting if the replica is closed by its turn. */
  <T> CompletableFuture<T> enqueueJob(Supplier<CompletableFuture<T>> job) {
    CompletableFuture<T> result =
        jobs.enqueue(
            () -> {
              replica.checkOpen();
              return job.get();
            });
    var _ =
        result.whenComplete(
            (_, cause) -> {
              if (cause instanceof StorageException failure && failure.getCode() == Code.FAILED) {
                replica.fail(failure);
              }
            });
    return result;
  }

  /** Is called once a second. */
  void startCheckpointIfDue() {
    checkpoint.store().listTables().forEach(RecordTable::limitResidentPages);
    if (!jobs.isIdle()) {
      return;
    }
    if (schedule.pollDue(replica.getDocument().getChangedNodeCount(), logBytes)) {
      var _ = enqueueJob(this::checkpointAndArchive).exceptionally(this::reportFailure);
    } else if (mayHaveUnarchivedLogs && !schedule.isBackingOff()) {
      var _ = enqueueJob(this::archiveLogs).exceptionally(this::reportFailure);
    }
  }

  /** Completes after all jobs, a flush and, if it is worthwhile, a last checkpoint. */
  CompletableFuture<Void> finishJobs() {
    return jobs.enqueue(() -> replica.flush().thenCompose(_ -> checkpointBeforeClose()))
        .whenComplete((_, _) -> checkpoint.listTables().forEach(RecordTable::closeDescriptor));
  }

  private CompletableFuture<Void> checkpointBeforeClose() {
    if (!schedule.isWorthwhile(replica.getDocument().getChangedNodeCount(), logBytes)) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.completedFuture(null)
        .thenCompose(_ -> checkpointAndArchive())
        .exceptionally(this::reportFailure);
  }

  /** The body of a job. */
  CompletableFuture<Void> checkpointAndArchive() {
    return checkpointIfChanged(Long.MAX_VALUE).thenCompose(_ -> archiveLogs());
  }

  /** Part of a job. */
  CompletableFuture<Void> checkpointIfChanged(long maxMergeBytes) {
    return logBytes == 0
        ? CompletableFuture.completedFuture(null)
        : checkpoint(checkpoint.store(), maxMergeBytes);
  }

  private CompletableFuture<Void> archiveLogs() {
    return history
        .archiveLogs(environment, checkpoint.firstLog())
        .thenRun(() -> mayHaveUnarchivedLogs = false);
  }

  private CompletableFuture<Void> checkpoint(TableStore base, long maxMergeBytes) {
    Cut cut = cutLog(log.getIndex().hasEdits());
    Document document = replica.getDocument();
    DocumentSnapshot snapshot = document.createSnapshot();
    return callAfterFlush(() -> commitCheckpoint(cut, base, snapshot, maxMergeBytes))
        .thenCompose(
            next ->
                switchCheckpoint(
                    cut, base, next, () -> document.installCheckpoint(snapshot, next.store())));
  }

  /** Adds the memory area of the checkpoint that this replica joined with. */
  CompletableFuture<Void> attachMemoryArea(List<RecordTable> segments) {
    return enqueueJob(
        () -> {
          if (checkpoint.store().hasMemoryArea()) {
            throw new StorageException(Code.CLOSED, "another checkpoint was installed");
          }
          return checkpoint(checkpoint.store().withFetchedMemoryArea(segments), Long.MAX_VALUE)
              .thenRun(() -> replica.notifyListeners(ReplicaListener::onRemoteEditsUnblocked));
        });
  }

  CheckpointDownload createDownload() {
    return new CheckpointDownload(
        disk,
        environment,
        replica.getManifest().manualId(),
        fileNumbers,
        store -> enqueueJob(() -> installCheckpoint(store)).thenApply(_ -> replica));
  }

  /**
   * Replaces the state by {@code received} plus the edits that it lacks. Remote edits are refused
   * meanwhile, so that none is both in the log and in the gap that the checkpoint leaves.
   */
  private CompletableFuture<Void> installCheckpoint(TableStore received) {
    requireRebasePossible(received);
    Cut cut = cutLog(true);
    DocumentSnapshot ownState = replica.getDocument().createSnapshot();
    boolean canMergeState = checkpoint.store().hasMemoryArea();
    List<EditSegment> segments = history.listSegments();
    RandomGenerator random = new SplittableRandom(environment.random().nextLong());
    replica.beginInstall();
    return callAfterFlush(
            () -> rebaseEdits(cut, received, ownState, canMergeState, segments, random))
        .thenCompose(
            result ->
                switchCheckpoint(
                    cut,
                    received,
                    result.checkpoint(),
                    () -> {
                      history.addGap(result.checkpoint().gaps().getLast());
                      result
                          .document()
                          .installCheckpoint(result.snapshot(), result.checkpoint().store());
                      replica.replaceDocument(result.document());
                    }))
        .whenComplete((_, _) -> replica.endInstall());
  }

  /**
   * Refuses {@code received} if it lacks edits that this replica can neither replay, because they
   * are in a history gap, nor merge as a state, because it has no memory area.
   */
  private void requireRebasePossible(TableStore received) {
    if (checkpoint.store().hasMemoryArea()) {
      return;
    }
    Version receivedVersion = Document.open(received, 0, new SplittableRandom(0)).getVersion();
    List<String> missingRanges = new ArrayList<>();
    for (Checkpoint.Gap gap : history.listGaps()) {
      HistoryGap bounds = SiteRanges.decode(gap.ranges()).toHistoryGap();
      bounds
          .to()
          .forEachSite(
              (site, last) -> {
                int held =
                    Math.max(bounds.from().getCounter(site), receivedVersion.getCounter(site));
                if (held < last) {
                  missingRanges.add(new Id(site, held + 1) + " to " + new Id(site, last));
                }
              });
    }
    if (!missingRanges.isEmpty()) {
      blockedJoinNote =
          "the join is blocked: the last checkpoint offered lacks the edits "
              + String.join(", ", missingRanges)
              + ", which this peer shows but does not store. Edits saved here stay in this data"
              + " directory until a peer that has those edits connects. Do not delete the"
              + " directory; see docs/repair.md";
      throw new StorageException(Code.HISTORY_UNAVAILABLE, blockedJoinNote);
    }
  }

  /** Returns why the memory area cannot be installed, or null if no checkpoint was refused. */
  @Nullable String getBlockedJoinNote() {
    return checkpoint.store().hasMemoryArea() ? null : blockedJoinNote;
  }

  /** Runs on a worker. */
  private Installation rebaseEdits(
      Cut cut,
      TableStore received,
      DocumentSnapshot ownState,
      boolean canMergeState,
      List<EditSegment> segments,
      RandomGenerator random)
      throws IOException {
    Document document = Document.open(received, replica.getManifest().deviceId(), random);
    SiteRanges gained = SiteRanges.subtract(document.getVersion(), ownState.getVersion());
    SiteRanges lacking = SiteRanges.subtract(ownState.getVersion(), document.getVersion());
    if (canMergeState && EditHistory.overlapsGap(lacking, cut.gaps())) {
      // Neither peer stores the edits between the two states.
      document.mergeState(ownState);
    } else {
      HistoryReader reader = new HistoryReader(disk, segments, lacking);
      List<Edit> edits = reader.readBatch(Recovery.REPLAY_BATCH_BYTES);
      while (!edits.isEmpty()) {
        document.integrate(edits);
        edits = reader.readBatch(Recovery.REPLAY_BATCH_BYTES);
      }
    }
    cut.gaps().add(new Checkpoint.Gap(cut.firstLog() - 1, gained.encode()));
    DocumentSnapshot snapshot = document.createSnapshot();
    // Remote edits wait for this commit, so it does not merge tables.
    return new Installation(document, snapshot, commitCheckpoint(cut, received, snapshot, 0));
  }

  private Cut cutLog(boolean isRotationNeeded) {
    if (isRotationNeeded) {
      history.addSegment(Failures.call(log::rotate));
    }
    return new Cut(
        log.getSequence(),
        logBytes,
        environment.clock().millis(),
        checkpoint.replyTables(),
        replies.listRecentReplies(),
        history.listGaps());
  }

  private <T> CompletableFuture<T> callAfterFlush(Failures.IoSupplier<T> task) {
    return replica.flush().thenCompose(_ -> Tasks.callOnWorker(environment, task));
  }

  /** Runs on a worker. */
  private Checkpoint commitCheckpoint(
      Cut cut, TableStore base, DocumentSnapshot snapshot, long maxMergeBytes) throws IOException {
    try (CheckpointWriter writer = new CheckpointWriter(disk, fileNumbers, maxMergeBytes)) {
      runningWriter = writer;
      Checkpoint next =
          new Checkpoint(
              writer.writeNodes(base, snapshot),
              writer.writeReplies(cut.replyTables(), cut.replies(), cut.nowMillis()),
              cut.firstLog(),
              cut.gaps());
      writer.commit(next);
      return next;
    } finally {
      runningWriter = null;
    }
  }

  /** Moves the owner thread's state to a committed checkpoint, and deletes the obsolete tables. */
  private CompletableFuture<Void> switchCheckpoint(
      Cut cut, TableStore base, Checkpoint next, Runnable switchDocument) {
    List<RecordTable> previous = TableStore.concatenate(checkpoint.listTables(), base.listTables());
    checkpoint = next;
    logBytes -= cut.logBytes();
    replies.removeReplies(cut.replies());

    mayHaveUnarchivedLogs = true;
    try {
      switchDocument.run();
    } catch (RuntimeException e) {
      throw new StorageException(Code.FAILED, "installing a committed checkpoint failed: " + e, e);
    }
    return Tasks.runOnWorker(
        environment,
        () -> CheckpointWriter.deleteObsoleteTables(disk, previous, next.listTables()));
  }

  private Void reportFailure(Throwable thrown) {
    StorageException cause = Failures.translate(thrown);
    schedule.recordFailure();
    if (cause.getCode() != Code.CLOSED) {
      replica.notifyListeners(listener -> listener.onMaintenanceFailed(cause));
    }
    return null;
  }
}
