package keel.storage.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.archive.EditHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.CompositionBundle;
import keel.storage.file.Failures;
import keel.storage.log.LogFormat;
import keel.storage.log.LoggedComposition;
import keel.storage.log.WriteAheadLog;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;

/**
 * Logs the compositions that a fork has merged, each with a gap of its own, and shows the fork with
 * the last. A long batch takes several tasks of the owner thread, between which saves go on. The
 * logged compositions are hidden until the end, so no edit in between depends on them. Whatever has
 * been logged is shown in the end, also after a failure. Used on the owner thread.
 */
final class CompositionCommit {
  /** What a commit reads and changes. */
  record Target(
      DurableReplica replica,
      StorageEnvironment environment,
      WriteAheadLog log,
      EditHistory history,
      EditAppender edits) {}

  /** A composition, as it came or trimmed, and its bytes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Received(CompositionBundle composition, byte[] bytes) {}

  /** A composition that has added {@code gained} after the log {@code sequence}. */
  private record Logged(Received received, SiteRanges gained, long sequence) {}

  /** Bounds the time for which one task rotates logs. */
  private static final int MAX_COUNT_PER_TASK = 12;

  private final Target target;
  private final DurableReplica replica;
  private final BulkMerge merge;
  private final ArrayDeque<Received> remaining;
  private final List<Logged> logged = new ArrayList<>();
  private final SiteRanges hiddenEdits = new SiteRanges();
  private boolean isShown;

  private CompositionCommit(Target target, List<Received> batch, BulkMerge merge) {
    this.target = target;
    this.replica = target.replica;
    this.merge = merge;
    remaining = new ArrayDeque<>(batch);
  }

  /** Commits {@code merge}, which has merged {@code batch}. One composition takes no other task. */
  static CompletableFuture<Void> commitBatch(Target target, List<Received> batch, BulkMerge merge) {
    return new CompositionCommit(target, batch, merge).runTask();
  }

  static List<EncodedComposition> listMembers(List<Received> batch) {
    return CompositionBundle.listMembers(batch.stream().map(Received::composition).toList());
  }

  private CompletableFuture<Void> runTask() {
    try {
      logNext();
    } catch (RuntimeException e) {
      merge.abort();
      showLogged();
      throw e;
    }
    if (remaining.isEmpty()) {
      showLogged();
      return CompletableFuture.completedFuture(null);
    }
    target.edits.setHiddenEdits(hiddenEdits);
    // The detour lets the event loop poll its sockets.
    return Tasks.runOnWorker(target.environment, () -> {}).thenCompose(_ -> runTask());
  }

  private void logNext() {
    target.edits.checkAcceptsRemoteEdits();
    long maxByteCount = target.environment.compositionPolicy().maxEditBytes();
    long byteCount = 0;
    removeHeldCompositions(hiddenEdits);
    for (int count = 0;
        count < MAX_COUNT_PER_TASK && byteCount < maxByteCount && !remaining.isEmpty();
        count++) {
      Received received = remaining.remove();
      SiteRanges gained = computeGain(received, hiddenEdits);
      SiteRanges allGains = SiteRanges.decode(hiddenEdits.encode());
      allGains.addEncoded(gained.encode());
      removeHeldCompositions(allGains);
      logComposition(received, gained);
      byteCount += received.bytes.length;
    }
    if (remaining.isEmpty() && !logged.isEmpty() && !isShown) {
      commitFork();
    }
  }

  private void removeHeldCompositions(SiteRanges earlierGains) {
    while (!remaining.isEmpty() && computeGain(remaining.element(), earlierGains).isEmpty()) {
      remaining.remove();
    }
  }

  private SiteRanges computeGain(Received received, SiteRanges earlierGains) {
    SiteRanges gained =
        SiteRanges.subtract(
            received.composition.getRange().to(), replica.getDocument().getVersion());
    gained.removePrefixes(earlierGains);
    return gained;
  }

  /** Logs nothing if there is no space, or if it is the last and the document refuses the fork. */
  private void logComposition(Received received, SiteRanges gained) {
    WriteAheadLog log = target.log;
    // The history of these edits will be stored between two logs, which keeps the order causal.
    long sequence = log.getSequence();
    long startDigest = DurableReplica.computeStartDigest(replica.getDocument(), hiddenEdits);
    byte[] payload =
        LogFormat.encodeComposition(new LoggedComposition(gained.encode(), received.bytes));
    target.history.addSegment(Failures.call(() -> log.rotate(startDigest)));
    Failures.run(() -> log.reserveSpace(List.of(), payload.length));
    if (remaining.isEmpty()) {
      commitFork();
    }
    try {
      log.appendComposition(payload);
    } catch (StorageException e) {
      replica.fail(e);
      throw e;
    }
    logged.add(new Logged(received, gained, sequence));
    hiddenEdits.addEncoded(gained.encode());
  }

  private void commitFork() {
    merge.commit();
    isShown = true;
  }

  private void showLogged() {
    target.edits.setHiddenEdits(new SiteRanges());
    if (logged.isEmpty()) {
      return;
    }
    logged.forEach(this::addToHistory);
    if (!isShown) {
      mergeLogged();
    }
    replica.notifyListeners(ReplicaListener::onDocumentReplaced);
  }

  private void addToHistory(Logged entry) {
    byte[] gained = entry.gained.encode();
    target.edits.addUnsyncedEdits(entry.gained);
    target.history.addGap(new Checkpoint.Gap(entry.sequence, gained));
    target
        .history
        .getCompositions()
        .addReceived(
            entry.sequence,
            entry.gained,
            entry.received.composition.toDifference(entry.received.bytes));
    target.edits.countComposition(new LoggedComposition(gained, entry.received.bytes));
  }

  /** Merges the compositions that were logged before their batch failed, as on a full disk. */
  private void mergeLogged() {
    try {
      replica
          .getDocument()
          .startBulkMerge(listMembers(logged.stream().map(Logged::received).toList()))
          .mergeAndCommit();
    } catch (RuntimeException e) {
      replica.fail(
          new StorageException(
              StorageException.Code.FAILED, "merging a logged composition failed: " + e, e));
      throw e;
    }
  }
}
