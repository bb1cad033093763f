package keel.storage.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.NodeRecord;
import keel.storage.file.BlockFileWriter;

/**
 * Writes the index fields of a table's records, for {@link TableIndex}. Entries are sorted by flags
 * and value in runs of bounded length, so a search reads about one block of each run.
 *
 * <p>The entries of a block have the same flags. Each is three varints: the differences of its
 * value, key (signed) and time (signed) from the previous entry's, or from 0. The metadata has the
 * flags, the lowest value and the span of the values of each block.
 */
final class TableIndexWriter {
  private static final int RUN_ENTRY_COUNT = 32 << 10;
  private static final int BLOCK_ENTRY_COUNT = 256;

  private record Entry(int flags, long value, long key, long time) {}

  private final List<Entry> run = new ArrayList<>();
  private final List<byte[]> blocks = new ArrayList<>();
  private final ByteWriter metadata = new ByteWriter(64);

  void addRecord(NodeRecord record) {
    if (record.indexFlags() != 0) {
      run.add(
          new Entry(record.indexFlags(), record.indexValue(), record.key(), record.indexTime()));
      if (run.size() == RUN_ENTRY_COUNT) {
        encodeRun();
      }
    }
  }

  /** Appends the index blocks to {@code file}, and returns their metadata. */
  byte[] finish(BlockFileWriter file) throws IOException {
    encodeRun();
    for (byte[] block : blocks) {
      file.addBlock(block);
    }
    return metadata.toByteArray();
  }

  private void encodeRun() {
    run.sort(Comparator.comparingInt(Entry::flags).thenComparingLong(Entry::value));
    ByteWriter block = new ByteWriter(4096);
    for (int start = 0, end; start < run.size(); start = end) {
      Entry first = run.get(start);
      Entry previous = new Entry(0, 0, 0, 0);
      int limit = Math.min(run.size(), start + BLOCK_ENTRY_COUNT);
      for (end = start; end < limit && run.get(end).flags() == first.flags(); end++) {
        Entry entry = run.get(end);
        block.writeVarint(entry.value() - previous.value());
        block.writeSignedVarint(entry.key() - previous.key());
        block.writeSignedVarint(entry.time() - previous.time());
        previous = entry;
      }
      blocks.add(block.toByteArray());
      block.clear();
      metadata.writeByte(first.flags());
      metadata.writeVarint(first.value());
      metadata.writeVarint(previous.value() - first.value());
    }
    run.clear();
  }
}
