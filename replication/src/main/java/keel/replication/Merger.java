package keel.replication;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.Version;

/**
 * Merges the streams of all neighbours into the replica, and publishes each new edit to the other
 * streams in the order merged.
 *
 * <p>An item is merged only after every earlier item of its stream is held, which with the
 * invariant of {@link Outbox} gives causal delivery, however the streams interleave. Work happens
 * in <i>rounds</i>: one merge of the eager edits of all links, then batches for up to a slice, then
 * one write to each link.
 */
final class Merger {
  /** The least time between rounds under live load; it trades latency a hop against CPU. */
  private static final long ROUND_INTERVAL_MILLIS = 15;

  /** The same for a round that sends a local edit. */
  private static final long LOCAL_INTERVAL_MILLIS = 2;

  /** The least time between writes to the links while rounds follow each other without a pause. */
  private static final long BULK_WRITE_INTERVAL_MILLIS = 10;

  private static final long SLICE_NANOS = 1_000_000;
  private static final int MAX_STAGED_BYTES = 32 << 10;
  static final int BULK_EDIT_COUNT = 2000;
  private static final long RETRY_MILLIS = 250;

  private final Context context;
  private final Fetcher fetcher;
  private final Timer timer;
  private final DeferredEditApplier deferredEdits;
  private final ReadThrottle throttle;
  private final List<Edit> localEdits = new ArrayList<>();

  /** The new edits of the next merge, and the counters that they reach. */
  private final List<Edit> staged = new ArrayList<>();

  private final Counters stagedVersion = new Counters();
  private long stagedBytes;

  private long roundMillis = -ROUND_INTERVAL_MILLIS;
  private long writeMillis = -BULK_WRITE_INTERVAL_MILLIS;
  private boolean hasLiveEdits;
  private long pausedUntilMillis;
  private int firstNeighborIndex;

  Merger(Context context, ReadThrottle throttle, DeferredEditApplier deferredEdits) {
    this.deferredEdits = deferredEdits;
    this.context = context;
    this.throttle = throttle;
    this.fetcher = new Fetcher(context);
    this.timer = new Timer(context, this::runRound);
  }

  void addLocalEdit(Edit edit) {
    localEdits.add(edit);
    // The round writes to every link anyway, so it should also relay what has arrived.
    throttle.resumeReading();
    timer.scheduleAt(roundMillis + LOCAL_INTERVAL_MILLIS);
  }

  void onEdits(Connection connection, byte[] message) {
    connection.inbox.addEdits(message);
    hasLiveEdits = true;
    timer.scheduleAt(roundMillis + ROUND_INTERVAL_MILLIS);
  }

  void onAnnouncement(Connection connection, Batch batch) {
    connection.inbox.addAnnouncement(batch);
    requestRound();
  }

  void onBody(Connection connection, long index, byte[] body) {
    connection.inbox.onBody(index, body);
    fetcher.recordProgress();
    requestRound();
  }

  void onNeighborRemoved(Connection connection) {
    if (connection.inbox.announcedEditCount > 0) {
      fetcher.invalidatePlan();
      requestRound();
    }
  }

  void requestRound() {
    timer.scheduleAt(0);
  }

  /** Merges nothing for the next {@code millis}, or until {@link #resume}. */
  void pause(long millis) {
    pausedUntilMillis = context.getMillis() + millis;
  }

  /** Ends a pause. */
  void resume() {
    pausedUntilMillis = 0;
    requestRound();
  }

  /**
   * Returns the longest run of announced edits that some neighbour has yet to deliver; 0 if all are
   * held.
   */
  long getPendingEditCount() {
    long editCount = 0;
    for (Connection connection : context.neighbors) {
      Inbox inbox = connection.inbox;
      if (inbox.announcedEditCount > editCount && inbox.hasMissingBatch(context.version)) {
        editCount = inbox.announcedEditCount;
      }
    }
    return editCount;
  }

  boolean isPaused() {
    return context.getMillis() < pausedUntilMillis;
  }

