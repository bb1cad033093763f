package keel.storage.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.storage.StorageException;
import keel.storage.archive.ArchiveSegment;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import keel.storage.segment.EditSegment;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the invalid, zeroed or missing records of the logs by those of their {@link LogMirror}.
 * Used while the directory is locked and no log is open for writing.
 */
public record LogRestorer(Disk disk, int deviceId) {
  /**
   * Restores every log that differs from its mirror, with a note and a copy of the damaged file.
   *
   * @param firstLog yields the checkpoint's first log; an earlier one may have been archived
   */
  public void restoreLogs(Failures.IoSupplier<Long> firstLog) throws IOException {
    for (FileNames.Numbered mirror : FileNames.listNumbered(disk, FileNames.Kind.MIRROR)) {
      LogFormat format = new LogFormat(deviceId, mirror.number());
      byte[] log = DiskFiles.readFileIfPresent(disk, format.getFileName());
      if (log != null || format.sequence() >= firstLog.get() || !isArchived(format)) {
        restoreLog(format, log, mirror.toString());
      }
    }
  }

  /** Fails with {@code CORRUPT} if a reader that does not restore the logs would miss a record. */
  public void checkLogsComplete() throws IOException {
    for (FileNames.Numbered mirror : FileNames.listNumbered(disk, FileNames.Kind.MIRROR)) {
      if (MirrorState.compareWithLog(disk, mirror, deviceId) != MirrorState.COVERED) {
        throw Failures.createCorrupt(
            FileNames.format(FileNames.Kind.LOG, mirror.number()),
            "it lacks records of its mirror, after damage or because two copies of the directory were mixed; start the peer, which restores them");
      }
    }
  }

  /**
   * Returns a message for each mirror that is not a prefix of its log, apart from trailing zeros.
   * The logs must be intact. The peer may be running.
   */
  public List<String> listDamagedMirrors() throws IOException {
    List<String> problems = new ArrayList<>();
    for (FileNames.Numbered mirror : FileNames.listNumbered(disk, FileNames.Kind.MIRROR)) {
      int offset = findMirrorMismatch(mirror);
      // A read that overlaps a write can see a gap; real damage repeats.
      if (offset >= 0 && offset == findMirrorMismatch(mirror)) {
        problems.add(
            "%s is corrupt: it differs from its log at offset %d; the next start rewrites it"
                .formatted(mirror, offset));
      }
    }
    return problems;
  }

  /**
   * Returns -1 if there is none. The mirror is read first, since the log gets each record first.
   */
  private int findMirrorMismatch(FileNames.Numbered mirror) throws IOException {
    byte[] mirrored = DiskFiles.readFileIfPresent(disk, mirror.toString());
    byte[] logged =
        DiskFiles.readFileIfPresent(disk, FileNames.format(FileNames.Kind.LOG, mirror.number()));
    if (mirrored == null || logged == null) {
      return -1;
    }
    int length = mirrored.length;
    while (length > 0 && mirrored[length - 1] == 0) {
      length--;
    }
    byte[] written = Arrays.copyOf(mirrored, length);
    byte[] expected = Arrays.copyOf(logged, Math.min(length, logged.length));
    return FileFormat.LOG.hasHeader(mirror.toString(), written)
        ? LogMirror.findRecordMismatch(written, expected)
        : Arrays.mismatch(written, expected);
  }

  private boolean isArchived(LogFormat log) throws IOException {
    EditSegment.Position position = new EditSegment.Position(log.sequence(), 0);
    return ArchiveSegment.selectCurrent(disk.listFiles()).stream()
        .anyMatch(segment -> segment.includes(position));
  }

  private void restoreLog(LogFormat format, byte @Nullable [] log, String mirrorName)
      throws IOException {
    byte[] mirror = DiskFiles.readFile(disk, mirrorName);
    byte[] stored = log == null ? new byte[0] : log;
    if (stored.length >= mirror.length
        && Arrays.equals(stored, 0, mirror.length, mirror, 0, mirror.length)) {
      return;
    }
    if (isSealed(format, stored)) {
      return;
    }
    // A complete mirror also replaces an unfinished log that another copy of the directory wrote.
    byte[] restored = isSealed(format, mirror) ? mirror : mergeCopies(format, stored, mirror);
    int offset = Arrays.mismatch(stored, restored);
    if (offset < 0) {
      return; // The mirror is the torn or damaged one, and recovery rewrites it.
    }
    String name = format.getFileName();
    Quarantine quarantine = new Quarantine(disk);
    quarantine.addNote(
        name
            + (log == null ? " is missing" : " is corrupt: invalid data at offset " + offset)
            + "; restored from "
            + mirrorName);
    if (log != null) {
      quarantine.copyFile(name);
    }
    DiskFiles.replaceFile(disk, name, restored);
    disk.syncDirectory();
  }

  private static boolean isSealed(LogFormat format, byte[] file) throws IOException {
    try {
      return LogContent.parse(file, format).isSealed();
    } catch (StorageException e) {
      return false;
    }
  }

  /** Returns {@code log} with each valid part of {@code mirror} where its own is invalid. */
  private static byte[] mergeCopies(LogFormat format, byte[] log, byte[] mirror) {
    byte[] merged = Arrays.copyOf(log, Math.max(log.length, mirror.length));
    int end = log.length;
    if (FileFormat.LOG.hasHeader(format.getFileName(), mirror)
        && !FileFormat.LOG.hasHeader(format.getFileName(), log)) {
      System.arraycopy(mirror, 0, merged, 0, FileFormat.HEADER_BYTES);
      end = Math.max(end, FileFormat.HEADER_BYTES);
    }
    for (int offset = FileFormat.HEADER_BYTES; offset < mirror.length; ) {
      int byteCount = format.measureRecord(mirror, offset);
      if (byteCount > 0 && format.measureRecord(log, offset) == 0) {
        System.arraycopy(mirror, offset, merged, offset, byteCount);
        end = Math.max(end, offset + byteCount);
      }
      offset += Math.max(1, byteCount);
    }
    return Arrays.copyOf(merged, end);
  }
}
