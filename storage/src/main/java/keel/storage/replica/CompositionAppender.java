package keel.storage.replica;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keel.core.Difference;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.archive.EditHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.CompositionCodec;
import keel.storage.file.Failures;
import keel.storage.log.LogFormat;
import keel.storage.log.LoggedComposition;
import keel.storage.log.WriteAheadLog;
import keel.storage.segment.SiteRanges;
import keel.storage.task.Tasks;

/**
 * Merges received compositions. Workers validate one and merge it into a fork of the document; the
 * owner thread then shows the result and logs the bytes that came, or does neither. Used on the
 * owner thread.
 */
final class CompositionAppender {
  private final DurableReplica replica;
  private final StorageEnvironment environment;
  private final WriteAheadLog log;
  private final EditHistory history;
  private final EditAppender edits;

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

  /**
   * Implements {@link keel.storage.Replica#mergeComposition}, as a job of the {@link ForkQueue}.
   */
  CompletableFuture<Void> mergeComposition(byte[] bytes) {
    return runStage(bytes, () -> CompositionCodec.decompress(bytes))
        .thenCompose(composition -> mergeOnFork(composition, bytes));
  }

  /** As {@link #mergeComposition}, but on this thread, so that a start shows the result at once. */
  CompletableFuture<Void> mergeImmediately(byte[] bytes) {
    EncodedComposition composition = CompositionCodec.decompress(bytes);
    commit(() -> replica.getDocument().merge(composition), composition, bytes);
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> mergeOnFork(EncodedComposition composition, byte[] bytes) {
    edits.checkAcceptsRemoteEdits();
    BulkMerge merge = replica.getDocument().startBulkMerge(composition);
    CompletableFuture<?>[] blocks = new CompletableFuture<?>[composition.getBlockCount()];
    Arrays.setAll(
        blocks,
        block ->
            runStage(
                bytes,
                () -> {
                  merge.mergeBlock(block);
                  return merge;
                }));
    return CompletableFuture.allOf(blocks)
        .thenCompose(
            _ ->
                runStage(
                    bytes,
                    () -> {
                      merge.resolveTree();
                      return merge;
                    }))
        .thenRun(() -> commit(merge::commit, composition, bytes))
        .whenComplete((_, _) -> merge.abort());
  }

  private <T> CompletableFuture<T> runStage(byte[] composition, Supplier<T> stage) {
    return composition.length >= environment.compositionPolicy().minWorkerBytes()
        ? Tasks.callOnWorker(environment, stage::get)
        : CompletableFuture.completedFuture(stage).thenApply(Supplier::get);
  }

  private void commit(Runnable merge, EncodedComposition decoded, byte[] bytes) {
    Difference.Composition composition =
        new Difference.Composition(decoded.getRange(), decoded.getEditCount(), bytes);
    edits.checkAcceptsRemoteEdits();
    SiteRanges gained =
        SiteRanges.subtract(composition.range().to(), replica.getDocument().getVersion());
    if (gained.isEmpty()) {
      return;
    }
    // The history of these edits will be stored between two logs, which keeps the order causal.
    long sequence = log.getSequence();
    history.addSegment(Failures.call(log::rotate));
    LoggedComposition logged = new LoggedComposition(gained.encode(), composition.bytes());
    byte[] payload = LogFormat.encodeComposition(logged);
    Failures.run(() -> log.reserveSpace(List.of(), payload.length));
    merge.run();
    try {
      log.appendComposition(payload);
    } catch (StorageException e) {
      replica.fail(e);
      throw e;
    }
    history.addGap(new Checkpoint.Gap(sequence, logged.gained()));
    history.getCompositions().addReceived(sequence, gained, composition);
    edits.countComposition(logged);
    replica.notifyListeners(ReplicaListener::onDocumentReplaced);
  }
}
