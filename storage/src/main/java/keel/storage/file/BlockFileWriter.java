package keel.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import keel.core.ByteWriter;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;

/**
 * Writes an immutable file of checksummed blocks for {@link BlockFile}. Used by one thread at a
 * time. Closing an unfinished writer deletes the file.
 *
 * <p>Layout: the {@link FileFormat} header; the blocks; a footer of varints (the block count, then
 * the length and CRC-32C of each block) followed by the caller's metadata; and the footer's length
 * and CRC-32C as big-endian 32-bit integers.
 */
public final class BlockFileWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 128 << 10;

  /** Bounds the dirty pages that an fsync of the log may have to wait behind. */
  public static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final Disk disk;
  private final String name;
  private final DiskFile file;
  private final int syncIntervalBytes;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteWriter blockIndex = new ByteWriter(256);
  private int blockCount;
  private long writtenBytes;
  private long syncedBytes;
  private boolean isFinished;

  public BlockFileWriter(Disk disk, String name, FileFormat format) throws IOException {
    this(disk, name, format, SYNC_INTERVAL_BYTES);
  }

  public BlockFileWriter(Disk disk, String name, FileFormat format, int syncIntervalBytes)
      throws IOException {
    this.syncIntervalBytes = syncIntervalBytes;
    this.disk = disk;
    this.name = name;
    this.file = disk.createFile(name);
    buffer.put(format.encodeHeader());
  }

  public void addBlock(byte[] block) throws IOException {
    addBlock(block, 0, block.length);
  }

  public void addBlock(byte[] bytes, int offset, int length) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    blockCount++;
    blockIndex.writeVarint(length);
    blockIndex.writeVarint(checksum.getValue());
    appendBytes(bytes, offset, length);
  }

  /** Writes the footer and syncs the content. The name is not yet durable. */
  public void finish(byte[] metadata) throws IOException {
    ByteWriter writer = new ByteWriter(blockIndex.size() + metadata.length + 16);
    writer.writeVarint(blockCount);
    writer.writeBytes(blockIndex.toByteArray());
    writer.writeBytes(metadata);
    byte[] footer = writer.toByteArray();
    appendBytes(footer);
    appendBytes(
        ByteBuffer.allocate(BlockFile.TRAILER_BYTES)
            .putInt(footer.length)
            .putInt(FileFormat.computeChecksum(footer, footer.length))
            .array());
    flushBuffer();
    file.sync();
    isFinished = true;
  }

  @Override
  public void close() {
    DiskFiles.closeQuietly(file);
    if (!isFinished) {
      DiskFiles.deleteQuietly(disk, name);
    }
  }

  private void appendBytes(byte[] bytes) throws IOException {
    appendBytes(bytes, 0, bytes.length);
  }

  private void appendBytes(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
      int byteCount = Math.min(buffer.remaining(), length - done);
      buffer.put(bytes, offset + done, byteCount);
      done += byteCount;
    }
  }

  private void flushBuffer() throws IOException {
    file.write(writtenBytes, buffer.array(), buffer.position());
    writtenBytes += buffer.position();
    buffer.clear();
    if (writtenBytes - syncedBytes >= syncIntervalBytes) {
      file.sync();
      syncedBytes = writtenBytes;
    }
  }
}
