package keel.storage.recovery;

import java.io.IOException;
import java.util.Arrays;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;

/**
 * Preserves the log bytes that recovery is about to discard. They are usually a torn write. But the
 * sync marker that follows a save is not itself synced, so after a power loss they may instead be
 * damaged, acknowledged edits. Used while the directory is locked and no log is open for writing.
 */
public record LogTail(Disk disk) {
  /**
   * Rewrites the invalid record that ends {@code log} if it has the size of a sync marker, which is
   * too small for an edit, and a valid record follows. Returns whether it did.
   */
  public boolean restoreMarker(LogContent log) throws IOException {
    LogFormat format = log.index().getFormat();
    String name = format.getFileName();
    long offset = log.endOffset();
    byte[] tail = readTail(name, offset);
    if (log.isSealed() || format.decodeRecord(tail, LogFormat.MARKER_BYTES, offset) == null) {
      return false;
    }
    quarantineFile(name, offset, "they were a sync marker, which is rewritten without loss");
    byte[] marker = format.encodeRecord(offset, LogFormat.encodeMarker(log.durableOffset()));
    try (DiskFile file = disk.openFile(name, true)) {
      file.write(offset, marker, marker.length);
    }
    return true;
  }

  /**
   * Copies each log or mirror that has data after the last valid record of {@code log}, with a
   * note.
   */
  public void quarantineDiscardedBytes(LogContent log) throws IOException {
    LogFormat format = log.index().getFormat();
    long end = getValidByteCount(log);
    quarantineIfNonZero(format.getFileName(), end);
    // A mirror is longer only if the log has lost a record whose second copy is invalid.
    for (String mirror : LogMirror.listNames(disk, format.sequence())) {
      quarantineIfNonZero(mirror, end);
    }
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.LOG)) {
      if (file.number() > format.sequence()) {
        quarantineIfNonZero(file.toString(), FileFormat.HEADER_BYTES);
      }
    }
  }

  /** Copies {@code mirror}, with a note, if it has an invalid record of which no log has a copy. */
  public void quarantineUnrestorableRecord(FileNames.Numbered mirror, int deviceId)
      throws IOException {
    LogFormat format = LogMirror.getFormat(mirror, deviceId);
    byte[] mirrored = DiskFiles.readFile(disk, mirror.toString());
    byte[] logged = DiskFiles.readFileIfPresent(disk, format.getFileName());
    int end = skipRecords(format, FileFormat.HEADER_BYTES, mirrored, mirrored);
    if (logged != null
        && (end == FileFormat.HEADER_BYTES
            || LogMirror.findRecordMismatch(mirrored, logged) >= end)) {
      end = skipRecords(format, end, mirrored, logged);
    }
    quarantineIfNonZero(mirror.toString(), end);
  }

  /** Returns the first offset from {@code start} on at which neither file has a valid record. */
  private static int skipRecords(LogFormat format, int start, byte[] file, byte[] fallback) {
    int offset = start;
    while (true) {
      int byteCount = format.measureRecord(file, offset);
      byteCount = byteCount > 0 ? byteCount : format.measureRecord(fallback, offset);
      if (byteCount == 0) {
        return offset;
      }
      offset += byteCount;
    }
  }

  /** Fails with {@code CORRUPT} if a log has data after its last valid record. Only reads. */
  public void checkAbsent(int deviceId) throws IOException {
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.LOG)) {
      long end = getValidByteCount(LogContent.read(disk, new LogFormat(deviceId, file.number())));
      if (hasNonZeroTail(file.toString(), end)) {
        throw Failures.createCorrupt(file.toString(), "invalid data at offset " + end);
      }
    }
  }

  private static long getValidByteCount(LogContent log) {
    return log.endOffset() + (log.isSealed() ? LogFormat.END_BYTES : 0);
  }

  private boolean hasNonZeroTail(String name, long offset) throws IOException {
    byte[] tail = readTail(name, offset);
    return !Arrays.equals(tail, new byte[tail.length]);
  }

  private void quarantineIfNonZero(String name, long offset) throws IOException {
    if (hasNonZeroTail(name, offset)) {
      quarantineFile(
          name,
          offset,
          "the log is truncated there. A torn write loses no saved edit; if the disk damaged"
              + " them instead, the last saved edits are lost unless another peer has them");
    }
  }

  private void quarantineFile(String name, long offset, String outcome) throws IOException {
    Quarantine quarantine = new Quarantine(disk);
    String copyName = quarantine.copyFile(name);
    quarantine.addNote(
        name
            + " has an unconfirmed tail: the bytes at offset "
            + offset
            + " cannot be replayed, and are kept in "
            + copyName
            + "; "
            + outcome);
  }

  private byte[] readTail(String name, long offset) throws IOException {
    try (DiskFile file = disk.openFile(name, false)) {
      long byteCount = file.getSize() - offset;
      return byteCount <= 0
          ? new byte[0]
          : DiskFiles.readRange(file, offset, Math.toIntExact(byteCount));
    }
  }
}
