package keel.replication;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.core.Blob;

/**
 * The port to the stored blobs. Called on the replicator's thread; a future may complete on any.
 */
public interface BlobStorage {
  /** Yields nothing if the blob is not stored or is damaged. */
  CompletableFuture<Optional<Blob>> readBlob(String hash);

  /** Stores a received blob durably. One that is not urgent must leave space for edits. */
  CompletableFuture<Void> writeReceivedBlob(Blob blob, boolean isUrgent);

  /** Returns whether there is space for a blob that is not urgent. */
  boolean hasFreeSpace();

  /** Returns the executor that computes hashes, so that they delay no merge. */
  Executor getWorker();
}
