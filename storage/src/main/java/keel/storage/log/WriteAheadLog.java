package keel.storage.log;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import keel.core.Edit;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.UnreadableDataException;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.MonitoredDisk;
import org.jspecify.annotations.Nullable;

/**
 * Appends {@link LogFormat} records and syncs them by group commit. Used on the owner thread, which
 * only writes to the page cache; fsync runs on the sync executor, one at a time.
 *
 * <p>The file is extended with zeros ahead of the records. An fsync then has no metadata to
 * journal, and a full disk shows before a record is written. A failed fsync is final, because the
 * kernel may have dropped the dirty pages and would let a retry succeed.
 */
public final class WriteAheadLog {
  private static final int RECORD_BYTES = 32 << 10;
  private static final int MIN_EXTENSION_BYTES = 16 << 10;
  private static final int MAX_EXTENSION_BYTES = 256 << 10;

  /** A sync is repeated once a second. */
  private static final int MAX_FAILED_OPEN_COUNT = 30;

  /** Keeps room for the start digest, the markers of two syncs, and the end record. */
  private static final int SLACK_BYTES =
      Long.BYTES + 2 * LogFormat.MARKER_BYTES + LogFormat.END_BYTES;

  private final Disk disk;
  private final StorageEnvironment environment;
  private final LongConsumer durabilityListener;
  private final Consumer<StorageException> failureListener;

  /** Sealed files that no finished sync has covered, oldest first. */
  private final List<LogFile> sealedFiles = new ArrayList<>();

  private final LogMirror mirror;

  private LogFile file;
  private LogIndex index;
  private long startDigest;
  private long position;
  private long allocatedBytes;

  /** The size up to which the mirror is allocated too. */
  private long mirroredBytes;

  // A ticket numbers an append or a rotation.
  private long lastTicket;
  private long requestedTicket;
  private long durableTicket;

  private boolean isSyncing;
  private @Nullable Runnable postponedSync;
  private int failedOpenCount;
  private boolean isClosing;
  private boolean isClosed;

  /**
   * Continues the last recovered log: cuts its torn tail, durably. {@code runId} is random, and
   * {@code startDigest} is as for {@link #rotate} if that log is empty.
   */
  public WriteAheadLog(
      Disk disk,
      StorageEnvironment environment,
      List<LogContent> logs,
      long startDigest,
      int runId,
      LongConsumer durabilityListener,
      Consumer<StorageException> failureListener)
      throws IOException {
    this.disk = disk;
    this.startDigest = startDigest;
    this.environment = environment;
    this.durabilityListener = durabilityListener;
    this.failureListener = failureListener;
    LogContent content = logs.getLast();
    index = content.index();
    mirror = new LogMirror(disk, index.getFormat().deviceId(), runId);
    position = content.endOffset();
    allocatedBytes = position;
    String name = index.getFormat().getFileName();
    DiskFile opened = disk.openFile(name, true);
    try {
      for (LogContent log : logs) {
        // The last log continues, so it loses its end record.
        long sequence = log.index().getFormat().sequence();
        mirror.adoptFile(
            sequence,
            (int) log.endOffset() + (sequence == getSequence() ? 0 : LogFormat.END_BYTES));
      }
      opened.truncate(position);
      opened.sync();
      file = new LogFile(disk, name, opened, position);
      index.setOpenFile(file);
    } catch (IOException e) {
      mirror.close();
      DiskFiles.closeQuietly(opened);
      throw e;
    }
  }

  public long getSequence() {
    return index.getFormat().sequence();
  }

  public LogIndex getIndex() {
    return index;
  }

  public long getLastTicket() {
    return lastTicket;
  }

  /**
   * Returns whether every appended edit is synced in both the log and its renamed mirror. Saves,
   * confirmations, receipts and exchange files all wait for this.
   */
  public boolean isDurable() {
    return durableTicket == lastTicket;
  }

  /**
   * Makes room for {@code edits} and {@code extraBytes} in both files. A failure changes nothing.
   */
  public void reserveSpace(List<Edit> edits, int extraBytes) throws IOException {
    reserveSpace(edits, extraBytes, true);
  }

