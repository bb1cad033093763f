package keel.replication.catchup;

import java.util.HashMap;
import java.util.Map;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;

/**
 * The edits that neighbours have failed to serve, usually since they hold them only as part of
 * their state. The whole state is large, so every other neighbour is asked first. A range outlives
 * its link, which may be reset more often than the wait lasts.
 */
final class UnavailableRanges {
  /** {@code idCount} of the ids up to {@code end} have been lacking since {@code sinceMillis}. */
  private record Range(Connection source, Counters end, long idCount, long sinceMillis) {}

  private final Context context;

  /** By the instance id of the source. */
  private final Map<Long, Range> ranges = new HashMap<>();

  UnavailableRanges(Context context) {
    this.context = context;
  }

  void addRange(Connection source, Counters end) {
    ranges.merge(
        source.instanceId,
        new Range(source, end, Long.MAX_VALUE, context.getMillis()),
        (first, _) -> new Range(source, first.end, first.idCount, first.sinceMillis));
  }

  /** Restarts the wait for each range of which more is {@code held}, and drops the covered ones. */
  void updateRanges(Version[] held) {
    ranges.replaceAll(
        (_, range) -> {
          boolean isExpired = range.source.getSilenceMillis() > Tuning.RETENTION_MILLIS;
          long idCount = isExpired ? 0 : EditRanges.countIds(EditRanges.subtract(range.end, held));
          return idCount < range.idCount
              ? new Range(range.source, range.end, idCount, context.getMillis())
              : range;
        });
    ranges.values().removeIf(range -> range.idCount == 0);
  }

  /** Returns whether {@code offered} has an edit of some range that is not {@code held}. */
  boolean isAnyOffered(Version offered, Version[] held) {
    return ranges.values().stream()
        .filter(range -> !range.source.isClosed())
        .anyMatch(
            range ->
                Counters.copyOf(EditRanges.subtract(range.end, held).to())
                    .hasCommonSite(Counters.copyOf(EditRanges.subtract(offered, held).to())));
  }

  boolean needsWholeState(Connection source) {
    Range range = ranges.get(source.instanceId);
    return range != null && context.getMillis() - range.sinceMillis >= Tuning.FALLBACK_MILLIS;
  }
}
