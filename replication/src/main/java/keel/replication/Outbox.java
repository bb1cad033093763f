package keel.replication;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The stream of edits to one neighbour.
 *
 * <p>Invariant: when an edit enters the stream, each of its causal predecessors is earlier in the
 * stream or known to be held by the neighbour. The stream is therefore the stored <i>difference</i>
 * up to some published version, then the <i>backlog</i> of what was published after it. A backlog
 * that outgrows its limit is reduced to counters and becomes the next difference, so a slow
 * neighbour costs bounded memory and keeps its link.
 */
final class Outbox {
  /** The uncompressed size of the stream items that may await acknowledgement. */
  static final int WINDOW_BYTES = 2 << 20;

  /** Edits of up to this size in all are sent at once; more are announced as batches. */
  static final int MAX_EAGER_BYTES = 16 << 10;

  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int EDIT_OVERHEAD_BYTES = 64;

  /**
   * A queued batch counts with this fraction of its size, since it is shared by all links and
   * usually compressed. Reading it from storage again would cost each link's peer far more.
   */
  private static final int BATCH_SIZE_DIVISOR = 8;

  private static final int READ_BYTES = 256 << 10;

  /** A smaller difference is merged in a few seconds, and then leaves no history gap. */
  private static final long MIN_CHECKPOINT_GAIN_BYTES = 32 << 20;

  /**
   * How many bytes of tables count as one byte of edits. By CPU time alone it would be about 6, but
   * the tables also take more bandwidth; see journal/heal-time.md.
   */
  private static final int TABLE_BYTES_PER_EDIT_BYTE = 3;

  /** After this many advices, a difference of any size is streamed. */
  private static final int MAX_SIZE_ADVICE_COUNT = 30;

  /**
   * Sends bulk edits to every neighbour instead of announcing them. That saves a round trip a hop,
   * but each peer receives them from most of its neighbours, uncompressed, so it is off. Turn it on
   * only for long round trips with spare bandwidth. See journal/replication-dissemination.md.
   */
  private static final boolean PUSHES_BATCHES = Boolean.getBoolean("keel.replication.push");

  private final Context context;
  private final Connection connection;

  /** Both queues hold {@link Edit}s and {@link Batch}es. */
  private final ArrayDeque<Object> difference = new ArrayDeque<>();

  private final ArrayDeque<Object> backlog = new ArrayDeque<>();
  private long backlogBytes;

  /** While not null, replaces the backlog: for each site, the counter that the stream reaches. */
  private @Nullable Counters deferred = new Counters();

  private @Nullable VersionExchange exchange;
  private long exchangeCount;
  private boolean isSynchronized;
  private int adviceCount;
  private long receivedInstallCount;
  private boolean isCheckpointAdvisedForSpeed;
  private Replica.@Nullable EditReader reader;
  private boolean isReading;

  private final ArrayDeque<Integer> unacknowledgedSizes = new ArrayDeque<>();
  private final Map<Long, Batch> announced = new HashMap<>();
  private long unacknowledgedBytes;
  private long itemCount;

  Outbox(Context context, Connection connection) {
    this.context = context;
    this.connection = connection;
  }

  /** Discards what is unsent, and asks for the neighbour's version. */
  void startExchange() {
    difference.clear();
    backlog.clear();
    backlogBytes = 0;
    reader = null;
    isReading = false;
    isSynchronized = false;
    deferred = new Counters();
    exchange = new VersionExchange(context.version, ++exchangeCount);
    connection.send(exchange.encodeQuery());
  }

  boolean hasStarted() {
    return exchangeCount > 0;
  }

  /** Returns whether the latest advice was that a checkpoint is faster than the edits. */
  boolean isCheckpointAdvisedForSpeed() {
    return isCheckpointAdvisedForSpeed;
  }

  void onCheckpointInstalled() {
    receivedInstallCount++;
    if (hasStarted()) {
      startExchange();
    }
  }

