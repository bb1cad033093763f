package keel.storage.log;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/** The mirror of one log, and how much of it is written and synced. Thread-safe. */
final class MirrorFile {
  private static final int COPY_BYTES = 256 << 10;

  private final Disk disk;
  private final long sequence;
  private final String name;
  private final String logName;
  private @Nullable DiskFile file;

  /** The bytes of the log that are known to be durable. */
  private long requiredBytes;

  private long writtenBytes;
  private long syncedBytes;
  private boolean isClosed;

  MirrorFile(Disk disk, long sequence, String name) {
    this.disk = disk;
    this.sequence = sequence;
    this.name = name;
    logName = FileNames.format(FileNames.Kind.LOG, sequence);
  }

  /**
   * Renames the mirror of the previous run, and makes it equal to the first {@code byteCount} bytes
   * of the log. A record beyond them must not survive, since the log reuses its offset. Returns
   * false if a gap remains.
   */
  synchronized boolean adoptContent(int byteCount) throws IOException {
    List<String> previousNames = LogMirror.listNames(disk, sequence);
    if (previousNames.isEmpty() && byteCount <= FileFormat.HEADER_BYTES) {
      return true;
    }
    requiredBytes = byteCount;
    if (!previousNames.isEmpty()) {
      disk.renameFile(previousNames.getFirst(), name);
      int mismatch =
          Arrays.mismatch(
              Arrays.copyOf(DiskFiles.readFile(disk, logName), byteCount),
              DiskFiles.readFile(disk, name));
      writtenBytes = mismatch < 0 ? byteCount : mismatch;
      if (mismatch >= 0) {
        try (DiskFile previous = disk.openFile(name, true)) {
          previous.truncate(writtenBytes);
          previous.sync();
        }
      }
    }
    try {
      sync();
      return true;
    } catch (IOException e) {
      return false; // A peer starts on a full disk.
    }
  }

  synchronized void appendRecords(long offset, List<byte[]> records) throws IOException {
    long end = offset;
    for (byte[] record : records) {
      end += record.length;
    }
    if (isClosed || end <= requiredBytes) {
      return;
    }
    requiredBytes = end;
    DiskFile mirror = fillGap(offset);
    for (byte[] record : records) {
      mirror.write(writtenBytes, record, record.length);
      writtenBytes += record.length;
    }
  }

  /** Fills any gap and syncs. It holds no lock during the fsync, so records can be appended. */
  void sync() throws IOException {
    long end;
    boolean isNameSynced;
    synchronized (this) {
      if (syncedBytes == requiredBytes || closeIfArchived()) {
        return;
      }
      fillGap(requiredBytes);
      end = writtenBytes;
      isNameSynced = syncedBytes > 0;
    }
    try (DiskFile named = disk.openFile(name, true)) {
      if (named.getSize() < end) {
        throw new IOException("another program has replaced " + name);
      }
      named.sync();
      if (!isNameSynced) {
        disk.syncDirectory();
      }
    } catch (IOException e) {
      discardProgress();
      throw e;
    }
    synchronized (this) {
      syncedBytes = Math.max(syncedBytes, Math.min(end, writtenBytes));
    }
  }

  /** Returns whether this mirror is no longer in use. */
  synchronized boolean closeIfArchived() {
    try {
      disk.openFile(logName, false).close();
    } catch (IOException e) {
      if (e instanceof NoSuchFileException) {
        isClosed = true;
        closeHandle();
      }
    }
    return isClosed;
  }

  synchronized void closeAndRename(String finalName) {
    try {
      if (requiredBytes > 0 && !closeIfArchived()) {
        fillGap(requiredBytes);
        closeHandle();
        disk.renameFile(name, finalName);
      }
    } catch (IOException ignored) {
      // The next start completes and renames it.
    } finally {
      isClosed = true;
      closeHandle();
    }
  }

  /** After a failed fsync, the kernel may never write the pages that it still shows. */
  private synchronized void discardProgress() {
    closeHandle();
    writtenBytes = 0;
    syncedBytes = 0;
  }

  /** Copies from the log what the mirror lacks before {@code end}, and returns the open mirror. */
  private DiskFile fillGap(long end) throws IOException {
    if (file == null) {
      try {
        file = disk.openFile(name, true);
      } catch (NoSuchFileException e) {
        file = disk.createFile(name);
      }
      writtenBytes = Math.min(writtenBytes, file.getSize());
    }
    while (writtenBytes < end) {
      try (DiskFile log = disk.openFile(logName, false)) {
        byte[] bytes = log.read(writtenBytes, (int) Math.min(COPY_BYTES, end - writtenBytes));
        file.write(writtenBytes, bytes, bytes.length);
        writtenBytes += bytes.length;
      }
    }
    return file;
  }

  synchronized void closeHandle() {
    if (file != null) {
      DiskFiles.closeQuietly(file);
      file = null;
    }
  }
}
