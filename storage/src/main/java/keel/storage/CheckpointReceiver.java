package keel.storage;

import java.util.concurrent.CompletableFuture;

/**
 * Stores the chunks of one {@link CheckpointSource}. Used on the owner thread. After any failure,
 * close it and start again with a new receiver; nothing that was durable is lost.
 */
public interface CheckpointReceiver extends AutoCloseable {
  /**
   * Queues the next chunk. Calls may overlap; bound the number in flight.
   *
   * @return completes once the chunk is processed, with true if it was the last one and the whole
   *     checkpoint is durable and in use
   */
  CompletableFuture<Boolean> acceptChunk(byte[] chunk);

  /** Makes a join commit once, after the last chunk. Call it before the last live chunk. */
  void deferCommit();

  /**
   * Returns a future of the replica, which completes when the checkpoint can be edited: after the
   * live part in a join, and after the last chunk otherwise.
   */
  CompletableFuture<Replica> getReplica();

  /** Returns the fraction of the live part that is processed, from 0 to 1. */
  double getProgress();

  /**
   * Abandons an unfinished transfer. A replica that {@link #getReplica} has returned stays open. If
   * a part is being committed, the commit goes on and {@link #getReplica} tells its outcome.
   */
  @Override
  void close();
}