  void onSummary(ByteReader summary) {
    VersionExchange current = exchange;
    if (current == null || !current.acceptSummary(summary, connection.remoteVersion)) {
      return;
    }
    if (!current.isComplete()) {
      connection.send(current.encodeQuery());
      return;
    }
    Counters from = current.getLacking();
    if (deferred != null) {
      deferred.forEachEntry(from::lowerCounter);
    }
    deferred = from;
    exchange = null;
    isSynchronized = true;
    drain();
  }

  /** Appends a published {@link Edit} or {@link Batch}. */
  void enqueue(Object item) {
    if (deferred == null && backlogBytes > MAX_BACKLOG_BYTES) {
      Counters counters = new Counters();
      for (Object queued : backlog) {
        deferItem(queued, counters);
      }
      backlog.clear();
      backlogBytes = 0;
      deferred = counters;
    }
    if (deferred != null) {
      deferItem(item, deferred);
    } else if (!isHeldByNeighbor(item)) {
      backlog.add(item);
      backlogBytes += measureItem(item);
    }
  }

  private void deferItem(Object item, Counters counters) {
    if (item instanceof Edit edit) {
      counters.lowerCounter(edit.site(), edit.firstCounter() - 1);
    } else {
      ((Batch) item).from.forEachEntry(counters::lowerCounter);
    }
  }

  private boolean isHeldByNeighbor(Object item) {
    return item instanceof Edit edit
        ? edit.lastCounter() <= connection.remoteVersion.getCounter(edit.site())
        : ((Batch) item).isCoveredBy(connection.remoteVersion);
  }

  private static long measureItem(Object item) {
    return item instanceof Edit edit
        ? edit.bytes().length + EDIT_OVERHEAD_BYTES
        : ((Batch) item).byteCount / BATCH_SIZE_DIVISOR;
  }

  /** Sends as much as the window and the link allow. The caller flushes the connection. */
  void drain() {
    while (isSynchronized && unacknowledgedBytes < WINDOW_BYTES && connection.isWritable()) {
      if (!difference.isEmpty()) {
        sendItem(difference);
      } else if (reader != null) {
        readDifference(reader);
        return;
      } else if (deferred != null) {
        openDifference(deferred);
      } else if (!backlog.isEmpty()) {
        backlogBytes -= sendItem(backlog);
      } else {
        return;
      }
    }
  }

  /** Sends the first batch or the first run of edits, and returns the measure of what it took. */
  private long sendItem(ArrayDeque<Object> queue) {
    if (queue.element() instanceof Batch batch) {
      queue.remove();
      if (isHeldByNeighbor(batch)) {
        return measureItem(batch);
      }
      if (PUSHES_BATCHES) {
        ByteWriter writer = MessageType.EDITS.startMessage(batch.byteCount);
        writer.writeBytes(batch.getPayload());
        sendStreamMessage(writer.toByteArray(), writer.size());
      } else {
        announced.put(itemCount, batch);
        sendStreamMessage(batch.getAnnouncement(), batch.byteCount);
      }
      return measureItem(batch);
    }
    ByteWriter writer = MessageType.EDITS.startMessage(1024);
    long measure = 0;
    while (writer.size() < MAX_EAGER_BYTES && queue.peek() instanceof Edit edit) {
      queue.remove();
      measure += measureItem(edit);
      if (!isHeldByNeighbor(edit)) {
        EditCodec.writeEdit(writer, edit);
      }
    }
    if (writer.size() > 1) {
      sendStreamMessage(writer.toByteArray(), writer.size());
    }
    return measure;
  }

  private void sendStreamMessage(byte[] message, int byteCount) {
    itemCount++;
    unacknowledgedSizes.add(byteCount);
    unacknowledgedBytes += byteCount;
    connection.send(message);
  }

  private void openDifference(Counters streamed) {
    deferred = null;
    Counters from = new Counters();
    Counters to = new Counters();
    streamed.forEachEntry(
        (site, counter) -> {
          int held = Math.max(counter, connection.remoteVersion.getCounter(site));
          if (held < context.version.getCounter(site)) {
            from.setCounter(site, held);
            to.setCounter(site, context.version.getCounter(site));
          }
        });
    if (to.size() == 0) {
      adviceCount = 0;
      return;
    }
    if (adviceCount < MAX_SIZE_ADVICE_COUNT && isCheckpointFaster(from, to)) {
      adviseCheckpoint(true);
      return;
    }
    reader = context.replica.openEditReader(new Replica.EditRange(from, to));
    if (reader == null) {
      adviseCheckpoint(false);
    }
  }

