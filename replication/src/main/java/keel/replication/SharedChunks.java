package keel.replication;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Encodes each chunk once for the laptops that return together and download the same checkpoint.
 * Encoding one takes about a second of CPU time, which the source needs for its own merge. Owned by
 * the scheduler's thread.
 */
final class SharedChunks {
  private static final long MAX_BYTES = 32 << 20;

  private record Key(long checkpointId, int index) {}

  private final Map<Key, CompletableFuture<byte[]>> chunks = new HashMap<>();

  CompletableFuture<byte[]> readChunk(Replica.CheckpointSource source, int index) {
    Key key = new Key(source.getId(), index);
    CompletableFuture<byte[]> chunk = chunks.get(key);
    if (chunk == null || chunk.isCompletedExceptionally()) {
      chunk = source.readChunk(index);
      if (countBytes() < MAX_BYTES) {
        chunks.put(key, chunk);
      }
    }
    return chunk;
  }

  void clear() {
    chunks.clear();
  }

  private long countBytes() {
    return chunks.values().stream()
        .filter(chunk -> chunk.state() == Future.State.SUCCESS)
        .mapToLong(chunk -> chunk.resultNow().length)
        .sum();
  }
}
