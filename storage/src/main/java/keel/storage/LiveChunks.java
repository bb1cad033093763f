package keel.storage;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.NodeRecord;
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

  /** A frame would be no shorter than a column of this length. */
  private static final int MIN_FRAME_BYTES = 16;

  private LiveChunks() {}

  /** Returns a dictionary for evenly spaced blocks of {@code table}. */
  static TokenDictionary createDictionary(RecordTable table) {
    int interval = (int) Math.max(1, table.getSize() / SAMPLE_BYTES);
    List<NodeRecord> sample = new ArrayList<>();
    for (int block = 0; block < table.firstKeys.length; block += interval) {
      sample.addAll(table.decodeBlock(table.readBlock(block)));
    }
    table.releasePages(0, table.getSize());
    return TokenDictionary.fromSample(RecordColumns.collectStrings(sample.iterator()), interval);
  }

  static byte[] encodeRecords(Iterator<NodeRecord> records, TokenDictionary dictionary) {
    List<byte[]> columns = RecordColumns.encodeRecords(records, dictionary);
    ByteWriter body = new ByteWriter(columns.stream().mapToInt(c -> c.length).sum() / 2 + 256);
    for (byte[] column : columns) {
      byte[] frame = column.length <= MIN_FRAME_BYTES ? column : Compression.compressFast(column);
      boolean isCompressed = frame.length < column.length;
      body.writeByte(isCompressed ? 1 : 0);
      Encodings.writeField(body, isCompressed ? frame : column);
    }
    return body.toByteArray();
  }

  /** Returns the records of {@code body} as blocks of a live table. */
  static List<TableBlock> decodeBlocks(byte[] body, TokenDictionary dictionary) {
    List<byte[]> columns = new ArrayList<>();
    for (ByteReader reader = new ByteReader(body); reader.hasRemaining(); ) {
      boolean isCompressed = reader.readInt(1) == 1;
      byte[] field = Encodings.readField(reader);
      columns.add(isCompressed ? Compression.decompress(field) : field);
    }
    List<TableBlock> blocks = new ArrayList<>();
    TableBlock.Builder builder = new TableBlock.Builder(FileNames.Kind.LIVE);
    RecordColumns.decodeRecords(
        columns,
        dictionary,
        record -> {
          if (builder.addRecord(record)) {
            blocks.add(builder.takeBlock());
          }
        });
    if (!builder.isEmpty()) {
      blocks.add(builder.takeBlock());
    }
    return blocks;
  }
}
