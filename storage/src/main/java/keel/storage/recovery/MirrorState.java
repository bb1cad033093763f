package keel.storage.recovery;

import java.io.IOException;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;

/** How a mirror relates to its log, at the first record in which they differ. */
enum MirrorState {
  /** The mirror has no valid record there, or one of the files is missing. */
  COVERED,

  /** Only the mirror has a valid record. */
  AHEAD,

  /** Both have a valid record. */
  DIVERGED;

  /** The peer may be running: the mirror is read first, and never gets a record before the log. */
  static MirrorState compareWithLog(Disk disk, FileNames.Numbered mirror, int deviceId)
      throws IOException {
    LogFormat format = LogMirror.getFormat(mirror, deviceId);
    byte[] mirrored = DiskFiles.readFileIfPresent(disk, mirror.toString());
    byte[] logged = DiskFiles.readFileIfPresent(disk, format.getFileName());
    if (mirrored == null || logged == null) {
      return COVERED;
    }
    int mismatch = LogMirror.findRecordMismatch(mirrored, logged);
    for (int offset = FileFormat.HEADER_BYTES; offset <= mismatch && mismatch < mirrored.length; ) {
      int byteCount = format.measureRecord(mirrored, offset);
      if (byteCount == 0) {
        break;
      }
      if (offset + byteCount > mismatch) {
        return format.measureRecord(logged, offset) > 0 ? DIVERGED : AHEAD;
      }
      offset += byteCount;
    }
    return COVERED;
  }
}
