package keel.storage.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.archive.EditHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.BlockPipeline;
import keel.storage.composition.CompositionCodec;
import keel.storage.file.Failures;
import keel.storage.log.LogFormat;
import keel.storage.log.LoggedComposition;
import keel.storage.log.WriteAheadLog;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Merges received compositions. A worker validates each and merges it into a fork of the document;
 * the owner thread then shows the result and logs the bytes that came, or does neither.
 * Compositions that wait in a row are merged together. Used on the owner thread.
 */
final class CompositionAppender {
  /** A composition that waits for its merge. */
  private static final class Request {
    final byte[] bytes;
    final CompletableFuture<EncodedComposition> composition;

    /** The request that directly follows, with no large edit between. */
    @Nullable Request next;

    boolean isMerged;

    /** Whether a batch with this request has failed, perhaps because of another. */
    boolean hasFailedInBatch;

    Request(byte[] bytes, CompletableFuture<EncodedComposition> composition) {
      this.bytes = bytes;
      this.composition = composition;
    }

    /** A whole state is merged alone. */
    boolean canShareFork() {
      return !hasFailedInBatch
          && composition.state() == Future.State.SUCCESS
          && composition.join().getEditCount() > 0;
    }
  }

  /** Holds a heavy shift. The decoded steps take about four times as much memory. */
  private static final int MAX_BATCH_BYTES = 20 << 20;

  /** Bounds the time for which the owner thread rotates logs. */
  private static final int MAX_BATCH_COUNT = 128;

  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final WriteAheadLog log;
  private final EditHistory history;
  private final EditAppender edits;
  private @Nullable Request lastRequest;

  CompositionAppender(
      DurableReplica replica,
      StorageEnvironment environment,
      WriteAheadLog log,
      EditHistory history,
      EditAppender edits) {
    this.replica = replica;
    this.environment = environment;
    this.log = log;
    this.history = history;
    this.edits = edits;
  }

  /** Implements {@link keel.storage.Replica#mergeComposition}. */
  CompletableFuture<Void> mergeComposition(byte[] bytes) {
    Request request =
        new Request(
            bytes, Tasks.callOnWorker(environment, () -> CompositionCodec.decompress(bytes)));
    if (lastRequest != null) {
      lastRequest.next = request;
    }
    lastRequest = request;
    return replica
        .getForks()
        .enqueueMerge(() -> request.composition.thenCompose(_ -> mergeWithSuccessors(request)));
  }

