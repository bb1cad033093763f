package keel.replication;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.HistoryPart;
import keel.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * The port to the local document and its storage. Called on the replicator's thread; a future may
 * complete on any thread. Without a manual, only {@link #hasManual}, {@link #getWorker} and {@link
 * #openCheckpointSink} are called.
 *
 * <p>Whenever a composition or a checkpoint changes the document, the implementation calls the
 * replicator's {@code onDocumentReplaced} before any further local edit is published.
 */
public interface Replica {
  /** Reads the stored edits of a range, in causal order. One read is in progress at a time. */
  interface HistoryReader {
    CompletableFuture<HistoryPart> readPart(int maxBytes);
  }

  /** Reads what another peer lacks, in causal order. One read is in progress at a time. */
  interface DifferenceReader {
    /** Yields null at the end. A composition may cover more than the requested range. */
    CompletableFuture<@Nullable Difference> readNext();
  }

  /** A checkpoint as a sequence of opaque chunks: the live part, then the memory area. */
  interface CheckpointSource {
    /** Returns a positive number; two sources with the same id have the same chunks. */
    long getId();

    int getLiveChunkCount();

    int getChunkCount();

    /** The chunk omits what {@link CheckpointSink#listRetainedDigests} has reported. */
    CompletableFuture<byte[]> readChunk(int index, LongSet retainedDigests);
  }

  /** Stores the chunks of one source at a time. */
  interface CheckpointSink {
    /** Queues the next chunk; yields true once the whole checkpoint is in use. */
    CompletableFuture<Boolean> acceptChunk(byte[] chunk);

    /** Returns digests of the stored content. No chunk may be in flight. */
    LongSet listRetainedDigests();

    /**
     * Expects the chunks of another source, from index 0, and keeps the stored content for them.
     */
    void restartTransfer();

    void close();
  }

  /** Returns false until a join has installed a checkpoint. */
  boolean hasManual();

  /** Returns false for a state of an earlier release that lacks effects of its edits. */
  boolean isComplete();

  /** Returns the edits that a checkpoint must hold to replace an incomplete state. */
  Version getRequiredVersion();

  int getDeviceId();

  /**
   * Returns the time of the first edit of {@code site}, or -1 if the site belongs to another device
   * or has created the manual.
   */
  long findLocalStartMillis(long site);

  /** Returns whether a salvage file may still fill one of the history gaps. */
  boolean isSalvagingHistory();

  /** Returns the version of the document without the local edits that await their fsync. */
  Version getSendableVersion();

  /** Returns the counter up to which the edits of {@code site} survive a power loss. */
  int getDurableCounter(long site);

  /** Returns the digest of the version that {@link #getTreeHash} reflects. */
  long getVersionDigest();

  long getTreeHash();

  /** Returns the number of visible nodes, in constant time. */
  int getNodeCount();

  /**
   * Has a worker read the whole manual at the present version, and hash what it shows. The worker
   * polls {@code isCancelled}, and fails the future once it has stopped for that.
   */
  CompletableFuture<Long> hashShownContent(BooleanSupplier isCancelled);

  /**
   * Integrates and logs remote edits, each the next of its site. After an exception, {@link
   * #getSendableVersion} tells which prefix took effect. Any other exception than the one below
   * makes the replicator pause and retry.
   *
   * @throws keel.core.MalformedDataException if an edit is invalid
   */
  void mergeEdits(List<Edit> edits);

  /** Counts the edits that {@link #mergeEdits} has accepted, and that the document still lacks. */
  default int countDeferredEdits() {
    return 0;
  }

  /** Completes once the document has the edits that {@link #mergeEdits} has accepted so far. */
  default CompletableFuture<Void> awaitDeferredEdits() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Merges a composition, of which this replica may hold a part, and fails as {@link #mergeEdits}
   * does. Calls may overlap, and take effect in their order; if one fails, so do those that are in
   * progress behind it. Edits are merged meanwhile.
   *
   * @param published a live view of the version that the neighbours are told. What the replica
   *     serves in place of {@code composition} depends on no other edit.
   */
  CompletableFuture<Void> mergeComposition(Difference.Composition composition, Version published);

  /** As {@link #mergeComposition}, for one edit that is too large for {@link #mergeEdits}. */
  CompletableFuture<Void> mergeLargeEdit(Edit edit);

  /**
   * Returns a reader of {@code range}, or null if some of it is stored only as part of the state.
   *
   * @param range names the sites on which the other peer is behind; its end is a present or past
   *     version of this replica
   * @param maySendState whether to yield the whole state as one composition instead of null
   * @param mayCompose if false, stored edits are yielded as edits, except a few between two history
   *     gaps
   */
  @Nullable DifferenceReader openDifferenceReader(
      EditRange range, boolean maySendState, boolean mayCompose);

  /** Returns the ranges of edits that the document reflects but that are not stored. */
  List<EditRange> listHistoryGaps();

  /** Stores a causally ordered prefix of one of the {@link #listHistoryGaps}. */
  CompletableFuture<Void> appendHistory(List<Edit> edits);

  /** Returns a reader of the stored edits of {@code range}, or null if there is none. */
  @Nullable HistoryReader openHistoryReader(EditRange range);

  /**
   * Splits the {@link HistoryPart#missing} edits off the gaps that hold the edits of {@code part}.
   */
  CompletableFuture<Void> splitHistoryGaps(HistoryPart part);

  /**
   * Opens a checkpoint with every sendable edit for another peer. If that would take long, it opens
   * an earlier one.
   *
   * @param resumedId 0, or the id of an earlier source, which is returned instead if it is still
   *     held
   */
  CompletableFuture<CheckpointSource> openCheckpointSource(long resumedId);

  /** Starts to replace the state by a checkpoint plus the local edits that it lacks. */
  CheckpointSink openCheckpointSink();

  /** Returns the executor for work that is too long for the replicator's thread. */
  Executor getWorker();
}
