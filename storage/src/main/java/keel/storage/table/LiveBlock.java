package keel.storage.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.LittleEndian;
import keel.core.NodeStore;
import keel.core.RecordScan;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the blocks of a {@link LiveTable}.
 *
 * <p>Layout, little-endian: the record count (4 bytes); for each record its key (8) and the end of
 * its body within the block (4); the bodies. A body is a flag byte (1: archivable, 2: indexed), the
 * index flags (1), value (8) and time (8) if it is indexed, and the record's bytes.
 */
public final class LiveBlock {
  private static final int SLOT_BYTES = 12;
  private static final int INDEX_BYTES = 17;
  private static final int ARCHIVABLE = 1;
  private static final int INDEXED = 2;

  /** Collects the records of one block after another. Used by one thread at a time. */
  static final class Writer {
    private final ByteWriter bodies = new ByteWriter(2 * LiveTable.BLOCK_BYTES);
    private byte[] block = new byte[2 * LiveTable.BLOCK_BYTES];
    private int slotEnd = Integer.BYTES;

    /** The slots of a block must not exceed twice {@link LiveTable#BLOCK_BYTES}. */
    void addRecord(RecordScan record) {
      int flags = record.isArchivable ? ARCHIVABLE : 0;
      if (record.indexFlags == 0) {
        bodies.writeByte(flags);
      } else {
        bodies.writeByte(flags | INDEXED);
        bodies.writeByte(record.indexFlags);
        bodies.writeLong(record.indexValue);
        bodies.writeLong(record.indexTime);
      }
      bodies.writeBytes(record.bytes, record.start, record.end - record.start);
      LittleEndian.setLong(block, slotEnd, record.key);
      LittleEndian.setInt(block, slotEnd + Long.BYTES, bodies.size());
      slotEnd += SLOT_BYTES;
    }

    /** Returns the block, which is valid until the next record is added. */
    ByteBuffer finishBlock() {
      int length = slotEnd + bodies.size();
      if (length > block.length) {
        block = Arrays.copyOf(block, length);
      }
      LittleEndian.setInt(block, 0, slotEnd / SLOT_BYTES);
      for (int at = SLOT_BYTES; at < slotEnd; at += SLOT_BYTES) {
        LittleEndian.setInt(block, at, slotEnd + LittleEndian.getInt(block, at));
      }
      bodies.copyTo(block, slotEnd);
      bodies.clear();
      slotEnd = Integer.BYTES;
      return ByteBuffer.wrap(block, 0, length);
    }
  }

  private LiveBlock() {}

  public static int getRecordCount(byte[] block) {
    return LittleEndian.getInt(block, 0);
  }

  /** Returns the index of the record with {@code key}, or the complement of that of the next. */
  static int searchKeys(byte[] block, long key) {
    int low = 0;
    for (int high = getRecordCount(block); low < high; ) {
      int middle = (low + high) >>> 1;
      long middleKey = getKey(block, middle);
      if (middleKey == key) {
        return middle;
      } else if (middleKey < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Reports the keys of the block that begins at {@code start} of {@code bytes}. */
  static void forEachKey(byte[] bytes, int start, LongConsumer consumer) {
    for (int index = 0, count = LittleEndian.getInt(bytes, start); index < count; index++) {
      consumer.accept(LittleEndian.getLong(bytes, start + Integer.BYTES + index * SLOT_BYTES));
    }
  }

  /** Returns a reader of the bytes of the record at {@code index}. */
  static ByteReader openRecord(byte[] block, int index) {
    int bodyStart = getBodyStart(block, index);
    return new ByteReader(
        block, bodyStart + getHeaderLength(block[bodyStart]), getBodyEnd(block, index));
  }

  /** Makes the record at {@code index} the current one of {@code target}. */
  public static void loadRecord(byte[] block, int index, RecordScan target) {
    int bodyStart = getBodyStart(block, index);
    int flags = block[bodyStart];
    boolean isIndexed = (flags & INDEXED) != 0;
    target.key = getKey(block, index);
    target.bytes = block;
    target.start = bodyStart + getHeaderLength(flags);
    target.end = getBodyEnd(block, index);
    target.isArchivable = (flags & ARCHIVABLE) != 0;
    target.indexFlags = isIndexed ? block[bodyStart + 1] & 0xff : 0;
    target.indexValue = isIndexed ? LittleEndian.getLong(block, bodyStart + 2) : 0;
    target.indexTime = isIndexed ? LittleEndian.getLong(block, bodyStart + 2 + Long.BYTES) : 0;
  }

  /** Reports the records that {@code visitor} may need; returns false once it needs no more. */
  static boolean visitCandidates(byte[] block, NodeStore.RecordVisitor visitor) {
    int recordCount = getRecordCount(block);
    int blockEnd = getBodyEnd(block, recordCount - 1);
    int bodyEnd = getBodyStart(block, 0);
    int candidate = -1;
    for (int index = 0; index < recordCount; index++) {
      int from = bodyEnd + getHeaderLength(block[bodyEnd]);
      bodyEnd = getBodyEnd(block, index);
      if (candidate < from) {
        candidate = visitor.findCandidate(block, from, blockEnd);
      }
      if ((candidate < bodyEnd || visitor.isAlwaysVisited(block[from]))
          && !visitor.visitRecord(getKey(block, index), block, from, bodyEnd)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the record with {@code key} in the block {@code bytes}, or null. The key must lie
   * between the block's first and last, at {@code fraction} of the way.
   */
  static byte @Nullable [] findRecord(ByteBuffer bytes, long key, double fraction) {
    int recordCount = bytes.getInt(0);
    // Keys are nearly evenly spaced, so interpolation usually hits the slot.
    int firstSlot = Integer.BYTES;
    int slot = firstSlot + ((int) (fraction * (recordCount - 1) + 0.5)) * SLOT_BYTES;
    long slotKey = bytes.getLong(slot);
    while (slotKey < key) {
      slot += SLOT_BYTES;
      slotKey = bytes.getLong(slot);
    }
    while (slotKey > key) {
      slot -= SLOT_BYTES;
      slotKey = bytes.getLong(slot);
    }
    if (slotKey != key) {
      return null;
    }
    int bodyStart =
        slot == firstSlot
            ? firstSlot + recordCount * SLOT_BYTES
            : bytes.getInt(slot - Integer.BYTES);
    bodyStart += getHeaderLength(bytes.get(bodyStart));
    byte[] body = new byte[bytes.getInt(slot + Long.BYTES) - bodyStart];
    bytes.get(bodyStart, body);
    return body;
  }

  static long getKey(byte[] block, int index) {
    return LittleEndian.getLong(block, Integer.BYTES + index * SLOT_BYTES);
  }

  private static int getBodyStart(byte[] block, int index) {
    return index == 0
        ? Integer.BYTES + getRecordCount(block) * SLOT_BYTES
        : getBodyEnd(block, index - 1);
  }

  private static int getBodyEnd(byte[] block, int index) {
    return LittleEndian.getInt(block, (index + 1) * SLOT_BYTES);
  }

  private static int getHeaderLength(int flags) {
    return (flags & INDEXED) == 0 ? 1 : 1 + INDEX_BYTES;
  }
}
