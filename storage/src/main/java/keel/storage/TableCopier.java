package keel.storage;

import java.io.IOException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;

/**
 * Writes the received bytes of a table to a file. Used by one thread at a time. Closing an
 * unfinished copy deletes the file.
 */
final class TableCopier implements AutoCloseable {
  private final Disk disk;
  private final String name;
  private final DiskFile file;
  private long writtenBytes;
  private long syncedBytes;
  private boolean isFinished;

  TableCopier(Disk disk, FileNames.Kind kind, long number) throws IOException {
    this.disk = disk;
    name = FileNames.format(kind, number);
    file = disk.createFile(name);
  }

  void appendBytes(byte[] bytes) throws IOException {
    file.write(writtenBytes, bytes, bytes.length);
    writtenBytes += bytes.length;
    if (writtenBytes - syncedBytes >= BlockFileWriter.SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedBytes = writtenBytes;
    }
  }

  RecordTable finish() throws IOException {
    file.sync();
    RecordTable table = RecordTable.open(disk, name);
    isFinished = true;
    close();
    return table;
  }

  @Override
  public void close() {
    DiskFiles.closeQuietly(file);
    if (!isFinished) {
      DiskFiles.deleteQuietly(disk, name);
    }
  }
}
