package keel.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import keel.storage.StorageEnvironment;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import org.jspecify.annotations.Nullable;

/**
 * Writes a second copy of each log, from which a start replaces damaged records. An unsent edit
 * would otherwise exist once, and all later edits of its site depend on it.
 *
 * <p>A mirror has the format and the offsets of its log. It holds only records that are durable in
 * the log, so a record that the log lacks proves damage and never a torn write. An edit, local or
 * received, is confirmed only once the mirror is durable too, and is refused if the mirror has no
 * room for it. What an I/O error leaves out is copied from the log later.
 *
 * <p>The tag in a mirror's name is the device id and a generation, which is random at each start
 * and changes before each edit is confirmed. So a copy of the directory that lacks a confirmed edit
 * can overwrite the log, but not the mirror.
 *
 * <p>The owner thread collects records, and the sync executor writes and syncs them. A worker
 * repeats what has failed.
 */
public final class LogMirror {
  /** Consecutive records of one log. */
  record Extent(long sequence, long offset, List<byte[]> records) {
    byte[] concatenateRecords() {
      ByteBuffer buffer =
          ByteBuffer.allocate(records.stream().mapToInt(record -> record.length).sum());
      records.forEach(buffer::put);
      return buffer.array();
    }
  }

  record LogOffset(long sequence, long offset) {}

  /**
   * The records that one fsync of the log covers.
   *
   * @param editEnd the end of the last record with edits, or null if there is none
   */
  record Batch(List<Extent> extents, @Nullable LogOffset editEnd, boolean hasEndRecord) {}

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_UNSYNCED_RENAME_COUNT = 1 << 14;

  private final Disk disk;
  private final int deviceId;
  private final int firstGeneration;

  // Used on the owner thread.
  private List<Extent> extents = new ArrayList<>();
  private long collectedBytes;
  private @Nullable LogOffset editEnd;
  private boolean hasEndRecord;

  // Guarded by this.
  private final TreeMap<Long, MirrorFile> files = new TreeMap<>();
  private boolean isClosed;

  /** Whether a failure has left a mirror incomplete. */
  private volatile boolean needsSync;

  LogMirror(Disk disk, int deviceId, int firstGeneration) {
    this.disk = disk;
    this.deviceId = deviceId;
    this.firstGeneration = firstGeneration;
  }

  /**
   * Returns the format of the records in the mirror {@code name} of the device {@code deviceId} or
   * of another.
   */
  public static LogFormat getFormat(FileNames.Numbered name, int deviceId) {
    return new LogFormat(
        name.tag() == 0 ? deviceId : (int) (name.tag() >>> Integer.SIZE), name.number());
  }

  /**
   * Returns whether the files are mirrors of one log that two processes have named. One process can
   * leave two names, if the power fails during its renames.
   */
  public static boolean areOfTwoRuns(FileNames.Numbered mirror, FileNames.Numbered other) {
    return other.kind() == FileNames.Kind.MIRROR
        && other.number() == mirror.number()
        && Math.abs(other.tag() - mirror.tag()) > MAX_UNSYNCED_RENAME_COUNT;
  }

  public static String formatName(LogFormat log, int generation) {
    long tag = (long) log.deviceId() << Integer.SIZE | Integer.toUnsignedLong(generation);
    return new FileNames.Numbered(FileNames.Kind.MIRROR, log.sequence(), tag).toString();
  }

  /** Returns the mirrors of one log. */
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

  /**
   * Makes room for the first {@code size} bytes of the log {@code sequence}, and all earlier logs.
   */
  synchronized void reserveSpace(long sequence, long size) throws IOException {
    for (MirrorFile earlier : files.headMap(sequence).values()) {
      earlier.reserveSealedSpace();
    }
    getFile(sequence).reserveSpace(size);
  }

  /** Records the final size of the log {@code sequence}, for which a later save needs room. */
  synchronized void sealFile(long sequence, long byteCount) {
    getFile(sequence).setSealedBytes(byteCount);
  }

  /** Collects a record that has been appended to the log {@code sequence} at {@code offset}. */
  void addRecord(long sequence, long offset, byte[] record) {
    if (extents.isEmpty() || extents.getLast().sequence != sequence) {
      extents.add(new Extent(sequence, offset, new ArrayList<>()));
    }
    extents.getLast().records.add(record);
    collectedBytes += record.length;
    int type = LogFormat.getType(record);
    if (type != LogFormat.SYNC_MARKER && type != LogFormat.END) {
      editEnd = new LogOffset(sequence, offset + record.length);
    }
    hasEndRecord |= type == LogFormat.END;
  }

