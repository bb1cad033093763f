package keel.storage.repair;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.Manifest;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.log.LogMirror;
import keel.storage.recovery.LogTail;
import keel.storage.recovery.OrphanFiles;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * Continues a directory that has {@link OrphanFiles} from its latest checkpoint, with that one's
 * history and an empty log. All other edits move to salvage files, from which the replica applies
 * them.
 */
record StrayFileSalvage(Disk disk, Manifest manifest) {
  /** Names the salvaged files until all are set aside, since the rest alone may not look stray. */
  private static final String PENDING_LIST = "stray-files";

  void salvageFiles() throws IOException {
    Quarantine quarantine = new Quarantine(disk);
    if (!disk.listFiles().contains(PENDING_LIST)) {
      List<Checkpoint> checkpoints = new ArrayList<>();
      if (Failures.findDamage(() -> checkpoints.add(Checkpoint.read(disk, _ -> List.of())))
          != null) {
        return;
      }
      Map<FileNames.Numbered, Checkpoint> copies = readIntactCopies();
      if (OrphanFiles.findFiles(disk, manifest.logDeviceId(), checkpoints.getFirst()).isEmpty()
          && (copies.isEmpty() || hasAllTables())) {
        return;
      }
      quarantine.addNote(OrphanFiles.PROBLEM + "; the edits of both are kept");
      // Nothing tells which copy has received a composition.
      for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.COMPOSED)) {
        disk.deleteFile(file.toString());
      }
      disk.syncDirectory();
      correctTables(quarantine);
      copies = readIntactCopies();
      // Its tables are salvaged even if its copy is damaged.
      Failures.findDamage(() -> checkpoints.set(0, Checkpoint.read(disk)));
      Checkpoint checkpoint = restoreLatestCheckpoint(checkpoints.getFirst(), copies);
      checkpoints.addAll(copies.values());
      checkpoints.removeIf(other -> other.store().liveTables().isEmpty());
      List<FileNames.Numbered> files =
          OrphanFiles.listFiles(disk, manifest.logDeviceId(), checkpoint);
      writeSalvageFiles(files, checkpoint, checkpoints);
      new StrayHistory(disk, manifest, checkpoint, checkpoints).salvageFiles(files);
      keepDamagedTables(checkpoint, quarantine);
      String names = files.stream().map(Object::toString).collect(Collectors.joining(" "));
      DiskFiles.replaceFile(disk, PENDING_LIST, names.getBytes(StandardCharsets.UTF_8));
      disk.syncDirectory();
    }
    String names = new String(DiskFiles.readFile(disk, PENDING_LIST), StandardCharsets.UTF_8);
    quarantine.moveFiles(List.of(names.split(" ")));
    DiskFiles.replaceFile(
        disk,
        FileNames.format(FileNames.Kind.LOG, Checkpoint.read(disk, _ -> List.of()).firstLog()),
        FileFormat.LOG.encodeHeader());
    disk.syncDirectory();
    disk.deleteFile(PENDING_LIST);
    disk.syncDirectory();
  }

  /** Each copy's tables may be all that exists of some edits, whichever copy is continued. */
  private void correctTables(Quarantine quarantine) throws IOException {
    for (String spare : new TableMirrors(disk).listNames()) {
      // An unfinished copy may have brought only the spare.
      if (!disk.listFiles().contains(TableMirrors.getTableName(spare))) {
        disk.renameFile(spare, TableMirrors.getTableName(spare));
      }
    }
    List<String> names = new ArrayList<>(List.of(FileNames.CHECKPOINT));
    FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY)
        .forEach(copy -> names.add(copy.toString()));
    for (String name : names) {
      new TableCorrector(disk, quarantine).correctTables(name);
    }
  }

  /** Returns the copies of checkpoints whose tables can be opened, the oldest first. */
  private Map<FileNames.Numbered, Checkpoint> readIntactCopies() throws IOException {
    Map<FileNames.Numbered, Checkpoint> copies = new LinkedHashMap<>();
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY)) {
      Checkpoint.TableOpener opener = table -> List.of(RecordTable.open(disk, table));
      Failures.findDamage(() -> copies.put(file, Checkpoint.read(disk, file.toString(), opener)));
    }
    return copies;
  }

  /** Recovery deletes the other copy's tables, whose edits are salvaged only if all are intact. */
  private void keepDamagedTables(Checkpoint latest, Quarantine quarantine) throws IOException {
    TableCorrector corrector = new TableCorrector(disk, quarantine);
    for (FileNames.Numbered copy : FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY)) {
      List<String> names = corrector.listTableNames(copy.toString());
      names.removeAll(corrector.listTableNames(FileNames.CHECKPOINT));
      names.removeIf(TableCorrector::isReplyTable);
      names.retainAll(disk.listFiles());
      String problem =
          Failures.findDamage(
              () -> {
                for (String name : names) {
                  TableCorrector.openIntactTable(disk, name);
                }
              });
      if (problem != null
          && !SiteRanges.subtract(
                  Checkpoint.read(disk, copy.toString(), _ -> List.of()).readVersion(),
                  latest.readVersion())
              .isEmpty()) {
        quarantine.addNote(
            problem + "; edits that only its tables held are lost unless another peer has them");
        quarantine.moveFiles(names);
      }
    }
  }

  /** An interrupted copy may have replaced the current checkpoint, and not brought its tables. */
  private boolean hasAllTables() throws IOException {
    return disk.listFiles()
        .containsAll(
            new TableCorrector(disk, new Quarantine(disk)).listTableNames(FileNames.CHECKPOINT));
  }

  /** Makes the latest checkpoint that has its tables the current one, and returns it. */
  private Checkpoint restoreLatestCheckpoint(
      Checkpoint current, Map<FileNames.Numbered, Checkpoint> copies) throws IOException {
    FileNames.Numbered latest = null;
    for (FileNames.Numbered file : copies.keySet()) {
      if (latest == null
          ? current.isOlderThan(file) || !hasAllTables()
          : copies.getOrDefault(latest, current).isOlderThan(file)) {
        latest = file;
      }
    }
    if (latest == null) {
      return current;
    }
    DiskFiles.replaceFile(disk, FileNames.CHECKPOINT, DiskFiles.readFile(disk, latest.toString()));
    disk.syncDirectory();
    return copies.getOrDefault(latest, current);
  }

  private void writeSalvageFiles(
      List<FileNames.Numbered> files, Checkpoint latest, List<Checkpoint> checkpoints)
      throws IOException {
    Version version = latest.readVersion();
    // An edit may depend on those in an earlier gap of its own copy's history.
    Queue<Checkpoint.Gap> gaps =
        new PriorityQueue<>(Comparator.comparing(Checkpoint.Gap::getPosition));
    checkpoints.forEach(checkpoint -> gaps.addAll(checkpoint.gaps()));
    List<Version> intactVersions = checkpoints.stream().map(Checkpoint::readVersion).toList();
    SalvageWriter salvage = new SalvageWriter(disk, manifest.manualId());
    salvage.addSteps(List.of(new SalvageFile.Barrier(version)));
    Failures.IoConsumer<List<Step>> addSteps =
        steps ->
            salvage.addSteps(
                steps.stream()
                    .filter(
                        step ->
                            !(step instanceof Salvaged(Edit edit)
                                && version.contains(edit.getId())))
                    .toList());
    List<byte[]> replies = new ArrayList<>();
    for (Checkpoint checkpoint : checkpoints) {
      // The keys of a damaged table return with their edits.
      Failures.findDamage(() -> replies.addAll(ReplyIndex.readReplies(checkpoint.replyTables())));
    }
    Set<Long> completeLogs = new HashSet<>();
    // The digests of versions that a replica holds once it has passed the steps so far.
    Set<Long> heldDigests = new HashSet<>(List.of(version.getDigest()));
    for (FileNames.Numbered file : files) {
      while (!gaps.isEmpty()
          && gaps.element().getPosition().compareTo(new Position(file.number(), file.part())) < 0) {
        salvage.addSteps(
            List.of(new SalvageFile.Barrier(SiteRanges.decode(gaps.remove().ranges()))));
      }
      if (file.kind() == FileNames.Kind.EDITS) {
        ArchiveSegment segment = ArchiveSegment.fromName(file);
        Failures.IoAction salvageSegment =
            () -> {
              SiteRanges predecessors =
                  SiteRanges.decode(segment.openBlocks(disk).readPredecessors(disk));
              boolean isCovered = salvage.coversEdits(predecessors);
              if (!isCovered) {
                SalvageWriter.writeSegment(disk, manifest.manualId(), segment, predecessors);
              }
              if (predecessors.isEmpty() && file.number() > 1) {
                reportUnknownPredecessors(file, version);
              }
              if (isCovered) {
                BlockSalvage.readSegment(disk, segment, addSteps);
                completeLogs.add(file.lastNumber());
                predecessors.addEncoded(segment.openBlocks(disk).getSummary());
                heldDigests.add(predecessors.addToDigest(0));
              }
            };
        addLossNote(Failures.findDamage(salvageSegment));
      } else if (file.kind() != FileNames.Kind.CHECKPOINT_COPY) {
        if (file.kind() == FileNames.Kind.MIRROR && file.number() >= latest.firstLog()) {
          new LogTail(disk).quarantineUnrestorableRecord(file, manifest.logDeviceId());
        }
        LogSalvage log = readLog(file);
        List<Step> steps = new ArrayList<>(log.listStepsAfterBarrier());
        Version base = findBaseVersion(log, intactVersions);
        boolean isContinuation =
            log.getStartDigest() == 0
                ? file.number() <= latest.firstLog() || completeLogs.contains(file.number() - 1)
                : heldDigests.contains(log.getStartDigest());
        if (!isContinuation && !log.hasLocalEdit() && base != null) {
          steps.addFirst(new SalvageFile.Barrier(base));
          isContinuation = true;
        }
        // Without a local edit, nothing names the edits that any other log depends on.
        if (log.hasLocalEdit()
            || (log.getStartDigest() != 0 && heldDigests.contains(log.getStartDigest()))
            || (isContinuation && (file.kind() == FileNames.Kind.MIRROR || log.hasSyncMarker()))) {
          if (log.isComplete() && !startsWithUncoveredBarrier(steps, salvage)) {
            addSteps.accept(steps);
            completeLogs.add(file.number());
            heldDigests.add(log.getEndDigest());
          } else {
            salvage.writeBranch(steps);
          }
          replies.addAll(
              file.kind() == FileNames.Kind.MIRROR
                  ? log.listReplies()
                  : log.listRepliesWithSyncedKeys());
        }
      }
    }
    salvage.finish(replies);
    Set<Long> salvagedDigests = new HashSet<>();
    for (Checkpoint checkpoint : checkpoints) {
      if (salvagedDigests.add(checkpoint.readVersion().getDigest())) {
        salvageState(checkpoint, version, salvage);
      }
    }
  }

  /**
   * Returns the edits for which {@code log} must wait if it starts at one of the checkpoints'
   * {@code versions}, none if one of them holds it, or else null.
   */
  private static @Nullable Version findBaseVersion(LogSalvage log, List<Version> versions) {
    for (Version version : versions) {
      if (version.getDigest() == log.getStartDigest()) {
        return version;
      }
    }
    return versions.stream().anyMatch(log::isCoveredBy) ? FixedVersion.EMPTY : null;
  }

  private static boolean startsWithUncoveredBarrier(List<Step> steps, SalvageWriter salvage) {
    return !steps.isEmpty()
        && steps.getFirst() instanceof SalvageFile.Barrier barrier
        && barrier.composition().length == 0
        && !salvage.coversEdits(barrier.required());
  }

  /** Adds a note if {@code file}, of format 1 or 2, has edits that {@code version} lacks. */
  private void reportUnknownPredecessors(FileNames.Numbered file, Version version)
      throws IOException {
    if (!SiteRanges.decode(ArchiveSegment.fromName(file).openBlocks(disk).getSummary())
        .isCoveredBy(version)) {
      new Quarantine(disk)
          .addNote(
              file
                  + " does not list the edits that precede it; if its directory was copied only"
                  + " in part, its edits are shown without those until you copy the rest or a peer supplies them");
    }
  }

  /**
   * The edits in a gap of the other copy's history, or in a missing file, exist only in its tables.
   */
  private void salvageState(Checkpoint other, Version version, SalvageWriter salvage)
      throws IOException {
    SiteRanges required = SiteRanges.subtract(other.readVersion(), version);
    boolean isStoredAsEdits =
        salvage.coversEdits(required)
            && other.gaps().stream()
                .allMatch(gap -> SiteRanges.decode(gap.ranges()).isCoveredBy(version));
    if (!isStoredAsEdits) {
      new StateSalvage(disk, manifest.manualId()).writeState(other.store(), required);
    }
  }

  private void addLossNote(@Nullable String problem) throws IOException {
    if (problem != null) {
      new Quarantine(disk).addNote(problem + "; its edits are lost unless another peer has them");
    }
  }

  private LogSalvage readLog(FileNames.Numbered file) throws IOException {
    return new LogSalvage(
        DiskFiles.readFile(disk, file.toString()),
        LogMirror.getFormat(file, manifest.logDeviceId()));
  }
}
