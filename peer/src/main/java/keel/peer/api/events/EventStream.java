package keel.peer.api.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.TreeChange;
import keel.core.document.ChangeListener;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.JsonFields;
import keel.peer.people.People;
import keel.storage.Replica;
import keel.storage.ReplicaListener;

/**
 * {@code GET /events}: one server-sent event for each edit. Owned by the event loop.
 *
 * <p>Invariant: a subscriber that misses an event gets a reset before any later event. The only
 * buffers are the connection's and one open chunk, and nothing is added above the high-water mark.
 * The document computes executed forms only while somebody subscribes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
public final class EventStream implements Handler, ReplicaListener, ChangeListener {
  /** An edit with more changes is sent as a reset; encoding it would delay saves. */
  private static final int MAX_CHANGE_COUNT = 20_000;

  /** A long catch-up causes at most one reset in this interval. */
  private static final int SUSPENSION_MILLIS = 250;

  private static final int MAX_INTERVAL_MILLIS = 1000;
  private static final int CHUNK_BYTES = 16 << 10;
  private static final byte[] PREFIX = "data: ".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] SUFFIX = "\n\n".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] RESET = "{\"reset\":true}".getBytes(StandardCharsets.US_ASCII);

  private final class Subscriber {
    final Exchange exchange;
    final long intervalNanos;
    final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    boolean needsReset;
    boolean isFlushScheduled;
    long nextFlushNanos = System.nanoTime();

    Subscriber(Exchange exchange, int intervalMillis) {
      this.exchange = exchange;
      intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    }

    /** Sends the events of one interval, or of one turn of the event loop, in one system call. */
    void scheduleFlush() {
      if (!isFlushScheduled) {
        isFlushScheduled = true;
        long delayNanos = nextFlushNanos - System.nanoTime();
        if (delayNanos > 0) {
          eventLoop.schedule(this::flushEvents, delayNanos, TimeUnit.NANOSECONDS);
        } else {
          eventLoop.execute(this::flushEvents);
        }
      }
    }

    void flushEvents() {
      isFlushScheduled = false;
      nextFlushNanos = System.nanoTime() + intervalNanos;
      sendPendingReset();
      writeChunk();
      exchange.flushStream();
    }

    void sendEvent(byte[] json) {
      sendPendingReset();
      if (exchange.isWritable() && !needsReset) {
        appendEvent(json);
      } else {
        needsReset = true;
      }
      scheduleFlush();
    }

    void sendPendingReset() {
      if (needsReset && exchange.isWritable()) {
        needsReset = false;
        appendEvent(RESET);
      }
    }

    /** Events share a chunk, as passing one to the connection costs more than encoding it. */
    private void appendEvent(byte[] json) {
      if (json.length >= CHUNK_BYTES) {
        writeChunk();
        exchange.writeChunk(Unpooled.wrappedBuffer(PREFIX, json, SUFFIX));
        return;
      }
      chunk.writeBytes(PREFIX);
      chunk.writeBytes(json);
      chunk.writeBytes(SUFFIX);
      if (chunk.size() >= CHUNK_BYTES) {
        writeChunk();
      }
    }

    private void writeChunk() {
      if (chunk.size() > 0) {
        ByteBuf bytes = Unpooled.wrappedBuffer(chunk.toByteArray());
        chunk.reset();
        exchange.writeChunk(bytes);
      }
    }
  }

  private final EventLoop eventLoop;
  private final Replica replica;
  private final Supplier<People> people;
  private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
  private final EventRateLimit rateLimit = new EventRateLimit(System::nanoTime);
  private long sequence;
  private boolean isSuspended;

  public EventStream(EventLoop eventLoop, Replica replica, Supplier<People> people) {
    this.people = people;
    this.eventLoop = eventLoop;
    this.replica = replica;
    replica.addListener(this);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    Subscriber subscriber =
        new Subscriber(
            exchange, exchange.getIntParameter("intervalMillis", 0, 0, MAX_INTERVAL_MILLIS));
    subscribers.add(subscriber);
    updateChangeListener();
    exchange.setCloseListener(
        () -> {
          subscribers.remove(subscriber);
          // A close can be reported during an integration, which must keep its listener.
          eventLoop.execute(this::updateChangeListener);
        });
    exchange.setWritabilityListener(subscriber::scheduleFlush);
    addSequenceHeader(exchange);
    exchange.beginStream("text/event-stream; charset=utf-8");
    // Firefox reports the reply only with its first byte. Empty lines are no event.
    var _ = exchange.writeChunk(Unpooled.wrappedBuffer(SUFFIX));
    exchange.flushStream();
  }

  /** Lets the document merge without executed forms for a short time; a reset follows. */
  public void suspendEvents() {
    if (!isSuspended && !subscribers.isEmpty()) {
      isSuspended = true;
      updateChangeListener();
      eventLoop.schedule(this::resumeEvents, SUSPENSION_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void onDocumentReplaced() {
    updateChangeListener();
    resetSubscribers();
  }

  /** Marks a reply as reflecting exactly the events up to the current sequence number. */
  public void addSequenceHeader(Exchange exchange) {
    exchange.setReplyHeader("keel-sequence", Long.toString(sequence));
  }

  private void resumeEvents() {
    if (rateLimit.isExceeded()) {
      eventLoop.schedule(this::resumeEvents, SUSPENSION_MILLIS, TimeUnit.MILLISECONDS);
      resetSubscribers();
      return;
    }
    isSuspended = false;
    updateChangeListener();
    resetSubscribers();
  }

  private void updateChangeListener() {
    replica.getDocument().setChangeListener(subscribers.isEmpty() || isSuspended ? null : this);
  }

  @Override
  public int getMaxChangeCount() {
    return MAX_CHANGE_COUNT;
  }

  @Override
  public void onTextMergeStarted() {
    rateLimit.startMerge();
  }

  @Override
  public void onOverflow(Edit edit) {
    sequence++;
    resetSubscribers();
  }

  @Override
  public void onEdit(Edit edit, List<TreeChange> changes) {
    rateLimit.addEvent(changes);
    if (changes.size() > MAX_CHANGE_COUNT) {
      onOverflow(edit);
    } else {
      sendEvent(edit, changes);
    }
    if (rateLimit.isExceeded()) {
      suspendEvents();
    }
  }

  private void sendEvent(Edit edit, List<TreeChange> changes) {
    long editSequence = ++sequence;
    // Statements have no author, so a series of them does not rebuild the people for each.
    String author =
        edit.getEncodedAuthor().isEmpty() ? "" : people.get().formatAuthor(edit.getEncodedAuthor());
    byte[] event =
        JsonFields.encodeObject(
            json -> EventJson.writeEvent(json, editSequence, edit, author, changes));
    for (Subscriber subscriber : subscribers) {
      subscriber.sendEvent(event);
    }
  }

  private void resetSubscribers() {
    for (Subscriber subscriber : subscribers) {
      subscriber.needsReset = true;
      subscriber.scheduleFlush();
    }
  }
}