  /** Returns whether the log should be synced, so that the collected records leave the heap. */
  boolean isBatchFull() {
    return collectedBytes >= MAX_BATCH_BYTES;
  }

  /** Removes the collected records, for an fsync of the log that is about to start. */
  Batch takeBatch() {
    Batch batch = new Batch(extents, editEnd, hasEndRecord);
    extents = new ArrayList<>();
    collectedBytes = 0;
    editEnd = null;
    hasEndRecord = false;
    return batch;
  }

  /** Runs after the fsync that covers {@code batch} has succeeded. Fails only if it has an edit. */
  void writeBatch(Batch batch, Executor workers) throws IOException {
    appendBatch(batch);
    if (batch.hasEndRecord) {
      removeArchivedFiles();
    }
    if (batch.editEnd != null) {
      try {
        syncPrefix(batch.editEnd, workers);
      } catch (IOException e) {
        // This writes again what the failure may have discarded.
        syncPrefix(batch.editEnd, workers);
      }
    }
  }

  /** Makes all records before {@code end} durable, with one sync of the directory. */
  private void syncPrefix(LogOffset end, Executor workers) throws IOException {
    Queue<MirrorFile.PendingSync> pendingSyncs = new ConcurrentLinkedQueue<>();
    List<Failures.IoAction> syncs = new ArrayList<>();
    for (var entry : getFilesBySequence().headMap(end.sequence, true).entrySet()) {
      long endOffset = entry.getKey() == end.sequence ? end.offset : Long.MAX_VALUE;
      if (!entry.getValue().isSynced(endOffset)) {
        syncs.add(() -> pendingSyncs.add(entry.getValue().syncContent(endOffset)));
      }
    }
    ParallelSyncs.runAll(syncs, workers);
    if (pendingSyncs.stream().anyMatch(MirrorFile.PendingSync::needsDirectorySync)) {
      disk.syncDirectory();
    }
    for (MirrorFile.PendingSync pending : pendingSyncs) {
      if (!pending.finishSync()) {
        needsSync = true;
      }
    }
  }

  /** Opens each log without the lock, for which a save would wait. */
  private void removeArchivedFiles() {
    NavigableMap<Long, MirrorFile> earlierFiles = getFilesBySequence();
    earlierFiles.pollLastEntry();
    for (var entry : earlierFiles.entrySet()) {
      if (entry.getValue().closeIfArchived()) {
        synchronized (this) {
          files.remove(entry.getKey());
        }
      }
    }
  }

  private synchronized NavigableMap<Long, MirrorFile> getFilesBySequence() {
    return new TreeMap<>(files);
  }

  private synchronized void appendBatch(Batch batch) {
    if (isClosed) {
      return;
    }
    for (Extent extent : batch.extents) {
      try {
        getFile(extent.sequence).appendRecords(extent.offset, extent.concatenateRecords());
      } catch (IOException e) {
        needsSync = true;
      }
    }
    // An edit, like the next log, is usable only with all earlier records.
    if (batch.editEnd != null || batch.hasEndRecord) {
      for (MirrorFile file : files.values()) {
        try {
          file.renameIfExtended();
        } catch (IOException e) {
          needsSync = true; // The sync repeats the rename.
        }
      }
    }
  }

  /** Completes and syncs the mirrors on a worker, after a failure. */
  void requestSync(StorageEnvironment environment) {
    if (needsSync) {
      needsSync = false;
      environment.worker().execute(this::syncFiles);
    }
  }

  synchronized void close() {
    isClosed = true;
    files.values().forEach(MirrorFile::close);
    files.clear();
  }

  private void syncFiles() {
    for (MirrorFile file : getFilesBySequence().values()) {
      try {
        if (!file.sync(Long.MAX_VALUE)) {
          needsSync = true;
        }
      } catch (IOException e) {
        needsSync = true;
      }
    }
  }

  private MirrorFile getFile(long sequence) {
    return files.computeIfAbsent(
        sequence, _ -> new MirrorFile(disk, new LogFormat(deviceId, sequence), firstGeneration));
  }

  /**
   * Returns the first offset after the headers at which the files differ, or -1. A log and its
   * mirror have different headers if two releases have created them.
   */
  public static int findRecordMismatch(byte[] mirrored, byte[] logged) {
    int start = Math.min(FileFormat.HEADER_BYTES, Math.min(mirrored.length, logged.length));
    int offset = Arrays.mismatch(mirrored, start, mirrored.length, logged, start, logged.length);
    return offset < 0 ? -1 : start + offset;
  }
}
