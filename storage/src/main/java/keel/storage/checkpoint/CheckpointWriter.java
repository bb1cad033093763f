package keel.storage.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.core.document.DocumentSnapshot;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames.Kind;
import keel.storage.table.MergingScan;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import keel.storage.table.TableWriter;

/**
 * Writes the tables of one checkpoint, with size-tiered compaction, and commits it. Used by one
 * worker. Closing it deletes the new tables that no committed checkpoint references.
 */
public final class CheckpointWriter implements AutoCloseable {
  /** Another peer waits for no larger merge. One of the memory area takes seconds. */
  private static final long MAX_SHORT_MERGE_BYTES = 4 << 20;

  /** A table is merged with the newer ones unless it is this many times as large as they are. */
  private static final int TIER_RATIO = 4;

  /**
   * The same for a table behind one that is not merged. The size of the new records is an estimate,
   * so without this rule each checkpoint of large records would add a table for good.
   */
  private static final int MIN_TIER_RATIO = 2;

  private static final long MIN_TIER_BYTES = 64 << 10;

  /** Keeps a merged segment well under the 2 GiB limit of one mapping. */
  public static final long MAX_SEGMENT_BYTES = 512 << 20;

  /** Bounds the time for which a merge of replies delays the next checkpoint. */
  private static final long MAX_REPLY_TABLE_BYTES = 64 << 20;

  private static final int ESTIMATED_RECORD_BYTES = 80;

  private final Disk disk;
  private final AtomicLong fileNumbers;
  private final long maxMergeBytes;
  private final List<RecordTable> unreferencedTables = new ArrayList<>();
  private volatile boolean hasStartedLongMerge;

  public CheckpointWriter(Disk disk, AtomicLong fileNumbers) {
    this(disk, fileNumbers, Long.MAX_VALUE);
  }

  /** A merge of more than {@code maxMergeBytes} is left to a later checkpoint. */
  public CheckpointWriter(Disk disk, AtomicLong fileNumbers, long maxMergeBytes) {
    this.disk = disk;
    this.fileNumbers = fileNumbers;
    this.maxMergeBytes = maxMergeBytes;
  }

  /** Returns whether a merge has exceeded {@link #MAX_SHORT_MERGE_BYTES}. Thread-safe. */
  public boolean hasStartedLongMerge() {
    return hasStartedLongMerge;
  }

  /**
   * Returns the {@code maxMergeBytes} for a checkpoint of {@code store} that another peer waits
   * for. Such checkpoints can follow each other for minutes, and each repeats the contended
   * records. So there is no limit once the other live tables outweigh the largest.
   */
  public static long selectShortMergeBytes(TableStore store) {
    LongSummaryStatistics sizes =
        store.liveTables().stream().mapToLong(RecordTable::getSize).summaryStatistics();
    long largestBytes = Math.max(0, sizes.getMax());
    return sizes.getSum() - largestBytes > Math.max(largestBytes, MAX_SHORT_MERGE_BYTES)
        ? Long.MAX_VALUE
        : MAX_SHORT_MERGE_BYTES;
  }

  /** Deletes each table in {@code tables} that {@code current} does not reference. */
  public static void deleteObsoleteTables(
      Disk disk, List<RecordTable> tables, List<RecordTable> current) {
    for (RecordTable table : tables) {
      if (!current.contains(table)) {
        table.closeDescriptor();
        table.releasePages();
        DiskFiles.deleteQuietly(disk, table.getName());
        DiskFiles.deleteQuietly(disk, TableMirrors.getSpareName(table.getName()));
      }
    }
  }

  /** Returns {@code store} plus the changed records of {@code snapshot}. */
  public TableStore writeNodes(TableStore store, DocumentSnapshot snapshot) throws IOException {
    List<RecordTable> tables = store.liveTables();
    int mergeCount =
        countTablesToMerge(
            tables, (long) snapshot.countChangedRecords() * ESTIMATED_RECORD_BYTES, Long.MAX_VALUE);
    boolean isFullMerge = mergeCount == tables.size();
    RecordScan records =
        new MergingScan(
            RecordScan.fromIterator(snapshot.encodeChangedRecords()),
            tables.subList(0, mergeCount));
    try (TableWriter live = createWriter(Kind.LIVE);
        TableWriter memory = createWriter(Kind.MEMORY)) {
      while (records.advance()) {
        // Moved out any earlier, a record would be hidden by its old version in an older table.
        (isFullMerge && records.isArchivable ? memory : live).addRecord(records);
      }
      return new TableStore(
          snapshot.encodeHeader(),
          TableStore.concatenate(finishTable(live), tables.subList(mergeCount, tables.size())),
          addSegment(finishTable(memory), store.memorySegments()),
          store.hasMemoryArea());
    }
  }

