package keel.storage.table;

import java.util.Arrays;
import keel.core.RecordScan;

/** Scans a range of keys of one table. It releases the pages behind it, so none stays resident. */
abstract class TableScan extends RecordScan {
  static final int RELEASE_INTERVAL_BYTES = 1 << 20;

  private final RecordTable table;
  private final long minKey;
  private final long maxKey;
  private int nextBlock;
  private long releasedBytes;
  private int recordCount;
  private int nextRecord;

  /** Both keys are inclusive. */
  TableScan(RecordTable table, long minKey, long maxKey) {
    this.table = table;
    this.minKey = minKey;
    this.maxKey = maxKey;
    int found = Arrays.binarySearch(table.lastKeys, minKey);
    nextBlock = found >= 0 ? found : ~found;
    releasedBytes = table.file.getOffset(nextBlock);
  }

  /** Copies a block out of the mapping, and returns its record count. */
  abstract int loadBlock(int blockIndex);

  /** Makes the record at {@code index} of that block the current one. */
  abstract void loadRecord(int index);

  @Override
  public final boolean advance() {
    do {
      while (nextRecord == recordCount) {
        if (!hasNextBlock()) {
          return false;
        }
        recordCount = loadBlock(nextBlock);
        nextRecord = 0;
        long offset = table.file.getOffset(++nextBlock);
        if (offset - releasedBytes >= RELEASE_INTERVAL_BYTES || !hasNextBlock()) {
          table.releasePages(releasedBytes, offset);
          releasedBytes = offset;
        }
      }
      loadRecord(nextRecord++);
    } while (key < minKey);
    return key <= maxKey;
  }

  private boolean hasNextBlock() {
    return nextBlock < table.firstKeys.length && table.firstKeys[nextBlock] <= maxKey;
  }
}
