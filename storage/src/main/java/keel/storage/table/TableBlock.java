package keel.storage.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/**
 * An encoded block of records, for a {@link TableWriter}.
 *
 * @param indexedRecords those of its records that have index flags
 */
public record TableBlock(
    byte[] bytes,
    int offset,
    int length,
    long firstKey,
    long lastKey,
    List<NodeRecord> indexedRecords) {
  /** Divides records into blocks. Used by one thread at a time. */
  public static final class Builder {
    /** The approximate bytes that a record takes beyond its own. */
    private static final int RECORD_OVERHEAD_BYTES = 13;

    /** Each block takes 32 bytes of heap, and a save reads one block of each reply table. */
    private static final int REPLY_BLOCK_BYTES = 12 << 10;

    /** Null for a table of {@link CompressedRecords}, which collects {@link #records} instead. */
    private final LiveBlock.@Nullable Writer liveWriter;

    private final int maxByteCount;
    private final List<NodeRecord> records = new ArrayList<>();
    private final List<NodeRecord> indexedRecords = new ArrayList<>();
    private long byteCount;
    private long firstKey;
    private long lastKey;

    public Builder(FileNames.Kind kind) {
      boolean isCompressed = kind == FileNames.Kind.MEMORY;
      liveWriter = isCompressed ? null : new LiveBlock.Writer();
      maxByteCount =
          switch (kind) {
            case MEMORY -> MemorySegmentTable.BLOCK_BYTES;
            case REPLIES -> REPLY_BLOCK_BYTES;
            default -> LiveTable.BLOCK_BYTES;
          };
    }

    /** Adds the record with the next higher key, and returns whether the block is full. */
    public boolean addRecord(RecordScan record) {
      checkOrder(lastKey, record.key);
      lastKey = record.key;
      if (isEmpty()) {
        firstKey = lastKey;
      }
      if (liveWriter != null) {
        liveWriter.addRecord(record);
      } else {
        records.add(record.toRecord());
      }
      if (record.indexFlags != 0) {
        indexedRecords.add(record.toRecord());
      }
      byteCount += record.end - record.start + RECORD_OVERHEAD_BYTES;
      return byteCount >= maxByteCount;
    }

    public boolean isEmpty() {
      return byteCount == 0;
    }

    /** Returns the block, which must not be empty. It is valid until the next record is added. */
    public TableBlock takeBlock() {
      ByteBuffer bytes =
          liveWriter != null
              ? liveWriter.finishBlock()
              : ByteBuffer.wrap(CompressedRecords.encode(records));
      TableBlock block =
          new TableBlock(
              bytes.array(), 0, bytes.limit(), firstKey, lastKey, List.copyOf(indexedRecords));
      records.clear();
      indexedRecords.clear();
      byteCount = 0;
      return block;
    }
  }

  /** Returns this block with its bytes at {@code targetOffset} in {@code target}. */
  public TableBlock copyTo(byte[] target, int targetOffset) {
    System.arraycopy(bytes, offset, target, targetOffset, length);
    return new TableBlock(target, targetOffset, length, firstKey, lastKey, indexedRecords);
  }

  public static void checkOrder(long previousKey, long key) {
    if (key <= previousKey) {
      throw new MalformedDataException("record key " + key + " follows key " + previousKey);
    }
  }
}
