package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.disk.Disk;
import keel.storage.file.FileNames;
import keel.storage.table.RecordTable;
import keel.storage.table.TableBlock;
import keel.storage.table.TableWriter;
import org.jspecify.annotations.Nullable;

/** Writes the live or the archivable records of a download as tables. One thread at a time. */
final class ReceivedRecords implements AutoCloseable {
  private final Disk disk;
  private final FileNames.Kind kind;
  private final AtomicLong fileNumbers;
  private final int syncIntervalBytes;
  private final List<RecordGroup> groups = new ArrayList<>();

  /** Their key ranges are disjoint. */
  private final List<RecordTable> tables = new ArrayList<>();

  private RetainedRecords retained = RetainedRecords.EMPTY;
  private @Nullable TableWriter writer;
  private long writtenBytes;

  ReceivedRecords(Disk disk, FileNames.Kind kind, AtomicLong fileNumbers, int syncIntervalBytes) {
    this.disk = disk;
    this.kind = kind;
    this.fileNumbers = fileNumbers;
    this.syncIntervalBytes = syncIntervalBytes;
  }

  /** Stores a decoded chunk, and releases its buffers. */
  void addChunk(RecordChunks.Buffers chunk) throws IOException {
    if (writer == null) {
      writer = new TableWriter(disk, kind, fileNumbers.incrementAndGet(), syncIntervalBytes);
    }
    for (TableBlock block : chunk.blocks) {
      TableBlock.checkOrder(groups.isEmpty() ? 0 : groups.getLast().lastKey(), block.firstKey());
      writer.addBlock(block);
      writtenBytes += block.length();
    }
    groups.addAll(chunk.groups);
    chunk.release();
    if (kind == FileNames.Kind.MEMORY && writtenBytes >= CheckpointWriter.MAX_SEGMENT_BYTES) {
      finishTable();
    }
  }

  void finishTable() throws IOException {
    if (writer != null) {
      tables.addAll(0, writer.finish());
      writer = null;
      writtenBytes = 0;
    }
  }

  /** Returns the finished tables of the current transfer. */
  List<RecordTable> listTables() {
    return List.copyOf(tables);
  }

  RetainedRecords getRetained() {
    return retained;
  }

  /** Returns the digests that {@link #getRetained} would have after {@link #restartTransfer}. */
  LongSet listDigests() {
    return retained.withGroups(groups, List.of()).getDigests();
  }

  /** Retains the records of the current transfer for another one. */
  void restartTransfer() throws IOException {
    finishTable();
    replaceRetained(retained.withGroups(groups, listTables()));
    groups.clear();
    tables.clear();
  }

  /** Deletes the unfinished table and the retained records. */
  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
    replaceRetained(RetainedRecords.EMPTY);
  }

  private void replaceRetained(RetainedRecords next) {
    List<RecordTable> previousTables = retained.listTables();
    retained = next;
    CheckpointWriter.deleteObsoleteTables(disk, previousTables, next.listTables());
  }
}
