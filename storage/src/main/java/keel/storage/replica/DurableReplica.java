package keel.storage.replica;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.core.document.Document;
import keel.storage.CheckpointReceiver;
import keel.storage.CheckpointSource;
import keel.storage.DifferenceCursor;
import keel.storage.EditCursor;
import keel.storage.EditReceipt;
import keel.storage.Manifest;
import keel.storage.RepairStatus;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.StorageSizes;
import keel.storage.StoredEdits;
import keel.storage.archive.DifferenceReader;
import keel.storage.archive.EditHistory;
import keel.storage.archive.HistoryReader;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.file.DeviceIds;
import keel.storage.file.DeviceIds.Relation;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.MonitoredDisk;
import keel.storage.log.LogContent;
import keel.storage.log.WriteAheadLog;
import keel.storage.recovery.Recovery;
import keel.storage.repair.ArchiveOrder;
import keel.storage.repair.RepetitionSearch;
import keel.storage.repair.Scrubber;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;
import keel.storage.task.Tasks;
import keel.storage.transfer.CheckpointDownload;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an open replica and their life cycle. {@link EditAppender} is its edit path, and
 * {@link Checkpointer} does its background work. Between calls, the document holds exactly the
 * edits of the checkpoint and the logs. Used on the owner thread.
 */
public final class DurableReplica implements Replica {
  private static final int SCRUB_INTERVAL_SECONDS = 6 * 60 * 60;

  private final MonitoredDisk disk;
  private final Closeable lock;
  private final StorageEnvironment environment;
  private final Manifest manifest;
  private final DeviceIds deviceIds;
  private final WriteAheadLog log;
  private final EditHistory history;
  private final ReplyIndex replies;
  private final CommitQueue commits;
  private final Checkpointer checkpointer;
  private final CheckpointServer server;
  private final List<ReplicaListener> listeners = new CopyOnWriteArrayList<>();
  private final EditAppender appender;
  private final CompositionAppender compositions;
  private final ForkQueue forks = new ForkQueue();
  private final SalvageQueue salvage;
  private final RepetitionMarks marks = new RepetitionMarks(this);
  private final ReturnedEdits returnedEdits;
  private final StateRebuilder rebuilder;
  private final ManifestRestorer manifestRestorer;

  /** The first scrub is early, because a laptop may never run for a whole interval. */
  private int secondsUntilScrub = SCRUB_INTERVAL_SECONDS / 12;

  private Document document;

  private @Nullable CheckpointDownload download;
  private @Nullable StorageException failure;
  private @Nullable StorageException reportedDamage;
  private @Nullable CompletableFuture<Void> closed;

  /** Takes ownership of {@code lock} if it returns normally. */
  public DurableReplica(
      MonitoredDisk disk,
      Closeable lock,
      StorageEnvironment environment,
      Recovery recovery,
      AtomicLong fileNumbers)
      throws IOException {
    this.disk = disk;
    this.lock = lock;
    this.environment = environment;
    manifest = recovery.manifest();
    document = recovery.document();
    history = recovery.history();
    deviceIds = new DeviceIds(manifest.deviceId(), disk.listFiles());
    replies = new ReplyIndex(deviceIds.listIds(Relation.OWN, Relation.RETIRED));
    commits = new CommitQueue(() -> getDocument().getVersion());
    fileNumbers.accumulateAndGet(recovery.lastFileNumber(), Math::max);
    recovery.prepareForWriting(disk);
    log =
        new WriteAheadLog(
            disk,
            environment,
            recovery.readAllLogs(disk),
            computeStartDigest(document, new SiteRanges()),
            (int) recovery.lastFileNumber(),
            this::completeCommits,
            this::fail);
    checkpointer =
        new Checkpointer(
            this,
            disk,
            environment,
            log,
            history,
            replies,
            recovery.checkpoint(),
            recovery.conflictFiles(),
            fileNumbers);
    server = new CheckpointServer(environment, manifest, checkpointer);
    manifestRestorer = new ManifestRestorer(disk, environment, manifest);
    rebuilder = new StateRebuilder(this, disk, environment, fileNumbers);
    appender = new EditAppender(this, environment, log, replies, commits, checkpointer);
    compositions = new CompositionAppender(this, environment, log, history, appender);
    document.getUndoHistory().setStore(appender::findInverses);
    for (LogContent content : recovery.logs()) {
      content.replies().stream().filter(this::isOwnReply).forEach(replies::addReply);
      if (content.composition() != null) {
        appender.countComposition(content.composition());
      }
      appender.countEdits(content.edits());
    }
    returnedEdits = new ReturnedEdits(this, environment, replies, marks);
    salvage = new SalvageQueue(this, disk, environment, returnedEdits);
    listeners.add(returnedEdits);
    recovery.logs().forEach(content -> returnedEdits.examineEdits(content.edits()));
    returnedEdits.examineLatestRequests();
    var _ = disk.getDamage().thenAcceptAsync(this::reportDamage, environment.owner());
  }

