package keel.storage;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.NodeRecord;
import keel.core.codec.ColumnSet;
import keel.core.codec.RecordColumns;
import keel.core.codec.TokenDictionary;

/**
 * The bodies of the transfer chunks that hold live records.
 *
 * <p>Layout: for each of the {@link RecordColumns}, a byte that is 1 if the column is a Zstandard
 * frame and 0 if it is not compressed, and its length-prefixed bytes.
 */
final class LiveChunks {
  /** The bytes of a table from which the dictionary is made. */
  private static final int SAMPLE_BYTES = 3 << 20;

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
    private final ColumnSet columns = new ColumnSet();
    private final ByteWriter body = new ByteWriter(0);
    private byte[] blockBytes = {};
    private int blockEnd;

    /** Gives the arrays to another chunk. */
    void release() {
      blocks.clear();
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

  private LiveChunks() {}

  /** Returns a dictionary for evenly spaced blocks of {@code table}. */
  static TokenDictionary createDictionary(RecordTable table) {
    int interval = (int) Math.max(1, table.getSize() / SAMPLE_BYTES);
    Iterator<NodeRecord> sample =
        IntStream.iterate(0, block -> block < table.firstKeys.length, block -> block + interval)
            .boxed()
            .flatMap(block -> table.decodeBlock(table.readBlock(block)).stream())
            .iterator();
    byte[] strings = RecordColumns.collectStrings(sample);
    table.releasePages(0, table.getSize());
    return TokenDictionary.fromSample(strings, interval);
  }

  static byte[] encodeRecords(Iterator<NodeRecord> records, TokenDictionary dictionary) {
    Buffers buffers = acquireBuffers();
    RecordColumns.encodeRecords(records, dictionary, buffers.columns);
    ByteWriter body = buffers.body;
    body.clear();
    buffers.columns.forEachColumn((column, length) -> writeColumn(column, length, body));
    byte[] encoded = body.toByteArray();
    buffers.release();
    return encoded;
  }

  /** Decodes {@code body} to the blocks of a live table, which are valid until their release. */
  static Buffers decodeBlocks(byte[] body, TokenDictionary dictionary) {
    Buffers buffers = acquireBuffers();
    ColumnSet columns = buffers.columns;
    columns.startDecoding();
    for (ByteReader reader = new ByteReader(body); reader.hasRemaining(); ) {
      boolean isCompressed = reader.readInt(1) == 1;
      byte[] field = Encodings.readField(reader);
      if (isCompressed) {
        Compression.decompress(field, columns::addColumn);
      } else {
        System.arraycopy(field, 0, columns.addColumn(field.length), 0, field.length);
      }
    }
    TableBlock.Builder builder = new TableBlock.Builder(FileNames.Kind.LIVE);
    RecordColumns.decodeRecords(
        columns,
        dictionary,
        record -> {
          if (builder.addRecord(record)) {
            buffers.addBlock(builder.takeBlock());
          }
        });
    if (!builder.isEmpty()) {
      buffers.addBlock(builder.takeBlock());
    }
    return buffers;
  }

  private static void writeColumn(byte[] column, int length, ByteWriter body) {
    byte[] frame = length <= MIN_FRAME_BYTES ? null : Compression.compressFast(column, length);
    if (frame != null && frame.length < length) {
      body.writeByte(1);
      Encodings.writeField(body, frame);
    } else {
      body.writeByte(0);
      body.writeVarint(length);
      body.writeBytes(column, 0, length);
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
