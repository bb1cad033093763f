package keel.storage;

import java.util.ArrayList;
import java.util.List;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;

/**
 * An encoded block of records, for a {@link TableWriter}.
 *
 * @param indexedRecords those of its records that have index flags
 */
record TableBlock(
    byte[] bytes,
    int offset,
    int length,
    long firstKey,
    long lastKey,
    List<NodeRecord> indexedRecords) {
  /** Divides records into blocks. Used by one thread at a time. */
  static final class Builder {
    /** The approximate bytes that a record takes beyond its own. */
    private static final int RECORD_OVERHEAD_BYTES = 13;

    private final boolean isCompressed;
    private final List<NodeRecord> records = new ArrayList<>();
    private final List<NodeRecord> indexedRecords = new ArrayList<>();
    private long byteCount;
    private long lastKey;

    Builder(FileNames.Kind kind) {
      isCompressed = kind == FileNames.Kind.MEMORY;
    }

    /** Adds the record with the next higher key, and returns whether the block is full. */
    boolean addRecord(NodeRecord record) {
      checkOrder(lastKey, record.key());
      lastKey = record.key();
      records.add(record);
      if (record.indexFlags() != 0) {
        indexedRecords.add(record);
      }
      byteCount += record.bytes().length + RECORD_OVERHEAD_BYTES;
      return byteCount >= (isCompressed ? MemorySegmentTable.BLOCK_BYTES : LiveTable.BLOCK_BYTES);
    }

    boolean isEmpty() {
      return records.isEmpty();
    }

    /** Returns the block, which must not be empty, and starts the next. */
    TableBlock takeBlock() {
      byte[] bytes =
          isCompressed ? CompressedRecords.encode(records) : LiveTable.encodeBlock(records);
      TableBlock block =
          new TableBlock(
              bytes,
              0,
              bytes.length,
              records.getFirst().key(),
              lastKey,
              List.copyOf(indexedRecords));
      records.clear();
      indexedRecords.clear();
      byteCount = 0;
      return block;
    }
  }

  /** Returns this block with its bytes at {@code targetOffset} in {@code target}. */
  TableBlock copyTo(byte[] target, int targetOffset) {
    System.arraycopy(bytes, offset, target, targetOffset, length);
    return new TableBlock(target, targetOffset, length, firstKey, lastKey, indexedRecords);
  }

  static void checkOrder(long previousKey, long key) {
    if (key <= previousKey) {
      throw new MalformedDataException("record key " + key + " follows key " + previousKey);
    }
  }
}
