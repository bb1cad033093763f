package keel.replication.catchup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.EditRange;
import keel.core.Version;
import keel.replication.Replica;
import keel.replication.stream.Inbox;
import keel.replication.stream.Merger;
import keel.replication.stream.Streams;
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
 * Downloads what the markers in the neighbours' streams name and this peer lacks: a few edits after
 * a change of parent, or the compositions of a shift or of months.
 *
 * <p>Each request names everything that its source has and this peer lacks, so downloads do not
 * depend on each other. To fetch an edit only once, those in progress have no site in common. The
 * parent is preferred to a child, and a child to a link outside the tree.
 */
final class StateDownloads {
  /** How long the tree gets to deliver what a neighbour outside it has, besides its round trip. */
  private static final long REPAIR_DELAY_MILLIS = 100;

  private static final long RETRY_MILLIS = 250;

  /** A gap of up to about a thousand edits is <i>small</i>; a larger one is a backlog. */
  private static final int SMALL_GAP_ID_COUNT = 16_384;

  /** The time that the tree gets to deliver a backlog, hop by hop. */
  private static final long BACKLOG_DELAY_MILLIS = 1000;

  /** The whole state is large, so it is requested only after this long without any difference. */
  private static final long WHOLE_STATE_DELAY_MILLIS = 2000;

  /** The download of some sites, from successive sources. */
  private final class Job implements Download.Handler {
    final Download download = transfers.createDownload(TransferKind.STATE, this);
    final Reservation reservation = new Reservation(context);
    Counters target = new Counters();

    /** Whether a preferred source waits for the end of the current part. */
    boolean isYielding;

    /** The part of which only some bytes have arrived. */
    DifferenceParts.@Nullable Description partial;

    boolean isPartCoveredBy(Version... versions) {
      return partial != null && Counters.copyOf(partial.range().to()).isCoveredBy(versions);
    }

    void requestParts(Inbox inbox, EditRange range) {
      target = Counters.copyOf(range.to());
      isYielding = false;
      retryMillis.put(inbox.connection, 0L);
      boolean maySendState =
          context.getMillis() - WHOLE_STATE_DELAY_MILLIS >= unavailableSinceMillis;
      // A small gap in a running stream comes as edits, which this peer can relay as live ones.
      boolean prefersEdits =
          inbox.hasCaughtUp() && EditRanges.countIds(range) <= SMALL_GAP_ID_COUNT;
      ByteWriter parameters = new ByteWriter(16 * target.size());
      parameters.writeByte(maySendState ? 1 : 0);
      parameters.writeByte(prefersEdits ? 1 : 0);
      EditRanges.writeRange(parameters, range);
      download.requestParts(inbox.connection, parameters.toByteArray());
    }

    @Override
    public void onDescription(byte[] description) {
      partial = DifferenceParts.Description.decode(description);
    }

    @Override
    public CompletableFuture<?> onPart(Connection source, Part part) {
      partial = null;
      unavailableSinceMillis = Long.MAX_VALUE;
      retryMillis.remove(source);
      CompletableFuture<?> merged =
          merger.enqueueDifference(source, DifferenceParts.decodePart(part));
      if (isYielding) {
        download.cancel();
      }
      return merged.exceptionally(
          _ -> {
            cancelDownloads();
            return null;
          });
    }

    @Override
    public void onEnd(Connection source, Outcome outcome) {
      if (outcome == Outcome.INTERRUPTED) {
        retryMillis.remove(source);
        reservation.reserveFor(source, download.getPartialMillis());
      } else {
        retryMillis.replace(
            source,
            context.getMillis()
                + context.addJitter(RETRY_MILLIS + 4 * source.roundTrip.getLatestMillis()));
      }
      if (outcome != Outcome.BUSY && retryMillis.containsKey(source)) {
        unavailableSinceMillis = Math.min(unavailableSinceMillis, context.getMillis());
      }
    }
  }

  private final Context context;
  private final Streams streams;
  private final Merger merger;
  private final Transfers transfers;
  private final List<Job> jobs = new ArrayList<>();

  /** For each source whose last request has brought no part, the time to ask it again. */
  private final Map<Connection, Long> retryMillis = new HashMap<>();

  private long unavailableSinceMillis = Long.MAX_VALUE;
  private boolean isBehind;

  StateDownloads(Context context, Streams streams, Merger merger, Transfers transfers) {
    this.context = context;
    this.streams = streams;
    this.merger = merger;
    this.transfers = transfers;
  }

  /** Returns whether a neighbour has edits that the tree has not delivered in time. */
  boolean isBehind() {
    return isBehind;
  }

  boolean isDownloadingFromParent() {
    return jobs.stream()
        .map(job -> job.download.getSource())
        .anyMatch(source -> source != null && source.isParent);
  }

  /** Returns the edits of the parts that are arriving. */
  long countArrivingEdits() {
    long editCount = 0;
    for (Job job : jobs) {
      editCount +=
          job.partial != null && job.download.getSource() != null ? job.partial.editCount() : 0;
    }
    return editCount;
  }

