package keel.replication;

import org.jspecify.annotations.Nullable;

/**
 * Decides from which neighbour to fetch each announced batch, so that edits on offer from several
 * are downloaded about once.
 *
 * <p>A batch is not fetched if earlier fetches cover it. Announcements are considered in stream
 * order, so the earliest outstanding fetch never waits for a later one. If a source closes, the
 * plan is made again; if it stalls, a stream that waits for it takes over.
 *
 * <p>Each link has at most two <i>runs</i> of batches outstanding, which spreads a long catch-up
 * over all neighbours: with packet loss, one TCP connection is too slow. Two neighbours cut their
 * batches at different edits, so a run wastes about one batch, and must be several long. They also
 * order concurrent edits differently, which wastes more. So while one link delivers faster than
 * this peer merges, the others fetch nothing.
 */
final class Fetcher {
  private static final long STALL_MILLIS = 400;
  private static final int RUN_BYTES = 192 << 10;

  private final Context context;

  /** The counters that the version reaches once all fetched batches are merged. */
  private Counters expected = new Counters();

  private boolean isPlanValid = true;
  private long progressMillis;

  Fetcher(Context context) {
    this.context = context;
  }

  void recordProgress() {
    progressMillis = context.getMillis();
  }

  void invalidatePlan() {
    isPlanValid = false;
  }

  /** Extends or repairs the plan, and returns the time at which to check again. */
  long checkProgress() {
    Connection waiting = null;
    boolean hasAnnouncements = false;
    for (Connection connection : context.neighbors) {
      hasAnnouncements |= connection.inbox.announcedEditCount > 0;
      if (connection.isReceivingFragments()) {
        recordProgress();
      }
      if (connection.inbox.items.peek() instanceof Inbox.Announcement head
          && !head.isFetched
          && (waiting == null || connection.receivedMillis > waiting.receivedMillis)) {
        waiting = connection;
      }
    }
    if (!hasAnnouncements) {
      isPlanValid = true;
      if (expected.size() > 0) {
        expected = new Counters();
      }
      return Long.MAX_VALUE;
    }
    if (expected.size() == 0) {
      recordProgress();
    }
    boolean isStalled = context.getMillis() - progressMillis >= STALL_MILLIS;
    if (!isPlanValid || (isStalled && waiting != null)) {
      isPlanValid = true;
      expected = new Counters();
      for (Connection connection : context.neighbors) {
        connection.inbox.resetPlan();
      }
      if (waiting != null) {
        // This covers all that the stalled link has outstanding.
        planStream(waiting, 3 * RUN_BYTES);
      }
    }
    Connection sufficient = findSufficientSource();
    for (Connection connection : context.neighbors) {
      if (!connection.isSuspect()) {
        boolean isNeeded = sufficient == null || connection == sufficient;
        planStream(
            connection, isNeeded && connection.inbox.awaitedBytes <= RUN_BYTES ? RUN_BYTES : 0);
      }
    }
    if (isStalled) {
      recordProgress();
    }
    return progressMillis + STALL_MILLIS;
  }

  /** Returns the link that is furthest ahead of the merge, if it is ahead by a run. */
  private @Nullable Connection findSufficientSource() {
    Connection source = null;
    long maxReadyBytes = RUN_BYTES;
    for (Connection connection : context.neighbors) {
      if (!connection.isSuspect() && connection.inbox.getReadyBytes() > maxReadyBytes) {
        maxReadyBytes = connection.inbox.getReadyBytes();
        source = connection;
      }
    }
    return source;
  }

  /** Advances through the unplanned announcements until it has fetched {@code maxBytes}. */
  private void planStream(Connection connection, long maxBytes) {
    Inbox inbox = connection.inbox;
    long fetchedBytes = 0;
    while (!inbox.unplanned.isEmpty()) {
      Inbox.Announcement announcement = inbox.unplanned.element();
      Batch batch = announcement.batch;
      if (!announcement.isFetched && !batch.isCoveredBy(expected, context.version)) {
        if (fetchedBytes >= maxBytes) {
          return;
        }
        inbox.fetchBody(announcement);
        fetchedBytes += batch.byteCount;
      }
      if (announcement.isFetched) {
        batch.to.forEachSite(expected::raiseCounter);
      }
      inbox.unplanned.remove();
    }
  }
}
