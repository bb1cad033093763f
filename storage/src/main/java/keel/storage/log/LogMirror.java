package keel.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import keel.storage.StorageEnvironment;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;

/**
 * Writes a second copy of each log, from which a start replaces damaged records. An unsent edit
 * would otherwise exist once, and all later edits of its site depend on it.
 *
 * <p>A mirror has the format and the offsets of its log. It holds only records that are durable in
 * the log, so a record that the log lacks proves damage and never a torn write. A save waits for
 * neither the write nor the fsync of a mirror. What an I/O error leaves out is copied from the log
 * later.
 *
 * <p>The tag in a mirror's name is the device id and a number that changes at each start and stop.
 * So another copy of the directory can overwrite the log, but not the mirror.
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
  private final long tag;

  // Used on the owner thread.
  private List<Extent> extents = new ArrayList<>();
  private long collectedBytes;
  private boolean hasLocalEdit;

  // Guarded by this.
  private final TreeMap<Long, MirrorFile> files = new TreeMap<>();
  private boolean isClosed;

  /** Remote edits alone need no sync: until a local edit follows them, they can be fetched. */
  private volatile boolean needsSync;

  LogMirror(Disk disk, int deviceId, int runId) {
    this.disk = disk;
    tag = (long) deviceId << Integer.SIZE | Integer.toUnsignedLong(runId);
  }

  /**
   * Returns the format of the records in the mirror {@code name} of the device {@code deviceId} or
   * of another.
   */
  public static LogFormat getFormat(FileNames.Numbered name, int deviceId) {
    return new LogFormat(
        name.tag() == 0 ? deviceId : (int) (name.tag() >>> Integer.SIZE), name.number());
  }

  /** Returns the mirrors of one log, of which an undisturbed directory has at most one. */
  public static List<String> listNames(Disk disk, long sequence) throws IOException {
    return FileNames.listNumbered(disk, FileNames.Kind.MIRROR).stream()
        .filter(name -> name.number() == sequence)
        .map(Object::toString)
        .toList();
  }

  public static void deleteFiles(Disk disk, long sequence) throws IOException {
    listNames(disk, sequence).forEach(name -> DiskFiles.deleteQuietly(disk, name));
  }

  /** Takes over the mirror of a recovered log, whose first {@code byteCount} bytes are durable. */
  synchronized void adoptFile(long sequence, int byteCount) throws IOException {
    if (!getFile(sequence).adoptContent(byteCount)) {
      needsSync = true;
    }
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

  /** Runs after the fsync that covers {@code batch} has succeeded. A second call does nothing. */
  synchronized void writeBatch(Batch batch) {
    if (isClosed) {
      return;
    }
    for (Extent extent : batch.extents) {
      try {
        getFile(extent.sequence).appendRecords(extent.offset, extent.records);
      } catch (IOException e) {
        needsSync = true;
      }
    }
    if (batch.hasLocalEdit) {
      needsSync = true;
    }
  }

  /** Completes and syncs the mirrors on a worker, if they have a gap or an unsynced local edit. */
  void requestSync(StorageEnvironment environment) {
    if (needsSync) {
      needsSync = false;
      environment.worker().execute(this::syncFiles);
    }
  }

  /** Has the next write open each mirror by name, since it may have been replaced like its log. */
  synchronized void reopenFiles() {
    files.values().forEach(MirrorFile::closeHandle);
    needsSync = true;
  }

  synchronized void close() {
    isClosed = true;
    files.forEach((sequence, file) -> file.closeAndRename(formatName(sequence, tag ^ 1)));
    files.clear();
  }

  private void syncFiles() {
    List<MirrorFile> current;
    synchronized (this) {
      current = List.copyOf(files.values());
    }
    for (MirrorFile file : current) {
      try {
        file.sync();
      } catch (IOException e) {
        needsSync = true;
      }
    }
  }

  private MirrorFile getFile(long sequence) {
    if (!files.containsKey(sequence)) {
      files.values().removeIf(MirrorFile::closeIfArchived);
    }
    return files.computeIfAbsent(
        sequence, _ -> new MirrorFile(disk, sequence, formatName(sequence, tag)));
  }

  private static String formatName(long sequence, long tag) {
    return new FileNames.Numbered(FileNames.Kind.MIRROR, sequence, tag).toString();
  }
}
