package keel.storage.table;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import keel.core.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used blocks of one {@link MemorySegmentTable}, decompressed. A new block takes
 * over the arrays of the one that it evicts, so a miss leaves no garbage. The cache starts small,
 * which is all that a walk needs, and grows when a busy interval decodes a block again, as in a
 * merge that keeps returning to deleted chapters. See journal/merge-speed.md. Used by one thread at
 * a time.
 */
final class DecodedBlockCache {
  private static final int MIN_CAPACITY = 32;

  // The segments of a store divide this capacity, within the two bounds below.
  private static final int SHARED_CAPACITY = 8192;
  private static final int MIN_CAPACITY_LIMIT = 1024;
  private static final int MAX_CAPACITY_LIMIT = 4096;

  /** They divide these bytes too. A block with a much edited section is many times as large. */
  private static final long SHARED_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 5);

  /** Larger arrays are not taken over, or in the end each block would have the largest. */
  private static final int MAX_REUSED_BYTES = 3 * MemorySegmentTable.BLOCK_BYTES;

  private static final int CAPACITY_INCREMENT = 8;

  /** An interval with fewer lookups is not part of a merge. */
  private static final int MIN_BUSY_LOOKUP_COUNT = 1000;

  private final Int2ObjectLinkedOpenHashMap<CompressedRecords> blocks =
      new Int2ObjectLinkedOpenHashMap<>();
  private final BitSet decodedIndexes = new BitSet();
  private int capacity = MIN_CAPACITY;
  private int lookupCount;
  private volatile int capacityLimit = MAX_CAPACITY_LIMIT;
  private volatile long byteLimit = SHARED_BYTES;
  private long byteCount;

  /** Limits further growth to the share of one of {@code segmentCount} segments. Thread-safe. */
  void shareCapacity(int segmentCount) {
    capacityLimit =
        Math.clamp(SHARED_CAPACITY / segmentCount, MIN_CAPACITY_LIMIT, MAX_CAPACITY_LIMIT);
    byteLimit = SHARED_BYTES / segmentCount;
  }

  /** The result is valid until the next {@link #addBlock}. */
  @Nullable CompressedRecords findBlock(int blockIndex) {
    lookupCount++;
    return blocks.getAndMoveToLast(blockIndex);
  }

  /** Decodes and adds a block that the cache lacks. The result is valid until the next call. */
  CompressedRecords addBlock(int blockIndex, ByteReader encoded) {
    boolean isBusy = capacity > MIN_CAPACITY || lookupCount >= MIN_BUSY_LOOKUP_COUNT;
    if (isBusy && decodedIndexes.get(blockIndex)) {
      capacity = Math.min(capacityLimit, capacity + CAPACITY_INCREMENT);
    }
    decodedIndexes.set(blockIndex);
    CompressedRecords block = null;
    while (blocks.size() >= capacity || byteCount > byteLimit) {
      block = blocks.removeFirst();
      byteCount -= block.countRetainedBytes();
    }
    if (block == null || block.countRetainedBytes() > MAX_REUSED_BYTES) {
      block = new CompressedRecords();
    }
    block.load(encoded);
    byteCount += block.countRetainedBytes();
    blocks.put(blockIndex, block);
    return block;
  }

  /** Call it once a second. It empties the cache unless that second was busy. */
  void endInterval() {
    if (lookupCount < MIN_BUSY_LOOKUP_COUNT) {
      blocks.clear();
      byteCount = 0;
      decodedIndexes.clear();
      capacity = MIN_CAPACITY;
    }
    lookupCount = 0;
  }
}