  /**
   * Compares merging the difference with installing a checkpoint and reapplying the edits that only
   * the neighbour has.
   */
  private boolean isCheckpointFaster(Counters from, Counters to) {
    long lackingIdCount = to.getIdCount() - from.getIdCount();
    long differenceBytes = context.replica.estimateEditBytes(lackingIdCount);
    if (differenceBytes <= MIN_CHECKPOINT_GAIN_BYTES) {
      return false;
    }
    long sharedIdCount = context.version.getIdCount() - lackingIdCount;
    long reappliedIdCount = Math.max(0, connection.getIdCount() - sharedIdCount);
    double savedBytes = differenceBytes * (1 - reappliedIdCount / (double) lackingIdCount);
    return savedBytes
        > Math.max(
            MIN_CHECKPOINT_GAIN_BYTES,
            context.replica.getCheckpointBytes() / TABLE_BYTES_PER_EDIT_BYTE);
  }

  private void readDifference(Replica.EditReader source) {
    if (isReading) {
      return;
    }
    isReading = true;
    long exchangeNumber = exchangeCount;
    context.awaitResult(
        source
            .readEdits(READ_BYTES)
            .thenApplyAsync(Outbox::createItems, context.replica.getWorker()),
        items -> {
          if (exchangeNumber == exchangeCount && !connection.isClosed()) {
            onDifferenceRead(items);
            connection.flush();
          }
        },
        failure -> {
          if (exchangeNumber == exchangeCount && !connection.isClosed()) {
            context.reportWarning("cannot read edits for a neighbour: " + failure.getMessage());
            adviseCheckpoint(false);
            connection.flush();
          }
        });
  }

  /** Returns {@code edits} as stream items: themselves if they are few, else batches. */
  static List<?> createItems(List<Edit> edits) {
    return EditCodec.sumBytes(edits) > MAX_EAGER_BYTES ? Batch.splitEdits(edits) : edits;
  }

  private void onDifferenceRead(List<?> items) {
    isReading = false;
    if (items.isEmpty()) {
      reader = null;
      adviceCount = 0;
    }
    difference.addAll(items);
    drain();
  }

  /** Suspends the stream, and compares versions again once the neighbour may have caught up. */
  private void adviseCheckpoint(boolean isFaster) {
    isCheckpointAdvisedForSpeed = isFaster;
    isSynchronized = false;
    connection.send(
        MessageType.CHECKPOINT_ADVICE.encodeMessage(isFaster ? 1 : 0, receivedInstallCount));
    long exchangeNumber = exchangeCount;
    context.scheduler.schedule(
        () -> {
          if (exchangeNumber == exchangeCount && !connection.isClosed()) {
            startExchange();
            connection.flush();
          }
        },
        Math.min(100L * ++adviceCount, 1000));
  }

  void onFetch(long index) {
    Batch batch = announced.remove(index);
    if (batch == null) {
      throw new MalformedDataException("fetch of stream item " + index + ", which is not on offer");
    }
    context.awaitResult(
        batch.getBody(context.replica.getWorker()),
        body -> connection.sendNow(MessageType.BODY.encodeWithPayload(index, body)),
        failure -> connection.fail("cannot compress edits: " + failure));
  }

  void onAcknowledge(long consumedCount) {
    if (consumedCount > itemCount) {
      throw new MalformedDataException(consumedCount + " items acknowledged of " + itemCount);
    }
    for (long index = itemCount - unacknowledgedSizes.size(); index < consumedCount; index++) {
      unacknowledgedBytes -= unacknowledgedSizes.remove();
      if (!announced.isEmpty()) {
        announced.remove(index);
      }
    }
    drain();
  }
}