  /** Returns {@code tables} plus the sorted {@code replies}; merged tables lose expired replies. */
  public List<RecordTable> writeReplies(
      List<RecordTable> tables, List<NodeRecord> replies, long firstLog, long nowMillis)
      throws IOException {
    Predicate<RecordScan> isKept = new ReplyExpiry(tables, nowMillis)::isKept;
    List<RecordTable> result = tables;
    if (!replies.isEmpty()) {
      long newBytes = (long) replies.size() * ESTIMATED_RECORD_BYTES;
      int mergeCount = countTablesToMerge(tables, newBytes, MAX_REPLY_TABLE_BYTES);
      Iterator<NodeRecord> added =
          replies.stream().map(reply -> ReplyExpiry.addFirstLog(reply, firstLog)).iterator();
      result = mergeTables(Kind.REPLIES, added, tables, mergeCount, isKept);
    }
    // A full table is never merged. It has expired once a reply of the next newer table has.
    int oldest = result.size() - 1;
    if (oldest > 0
        && result.get(oldest).getSize() <= maxMergeBytes
        && !isFirstKept(result.get(oldest - 1), isKept)
        && !isFirstKept(result.get(oldest), isKept)) {
      List<RecordTable> rest =
          mergeTables(
              Kind.REPLIES, Collections.emptyIterator(), List.of(result.get(oldest)), 1, isKept);
      result = TableStore.concatenate(result.subList(0, oldest), rest);
    }
    return result;
  }

  public void commit(Checkpoint checkpoint) throws IOException {
    List<RecordTable> written = List.copyOf(unreferencedTables);
    unreferencedTables.removeAll(checkpoint.listTables());
    try {
      checkpoint.commit(disk);
    } catch (IOException e) {
      unreferencedTables.addAll(written);
      throw e;
    }
  }

  @Override
  public void close() {
    deleteObsoleteTables(disk, unreferencedTables, List.of());
  }

  private static boolean isFirstKept(RecordTable table, Predicate<RecordScan> isKept) {
    RecordScan records = table.scanRecords();
    return records.advance() && isKept.test(records);
  }

  private int countTablesToMerge(List<RecordTable> tables, long newBytes, long maxBytes) {
    long limit = Math.min(maxBytes, maxMergeBytes);
    int mergeCount = 0;
    long bytes = Math.max(newBytes, MIN_TIER_BYTES);
    for (int index = 0;
        index < tables.size() && tables.get(index).getSize() <= limit - bytes;
        index++) {
      long size = tables.get(index).getSize();
      if (size <= bytes * (mergeCount == index ? TIER_RATIO : MIN_TIER_RATIO)) {
        mergeCount = index + 1;
        if (bytes + size > MAX_SHORT_MERGE_BYTES) {
          hasStartedLongMerge = true;
        }
      }
      bytes += size;
    }
    return mergeCount;
  }

  private List<RecordTable> addSegment(List<RecordTable> added, List<RecordTable> older)
      throws IOException {
    if (added.isEmpty()) {
      return older;
    }
    int mergeCount = countTablesToMerge(older, added.getFirst().getSize(), MAX_SEGMENT_BYTES);
    List<RecordTable> segments = TableStore.concatenate(added, older);
    return mergeCount == 0
        ? segments
        : mergeTables(
            Kind.MEMORY, Collections.emptyIterator(), segments, mergeCount + 1, _ -> true);
  }

  private List<RecordTable> mergeTables(
      Kind kind,
      Iterator<NodeRecord> newest,
      List<RecordTable> tables,
      int mergeCount,
      Predicate<RecordScan> isKept)
      throws IOException {
    try (TableWriter writer = createWriter(kind)) {
      RecordScan records =
          new MergingScan(RecordScan.fromIterator(newest), tables.subList(0, mergeCount))
              .filterRecords(isKept);
      while (records.advance()) {
        writer.addRecord(records);
      }
      return TableStore.concatenate(finishTable(writer), tables.subList(mergeCount, tables.size()));
    }
  }

  private TableWriter createWriter(Kind kind) {
    return new TableWriter(disk, kind, fileNumbers.incrementAndGet());
  }

  private List<RecordTable> finishTable(TableWriter writer) throws IOException {
    List<RecordTable> tables = writer.finish();
    unreferencedTables.addAll(tables);
    return tables;
  }
}
