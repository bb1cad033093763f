package keel.storage.repair;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import keel.core.Edit;
import keel.core.Version;
import keel.core.document.Document;
import keel.storage.Manifest;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.ReplyIndex;
import keel.storage.composition.CompositionCodec;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import keel.storage.log.LogMirror;
import keel.storage.recovery.StrayFiles;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.SiteRanges;
import keel.storage.table.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * Continues a directory that has {@link StrayFiles} from its latest checkpoint, with that one's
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
      if (Failures.findDamage(() -> checkpoints.add(Checkpoint.read(disk, _ -> List.of()))) != null
          || StrayFiles.findFiles(disk, manifest.deviceId(), checkpoints.getFirst()).isEmpty()) {
        return;
      }
      quarantine.addNote(StrayFiles.PROBLEM + "; the edits of both are kept");
      // Nothing tells which copy has received a composition.
      for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.COMPOSED)) {
        disk.deleteFile(file.toString());
      }
      disk.syncDirectory();
      Checkpoint checkpoint = restoreLatestCheckpoint(checkpoints);
      List<FileNames.Numbered> files = StrayFiles.listFiles(disk, manifest.deviceId(), checkpoint);
      writeSalvageFiles(files, checkpoint, checkpoints);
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

  /** Adds the intact copies to {@code checkpoints}, and makes the latest of all the current one. */
  private Checkpoint restoreLatestCheckpoint(List<Checkpoint> checkpoints) throws IOException {
    Checkpoint latest = checkpoints.getFirst();
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY)) {
      String name = file.toString();
      if (Failures.findDamage(
                  () ->
                      checkpoints.add(
                          Checkpoint.read(
                              disk, name, table -> List.of(RecordTable.open(disk, table)))))
              == null
          && latest.isOlderThan(file)) {
        latest = checkpoints.getLast();
        DiskFiles.replaceFile(disk, FileNames.CHECKPOINT, DiskFiles.readFile(disk, name));
        disk.syncDirectory();
      }
    }
    return latest;
  }

  private void writeSalvageFiles(
      List<FileNames.Numbered> files, Checkpoint latest, List<Checkpoint> checkpoints)
      throws IOException {
    Version version = latest.readVersion();
    // An edit may depend on those in an earlier gap of its own copy's history.
    Queue<Checkpoint.Gap> gaps =
        new PriorityQueue<>(Comparator.comparing(Checkpoint.Gap::getPosition));
    checkpoints.forEach(checkpoint -> gaps.addAll(checkpoint.gaps()));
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
    for (FileNames.Numbered file : files) {
      while (!gaps.isEmpty()
          && gaps.element().getPosition().compareTo(new Position(file.number(), file.part())) < 0) {
        salvage.addSteps(
            List.of(new SalvageFile.Barrier(SiteRanges.decode(gaps.remove().ranges()))));
      }
      if (file.kind() == FileNames.Kind.EDITS) {
        String problem =
            Failures.findDamage(
                () -> BlockSalvage.readSegment(disk, ArchiveSegment.fromName(file), addSteps));
        if (problem == null) {
          completeLogs.add(file.lastNumber());
        }
        addLossNote(problem);
      } else if (file.kind() != FileNames.Kind.CHECKPOINT_COPY) {
        LogSalvage log = readLog(file);
        boolean isContinuation =
            file.number() <= latest.firstLog() || completeLogs.contains(file.number() - 1);
        // Without a local edit, nothing names the edits that a log depends on.
        if (log.hasLocalEdit()
            || (isContinuation && (file.kind() == FileNames.Kind.MIRROR || log.hasSyncMarker()))) {
          if (log.isComplete()) {
            addSteps.accept(log.listStepsAfterBarrier());
            completeLogs.add(file.number());
          } else {
            salvage.writeBranch(log.listStepsAfterBarrier());
          }
          replies.addAll(log.replies);
        }
      }
    }
    salvage.finish(replies);
    for (Checkpoint checkpoint : checkpoints) {
      salvageState(checkpoint, version);
    }
  }

  /** The edits in a gap of the other copy's history exist only in that copy's tables. */
  private void salvageState(Checkpoint other, Version version) throws IOException {
    if (other.store().liveTables().isEmpty()
        || other.gaps().stream()
            .allMatch(gap -> SiteRanges.decode(gap.ranges()).isCoveredBy(version))) {
      return;
    }
    Document state = Document.open(other.store(), 0, new SplittableRandom(0));
    if (!state.isComplete()) {
      return;
    }
    String problem =
        Failures.findDamage(
            () -> {
              byte[] composition =
                  CompositionCodec.compress(state.createSnapshot().composeState()).bytes();
              Step step =
                  new SalvageFile.Barrier(
                      SiteRanges.subtract(state.getVersion(), version), composition);
              new SalvageFile(manifest.manualId(), List.of(), List.of(step)).write(disk);
            });
    addLossNote(problem);
  }

  private void addLossNote(@Nullable String problem) throws IOException {
    if (problem != null) {
      new Quarantine(disk).addNote(problem + "; its edits are lost unless another peer has them");
    }
  }

  private LogSalvage readLog(FileNames.Numbered file) throws IOException {
    return new LogSalvage(
        DiskFiles.readFile(disk, file.toString()), LogMirror.getFormat(file, manifest.deviceId()));
  }
}