  private void reserveSpace(List<Edit> edits, int extraBytes, boolean includesMirror)
      throws IOException {
    long byteCount = (long) extraBytes + Encodings.estimateFieldBytes(edits);
    byteCount += (byteCount / RECORD_BYTES + 1) * (LogFormat.FRAME_BYTES + 6);
    long requiredBytes = position + byteCount + SLACK_BYTES;
    if (requiredBytes > (includesMirror ? mirroredBytes : allocatedBytes)) {
      try {
        long targetBytes =
            requiredBytes + Math.clamp(position, MIN_EXTENSION_BYTES, MAX_EXTENSION_BYTES);
        extendFiles(targetBytes, includesMirror);
      } catch (IOException e) {
        extendFiles(requiredBytes, includesMirror);
      }
    }
  }

  private void extendFiles(long minSize, boolean includesMirror) throws IOException {
    long size = Math.ceilDiv(minSize, MIN_EXTENSION_BYTES) * MIN_EXTENSION_BYTES;
    try {
      file.extend(allocatedBytes, size);
      if (includesMirror) {
        mirror.reserveSpace(getSequence(), size);
        mirroredBytes = size;
      }
    } catch (IOException e) {
      file.truncate(allocatedBytes);
      throw e;
    }
    allocatedBytes = Math.max(allocatedBytes, size);
  }

  /**
   * Appends edits for which space is reserved. A failure is final.
   *
   * @param localFields null unless {@code edits} is one local edit
   */
  public void appendEdits(List<Edit> edits, byte @Nullable [] localFields) {
    for (int start = 0, end; start < edits.size(); start = end) {
      end = Encodings.findRunEnd(edits, start, RECORD_BYTES);
      List<Edit> run = edits.subList(start, end);
      writeRecord(addDigestIfFirst(LogFormat.encodeEdits(run, localFields)));
      index.addRecord(run, position);
    }
    lastTicket++;
    if (localFields == null && mirror.isBatchFull()) {
      requestSync();
    }
  }

  /** Appends the first record of a new file, for which space is reserved. A failure is final. */
  public void appendComposition(byte[] payload) {
    writeRecord(addDigestIfFirst(payload));
    index.addComposition(position);
    lastTicket++;
    requestSync();
  }

  private byte[] addDigestIfFirst(byte[] payload) {
    return index.hasEdits() || startDigest == 0
        ? payload
        : LogFormat.addStartDigest(payload, startDigest);
  }

  /**
   * Seals the file and starts the next. An {@link IOException} changes nothing.
   *
   * @param nextStartDigest the digest of the version on which the next log is replayed, or 0 if a
   *     checkpoint of another version may replace that state
   */
  public LogIndex.Segment rotate(long nextStartDigest) throws IOException {
    // The end record holds no edit, and a checkpoint must be able to free a full disk.
    reserveSpace(List.of(), 0, /* includesMirror= */ false);
    LogFormat next = new LogFormat(index.getFormat().deviceId(), getSequence() + 1);
    DiskFile created = disk.createFile(next.getFileName());
    LogFile nextFile;
    try {
      created.write(0, FileFormat.LOG.encodeHeader(), FileFormat.HEADER_BYTES);
      nextFile = new LogFile(disk, next.getFileName(), created, FileFormat.HEADER_BYTES);
      writeRecord(new byte[] {LogFormat.END});
    } catch (IOException | StorageException e) {
      DiskFiles.closeQuietly(created);
      DiskFiles.deleteQuietly(disk, next.getFileName());
      throw e;
    }
    LogIndex.Segment sealed = index.createSegment();
    sealedFiles.add(file);
    mirror.sealFile(getSequence(), position);
    file = nextFile;
    startDigest = nextStartDigest;
    index = new LogIndex(next);
    index.setOpenFile(file);
    position = FileFormat.HEADER_BYTES;
    allocatedBytes = position;
    mirroredBytes = 0;
    lastTicket++;
    return sealed;
  }

  /** Ensures that a sync will cover everything appended so far. */
  public void requestSync() {
    requestedTicket = lastTicket;
    startSync();
  }

  /** Has the next sync restore the log if another program has replaced or changed it. */
  public void checkFile() {
    try {
      if (!isClosed && !isSyncing && file.isDisturbed()) {
        lastTicket++;
      }
    } catch (IOException e) {
      lastTicket++; // The sync repeats the check, and reports a failure that lasts.
    }
  }

