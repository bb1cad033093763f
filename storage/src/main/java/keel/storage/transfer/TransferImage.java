package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keel.core.ByteWriter;
import keel.core.Hashes;
import keel.core.RecordScan;
import keel.core.codec.TokenDictionary;
import keel.storage.CheckpointSource;
import keel.storage.Manifest;
import keel.storage.StorageEnvironment;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;
import keel.storage.file.FileFormat;
import keel.storage.table.LiveTable;
import keel.storage.table.MergingScan;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.task.Tasks;

/**
 * Divides a checkpoint into chunks, each of which is made from the mapped tables when it is read.
 * Sending therefore starts at once, writes nothing, and can resume at any chunk. Immutable.
 *
 * <p>A chunk is a {@link FileFormat} envelope of the image's id (8 bytes), the chunk's index, its
 * {@link Kind}, and a length-prefixed body. The kinds come in the order of their declaration.
 */
public final class TransferImage implements CheckpointSource {
  /** What the body of a chunk is. */
  enum Kind {
    /**
     * A Zstandard frame of the manual id, the live and total chunk counts, and the length-prefixed
     * header and list of the {@link TokenDictionary}.
     */
    DESCRIPTOR,
    /**
     * {@link RecordChunks} of the records that are not archivable; keys ascend through these
     * chunks.
     */
    LIVE_RECORDS,
    /** The same for the archivable records: the memory area. */
    ARCHIVED_RECORDS,

    /** A Zstandard frame of the length-prefixed edits of a {@link RecentHistory}, or nothing. */
    RECENT_EDITS
  }

  /** Each column of a chunk has its own code table, which smaller chunks would repeat. */
  private static final int LIVE_CHUNK_BLOCK_COUNT = (1 << 20) / LiveTable.BLOCK_BYTES;

  /** The blocks of a segment hold twice as many bytes. */
  private static final int ARCHIVED_CHUNK_BLOCK_COUNT = LIVE_CHUNK_BLOCK_COUNT / 2;

  /** {@code body} takes the digests of the groups that the receiver retains. */
  private record ChunkPlan(Kind kind, Function<LongSet, byte[]> body) {}

  private final StorageEnvironment environment;
  private final long id;
  private final TokenDictionary dictionary;
  private final List<ChunkPlan> chunks = new ArrayList<>();
  private final int liveChunkCount;

  /**
   * {@code dictionary} must depend only on the store of {@code history}, as the id of the image
   * does.
   */
  public TransferImage(
      StorageEnvironment environment,
      Manifest manifest,
      RecentHistory history,
      TokenDictionary dictionary) {
    TableStore store = history.store();
    this.dictionary = dictionary;
    this.environment = environment;
    long hash = Hashes.combine(manifest.deviceId(), Arrays.hashCode(store.header()));
    for (RecordTable table : store.listTables()) {
      hash = Hashes.combine(hash, table.file.getChecksum());
    }
    List<RecordTable> tables = store.liveTables();
    id = Math.max(1, hash >>> 1);
    chunks.add(new ChunkPlan(Kind.DESCRIPTOR, _ -> encodeDescriptor(manifest.manualId(), store)));
    planRecords(Kind.LIVE_RECORDS, tables, LIVE_CHUNK_BLOCK_COUNT);
    liveChunkCount = chunks.size();
    // The oldest live table has no archivable record. It is sent whole, so it still hides the old
    // record of a restored node.
    List<RecordTable> archivedTables =
        TableStore.concatenate(
            tables.subList(0, Math.max(0, tables.size() - 1)), store.memorySegments());
    planRecords(Kind.ARCHIVED_RECORDS, archivedTables, ARCHIVED_CHUNK_BLOCK_COUNT);
    if (history.maxBytes() > 0) {
      chunks.add(new ChunkPlan(Kind.RECENT_EDITS, _ -> history.encodeEdits()));
    }
  }

  @Override
  public long getId() {
    return id;
  }

  @Override
  public int getLiveChunkCount() {
    return liveChunkCount;
  }

  @Override
  public int getChunkCount() {
    return chunks.size();
  }

  @Override
  public CompletableFuture<byte[]> readChunk(int index, LongSet retainedDigests) {
    return Tasks.callOnWorker(environment, () -> encodeChunk(index, retainedDigests));
  }

  private byte[] encodeChunk(int index, LongSet retainedDigests) {
    byte[] body = chunks.get(index).body().apply(retainedDigests);
    ByteWriter writer = new ByteWriter(body.length + 32);
    writer.writeLong(id);
    writer.writeVarint(index);
    writer.writeByte(chunks.get(index).kind().ordinal());
    Encodings.writeField(writer, body);
    return FileFormat.TRANSFER_CHUNK.encodeEnvelope(writer.toByteArray());
  }

  private byte[] encodeDescriptor(UUID manualId, TableStore store) {
    ByteWriter writer = new ByteWriter(store.header().length + 48);
    writer.writeLong(manualId.getMostSignificantBits());
    writer.writeLong(manualId.getLeastSignificantBits());
    writer.writeVarint(liveChunkCount);
    writer.writeVarint(chunks.size());
    Encodings.writeField(writer, store.header());
    Encodings.writeField(writer, dictionary.getList());
    return Compression.compress(writer.toByteArray());
  }

  /** Plans at least one chunk, each for a key range that has a bounded number of blocks. */
  private void planRecords(Kind kind, List<RecordTable> tables, int blockCount) {
    LongArrayList keys = new LongArrayList();
    tables.forEach(table -> keys.addElements(keys.size(), table.firstKeys));
    Arrays.sort(keys.elements(), 0, keys.size());
    for (int start = 0; start == 0 || start < keys.size(); start += blockCount) {
      int end = start + blockCount;
      long minKey = start == 0 ? 0 : keys.getLong(start);
      long maxKey = end < keys.size() ? keys.getLong(end) - 1 : Long.MAX_VALUE;
      chunks.add(
          new ChunkPlan(
              kind,
              digests ->
                  RecordChunks.encodeRecords(
                      scanRecords(kind, tables, minKey, maxKey), dictionary, digests)));
    }
  }

  private static RecordScan scanRecords(
      Kind kind, List<RecordTable> tables, long minKey, long maxKey) {
    boolean isArchivable = kind == Kind.ARCHIVED_RECORDS;
    return new MergingScan(tables, minKey, maxKey)
        .filterRecords(record -> record.isArchivable == isArchivable);
  }
}
