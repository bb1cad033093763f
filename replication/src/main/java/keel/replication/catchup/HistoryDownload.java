package keel.replication.catchup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.MalformedDataException;
import keel.replication.Replica;
import keel.replication.transfer.Download;
import keel.replication.transfer.Outcome;
import keel.replication.transfer.Part;
import keel.replication.transfer.PartReader;
import keel.replication.transfer.TransferKind;
import keel.replication.transfer.Transfers;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/**
 * Downloads, behind the state, the edits that came inside a composition or a checkpoint. The gaps
 * themselves record the progress. A neighbour is asked again when either side's gaps have changed.
 */
public final class HistoryDownload implements Download.Handler {

  private static final long MIN_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 3000;

  /** The time that the tree gets to bring a part, before other links are asked too. */
  private static final long FAST_LINK_DELAY_MILLIS = 500;

  private static final long SLOW_LINK_DELAY_MILLIS = 5000;

  /** After a catch-up, history waits for the slower peers that may share this one's link. */
  private static final int QUIET_FACTOR = 8;

  /**
   * Storing history for a new gap takes a checkpoint, which further compositions would wait for.
   */
  private static final long MIN_QUIET_MILLIS = 1000;

  private static final long MAX_QUIET_MILLIS = 3000;

  /** {@code changeCount} is the sum of both peers' counts at the time of a request. */
  private record Request(long millis, long changeCount) {}

  private final Context context;
  private final Download download;
  private final Reservation reservation;
  private final Map<Connection, Request> lastRequests = new HashMap<>();

  /** The neighbours that have had nothing for the present gaps, long after those last changed. */
  private final Set<Connection> exhaustedSources = new HashSet<>();

