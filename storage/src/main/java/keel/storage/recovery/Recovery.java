package keel.storage.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import keel.core.FixedVersion;
import keel.core.document.Document;
import keel.storage.Manifest;
import keel.storage.archive.ArchiveSegment;
import keel.storage.archive.EditHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.CheckpointCopy;
import keel.storage.checkpoint.ConflictIndexFiles;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.composition.CompositionBundle;
import keel.storage.composition.KeptCompositions;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.log.LogContent;
import keel.storage.log.LogFormat;
import keel.storage.log.LogIndex;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;

/**
 * The state of a locked data directory: the checkpoint with the later logs replayed on it.
 *
 * @param logs the logs from the checkpoint's first; the last is the current one
 * @param garbage the files that nothing references
 * @param lastFileNumber above that of each table by a random amount, so that two copies of a
 *     directory do not give one name to different tables
 */
public record Recovery(
    Manifest manifest,
    Checkpoint checkpoint,
    Document document,
    EditHistory history,
    ConflictIndexFiles conflictFiles,
    List<LogContent> logs,
    List<String> garbage,
    long lastFileNumber) {
  /** A batch is one transaction, whose nodes each garbage collection copies until it ends. */
  public static final int REPLAY_BATCH_BYTES = 32 << 10;

  private static final int MAX_FILE_NUMBER_STEP = 1 << 28;

  /** Reads the directory without changing it. */
  public static Recovery read(Disk disk, Manifest manifest, RandomGenerator random)
      throws IOException {
    Checkpoint checkpoint = Checkpoint.read(disk);
    Set<String> tableNames = new HashSet<>();
    for (RecordTable table : checkpoint.listTables()) {
      tableNames.add(table.getName());
    }
    EditHistory history = new EditHistory(disk);
    TreeSet<Long> logSequences = new TreeSet<>();
    List<String> names = disk.listFiles();
    List<ArchiveSegment> archived = ArchiveSegment.selectCurrent(names);
    archived.forEach(history::addSegment);
    Set<ArchiveSegment> currentSegments = new HashSet<>(archived);
    List<String> garbage = new ArrayList<>();
    List<FileNames.Numbered> mirrors = new ArrayList<>();
    long lastFileNumber = 0;
    for (String name : names) {
      FileNames.Numbered file = FileNames.parse(name);
      if (file == null) {
        if (FileNames.isTemporary(name)) {
          garbage.add(name);
        }
      } else if (file.kind() == FileNames.Kind.LOG) {
        logSequences.add(file.number());
      } else if (file.kind() == FileNames.Kind.EDITS) {
        if (!currentSegments.contains(ArchiveSegment.fromName(file))) {
          garbage.add(name);
        }
      } else if (file.kind() == FileNames.Kind.MIRROR) {
        mirrors.add(file);
      } else if (file.kind() == FileNames.Kind.COMPOSED) {
        history.getCompositions().addFile(file);
      } else if (file.kind() != FileNames.Kind.CHECKPOINT_COPY
          && file.kind() != FileNames.Kind.SPARE) {
        lastFileNumber = Math.max(lastFileNumber, file.number());
        if (!tableNames.contains(
            TableMirrors.isSpareName(name) ? TableMirrors.getTableName(name) : name)) {
          garbage.add(name);
        }
      }
    }
    for (long sequence : logSequences.headSet(checkpoint.firstLog())) {
      LogFormat format = new LogFormat(manifest.logDeviceId(), sequence);
      EditSegment.Position position = new EditSegment.Position(sequence, 0);
      if (archived.stream().anyMatch(segment -> segment.includes(position))) {
        garbage.add(format.getFileName());
      } else {
        LogContent log = LogContent.readSealed(disk, format);
        history.addSegment(log.index().createSegment());
        var _ =
            Failures.decode(
                format.getFileName(), () -> keepComposition(history.getCompositions(), log));
      }
    }
    for (Checkpoint.Gap gap : checkpoint.gaps()) {
      history.recoverGap(gap);
    }
    List<LogContent> logs = readLogs(disk, manifest, checkpoint.firstLog(), logSequences, garbage);
    for (FileNames.Numbered mirror : mirrors) {
      if (!logSequences.contains(mirror.number())
          || garbage.contains(FileNames.format(FileNames.Kind.LOG, mirror.number()))) {
        garbage.add(mirror.toString());
      }
    }
    Document document =
        Failures.decode(
            FileNames.CHECKPOINT,
            () -> Document.openForEditing(checkpoint.store(), manifest.deviceId(), random));
    ConflictIndexFiles conflictFiles = ConflictIndexFiles.open(disk, checkpoint.store(), document);
    LogReplay.replayLogs(document, history.getCompositions(), logs);
    for (LogContent log : logs) {
      if (log.composition() != null) {
        history.recoverGap(
            new Checkpoint.Gap(log.index().getFormat().sequence() - 1, log.composition().gained()));
      }
    }
    for (LogContent log : logs.subList(0, logs.size() - 1)) {
      history.addSegment(log.index().createSegment());
    }
    return new Recovery(
        manifest,
        checkpoint,
        document,
        history,
        conflictFiles,
        logs,
        garbage,
        lastFileNumber + random.nextInt(MAX_FILE_NUMBER_STEP));
  }

  /** Fails with {@code CORRUPT} if some edit is in no file and no gap. Reads only summaries. */
  public void checkHistoryComplete(Disk disk) throws IOException {
    SiteRanges expected = SiteRanges.subtract(document.getVersion(), FixedVersion.EMPTY);
    long missingCount = expected.countCounters();
    for (EditSegment segment : history.listSegmentsAndGaps(logs.getLast().index())) {
      missingCount -= expected.countOverlap(segment.openBlocks(disk).getSummary());
    }
    if (missingCount > 0) {
      throw Failures.createCorrupt("the edit archive", "it lacks " + missingCount + " counters");
    }
  }

  /**
   * Deletes the garbage, and syncs what a killed process may have left in the page cache, since
   * recovered edits and replies are about to be sent.
   */
  public void prepareForWriting(Disk disk) throws IOException {
    // The checkpoint that makes a file garbage must be durable before the file is deleted.
    disk.syncDirectory();
    CheckpointCopy.restoreFile(disk, checkpoint);
    for (LogContent log : logs) {
      LogFormat format = log.index().getFormat();
      long end = log.endOffset() + (log.isSealed() ? LogFormat.END_BYTES : 0);
      try (DiskFile file = disk.openFile(format.getFileName(), true)) {
        // After a failed fsync, the kernel may cache pages as clean that never reached the disk.
        byte[] unsynced = file.read(log.durableOffset(), (int) (end - log.durableOffset()));
        file.write(log.durableOffset(), unsynced, unsynced.length);
        file.sync();
      }
    }
    for (String name : garbage) {
      disk.deleteFile(name);
    }
    if (!garbage.isEmpty()) {
      disk.syncDirectory();
    }
  }

  /**
   * Returns every log that is not archived: those that the checkpoint covers, then {@code logs}.
   */
  public List<LogContent> readAllLogs(Disk disk) throws IOException {
    List<LogContent> all = new ArrayList<>();
    for (LogIndex.Segment covered : history.listArchivableLogs(checkpoint.firstLog())) {
      all.add(LogContent.readSealed(disk, covered.format()));
    }
    all.addAll(logs);
    return all;
  }

  private static List<LogContent> readLogs(
      Disk disk, Manifest manifest, long firstLog, TreeSet<Long> sequences, List<String> garbage)
      throws IOException {
    LogFormat format = new LogFormat(manifest.logDeviceId(), firstLog);
    LogContent last = LogContent.read(disk, format);
    if (last.endOffset() == 0) {
      throw LogContent.createCorrupt(format, 0);
    }
    List<LogContent> logs = new ArrayList<>(List.of(last));
    boolean isContiguous = true;
    for (long sequence : sequences.tailSet(firstLog, false)) {
      LogFormat nextFormat = new LogFormat(manifest.logDeviceId(), sequence);
      LogContent next = LogContent.read(disk, nextFormat);
      isContiguous &= last.isSealed() && sequence == format.sequence() + 1 && next.endOffset() > 0;
      if (isContiguous) {
        logs.add(next);
        last = next;
        format = nextFormat;
      } else if (next.durableOffset() == 0) {
        // No marker proves this file durable. LogTail keeps a copy if it has any data.
        garbage.add(nextFormat.getFileName());
      } else if (last.isSealed()) {
        throw Failures.createCorrupt(
            FileNames.format(FileNames.Kind.LOG, format.sequence() + 1),
            "the file or its header is missing, but " + nextFormat.getFileName() + " was synced");
      } else {
        throw LogContent.createCorrupt(format, last.endOffset());
      }
    }
    return logs;
  }

  /** Adds the composition that starts {@code log}, if any, to {@code kept}, and returns it. */
  public static Optional<CompositionBundle> keepComposition(KeptCompositions kept, LogContent log) {
    return Optional.ofNullable(log.composition())
        .map(
            logged -> {
              CompositionBundle composition = CompositionBundle.decode(logged.bytes());
              kept.addReceived(
                  log.index().getFormat().sequence() - 1,
                  SiteRanges.decode(logged.gained()),
                  composition.toDifference(logged.bytes()));
              return composition;
            });
  }
}
