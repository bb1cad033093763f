package keel.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Thread-safe; a thread must not be interrupted during a call. */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
  default byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    readFully(position, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Fills the remainder of {@code target}, or throws {@link java.io.EOFException}. */
  void readFully(long position, ByteBuffer target) throws IOException;

  /** Writes the first {@code length} bytes; after a failure, any prefix may have been written. */
  void write(long position, byte[] bytes, int length) throws IOException;

  void truncate(long size) throws IOException;

  /** Makes the content and size durable. */
  void sync() throws IOException;
}
