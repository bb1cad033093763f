package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.RecordScan;
import keel.core.codec.ColumnSet;
import keel.core.codec.RecordColumns;
import keel.core.codec.TokenDictionary;
import keel.storage.file.Compression;
import keel.storage.file.Compression.FastCompressor;
import keel.storage.file.Encodings;
import keel.storage.file.FileNames;
import keel.storage.table.RecordTable;
import keel.storage.table.TableBlock;

/**
 * The bodies of the transfer chunks that hold records.
 *
 * <p>Layout: the count and the digests (8 bytes each) of the omitted {@link RecordGroup}s; and for
 * each of the {@link RecordColumns}, a byte that is 1 if the column is a Zstandard frame and 0 if
 * it is not compressed, and its length-prefixed bytes.
 */
public final class RecordChunks {
  /** The bytes of a table from which the dictionary is made. */
  private static final int SAMPLE_BYTES = 3 << 20;

  private static final int SAMPLE_RUN_BLOCK_COUNT = 16;

  private static final int MAX_BLOCK_BUFFER_BYTES = 5 << 18;

  /** A frame would be no shorter than a column of this length. */
  private static final int MIN_FRAME_BYTES = 16;

  /** The next full collection frees them, so a peer keeps none after a transfer. */
  private static final Queue<WeakReference<Buffers>> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

  /**
   * The arrays for one chunk. The chunks in progress exceed the young generation, so new arrays
   * would each be copied and promoted. Used by one thread at a time.
   */
  static final class Buffers {
    final List<TableBlock> blocks = new ArrayList<>();
    final List<RecordGroup> groups = new ArrayList<>();
    private final ColumnSet columns = new ColumnSet();
    private final ByteWriter body = new ByteWriter(0);
    private byte[] blockBytes = {};
    private int blockEnd;
    private byte[] frame = {};

    private byte[] reserveFrame(int contentLength) {
      int length = Compression.getMaxFrameLength(contentLength);
      if (frame.length < length) {
        frame = new byte[length + length / 4];
      }
      return frame;
    }

    /** Gives the arrays to another chunk. */
    void release() {
      blocks.clear();
      groups.clear();
      blockEnd = 0;
      IDLE_BUFFERS.add(new WeakReference<>(this));
    }

    private void addBlock(TableBlock block) {
      if (block.length() > blockBytes.length - blockEnd) {
        blockBytes =
            new byte
                [Math.max(block.length(), Math.min(4 * blockBytes.length, MAX_BLOCK_BUFFER_BYTES))];
        blockEnd = 0;
      }
      blocks.add(block.copyTo(blockBytes, blockEnd));
      blockEnd += block.length();
    }
  }

  private RecordChunks() {}

  /** Returns a dictionary for evenly spaced blocks of {@code table}. */
  public static TokenDictionary createDictionary(RecordTable table) {
    int interval = (int) Math.max(1, table.getSize() / SAMPLE_BYTES);
    List<RecordScan> sample = new ArrayList<>();
    for (int block = 0;
        block < table.firstKeys.length;
        block += interval * SAMPLE_RUN_BLOCK_COUNT) {
      int last = Math.min(table.firstKeys.length, block + SAMPLE_RUN_BLOCK_COUNT) - 1;
      sample.add(table.scanRecords(table.firstKeys[block], table.lastKeys[last]));
    }
    byte[] strings = RecordColumns.collectStrings(sample);
    return TokenDictionary.fromSample(strings, interval);
  }

  /** Omits the groups of {@code retainedDigests}. */
  static byte[] encodeRecords(
      RecordScan records, TokenDictionary dictionary, LongSet retainedDigests) {
    Buffers buffers = acquireBuffers();
    LongArrayList omittedDigests = new LongArrayList();
    RecordColumns.encodeRecords(
        RecordGroup.omitGroups(records, retainedDigests, omittedDigests::add),
        dictionary,
        buffers.columns);
    ByteWriter body = buffers.body;
    body.clear();
    body.writeVarint(omittedDigests.size());
    omittedDigests.forEach(body::writeLong);
    try (FastCompressor text = new FastCompressor();
        FastCompressor symbols = FastCompressor.createForSymbols()) {
      buffers.columns.forEachColumn(
          (column, length, isText) ->
              writeColumn(column, length, isText ? text : symbols, buffers));
    }
    byte[] encoded = body.toByteArray();
    buffers.release();
    return encoded;
  }

  /**
   * Decodes {@code body} to the blocks of a table of {@code kind}, which are valid until their
   * release.
   */
  static Buffers decodeBlocks(
      byte[] body, TokenDictionary dictionary, FileNames.Kind kind, RetainedRecords retained) {
    Buffers buffers = acquireBuffers();
    ByteReader reader = new ByteReader(body);
    long[] omittedDigests = new long[reader.readCount()];
    Arrays.setAll(omittedDigests, _ -> reader.readLong());
    RecordScan received =
        RecordColumns.decodeRecords(
            allocator -> readColumn(reader, allocator), dictionary, buffers.columns);
    if (reader.hasRemaining()) {
      throw new MalformedDataException("bytes after the last column at " + reader.getPosition());
    }
    received.isArchivable = kind == FileNames.Kind.MEMORY;
    RecordScan records = retained.insertGroups(received, omittedDigests);
    TableBlock.Builder builder = new TableBlock.Builder(kind);
    RecordGroup.Builder group = new RecordGroup.Builder();
    while (records.advance()) {
      if (group.endsBefore(records.key)) {
        buffers.groups.add(group.takeGroup());
      }
      group.addRecord(records);
      if (builder.addRecord(records)) {
        buffers.addBlock(builder.takeBlock());
      }
    }
    if (!group.isEmpty()) {
      buffers.groups.add(group.takeGroup());
    }
    if (!builder.isEmpty()) {
      buffers.addBlock(builder.takeBlock());
    }
    return buffers;
  }

  private static void writeColumn(
      byte[] column, int length, FastCompressor compressor, Buffers buffers) {
    byte[] frame = buffers.reserveFrame(length);
    int frameLength =
        length <= MIN_FRAME_BYTES ? length : compressor.compress(column, length, frame);
    boolean isCompressed = frameLength < length;
    buffers.body.writeByte(isCompressed ? 1 : 0);
    buffers.body.writeVarint(Math.min(length, frameLength));
    buffers.body.writeBytes(isCompressed ? frame : column, 0, Math.min(length, frameLength));
  }

  private static void readColumn(ByteReader reader, IntFunction<byte[]> allocator) {
    boolean isCompressed = reader.readInt(1) == 1;
    byte[] field = Encodings.readField(reader);
    if (isCompressed) {
      Compression.decompress(field, allocator);
    } else {
      System.arraycopy(field, 0, allocator.apply(field.length), 0, field.length);
    }
  }

  private static Buffers acquireBuffers() {
    for (var idle = IDLE_BUFFERS.poll(); idle != null; idle = IDLE_BUFFERS.poll()) {
      Buffers buffers = idle.get();
      if (buffers != null) {
        return buffers;
      }
    }
    return new Buffers();
  }
}
