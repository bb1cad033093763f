package keel.storage.table;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;
import org.jspecify.annotations.Nullable;

/**
 * A compressed run of records, in memory-area segments and in transfers of deleted records. An
 * object holds one such run at a time, decompressed, and is used by one thread at a time.
 *
 * <p>Layout: four length-prefixed columns. The first has each key minus the previous key; it is not
 * compressed, so that a lookup that misses is cheap. The others are Zstandard frames, since prose
 * and binary fields compress better apart. The second has varints for each record: the byte count
 * of its text; that of its structure times 4, plus 2 if it is indexed, plus 1 if it is archivable;
 * and if it is indexed, the index flags, value and time. The third has the texts (see {@link
 * NodeRecord}). The fourth has the structures: the bytes around the text and its length.
 */
public final class CompressedRecords {
  private int recordCount;
  private long[] keys = LongArrays.EMPTY_ARRAY;
  private byte[] headers = ByteArrays.EMPTY_ARRAY;
  private byte[] texts = ByteArrays.EMPTY_ARRAY;
  private byte[] structures = ByteArrays.EMPTY_ARRAY;

  /** For each record, and for the end of the last one, the offsets in the three columns above. */
  private int[] offsets = IntArrays.EMPTY_ARRAY;

  /** Creates an empty run. */
  CompressedRecords() {}

  CompressedRecords(byte[] encoded) {
    load(new ByteReader(encoded));
  }

  /** Replaces the run by that of {@code columns}, and reuses the arrays that are long enough. */
  void load(ByteReader columns) {
    recordCount = 0;
    long key = 0;
    ByteReader deltas = openField(columns);
    keys = LongArrays.ensureCapacity(keys, deltas.getEnd() - deltas.getPosition(), 0);
    while (deltas.hasRemaining()) {
      key += deltas.readVarint();
      keys[recordCount++] = key;
    }
    ByteReader header = decompressField(columns, headers);
    ByteReader text = decompressField(columns, texts);
    ByteReader structure = decompressField(columns, structures);
    headers = header.getArray();
    texts = text.getArray();
    structures = structure.getArray();
    offsets = IntArrays.ensureCapacity(offsets, 3 * (recordCount + 1), 0);
    int textOffset = 0;
    int structureOffset = 0;
    for (int index = 0; index < recordCount; index++) {
      offsets[3 * index] = header.getPosition();
      offsets[3 * index + 1] = textOffset;
      offsets[3 * index + 2] = structureOffset;
      textOffset += header.readInt(text.getEnd() - textOffset);
      int tag = header.readInt(Integer.MAX_VALUE);
      if (tag >> 2 == 0 || tag >> 2 > structure.getEnd() - structureOffset) {
        throw new MalformedDataException("record " + keys[index] + " has length " + (tag >> 2));
      }
      structureOffset += tag >> 2;
      for (int field = (tag & 2) == 0 ? 0 : 3; field > 0; field--) {
        header.readVarint();
      }
    }
    offsets[3 * recordCount + 1] = textOffset;
    offsets[3 * recordCount + 2] = structureOffset;
  }

  long countRetainedBytes() {
    return (long) Long.BYTES * keys.length
        + (long) Integer.BYTES * offsets.length
        + headers.length
        + texts.length
        + structures.length;
  }

  private static ByteReader openField(ByteReader columns) {
    int start = columns.advance(columns.readCount());
    return new ByteReader(columns.getArray(), start, columns.getPosition());
  }

  /** Returns the content of the next column, which is in {@code buffer} if it fits. */
  private static ByteReader decompressField(ByteReader columns, byte[] buffer) {
    int length = columns.readCount();
    int start = columns.advance(length);
    int size = Compression.getContentSize(columns.getArray(), start, length);
    byte[] content = ByteArrays.ensureCapacity(buffer, size, 0);
    Compression.decompress(columns.getArray(), start, length, content, size);
    return new ByteReader(content, 0, size);
  }