  /** The document is intact, so a checkpoint first saves the edits of a damaged log. */
  private void reportDamage(StorageException cause) {
    var _ =
        writeCheckpoint()
            .whenComplete(
                (_, _) -> {
                  reportedDamage = cause;
                  notifyListeners(listener -> listener.onDamageFound(cause));
                });
  }

  /**
   * Returns the argument of {@link WriteAheadLog#rotate} once {@code state} holds {@code added}.
   */
  static long computeStartDigest(Document state, SiteRanges added) {
    return state.isComplete() ? added.addToDigest(state.getVersion().getDigest()) : 0;
  }

  /** Restores the idempotency keys of those of {@code edits} that this device has made. */
  void restoreKeys(List<Edit> edits) {
    returnedEdits.examineEdits(edits);
  }

  /** Returns whether this directory has made the edits of {@code site}, under any device id. */
  boolean isOwnSite(long site) {
    return deviceIds.hasSite(document, site, Relation.OWN);
  }

  /** Returns false for a reply that came with the files of the directory that this is a copy of. */
  boolean isOwnReply(byte[] reply) {
    return !deviceIds.hasSite(
        document, ReplyIndex.decodeReceipt(reply).edit().site(), Relation.ORIGINAL);
  }

  SalvageQueue getSalvage() {
    return salvage;
  }

  /**
   * Applies the salvaged edits, or fails this replica, so that no start shows less than was saved.
   */
  public void requireSalvagedEdits() {
    salvage.applyEdits();
    StorageException met = failure != null ? failure : salvage.getStorageFailure();
    if (met != null) {
      String kept = " the edits of a repair; they are kept in " + disk;
      StorageException cause =
          new StorageException(
              met.getCode(),
              met.getCode() == Code.DISK_FULL
                  ? "the disk is too full to reapply"
                      + kept
                      + ", so free some space elsewhere and start the peer again"
                  : "cannot reapply" + kept + " for the next start: " + met.getMessage(),
              met);
      fail(cause);
      log.close();
      throw cause;
    }
  }

  @Override
  public Manifest getManifest() {
    return manifest;
  }

  @Override
  public Document getDocument() {
    return document;
  }

  @Override
  public void addListener(ReplicaListener listener) {
    listeners.add(listener);
    StorageException damage = reportedDamage;
    if (damage != null) {
      environment.owner().execute(() -> listener.onDamageFound(damage));
    }
    StorageException cause = failure;
    if (cause != null) {
      environment.owner().execute(() -> listener.onFailed(cause));
    }
  }

  @Override
  public CompletableFuture<EditReceipt> submitEdit(
      String author, List<Operation> operations, @Nullable String idempotencyKey) {
    return appender.submitEdit(author, operations, idempotencyKey);
  }

  @Override
  public @Nullable CompletableFuture<EditReceipt> findReceipt(String idempotencyKey) {
    return appender.findReceipt(idempotencyKey);
  }

  @Override
  public void appendRemoteEdits(List<Edit> edits) {
    appender.appendRemoteEdits(edits);
  }

  @Override
  public CompletableFuture<Void> mergeComposition(byte[] bytes, Version published) {
    return compositions.mergeComposition(bytes, published);
  }

  @Override
  public CompletableFuture<Void> mergeLargeEdit(Edit edit) {
    return compositions.mergeLargeEdit(edit);
  }

  @Override
  public @Nullable DifferenceCursor readDifference(
      EditRange range, boolean maySendState, boolean mayCompose) {
    SiteRanges requested = selectSendable(range.from(), range.to());
    if (!(maySendState && document.isComplete())
        && EditHistory.overlapsGap(requested, history.listUncomposedGaps())) {
      return null;
    }
    DifferenceReader reader = checkpointer.openDifference(requested);
    if (mayCompose) {
      return new ComposingCursor(reader, environment);
    }
    return () ->
        Tasks.callOnWorker(environment, () -> Optional.ofNullable(reader.readNextForLag()))
            .<@Nullable Difference>thenApply(next -> next.orElse(null));
  }

