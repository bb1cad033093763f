package keel.storage.table;

import java.io.IOException;
import java.util.List;
import keel.core.ByteWriter;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFileWriter;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link RecordTable}. Used by one thread at a time. No file is created for zero records.
 *
 * <p>Layout: a {@link BlockFileWriter} file of record blocks, then {@link TableIndexWriter} blocks.
 * The metadata holds the number of record blocks, the first and last key of each as deltas, the
 * metadata of the index and, in a live table, the {@link KeyFilter}.
 */
public final class TableWriter implements AutoCloseable {
  private final Disk disk;
  private final String name;
  private final boolean isCompressed;
  private final int syncIntervalBytes;
  private final TableBlock.Builder builder;
  private final ByteWriter keyRanges = new ByteWriter(256);
  private final TableIndexWriter index = new TableIndexWriter();
  private final KeyFilter.@Nullable Builder keyFilter;
  private @Nullable BlockFileWriter file;
  private long lastKey;
  private int blockCount;

  public TableWriter(Disk disk, FileNames.Kind kind, long number) {
    this(disk, kind, number, BlockFileWriter.SYNC_INTERVAL_BYTES);
  }

  public TableWriter(Disk disk, FileNames.Kind kind, long number, int syncIntervalBytes) {
    this.syncIntervalBytes = syncIntervalBytes;
    this.disk = disk;
    this.name = FileNames.format(kind, number);
    this.isCompressed = kind == FileNames.Kind.MEMORY;
    this.keyFilter = kind == FileNames.Kind.LIVE ? new KeyFilter.Builder() : null;
    this.builder = new TableBlock.Builder(kind);
  }

  public void addRecords(List<NodeRecord> records) throws IOException {
    for (RecordScan scan = RecordScan.fromIterator(records.iterator()); scan.advance(); ) {
      addRecord(scan);
    }
  }

  /** Adds the current record of a scan. */
  public void addRecord(RecordScan record) throws IOException {
    if (builder.addRecord(record)) {
      addBlock(builder.takeBlock());
    }
  }

  /** Adds records that were encoded elsewhere. Not to be mixed with {@link #addRecord}. */
  public void addBlock(TableBlock block) throws IOException {
    TableBlock.checkOrder(lastKey, block.firstKey());
    if (file == null) {
      FileFormat format = isCompressed ? FileFormat.MEMORY_SEGMENT : FileFormat.LIVE_TABLE;
      file = new BlockFileWriter(disk, name, format, syncIntervalBytes);
    }
    file.addBlock(block.bytes(), block.offset(), block.length());
    block.indexedRecords().forEach(index::addRecord);
    if (keyFilter != null) {
      LiveBlock.forEachKey(block.bytes(), block.offset(), keyFilter::addKey);
    }
    keyRanges.writeVarint(block.firstKey() - lastKey);
    keyRanges.writeVarint(block.lastKey() - block.firstKey());
    lastKey = block.lastKey();
    blockCount++;
  }

  /** Returns a list of the finished table, or an empty list if there is no record. */
  public List<RecordTable> finish() throws IOException {
    if (!builder.isEmpty()) {
      addBlock(builder.takeBlock());
    }
    if (file == null) {
      return List.of();
    }
    ByteWriter metadata = new ByteWriter(keyRanges.size() + 64);
    metadata.writeVarint(blockCount);
    metadata.writeBytes(keyRanges.toByteArray());
    metadata.writeBytes(index.finish(file));
    if (keyFilter != null) {
      keyFilter.finish(metadata);
    }
    file.finish(metadata.toByteArray());
    close();
    return List.of(RecordTable.open(disk, name));
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
