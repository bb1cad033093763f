package keel.storage.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Version;
import keel.core.document.BulkEdit;
import keel.core.document.BulkMerge;
import keel.core.document.PendingEdit;
import keel.storage.EditReceipt;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.file.Failures;
import keel.storage.log.LogFormat;
import keel.storage.log.LoggedComposition;
import keel.storage.log.WriteAheadLog;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * The edit path of a replica: applies each local or remote edit to both the document and the log,
 * or to neither. Used on the owner thread.
 */
final class EditAppender {
  /** Changing a node takes about as long as inserting this many. */
  private static final int INSERTS_PER_CHANGE = 8;

  /** A replacement in a long text may have many matches. */
  private static final int CHARACTERS_PER_INSERT = 8;

  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final WriteAheadLog log;
  private final ReplyIndex replies;
  private final CommitQueue commits;
  private final Checkpointer checkpointer;

  /** The latest local edit and all that were logged after it; at first, all edits. */
  private final SiteRanges dependencies = new SiteRanges();

  /** While a checkpoint is being installed: the local edits that the new document will need. */
  private @Nullable List<Edit> editsDuringInstall;

  private SiteRanges hiddenEdits = new SiteRanges();

  /** By idempotency key, the large edits that are still being built. */
  private final Map<String, CompletableFuture<EditReceipt>> unbuiltEdits = new HashMap<>();

  EditAppender(
      DurableReplica replica,
      StorageEnvironment environment,
      WriteAheadLog log,
      ReplyIndex replies,
      CommitQueue commits,
      Checkpointer checkpointer) {
    this.replica = replica;
    this.environment = environment;
    this.log = log;
    this.replies = replies;
    this.commits = commits;
    this.checkpointer = checkpointer;
    replica
        .getDocument()
        .getVersion()
        .forEachSite((site, to) -> dependencies.addRange(site, 0, to));
  }

  /** Refuses remote edits until {@link #endInstall}. */
  void beginInstall() {
    editsDuringInstall = new ArrayList<>();
  }

  /** Returns the local edits since {@link #beginInstall}; none at a repeated call. */
  List<Edit> endInstall() {
    List<Edit> edits = editsDuringInstall == null ? List.of() : editsDuringInstall;
    editsDuringInstall = null;
    return edits;
  }

  /** Implements {@link Replica#findReceipt}. */
  @Nullable CompletableFuture<EditReceipt> findReceipt(String idempotencyKey) {
    replica.checkOpen();
    EditReceipt first =
        replies.findReceipt(idempotencyKey, checkpointer.getCheckpoint().replyTables());
    if (first == null) {
      EditReceipt waiting = replica.getSalvage().findWaitingReceipt(idempotencyKey);
      return waiting != null
          ? CompletableFuture.completedFuture(waiting)
          : unbuiltEdits.get(idempotencyKey);
    }
    // The first edit may still be waiting for its fsync.
    return log.isDurable() ? CompletableFuture.completedFuture(first) : replica.awaitSync(first);
  }

  /** Implements {@link keel.core.edit.context.UndoHistory.Store}. */
  byte @Nullable [] findInverses(Id edit) {
    return replies.findInverses(edit, checkpointer.getCheckpoint().replyTables());
  }

  /** Implements {@link Replica#submitEdit}. */
  CompletableFuture<EditReceipt> submitEdit(
      String author, List<Operation> operations, @Nullable String idempotencyKey) {
    return submitUnlessAnswered(
        idempotencyKey,
        () -> {
          UndoPlanner planner = UndoPlanner.createIfNeeded(replica, operations);
          return planner == null
              ? applyLocalEdit(author, operations, idempotencyKey)
              : applyPlannedUndo(author, operations, idempotencyKey, planner);
        });
  }

