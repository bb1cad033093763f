package keel.replication;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.core.Edit;
import keel.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * The port to the local document and its storage. Called on the replicator's thread; a future may
 * complete on any thread. Without a manual, only {@link #hasManual}, {@link #getWorker} and {@link
 * #openCheckpointSink} are called.
 */
public interface Replica {
  /** Reads a fixed set of edits in causal order. One read is in progress at a time. */
  interface EditReader {
    /** Yields about {@code maxBytes} of edits, and at least one; an empty list at the end. */
    CompletableFuture<List<Edit>> readEdits(int maxBytes);
  }

  /** A checkpoint as a sequence of opaque chunks: the live part, then the memory area. */
  interface CheckpointSource {
    /** Returns a positive number; two sources with the same id have the same chunks. */
    long getId();

    int getLiveChunkCount();

    int getChunkCount();

    CompletableFuture<byte[]> readChunk(int index);
  }

  /**
   * Stores the chunks of one source. When that changes the document, the implementation calls
   * {@link Replicator#onDocumentReplaced} before any further local edit is published.
   */
  interface CheckpointSink {
    /** Queues the next chunk; yields true once the whole checkpoint is in use. */
    CompletableFuture<Boolean> acceptChunk(byte[] chunk);

    /** Makes a join wait for the whole checkpoint. Call it before the last live chunk. */
    void deferCommit();

    void close();
  }

  /** The edits in {@code to} and not in {@code from}. Sites outside the range may be left out. */
  record EditRange(Version from, Version to) {}

  /** Returns false until a join has installed the live part of a checkpoint. */
  boolean hasManual();

  /** Returns false from a join until the last chunk of some checkpoint. */
  boolean hasMemoryArea();

  int getDeviceId();

  /** Returns the version of the document without the local edits that await their fsync. */
  Version getSendableVersion();

  /** Returns the digest of the version that {@link #getTreeHash} reflects. */
  long getVersionDigest();

  /** Takes constant time unless {@link #hasDeferredEdits}. */
  long getTreeHash();

  /** Returns whether some merged edits are visible but not yet written into their nodes. */
  boolean hasDeferredEdits();

  /** Writes the deferred edits of up to {@code nodeCount} nodes. A failure may be retried. */
  void applyDeferredEdits(int nodeCount);

  /**
   * Integrates and logs remote edits, each the next of its site. After an exception, {@link
   * #getSendableVersion} tells which prefix took effect. Any exception other than the first below
   * makes the replicator pause and retry.
   *
   * @throws keel.core.MalformedDataException if an edit is invalid
   * @throws keel.core.ArchiveUnavailableException if an edit needs the unfetched memory area
   */
  void mergeEdits(List<Edit> edits);

  /** Completes once every edit so far is durable. */
  CompletableFuture<Void> flush();

  /** Returns a reader of {@code range}, or null if some of its edits are not stored. */
  @Nullable EditReader openEditReader(EditRange range);

  /** Returns the approximate size of the edits that create {@code idCount} ids. */
  long estimateEditBytes(long idCount);

  /** Returns the size of the tables that a checkpoint transfer reads and its receiver writes. */
  long getCheckpointBytes();

  /** Returns a range of edits that came in a checkpoint and are not stored, or null. */
  @Nullable EditRange getHistoryGap();

  /** Stores a causally ordered prefix of {@link #getHistoryGap}. */
  CompletableFuture<Void> appendHistory(List<Edit> edits);

  /**
   * Opens a checkpoint with every sendable edit for another peer. If that would take long, it opens
   * an earlier one, after which the stream has the rest.
   *
   * @param resumedId 0, or the id of an earlier source, which is returned instead if it is still
   *     held
   */
  CompletableFuture<CheckpointSource> openCheckpointSource(long resumedId);

  /**
   * As {@link #openCheckpointSource}, for a peer that holds the manual already. The chunks are
   * larger, and take far less CPU time on both peers.
   *
   * @param mayOmitEdits whether the checkpoint may lack some megabytes of the latest edits, which
   *     are still readable as edits; that saves writing one first
   */
  CompletableFuture<CheckpointSource> openCatchUpSource(long resumedId, boolean mayOmitEdits);

  /** Starts to replace the state by a checkpoint plus the local edits that it lacks. */
  CheckpointSink openCheckpointSink();

  /** Returns the executor for work that is too long for the replicator's thread. */
  Executor getWorker();
}
