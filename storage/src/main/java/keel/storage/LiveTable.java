package keel.storage;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.ByteReader;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A table of uncompressed blocks that are searched in the mapping itself, or one at a time through
 * a {@link BlockReader}.
 *
 * <p>Block layout, little-endian: the record count (4 bytes); for each record its key (8) and the
 * end of its body within the block (4); the bodies. A body is a flag byte (1: archivable, 2:
 * indexed), the index flags (1), value (8) and time (8) if it is indexed, and the record's bytes.
 */
final class LiveTable extends RecordTable {
  static final int BLOCK_BYTES = 4 << 10;

  /** A smaller table may as well be resident. */
  private static final long MIN_RELEASED_BYTES = 1 << 20;

  private static final int SLOT_BYTES = 12;
  private static final int INDEX_BYTES = 17;
  private static final int ARCHIVABLE = 1;
  private static final int INDEXED = 2;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The record count of each block whose checksum has passed, else 0. Races only repeat work. */
  private final int[] recordCounts;

  private final BlockReader reader;

  /** Whether a lookup has used the mapping since its pages were released. */
  private boolean hasResidentPages;

  LiveTable(Disk disk, String name) throws IOException {
    super(disk, name, FileFormat.LIVE_TABLE);
    mapping.order(ByteOrder.LITTLE_ENDIAN);
    recordCounts = new int[firstKeys.length];
    reader = new BlockReader(disk, file);
  }

  @Override
  void expireChecks() {
    Arrays.fill(recordCounts, 0);
  }

  @Override
  void limitResidentPages() {
    if (mapping.isDirect()
        && getSize() >= MIN_RELEASED_BYTES
        && reader.startInterval()
        && hasResidentPages) {
      hasResidentPages = false;
      releasePages(0, getSize());
    }
  }

  @Override
  void closeDescriptor() {
    reader.closeDescriptor();
  }

  static byte[] encodeBlock(List<NodeRecord> records) {
    int bodyStart = Integer.BYTES + records.size() * SLOT_BYTES;
    int size = bodyStart;
    for (NodeRecord record : records) {
      size += 1 + (record.indexFlags() == 0 ? 0 : INDEX_BYTES) + record.bytes().length;
    }
    ByteBuffer block = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    block.putInt(records.size()).position(bodyStart);
    int slot = Integer.BYTES;
    for (NodeRecord record : records) {
      boolean isIndexed = record.indexFlags() != 0;
      block.put((byte) ((record.isArchivable() ? ARCHIVABLE : 0) | (isIndexed ? INDEXED : 0)));
      if (isIndexed) {
        block
            .put((byte) record.indexFlags())
            .putLong(record.indexValue())
            .putLong(record.indexTime());
      }
      block.put(record.bytes());
      block.putLong(slot, record.key()).putInt(slot + Long.BYTES, block.position());
      slot += SLOT_BYTES;
    }
    return block.array();
  }

