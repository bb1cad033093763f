package keel.storage.log;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.DiskFullException;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/** The mirror of one log, and how much of it is written and synced. Thread-safe. */
final class MirrorFile {
  /** Synced content whose name may not be durable yet. */
  final class PendingSync {
    /** 0 if nothing had to be synced. */
    private final long endOffset;

    private final boolean isRenamed;

    private PendingSync(long endOffset, boolean isRenamed) {
      this.endOffset = endOffset;
      this.isRenamed = isRenamed;
    }

    boolean needsDirectorySync() {
      return endOffset > 0;
    }

    /** Call it after that sync. Returns as {@link #sync} does. */
    boolean finishSync() {
      synchronized (MirrorFile.this) {
        syncedBytes = Math.max(syncedBytes, Math.min(endOffset, writtenBytes));
      }
      return deleteObsoleteFiles() && isRenamed;
    }
  }

  private static final int COPY_BYTES = 256 << 10;

  private final Disk disk;
  private final LogFormat log;

  /** The part of the name that each rename increments. */
  private int generation;

  /** Stays open between writes, so that no program on Windows can deny write access. */
  private @Nullable DiskFile file;

  /** The bytes of the log that are known to be durable. */
  private long requiredBytes;

  /** The final size of the log, which may not be durable yet; 0 until the log is sealed. */
  private volatile long sealedBytes;

  /** The size of the file after the latest {@link #reserveSpace}. */
  private long allocatedBytes;

  private long writtenBytes;
  private long syncedBytes;

  /** The bytes that every copy with the present name holds. */
  private long renamedBytes;

  /** Earlier copies of this mirror that another program has held open. */
  private final List<String> obsoleteNames = new ArrayList<>();

  private boolean isClosed;

  MirrorFile(Disk disk, LogFormat log, int generation) {
    this.disk = disk;
    this.log = log;
    this.generation = generation;
  }

  /**
   * Renames the mirror of the previous run, and makes it equal to the first {@code byteCount} bytes
   * of the log. A record beyond them must not survive, since the log reuses its offset. Each
   * directory operation is synced before the next, so that no power loss leaves the names of two
   * runs. Returns false if a gap remains.
   */
  synchronized boolean adoptContent(int byteCount) throws IOException {
    List<String> previousNames = LogMirror.listNames(disk, log.sequence());
    if (previousNames.isEmpty() && byteCount <= FileFormat.HEADER_BYTES) {
      return true;
    }
    requiredBytes = byteCount;
    if (!previousNames.isEmpty()) {
      for (String duplicate : previousNames.subList(1, previousNames.size())) {
        disk.deleteFile(duplicate);
        disk.syncDirectory();
      }
      String name = formatName(generation);
      disk.renameFile(previousNames.getFirst(), name);
      byte[] logged = Arrays.copyOf(DiskFiles.readFile(disk, log.getFileName()), byteCount);
      int mismatch = Arrays.mismatch(logged, DiskFiles.readFile(disk, name));
      writtenBytes = mismatch < 0 ? byteCount : mismatch;
      renamedBytes = writtenBytes;
      if (mismatch >= 0) {
        try (DiskFile previous = disk.openFile(name, true)) {
          fillAllocatedSpace(previous, logged);
          previous.truncate(writtenBytes);
          previous.sync();
        }
        disk.syncDirectory();
      }
    }
    try {
      return sync(byteCount);
    } catch (IOException e) {
      return false; // A peer starts on a full disk.
    }
  }

  /** Precedes the truncation of {@code mirror}, since a full disk may not return that space. */
  private void fillAllocatedSpace(DiskFile mirror, byte[] logged) throws IOException {
    byte[] missing =
        Arrays.copyOfRange(
            logged, (int) writtenBytes, (int) Math.min(logged.length, mirror.getSize()));
    try {
      mirror.write(writtenBytes, missing, missing.length);
      writtenBytes += missing.length;
    } catch (DiskFullException ignored) {
      // A copy-on-write file system needs space for any write. A later sync repeats it.
    }
  }

  /** Fills any gap, and allocates the first {@code size} bytes. A failure allocates nothing. */
  synchronized void reserveSpace(long size) throws IOException {
    if (writtenBytes < Math.max(size, requiredBytes) && !closeIfArchived()) {
      DiskFile mirror = fillGap(requiredBytes);
      long previousSize = mirror.getSize();
      try {
        DiskFiles.writeZeros(mirror, previousSize, size);
      } catch (IOException e) {
        mirror.truncate(previousSize);
        throw e;
      }
      allocatedBytes = Math.max(previousSize, size);
    }
  }

  void setSealedBytes(long byteCount) {
    sealedBytes = byteCount;
  }

  /** As {@link #reserveSpace} for the final size. It opens no file if that space is allocated. */
  synchronized void reserveSealedSpace() throws IOException {
    if (allocatedBytes < sealedBytes || writtenBytes < requiredBytes) {
      reserveSpace(sealedBytes);
    }
  }

  synchronized void appendRecords(long offset, byte[] records) throws IOException {
    if (!isClosed) {
      requiredBytes = offset + records.length;
      fillGap(offset).write(offset, records, records.length);
      writtenBytes = requiredBytes;
    }
  }

