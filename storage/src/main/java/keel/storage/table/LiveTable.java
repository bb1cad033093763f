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
 * A table of uncompressed {@link LiveBlock}s. Each lookup searches a checked copy of its block,
 * from a {@link BlockReader}.
 */
public final class LiveTable extends RecordTable {
  public static final int BLOCK_BYTES = 4 << 10;

  /**
   * Whether each block was recently read through the descriptor, so that its pages in the mapping
   * are readable. Races only repeat work.
   */
  private final boolean[] isReadable;

  /** Whether a lookup has used the mapping since its pages were released. */
  private boolean hasResidentPages;

  LiveTable(Disk disk, String name) throws IOException {
    super(disk, name, FileFormat.LIVE_TABLE);
    mapping.order(ByteOrder.LITTLE_ENDIAN);
    isReadable = new boolean[firstKeys.length];
  }

  @Override
  public void expireChecks() {
    Arrays.fill(isReadable, false);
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
    return blockIndex < 0 ? null : searchSlots(reader.readBlock(blockIndex), blockIndex, key);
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
    return searchSlots(lookUpBlock(blockIndex), blockIndex, key);
  }

  /**
   * Returns a checked copy of a block at the start of {@code buffer}, or of a larger array. A block
   * that {@code isSequential} is never read from the mapping, so a scan makes no page resident.
   */
  byte[] copyBlock(int blockIndex, byte[] buffer, boolean isSequential) {
    ByteBuffer source = isSequential ? reader.readBlock(blockIndex) : lookUpBlock(blockIndex);
    byte[] block = reserveBlock(blockIndex, buffer);
    source.get(0, block, 0, source.limit());
    return block;
  }

  /** Returns a checked block that is valid until this thread's next read. */
  private ByteBuffer lookUpBlock(int blockIndex) {
    if (reader.admitLookup() || !isReadable[blockIndex]) {
      ByteBuffer block = reader.readBlock(blockIndex);
      isReadable[blockIndex] = true;
      return block;
    }
    hasResidentPages = true;
    return reader.copyMappedBlock(blockIndex);
  }

  private byte @Nullable [] searchSlots(ByteBuffer block, int blockIndex, long key) {
    long firstKey = firstKeys[blockIndex];
    double fraction = (key - firstKey) / (double) Math.max(1, lastKeys[blockIndex] - firstKey);
    return LiveBlock.findRecord(block, key, fraction);
  }
}
