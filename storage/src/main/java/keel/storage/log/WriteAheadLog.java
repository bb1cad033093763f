package keel.storage.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import keel.core.Edit;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.FileFormat;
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
  private static final byte[] ZEROS = new byte[MIN_EXTENSION_BYTES];

  /** Keeps room for the markers of two syncs, and for the end record. */
  private static final int SLACK_BYTES = 2 * LogFormat.MARKER_BYTES + LogFormat.END_BYTES;

  private final Disk disk;
  private final StorageEnvironment environment;
  private final LongConsumer durabilityListener;
  private final Consumer<StorageException> failureListener;

  /** Sealed files that no finished sync has covered, oldest first. */
  private final List<DiskFile> sealedFiles = new ArrayList<>();

  private final LogMirror mirror;

  private DiskFile file;
  private LogIndex index;
  private long position;
  private long allocatedBytes;

  // A ticket numbers an append or a rotation.
  private long lastTicket;
  private long requestedTicket;
  private long durableTicket;
  private boolean isSyncing;
  private boolean isClosed;

  /** Continues the last recovered log: cuts its torn tail, durably. */
  public WriteAheadLog(
      Disk disk,
      StorageEnvironment environment,
      LogContent content,
      LongConsumer durabilityListener,
      Consumer<StorageException> failureListener)
      throws IOException {
    this.disk = disk;
    this.environment = environment;
    this.durabilityListener = durabilityListener;
    this.failureListener = failureListener;
    mirror = new LogMirror(disk);
    index = content.index();
    position = content.endOffset();
    allocatedBytes = position;
    file = disk.openFile(index.getFormat().getFileName(), true);
    try {
      file.truncate(position);
      file.sync();
    } catch (IOException e) {
      DiskFiles.closeQuietly(file);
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

  public boolean isDurable() {
    return durableTicket == lastTicket;
  }

  /** Makes room for {@code edits} and {@code extraBytes}. A failure changes nothing. */
  public void reserveSpace(List<Edit> edits, int extraBytes) throws IOException {
    long byteCount = (long) extraBytes + Encodings.estimateFieldBytes(edits);
    byteCount += (byteCount / RECORD_BYTES + 1) * (LogFormat.FRAME_BYTES + 6);
    long requiredBytes = position + byteCount + SLACK_BYTES;
    if (requiredBytes <= allocatedBytes) {
      return;
    }
    long targetBytes =
        requiredBytes + Math.clamp(position, MIN_EXTENSION_BYTES, MAX_EXTENSION_BYTES);
    try {
      while (allocatedBytes < targetBytes) {
        file.write(allocatedBytes, ZEROS, ZEROS.length);
        allocatedBytes += ZEROS.length;
      }
    } catch (IOException e) {
      if (allocatedBytes < requiredBytes) {
        throw e;
      }
    }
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
      writeRecord(LogFormat.encodeEdits(run, localFields));
      index.addRecord(run, position);
    }
    lastTicket++;
    if (localFields == null && mirror.isBatchFull()) {
      requestSync();
    }
  }

  /** Seals the file and starts the next. An {@link IOException} changes nothing. */
  public LogIndex.Segment rotate() throws IOException {
    reserveSpace(List.of(), 0);
    LogFormat next = new LogFormat(index.getFormat().deviceId(), getSequence() + 1);
    DiskFile nextFile = disk.createFile(next.getFileName());
    try {
      nextFile.write(0, FileFormat.LOG.encodeHeader(), FileFormat.HEADER_BYTES);
      writeRecord(new byte[] {LogFormat.END});
    } catch (IOException | StorageException e) {
      DiskFiles.closeQuietly(nextFile);
      DiskFiles.deleteQuietly(disk, next.getFileName());
      throw e;
    }
    LogIndex.Segment sealed = index.createSegment();
    sealedFiles.add(file);
    file = nextFile;
    index = new LogIndex(next);
    position = FileFormat.HEADER_BYTES;
    allocatedBytes = position;
    lastTicket++;
    return sealed;
  }

  /** Ensures that a sync will cover everything appended so far. */
  public void requestSync() {
    requestedTicket = lastTicket;
    startSync();
  }

  /** Starts to sync the mirror if a local edit needs it. Call it about once a second. */
  public void requestMirrorSync() {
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
    List<DiskFile> sealed = List.copyOf(sealedFiles);
    DiskFile current = file;
    long ticket = lastTicket;
    long offset = position;
    LogMirror.Batch batch = mirror.takeBatch();
    environment.sync().execute(() -> syncFiles(sealed, current, ticket, offset, batch));
  }

  /** Runs on the sync executor. */
  private void syncFiles(
      List<DiskFile> sealed, DiskFile current, long ticket, long offset, LogMirror.Batch batch) {
    try {
      for (DiskFile sealedFile : sealed) {
        sealedFile.sync();
        sealedFile.close();
      }
      current.sync();
      if (!sealed.isEmpty()) {
        disk.syncDirectory();
      }
    } catch (IOException | RuntimeException e) {
      environment.owner().execute(() -> failureListener.accept(createFailure("fsync", e)));
      return;
    }
    environment.owner().execute(() -> finishSync(sealed.size(), ticket, offset));
    mirror.writeBatch(batch);
  }

  private void finishSync(int sealedCount, long ticket, long offset) {
    if (isClosed) {
      return;
    }
    sealedFiles.subList(0, sealedCount).clear();
    isSyncing = false;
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
      file.write(position, record, record.length);
    } catch (IOException e) {
      throw createFailure("write", e);
    }
    mirror.addRecord(getSequence(), position, record);
    position += record.length;
  }

  private StorageException createFailure(String operation, Exception cause) {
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
