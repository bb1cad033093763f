package keel.storage.repair;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import keel.core.Edit;
import keel.core.Version;
import keel.storage.Manifest;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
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

/**
 * Moves the edits of {@link StrayFiles} to salvage files, from which the replica applies them, and
 * leaves the checkpoint with its own history and an empty log.
 */
record StrayFileSalvage(Disk disk, Manifest manifest, Checkpoint checkpoint) {
  /** Names the salvaged files until all are set aside, since the rest alone may not look stray. */
  private static final String PENDING_LIST = "stray-files";

  void salvageFiles() throws IOException {
    Quarantine quarantine = new Quarantine(disk);
    if (!disk.listFiles().contains(PENDING_LIST)) {
      List<FileNames.Numbered> files = StrayFiles.findFiles(disk, manifest.deviceId(), checkpoint);
      if (files.isEmpty()) {
        return;
      }
      String names = files.stream().map(Object::toString).collect(Collectors.joining(" "));
      quarantine.addNote(StrayFiles.PROBLEM + "; the edits of both are kept, from " + names);
      writeSalvageFiles(files, quarantine);
      DiskFiles.replaceFile(disk, PENDING_LIST, names.getBytes(StandardCharsets.UTF_8));
      disk.syncDirectory();
    }
    String names = new String(DiskFiles.readFile(disk, PENDING_LIST), StandardCharsets.UTF_8);
    quarantine.moveFiles(List.of(names.split(" ")));
    DiskFiles.replaceFile(
        disk,
        FileNames.format(FileNames.Kind.LOG, checkpoint.firstLog()),
        FileFormat.LOG.encodeHeader());
    disk.syncDirectory();
    disk.deleteFile(PENDING_LIST);
    disk.syncDirectory();
  }

  private void writeSalvageFiles(List<FileNames.Numbered> files, Quarantine quarantine)
      throws IOException {
    Version version = checkpoint.readVersion();
    SalvageWriter salvage = new SalvageWriter(disk, manifest.manualId());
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
    for (FileNames.Numbered file : files) {
      if (file.kind() == FileNames.Kind.EDITS) {
        String problem =
            Failures.findDamage(
                () -> ArchiveRepair.forEachBlock(disk, ArchiveSegment.fromName(file), addSteps));
        if (problem != null) {
          quarantine.addNote(problem + "; its edits are lost unless another peer has them");
        }
      } else {
        LogSalvage log =
            new LogSalvage(
                DiskFiles.readFile(disk, file.toString()),
                LogMirror.getFormat(file, manifest.deviceId()));
        addSteps.accept(log.listSteps());
        replies.addAll(log.replies);
      }
    }
    salvage.finish(replies);
  }
}
