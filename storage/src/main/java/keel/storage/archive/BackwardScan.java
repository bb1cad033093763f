package keel.storage.archive;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Id;
import keel.storage.disk.Disk;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Reports stored edits from the last to the first. After a failed read, it can resume on other
 * segments.
 */
final class BackwardScan {
  private final Disk disk;
  private final Predicate<Edit> consumer;

  /** The edit at which a pass starts; null for the last one. */
  private @Nullable Id position;

  private boolean isPositionReported;

  BackwardScan(Disk disk, @Nullable Id start, Predicate<Edit> consumer) {
    this.disk = disk;
    this.consumer = consumer;
    position = start;
  }

  void scanSegments(List<EditSegment> segments) throws IOException {
    NavigableSet<Id> sought = new TreeSet<>(position == null ? List.of() : List.of(position));
    for (EditSegment segment : segments.reversed()) {
      EditSegment.Blocks blocks = segment.openBlocks(disk);
      List<byte[]> summaries =
          isNeeded(blocks.getSummary(), sought) ? blocks.readSummaries(disk) : List.of();
      for (int index = summaries.size() - 1; index >= 0; index--) {
        if (isNeeded(summaries.get(index), sought)
            && !scanBlock(blocks.readBlock(disk, index), sought)) {
          return;
        }
      }
    }
  }

  /** Returns false once the consumer has. */
  private boolean scanBlock(List<Edit> edits, Set<Id> sought) {
    for (Edit edit : edits.reversed()) {
      if (sought.isEmpty() || (sought.remove(edit.getId()) && !isPositionReported)) {
        position = edit.getId();
        isPositionReported = true;
        if (!consumer.test(edit)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isNeeded(byte[] summary, NavigableSet<Id> sought) {
    return sought.isEmpty() || !SiteRanges.selectIds(summary, sought).isEmpty();
  }
}
