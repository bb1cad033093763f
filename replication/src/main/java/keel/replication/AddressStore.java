package keel.replication;

import java.util.concurrent.CompletableFuture;

/** Keeps the replicator's opaque state, chiefly the known addresses, across restarts. */
public interface AddressStore {
  /** Returns what {@link #writeState} last wrote, or an empty array. */
  byte[] readState();

  /**
   * Replaces the state atomically, without blocking. A failure loses only hints.
   *
   * @return completes once this state or a later one is written, or the attempt has failed
   */
  CompletableFuture<Void> writeState(byte[] state);
}
