package keel.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Passes every call to another file. A decorator overrides those that it changes. */
public abstract class ForwardingFile implements DiskFile {
  private final DiskFile file;

  protected ForwardingFile(DiskFile file) {
    this.file = file;
  }

  @Override
  public long getSize() throws IOException {
    return file.getSize();
  }

  @Override
  public void readFully(long position, ByteBuffer target) throws IOException {
    file.readFully(position, target);
  }

  @Override
  public void write(long position, byte[] bytes, int length) throws IOException {
    file.write(position, bytes, length);
  }

  @Override
  public void truncate(long size) throws IOException {
    file.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
