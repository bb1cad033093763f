package keel.peer.past;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import keel.core.document.BlobReferences;
import keel.storage.StorageException;

/** The blobs that the stored states of releases name. Each state is scanned once. Thread-safe. */
public final class ReleasePictures {
  private final StateReader states;
  private final Set<String> scannedKeys = new HashSet<>();
  private final Set<String> hashes = new HashSet<>();
  private final AtomicBoolean isOutdated = new AtomicBoolean();

  ReleasePictures(StateReader states) {
    this.states = states;
  }

  void onStateStored() {
    isOutdated.set(true);
  }

  /** Returns whether a state has been stored since the last call. */
  public boolean pollChange() {
    return isOutdated.getAndSet(false);
  }

  /** Reads files, so call it on a worker. */
  public synchronized Set<String> findHashes() {
    for (String key : states.listReleaseKeys()) {
      try {
        Set<String> found =
            scannedKeys.contains(key)
                ? null
                : states.cache.readState(key, BlobReferences::findHashes);
        if (found != null) {
          scannedKeys.add(key);
          hashes.addAll(found);
        }
      } catch (StorageException e) {
        // The next request for the release rebuilds its state.
        System.getLogger("keel.peer")
            .log(
                System.Logger.Level.WARNING,
                "cannot list the pictures of " + key + ": " + e.getMessage());
      }
    }
    return Set.copyOf(hashes);
  }
}