  /** As {@link #mergeComposition}, but on this thread, so that a start shows the result at once. */
  CompletableFuture<Void> mergeImmediately(byte[] bytes) {
    Request request =
        new Request(bytes, CompletableFuture.completedFuture(CompositionCodec.decompress(bytes)));
    BulkMerge merge = replica.getDocument().startBulkMerge(request.composition.join());
    try {
      merge.mergeBlocks();
      commitBatch(List.of(request), merge);
    } finally {
      merge.abort();
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Implements {@link keel.storage.Replica#mergeLargeEdit}. */
  CompletableFuture<Void> mergeLargeEdit(Edit edit) {
    lastRequest = null;
    CompletableFuture<EncodedComposition> composed =
        Tasks.callOnWorker(environment, () -> Composer.composeEdits(List.of(edit)));
    return replica
        .getForks()
        .enqueueMerge(
            () ->
                composed.thenCompose(
                    composition ->
                        mergeOnFork(
                            List.of(composition), merge -> edits.commitRemoteEdit(edit, merge))));
  }

  private CompletableFuture<Void> mergeWithSuccessors(Request first) {
    if (first.equals(lastRequest)) {
      lastRequest = null;
    }
    if (first.isMerged) {
      return CompletableFuture.completedFuture(null);
    }
    List<Request> batch = selectBatch(first);
    return mergeBatch(batch)
        .exceptionallyCompose(
            failure -> {
              if (batch.size() == 1) {
                return CompletableFuture.failedFuture(failure);
              }
              batch.forEach(request -> request.hasFailedInBatch = true);
              return mergeBatch(List.of(first));
            });
  }

  private List<Request> selectBatch(Request first) {
    List<Request> batch = new ArrayList<>();
    long byteCount = 0;
    for (Request request = first;
        request != null && request.canShareFork() && batch.size() < MAX_BATCH_COUNT;
        request = request.next) {
      byteCount += request.bytes.length;
      if (byteCount > MAX_BATCH_BYTES) {
        break;
      }
      batch.add(request);
    }
    // Only the commit of an incomplete document can be refused.
    return batch.isEmpty() || !replica.getDocument().isComplete() ? List.of(first) : batch;
  }

  private CompletableFuture<Void> mergeBatch(List<Request> batch) {
    return mergeOnFork(listCompositions(batch), merge -> commitBatch(batch, merge));
  }

  private static List<EncodedComposition> listCompositions(List<Request> requests) {
    return requests.stream().map(request -> request.composition.join()).toList();
  }

  private CompletableFuture<Void> mergeOnFork(
      List<EncodedComposition> compositions, Consumer<BulkMerge> commit) {
    edits.checkAcceptsRemoteEdits();
    BulkMerge merge = replica.getDocument().startBulkMerge(compositions);
    return Tasks.runOnWorker(
            environment,
            () -> merge.mergeBlocks(next -> BlockPipeline.mergeBlocks(next, environment.worker())))
        .thenRun(() -> commit.accept(merge))
        .whenComplete((_, _) -> merge.abort());
  }

  /** Logs each composition with a gap of its own, and commits {@code merge} with the last. */
  private void commitBatch(List<Request> batch, BulkMerge merge) {
    edits.checkAcceptsRemoteEdits();
    List<Request> requests = new ArrayList<>();
    List<SiteRanges> gains = new ArrayList<>();
    List<Long> startDigests = new ArrayList<>();
    SiteRanges earlierGains = new SiteRanges();
    for (Request request : batch) {
      SiteRanges gained =
          SiteRanges.subtract(
              request.composition.join().getRange().to(), replica.getDocument().getVersion());
      gained.removePrefixes(earlierGains);
      if (!gained.isEmpty()) {
        requests.add(request);
        gains.add(gained);
        startDigests.add(DurableReplica.computeStartDigest(replica.getDocument(), earlierGains));
        earlierGains.addEncoded(gained.encode());
      }
    }
    try {
      for (int index = 0; index < requests.size(); index++) {
        logComposition(
            requests.get(index),
            gains.get(index),
            startDigests.get(index),
            index == requests.size() - 1 ? merge::commit : () -> {});
      }
    } catch (RuntimeException e) {
      merge.abort();
      showLogged(requests.stream().filter(request -> request.isMerged).toList());
      throw e;
    }
    if (!requests.isEmpty()) {
      replica.notifyListeners(ReplicaListener::onDocumentReplaced);
    }
  }

  /** Merges the compositions that were logged before their batch failed, as on a full disk. */
  private void showLogged(List<Request> requests) {
    if (requests.isEmpty()) {
      return;
    }
    try {
      replica.getDocument().startBulkMerge(listCompositions(requests)).mergeAndCommit();
    } catch (RuntimeException e) {
      replica.fail(
          new StorageException(
              StorageException.Code.FAILED, "merging a logged composition failed: " + e, e));
      throw e;
    }
    replica.notifyListeners(ReplicaListener::onDocumentReplaced);
  }

  /** Logs nothing if there is no space, or if {@code beforeAppend} throws. */
  private void logComposition(
      Request request, SiteRanges gained, long startDigest, Runnable beforeAppend) {
    // The history of these edits will be stored between two logs, which keeps the order causal.
    long sequence = log.getSequence();
    LoggedComposition logged = new LoggedComposition(gained.encode(), request.bytes);
    byte[] payload = LogFormat.encodeComposition(logged);
    history.addSegment(Failures.call(() -> log.rotate(startDigest)));
    Failures.run(() -> log.reserveSpace(List.of(), payload.length));
    beforeAppend.run();
    try {
      log.appendComposition(payload);
    } catch (StorageException e) {
      replica.fail(e);
      throw e;
    }
    request.isMerged = true;
    edits.addUnsyncedEdits(gained);
    EncodedComposition encoded = request.composition.join();
    history.addGap(new Checkpoint.Gap(sequence, logged.gained()));
    history
        .getCompositions()
        .addReceived(
            sequence,
            gained,
            new Difference.Composition(encoded.getRange(), encoded.getEditCount(), request.bytes));
    edits.countComposition(logged);
  }
}