  /** Starts the downloads that are due, and returns the time at which to call it again. */
  long startDownloads() {
    Version[] held = {context.version, merger.getQueuedVersion()};
    removeFinishedJobs(held);
    long now = context.getMillis();
    long nextMillis = Long.MAX_VALUE;
    List<Inbox> due = new ArrayList<>();
    for (Inbox inbox : streams.listInboxes()) {
      long blockedMillis = inbox.findBlockedMillis(held);
      if (blockedMillis != Long.MAX_VALUE && !inbox.connection.isSuspect()) {
        long dueMillis = blockedMillis + getDelayMillis(inbox.connection);
        dueMillis += dueMillis <= now ? getBacklogDelayMillis(inbox, held) : 0;
        if (dueMillis <= now) {
          due.add(inbox);
        } else {
          nextMillis = Math.min(nextMillis, dueMillis);
        }
      }
    }
    isBehind = !due.isEmpty();
    if (!isBehind) {
      unavailableSinceMillis = Long.MAX_VALUE;
      retryMillis.clear();
      return nextMillis;
    }
    due.sort(Comparator.comparingInt(inbox -> rankSource(inbox.connection)));
    for (Inbox inbox : due) {
      if (now >= retryMillis.getOrDefault(inbox.connection, now)) {
        startUnlessCovered(inbox, held);
      }
    }
    return Math.min(nextMillis, now + REPAIR_DELAY_MILLIS);
  }

  private void cancelDownloads() {
    jobs.forEach(job -> job.download.cancel());
  }

  /** A job without a transfer is kept only for the bytes of a part that is still needed. */
  private void removeFinishedJobs(Version[] held) {
    for (Job job : jobs) {
      if (job.target.isCoveredBy(held)) {
        job.download.cancel();
      }
    }
    jobs.removeIf(
        job ->
            job.download.getSource() == null && (job.partial == null || job.isPartCoveredBy(held)));
  }

  private long getDelayMillis(Connection source) {
    if (source.isInTree()) {
      return 0;
    }
    long delayMillis = REPAIR_DELAY_MILLIS;
    for (Connection connection : context.neighbors) {
      delayMillis += connection.isParent ? connection.roundTrip.getLatestMillis() : 0;
    }
    return delayMillis;
  }

  /** Keeps many peers from downloading one backlog over slow links. */
  private long getBacklogDelayMillis(Inbox inbox, Version[] held) {
    Connection source = inbox.connection;
    if (source.isParent || (source.isInTree() && inbox.hasCaughtUp())) {
      return 0;
    }
    EditRange lacking = EditRanges.subtract(inbox.getRemoteVersion(), held);
    if (EditRanges.countIds(lacking) <= SMALL_GAP_ID_COUNT) {
      return 0;
    }
    long crewMillis = CrewDelay.computeMillis(context, source, lacking);
    return source.isInTree() ? crewMillis : BACKLOG_DELAY_MILLIS + crewMillis;
  }

  private static int rankSource(Connection connection) {
    return connection.isParent ? 0 : connection.isInTree() ? 1 : 2;
  }

  private void startUnlessCovered(Inbox inbox, Version[] held) {
    Connection source = inbox.connection;
    Counters lacking = Counters.copyOf(EditRanges.subtract(inbox.getRemoteVersion(), held).to());
    Job resumed = null;
    for (Job job : jobs) {
      Connection current = job.download.getSource();
      if (current != source && !job.target.hasCommonSite(lacking)) {
        continue;
      }
      boolean hasPart = job.isPartCoveredBy(lacking, held[0], held[1]);
      boolean isFaster =
          current != null && current.roundTrip.isSlow() && !source.roundTrip.isSlow() && hasPart;
      if (current != null && !current.isSuspect() && !isFaster) {
        job.isYielding |= rankSource(source) < rankSource(current);
        return;
      }
      job.download.cancel();
      if (!isFaster && !job.reservation.admits(source)) {
        return;
      }
      resumed = hasPart ? job : resumed;
    }
    if (resumed == null) {
      resumed = new Job();
      jobs.add(resumed);
    }
    // The same range gives the same bytes, as a rule also on another source.
    resumed.requestParts(
        inbox,
        EditRanges.subtract(
            resumed.partial == null ? lacking : resumed.partial.range().to(), held));
  }

  /** Serves the request that {@link #startDownloads} has made on another peer. */
  static @Nullable PartReader openReader(Context context, ByteReader parameters) {
    boolean maySendState = parameters.readInt(1) == 1;
    boolean prefersEdits = parameters.readInt(1) == 1;
    EditRange range = EditRanges.readRange(parameters);
    if (!Counters.copyOf(range.to()).isCoveredBy(context.version)) {
      return null;
    }
    Replica.EditReader edits = prefersEdits ? context.replica.openEditReader(range) : null;
    if (edits != null) {
      return new EditPartReader(context, List.of(edits));
    }
    Replica.DifferenceReader reader = context.replica.openDifferenceReader(range, maySendState);
    if (reader == null) {
      return null;
    }
    return () ->
        reader
            .readNext()
            .thenApplyAsync(
                difference -> Optional.ofNullable(difference).map(DifferenceParts::encodePart),
                context.replica.getWorker());
  }
}
