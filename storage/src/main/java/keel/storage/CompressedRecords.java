package keel.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import org.jspecify.annotations.Nullable;

/**
 * A compressed run of records, in memory-area segments and in transfers of deleted records. An
 * object is one such run, decompressed, and is immutable.
 *
 * <p>Layout: four length-prefixed columns. The first has each key minus the previous key; it is not
 * compressed, so that a lookup that misses is cheap. The others are Zstandard frames, since prose
 * and binary fields compress better apart. The second has varints for each record: the byte count
 * of its text; that of its structure times 4, plus 2 if it is indexed, plus 1 if it is archivable;
 * and if it is indexed, the index flags, value and time. The third has the texts (see {@link
 * NodeRecord}). The fourth has the structures: the bytes around the text and its length.
 */
final class CompressedRecords {
  private final long[] keys;
  private final byte[] headers;
  private final byte[] texts;
  private final byte[] structures;

  /** For each record, its offsets in the three columns above. */
  private final int[] offsets;

  CompressedRecords(byte[] encoded) {
    ByteReader columns = new ByteReader(encoded);
    LongArrayList keyList = new LongArrayList(128);
    long key = 0;
    for (ByteReader deltas = new ByteReader(Encodings.readField(columns));
        deltas.hasRemaining(); ) {
      key += deltas.readVarint();
      keyList.add(key);
    }
    keys = keyList.toLongArray();
    headers = Compression.decompress(Encodings.readField(columns));
    texts = Compression.decompress(Encodings.readField(columns));
    structures = Compression.decompress(Encodings.readField(columns));
    offsets = new int[3 * keys.length];
    ByteReader header = new ByteReader(headers);
    int textOffset = 0;
    int structureOffset = 0;
    for (int index = 0; index < keys.length; index++) {
      offsets[3 * index] = header.getPosition();
      offsets[3 * index + 1] = textOffset;
      offsets[3 * index + 2] = structureOffset;
      textOffset += header.readInt(texts.length - textOffset);
      int tag = header.readInt(Integer.MAX_VALUE);
      if (tag >> 2 == 0 || tag >> 2 > structures.length - structureOffset) {
        throw new MalformedDataException("record " + keys[index] + " has length " + (tag >> 2));
      }
      structureOffset += tag >> 2;
      for (int field = (tag & 2) == 0 ? 0 : 3; field > 0; field--) {
        header.readVarint();
      }
    }
  }

  static byte[] encode(List<NodeRecord> records) {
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

  static List<NodeRecord> decode(byte[] encoded) {
    CompressedRecords block = new CompressedRecords(encoded);
    List<NodeRecord> records = new ArrayList<>(block.keys.length);
    for (int index = 0; index < block.keys.length; index++) {
      records.add(block.getRecord(index));
    }
    return records;
  }

  /** Returns whether the run {@code encoded} has {@code key}; its keys must ascend. */
  static boolean containsKey(byte[] encoded, long key) {
    ByteReader deltas = new ByteReader(Encodings.readField(new ByteReader(encoded)));
    long current = 0;
    while (current < key && deltas.hasRemaining()) {
      current += deltas.readVarint();
    }
    return current == key;
  }

  /** Returns the bytes of the record with {@code key}, or null; the keys must ascend. */
  byte @Nullable [] findRecord(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? null : getRecord(index).bytes();
  }

  /** Assembles only the records that {@code visitor} selects; returns false if it has ended. */
  boolean visitCandidates(NodeStore.RecordVisitor visitor) {
    int textCandidate = -1;
    int structureCandidate = -1;
    for (int index = 0; index < keys.length; index++) {
      int textStart = offsets[3 * index + 1];
      int structureStart = offsets[3 * index + 2];
      if (textCandidate < textStart) {
        textCandidate = visitor.findCandidate(texts, textStart, texts.length);
      }
      if (structureCandidate < structureStart) {
        structureCandidate = visitor.findCandidate(structures, structureStart, structures.length);
      }
      boolean isLast = index == keys.length - 1;
      if (textCandidate < (isLast ? texts.length : offsets[3 * index + 4])
          || structureCandidate < (isLast ? structures.length : offsets[3 * index + 5])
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