  public static byte[] encode(List<NodeRecord> records) {
    ByteWriter keys = new ByteWriter(records.size() * 2);
    ByteWriter headers = new ByteWriter(records.size() * 8);
    ByteWriter texts = new ByteWriter(records.size() * 64);
    ByteWriter structures = new ByteWriter(records.size() * 48);
    long previousKey = 0;
    for (NodeRecord record : records) {
      byte[] bytes = record.bytes();
      ByteReader reader = new ByteReader(bytes, 1, bytes.length);
      int textStart = reader.advance(reader.readCount());
      int textEnd = reader.getPosition();
      int structureLength = 1 + bytes.length - textEnd;
      boolean isIndexed = record.indexFlags() != 0;
      keys.writeVarint(record.key() - previousKey);
      previousKey = record.key();
      headers.writeVarint(textEnd - textStart);
      headers.writeVarint(
          structureLength * 4L + (isIndexed ? 2 : 0) + (record.isArchivable() ? 1 : 0));
      if (isIndexed) {
        headers.writeVarint(record.indexFlags());
        headers.writeVarint(record.indexValue());
        headers.writeVarint(record.indexTime());
      }
      texts.writeBytes(bytes, textStart, textEnd - textStart);
      structures.writeByte(bytes[0]);
      structures.writeBytes(bytes, textEnd, structureLength - 1);
    }
    ByteWriter block = new ByteWriter((texts.size() + structures.size()) / 2 + headers.size() + 64);
    Encodings.writeField(block, keys.toByteArray());
    for (ByteWriter column : List.of(headers, texts, structures)) {
      Encodings.writeField(block, Compression.compress(column.toByteArray()));
    }
    return block.toByteArray();
  }

  public static List<NodeRecord> decode(byte[] encoded) {
    CompressedRecords block = new CompressedRecords(encoded);
    List<NodeRecord> records = new ArrayList<>(block.recordCount);
    for (int index = 0; index < block.recordCount; index++) {
      records.add(block.getRecord(index));
    }
    return records;
  }

  /** Returns whether the run of {@code columns} has {@code key}; its keys must ascend. */
  static boolean containsKey(ByteReader columns, long key) {
    ByteReader deltas = openField(columns);
    long current = 0;
    while (current < key && deltas.hasRemaining()) {
      current += deltas.readVarint();
    }
    return current == key;
  }

  /** Returns the bytes of the record with {@code key}, or null; the keys must ascend. */
  byte @Nullable [] findRecord(long key) {
    int index = Arrays.binarySearch(keys, 0, recordCount, key);
    return index < 0 ? null : getRecord(index).bytes();
  }

  /** Assembles only the records that {@code visitor} selects; returns false if it has ended. */
  boolean visitCandidates(NodeStore.RecordVisitor visitor) {
    int textCandidate = -1;
    int structureCandidate = -1;
    for (int index = 0; index < recordCount; index++) {
      int textStart = offsets[3 * index + 1];
      int structureStart = offsets[3 * index + 2];
      if (textCandidate < textStart) {
        textCandidate = visitor.findCandidate(texts, textStart, offsets[3 * recordCount + 1]);
      }
      if (structureCandidate < structureStart) {
        structureCandidate =
            visitor.findCandidate(structures, structureStart, offsets[3 * recordCount + 2]);
      }
      if (textCandidate < offsets[3 * index + 4]
          || structureCandidate < offsets[3 * index + 5]
          || visitor.isAlwaysVisited(structures[structureStart])) {
        byte[] record = getRecord(index).bytes();
        if (!visitor.visitRecord(keys[index], record, 0, record.length)) {
          return false;
        }
      }
    }
    return true;
  }

  private NodeRecord getRecord(int index) {
    ByteReader header = new ByteReader(headers, offsets[3 * index], headers.length);
    int textLength = (int) header.readVarint();
    int tag = (int) header.readVarint();
    int structureStart = offsets[3 * index + 2];
    ByteWriter bytes = new ByteWriter((tag >> 2) + textLength + 12);
    bytes.writeByte(structures[structureStart]);
    bytes.writeVarint(textLength);
    bytes.writeBytes(texts, offsets[3 * index + 1], textLength);
    bytes.writeBytes(structures, structureStart + 1, (tag >> 2) - 1);
    boolean isIndexed = (tag & 2) != 0;
    return new NodeRecord(
        keys[index],
        bytes.toByteArray(),
        (tag & 1) != 0,
        isIndexed ? header.readInt(255) : 0,
        isIndexed ? header.readVarint() : 0,
        isIndexed ? header.readVarint() : 0);
  }
}