  private CompletableFuture<EditReceipt> submitUnlessAnswered(
      @Nullable String idempotencyKey,
      Failures.IoSupplier<CompletableFuture<EditReceipt>> submission) {
    try {
      replica.checkOpen();
      CompletableFuture<EditReceipt> first =
          idempotencyKey == null ? null : findReceipt(idempotencyKey);
      return first != null ? first : submission.get();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(Failures.translate(e));
    } catch (UncheckedIOException e) {
      return CompletableFuture.failedFuture(Failures.translate(e));
    } catch (RuntimeException e) {
      failIfFatal(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Without a plan, the document refuses {@code operations}. */
  private CompletableFuture<EditReceipt> applyPlannedUndo(
      String author,
      List<Operation> operations,
      @Nullable String idempotencyKey,
      UndoPlanner planner) {
    long nowMillis = environment.clock().millis();
    return Tasks.callOnWorker(environment, () -> planner.planOperations(nowMillis))
        .thenCompose(
            planned ->
                submitUnlessAnswered(
                    idempotencyKey,
                    () ->
                        applyLocalEdit(
                            author, planned.isEmpty() ? operations : planned, idempotencyKey)));
  }

  private CompletableFuture<EditReceipt> applyLocalEdit(
      String author, List<Operation> operations, @Nullable String idempotencyKey)
      throws IOException {
    List<Operation> expanded =
        operations.size() == 1 ? List.of(expandLargeUndo(operations.getFirst())) : operations;
    if (isLargeEdit(expanded)) {
      return enqueueLargeEdit(author, expanded, idempotencyKey);
    }
    long nowMillis = environment.clock().millis();
    PendingEdit pending = replica.getDocument().prepareEdit(author, operations, nowMillis);
    return logLocalEdit(pending, idempotencyKey, nowMillis);
  }

  private Operation expandLargeUndo(Operation operation) {
    return replica
        .getDocument()
        .expandLargeUndo(operation, environment.compositionPolicy().minWorkerNodeCount());
  }

  /** Only these operations name no revision and no recent edit, which a fork does not have. */
  private boolean isLargeEdit(List<Operation> operations) {
    List<NodeContent> nodes = new ArrayList<>();
    int minCount = environment.compositionPolicy().minWorkerNodeCount();
    for (Operation operation : operations) {
      switch (operation) {
        case Operation.Insert insert -> nodes.add(insert.content());
        case Operation.Base _ -> {}
        case Operation.Replace replace -> {
          int length =
              minCount > 0 ? replica.getDocument().getNode(replace.node()).text().length() : 0;
          minCount -= Math.max(INSERTS_PER_CHANGE, length / CHARACTERS_PER_INSERT);
        }
        case Operation.Revert revert -> minCount -= INSERTS_PER_CHANGE * revert.inverseCount();
        default -> {
          return false;
        }
      }
    }
    for (int index = 0; index < nodes.size() && nodes.size() < minCount; index++) {
      nodes.addAll(nodes.get(index).children());
    }
    return nodes.size() >= minCount;
  }

  private CompletableFuture<EditReceipt> enqueueLargeEdit(
      String author, List<Operation> operations, @Nullable String idempotencyKey) {
    CompletableFuture<EditReceipt> receipt =
        replica.getForks().enqueue(() -> buildOnWorker(author, operations, idempotencyKey));
    if (idempotencyKey != null) {
      unbuiltEdits.put(idempotencyKey, receipt);
      var _ = receipt.whenComplete((_, _) -> unbuiltEdits.keySet().remove(idempotencyKey));
    }
    return receipt;
  }

  private CompletableFuture<EditReceipt> buildOnWorker(
      String author, List<Operation> operations, @Nullable String idempotencyKey) {
    replica.checkOpen();
    long nowMillis = environment.clock().millis();
    BulkEdit pending = replica.getDocument().startBulkEdit(nowMillis);
    return Tasks.runOnWorker(environment, () -> pending.build(author, operations))
        .thenCompose(
            _ -> {
              replica.checkOpen();
              return Failures.call(() -> logLocalEdit(pending, idempotencyKey, nowMillis));
            })
        .whenComplete((_, _) -> pending.abort());
  }

  private CompletableFuture<EditReceipt> logLocalEdit(
      PendingEdit pending, @Nullable String idempotencyKey, long nowMillis) throws IOException {
    if (idempotencyKey != null) {
      pending.setRequestHash(replies.hashKey(idempotencyKey));
    }
    Edit edit = pending.getEdit();
    List<Edit> edits = List.of(edit);
    EditReceipt receipt = new EditReceipt(edit.getId(), pending.getCreated());
    byte[] reply =
        idempotencyKey == null
            ? null
            : ReplyIndex.encodeReply(idempotencyKey, receipt, pending.getInverses(), nowMillis);
    byte[] localFields = LogFormat.encodeLocalFields(dependencies, reply);
    try {
      log.reserveSpace(edits, localFields.length);
      log.appendEdits(edits, localFields);
    } catch (IOException | RuntimeException e) {
      pending.abort();
      throw e;
    }
    CompletableFuture<EditReceipt> future = commits.addWaiter(log.getLastTicket(), edit, receipt);
    if (reply != null) {
      replies.addReply(reply);
    }
    if (editsDuringInstall != null) {
      editsDuringInstall.add(edit);
    }
    dependencies.clear();
    countEdits(edits);
    log.requestSync();
    try {
      pending.commit();
      replica.notifyListeners(listener -> listener.onLocalEditApplied(edit));
    } catch (RuntimeException e) {
      // The edit is logged, so an ordinary refusal, which promises no change, would be false.
      replica.fail(new StorageException(Code.FAILED, "committing " + edit + " failed: " + e, e));
    }
    return future;
  }

  /** Implements {@link Replica#appendRemoteEdits}. */
  void appendRemoteEdits(List<Edit> edits) {
    replica.checkOpen();
    List<Edit> newEdits = removeDuplicates(edits);
    if (newEdits.isEmpty()) {
      return;
    }
    checkAcceptsRemoteEdits();
    if (!hiddenEdits.isEmpty() && newEdits.stream().anyMatch(hiddenEdits::contains)) {
      throw new ArchiveUnavailableException("a composition is being logged; retry after it");
    }
    try {
      log.reserveSpace(newEdits, 0);
    } catch (IOException e) {
      throw Failures.translate(e);
    }
    try {
      replica.getDocument().integrate(newEdits);
    } catch (RuntimeException e) {
      failIfFatal(e);
      Version version = replica.getDocument().getVersion();
      newEdits.removeIf(edit -> !version.contains(edit.getId()));
      if (!replica.hasFailed() && !newEdits.isEmpty()) {
        logRemoteEdits(newEdits);
      }
      throw e;
    }
    logRemoteEdits(newEdits);
  }

  /** Shows and logs a remote edit that workers have merged, unless it has arrived meanwhile. */
  void commitRemoteEdit(Edit edit, BulkMerge merge) {
    checkAcceptsRemoteEdits();
    if (!replica.getDocument().getVersion().contains(edit.getId())) {
      Failures.run(() -> log.reserveSpace(List.of(edit), 0));
      merge.commit();
      logRemoteEdits(List.of(edit));
      replica.notifyListeners(ReplicaListener::onDocumentReplaced);
    }
  }

  private List<Edit> removeDuplicates(List<Edit> edits) {
    Version version = replica.getDocument().getVersion();
    SiteRanges seen = new SiteRanges();
    List<Edit> newEdits = new ArrayList<>(edits.size());
    for (Edit edit : edits) {
      if (edit.lastCounter() > version.getCounter(edit.site())
          && edit.lastCounter() > seen.getLastCounter(edit.site())) {
        seen.addEdit(edit);
        newEdits.add(edit);
      }
    }
    return newEdits;
  }

  private void logRemoteEdits(List<Edit> edits) {
    try {
      log.appendEdits(edits, null);
    } catch (StorageException e) {
      replica.fail(e);
      throw e;
    }
    SiteRanges ranges = new SiteRanges();
    edits.forEach(ranges::addEdit);
    addUnsyncedEdits(ranges);
    countEdits(edits);
    replica.notifyListeners(listener -> listener.onEditsSendable(edits, false));
  }

  /** Records the received edits of the latest log record. */
  void addUnsyncedEdits(SiteRanges ranges) {
    commits.addRemoteEdits(log.getLastTicket(), ranges);
  }

  /**
   * Sets the edits that a {@link CompositionCommit} has logged, and that must not be logged again.
   */
  void setHiddenEdits(SiteRanges ranges) {
    hiddenEdits = ranges;
  }

  void checkAcceptsRemoteEdits() {
    replica.checkOpen();
    if (editsDuringInstall != null) {
      throw new ArchiveUnavailableException("a checkpoint is being installed; retry after it");
    }
  }

  /** Accounts for a logged or replayed composition. */
  void countComposition(LoggedComposition composition) {
    dependencies.addEncoded(composition.gained());
    checkpointer.addComposition(composition.bytes().length);
  }

  /** Accounts for logged or replayed edits. */
  void countEdits(List<Edit> edits) {
    long byteCount = 0;
    for (Edit edit : edits) {
      dependencies.addEdit(edit);
      byteCount += edit.bytes().length;
    }

    checkpointer.addLogBytes(byteCount);
  }

  /** On the edit path, a storage exception is a failed write or a corrupt table. */
  private void failIfFatal(RuntimeException thrown) {
    if (thrown instanceof StorageException cause && cause.getCode() != Code.CLOSED) {
      replica.fail(cause);
    }
  }
}
