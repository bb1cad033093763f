package keel.storage.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import keel.core.ByteReader;
import keel.core.NodeStore;
import keel.core.RecordScan;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFile;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, memory-mapped file of records in ascending order of key; {@link TableWriter} has
 * the layout. Thread-safe. It stays readable after its file is deleted, so snapshots may outlive a
 * compaction. No block is used before its checksum is checked.
 */
public abstract sealed class RecordTable permits LiveTable, MemorySegmentTable {

  public final BlockFile file;
  final ByteBuffer mapping;
  final BlockReader reader;
  public final long[] firstKeys;
  public final long[] lastKeys;
  private final TableIndex recordIndex;
  private final KeyFilter keyFilter;

  RecordTable(Disk disk, String name, FileFormat format) throws IOException {
    file = BlockFile.open(disk, name, format);
    mapping = disk.mapFile(name);
    reader = new BlockReader(disk, file, mapping);
    ByteReader metadata = file.takeMetadata();
    firstKeys = new long[metadata.readInt(file.getBlockCount())];
    lastKeys = new long[firstKeys.length];
    long key = 0;
    for (int index = 0; index < firstKeys.length; index++) {
      firstKeys[index] = key + metadata.readVarint();
      key = firstKeys[index] + metadata.readVarint();
      lastKeys[index] = key;
    }
    recordIndex = new TableIndex(metadata, file.getBlockCount() - firstKeys.length);
    keyFilter = new KeyFilter(metadata);
  }

  public static RecordTable open(Disk disk, String name) throws IOException {
    FileNames.Numbered parsed = FileNames.parse(name);
    return parsed != null && parsed.kind() == FileNames.Kind.MEMORY
        ? new MemorySegmentTable(disk, name)
        : new LiveTable(disk, name);
  }

  /** Returns the record with {@code key} in a block whose key range includes it, or null. */
  abstract byte @Nullable [] searchBlock(int blockIndex, long key);

  /** Returns the records from {@code minKey} to {@code maxKey}, inclusive. */
  public abstract RecordScan scanRecords(long minKey, long maxKey);

  /** Visits the block at the start of {@code block}; returns false if the visitor has ended. */
  abstract boolean visitBlock(byte[] block, NodeStore.RecordVisitor visitor);

  /** Has each block read through the descriptor at its next use, which reports a failed page. */
  public void expireChecks() {}

  /** Is called once a second on the tables of a replica, until {@link #closeDescriptor}. */
  public void limitResidentPages() {}

  public final void closeDescriptor() {
    reader.closeDescriptor();
  }

  /** Tells a memory-area segment that its store has {@code segmentCount} of them. */
  void shareCacheCapacity(int segmentCount) {}

  public final String getName() {
    return file.getName();
  }

  public final long getSize() {
    return mapping.capacity();
  }

  public final byte @Nullable [] findRecord(long key) {
    int blockIndex = findBlock(key);
    return blockIndex < 0 ? null : searchBlock(blockIndex, key);
  }

  /** Returns the block that may have {@code key}, or -1. */
  final int findBlock(long key) {
    if (!keyFilter.mayContain(key)) {
      return -1;
    }
    int found = Arrays.binarySearch(firstKeys, key);
    int blockIndex = found >= 0 ? found : -found - 2;
    return blockIndex < 0 || key > lastKeys[blockIndex] ? -1 : blockIndex;
  }

  public final void forEachIndexed(int mask, long value, NodeStore.IndexConsumer consumer) {
    recordIndex.forEachEntry(mask, value, block -> readBlock(firstKeys.length + block), consumer);
  }

  final byte[] readBlock(int blockIndex) {
    byte[] block = new byte[file.getLength(blockIndex)];
    readBlock(blockIndex, block);
    return block;
  }

  /** Returns {@code buffer} if the block fits, or else a larger array. */
  final byte[] reserveBlock(int blockIndex, byte[] buffer) {
    int length = file.getLength(blockIndex);
    return length <= buffer.length ? buffer : new byte[length + LiveTable.BLOCK_BYTES];
  }

  /** Copies a block to the start of {@code target}, and checks it. */
  final void readBlock(int blockIndex, byte[] target) {
    int length = file.getLength(blockIndex);
    reader.readFully(file.getOffset(blockIndex), ByteBuffer.wrap(target, 0, length));
    file.checkBlock(blockIndex, ByteBuffer.wrap(target, 0, length));
  }

  /**
   * Returns the bytes of the file that a run of blocks has, checked. The first run includes the
   * file's header, and the last its footer.
   */
  public final byte[] copyFileRange(int firstBlock, int endBlock) {
    long start = firstBlock == 0 ? 0 : file.getOffset(firstBlock);
    long end = endBlock == file.getBlockCount() ? getSize() : file.getOffset(endBlock);
    byte[] bytes = readRange(start, end);
    if (firstBlock == 0 || endBlock == file.getBlockCount()) {
      file.checkHeaderAndFooter(
          readRange(0, file.getOffset(0)),
          readRange(file.getOffset(file.getBlockCount()), getSize()));
    }
    for (int index = firstBlock; index < endBlock; index++) {
      int offset = (int) (file.getOffset(index) - start);
      file.checkBlock(index, ByteBuffer.wrap(bytes, offset, file.getLength(index)));
    }
    return bytes;
  }

  /** Checks every block of the file, and decodes none. */
  public final void checkBytes() {
    for (int index = 0; index < file.getBlockCount(); index++) {
      var _ = copyFileRange(index, index + 1);
    }
  }

  /** Reports at least the records that {@code visitor} selects. */
  final void visitCandidates(NodeStore.RecordVisitor visitor) {
    byte[] block = {};

    for (int blockIndex = 0; blockIndex < firstKeys.length; blockIndex++) {
      block = reserveBlock(blockIndex, block);
      readBlock(blockIndex, block);
      if (!visitBlock(block, visitor)) {
        break;
      }
    }
  }

  public final RecordScan scanRecords() {
    return scanRecords(0, Long.MAX_VALUE);
  }

  private byte[] readRange(long start, long end) {
    ByteBuffer bytes = ByteBuffer.allocate((int) (end - start));
    reader.readFully(start, bytes);
    return bytes.array();
  }

  /** Removes the mapping from the resident set. It stays in the page cache, and readable. */
  public final void releasePages() {
    if (mapping.isDirect()) {
      try {
        MemorySegment.ofBuffer(mapping).unload();
      } catch (UncheckedIOException ignored) {
        // The pages only stay resident for longer.
      }
    }
  }
}
