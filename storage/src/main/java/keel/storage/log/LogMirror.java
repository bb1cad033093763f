package keel.storage.log;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keel.storage.StorageEnvironment;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/**
 * Writes a second copy of each log, from which {@link LogRestorer} replaces damaged records. An
 * unsent edit would otherwise exist once, and all later edits of its site depend on it.
 *
 * <p>A mirror has the format and the offsets of its log. It holds only records that are durable in
 * the log, so a record that the log lacks proves damage and never a torn write. A save waits for
 * neither the write nor the fsync of a mirror, and an I/O error only leaves a range without a copy.
 *
 * <p>The owner thread collects records, the sync executor writes them, and a worker syncs them.
 */
public final class LogMirror {
  /** Consecutive records of one log. */
  record Extent(long sequence, long offset, List<byte[]> records) {}

  /** The records that one fsync of the log covers. */
  record Batch(List<Extent> extents, boolean hasLocalEdit) {}

  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final Disk disk;

  // Used on the owner thread.
  private List<Extent> extents = new ArrayList<>();
  private long collectedBytes;
  private boolean hasLocalEdit;

  // Guarded by this.
  private final Set<Long> unsyncedSequences = new TreeSet<>();
  private @Nullable DiskFile file;
  private long fileSequence;
  private boolean hasUnsyncedName;
  private boolean isClosed;

  /** Remote edits alone need no sync: until a local edit follows them, they can be fetched. */
  private volatile boolean hasUnsyncedLocalEdit;

  LogMirror(Disk disk) {
    this.disk = disk;
  }

  public static String getFileName(long sequence) {
    return FileNames.format(FileNames.Kind.MIRROR, sequence);
  }

  /**
   * Makes a mirror equal to the first {@code byteCount} bytes of its log, which are durable, or
   * else deletes it. A record beyond them must not survive, since the log reuses its offset.
   */
  public static void resetFile(Disk disk, LogFormat log, int byteCount) throws IOException {
    String name = getFileName(log.sequence());
    byte[] actual = DiskFiles.readFileIfPresent(disk, name);
    if (actual == null && byteCount <= FileFormat.HEADER_BYTES) {
      return;
    }
    byte[] expected = Arrays.copyOf(DiskFiles.readFile(disk, log.getFileName()), byteCount);
    int start = actual == null ? 0 : Arrays.mismatch(expected, actual);
    try (DiskFile mirror = actual == null ? disk.createFile(name) : disk.openFile(name, true)) {
      if (start >= 0) {
        mirror.truncate(byteCount);
        mirror.write(start, Arrays.copyOfRange(expected, start, byteCount), byteCount - start);
      }
      mirror.sync();
    } catch (IOException e) {
      // A peer starts on a full disk.
      disk.deleteFile(name);
    }
    disk.syncDirectory();
  }

  /** Collects a record that has been appended to the log {@code sequence} at {@code offset}. */
  void addRecord(long sequence, long offset, byte[] record) {
    if (extents.isEmpty() || extents.getLast().sequence != sequence) {
      extents.add(new Extent(sequence, offset, new ArrayList<>()));
    }
    extents.getLast().records.add(record);
    collectedBytes += record.length;
    hasLocalEdit |= record[LogFormat.FRAME_BYTES] == LogFormat.LOCAL_EDIT;
  }

  /** Returns whether the log should be synced, so that the collected records leave the heap. */
  boolean isBatchFull() {
    return collectedBytes >= MAX_BATCH_BYTES;
  }

  /** Removes the collected records, for an fsync of the log that is about to start. */
  Batch takeBatch() {
    Batch batch = new Batch(extents, hasLocalEdit);
    extents = new ArrayList<>();
    collectedBytes = 0;
    hasLocalEdit = false;
    return batch;
  }

  /** Runs on the sync executor, after the fsync that covers {@code batch} has succeeded. */
  synchronized void writeBatch(Batch batch) {
    if (isClosed) {
      return;
    }
    for (Extent extent : batch.extents) {
      try {
        DiskFile mirror = selectFile(extent.sequence);
        unsyncedSequences.add(extent.sequence);
        long offset = extent.offset;
        for (byte[] record : extent.records) {
          mirror.write(offset, record, record.length);
          offset += record.length;
        }
      } catch (IOException ignored) {
        // The log has the records, and the next start copies them.
      }
    }
    if (batch.hasLocalEdit) {
      hasUnsyncedLocalEdit = true;
    }
  }

  /** Syncs the mirrors on a worker, if they have an unsynced local edit. */
  void requestSync(StorageEnvironment environment) {
    if (hasUnsyncedLocalEdit) {
      hasUnsyncedLocalEdit = false;
      environment.worker().execute(this::syncFiles);
    }
  }

  synchronized void close() {
    isClosed = true;
    closeFile();
  }

  private void syncFiles() {
    List<Long> sequences;
    boolean syncsDirectory;
    synchronized (this) {
      sequences = List.copyOf(unsyncedSequences);
      unsyncedSequences.clear();
      syncsDirectory = hasUnsyncedName;
      hasUnsyncedName = false;
    }
    try {
      for (long sequence : sequences) {
        try (DiskFile mirror = disk.openFile(getFileName(sequence), true)) {
          mirror.sync();
        } catch (NoSuchFileException ignored) {
          // The log has been archived.
        }
      }
      if (syncsDirectory) {
        disk.syncDirectory();
      }
    } catch (IOException ignored) {
      // No acknowledgement depends on this sync, and the log's next one reports a failing disk.
    }
  }

  private DiskFile selectFile(long sequence) throws IOException {
    if (file != null && fileSequence == sequence) {
      return file;
    }
    closeFile();
    DiskFile opened;
    try {
      opened = disk.openFile(getFileName(sequence), true);
    } catch (NoSuchFileException e) {
      opened = disk.createFile(getFileName(sequence));
      hasUnsyncedName = true;
    }
    file = opened;
    fileSequence = sequence;
    opened.write(0, FileFormat.LOG.encodeHeader(), FileFormat.HEADER_BYTES);
    return opened;
  }

  private void closeFile() {
    if (file != null) {
      DiskFiles.closeQuietly(file);
      file = null;
    }
  }
}
