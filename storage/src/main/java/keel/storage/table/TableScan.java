package keel.storage.table;

import java.util.Arrays;
import keel.core.RecordScan;

/** Scans a range of keys of one table. */
abstract class TableScan extends RecordScan {

  private final RecordTable table;
  private final long minKey;
  private final long maxKey;
  private int nextBlock;

  private int recordCount;
  private int nextRecord;

  /** Both keys are inclusive. */
  TableScan(RecordTable table, long minKey, long maxKey) {
    this.table = table;
    this.minKey = minKey;
    this.maxKey = maxKey;
    int found = Arrays.binarySearch(table.lastKeys, minKey);
    nextBlock = found >= 0 ? found : ~found;
  }

  /** Reads a block, and returns its record count. */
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
        recordCount = loadBlock(nextBlock++);
        nextRecord = 0;
      }
      loadRecord(nextRecord++);
    } while (key < minKey);
    return key <= maxKey;
  }

  private boolean hasNextBlock() {
    return nextBlock < table.firstKeys.length && table.firstKeys[nextBlock] <= maxKey;
  }
}