  /** Gives the mirror a name that no shorter copy of it has. */
  synchronized void renameIfExtended() throws IOException {
    if (!isClosed && renamedBytes < writtenBytes) {
      disk.renameFileWithoutRetry(formatName(generation), formatName(generation + 1));
      generation++;
      renamedBytes = writtenBytes;
    }
  }

  /**
   * Makes the durable records before {@code endOffset} durable here too. It holds no lock during
   * the fsync, so records can be appended. Returns false if it must be repeated, because another
   * program holds a file open.
   */
  boolean sync(long endOffset) throws IOException {
    PendingSync pending = syncContent(endOffset);
    if (pending.needsDirectorySync()) {
      disk.syncDirectory();
    }
    return pending.finishSync();
  }

  /** Returns whether {@link #sync} has nothing to do. */
  synchronized boolean isSynced(long endOffset) {
    return hasDurablePrefix(endOffset) && obsoleteNames.isEmpty();
  }

  private synchronized boolean hasDurablePrefix(long endOffset) {
    return Math.min(syncedBytes, renamedBytes) >= Math.min(endOffset, requiredBytes);
  }

  /** The part of {@link #sync} before the directory's sync, which several mirrors can share. */
  PendingSync syncContent(long endOffset) throws IOException {
    long end;
    DiskFile named;
    synchronized (this) {
      if (hasDurablePrefix(endOffset) || closeIfArchived()) {
        return new PendingSync(0, true);
      }
      fillGap(Math.min(endOffset, requiredBytes));
      end = writtenBytes;
      named = disk.openFile(formatName(generation), true);
    }
    try (named) {
      named.sync();
    } catch (IOException e) {
      discardProgress();
      throw e;
    }
    boolean isRenamed = true;
    try {
      renameIfExtended();
    } catch (FileSystemException e) {
      isRenamed = copyToNextName();
    }
    return new PendingSync(end, isRenamed);
  }

  /** Replaces a rename that another program blocks. Returns false if the copy fails. */
  private synchronized boolean copyToNextName() {
    if (renamedBytes >= writtenBytes || closeIfArchived()) {
      return true;
    }
    try (DiskFile source = disk.openFile(formatName(generation), false)) {
      DiskFiles.copyFile(source, disk, formatName(generation + 1));
      disk.syncDirectory();
      obsoleteNames.add(formatName(generation++));
      renamedBytes = writtenBytes;
      reopenFile();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns whether none remains. */
  private synchronized boolean deleteObsoleteFiles() {
    obsoleteNames.removeIf(name -> isClosed || tryDeleteFile(name));
    return obsoleteNames.isEmpty();
  }

  /** The rename tests whether the file is still held, since a deletion would wait for it. */
  private boolean tryDeleteFile(String name) {
    try {
      disk.renameFileWithoutRetry(name, name + FileNames.TEMPORARY_SUFFIX);
    } catch (IOException e) {
      return e instanceof NoSuchFileException;
    }
    DiskFiles.deleteQuietly(disk, name + FileNames.TEMPORARY_SUFFIX);
    return true;
  }

  /** Returns whether this mirror is no longer in use. */
  synchronized boolean closeIfArchived() {
    try {
      disk.openFile(log.getFileName(), false).close();
    } catch (IOException e) {
      if (e instanceof NoSuchFileException) {
        closeHandle();
      }
    }
    return isClosed;
  }

  synchronized void close() {
    try {
      if (requiredBytes > 0 && !closeIfArchived()) {
        fillGap(requiredBytes);
        renameIfExtended();
      }
    } catch (IOException ignored) {
      // The next start completes and renames it.
    } finally {
      closeHandle();
    }
  }

  /** After a failed fsync, the kernel may never write the pages that it still shows. */
  private synchronized void discardProgress() {
    writtenBytes = Math.min(writtenBytes, syncedBytes);
  }

  /** Copies from the log what the mirror lacks before {@code end}, and returns the open mirror. */
  private DiskFile fillGap(long end) throws IOException {
    DiskFile mirror = reopenFile();
    writtenBytes = Math.min(writtenBytes, mirror.getSize());
    syncedBytes = Math.min(syncedBytes, writtenBytes);
    if (writtenBytes == 0 && end > 0) {
      mirror.write(0, FileFormat.LOG.encodeHeader(), FileFormat.HEADER_BYTES);
      writtenBytes = FileFormat.HEADER_BYTES;
    }
    while (writtenBytes < end) {
      try (DiskFile source = disk.openFile(log.getFileName(), false)) {
        byte[] bytes = source.read(writtenBytes, (int) Math.min(COPY_BYTES, end - writtenBytes));
        mirror.write(writtenBytes, bytes, bytes.length);
        writtenBytes += bytes.length;
      }
    }
    return mirror;
  }

  /** Opens the mirror by name, since another program may have replaced the open file. */
  private DiskFile reopenFile() throws IOException {
    DiskFile previous = file;
    try {
      file = disk.openFile(formatName(generation), true);
    } catch (NoSuchFileException e) {
      file = disk.createFile(formatName(generation));
    }
    if (previous != null) {
      DiskFiles.closeQuietly(previous);
    }
    return file;
  }

  private void closeHandle() {
    isClosed = true;
    if (file != null) {
      DiskFiles.closeQuietly(file);
      file = null;
    }
  }

  private String formatName(int nameGeneration) {
    return LogMirror.formatName(log, nameGeneration);
  }
}
