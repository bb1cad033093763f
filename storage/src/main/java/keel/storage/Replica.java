package keel.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.HistoryPart;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.core.document.Document;
import org.jspecify.annotations.Nullable;

/**
 * A document joined to its files. Every method is called on the owner thread, and every future
 * completes there. A future that storage fails carries a {@link StorageException}.
 */
public interface Replica {
  /** Reads the stored edits of a range. One read is in progress at a time. */
  interface HistoryCursor {
    CompletableFuture<HistoryPart> readPart(int maxBytes);
  }

  Manifest getManifest();

  /**
   * Returns the document, for reading, snapshots and change listeners; edit it only through this
   * replica. It is another object after {@link ReplicaListener#onDocumentReplaced}.
   */
  Document getDocument();

  void addListener(ReplicaListener listener);

  /**
   * Applies and logs one local edit; the future completes once it is durable. If {@code
   * idempotencyKey} was used within at least the last day, it yields the first receipt instead.
   *
   * <p>Never throws. A refusal, which changes nothing, is a failed future: {@link
   * keel.core.InvalidOperationException}, {@link keel.core.ArchiveUnavailableException} or {@link
   * StorageException}. After {@code FAILED}, the edit may or may not exist at the next start.
   */
  CompletableFuture<EditReceipt> submitEdit(
      String author, List<Operation> operations, @Nullable String idempotencyKey);

  /**
   * Returns what {@link #submitEdit} yields for a key that was used, or null for a new key.
   *
   * @throws StorageException if the stored keys cannot be read
   */
  @Nullable CompletableFuture<EditReceipt> findReceipt(String idempotencyKey);

  /**
   * Integrates and logs edits that are in causal order, skipping those that the document holds.
   * They become durable with the next local edit or within about a second. After an exception, the
   * document's version tells which prefix was applied; that prefix is logged and reported.
   *
   * @throws keel.core.MalformedDataException if an edit is invalid or out of order
   * @throws keel.core.ArchiveUnavailableException if an edit needs the unfetched memory area, or a
   *     checkpoint is being installed; retry at {@link ReplicaListener#onRemoteEditsUnblocked}
   * @throws StorageException if the disk is full (nothing changed) or the replica has failed
   */
  void appendRemoteEdits(List<Edit> edits);

  /**
   * Merges and logs the bytes of a {@link Difference.Composition}, of which the document may hold a
   * part. Edits go on meanwhile. It becomes visible at once, with {@link
   * ReplicaListener#onDocumentReplaced}, and leaves one of the {@link #listHistoryGaps}. The future
   * fails as {@link #appendRemoteEdits} does, and then nothing has changed. Calls may overlap: they
   * take effect in order, and a failure also fails those that wait behind it.
   *
   * <p>If the document holds most of it, only the rest is logged and served.
   *
   * @param published a live view of the edits that other peers can request from this one. That rest
   *     depends on all edits of the document, so it is used only if they are among these.
   */
  CompletableFuture<Void> mergeComposition(byte[] bytes, Version published);

  /** As {@link #mergeComposition(byte[], Version)}, for a peer that withholds no sendable edit. */
  default CompletableFuture<Void> mergeComposition(byte[] bytes) {
    return mergeComposition(bytes, getSendableVersion());
  }

  /** As {@link #mergeComposition}, for one edit that would delay saves. It leaves no gap. */
  CompletableFuture<Void> mergeLargeEdit(Edit edit);

  /**
   * Returns the sendable edits of {@code range} for another peer, composed where that pays. The
   * range is copied now.
   *
   * @param maySendState what to do if some of them came with a join and have no history yet:
   *     whether to start with the composition of the whole state, or to return null. An incomplete
   *     state is never sent.
   * @param mayCompose if false, stored edits are sent as edits, except a few between two history
   *     gaps
   */
  @Nullable DifferenceCursor readDifference(
      EditRange range, boolean maySendState, boolean mayCompose);

  /** Returns the edits that the document reflects but the edit archive lacks, oldest first. */
  List<EditRange> listHistoryGaps();