  private boolean hasReceivedPart;
  private boolean isPostponed;
  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);

  /** Null if the gaps may have changed. */
  private @Nullable List<EditRange> gaps;

  private long changeCount;
  private long changeMillis;
  private long storedPartCount;
  private long quietUntilMillis;
  private long catchUpStartMillis = Long.MAX_VALUE;

  public HistoryDownload(Context context, Transfers transfers) {
    this.context = context;
    this.download = transfers.createDownload(TransferKind.HISTORY, this);
    this.reservation = new Reservation(context);
  }

  /** Call it when the replica may have a new gap. */
  public void onStateMerged() {
    // Only the first merge postpones the next request, so that a series of them cannot starve it.
    if (!isPostponed) {
      isPostponed = true;
      quietUntilMillis = Math.max(quietUntilMillis, context.getMillis() + MIN_QUIET_MILLIS);
    }
    onGapsChanged();
  }

  private void onGapsChanged() {
    exhaustedSources.clear();
    gaps = null;
    changeCount++;
    changeMillis = context.getMillis();
  }

  public long getStoredPartCount() {
    return storedPartCount;
  }

  /**
   * Returns the counter up to which this peer stores each edit of {@code site} after {@code from}.
   * A gap that even the {@code author} of that site cannot fill does not count: it includes history
   * that was lost with a disk, and would keep all later edits unconfirmed for good.
   */
  public int findStoredCounter(Connection author, long site, int from) {
    int counter = context.version.getCounter(site);
    for (EditRange gap : exhaustedSources.contains(author) ? List.<EditRange>of() : listGaps()) {
      int gapStart = gap.from().getCounter(site);
      if (gap.to().getCounter(site) > Math.max(from, gapStart)) {
        counter = Math.min(counter, gapStart);
      }
    }
    return counter;
  }

  private List<EditRange> listGaps() {
    if (gaps == null) {
      gaps = context.replica.hasManual() ? context.replica.listHistoryGaps() : List.of();
    }
    return gaps;
  }

  /** Starts a download if one is due, and returns the time at which to call it again. */
  public long startDownload(boolean isCatchingUp) {
    long now = context.getMillis();
    if (isCatchingUp || catchUpStartMillis != Long.MAX_VALUE) {
      quietUntilMillis =
          Math.max(
              quietUntilMillis,
              now
                  + Math.min(
                      QUIET_FACTOR * Math.max(0, now - catchUpStartMillis), MAX_QUIET_MILLIS));
      catchUpStartMillis = isCatchingUp ? Math.min(catchUpStartMillis, now) : Long.MAX_VALUE;
    }
    Connection current = download.getSource();
    if (current != null && (isCatchingUp || current.isSuspect())) {
      download.cancel();
    }
    isPostponed &= !listGaps().isEmpty();
    if (isCatchingUp || !download.isIdle() || listGaps().isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (now < quietUntilMillis) {
      return quietUntilMillis;
    }
    isPostponed = false;
    Connection source =
        context.neighbors.stream()
            .filter(this::isCandidate)
            .min(Comparator.comparing(connection -> !connection.isParent))
            .orElse(null);
    if (source == null) {
      return now + MIN_RETRY_MILLIS;
    }
    lastRequests.keySet().removeIf(Connection::isClosed);
    lastRequests.put(source, new Request(now, changeCount + source.remote.historyPartCount()));
    ByteWriter parameters = new ByteWriter(256);

    listGaps().forEach(gap -> EditRanges.writeRange(parameters, gap));
    lastAppend = CompletableFuture.completedFuture(null);
    hasReceivedPart = false;
    exhaustedSources.removeIf(Connection::isClosed);
    download.requestParts(source, parameters.toByteArray());
    return Long.MAX_VALUE;
  }

  private boolean isCandidate(Connection connection) {
    long now = context.getMillis();
    Request last = lastRequests.get(connection);
    if (last != null) {
      boolean hasChanged = last.changeCount != changeCount + connection.remote.historyPartCount();
      if (now - last.millis < (hasChanged ? MIN_RETRY_MILLIS : MAX_RETRY_MILLIS)) {
        return false;
      }
    }
    long delayMillis =
        connection.roundTrip.isSlow() ? SLOW_LINK_DELAY_MILLIS : FAST_LINK_DELAY_MILLIS;
    if (connection.isInTree()) {
      delayMillis =
          connection.isParent
              ? 0
              : CrewDelay.computeMillis(context, connection, listGaps().getFirst());
    }
    return connection.remote.hasManual()
        && !connection.isSuspect()
        // A new link may be about to bring state.
        && connection.getAgeMillis() >= MIN_RETRY_MILLIS
        && reservation.admits(connection)
        && (reservation.isHeldBy(connection) || now - changeMillis >= delayMillis);
  }

  @Override
  public CompletableFuture<?> onPart(Connection source, Part part) {
    hasReceivedPart = true;
    lastAppend =
        lastAppend
            .thenApplyAsync(_ -> decodeEdits(part), context.replica.getWorker())
            .thenComposeAsync(context.replica::appendHistory, context.scheduler);
    context.awaitResult(
        lastAppend,
        _ -> {
          storedPartCount++;
          onGapsChanged();
        },
        failure -> {
          context.reportWarning(
              "cannot store old edits from " + source + ": " + failure.getMessage());
          download.cancel();
          gaps = null;
        });
    return lastAppend;
  }

  private static List<Edit> decodeEdits(Part part) {
    if (DifferenceParts.decodePart(part) instanceof Difference.Edits(List<Edit> edits)) {
      return edits;
    }
    throw new MalformedDataException("history arrived as a composition");
  }

  @Override
  public void onEnd(Connection source, Outcome outcome) {
    if (outcome == Outcome.BUSY) {
      lastRequests.put(source, new Request(context.getMillis(), -1));
    } else if (outcome == Outcome.INTERRUPTED) {
      reservation.reserveFor(source, download.getPartialMillis());
    } else if (!hasReceivedPart && context.getMillis() - changeMillis >= MAX_RETRY_MILLIS) {
      exhaustedSources.add(source);
    }
  }

  /** Serves, one after the other, the requested gaps that this peer stores. */
  static PartReader openReader(Context context, ByteReader parameters) {
    List<Replica.EditReader> readers = new ArrayList<>();
    List<EditRange> ownGaps = context.replica.listHistoryGaps();
    while (parameters.hasRemaining()) {
      EditRange gap = EditRanges.readRange(parameters);
      if (Counters.copyOf(gap.to()).isCoveredBy(context.version)) {
        Optional.ofNullable(context.replica.openEditReader(gap))
            .or(
                () ->
                    storesAnyFirstEdit(gap, ownGaps)
                        ? openPrefixReader(context.replica, gap)
                        : Optional.empty())
            .ifPresent(readers::add);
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
   * Reads the edits of {@code gap} up to the first that is not stored. A composition may combine
   * the edits of several laptops, so that at first no peer stores its whole history.
   */
  private static Optional<Replica.EditReader> openPrefixReader(Replica replica, EditRange gap) {
    return Optional.ofNullable(replica.openDifferenceReader(gap, false, false))
        .map(
            reader ->
                _ ->
                    reader
                        .readNext()
                        .thenApply(
                            next ->
                                next instanceof Difference.Edits(List<Edit> edits)
                                    ? edits
                                    : List.of()));
  }
}