  @Override
  public List<EditRange> listHistoryGaps() {
    return history.listGapRanges();
  }

  @Override
  public Version getRequiredVersion() {
    FixedVersion.Builder required = new FixedVersion.Builder();
    if (!document.isComplete()) {
      for (Checkpoint.Gap gap : history.listUncomposedGaps()) {
        SiteRanges.decode(gap.ranges()).toEditRange().to().forEachSite(required);
      }
    }
    return required.build();
  }

  @Override
  public int getDurableCounter(long site) {
    return commits.getDurableCounter(site);
  }

  @Override
  public Version getSendableVersion() {
    return commits;
  }

  @Override
  public boolean canReadEdits(Version from, Version to) {
    return history.hasEdits(selectSendable(from, to));
  }

  @Override
  public EditCursor readEdits(Version from, Version to) {
    HistoryReader reader = createReader(selectSendable(from, to));
    return maxBytes -> Tasks.callOnWorker(environment, () -> reader.readBatch(maxBytes));
  }

  @Override
  public CompletableFuture<@Nullable Edit> findEdit(Id id) {
    if (!commits.contains(id)) {
      return CompletableFuture.completedFuture(null);
    }
    StoredEdits edits = getStoredEdits();
    return Tasks.callOnWorker(environment, () -> edits.findEdits(List.of(id)))
        .thenApply(found -> found.get(id));
  }

  @Override
  public StoredEdits getStoredEdits() {
    return history.createStoredEdits(log.getIndex());
  }

  private SiteRanges selectSendable(Version from, Version to) {
    SiteRanges ranges = new SiteRanges();
    to.forEachSite(
        (site, counter) ->
            ranges.addRange(
                site, from.getCounter(site), Math.min(counter, commits.getCounter(site))));
    return ranges;
  }

  HistoryReader createReader(SiteRanges requested) {
    List<EditSegment> segments = history.listSegments();
    segments.add(log.getIndex().createSegment());
    return new HistoryReader(disk, segments, requested);
  }

  @Override
  public boolean hasHistory() {
    return history.listGaps().isEmpty();
  }

  @Override
  public CompletableFuture<Void> appendHistory(List<Edit> edits) {
    List<Edit> copy = List.copyOf(edits);
    return returnedEdits
        .examineHistory(copy)
        .thenCompose(_ -> checkpointer.enqueueJob(() -> checkpointer.fillGap(copy)));
  }

  @Override
  public @Nullable HistoryCursor readStoredEdits(EditRange range) {
    SiteRanges requested = selectSendable(range.from(), range.to());
    long missingCount =
        history.listGaps().stream().mapToLong(gap -> requested.countOverlap(gap.ranges())).sum();
    if (missingCount == requested.countCounters()) {
      return null;
    }
    HistoryReader reader =
        new HistoryReader(disk, history.listSegmentsAndGaps(log.getIndex()), requested);
    return maxBytes -> Tasks.callOnWorker(environment, () -> reader.readPart(maxBytes));
  }

  @Override
  public CompletableFuture<Void> splitHistoryGaps(HistoryPart part) {
    return checkpointer.enqueueJob(() -> checkpointer.splitGaps(part));
  }

  @Override
  public boolean hasMemoryArea() {
    return checkpointer.getCheckpoint().store().hasMemoryArea();
  }

  @Override
  public CompletableFuture<CheckpointSource> openCheckpointSource(long resumedId) {
    return document.isComplete()
        ? server.openJoinSource(resumedId)
        : CompletableFuture.failedFuture(
            new StorageException(
                Code.HISTORY_UNAVAILABLE, "this peer's memory area is incomplete"));
  }

  @Override
  public CheckpointReceiver receiveCheckpoint() {
    CheckpointDownload next = checkpointer.createDownload();
    if (download != null) {
      download.close();
    }
    download = next;
    if (closed != null) {
      next.close();
    }
    return next;
  }

  CompletableFuture<Void> mergeSalvagedComposition(byte[] bytes) {
    return forks.enqueue(() -> compositions.mergeImmediately(bytes));
  }

