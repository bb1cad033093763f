package keel.replication.catchup;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Version;
import keel.replication.Replica;
import keel.replication.transfer.Part;
import keel.replication.transfer.PartReader;
import keel.replication.version.Counters;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/** Reads the chunks of a checkpoint for a {@link CheckpointDownload}. */
final class CheckpointReader implements PartReader {
  /** The chunks that workers compress at once. */
  private static final int READ_AHEAD_COUNT = 4;

  /** The description of a part: which chunk it is. */
  record Chunk(long checkpointId, int index, int liveChunkCount, int chunkCount) {
    static Chunk decode(byte[] description) {
      ByteReader reader = new ByteReader(description);
      return new Chunk(
          reader.readVarint(),
          reader.readInt(Integer.MAX_VALUE - 1),
          reader.readInt(Integer.MAX_VALUE),
          reader.readInt(Integer.MAX_VALUE));
    }

    byte[] encode() {
      ByteWriter writer = new ByteWriter(32);
      LongStream.of(checkpointId, index, liveChunkCount, chunkCount).forEach(writer::writeVarint);
      return writer.toByteArray();
    }
  }

  private final Context context;
  private final CompletableFuture<Replica.CheckpointSource> opening;
  private final long resumedId;
  private final LongSet retainedDigests;
  private final ArrayDeque<CompletableFuture<Optional<Part>>> reads = new ArrayDeque<>();
  private Replica.@Nullable CheckpointSource source;
  private int nextIndex;

  private CheckpointReader(
      Context context,
      CompletableFuture<Replica.CheckpointSource> opening,
      long resumedId,
      int resumedIndex,
      LongSet retainedDigests) {
    this.retainedDigests = retainedDigests;
    this.opening = opening;
    this.context = context;
    this.resumedId = resumedId;
    this.nextIndex = resumedIndex;
  }

  /**
   * Returns the request for what follows {@code last} of a checkpoint that holds {@code required}.
   *
   * @param hasWaited whether this peer is a joiner that a busy source has refused
   */
  static byte[] encodeParameters(
      @Nullable Chunk last, boolean hasWaited, Version required, LongSet retainedDigests) {
    ByteWriter writer = new ByteWriter(32);
    writer.writeVarint(last == null ? 0 : last.checkpointId);
    writer.writeVarint(last == null ? 0 : last.index + 1);
    writer.writeByte(hasWaited ? 1 : 0);
    writer.writeVarint(retainedDigests.size());
    retainedDigests.forEach(writer::writeLong);
    Counters.copyOf(required).writeTo(writer);
    return writer.toByteArray();
  }

  /** With {@code isConcurrentJoin}, the receiver is a joiner, and others are being served. */
  static @Nullable PartReader open(
      Context context, CheckpointCache cache, boolean isConcurrentJoin, ByteReader parameters) {
    long resumedId = parameters.readVarint();
    int resumedIndex = parameters.readInt(Integer.MAX_VALUE);
    boolean acceptsRecent = parameters.readInt(1) == 1 || isConcurrentJoin;
    LongSet retainedDigests = new LongOpenHashSet();
    for (int count = parameters.readCount(); count > 0; count--) {
      retainedDigests.add(parameters.readLong());
    }
    return context.replica.isComplete()
            && Counters.readFrom(parameters).isCoveredBy(context.version)
        ? new CheckpointReader(
            context,
            cache.openSource(resumedId, acceptsRecent && retainedDigests.isEmpty()),
            resumedId,
            resumedIndex,
            retainedDigests)
        : null;
  }

  @Override
  public CompletableFuture<Optional<Part>> readPart() {
    if (source == null) {
      return opening.thenComposeAsync(this::readFirstPart, context.scheduler);
    }
    for (; nextIndex < source.getChunkCount() && reads.size() < READ_AHEAD_COUNT; nextIndex++) {
      Chunk chunk =
          new Chunk(source.getId(), nextIndex, source.getLiveChunkCount(), source.getChunkCount());
      reads.add(
          source
              .readChunk(nextIndex, retainedDigests)
              .thenApply(bytes -> Optional.of(new Part(chunk.encode(), bytes))));
    }
    return reads.isEmpty() ? CompletableFuture.completedFuture(Optional.empty()) : reads.remove();
  }

  private CompletableFuture<Optional<Part>> readFirstPart(Replica.CheckpointSource opened) {
    source = opened;
    nextIndex = opened.getId() == resumedId ? nextIndex : 0;
    return readPart();
  }
}
