package keel.storage.table;

import keel.core.ByteReader;
import keel.core.RecordCursor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a {@link TableStore} for a walk or a merge. For each live table it keeps
 * checked copies of the latest blocks, so that a lookup of a neighbour, a parent or a sibling reads
 * and copies nothing. Used by one thread.
 */
final class TableCursor implements RecordCursor {
  /** The blocks that are kept of each table; a power of 2. */
  private static final int SLOT_COUNT = 16;

  /** The first lookups in a table keep no block, so that a short walk allocates none. */
  private static final int UNCACHED_LOOKUP_COUNT = 16;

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

  /** The kept blocks of one table. The low bits of a block's index are its slot. */
  private static final class Window {
    private final LiveTable table;
    private final byte[][] blocks = new byte[SLOT_COUNT][];

    /** By slot, the index of its block plus 1, or 0. */
    private final int[] blockNumbers = new int[SLOT_COUNT];

    private int uncachedCount;

    /** The kept block of the latest lookup, or -1. */
    private int blockIndex = -1;

    // The table has no key between these two, both exclusive.
    private long gapStart;
    private long gapEnd;

    Window(LiveTable table) {
      this.table = table;
    }

    @Nullable ByteReader openRecord(long key) {
      if (key > gapStart && key < gapEnd) {
        return null;
      }
      if (blockIndex < 0 || key < table.firstKeys[blockIndex] || key > table.lastKeys[blockIndex]) {
        int index = table.findBlock(key);
        if (index < 0) {
          return null;
        }
        if (uncachedCount < UNCACHED_LOOKUP_COUNT) {
          uncachedCount++;
          return wrapRecord(table.searchBlock(index, key));
        }
        moveTo(index);
      }
      byte[] block = blocks[blockIndex & (SLOT_COUNT - 1)];
      int position = LiveBlock.searchKeys(block, key);
      if (position >= 0) {
        return LiveBlock.openRecord(block, position);
      }
      gapStart = LiveBlock.getKey(block, ~position - 1);
      gapEnd = LiveBlock.getKey(block, ~position);
      return null;
    }

    private void moveTo(int index) {
      int slot = index & (SLOT_COUNT - 1);
      if (blockNumbers[slot] != index + 1) {
        boolean isSequential = index > 0 && blockNumbers[(index - 1) & (SLOT_COUNT - 1)] == index;
        blockIndex = -1;
        blockNumbers[slot] = 0; // The slot stays empty if the block is damaged.
        byte[] buffer = blocks[slot] == null ? new byte[0] : blocks[slot];
        blocks[slot] = table.copyBlock(index, buffer, isSequential);
        blockNumbers[slot] = index + 1;
      }
      blockIndex = index;
    }
  }
}
