package keel.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import org.jspecify.annotations.Nullable;

/**
 * A compressed run of records, in memory-area segments and in transfers of deleted records. An
 * object is one such run, and is thread-safe. It decompresses only the keys until a record is read,
 * so a lookup that misses is cheap.
 *
 * <p>Layout: three columns, each a length-prefixed Zstandard frame, since prose and binary fields
 * compress better apart. The first has varints for each record: the key minus the previous key; the
 * byte count of its structure times 4, plus 2 if it is indexed, plus 1 if it is archivable; and if
 * it is indexed, the index flags, value and time. The second has the text of each record (see
 * {@link NodeRecord}) and a terminator. The third has the structures: the bytes around the text and
 * its length.
 */
final class CompressedRecords {
  /** No UTF-8 text has this byte. It costs less than a length, as most texts end alike. */
  private static final byte TERMINATOR = (byte) 0xff;

  /** The decompressed second and third columns, and where each text starts. */
  private record Bodies(byte[] texts, int[] textOffsets, byte[] structures) {}

  private final byte[] headers;
  private final byte[] textFrame;
  private final byte[] structureFrame;
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList headerOffsets = new IntArrayList();

  /** Ends with the length of the column. */
  private final IntArrayList structureOffsets = IntArrayList.of(0);

  private volatile @Nullable Bodies bodies;

  CompressedRecords(byte[] encoded) {
    ByteReader columns = new ByteReader(encoded);
    headers = Compression.decompress(Encodings.readField(columns));
    textFrame = Encodings.readField(columns);
    structureFrame = Encodings.readField(columns);
    long key = 0;
    int structureEnd = 0;
    for (ByteReader header = new ByteReader(headers); header.hasRemaining(); ) {
      key += header.readVarint();
      keys.add(key);
      headerOffsets.add(header.getPosition());
      int tag = header.readInt(Integer.MAX_VALUE - structureEnd);
      if (tag >> 2 == 0) {
        throw new MalformedDataException("record " + key + " is empty");
      }
      structureEnd += tag >> 2;
      structureOffsets.add(structureEnd);
      for (int field = (tag & 2) == 0 ? 0 : 3; field > 0; field--) {
        header.readVarint();
      }
    }
  }

  static byte[] encode(List<NodeRecord> records) {
    ByteWriter headers = new ByteWriter(records.size() * 4);
    ByteWriter texts = new ByteWriter(records.size() * 64);
    ByteWriter structures = new ByteWriter(records.size() * 32);
    long previousKey = 0;
    for (NodeRecord record : records) {
      byte[] bytes = record.bytes();
      ByteReader reader = new ByteReader(bytes, 1, bytes.length);
      int textStart = reader.advance(reader.readCount());
      int textEnd = reader.getPosition();
      int structureLength = 1 + bytes.length - textEnd;
      boolean isIndexed = record.indexFlags() != 0;
      headers.writeVarint(record.key() - previousKey);
      headers.writeVarint(
          structureLength * 4L + (isIndexed ? 2 : 0) + (record.isArchivable() ? 1 : 0));
      if (isIndexed) {
        headers.writeVarint(record.indexFlags());
        headers.writeVarint(record.indexValue());
        headers.writeVarint(record.indexTime());
      }
      previousKey = record.key();
      texts.writeBytes(bytes, textStart, textEnd - textStart);
      texts.writeByte(TERMINATOR);
      structures.writeByte(bytes[0]);
      structures.writeBytes(bytes, textEnd, structureLength - 1);
    }
    ByteWriter block = new ByteWriter((texts.size() + structures.size()) / 2 + 64);
    for (ByteWriter column : List.of(headers, texts, structures)) {
      Encodings.writeField(block, Compression.compress(column.toByteArray()));
    }
    return block.toByteArray();
  }

  static List<NodeRecord> decode(byte[] encoded) {
    CompressedRecords block = new CompressedRecords(encoded);
    List<NodeRecord> records = new ArrayList<>(block.keys.size());
    for (int index = 0; index < block.keys.size(); index++) {
      records.add(block.getRecord(index));
    }
    return records;
  }

  /** Returns the bytes of the record with {@code key}, or null; the keys must ascend. */
  byte @Nullable [] findRecord(long key) {
    int index = Arrays.binarySearch(keys.elements(), 0, keys.size(), key);
    return index < 0 ? null : getRecord(index).bytes();
  }

  private NodeRecord getRecord(int index) {
    Bodies columns = getBodies();
    ByteReader header = new ByteReader(headers, headerOffsets.getInt(index), headers.length);
    int tag = header.readInt(Integer.MAX_VALUE);
    int textStart = columns.textOffsets[index];
    int textLength = columns.textOffsets[index + 1] - 1 - textStart;
    int structureStart = structureOffsets.getInt(index);
    ByteWriter bytes = new ByteWriter((tag >> 2) + textLength + 12);
    bytes.writeByte(columns.structures[structureStart]);
    bytes.writeVarint(textLength);
    bytes.writeBytes(columns.texts, textStart, textLength);
    bytes.writeBytes(columns.structures, structureStart + 1, (tag >> 2) - 1);
    boolean isIndexed = (tag & 2) != 0;
    return new NodeRecord(
        keys.getLong(index),
        bytes.toByteArray(),
        (tag & 1) != 0,
        isIndexed ? header.readInt(255) : 0,
        isIndexed ? header.readVarint() : 0,
        isIndexed ? header.readVarint() : 0);
  }

  private Bodies getBodies() {
    Bodies columns = bodies;
    if (columns == null) {
      byte[] texts = Compression.decompress(textFrame);
      byte[] structures = Compression.decompress(structureFrame);
      int[] textOffsets = new int[keys.size() + 1];
      int count = 0;
      for (int offset = 0; offset < texts.length && count < keys.size(); offset++) {
        if (texts[offset] == TERMINATOR) {
          textOffsets[++count] = offset + 1;
        }
      }
      if (count < keys.size() || structures.length != structureOffsets.getInt(count)) {
        throw new MalformedDataException("the columns do not hold " + keys.size() + " records");
      }
      columns = new Bodies(texts, textOffsets, structures);
      bodies = columns;
    }
    return columns;
  }
}