  /** Checks and syncs the log, its mirror and the directory's lock. Call it about once a second. */
  public void runMaintenance() {
    try {
      DiskFiles.requireLock(disk);
    } catch (StorageException e) {
      failureListener.accept(e);
      return;
    } catch (IOException ignored) {
      // If the directory is gone, so is the log.
    }
    resumeSync();
    checkFile();
    requestSync();
    mirror.requestSync(environment);
  }

  public void close() {
    isClosed = true;
    mirror.close();
    sealedFiles.forEach(DiskFiles::closeQuietly);
    DiskFiles.closeQuietly(file);
  }

  private void startSync() {
    if (isSyncing || isClosed || requestedTicket <= durableTicket) {
      return;
    }
    isSyncing = true;
    List<LogFile> sealed = List.copyOf(sealedFiles);
    LogFile current = file;
    long ticket = lastTicket;
    long offset = position;
    LogMirror.Batch batch = mirror.takeBatch();
    environment.sync().execute(() -> syncFiles(sealed, current, ticket, offset, batch));
  }

  /** Runs on the sync executor. */
  private void syncFiles(
      List<LogFile> sealed, LogFile current, long ticket, long offset, LogMirror.Batch batch) {
    try {
      List<Failures.IoAction> syncs = new ArrayList<>();
      sealed.forEach(sealedFile -> syncs.add(sealedFile::sync));
      syncs.add(current::sync);
      ParallelSyncs.runAll(syncs, environment.worker());
      for (LogFile sealedFile : sealed) {
        sealedFile.close();
      }
      if (!sealed.isEmpty()) {
        disk.syncDirectory();
      }
      mirror.writeBatch(batch, environment.worker());
    } catch (FileSystemException e) {
      Runnable retry = () -> syncFiles(sealed, current, ticket, offset, batch);
      environment.owner().execute(() -> postponeSync(retry, e));
      return;
    } catch (IOException | RuntimeException e) {
      environment.owner().execute(() -> failureListener.accept(createFailure("fsync", e)));
      return;
    }
    environment.owner().execute(() -> finishSync(sealed.size(), ticket, offset));
  }

  /** Unlike a failed fsync, a failed open, as without a free descriptor, discards no data. */
  private void postponeSync(Runnable retry, FileSystemException cause) {
    if (isClosing || ++failedOpenCount > MAX_FAILED_OPEN_COUNT) {
      failureListener.accept(createFailure("open", cause));
    } else {
      postponedSync = retry;
    }
  }

  /** Repeats a postponed sync, and postpones no further one, since the maintenance has ended. */
  public void prepareClose() {
    isClosing = true;
    resumeSync();
    checkFile();
  }

  private void resumeSync() {
    if (postponedSync != null) {
      environment.sync().execute(postponedSync);
      postponedSync = null;
    }
  }

  private void finishSync(int sealedCount, long ticket, long offset) {
    if (isClosed) {
      return;
    }
    sealedFiles.subList(0, sealedCount).clear();
    isSyncing = false;
    failedOpenCount = 0;
    durableTicket = ticket;
    if (sealedFiles.isEmpty()
        && position + LogFormat.MARKER_BYTES + LogFormat.END_BYTES <= allocatedBytes) {
      try {
        writeRecord(LogFormat.encodeMarker(offset));
      } catch (StorageException e) {
        failureListener.accept(e);
        return;
      }
    }
    startSync();
    durabilityListener.accept(ticket);
  }

  private void writeRecord(byte[] payload) {
    byte[] record = index.getFormat().encodeRecord(position, payload);
    try {
      file.writeRecord(position, record);
    } catch (IOException e) {
      throw createFailure("write", e);
    }
    mirror.addRecord(getSequence(), position, record);
    position += record.length;
  }

  private StorageException createFailure(String operation, Exception cause) {
    if (cause instanceof StorageException failure) {
      return failure;
    }
    if (cause instanceof UnreadableDataException) {
      return MonitoredDisk.reportDamage(disk, Failures.translate(cause));
    }
    return new StorageException(
        StorageException.Code.FAILED,
        operation
            + " of "
            + index.getFormat().getFileName()
            + " failed ("
            + cause.getMessage()
            + "); check the disk and restart the peer",
        cause);
  }
}
