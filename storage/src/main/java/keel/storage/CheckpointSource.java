package keel.storage;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CompletableFuture;

/**
 * One checkpoint as a sequence of opaque, compressed, checksummed chunks of 100 to 300 KB for a
 * {@link CheckpointReceiver}: the live part first, then the memory area. A chunk is larger only if
 * one node or the header is. It holds no resource, and later checkpoints do not affect it.
 */
public interface CheckpointSource {
  /** Returns a positive number; two sources with the same id have the same chunks. */
  long getId();

  /** Returns the number of chunks in the live part. At least one more chunk follows them. */
  int getLiveChunkCount();

  int getChunkCount();

  /**
   * Makes the chunk at {@code index}, from 0, on a worker. Calls may overlap.
   *
   * @param retainedDigests the receiver's {@link CheckpointReceiver#listRetainedDigests}, whose
   *     records the chunk only names
   */
  CompletableFuture<byte[]> readChunk(int index, LongSet retainedDigests);

  /** Makes a chunk that suits any receiver. */
  default CompletableFuture<byte[]> readChunk(int index) {
    return readChunk(index, LongSet.of());
  }
}