  ForkQueue getForks() {
    return forks;
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  /** Refuses remote edits until {@link #endInstall}. */
  void beginInstall() {
    appender.beginInstall();
  }

  /** Adds the local edits since {@link #beginInstall} to {@code next}, and switches to it. */
  void replaceDocument(Document next) {
    next.integrate(appender.endInstall());
    next.getUndoHistory().addAll(document.getUndoHistory());
    document = next;
    notifyListeners(ReplicaListener::onDocumentReplaced);
  }

  void endInstall() {
    appender.endInstall();
    notifyListeners(ReplicaListener::onRemoteEditsUnblocked);
  }

  @Override
  public void postponeCheckpoint() {
    checkpointer.postponeCheckpoint();
  }

  @Override
  public void runMaintenance() {
    // A failed replica is still read until its process has closed it.
    checkpointer.getCheckpoint().listTables().forEach(RecordTable::expireChecks);
    if (failure == null && closed == null) {
      salvage.applyEdits();
      if (--secondsUntilScrub == 0) {
        secondsUntilScrub = SCRUB_INTERVAL_SECONDS;
        var _ = scrubFiles();
      }
      var _ = marks.saveMarks();
      log.runMaintenance();
      var _ = manifestRestorer.checkFile();
      server.expireImages();
      rebuilder.rebuildIfDue();
      checkpointer.startCheckpointIfDue();
    }
  }

  @Override
  public CompletableFuture<Void> flush() {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    return log.isDurable() ? CompletableFuture.completedFuture(null) : awaitSync(null);
  }

  /** Returns a future that yields {@code result} once the whole log is durable. */
  <T> CompletableFuture<T> awaitSync(@Nullable T result) {
    CompletableFuture<T> future = commits.addWaiter(log.getLastTicket(), null, result);
    log.requestSync();
    return future;
  }

  private void completeCommits(long ticket) {
    if (failure == null) {
      commits.completeWaiters(
          ticket, edits -> notifyListeners(listener -> listener.onEditsSendable(edits, true)));
    }
  }

  @Override
  public CompletableFuture<Void> writeCheckpoint() {
    return checkpointer.enqueueJob(checkpointer::checkpointAndArchive);
  }

  @Override
  public CompletableFuture<Void> scrubFiles() {
    // As a job, so that no checkpoint deletes a file meanwhile.
    return checkpointer
        .enqueueJob(
            () -> {
              List<EditSegment> segments = history.listSegments();
              segments.add(log.getIndex().createSegment());
              return Tasks.runOnWorker(environment, () -> Scrubber.checkFiles(disk, segments))
                  .thenCompose(
                      _ ->
                          Tasks.callOnWorker(
                              environment, new RepetitionSearch(disk, segments)::findGroups));
            })
        .thenAccept(groups -> groups.forEach(marks::addGroup))
        .thenCompose(_ -> marks.saveMarks())
        .thenCompose(_ -> Tasks.runOnWorker(environment, new ArchiveOrder(disk)::checkFiles));
  }

  @Override
  public boolean isSalvagingHistory() {
    return salvage.mayFillHistoryGap();
  }

  @Override
  public RepairStatus getRepairStatus() {
    return rebuilder.addNote(salvage.getStatus());
  }

  @Override
  public CompletableFuture<StorageSizes> measureSizes() {
    return Tasks.callOnWorker(environment, () -> DiskFiles.measureSizes(disk));
  }

  @Override
  public CompletableFuture<Void> close() {
    if (closed != null) {
      return closed;
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    closed = result;
    log.prepareClose();
    CompletableFuture<Void> downloadClosed =
        download == null ? CompletableFuture.completedFuture(null) : download.closeAndDrain();
    var _ =
        downloadClosed
            .thenCompose(_ -> manifestRestorer.checkFile())
            .thenCompose(_ -> checkpointer.finishJobs())
            .whenComplete(
                (_, cause) -> {
                  log.close();

                  DiskFiles.closeQuietly(lock);
                  if (cause == null) {
                    result.complete(null);
                  } else {
                    result.completeExceptionally(Failures.translate(cause));
                  }
                });
    return result;
  }

  boolean hasFailed() {
    return failure != null;
  }

  void checkOpen() {
    if (failure != null) {
      throw failure;
    }
    if (closed != null) {
      throw new StorageException(Code.CLOSED, "the peer is shutting down");
    }
  }

  /** An exception from a listener must not look like a failure of a committed operation. */
  void notifyListeners(Consumer<ReplicaListener> notification) {
    for (ReplicaListener listener : listeners) {
      try {
        notification.accept(listener);
      } catch (RuntimeException e) {
        environment
            .owner()
            .execute(
                () -> {
                  throw e;
                });
      }
    }
  }

  void fail(StorageException cause) {
    if (failure == null) {
      failure = cause;
      commits.failWaiters(cause);
      notifyListeners(listener -> listener.onFailed(cause));
    }
  }
}
