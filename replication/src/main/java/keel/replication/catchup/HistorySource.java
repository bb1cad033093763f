package keel.replication.catchup;

import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.replication.Replica;
import keel.replication.transfer.PartReader;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Context;

/** Serves the requests of another peer's {@link HistoryDownload}. */
final class HistorySource {
  private HistorySource() {}

  /** Serves, one after the other, what this peer stores of the requested gaps. */
  static PartReader openReader(Context context, ByteReader parameters) {
    List<Replica.HistoryReader> readers = new ArrayList<>();
    List<EditRange> ownGaps = context.replica.listHistoryGaps();
    while (parameters.hasRemaining()) {
      boolean maySkip = parameters.readInt(1) == 1;
      EditRange gap = EditRanges.readRange(parameters);
      if (Counters.copyOf(gap.to()).isCoveredBy(context.version)
          && (maySkip || storesAnyFirstEdit(gap, ownGaps))) {
        Replica.HistoryReader reader = context.replica.openHistoryReader(gap);
        if (reader != null) {
          readers.add(maySkip ? reader : limitToPrefix(reader));
        }
      }
    }
    return new EditPartReader(context, readers);
  }

  /** Returns whether, for some site, the first edit of {@code gap} is outside {@code ownGaps}. */
  private static boolean storesAnyFirstEdit(EditRange gap, List<EditRange> ownGaps) {
    boolean[] isStored = {false};
    gap.to()
        .forEachSite(
            (site, last) -> {
              int first = gap.from().getCounter(site) + 1;
              isStored[0] =
                  isStored[0]
                      || (first <= last
                          && ownGaps.stream()
                              .noneMatch(
                                  own ->
                                      first <= own.to().getCounter(site)
                                          && first > own.from().getCounter(site)));
            });
    return isStored[0];
  }

  /**
   * Ends {@code reader} at the first edit that is not stored. A composition may combine the edits
   * of several laptops, so that at first no peer stores its whole history.
   */
  private static Replica.HistoryReader limitToPrefix(Replica.HistoryReader reader) {
    return maxBytes ->
        reader
            .readPart(maxBytes)
            .thenApply(
                part ->
                    part.followsMissingEdits()
                        ? new HistoryPart(FixedVersion.EMPTY, List.of())
                        : part);
  }
}
