package keel.storage.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.BlockFile;
import keel.storage.file.DiskFiles;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of a live table through a descriptor while lookups are few. A page fault maps 64
 * KB, so the scattered lookups of ordinary editing would otherwise make the whole table resident
 * within seconds. A merge exceeds the quota and uses the mapping, which is three times as fast.
 * Thread-safe; a race only miscounts the quota. See journal/history-memory.md.
 */
final class BlockReader {
  private static final int MAX_READS_PER_INTERVAL = 4096;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN));

  private final Disk disk;
  private final BlockFile file;
  private volatile @Nullable DiskFile descriptor;
  private boolean isClosed;
  private int lookupCount;

  /** The mapping serves every lookup until the first interval, and after a busy one. */
  private int quota;

  BlockReader(Disk disk, BlockFile file) {
    this.disk = disk;
    this.file = file;
  }

  /**
   * Returns a checked block that is valid until this thread's next call, or null if the caller is
   * to use the mapping.
   */
  @Nullable ByteBuffer readBlock(int index) {
    if (++lookupCount > quota) {
      return null;
    }
    DiskFile source = descriptor;
    if (source == null || file.getLength(index) > BUFFER_BYTES) {
      return null;
    }
    try {
      return readBlock(source, index);
    } catch (IOException e) {
      closeDescriptor(); // The mapping outlives the descriptor, and reports damage itself.
      return null;
    }
  }

  /** As {@link #readBlock(int)}, but from {@code source} and regardless of the quota. */
  ByteBuffer readBlock(DiskFile source, int index) throws IOException {
    int length = file.getLength(index);
    ByteBuffer block =
        length <= BUFFER_BYTES
            ? BUFFERS.get().clear().limit(length)
            : ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    source.readFully(file.getOffset(index), block);
    file.checkBlock(index, block.flip());
    return block;
  }

  /** Renews the quota, and returns whether the mapping is not expected to be used meanwhile. */
  synchronized boolean startInterval() {
    if (descriptor == null && !isClosed) {
      try {
        descriptor = disk.openFile(file.getName(), false);
      } catch (IOException e) {
        isClosed = true;
      }
    }
    quota =
        descriptor != null && lookupCount <= MAX_READS_PER_INTERVAL ? MAX_READS_PER_INTERVAL : 0;
    lookupCount = 0;
    return quota > 0;
  }

  /** Leaves all later lookups to the mapping. */
  synchronized void closeDescriptor() {
    isClosed = true;
    DiskFile source = descriptor;
    descriptor = null;
    if (source != null) {
      DiskFiles.closeQuietly(source);
    }
  }
}