  void publishLocalEdits() {
    publishEdits(localEdits);
    localEdits.clear();
  }

  private void runRound() {
    roundMillis = context.getMillis();
    publishLocalEdits();
    if (!isPaused() && !context.neighbors.isEmpty() && !mergeSlice()) {
      requestRound();
      if (context.getMillis() - writeMillis < BULK_WRITE_INTERVAL_MILLIS) {
        return;
      }
    }
    writeMillis = context.getMillis();
    if (isPaused()) {
      fetcher.recordProgress();
      timer.scheduleAt(pausedUntilMillis);
    } else {
      timer.scheduleAt(fetcher.checkProgress());
    }
    for (Connection connection : context.neighbors) {
      connection.inbox.acknowledgeIfDue();
      connection.flush();
      connection.outbox.drain();
      connection.flush();
    }
    deferredEdits.scheduleSlice();
    if (hasLiveEdits) {
      hasLiveEdits = false;
      throttle.suspendReading(roundMillis + ROUND_INTERVAL_MILLIS);
    }
  }

  /** Returns false if the slice ended before the work did. */
  private boolean mergeSlice() {
    long deadlineNanos = context.scheduler.getNanoTime() + SLICE_NANOS;
    List<Connection> connections = new ArrayList<>(context.neighbors);
    // The rotation keeps a busy link from starving the others.
    firstNeighborIndex = (firstNeighborIndex + 1) % connections.size();
    Collections.rotate(connections, firstNeighborIndex);
    boolean hasProgress = true;
    while (hasProgress && !isPaused()) {
      hasProgress = mergeEagerEdits(connections);
      for (Connection connection : connections) {
        hasProgress |= mergeNextBatch(connection);
        if (hasProgress && context.scheduler.getNanoTime() - deadlineNanos >= 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Merges the eager items at the heads of the streams in one call; returns whether any were. */
  private boolean mergeEagerEdits(List<Connection> connections) {
    clearStaged();
    int[] itemCounts = new int[connections.size()];
    for (int index = 0; index < itemCounts.length; index++) {
      itemCounts[index] = stageEagerItems(connections.get(index));
    }
    try {
      if (!mergeStaged()) {
        return false;
      }
    } catch (MalformedDataException e) {
      if (connections.size() == 1) {
        connections.getFirst().fail("invalid edit: " + e.getMessage());
      } else {
        for (Connection connection : connections) {
          mergeEagerEdits(List.of(connection));
        }
      }
      return true;
    }
    publishEdits(staged);
    clearStaged();
    boolean hasProgress = false;
    for (int index = 0; index < itemCounts.length; index++) {
      for (int count = 0; count < itemCounts[index]; count++) {
        connections.get(index).inbox.consumeItem();
        hasProgress = true;
      }
    }
    return hasProgress;
  }

  private int stageEagerItems(Connection connection) {
    int itemCount = 0;
    try {
      for (Inbox.Item item : connection.inbox.items) {
        if (connection.isClosed()
            || stagedBytes >= MAX_STAGED_BYTES
            || !(item instanceof Inbox.Edits edits)) {
          break;
        }
        stageEdits(connection, edits.message());
        itemCount++;
      }
    } catch (MalformedDataException e) {
      connection.fail(String.valueOf(e.getMessage()));
    }
    return itemCount;
  }

  /** Drops the held batches at the head of a stream, or merges one; returns whether it did. */
  private boolean mergeNextBatch(Connection connection) {
    Inbox inbox = connection.inbox;
    boolean hasProgress = false;
    while (!connection.isClosed()
        && !isPaused()
        && inbox.items.peek() instanceof Inbox.Announcement announcement) {
      Batch batch = announcement.batch;
      if (batch.isCoveredBy(context.version)) {
        inbox.consumeItem();
        hasProgress = true;
      } else {
        return (batch.hasBody() && mergeBatch(connection, batch)) || hasProgress;
      }
    }
    return hasProgress;
  }

  private boolean mergeBatch(Connection connection, Batch batch) {
    clearStaged();
    try {
      connection.inbox.prefetchEdits(context.replica.getWorker());
      stageBatch(batch);
      if (connection.inbox.announcedEditCount >= BULK_EDIT_COUNT) {
        context.listener.onBulkMerge();
      }
      if (!mergeStaged()) {
        return false;
      }
    } catch (MalformedDataException e) {
      connection.fail("invalid batch: " + e.getMessage());
      return true;
    }
    batch.to.forEachSite(context.version::raiseCounter);
    clearStaged();
    deferredEdits.postpone();
    publishItem(batch);
    connection.inbox.consumeItem();
    fetcher.recordProgress();
    return true;
  }

  /** Stages the new edits of a batch. Only a batch that overlaps the version is filtered. */
  private void stageBatch(Batch batch) {
    Counters held = new Counters();
    batch.from.forEachEntry(
        (site, counter) -> {
          int heldCounter = context.version.getCounter(site);
          if (heldCounter < counter) {
            throw new MalformedDataException(
                "gap in site "
                    + site
                    + ": firstCounter="
                    + (counter + 1)
                    + ", held "
                    + heldCounter);
          } else if (heldCounter > counter) {
            held.setCounter(site, heldCounter);
          }
        });
    staged.addAll(batch.takeEdits());
    if (held.size() > 0) {
      staged.removeIf(edit -> edit.lastCounter() <= held.getCounter(edit.site()));
    }
  }

  /** Stages the new edits. A duplicate costs the decoding of three fields and a few look-ups. */
  private void stageEdits(Connection connection, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 1, bytes.length);
    while (reader.hasRemaining()) {
      int byteCount = reader.readCount();
      int start = reader.getPosition();
      long site = reader.readLong();
      int firstCounter = reader.readInt(Edit.MAX_COUNTER);
      int lastCounter = firstCounter + reader.readInt(Edit.MAX_COUNTER - firstCounter);
      reader.advance(start + byteCount - reader.getPosition());
      connection.remoteVersion.raiseCounter(site, lastCounter);
      int held = stagedVersion.getCounter(site);
      if (held == 0) {
        held = context.version.getCounter(site);
      }
      if (lastCounter > held) {
        if (firstCounter != held + 1) {
          throw new MalformedDataException(
              "gap in site " + site + ": firstCounter=" + firstCounter + ", held " + held);
        }
        staged.add(Edit.parse(Arrays.copyOfRange(bytes, start, start + byteCount)));
        stagedVersion.setCounter(site, lastCounter);
        stagedBytes += byteCount;
      }
    }
  }

  private void clearStaged() {
    if (!staged.isEmpty()) {
      staged.clear();
      stagedVersion.clear();
      stagedBytes = 0;
    }
  }

  /**
   * Merges the staged edits. On a failure it publishes the prefix that took effect, then rethrows
   * if an edit is invalid, and otherwise pauses and returns false.
   */
  private boolean mergeStaged() {
    if (staged.isEmpty()) {
      return true;
    }
    try {
      context.replica.mergeEdits(List.copyOf(staged));
      return true;
    } catch (RuntimeException e) {
      Version merged = context.replica.getSendableVersion();
      staged.removeIf(edit -> edit.lastCounter() > merged.getCounter(edit.site()));
      publishEdits(staged);
      staged.clear();
      stagedVersion.clear();
      stagedBytes = 0;
      if (e instanceof MalformedDataException) {
        throw e;
      }
      if (!(e instanceof ArchiveUnavailableException)) {
        context.reportWarning("cannot store remote edits, and will retry: " + e);
      }
      pause(RETRY_MILLIS);
      return false;
    }
  }

  private void publishEdits(List<Edit> edits) {
    for (Edit edit : edits) {
      context.version.raiseCounter(edit.site(), edit.lastCounter());
    }
    if (!context.neighbors.isEmpty()) {
      for (Object item : Outbox.createItems(edits)) {
        publishItem(item);
      }
    }
  }

  private void publishItem(Object item) {
    for (Connection connection : context.neighbors) {
      connection.outbox.enqueue(item);
    }
  }
}
