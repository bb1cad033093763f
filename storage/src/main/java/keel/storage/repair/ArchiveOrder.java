package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import keel.core.Edit;
import keel.core.Id;
import keel.storage.archive.ArchiveFile;
import keel.storage.archive.ArchiveSegment;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.MonitoredDisk;
import keel.storage.file.Quarantine;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.NamedIds;
import keel.storage.segment.SiteRanges;

/**
 * Finds and sorts archive files in which an edit precedes one that it names. Format 2 could store
 * fetched history so, and other peers then fetch it in that order. Runs on a worker.
 */
public record ArchiveOrder(Disk disk) {
  /**
   * The highest counter of a site that earlier edits name, the first of them in {@code fileIndex}.
   */
  private record Reference(int counter, long timestamp, int fileIndex) {
    Reference merge(Reference later) {
      return later.counter > counter
          ? new Reference(later.counter, later.timestamp, fileIndex)
          : this;
    }
  }

  private static final String PROBLEM = "its edits are not in causal order";

  /**
   * Reports the first misordered file to the disk's monitor. The peer may change files meanwhile.
   */
  public void checkFiles() throws IOException {
    List<ArchiveSegment> files = findMisorderedFiles();
    if (!files.isEmpty()) {
      throw MonitoredDisk.reportDamage(
          disk, Failures.createCorrupt(files.getFirst().getFileName(), PROBLEM));
    }
  }

  /** An edit's timestamp exceeds those of its predecessors, so that order is causal. */
  void sortFiles() throws IOException {
    for (List<ArchiveSegment> files = findMisorderedFiles();
        !files.isEmpty();
        files = findMisorderedFiles()) {
      ArchiveSegment first = files.getFirst();
      new Quarantine(disk).addNote(first.getFileName() + ": " + PROBLEM + "; sorted, without loss");
      List<Edit> edits = new ArrayList<>();
      for (ArchiveSegment file : files) {
        ArchiveFile blocks = file.openBlocks(disk);
        for (int index = 0; index < blocks.getEditBlockCount(); index++) {
          edits.addAll(blocks.readBlock(disk, index));
        }
      }
      edits.sort(Comparator.comparingLong(Edit::timestamp));
      // The new file supersedes the others, as the result of a merge does.
      new ArchiveSegment(first.first(), files.getLast().last(), first.tag())
          .writeEdits(
              disk, edits, SiteRanges.decode(first.openBlocks(disk).readPredecessors(disk)));
    }
  }

  /**
   * Returns consecutive files, from one with an early edit to that with its predecessor, or none.
   */
  private List<ArchiveSegment> findMisorderedFiles() {
    List<ArchiveSegment> files = new ArrayList<>();
    // A damaged file has its own repair, and a deleted one is checked by the next scrub.
    Failures.findDamage(
        () -> {
          for (List<ArchiveSegment> run : listRuns()) {
            if (files.addAll(searchRun(run))) {
              return;
            }
          }
        });
    return files;
  }

  /** Divides the files at each gap and each log that is not archived. */
  private List<List<ArchiveSegment>> listRuns() throws IOException {
    TreeSet<Position> gaps = new TreeSet<>();
    for (Checkpoint.Gap gap : Checkpoint.read(disk, _ -> List.of()).gaps()) {
      if (gap.ranges().length > 0) {
        gaps.add(gap.getPosition());
      }
    }
    List<List<ArchiveSegment>> runs = new ArrayList<>();
    Position end = null;
    for (ArchiveSegment file : ArchiveSegment.selectCurrent(disk.listFiles())) {
      Position start = file.first();
      if (end == null
          || start.sequence() != end.sequence() + (start.part() == 0 ? 1 : 0)
          || start.compareTo(end) <= 0
          || !gaps.subSet(end, start).isEmpty()) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(file);
      end = file.last();
    }
    return runs;
  }

  private List<ArchiveSegment> searchRun(List<ArchiveSegment> run) throws IOException {
    NamedIds namedIds = new NamedIds();
    Map<Long, Integer> countersBySite = new HashMap<>();
    Map<Long, Reference> referencesBySite = new HashMap<>();
    for (int fileIndex = 0; fileIndex < run.size(); fileIndex++) {
      ArchiveFile blocks = run.get(fileIndex).openBlocks(disk);
      for (int index = 0; index < blocks.getEditBlockCount(); index++) {
        for (Edit edit : blocks.readBlock(disk, index)) {
          Reference reference = referencesBySite.remove(edit.site());
          if (reference != null
              && edit.firstCounter() <= reference.counter()
              && edit.timestamp() < reference.timestamp()) {
            return run.subList(reference.fileIndex(), fileIndex + 1);
          }
          countersBySite.put(edit.site(), edit.lastCounter());
          for (Id id : namedIds.listIds(edit)) {
            if (id.counter() > countersBySite.getOrDefault(id.site(), 0)) {
              referencesBySite.merge(
                  id.site(),
                  new Reference(id.counter(), edit.timestamp(), fileIndex),
                  Reference::merge);
            }
          }
        }
      }
    }
    return List.of();
  }
}
