package keel.peer.exchangefile;

import java.util.ArrayDeque;
import java.util.List;
import keel.core.EditRange;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;

/**
 * Decides which history records of a file keep the archive in causal order. A gap is filled from
 * its start, and one that a link has left can also have edits that precede the file's composition.
 */
final class HistoryOrder {
  private final Counters predecessors;
  private final ArrayDeque<Version> differenceEnds = new ArrayDeque<>();
  private boolean hasSkippedRecord;

  /** {@code base} has the edits that the file builds on. */
  HistoryOrder(Version base) {
    predecessors = Counters.copyOf(base);
  }

  void addDifference(Version end) {
    differenceEnds.add(end);
  }

  /** Returns whether the next history record, with the edits of {@code range}, may be stored. */
  boolean admitRecord(EditRange range, List<EditRange> gaps) {
    while (!differenceEnds.isEmpty() && !includesAny(differenceEnds.peek(), range)) {
      differenceEnds.remove().forEachSite(predecessors::raiseCounter);
    }
    // The later records may depend on a skipped one.
    hasSkippedRecord |=
        gaps.stream().anyMatch(gap -> hasOverlap(range, gap) && includesAny(predecessors, gap));
    return !hasSkippedRecord;
  }

  private static boolean hasOverlap(EditRange range, EditRange other) {
    return includesAny(other.to(), EditRanges.subtract(range.to(), range.from(), other.from()));
  }

  private static boolean includesAny(Version version, EditRange range) {
    Counters included = new Counters();
    range
        .to()
        .forEachSite(
            (site, counter) ->
                included.raiseCounter(site, Math.min(counter, version.getCounter(site))));
    return !included.isCoveredBy(range.from());
  }
}
