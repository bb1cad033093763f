package keel.storage.table;

import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.RecordCursor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a {@link TableStore} for a walk. For each live table it keeps a checked copy
 * of the block that the walk is in, so that most lookups search nothing and copy nothing. Used by
 * one thread.
 */
final class TableCursor implements RecordCursor {
  /** Copying a block costs about as much as this many separate lookups. */
  private static final int MIN_LOOKUP_COUNT = 4;

  private final TableStore store;
  private final Window[] windows;

  TableCursor(TableStore store) {
    this.store = store;
    windows =
        store.liveTables().stream()
            .map(table -> new Window((LiveTable) table))
            .toArray(Window[]::new);
  }

  @Override
  public @Nullable ByteReader openRecord(long key) {
    for (Window window : windows) {
      ByteReader record = window.openRecord(key);
      if (record != null) {
        return record;
      }
    }
    return wrapRecord(store.readArchivedRecord(key));
  }

  private static @Nullable ByteReader wrapRecord(byte @Nullable [] record) {
    return record == null ? null : new ByteReader(record);
  }

  /** A range of keys of one table: a block and the gaps on both sides of it. */
  private static final class Window {
    private final LiveTable table;
    private byte[] block = {};
    private long[] keys = {};
    private int blockIndex = -1;

    /** The window has the keys between these two, both exclusive. */
    private long lowerKey;

    private long upperKey;

    /** The number of {@link #keys} up to that of the latest lookup. */
    private int position;

    private int missedBlockIndex = -1;
    private int missCount;

    Window(LiveTable table) {
      this.table = table;
    }

    @Nullable ByteReader openRecord(long key) {
      if (key <= lowerKey || key >= upperKey) {
        int index = table.findBlock(key);
        if (index < 0) {
          return null;
        }
        missCount = index == missedBlockIndex ? missCount + 1 : 1;
        missedBlockIndex = index;
        if (missCount < MIN_LOOKUP_COUNT && (blockIndex < 0 || index != blockIndex + 1)) {
          return wrapRecord(table.searchBlock(index, key));
        }
        moveTo(index);
      }
      boolean isBeforeNext = position == keys.length || key < keys[position];
      if (isBeforeNext && (position == 0 || key > keys[position - 1])) {
        return null;
      }
      int slot = !isBeforeNext && key == keys[position] ? position : Arrays.binarySearch(keys, key);
      position = slot < 0 ? ~slot : slot + 1;
      return slot < 0 ? null : LiveBlock.openRecord(block, slot);
    }

    private void moveTo(int index) {
      upperKey = 0; // The window stays empty if the block is damaged.
      block = table.copyBlock(index, block);
      keys = LiveBlock.readKeys(block);
      blockIndex = index;
      position = 0;
      lowerKey = index == 0 ? Long.MIN_VALUE : table.lastKeys[index - 1];
      upperKey = index + 1 == table.firstKeys.length ? Long.MAX_VALUE : table.firstKeys[index + 1];
    }
  }
}
