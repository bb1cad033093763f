package keel.storage;

import java.io.IOException;
import java.util.List;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.RecordScan;
import keel.storage.disk.Disk;
import org.jspecify.annotations.Nullable;

/** A segment of the memory area: a table whose blocks are {@link CompressedRecords}. */
final class MemorySegmentTable extends RecordTable {
  static final int BLOCK_BYTES = 8 << 10;

  /** Each read maps up to 64 KB, so this bounds the resident pages of a segment. */
  private static final int MAX_UNRELEASED_READ_COUNT = 128;

  private final DecodedBlockCache cache;

  /** A race only changes when the pages are released. */
  private int unreleasedReadCount;

  MemorySegmentTable(Disk disk, String name) throws IOException {
    super(disk, name, FileFormat.MEMORY_SEGMENT);
    cache = new DecodedBlockCache(firstKeys.length);
  }

  @Override
  void limitResidentPages() {
    cache.endInterval();
    releaseReadPages();
  }

  private void releaseReadPages() {
    if (unreleasedReadCount > 0) {
      unreleasedReadCount = 0;
      releasePages(0, getSize());
    }
  }

  @Override
  RecordScan scanRecords(long minKey, long maxKey) {
    return new TableScan(this, minKey, maxKey) {
      private List<NodeRecord> records = List.of();

      @Override
      int loadBlock(int blockIndex) {
        records = CompressedRecords.decode(readBlock(blockIndex));
        return records.size();
      }

      @Override
      void loadRecord(int index) {
        assignFrom(records.get(index));
      }
    };
  }

  @Override
  boolean visitBlock(byte[] block, NodeStore.RecordVisitor visitor) {
    return new CompressedRecords(block).visitCandidates(visitor);
  }

  @Override
  byte @Nullable [] searchBlock(int blockIndex, long key) {
    CompressedRecords block = cache.findBlock(blockIndex);
    if (block == null) {
      byte[] encoded = readBlock(blockIndex);
      if (++unreleasedReadCount >= MAX_UNRELEASED_READ_COUNT) {
        releaseReadPages();
      }
      if (!CompressedRecords.containsKey(encoded, key)) {
        return null;
      }
      block = new CompressedRecords(encoded);
      cache.addBlock(blockIndex, block);
    }
    return block.findRecord(key);
  }
}
