package keel.storage;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.storage.disk.Disk;
import org.jspecify.annotations.Nullable;

/** A segment of the memory area: a table whose blocks are {@link CompressedRecords}. */
final class MemorySegmentTable extends RecordTable {
  static final int BLOCK_BYTES = 8 << 10;

  /** Holds the deleted chapters that a merge keeps returning to; see journal/merge-speed.md. */
  private static final int CACHED_BLOCK_COUNT = 256;

  /** Each read maps up to 64 KB, so this bounds the resident pages of a segment. */
  private static final int MAX_UNRELEASED_READ_COUNT = 128;

  private record CachedBlock(int index, CompressedRecords records) {}

  /** A direct-mapped cache of decoded blocks, which is emptied once a second. */
  private final AtomicReferenceArray<@Nullable CachedBlock> cache =
      new AtomicReferenceArray<>(CACHED_BLOCK_COUNT);

  /** A race only changes when the pages are released. */
  private int unreleasedReadCount;

  MemorySegmentTable(Disk disk, String name) throws IOException {
    super(disk, name, FileFormat.MEMORY_SEGMENT);
  }

  @Override
  void limitResidentPages() {
    for (int index = 0; index < CACHED_BLOCK_COUNT; index++) {
      cache.setRelease(index, null);
    }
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
  byte @Nullable [] searchBlock(int blockIndex, long key) {
    CachedBlock block = cache.get(blockIndex % CACHED_BLOCK_COUNT);
    if (block == null || block.index() != blockIndex) {
      byte[] encoded = readBlock(blockIndex);
      if (++unreleasedReadCount >= MAX_UNRELEASED_READ_COUNT) {
        releaseReadPages();
      }
      if (!CompressedRecords.containsKey(encoded, key)) {
        return null;
      }
      block = new CachedBlock(blockIndex, new CompressedRecords(encoded));
      cache.set(blockIndex % CACHED_BLOCK_COUNT, block);
    }
    return block.records().findRecord(key);
  }
}
