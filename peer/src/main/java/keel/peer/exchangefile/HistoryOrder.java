package keel.peer.exchangefile;

import java.util.ArrayDeque;
import java.util.List;
import keel.core.EditRange;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import org.jspecify.annotations.Nullable;

/**
 * Decides which history records of a file keep the archive in causal order. A gap is filled from
 * its start, but the importer's gap need not be the range that the writer has read: a link may have
 * left one with earlier edits, or the file may be for another device.
 */
final class HistoryOrder {
  private final Version base;
  private final Counters predecessors;
  private final ArrayDeque<Version> differenceEnds = new ArrayDeque<>();
  private boolean hasSkippedRecord;

  /** Null after a skipped record of that gap, and in a file of format 4, which names no gaps. */
  private @Nullable EditRange reportedGap;

  /** {@code base} has the edits that the file builds on. */
  HistoryOrder(Version base) {
    this.base = base;
    predecessors = Counters.copyOf(base);
  }

  void addDifference(Version end) {
    differenceEnds.add(end);
  }

  void beginReportedGap(EditRange gap) {
    reportedGap = gap;
  }

  /** Returns whether the next history record, with the edits of {@code range}, may be stored. */
  boolean admitRecord(EditRange range, List<EditRange> gaps) {
    List<EditRange> overlapping = gaps.stream().filter(gap -> hasOverlap(range, gap)).toList();
    return includesAny(base, range)
        ? admitReportedRecord(overlapping)
        : admitComposedRecord(range, overlapping);
  }

  /** An edit outside the reported gap may precede the record, as may those of a skipped record. */
  private boolean admitReportedRecord(List<EditRange> gaps) {
    EditRange reported = reportedGap;
    if (reported != null && !gaps.stream().allMatch(gap -> includesAll(reported, gap))) {
      reportedGap = null;
    }
    return reportedGap != null;
  }

  private boolean admitComposedRecord(EditRange range, List<EditRange> gaps) {
    while (!differenceEnds.isEmpty() && !includesAny(differenceEnds.peek(), range)) {
      differenceEnds.remove().forEachSite(predecessors::raiseCounter);
    }
    // The later records may depend on a skipped one.
    hasSkippedRecord |= gaps.stream().anyMatch(gap -> includesAny(predecessors, gap));
    return !hasSkippedRecord;
  }

  private static boolean hasOverlap(EditRange range, EditRange other) {
    return includesAny(other.to(), EditRanges.subtract(range.to(), range.from(), other.from()));
  }

  private static boolean includesAll(EditRange outer, EditRange range) {
    return Counters.copyOf(range.to()).isCoveredBy(outer.to()) && !includesAny(outer.from(), range);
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
