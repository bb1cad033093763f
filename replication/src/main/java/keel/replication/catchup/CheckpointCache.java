package keel.replication.catchup;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import keel.replication.Replica;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of the checkpoint that this peer has last sent or received. Encoding a chunk costs far
 * more than sending it, so when many peers join at once, only the first source encodes.
 */
final class CheckpointCache {
  private static final int MAX_BYTES = 32 << 20;

  /** A checkpoint whose chunks are in memory, or else in {@code origin}. */
  private final class Cached implements Replica.CheckpointSource {
    final CheckpointReader.Chunk first;
    final Replica.@Nullable CheckpointSource origin;
    final long createdMillis = context.getMillis();
    final Map<Integer, CompletableFuture<byte[]>> chunks = new HashMap<>();
    long byteCount;

    Cached(CheckpointReader.Chunk first, Replica.@Nullable CheckpointSource origin) {
      this.first = first;
      this.origin = origin;
    }

    boolean isReadable() {
      return origin != null || chunks.size() == getChunkCount();
    }

    @Override
    public long getId() {
      return first.checkpointId();
    }

    @Override
    public int getLiveChunkCount() {
      return first.liveChunkCount();
    }

    @Override
    public int getChunkCount() {
      return first.chunkCount();
    }

    @Override
    public CompletableFuture<byte[]> readChunk(int index, LongSet retainedDigests) {
      usedMillis = context.getMillis();
      if (origin != null && !retainedDigests.isEmpty()) {
        return origin.readChunk(index, retainedDigests);
      }
      CompletableFuture<byte[]> chunk = chunks.get(index);
      if (chunk == null) {
        chunk = Objects.requireNonNull(origin).readChunk(index, LongSet.of());
        addChunk(index, chunk);
      }
      return chunk;
    }

    void addChunk(int index, CompletableFuture<byte[]> chunk) {
      if (byteCount < MAX_BYTES) {
        chunks.put(index, chunk);
        context.awaitResult(
            chunk, bytes -> byteCount += bytes.length, _ -> chunks.remove(index, chunk));
      }
    }
  }

  private final Context context;
  private @Nullable Cached cached;
  private long usedMillis;

  CheckpointCache(Context context) {
    this.context = context;
  }

  /**
   * As {@link Replica#openCheckpointSource}.
   *
   * @param acceptsRecent whether a checkpoint may lack the edits of the last few seconds
   */
  CompletableFuture<Replica.CheckpointSource> openSource(long resumedId, boolean acceptsRecent) {
    if (cached != null
        && cached.isReadable()
        && (resumedId == 0
            ? acceptsRecent && context.getMillis() - cached.createdMillis < Tuning.RETENTION_MILLIS
            : resumedId == cached.getId())) {
      return CompletableFuture.completedFuture(cached);
    }
    return context
        .replica
        .openCheckpointSource(resumedId)
        .thenApplyAsync(this::cacheSource, context.scheduler);
  }

  private Replica.CheckpointSource cacheSource(Replica.CheckpointSource origin) {
    if (cached == null || cached.origin == null || cached.getId() != origin.getId()) {
      cached =
          new Cached(
              new CheckpointReader.Chunk(
                  origin.getId(), 0, origin.getLiveChunkCount(), origin.getChunkCount()),
              origin);
    }
    return cached;
  }

  /** Adds a downloaded chunk that the replica has validated and stored, and that omits nothing. */
  void addReceivedChunk(CheckpointReader.Chunk chunk, byte[] bytes) {
    if (chunk.index() == 0) {
      cached = new Cached(chunk, null);
    }
    if (cached != null && cached.getId() == chunk.checkpointId()) {
      usedMillis = context.getMillis();
      cached.addChunk(chunk.index(), CompletableFuture.completedFuture(bytes));
    }
  }

  void clearIfUnused() {
    if (context.getMillis() - usedMillis > Tuning.RETENTION_MILLIS) {
      cached = null;
    }
  }
}
