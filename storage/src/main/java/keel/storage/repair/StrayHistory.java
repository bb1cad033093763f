package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.core.document.Document;
import keel.storage.Manifest;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.log.LogMirror;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;

/**
 * Salvages the stray files with edits that the continued checkpoint holds only as state. Each
 * follows a barrier for exactly its predecessors, so that it can fill a history gap. One use.
 */
final class StrayHistory {
  private final Disk disk;
  private final Manifest manifest;
  private final Version version;
  private final long creatingSite;

  /** The encoded edits of each archive file that stays. */
  private final List<byte[]> keptSummaries = new ArrayList<>();

  /** A log names only the digest of its predecessors. These are the versions known so far. */
  private final Map<Long, SiteRanges> versionsByDigest = new HashMap<>();

  StrayHistory(Disk disk, Manifest manifest, Checkpoint latest, List<Checkpoint> checkpoints) {
    this.disk = disk;
    this.manifest = manifest;
    version = latest.readVersion();
    creatingSite = Document.open(latest.store(), 0, new SplittableRandom(0)).getRootId().site();
    for (Checkpoint checkpoint : checkpoints) {
      addVersion(
          SiteRanges.subtract(checkpoint.readVersion(), FixedVersion.EMPTY), new SiteRanges());
    }
  }

  /** {@code files} are in causal order. */
  void salvageFiles(List<FileNames.Numbered> files) throws IOException {
    List<String> keptNames = new ArrayList<>(disk.listFiles());
    files.forEach(file -> keptNames.remove(file.toString()));
    for (ArchiveSegment kept : ArchiveSegment.selectCurrent(keptNames)) {
      Failures.findDamage(() -> keptSummaries.add(kept.openBlocks(disk).getSummary()));
    }
    for (FileNames.Numbered file : files) {
      // StrayFileSalvage reports the damaged files.
      if (file.kind() == FileNames.Kind.EDITS) {
        Failures.findDamage(() -> salvageSegment(ArchiveSegment.fromName(file)));
      } else if (file.kind() != FileNames.Kind.CHECKPOINT_COPY) {
        Failures.findDamage(() -> salvageLog(file));
      }
    }
  }

  private void salvageSegment(ArchiveSegment segment) throws IOException {
    SiteRanges edits = SiteRanges.decode(segment.openBlocks(disk).getSummary());
    SiteRanges predecessors = SiteRanges.decode(segment.openBlocks(disk).readPredecessors(disk));

    // Formats 1 and 2 list no predecessors. Only the creation of the manual has none.
    if (predecessors.isEmpty() && edits.getFirstCounter(creatingSite) != 1) {
      return;
    }
    addVersion(predecessors, edits);
    if (lacksHistory(edits)) {
      SalvageWriter.writeSegment(disk, manifest.manualId(), segment, predecessors);
    }
  }

  private void salvageLog(FileNames.Numbered file) throws IOException {
    LogSalvage log =
        new LogSalvage(
            DiskFiles.readFile(disk, file.toString()),
            LogMirror.getFormat(file, manifest.logDeviceId()));
    SiteRanges predecessors = versionsByDigest.get(log.getStartDigest());
    if (predecessors == null) {
      return;
    }
    addVersion(predecessors, log.getIntactEdits());
    if (lacksHistory(log.getIntactEdits())) {
      List<Step> steps = new ArrayList<>(List.of(new Barrier(predecessors)));
      steps.addAll(log.listSteps());
      new SalvageFile(manifest.manualId(), List.of(), steps).write(disk);
    }
  }

  /** Returns whether the checkpoint holds one of {@code edits} that its archive files lack. */
  private boolean lacksHistory(SiteRanges edits) {
    SiteRanges held = SiteRanges.decode(edits.encode()).takePrefixes(version);
    return keptSummaries.stream().mapToLong(held::countOverlap).sum() < held.countCounters();
  }

  private void addVersion(SiteRanges predecessors, SiteRanges edits) {
    SiteRanges all = SiteRanges.decode(predecessors.encode());
    edits.forEachRange(all::addRange);
    versionsByDigest.put(all.addToDigest(0), all);
  }
}
