package keel.storage.repair;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import keel.core.document.StoredTreeHash;
import keel.storage.StorageException;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ManifestFile;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.MonitoredDisk;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogIndex;
import keel.storage.segment.EditSegment;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;

/**
 * Reads every stored byte that is in use, so that damage is repaired while the other tier, or
 * another peer, still has a copy. Runs on a worker.
 */
public final class Scrubber {
  private Scrubber() {}

  /** Checks the files, and reports the first damage to the disk's monitor. */
  public static void checkFiles(Disk disk, List<EditSegment> segments) {
    try {
      ManifestFile.read(disk);
      for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.COMPOSED)) {
        checkComposition(disk, file.toString());
      }
      checkSpares(disk);
      Checkpoint checkpoint = Checkpoint.read(disk);
      for (RecordTable table : checkpoint.listTables()) {
        checkBlocks(disk, table.file);
      }
      checkTreeHash(checkpoint.store());
      for (ArchiveSegment stored : ArchiveSegment.selectCurrent(disk.listFiles())) {
        // After a failed job, a file may exist that only the next start would use.
        if (!segments.contains(stored)) {
          checkSegment(disk, stored);
        }
      }
      for (EditSegment segment : segments) {
        checkSegment(disk, segment);
        if (segment instanceof LogIndex.Segment log) {
          checkLogBounds(disk, log.format(), segment.equals(segments.getLast()));
        }
      }
    } catch (IOException | StorageException e) {
      throw MonitoredDisk.reportDamage(disk, Failures.translate(e));
    }
  }

  /** Checks what lies outside the blocks of edits. The current log has no end yet. */
  private static void checkLogBounds(Disk disk, LogFormat log, boolean isCurrent)
      throws IOException {
    if (isCurrent) {
      FileFormat.LOG.checkHeader(log.getFileName(), DiskFiles.readFile(disk, log.getFileName()));
    } else {
      LogContent.readSealed(disk, log);
    }
  }

  /** A kept composition may be deleted at any time. */
  static void checkComposition(Disk disk, String name) throws IOException {
    byte[] bytes = DiskFiles.readFileIfPresent(disk, name);
    if (bytes != null) {
      FileFormat.COMPOSITION.decodeEnvelope(name, bytes);
    }
  }

  /** Finds a record that was wrong before its checksum was computed. */
  static void checkTreeHash(TableStore store) {
    try {
      if (store.hasMemoryArea()
          && !Failures.call(
              () -> Failures.decode(FileNames.CHECKPOINT, () -> StoredTreeHash.isCorrect(store)))) {
        throw Failures.createCorrupt(FileNames.CHECKPOINT, "its tables do not have its tree hash");
      }
    } finally {
      store.listTables().forEach(RecordTable::closeDescriptor);
    }
  }

  static void checkBlocks(Disk disk, BlockFile file) throws IOException {
    for (int index = 0; index < file.getBlockCount(); index++) {
      file.readBlock(disk, index);
    }
  }

  static void checkSpares(Disk disk) throws IOException {
    for (FileNames.Numbered copy : FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY)) {
      // The next checkpoint of a running peer deletes it.
      byte[] bytes = DiskFiles.readFileIfPresent(disk, copy.toString());
      if (bytes != null) {
        FileFormat.CHECKPOINT.decodeTwice(copy.toString(), bytes);
      }
    }
    for (String name : SalvageFile.listNames(disk)) {
      // It may be the only copy of its edits. A running peer deletes it once they are stored.
      byte[] bytes = DiskFiles.readFileIfPresent(disk, name);
      if (bytes != null) {
        FileFormat.SALVAGE.decodeTwice(name, bytes);
      }
    }
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.SPARE)) {
      checkArchiveFile(disk, file.toString());
    }
    for (String name : new TableMirrors(disk).listNames()) {
      try {
        checkTableSpare(disk, name);
      } catch (NoSuchFileException ignored) {
        // A concurrent write to a full disk has deleted the spare.
      }
    }
  }

  static void checkTableSpare(Disk disk, String name) throws IOException {
    boolean isLive =
        Objects.requireNonNull(FileNames.parse(name)).kind() == FileNames.Kind.LIVE_SPARE;
    checkBlocks(
        disk,
        BlockFile.open(disk, name, isLive ? FileFormat.LIVE_TABLE : FileFormat.MEMORY_SEGMENT));
  }

  static void checkArchiveFile(Disk disk, String name) throws IOException {
    checkBlocks(disk, BlockFile.open(disk, name, FileFormat.EDIT_SEGMENT));
  }

  static void checkSegment(Disk disk, EditSegment segment) throws IOException {
    if (segment instanceof ArchiveSegment archived) {
      checkArchiveFile(disk, archived.getFileName());
      return;
    }
    EditSegment.Blocks blocks = segment.openBlocks(disk);
    for (int index = 0, count = blocks.readSummaries(disk).size(); index < count; index++) {
      blocks.readBlock(disk, index);
    }
  }
}
