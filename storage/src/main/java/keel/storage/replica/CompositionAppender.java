package keel.storage.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import keel.core.Edit;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.storage.StorageEnvironment;
import keel.storage.archive.EditHistory;
import keel.storage.composition.BlockPipeline;
import keel.storage.composition.CompositionBundle;
import keel.storage.composition.CompositionCodec;
import keel.storage.log.WriteAheadLog;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Merges received compositions. A worker validates each and merges it into a fork of the document;
 * a {@link CompositionCommit} then shows the result and logs the bytes that came or their trimmed
 * form, or does neither. Compositions that wait in a row are merged together. Used on the owner
 * thread.
 */
final class CompositionAppender {
  /** A composition that waits for its merge. */
  private static final class Request {
    final byte[] bytes;
    final Version published;
    final CompletableFuture<CompositionBundle> composition;

    /** The request that directly follows, with no large edit between. */
    @Nullable Request next;

    boolean isMerged;

    /** Whether a batch with this request has failed, perhaps because of another. */
    boolean hasFailedInBatch;

    Request(byte[] bytes, Version published, CompletableFuture<CompositionBundle> composition) {
      this.published = published;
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

  /** Each composition starts a log, whose file stays open until the next sync. */
  private static final int MAX_BATCH_COUNT = 128;

  /** Ends the rounds of a merge although edits may arrive faster than workers merge them. */
  private static final int MAX_ROUND_COUNT = 3;

  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final EditAppender edits;
  private final CompositionCommit.Target target;
  private @Nullable Request lastRequest;

  /** Completes once every large edit is composed. A composer takes many times its edit's size. */
  private CompletableFuture<Boolean> largeEditsComposed = CompletableFuture.completedFuture(true);

  CompositionAppender(
      DurableReplica replica,
      StorageEnvironment environment,
      WriteAheadLog log,
      EditHistory history,
      EditAppender edits) {
    this.replica = replica;
    this.environment = environment;
    this.edits = edits;
    target = new CompositionCommit.Target(replica, environment, log, history, edits);
  }

  /** Implements {@link keel.storage.Replica#mergeComposition}. */
  CompletableFuture<Void> mergeComposition(byte[] bytes, Version published) {
    Request request =
        new Request(
            bytes,
            published,
            Tasks.callOnWorker(environment, () -> CompositionBundle.decode(bytes)));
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
    var received = new CompositionCommit.Received(CompositionBundle.decode(bytes), bytes);
    BulkMerge merge = replica.getDocument().startBulkMerge(received.composition().members());
    try {
      merge.mergeBlocks();
      return CompositionCommit.commitBatch(target, List.of(received), merge);
    } finally {
      merge.abort();
    }
  }

  /** Implements {@link keel.storage.Replica#mergeLargeEdit}. */
  CompletableFuture<Void> mergeLargeEdit(Edit edit) {
    lastRequest = null;
    CompletableFuture<EncodedComposition> composed =
        largeEditsComposed.thenCompose(
            _ -> Tasks.callOnWorker(environment, () -> Composer.composeEdits(List.of(edit))));
    largeEditsComposed = composed.handle((_, _) -> true);
    return replica
        .getForks()
        .enqueueMerge(
            () ->
                writeCheckpointIfDue()
                    .thenCompose(_ -> composed)
                    .thenCompose(
                        composition ->
                            mergeOnFork(
                                List.of(composition),
                                List.of(),
                                merge -> {
                                  edits.commitRemoteEdit(edit, merge);
                                  return CompletableFuture.completedFuture(null);
                                })));
  }

  private CompletableFuture<Void> mergeWithSuccessors(Request first) {
    if (first.equals(lastRequest)) {
      lastRequest = null;
    }
    if (first.isMerged) {
      return CompletableFuture.completedFuture(null);
    }
    return writeCheckpointIfDue().thenCompose(_ -> mergeNextBatch(first));
  }

  /** The checkpoint of a long catch-up would otherwise queue behind all of its merges. */
  private CompletableFuture<Void> writeCheckpointIfDue() {
    Checkpointer checkpointer = replica.getCheckpointer();
    return checkpointer.getLogBytes() > getMaxMergedBytes() / 2
            && replica.getDocument().isComplete()
        ? replica
            .getForks()
            .yieldToSteps(() -> checkpointer.writeUrgentCheckpoint(getMaxMergedBytes() / 2))
        : CompletableFuture.completedFuture(null);
  }

  private long getMaxMergedBytes() {
    return environment.checkpointPolicy().maxMergedBytes();
  }

  private CompletableFuture<Void> mergeNextBatch(Request first) {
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
    long maxBytes =
        Math.min(MAX_BATCH_BYTES, getMaxMergedBytes() - replica.getCheckpointer().getLogBytes());
    for (Request request = first;
        request != null && request.canShareFork() && batch.size() < MAX_BATCH_COUNT;
        request = request.next) {
      byteCount += request.bytes.length;
      if (byteCount > maxBytes) {
        break;
      }
      batch.add(request);
    }
    // Only the commit of an incomplete document can be refused.
    return batch.isEmpty() || !replica.getDocument().isComplete() ? List.of(first) : batch;
  }

  private CompletableFuture<Void> mergeBatch(List<Request> batch) {
    List<CompositionCommit.Received> received =
        batch.stream()
            .map(
                request ->
                    new CompositionCommit.Received(request.composition.join(), request.bytes))
            .toList();
    return mergeOnFork(
            CompositionCommit.listMembers(received),
            received.stream().map(each -> each.composition().members().size()).toList(),
            merge ->
                CompositionCommit.commitBatch(
                    target, substituteTrimmed(received, merge, batch.getFirst().published), merge))
        .thenRun(() -> batch.forEach(request -> request.isMerged = true));
  }

  /** Returns {@code batch} with each bundle that {@code merge} has trimmed in its smaller form. */
  private static List<CompositionCommit.Received> substituteTrimmed(
      List<CompositionCommit.Received> batch, BulkMerge merge, Version published) {
    if (!SiteRanges.subtract(merge.getStartVersion(), published).isEmpty()) {
      return batch;
    }
    List<CompositionCommit.Received> result = new ArrayList<>(batch);
    for (int index = 0; index < batch.size(); index++) {
      EncodedComposition trimmed = merge.findTrimmed(index);
      if (trimmed != null) {
        byte[] bytes = CompositionCodec.compress(trimmed).bytes();
        result.set(
            index, new CompositionCommit.Received(new CompositionBundle(List.of(trimmed)), bytes));
      }
    }
    return result;
  }

  /** See {@link BulkMerge#enableTrimming} for {@code bundleSizes}. */
  private CompletableFuture<Void> mergeOnFork(
      List<EncodedComposition> compositions,
      List<Integer> bundleSizes,
      Function<BulkMerge, CompletableFuture<Void>> commit) {
    edits.checkAcceptsRemoteEdits();
    BulkMerge merge = replica.getDocument().startBulkMerge(compositions);
    merge.enableTrimming(bundleSizes);
    return runWorkers(merge, MAX_ROUND_COUNT)
        .thenCompose(_ -> commit.apply(merge))
        .whenComplete((_, _) -> merge.abort());
  }

  /** The workers also merge the edits that arrive meanwhile, until few are left for the commit. */
  private CompletableFuture<Void> runWorkers(BulkMerge merge, int remainingRoundCount) {
    return Tasks.runOnWorker(
            environment,
            () -> merge.mergeBlocks(next -> BlockPipeline.mergeBlocks(next, environment.worker())))
        .thenCompose(
            _ ->
                remainingRoundCount > 1
                        && merge.addRecentEdits(environment.compositionPolicy().minEditCount())
                    ? runWorkers(merge, remainingRoundCount - 1)
                    : CompletableFuture.completedFuture(null));
  }
}
