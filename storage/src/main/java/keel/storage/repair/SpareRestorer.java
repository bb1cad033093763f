package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import org.jspecify.annotations.Nullable;

/** Replaces damaged and missing files by their spares. The replica then writes new ones. */
record SpareRestorer(Disk disk, Quarantine quarantine) {
  void restoreFiles() throws IOException {
    List<FileNames.Numbered> spares = FileNames.listNumbered(disk, FileNames.Kind.SPARE);
    List<String> names = new ArrayList<>(disk.listFiles());
    spares.forEach(spare -> names.add(ArchiveSegment.fromName(spare).getFileName()));
    List<ArchiveSegment> current = ArchiveSegment.selectCurrent(names);
    for (FileNames.Numbered spare : spares) {
      ArchiveSegment segment = ArchiveSegment.fromName(spare);
      String name = segment.getFileName();
      String problem = current.contains(segment) ? findDamage(name) : null;
      String spareProblem = findDamage(spare.toString());
      if (spareProblem != null) {
        quarantineSpare(spare.toString(), spareProblem);
      } else if (problem != null) {
        replaceBySpare(name, spare.toString(), problem);
      } else {
        disk.deleteFile(spare.toString()); // The repair may set its original aside.
      }
    }
    for (String name : new TableMirrors(disk).listNames()) {
      String problem = Failures.findDamage(() -> Scrubber.checkTableSpare(disk, name));
      if (problem != null) {
        quarantineSpare(name, problem);
      }
    }
    disk.syncDirectory();
    for (ArchiveSegment segment : ArchiveSegment.selectCurrent(disk.listFiles())) {
      restoreHeader(segment.getFileName());
    }
  }

  /**
   * Returns false if the damaged table {@code name} has no spare. Follows {@link #restoreFiles}.
   */
  boolean restoreTable(String name, String problem) throws IOException {
    if (!disk.listFiles().contains(TableMirrors.getSpareName(name))) {
      return false;
    }
    replaceBySpare(name, TableMirrors.getSpareName(name), problem);
    disk.syncDirectory();
    return true;
  }

  private void replaceBySpare(String name, String spareName, String problem) throws IOException {
    quarantine.addNote(problem + "; restored from its second copy, without loss");
    quarantine.moveFiles(List.of(name));
    disk.renameFile(spareName, name);
  }

  private void quarantineSpare(String name, String problem) throws IOException {
    quarantine.addNote(problem + "; it was a second copy, and is written again");
    quarantine.moveFiles(List.of(name));
  }

  /** The header is constant, and its damage would make every intact block unreadable. */
  private void restoreHeader(String name) throws IOException {
    byte[] bytes = DiskFiles.readFile(disk, name);
    if (bytes.length > FileFormat.HEADER_BYTES && !FileFormat.EDIT_SEGMENT.hasHeader(name, bytes)) {
      quarantine.addNote(name + " is corrupt: invalid header at offset 0; it is written again");
      quarantine.copyFile(name);
      System.arraycopy(
          FileFormat.EDIT_SEGMENT.encodeHeader(), 0, bytes, 0, FileFormat.HEADER_BYTES);
      DiskFiles.replaceFile(disk, name, bytes);
      disk.syncDirectory();
    }
  }

  private @Nullable String findDamage(String name) {
    return Failures.findDamage(() -> Scrubber.checkArchiveFile(disk, name));
  }
}
