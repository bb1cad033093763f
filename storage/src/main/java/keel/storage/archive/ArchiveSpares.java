package keel.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.file.MonitoredDisk;
import keel.storage.segment.EditSegment;

/**
 * Keeps a second copy of the newest archive files that hold logs. Until another peer has fetched
 * them, they are the only history of this device's edits. One worker at a time.
 */
record ArchiveSpares(Disk disk) {
  /** Holds several weeks of offline work. */
  private static final long MAX_TOTAL_BYTES = 32 << 20;

  /** Copies those of {@code segments} that lack a spare, and deletes the other spares. */
  void updateFiles(List<EditSegment> segments) throws IOException {
    List<String> obsolete = new ArrayList<>();
    FileNames.listNumbered(disk, FileNames.Kind.SPARE)
        .forEach(file -> obsolete.add(file.toString()));
    long totalBytes = 0;
    for (EditSegment segment : segments.reversed()) {
      boolean holdsLog =
          segment.first().part() == 0 || segment.first().sequence() < segment.last().sequence();
      if (holdsLog && totalBytes < MAX_TOTAL_BYTES && segment instanceof ArchiveSegment archived) {
        try (DiskFile file = disk.openFile(archived.getFileName(), false)) {
          totalBytes += file.getSize();
          String name = archived.formatName(FileNames.Kind.SPARE);
          if (!obsolete.remove(name)) {
            DiskFiles.copyFileAtomically(file, disk, name);
          }
        } catch (IOException e) {
          throw MonitoredDisk.reportDamage(disk, Failures.translate(e));
        }
      }
    }
    obsolete.forEach(name -> DiskFiles.deleteQuietly(disk, name));
  }
}
