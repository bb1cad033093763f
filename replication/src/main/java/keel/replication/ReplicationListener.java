package keel.replication;

/** Receives what the process should know about, on the replicator's thread. */
public interface ReplicationListener {

  /** A part of a large catch-up is about to be merged; an event for each edit would slow it. */
  default void onBulkMerge() {}

  /** Another peer derives a different tree from the same edits. Called at most once. */
  default void onDivergence(String message) {}

  /** A fault that replication retries by itself, such as a malformed frame or a full disk. */
  default void onWarning(String message) {}

  /** An event in the timeline of a heal; only with {@code -Dkeel.replication.trace=true}. */
  default void onTrace(String line) {}

  /** Another peer has broadcast an ephemeral message. */
  default void onEphemeral(byte[] payload) {}
}