  /** Returns the edits that a checkpoint must hold to replace an incomplete document. */
  Version getRequiredVersion();

  /** Returns a live view of the document's version without the local edits that await fsync. */
  Version getSendableVersion();

  /** Returns the counter up to which the edits of {@code site} survive a power loss. */
  int getDurableCounter(long site);

  /** Returns whether {@link #readEdits} has all of its edits, without I/O. */
  boolean canReadEdits(Version from, Version to);

  /**
   * Returns the sendable edits that are in {@code to} and not in {@code from}. Both versions are
   * copied now, so with {@code to = getSendableVersion()} the cursor ends exactly where later calls
   * of {@link ReplicaListener#onEditsSendable} begin. The cursor fails with {@code
   * HISTORY_UNAVAILABLE} unless {@link #canReadEdits}.
   */
  EditCursor readEdits(Version from, Version to);

  /** Yields the sendable edit whose counters include {@code id}, or null if none is stored. */
  CompletableFuture<@Nullable Edit> findEdit(Id id);

  /** Returns the stored edits, which include those of a snapshot that is created now. */
  StoredEdits getStoredEdits();

  /** Returns whether the edit archive and the log hold every edit of the document. */
  boolean hasHistory();

  /**
   * Archives a causally ordered prefix of one of the {@link #listHistoryGaps}, as another peer's
   * {@link #readEdits} returns it, and skips other edits. Each call writes a file: pass about 1 MB
   * or more.
   */
  CompletableFuture<Void> appendHistory(List<Edit> edits);

  /**
   * As {@link #readEdits}, but passes the gaps. Returns null if no edit of {@code range} is stored.
   */
  @Nullable HistoryCursor readStoredEdits(EditRange range);

  /**
   * Splits the {@link HistoryPart#missing} edits off the gaps that hold the edits of {@code part},
   * durably, so that {@link #appendHistory} accepts those.
   */
  CompletableFuture<Void> splitHistoryGaps(HistoryPart part);

  /**
   * Returns false for a join that format 1 or 2 left unfinished, until {@link #receiveCheckpoint}
   * or the whole history completes it.
   */
  boolean hasMemoryArea();

  /**
   * Opens a checkpoint with every edit so far for another peer; needs a complete document. During a
   * long merge of tables it opens the previous checkpoint instead of waiting.
   *
   * @param resumedId 0, or the id of an earlier source, which is returned instead if it is still
   *     held
   */
  CompletableFuture<CheckpointSource> openCheckpointSource(long resumedId);

  /**
   * Starts to replace the stored state by another peer's checkpoint plus the edits that it lacks.
   * Local edits continue meanwhile. It fails with {@code HISTORY_UNAVAILABLE} unless the checkpoint
   * holds {@link #getRequiredVersion}. Closes any earlier receiver of this replica.
   */
  CheckpointReceiver receiveCheckpoint();

  /**
   * Keeps a checkpoint that is not urgent from competing with a catch-up, for a minute at most.
   * Call it before each {@link #runMaintenance} while a backlog is being received or merged.
   */
  void postponeCheckpoint();

  /** Flushes remote edits and starts a checkpoint if one is due. Call it about once a second. */
  void runMaintenance();

  /** Completes once every edit so far is durable. */
  CompletableFuture<Void> flush();

  /** Completes once a checkpoint holds every edit so far and the log before it is archived. */
  CompletableFuture<Void> writeCheckpoint();

  /** Checks every stored byte that is in use, as {@link #runMaintenance} does every few hours. */
  CompletableFuture<Void> scrubFiles();

  RepairStatus getRepairStatus();

  /** Returns whether a salvage file may still fill one of the history gaps. */
  boolean isSalvagingHistory();

  /** Yields the size of each tier. */
  CompletableFuture<StorageSizes> measureSizes();

  /**
   * Refuses further edits, completes those in flight, checkpoints if that shortens the next start,
   * and releases the lock. The executors must run until the future completes.
   */
  CompletableFuture<Void> close();
}
