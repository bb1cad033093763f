package keel.storage.table;

import java.io.IOException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.BlockFileWriter;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;

/**
 * Writes the received bytes of a table to a file. Used by one thread at a time. Closing an
 * unfinished copy deletes the file.
 */
public final class TableCopier implements AutoCloseable {
  private final Disk disk;
  private final String name;
  private final DiskFile file;
  private long writtenBytes;
  private long syncedBytes;
  private boolean isFinished;

  public TableCopier(Disk disk, FileNames.Kind kind, long number) throws IOException {
    this.disk = disk;
    name = FileNames.format(kind, number);
    file = disk.createFile(name);
  }

  public void appendBytes(byte[] bytes) throws IOException {
    file.write(writtenBytes, bytes, bytes.length);
    writtenBytes += bytes.length;
    if (writtenBytes - syncedBytes >= BlockFileWriter.SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedBytes = writtenBytes;
    }
  }

  public RecordTable finish() throws IOException {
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
