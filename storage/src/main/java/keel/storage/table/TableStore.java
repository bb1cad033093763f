package keel.storage.table;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.RecordCursor;
import keel.core.RecordScan;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a checkpoint, as a log-structured merge tree. Both lists are newest first, and every
 * live table is newer than every memory-area segment. The oldest live table has no archivable
 * record; the others hold the recent deletions.
 *
 * @param hasMemoryArea false while the oldest segment, which a join fetches last, is missing
 */
public record TableStore(
    byte[] header,
    List<RecordTable> liveTables,
    List<RecordTable> memorySegments,
    boolean hasMemoryArea)
    implements NodeStore {
  public static final TableStore EMPTY = new TableStore(new byte[0], List.of(), List.of(), true);

  public TableStore {
    for (RecordTable segment : memorySegments) {
      segment.shareCacheCapacity(memorySegments.size());
    }
  }

  static byte @Nullable [] findRecord(List<RecordTable> tables, long key) {
    for (int index = 0; index < tables.size(); index++) {
      byte[] record = tables.get(index).findRecord(key);
      if (record != null) {
        return record;
      }
    }
    return null;
  }

  public static List<RecordTable> concatenate(List<RecordTable> newer, List<RecordTable> older) {
    List<RecordTable> tables = new ArrayList<>(newer);
    tables.addAll(older);
    return List.copyOf(tables);
  }

  @Override
  public byte[] readHeader() {
    return header;
  }

  @Override
  public byte @Nullable [] readRecord(long key) {
    byte[] record = findRecord(liveTables, key);
    return record != null ? record : readArchivedRecord(key);
  }

  @Override
  public RecordCursor openCursor() {
    return new TableCursor(this);
  }

  /** As {@link #readRecord}, for a key that no live table has. */
  byte @Nullable [] readArchivedRecord(long key) {
    byte[] record = findRecord(memorySegments, key);
    if (record == null) {
      checkMemoryArea();
    }
    return record;
  }

  @Override
  public void forEachIndexed(int mask, long value, IndexConsumer consumer) {
    for (RecordTable table : listTables()) {
      table.forEachIndexed(mask, value, consumer);
    }
  }

  @Override
  public Iterator<NodeRecord> scanRecords() {
    checkMemoryArea();
    return scanFetchedRecords();
  }

  @Override
  public Iterator<NodeRecord> scanFetchedRecords() {
    return scanRecords(true).toIterator();
  }

  @Override
  public void forEachLiveRecord(RecordVisitor visitor) {
    // The oldest table has most of the low keys, which may let the visitor skip most others.
    for (RecordTable table : liveTables.reversed()) {
      table.visitCandidates(visitor);
    }
  }

  @Override
  public void forEachArchivedRecord(RecordVisitor visitor) {
    memorySegments.forEach(table -> table.visitCandidates(visitor));
  }

  public List<RecordTable> listTables() {
    return concatenate(liveTables, memorySegments);
  }

  /** Returns the newest record of each key in the live tables, and optionally in the segments. */
  public RecordScan scanRecords(boolean includesSegments) {
    return new MergingScan(includesSegments ? listTables() : liveTables, 0, Long.MAX_VALUE);
  }

  public TableStore withFetchedMemoryArea(List<RecordTable> fetched) {
    return new TableStore(header, liveTables, concatenate(memorySegments, fetched), true);
  }

  private void checkMemoryArea() {
    if (!hasMemoryArea) {
      throw new ArchiveUnavailableException(
          "the memory area is still being fetched from another peer; retry shortly");
    }
  }
}
