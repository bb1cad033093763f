package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import keel.storage.archive.ArchiveSegment;
import keel.storage.disk.Disk;
import keel.storage.repair.SalvageFile.Barrier;
import keel.storage.repair.SalvageFile.Salvaged;
import keel.storage.repair.SalvageFile.Step;
import keel.storage.segment.SiteRanges;

/**
 * Divides one causal order into {@link SalvageFile}s that each fit in the heap, which a whole edit
 * archive does not. Each file starts with a barrier for all steps of the earlier ones. One use.
 */
final class SalvageWriter {
  static final int FILE_BYTES = 2 << 20;

  private final Disk disk;
  private final UUID manualId;
  private final SiteRanges earlierEdits = new SiteRanges();
  private final SiteRanges unstoredEdits = new SiteRanges();
  private final List<Step> steps = new ArrayList<>();
  private long byteCount;

  SalvageWriter(Disk disk, UUID manualId) {
    this.disk = disk;
    this.manualId = manualId;
  }

  /** Writes edits that wait for {@code predecessors}, and hold back those of no other file. */
  static void writeSegment(
      Disk disk, UUID manualId, ArchiveSegment segment, SiteRanges predecessors)
      throws IOException {
    SalvageWriter branch = new SalvageWriter(disk, manualId);
    branch.addSteps(List.of(new Barrier(predecessors)));
    BlockSalvage.readDamagedFile(disk, segment, branch::addSteps);
    branch.finish(List.of());
  }

  void addSteps(List<Step> added) throws IOException {
    for (Step step : added) {
      if (byteCount >= FILE_BYTES) {
        new SalvageFile(manualId, List.of(), steps).write(disk);
        steps.clear();
        steps.add(createBarrier());
        byteCount = 0;
      }
      steps.add(step);
      switch (step) {
        case Barrier barrier -> {
          earlierEdits.addEncoded(barrier.required().encode());
          if (barrier.composition().length == 0) {
            unstoredEdits.addEncoded(barrier.required().encode());
          }
        }
        case Salvaged salvaged -> {
          earlierEdits.addEdit(salvaged.edit());
          byteCount += salvaged.edit().bytes().length;
        }
      }
    }
  }

  /** Returns the edits of the barriers so far that have no composition. */
  SiteRanges copyUnstoredEdits() {
    return SiteRanges.decode(unstoredEdits.encode());
  }

  /** Returns whether a replica that has passed the steps so far holds {@code edits}. */
  boolean coversEdits(SiteRanges edits) {
    return edits.isCoveredBy(earlierEdits.toEditRange().to());
  }

  /** Writes steps that follow all earlier ones, and for which no later step waits. */
  void writeBranch(List<Step> branch) throws IOException {
    if (!branch.isEmpty()) {
      List<Step> all = new ArrayList<>(List.of(createBarrier()));
      all.addAll(branch);
      new SalvageFile(manualId, List.of(), all).write(disk);
    }
  }

  /** Writes the last file, with {@code replies}. */
  void finish(List<byte[]> replies) throws IOException {
    new SalvageFile(manualId, replies, steps).write(disk);
  }

  private Barrier createBarrier() {
    return new Barrier(SiteRanges.decode(earlierEdits.encode()));
  }
}
