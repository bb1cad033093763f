package keel.storage.replica;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.HistoryPart;
import keel.core.NodeRecord;
import keel.core.Version;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.archive.DifferenceReader;
import keel.storage.archive.EditHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.CheckpointSchedule;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.checkpoint.ConflictIndexFiles;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.composition.CompositionBundle;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.log.WriteAheadLog;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.task.JobQueue;
import keel.storage.task.Tasks;
import keel.storage.transfer.CheckpointDownload;
import keel.storage.transfer.RecentHistory;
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
  private final ConflictIndexFiles conflictFiles;
  private final ConflictIndexWriter conflictWriter;
  private final AtomicLong fileNumbers;
  private final CheckpointSchedule schedule;
  private final JobQueue jobs = new JobQueue();
  private Checkpoint checkpoint;

  /** The bytes of the edits that the checkpoint lacks. */
  private long logBytes;

  private boolean mayHaveUnarchivedLogs = true;

  private volatile @Nullable CheckpointWriter runningWriter;

  Checkpointer(
      DurableReplica replica,
      Disk disk,
      StorageEnvironment environment,
      WriteAheadLog log,
      EditHistory history,
      ReplyIndex replies,
      Checkpoint checkpoint,
      ConflictIndexFiles conflictFiles,
      AtomicLong fileNumbers) {
    this.replica = replica;
    this.disk = disk;
    this.environment = environment;
    this.log = log;
    this.history = history;
    this.replies = replies;
    this.checkpoint = checkpoint;
    this.conflictFiles = conflictFiles;
    this.conflictWriter = new ConflictIndexWriter(replica, environment, conflictFiles);
    this.fileNumbers = fileNumbers;
    this.schedule = new CheckpointSchedule(environment);
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  RecentHistory createRecentHistory() {
    return new RecentHistory(
        checkpoint.store(),
        history.createLastRun(checkpoint.firstLog()),
        environment.compositionPolicy());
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

  void addComposition(long byteCount) {
    addLogBytes(byteCount);
    schedule.recordComposition();
  }

  void postponeCheckpoint() {
    schedule.postponeCheckpoint();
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
    } else if (conflictWriter.pollDue()) {
      var _ = enqueueJob(conflictWriter::writeIndex).exceptionally(this::reportFailure);
    }
  }

  /** Completes after all jobs, a flush and, if it is worthwhile, a last checkpoint. */
  CompletableFuture<Void> finishJobs() {
    return jobs.enqueue(
            () ->
                replica
                    .flush()
                    .thenCompose(_ -> checkpointBeforeClose())
                    .thenCompose(_ -> conflictWriter.writeIndex()))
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

  /**
   * Writes a checkpoint unless an earlier job leaves at most {@code maxLogBytes}. It does not fail,
   * as a merge must also proceed without one.
   */
  CompletableFuture<Void> writeUrgentCheckpoint(long maxLogBytes) {
    return enqueueJob(
            () ->
                logBytes > maxLogBytes && !schedule.isBackingOff()
                    ? checkpointIfChanged(Long.MAX_VALUE)
                    : CompletableFuture.<Void>completedFuture(null))
        .exceptionally(this::reportFailure);
  }

  /** The body of a job. */
  CompletableFuture<Void> checkpointAndArchive() {
    return checkpointIfChanged(Long.MAX_VALUE).thenCompose(_ -> archiveLogs());
  }

  /** Part of a job that another peer waits for. */
  CompletableFuture<Void> writeShortCheckpoint() {
    return checkpointIfChanged(CheckpointWriter.selectShortMergeBytes(checkpoint.store()));
  }

  /** Part of a job. */
  private CompletableFuture<Void> checkpointIfChanged(long maxMergeBytes) {
    return logBytes == 0
        ? CompletableFuture.completedFuture(null)
        : checkpoint(checkpoint.store(), maxMergeBytes);
  }

  /** The body of a job. The archive holds only edits of the checkpoint, so that may come first. */
  CompletableFuture<Void> fillGap(List<Edit> edits) {
    CompletableFuture<Void> covered =
        isCheckpointed(edits) ? CompletableFuture.completedFuture(null) : writeShortCheckpoint();
    return covered.thenCompose(
        _ -> {
          if (!isCheckpointed(edits)) {
            throw new StorageException(
                Code.HISTORY_UNAVAILABLE, "recent history is stored after the memory area");
          }
          boolean neededSpares = needsTableSpares();
          return history
              .fillGap(environment, checkpoint, edits)
              .thenCompose(
                  _ ->
                      neededSpares && !needsTableSpares()
                          ? updateTableSpares()
                          : CompletableFuture.completedFuture(null));
        });
  }

  /** The body of a job. */
  CompletableFuture<Void> splitGaps(HistoryPart part) {
    boolean hasRecentGap =
        history.listGaps().stream().anyMatch(gap -> gap.sequence() >= checkpoint.firstLog());
    CompletableFuture<Void> covered =
        hasRecentGap ? writeShortCheckpoint() : CompletableFuture.completedFuture(null);
    return covered.thenCompose(_ -> commitSplit(part));
  }

  private CompletableFuture<Void> commitSplit(HistoryPart part) {
    long firstLog = checkpoint.firstLog();
    List<Checkpoint.Gap> planned = history.planSplit(part, firstLog);
    if (history.listGaps().containsAll(planned)) {
      return CompletableFuture.completedFuture(null);
    }
    Checkpoint next =
        new Checkpoint(
            checkpoint.store(),
            checkpoint.replyTables(),
            firstLog,
            history.addFileMarkers(planned));
    return Tasks.runOnWorker(environment, () -> next.commit(disk))
        .thenRun(() -> history.replaceGaps(planned, firstLog));
  }

  private boolean isCheckpointed(List<Edit> edits) {
    SiteRanges ranges = new SiteRanges();
    edits.forEach(ranges::addEdit);
    List<Checkpoint.Gap> gaps = history.listGaps();
    gaps.removeIf(gap -> gap.sequence() < checkpoint.firstLog());
    return !EditHistory.overlapsGap(ranges, gaps);
  }

  private CompletableFuture<Void> archiveLogs() {
    return history
        .archiveLogs(environment, checkpoint)
        .thenRun(() -> mayHaveUnarchivedLogs = false)
        .thenCompose(_ -> updateTableSpares());
  }

  private boolean needsTableSpares() {
    return !history.listUncomposedGaps().isEmpty();
  }

  /** The next checkpoint or start repeats a copy that fails. */
  private CompletableFuture<Void> updateTableSpares() {
    TableMirrors spares = new TableMirrors(disk);
    List<RecordTable> tables = checkpoint.store().listTables();
    return Tasks.runOnWorker(
        environment,
        needsTableSpares() ? () -> spares.writeMissingFiles(tables) : spares::deleteFiles);
  }

  private CompletableFuture<Void> checkpoint(TableStore base, long maxMergeBytes) {
    // Pending steps stay in the log, from which they are merged again with their nodes.
    return replica
        .getForks()
        .startBetweenForks(
            () ->
                replica.getDocument().hasPendingSteps()
                    ? CompletableFuture.completedFuture(null)
                    : startCheckpoint(base, maxMergeBytes));
  }

  private CompletableFuture<Void> startCheckpoint(TableStore base, long maxMergeBytes) {
    Document document = replica.getDocument();
    if (log.getIndex().hasEdits()) {
      rotateLog(DurableReplica.computeStartDigest(document, new SiteRanges()));
    }
    Cut cut = createCut();
    DocumentSnapshot snapshot = document.createSnapshot();
    boolean needsSpares = needsTableSpares();
    return callAfterFlush(() -> commitCheckpoint(cut, base, snapshot, maxMergeBytes, needsSpares))
        .thenCompose(
            next ->
                switchCheckpoint(
                    cut, base, next, () -> document.installCheckpoint(snapshot, next.store())));
  }

  CheckpointDownload createDownload() {
    return new CheckpointDownload(
        disk,
        environment,
        replica.getManifest().manualId(),
        fileNumbers,
        (store, _) -> enqueueJob(() -> installCheckpoint(store)).thenApply(_ -> replica));
  }

  /**
   * Replaces the state by {@code received} plus the edits that it lacks. Remote edits are refused
   * meanwhile, so that none is both in the log and in the gap that the checkpoint leaves.
   */
  CompletableFuture<Void> installCheckpoint(TableStore received) {
    return replica.getForks().startBetweenForks(() -> startInstallation(received));
  }

  private CompletableFuture<Void> startInstallation(TableStore received) {
    RandomGenerator random = new SplittableRandom(environment.random().nextLong());
    Document document = Document.open(received, replica.getManifest().deviceId(), random);
    requireRebasePossible(document.getVersion());
    rotateLog(0);
    Cut cut = createCut();
    Version own = replica.getDocument().getVersion();
    cut.gaps()
        .add(
            new Checkpoint.Gap(
                cut.firstLog() - 1, SiteRanges.subtract(document.getVersion(), own).encode()));
    DifferenceReader lacking = openDifference(SiteRanges.subtract(own, document.getVersion()));
    replica.beginInstall();
    return callAfterFlush(() -> rebaseEdits(cut, received, document, lacking))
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

  /** Refuses a checkpoint that lacks edits whose steps this replica holds only in part. */
  private void requireRebasePossible(Version received) {
    long missingCount = SiteRanges.subtract(replica.getRequiredVersion(), received).countCounters();
    if (missingCount > 0) {
      throw new StorageException(
          Code.HISTORY_UNAVAILABLE,
          "the checkpoint lacks "
              + missingCount
              + " counters of the edits that this peer holds only in part");
    }
  }

  /** Returns a reader of {@code requested} whose last resort is the state of the checkpoint. */
  DifferenceReader openDifference(SiteRanges requested) {
    TableStore store = checkpoint.store();
    return history.openDifference(
        requested,
        log.getIndex(),
        environment.compositionPolicy(),
        () -> Document.open(store, 0, new SplittableRandom(0)).createSnapshot().composeState());
  }

  /** Runs on a worker. */
  private Installation rebaseEdits(
      Cut cut, TableStore received, Document document, DifferenceReader lacking)
      throws IOException {
    for (Difference next = lacking.readNext(); next != null; next = lacking.readNext()) {
      switch (next) {
        case Difference.Edits edits -> document.integrate(edits.edits());
        case Difference.Composition composition ->
            CompositionBundle.decode(composition.bytes()).members().forEach(document::merge);
      }
    }
    if (document.hasPendingSteps()) {
      throw new StorageException(
          Code.HISTORY_UNAVAILABLE, "the checkpoint lacks nodes that later edits have changed");
    }
    DocumentSnapshot snapshot = document.createSnapshot();
    // Remote edits wait for this commit, so it does not merge tables.
    return new Installation(
        document, snapshot, commitCheckpoint(cut, received, snapshot, 0, /* needsSpares= */ true));
  }

  private void rotateLog(long startDigest) {
    history.addSegment(Failures.call(() -> log.rotate(startDigest)));
  }

  private Cut createCut() {
    return new Cut(
        log.getSequence(),
        logBytes,
        environment.clock().millis(),
        checkpoint.replyTables(),
        replies.listRecentReplies(),
        history.addFileMarkers(history.listGaps()));
  }

  private <T> CompletableFuture<T> callAfterFlush(Failures.IoSupplier<T> task) {
    return replica.flush().thenCompose(_ -> Tasks.callOnWorker(environment, task));
  }

  /** Runs on a worker. */
  private Checkpoint commitCheckpoint(
      Cut cut, TableStore base, DocumentSnapshot snapshot, long maxMergeBytes, boolean needsSpares)
      throws IOException {
    try (CheckpointWriter writer = new CheckpointWriter(disk, fileNumbers, maxMergeBytes)) {
      runningWriter = writer;
      Checkpoint next =
          new Checkpoint(
              writer.writeNodes(base, snapshot),
              writer.writeReplies(
                  cut.replyTables(), cut.replies(), cut.firstLog(), cut.nowMillis()),
              cut.firstLog(),
              cut.gaps());
      if (needsSpares) {
        new TableMirrors(disk).writeMissingFiles(next.store().listTables());
      }
      writer.commit(next);
      conflictFiles.recordCheckpoint(next.store(), snapshot);
      return next;
    } finally {
      runningWriter = null;
    }
  }

  /** Moves the owner thread's state to a committed checkpoint, and deletes the obsolete tables. */
  private CompletableFuture<Void> switchCheckpoint(
      Cut cut, TableStore base, Checkpoint next, Runnable switchDocument) {
    return replica.getForks().startBetweenForks(() -> switchState(cut, base, next, switchDocument));
  }

  private CompletableFuture<Void> switchState(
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

  Void reportFailure(Throwable thrown) {
    StorageException cause = Failures.translate(thrown);
    schedule.recordFailure();
    if (cause.getCode() != Code.CLOSED) {
      replica.notifyListeners(listener -> listener.onMaintenanceFailed(cause));
    }
    return null;
  }
}
