package keel.replication;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.Executor;
import keel.core.MalformedDataException;
import keel.core.Version;

/**
 * The stream items from one neighbour that the {@link Merger} has not consumed. They are consumed
 * strictly in order, and acknowledged only then, so the sender's window bounds their size.
 */
final class Inbox {
  private static final int ACKNOWLEDGE_BYTES = Outbox.WINDOW_BYTES / 8;

  /** Decoded edits that wait are copied by each garbage collection, so they are few. */
  private static final int PREFETCH_ITEM_COUNT = 3;

  /** A stream item. */
  sealed interface Item {
    int getByteCount();
  }

  /** A whole {@link MessageType#EDITS} message. */
  record Edits(byte[] message) implements Item {
    @Override
    public int getByteCount() {
      return message.length;
    }
  }

  /** An announced batch. */
  static final class Announcement implements Item {
    final long index;
    final Batch batch;
    boolean isFetched;

    Announcement(long index, Batch batch) {
      this.index = index;
      this.batch = batch;
    }

    @Override
    public int getByteCount() {
      return batch.byteCount;
    }
  }

  final ArrayDeque<Item> items = new ArrayDeque<>();

  /** The suffix of the announcements in {@link #items} that the {@link Fetcher} has not decided. */
  final ArrayDeque<Announcement> unplanned = new ArrayDeque<>();

  /** The uncompressed size of the batches that were fetched and have not arrived. */
  long awaitedBytes;

  /** The uncompressed size of the batches in {@link #items} that were fetched. */
  private long fetchedBytes;

  /** The edits of the announcements in {@link #items}. */
  long announcedEditCount;

  /** The checkpoint advices since the last stream item. */
  int adviceCount;

  long adviceMillis;

  /** Whether the latest advice says that a checkpoint is faster than the edits. */
  boolean isCheckpointFaster;

  /** The {@link MessageType#CHECKPOINT_INSTALLED} messages sent to this neighbour. */
  long sentInstallCount;

  private final Connection connection;
  private final Map<Long, Batch> awaitedBodies = new HashMap<>();
  private long consumedCount;
  private long queuedBytes;
  private long unacknowledgedBytes;
  private boolean hasConsumedBatch;

  Inbox(Connection connection) {
    this.connection = connection;
  }

  void addEdits(byte[] message) {
    addItem(new Edits(message));
  }

  void addAnnouncement(Batch batch) {
    Announcement announcement = new Announcement(consumedCount + items.size(), batch);
    addItem(announcement);
    announcedEditCount += batch.editCount;
    batch.to.forEachSite(connection.remoteVersion::raiseCounter);
    unplanned.add(announcement);
  }

  /** Returns whether {@code version} lacks an announced edit. */
  boolean hasMissingBatch(Version version) {
    return items.stream()
        .anyMatch(item -> item instanceof Announcement next && !next.batch.isCoveredBy(version));
  }

  void resetPlan() {
    unplanned.clear();
    for (Item item : items) {
      if (item instanceof Announcement announcement) {
        unplanned.add(announcement);
      }
    }
  }

  private void addItem(Item item) {
    if (queuedBytes >= Outbox.WINDOW_BYTES || item.getByteCount() == 0) {
      throw new MalformedDataException(
          "stream item of " + item.getByteCount() + " bytes with " + queuedBytes + " bytes queued");
    }
    adviceCount = 0;
    queuedBytes += item.getByteCount();
    items.add(item);
  }

  void fetchBody(Announcement announcement) {
    announcement.isFetched = true;
    fetchedBytes += announcement.batch.byteCount;
    awaitedBytes += announcement.batch.byteCount;
    awaitedBodies.put(announcement.index, announcement.batch);
    connection.send(MessageType.FETCH.encodeMessage(announcement.index));
  }

  /** Returns the uncompressed size of the batches that have arrived and wait for the merge. */
  long getReadyBytes() {
    return Math.max(0, fetchedBytes - awaitedBytes);
  }

  void onBody(long index, byte[] body) {
    Batch batch = awaitedBodies.remove(index);
    if (batch == null) {
      throw new MalformedDataException("body of stream item " + index + ", which was not fetched");
    }
    awaitedBytes -= batch.byteCount;
    batch.setBody(body);
  }

  /** Starts to decode the next fetched batches after the head, while the head is merged. */
  void prefetchEdits(Executor worker) {
    Iterator<Item> iterator = items.iterator();
    iterator.next();
    for (int count = 0; count < PREFETCH_ITEM_COUNT && iterator.hasNext(); count++) {
      if (iterator.next() instanceof Announcement next && next.batch.hasBody()) {
        next.batch.prefetchEdits(worker);
      }
    }
  }

  void consumeItem() {
    Item item = items.remove();
    consumedCount++;
    queuedBytes -= item.getByteCount();
    unacknowledgedBytes += item.getByteCount();
    if (item instanceof Announcement announcement) {
      announcedEditCount -= announcement.batch.editCount;
      fetchedBytes -= announcement.isFetched ? announcement.batch.byteCount : 0;
      hasConsumedBatch = true;
      if (!unplanned.isEmpty() && unplanned.element().index == announcement.index) {
        unplanned.remove();
      }
    }
  }

  /** Acknowledges often enough to keep the window open and to let the sender free its batches. */
  void acknowledgeIfDue() {
    if (unacknowledgedBytes >= ACKNOWLEDGE_BYTES || (hasConsumedBatch && announcedEditCount == 0)) {
      unacknowledgedBytes = 0;
      hasConsumedBatch = false;
      connection.send(MessageType.ACKNOWLEDGE.encodeMessage(consumedCount));
    }
  }
}
