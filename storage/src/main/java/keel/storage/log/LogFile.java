package keel.storage.log;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.file.MonitoredDisk;
import org.jspecify.annotations.Nullable;

/**
 * An open log that makes sure that its name still leads to its records. Another program may
 * replace, overwrite or delete the file, and writes and syncs of the open handle would go on
 * succeeding.
 *
 * <p>It looks for recent records in a newly opened handle, which needs no inode number and also
 * finds a file that was overwritten in place. The owner thread writes, and the sync executor syncs.
 */
final class LogFile implements Closeable {
  /** The length and checksum of the record at {@code offset}. */
  private record Frame(long offset, byte[] bytes) {
    boolean isIn(DiskFile file) throws IOException {
      try {
        return Arrays.equals(DiskFiles.readRange(file, offset, bytes.length), bytes);
      } catch (EOFException e) {
        return false;
      }
    }
  }

  private final Disk disk;
  private final String name;
  private volatile DiskFile file;
  private volatile Frame writtenFrame;
  private volatile Frame syncedFrame;

  /** Takes ownership of {@code file}, whose records end at {@code endOffset}. */
  LogFile(Disk disk, String name, DiskFile file, long endOffset) throws IOException {
    this.disk = disk;
    this.name = name;
    this.file = file;
    long offset = endOffset - LogFormat.FRAME_BYTES;
    writtenFrame = new Frame(offset, file.read(offset, LogFormat.FRAME_BYTES));
    syncedFrame = writtenFrame;
  }

  synchronized void extend(long start, long end) throws IOException {
    DiskFiles.writeZeros(file, start, end);
  }

  synchronized void truncate(long size) throws IOException {
    file.truncate(size);
  }

  synchronized void writeRecord(long offset, byte[] record) throws IOException {
    file.write(offset, record, record.length);
    writtenFrame = new Frame(offset, Arrays.copyOf(record, LogFormat.FRAME_BYTES));
  }

  synchronized byte @Nullable [] readUnlessClosed(long offset, int length) throws IOException {
    try {
      return file.read(offset, length);
    } catch (ClosedChannelException e) {
      return null;
    }
  }

  /**
   * Makes the records so far durable under the log's name. It syncs a handle of its own, because
   * the name may lead to a complete but unsynced copy, and because Windows would make writes
   * through the same handle wait.
   */
  void sync() throws IOException {
    Frame frame = writtenFrame;
    boolean isComplete;
    try (DiskFile named = disk.openFile(name, true)) {
      named.sync();
      isComplete = hasFrames(named);
    } catch (NoSuchFileException e) {
      isComplete = false;
    }
    if (!isComplete) {
      restoreFile();
    }
    syncedFrame = frame;
  }

  /** Returns whether the file with the log's name lacks a record that was written. */
  boolean isDisturbed() throws IOException {
    try (DiskFile named = disk.openFile(name, false)) {
      return !hasFrames(named);
    } catch (NoSuchFileException e) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean hasFrames(DiskFile candidate) throws IOException {
    return syncedFrame.isIn(candidate) && writtenFrame.isIn(candidate);
  }

  private synchronized void restoreFile() throws IOException {
    if (!disk.listFiles().contains(FileNames.MANIFEST)) {
      throw new StorageException(
          StorageException.Code.FAILED,
          disk
              + " was moved or deleted while its peer ran, so nothing can be saved there; start the peer on the new location, and stop it before the next move");
    }
    DiskFiles.requireLock(disk);
    if (!hasFrames(file)) {
      // The replica then writes a checkpoint of the document, which still has every edit.
      MonitoredDisk.reportDamage(
          disk, Failures.createCorrupt(name, "its records changed while the peer ran"));
      return;
    }
    DiskFiles.replaceFile(disk, name, file.read(0, Math.toIntExact(file.getSize())));
    disk.syncDirectory();
    DiskFile replaced = file;
    file = disk.openFile(name, true);
    replaced.close();
  }
}
