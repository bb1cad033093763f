package keel.storage;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the chunks of a {@link CheckpointSource}. Used on the owner thread. After any failure,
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

  /**
   * Returns digests of the stored records, for {@link CheckpointSource#readChunk(int, LongSet)}. No
   * chunk may be in flight.
   */
  LongSet listRetainedDigests();

  /** Expects the chunks of another source, from index 0, and keeps the stored records for them. */
  void restartTransfer();

  /** Returns a future of the replica, which completes after the last chunk. */
  CompletableFuture<Replica> getReplica();

  /**
   * Abandons an unfinished transfer. A replica that {@link #getReplica} has returned stays open. If
   * the checkpoint is being committed, the commit goes on and {@link #getReplica} tells its
   * outcome.
   */
  @Override
  void close();
}
