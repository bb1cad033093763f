package keel.storage.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import keel.core.NodeStore;
import keel.core.RecordScan;
import keel.storage.disk.Disk;
import keel.storage.file.FileFormat;
import org.jspecify.annotations.Nullable;

/**
 * A table of uncompressed {@link LiveBlock}s that are searched in the mapping itself, or one at a
 * time through a {@link BlockReader}.
 */
public final class LiveTable extends RecordTable {
  public static final int BLOCK_BYTES = 4 << 10;

  /** The record count of each block whose checksum has passed, else 0. Races only repeat work. */
  private final int[] recordCounts;

  /** Whether a lookup has used the mapping since its pages were released. */
  private boolean hasResidentPages;

  LiveTable(Disk disk, String name) throws IOException {
    super(disk, name, FileFormat.LIVE_TABLE);
    mapping.order(ByteOrder.LITTLE_ENDIAN);
    recordCounts = new int[firstKeys.length];
  }

  @Override
  public void expireChecks() {
    Arrays.fill(recordCounts, 0);
  }

  @Override
  public void limitResidentPages() {
    if (reader.startInterval() && hasResidentPages) {
      hasResidentPages = false;
      releasePages();
    }
  }

  /** As {@link #findRecord}, but never uses the mapping, so that no page becomes resident. */
  public byte @Nullable [] readRecord(long key) {
    int blockIndex = findBlock(key);
    if (blockIndex < 0) {
      return null;
    }
    ByteBuffer block = reader.readBlock(blockIndex);
    return searchSlots(block, 0, block.getInt(0), blockIndex, key);
  }

  @Override
  public RecordScan scanRecords(long minKey, long maxKey) {
    return new TableScan(this, minKey, maxKey) {
      private byte[] block = {};

      @Override
      int loadBlock(int blockIndex) {
        block = reserveBlock(blockIndex, block);
        readBlock(blockIndex, block);
        return LiveBlock.getRecordCount(block);
      }

      @Override
      void loadRecord(int index) {
        LiveBlock.loadRecord(block, index, this);
      }
    };
  }

  @Override
  boolean visitBlock(byte[] block, NodeStore.RecordVisitor visitor) {
    return LiveBlock.visitCandidates(block, visitor);
  }

  @Override
  byte @Nullable [] searchBlock(int blockIndex, long key) {
    int recordCount = recordCounts[blockIndex];
    if (reader.admitLookup() || recordCount == 0) {
      ByteBuffer block = reader.readBlock(blockIndex);
      recordCounts[blockIndex] = block.getInt(0);
      return searchSlots(block, 0, block.getInt(0), blockIndex, key);
    }
    hasResidentPages = true;
    try {
      return searchSlots(mapping, (int) file.getOffset(blockIndex), recordCount, blockIndex, key);
    } catch (InternalError e) {
      throw reader.reportFault(e);
    }
  }

  /** Returns a checked copy of a block at the start of {@code buffer}, or of a larger array. */
  byte[] copyBlock(int blockIndex, byte[] buffer) {
    byte[] block = reserveBlock(blockIndex, buffer);
    readBlock(blockIndex, block);
    return block;
  }

  /** Searches the block that begins at {@code start} in {@code bytes}. */
  private byte @Nullable [] searchSlots(
      ByteBuffer bytes, int start, int recordCount, int blockIndex, long key) {
    long firstKey = firstKeys[blockIndex];
    double fraction = (key - firstKey) / (double) Math.max(1, lastKeys[blockIndex] - firstKey);
    return LiveBlock.findRecord(bytes, start, recordCount, key, fraction);
  }
}
