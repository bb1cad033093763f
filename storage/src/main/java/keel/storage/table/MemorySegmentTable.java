package keel.storage.table;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import keel.core.ByteReader;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.RecordScan;
import keel.storage.disk.Disk;
import keel.storage.file.FileFormat;
import org.jspecify.annotations.Nullable;

/** A segment of the memory area: a table whose blocks are {@link CompressedRecords}. */
public final class MemorySegmentTable extends RecordTable {
  static final int BLOCK_BYTES = 8 << 10;

  /** Guards the fields below. No thread waits for it, so a worker cannot delay the event loop. */
  private final ReentrantLock cacheLock = new ReentrantLock();

  private final DecodedBlockCache cache = new DecodedBlockCache();
  private byte[] encodedBlock = {};

  /** The block in {@link #encodedBlock}, or -1. Ascending keys that it lacks read it only once. */
  private int encodedIndex = -1;

  MemorySegmentTable(Disk disk, String name) throws IOException {
    super(disk, name, FileFormat.MEMORY_SEGMENT);
  }

  @Override
  void shareCacheCapacity(int segmentCount) {
    cache.shareCapacity(segmentCount);
  }

  @Override
  public void limitResidentPages() {
    if (cacheLock.tryLock()) {
      try {
        cache.endInterval();
        encodedBlock = new byte[0];
        encodedIndex = -1;
      } finally {
        cacheLock.unlock();
      }
    }
  }

  @Override
  public RecordScan scanRecords(long minKey, long maxKey) {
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
    if (!cacheLock.tryLock()) {
      return new CompressedRecords(readBlock(blockIndex)).findRecord(key);
    }
    try {
      return searchCachedBlock(blockIndex, key);
    } finally {
      cacheLock.unlock();
    }
  }

  private byte @Nullable [] searchCachedBlock(int blockIndex, long key) {
    CompressedRecords block = cache.findBlock(blockIndex);
    if (block == null) {
      if (encodedIndex != blockIndex) {
        encodedIndex = -1; // The block may be damaged.
        encodedBlock = reserveBlock(blockIndex, encodedBlock);
        readBlock(blockIndex, encodedBlock);
        encodedIndex = blockIndex;
      }

      int length = file.getLength(blockIndex);
      if (!CompressedRecords.containsKey(new ByteReader(encodedBlock, 0, length), key)) {
        return null;
      }
      block = cache.addBlock(blockIndex, new ByteReader(encodedBlock, 0, length));
    }
    return block.findRecord(key);
  }
}
