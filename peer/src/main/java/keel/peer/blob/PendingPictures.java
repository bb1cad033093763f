package keel.peer.blob;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import keel.core.document.BlobReferences;
import keel.core.document.DocumentSnapshot;
import keel.formats.StagedImport;
import keel.storage.StorageException;
import keel.storage.blob.BlobStore;
import keel.storage.blob.PendingBlob;
import keel.storage.file.Failures;

/**
 * Publishes the pending pictures of an import if its edit is saved, and else deletes them. An
 * import through a running peer has the name of its {@link StagedImport}. Methods block.
 */
public final class PendingPictures {
  private final Path dataDirectory;
  private final BlobStore store;

  public PendingPictures(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    store = new BlobStore(dataDirectory);
  }

  /** The caller holds the directory's lock. Synchronized, since a retry can overlap its request. */
  public synchronized void publishImport(String importName) {
    try {
      store.listPendingBlobs(importName).forEach(store::publishPendingBlob);
    } catch (StorageException e) {
      // DISK_FULL would mean that the import was refused.
      throw new StorageException(
          StorageException.Code.IO_ERROR,
          e.getMessage()
              + "; the import is saved, but its pictures reach other peers only after the next start",
          e);
    }
  }

  public void discardImport(String importName) {
    store.listPendingBlobs(importName).forEach(store::deletePendingBlob);
  }

  /**
   * Completes or rolls back each interrupted import, given the {@code snapshot} at the peer's
   * start.
   */
  void recoverImports(DocumentSnapshot snapshot) {
    List<PendingBlob> blobs = store.listPendingBlobs();
    Set<String> referencedHashes = blobs.isEmpty() ? Set.of() : BlobReferences.findHashes(snapshot);
    for (PendingBlob blob : blobs) {
      if (referencedHashes.contains(blob.hash())) {
        store.publishPendingBlob(blob);
      } else if (cancelImport(blob.importName())) {
        store.deletePendingBlob(blob);
      }
    }
  }

  /** Ensures that no request can save the import, or returns false if its command still runs. */
  private boolean cancelImport(String importName) {
    return !StagedImport.FILE_NAME.matcher(importName).matches()
        || Failures.call(() -> StagedImport.deleteUnlockedFile(dataDirectory.resolve(importName)));
  }
}
