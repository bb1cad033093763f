package keel.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.segment.EditSegment;

/**
 * Concatenates small neighbouring files of the edit archive, so that their number follows the
 * archive's size and not its age. A merged file's name includes the positions of its inputs, which
 * makes them garbage from the moment that it exists. Runs on a worker.
 */
final class ArchiveMerger {
  /** A file of this size is left alone. It also bounds the node index that a merge sorts. */
  private static final long FULL_BYTES = 8 << 20;

  private ArchiveMerger() {}

  /** Returns the runs of {@code segments} that are worth merging; no run spans a gap or a log. */
  static List<List<ArchiveSegment>> planMerges(
      Disk disk, List<EditSegment> segments, List<Checkpoint.Gap> gaps) throws IOException {
    List<List<ArchiveSegment>> runs = new ArrayList<>();
    long runBytes = FULL_BYTES;
    for (EditSegment segment : segments) {
      if (!(segment instanceof ArchiveSegment file)) {
        runBytes = FULL_BYTES;
        continue;
      }
      long byteCount = file.openBlocks(disk).getBlockBytes();
      if (runBytes >= FULL_BYTES
          || byteCount >= FULL_BYTES
          || hasGapBetween(runs.getLast().getLast(), file, gaps)) {
        runs.add(new ArrayList<>());
        runBytes = 0;
      }
      runs.getLast().add(file);
      runBytes += byteCount;
    }
    runs.removeIf(run -> run.size() == 1);
    return runs;
  }

  /** Writes the merged file. The caller deletes the inputs. */
  static ArchiveSegment mergeRun(Disk disk, List<ArchiveSegment> run) throws IOException {
    ArchiveSegment merged =
        new ArchiveSegment(
            run.getFirst().first(),
            run.getLast().last(),
            run.stream().mapToLong(ArchiveSegment::tag).reduce(0, (tag, next) -> tag ^ next));
    List<ArchiveFile> inputs = new ArrayList<>();
    for (ArchiveSegment input : run) {
      inputs.add(input.openBlocks(disk));
    }
    try (ArchiveWriter writer = new ArchiveWriter(disk, merged.getFileName())) {
      writer.addFiles(inputs);
      writer.commit();
    }
    return merged;
  }

  private static boolean hasGapBetween(
      EditSegment earlier, EditSegment later, List<Checkpoint.Gap> gaps) {
    for (Checkpoint.Gap gap : gaps) {
      if (earlier.last().compareTo(gap.getPosition()) < 0
          && gap.getPosition().compareTo(later.first()) < 0) {
        return true;
      }
    }
    return false;
  }
}
