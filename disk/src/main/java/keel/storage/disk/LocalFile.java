package keel.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** An open file of a {@link LocalDisk}. */
record LocalFile(LocalDisk disk, String name, FileChannel channel) implements DiskFile {
  /** Bounds the direct buffer that the JDK caches for each thread that does I/O. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void readFully(long position, ByteBuffer target) throws IOException {
    int limit = target.limit();
    for (long end = position + target.remaining(); target.hasRemaining(); ) {
      long offset = end - target.remaining();
      int byteCount;
      try {
        target.limit(target.position() + Math.min(target.remaining(), MAX_TRANSFER_BYTES));
        byteCount = channel.read(target, offset);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        throw new UnreadableDataException(name, offset, e);
      } finally {
        target.limit(limit);
      }
      if (byteCount < 0) {
        throw new EOFException("file ends before offset " + end);
      }
    }
  }

  @Override
  public void write(long position, byte[] bytes, int length) throws IOException {
    try {
      for (int done = 0; done < length; ) {
        ByteBuffer part = ByteBuffer.wrap(bytes, done, Math.min(length - done, MAX_TRANSFER_BYTES));
        done += channel.write(part, position + done);
      }
    } catch (IOException e) {
      throw disk.classifyWriteFailure(e);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  /** On Windows, {@link WindowsDisk} relies on it to store the file's name too. */
  @Override
  public void sync() throws IOException {
    channel.force(!disk.isPosix());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
