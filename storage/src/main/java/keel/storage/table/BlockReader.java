package keel.storage.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.BlockFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.MonitoredDisk;
import org.jspecify.annotations.Nullable;

/**
 * Copies the bytes of a table through a descriptor, which reports an unreadable page as an error.
 * In a mapping, such a page raises SIGBUS, and that ends the process if it is computing a checksum.
 * So a block of the mapping is copied before it is checked.
 *
 * <p>Lookups use the descriptor while they are few. A page fault maps 64 KB, so the scattered
 * lookups of ordinary editing would otherwise make the whole table resident within seconds. A merge
 * exceeds the quota and copies from the mapping, which is faster. Thread-safe; a race only
 * miscounts the quota. See journal/history-memory.md.
 */
final class BlockReader {
  private static final int MAX_READS_PER_INTERVAL = 4096;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN));

  private final Disk disk;
  private final BlockFile file;
  private final ByteBuffer mapping;
  private volatile @Nullable DiskFile descriptor;
  private boolean isClosed;
  private int lookupCount;

  /** The mapping serves every lookup after a busy interval. */
  private int quota = MAX_READS_PER_INTERVAL;

  BlockReader(Disk disk, BlockFile file, ByteBuffer mapping) {
    this.disk = disk;
    this.file = file;
    this.mapping = mapping;
  }

  /** Counts a lookup, and returns whether it is to use {@link #readBlock} and not the mapping. */
  boolean admitLookup() {
    return mapping.isDirect() && lookupCount <= MAX_READS_PER_INTERVAL && ++lookupCount <= quota;
  }

  /** Renews the quota, and returns whether the mapping is not expected to be used meanwhile. */
  boolean startInterval() {
    quota = lookupCount <= MAX_READS_PER_INTERVAL ? MAX_READS_PER_INTERVAL : 0;
    lookupCount = 0;
    return quota > 0;
  }

  /** Returns a checked block that is valid until this thread's next call. */
  ByteBuffer readBlock(int index) {
    ByteBuffer block = reserveBuffer(file.getLength(index));
    readFully(file.getOffset(index), block);
    file.checkBlock(index, block.flip());
    return block;
  }

  /** As {@link #readBlock}, but from the mapping. */
  ByteBuffer copyMappedBlock(int index) {
    ByteBuffer block = reserveBuffer(file.getLength(index));
    try {
      block.put(0, mapping, (int) file.getOffset(index), block.limit());
      file.checkBlock(index, block);
    } catch (InternalError e) {
      throw reportFault(e);
    }
    return block;
  }

  private static ByteBuffer reserveBuffer(int length) {
    return length <= BUFFER_BYTES
        ? BUFFERS.get().clear().limit(length)
        : ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Fills {@code target}, whose position is 0, with unchecked bytes from {@code offset} on. */
  void readFully(long offset, ByteBuffer target) {
    try {
      if (!MonitoredDisk.readChecked(disk, file.getName(), () -> readDescriptor(offset, target))) {
        target.rewind().put(mapping.slice((int) offset, target.limit()));
      }
    } catch (IOException e) {
      throw Failures.translate(e);
    } catch (InternalError e) {
      throw reportFault(e);
    }
  }

  /** Reports the error into which the JVM turns a SIGBUS in a plain read of the mapping. */
  private StorageException reportFault(InternalError fault) {
    return MonitoredDisk.reportDamage(
        disk,
        new StorageException(
            StorageException.Code.CORRUPT, file.getName() + " has an unreadable page", fault));
  }

  /** Leaves all later reads to the mapping. */
  synchronized void closeDescriptor() {
    isClosed = true;
    DiskFile source = descriptor;
    descriptor = null;
    if (source != null) {
      DiskFiles.closeQuietly(source);
    }
  }

  private boolean readDescriptor(long offset, ByteBuffer target) throws IOException {
    DiskFile source = descriptor;
    if (source == null) {
      source = openDescriptor();
    }
    try {
      if (source != null) {
        source.readFully(offset, target);
      }
      return source != null;
    } catch (ClosedChannelException e) {
      closeDescriptor();
      return false;
    }
  }

  private synchronized @Nullable DiskFile openDescriptor() {
    if (descriptor == null && !isClosed) {
      try {
        descriptor = disk.openFile(file.getName(), false);
      } catch (IOException e) {
        isClosed = e instanceof NoSuchFileException;
      }
    }
    return descriptor;
  }
}
