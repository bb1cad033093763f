package keel.storage;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The decompressed blocks of one {@link MemorySegmentTable}, in two direct-mapped parts. A block
 * enters the small part when it is first decoded, which is all that a walk needs. It enters the
 * large part when it is decoded again, as in a merge that keeps returning to deleted chapters. See
 * journal/merge-speed.md. Thread-safe; a race only changes which blocks are kept.
 */
final class DecodedBlockCache {
  private static final int SMALL_PART_SIZE = 32;
  private static final int LARGE_PART_SIZE = 1024;

  /** An interval with fewer lookups is not part of a merge. */
  private static final int MIN_BUSY_LOOKUP_COUNT = 2000;

  private record Slot(int blockIndex, CompressedRecords records) {}

  private final AtomicReferenceArray<@Nullable Slot> slots =
      new AtomicReferenceArray<>(SMALL_PART_SIZE + LARGE_PART_SIZE);

  private final boolean[] wasDecoded;
  private int lookupCount;

  DecodedBlockCache(int blockCount) {
    wasDecoded = new boolean[blockCount];
  }

  @Nullable CompressedRecords findBlock(int blockIndex) {
    lookupCount++;
    Slot slot = slots.get(getSlotIndex(blockIndex, true));
    if (slot == null || slot.blockIndex() != blockIndex) {
      slot = slots.get(getSlotIndex(blockIndex, false));
    }
    return slot != null && slot.blockIndex() == blockIndex ? slot.records() : null;
  }

  void addBlock(int blockIndex, CompressedRecords records) {
    slots.set(getSlotIndex(blockIndex, wasDecoded[blockIndex]), new Slot(blockIndex, records));
    wasDecoded[blockIndex] = true;
  }

  /** Call it once a second. It empties the cache unless that second was busy. */
  void endInterval() {
    if (lookupCount < MIN_BUSY_LOOKUP_COUNT) {
      for (int index = 0; index < slots.length(); index++) {
        slots.setRelease(index, null);
      }
      Arrays.fill(wasDecoded, false);
    }
    lookupCount = 0;
  }

  private static int getSlotIndex(int blockIndex, boolean isLargePart) {
    return isLargePart
        ? SMALL_PART_SIZE + blockIndex % LARGE_PART_SIZE
        : blockIndex % SMALL_PART_SIZE;
  }
}