  /** As {@link #findRecord}, but reads {@code source}, so that no page becomes resident. */
  byte @Nullable [] readRecord(DiskFile source, long key) throws IOException {
    int blockIndex = findBlock(key);
    if (blockIndex < 0) {
      return null;
    }
    byte[] bytes = file.readBlock(source, blockIndex);
    ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = block.getInt(0) - 1; index >= 0; index--) {
      if (block.getLong(Integer.BYTES + index * SLOT_BYTES) == key) {
        return decodeBlock(bytes).get(index).bytes();
      }
    }
    return null;
  }

  /** Reports the records in ascending order of key, without a copy of each or resident pages. */
  void forEachRecord(NodeStore.RecordVisitor visitor) {
    byte[] bytes = {};
    long releasedBytes = 0;
    boolean isNeeded = true;
    for (int blockIndex = 0; isNeeded && blockIndex < firstKeys.length; blockIndex++) {
      int length = file.getLength(blockIndex);
      bytes = length <= bytes.length ? bytes : new byte[length + BLOCK_BYTES];
      mapping.get((int) file.getOffset(blockIndex), bytes, 0, length);
      file.checkBlock(blockIndex, ByteBuffer.wrap(bytes, 0, length));
      isNeeded = visitBlock(bytes, visitor);
      long end = file.getOffset(blockIndex + 1);
      if (end - releasedBytes >= RELEASE_INTERVAL_BYTES
          || !isNeeded
          || blockIndex == firstKeys.length - 1) {
        releasePages(releasedBytes, end);
        releasedBytes = end;
      }
    }
  }

  private static boolean visitBlock(byte[] bytes, NodeStore.RecordVisitor visitor) {
    int slotEnd = Integer.BYTES + (int) INTS.get(bytes, 0) * SLOT_BYTES;
    int bodyStart = slotEnd;
    for (int slot = Integer.BYTES; slot < slotEnd; slot += SLOT_BYTES) {
      int from = bodyStart + ((bytes[bodyStart] & INDEXED) == 0 ? 1 : 1 + INDEX_BYTES);
      bodyStart = (int) INTS.get(bytes, slot + Long.BYTES);
      if (!visitor.visitRecord((long) LONGS.get(bytes, slot), bytes, from, bodyStart)) {
        return false;
      }
    }
    return true;
  }

  @Override
  List<NodeRecord> decodeBlock(byte[] bytes) {
    ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int recordCount = block.getInt();
    int slotEnd = Integer.BYTES + recordCount * SLOT_BYTES;
    block.position(slotEnd);
    List<NodeRecord> records = new ArrayList<>(recordCount);
    for (int slot = Integer.BYTES; slot < slotEnd; slot += SLOT_BYTES) {
      int flags = block.get();
      int indexFlags = (flags & INDEXED) == 0 ? 0 : block.get() & 0xff;
      long indexValue = (flags & INDEXED) == 0 ? 0 : block.getLong();
      long indexTime = (flags & INDEXED) == 0 ? 0 : block.getLong();
      byte[] body = new byte[block.getInt(slot + Long.BYTES) - block.position()];
      block.get(body);
      records.add(
          new NodeRecord(
              block.getLong(slot),
              body,
              (flags & ARCHIVABLE) != 0,
              indexFlags,
              indexValue,
              indexTime));
    }
    return records;
  }

  @Override
  byte @Nullable [] searchBlock(int blockIndex, long key) {
    ByteBuffer block = reader.readBlock(blockIndex);
    if (block != null) {
      return searchSlots(block, 0, block.getInt(0), blockIndex, key);
    }
    int start = (int) file.getOffset(blockIndex);
    int recordCount = recordCounts[blockIndex];
    if (recordCount == 0) {
      file.checkBlock(blockIndex, mapping.slice(start, file.getLength(blockIndex)));
      recordCount = mapping.getInt(start);
      recordCounts[blockIndex] = recordCount;
      hasResidentPages = true;
    }
    return searchSlots(mapping, start, recordCount, blockIndex, key);
  }

  /** Returns a checked copy of a block at the start of {@code buffer}, or of a larger array. */
  byte[] copyBlock(int blockIndex, byte[] buffer) {
    int length = file.getLength(blockIndex);
    byte[] block = length <= buffer.length ? buffer : new byte[length + BLOCK_BYTES];
    ByteBuffer checked = reader.readBlock(blockIndex);
    if (checked != null) {
      checked.get(0, block, 0, length);
    } else {
      hasResidentPages = true;
      mapping.get((int) file.getOffset(blockIndex), block, 0, length);
      file.checkBlock(blockIndex, ByteBuffer.wrap(block, 0, length));
    }
    return block;
  }

  static long[] readKeys(byte[] block) {
    long[] keys = new long[readInt(block, 0)];
    for (int index = 0; index < keys.length; index++) {
      int slot = Integer.BYTES + index * SLOT_BYTES;
      keys[index] =
          (long) readInt(block, slot + Integer.BYTES) << Integer.SIZE
              | Integer.toUnsignedLong(readInt(block, slot));
    }
    return keys;
  }

  /** Returns a reader of the record at {@code index} of {@code block}. */
  static ByteReader openBody(byte[] block, int recordCount, int index) {
    int start =
        index == 0 ? Integer.BYTES + recordCount * SLOT_BYTES : readInt(block, index * SLOT_BYTES);
    start += (block[start] & INDEXED) == 0 ? 1 : 1 + INDEX_BYTES;
    return new ByteReader(block, start, readInt(block, (index + 1) * SLOT_BYTES));
  }

  /** The first compiler tier makes this several times as fast as a {@link ByteBuffer}. */
  private static int readInt(byte[] block, int offset) {
    return (block[offset] & 0xff)
        | (block[offset + 1] & 0xff) << 8
        | (block[offset + 2] & 0xff) << 16
        | block[offset + 3] << 24;
  }

  /** Searches the block that begins at {@code start} in {@code bytes}. */
  private byte @Nullable [] searchSlots(
      ByteBuffer bytes, int start, int recordCount, int blockIndex, long key) {
    // Keys are nearly evenly spaced, so interpolation usually hits the slot. The first and last
    // keys of the block bound both loops.
    long firstKey = firstKeys[blockIndex];
    double fraction = (key - firstKey) / (double) Math.max(1, lastKeys[blockIndex] - firstKey);
    int firstSlot = start + Integer.BYTES;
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
            : start + bytes.getInt(slot - Integer.BYTES);
    bodyStart += (bytes.get(bodyStart) & INDEXED) == 0 ? 1 : 1 + INDEX_BYTES;
    byte[] body = new byte[start + bytes.getInt(slot + Long.BYTES) - bodyStart];
    bytes.get(bodyStart, body);
    return body;
  }
}
