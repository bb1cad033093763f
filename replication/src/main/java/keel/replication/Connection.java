package keel.replication;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * One link or connection attempt: what is known about its other end, its two edit streams, and the
 * fragmentation of messages that exceed a frame.
 */
final class Connection {
  /** Without a frame for this long, the link is suspect: it stays open, but its peer is probed. */
  static final long SUSPECT_MILLIS = 1200;

  /** A peer that lacks this many ids will probably install a checkpoint instead of merging. */
  static final long CHECKPOINT_ID_COUNT = 700_000;

  private static final int FRAGMENT_BYTES = 256 << 10;
  private static final int FRAGMENT_HEADER_BYTES = 2;

  /** The states, in order. */
  enum State {
    CONNECTING,
    HANDSHAKING,
    AWAITING_HELLO,
    ESTABLISHED,
    CLOSED
  }

  final Link link;

  /** The member that this peer dialed; null for an accepted link. */
  final @Nullable Member dialed;

  /** A lower bound of the neighbour's version, from what it has sent. */
  final Counters remoteVersion = new Counters();

  final Outbox outbox;
  final Inbox inbox;

  State state = State.CONNECTING;
  long stateMillis;
  long receivedMillis;

  /** The member at the advertised address; set by the hello. */
  @Nullable Member member;

  long instanceId;
  boolean hasManual;
  boolean hasMemoryArea;
  int neighborCount;

  /** The number of members that this peer knew when it last sent some because of few neighbours. */
  int gossipedMemberCount;

  /** The site whose counter the neighbour asks for in heartbeats. */
  long siteToConfirm;

  /** The version query that waits for this peer's join or for the {@link ExchangeGate}. */
  byte @Nullable [] deferredQuery;

  private final Context context;
  private final Consumer<Connection> onClosed;
  private final ArrayDeque<byte[]> unsentMessages = new ArrayDeque<>(2);
  private final List<byte[]> fragments = new ArrayList<>();
  private int unsentOffset;
  private long fragmentByteCount;
  private boolean needsFlush;

  Connection(Context context, Link link, @Nullable Member dialed, Consumer<Connection> onClosed) {
    this.context = context;
    this.link = link;
    this.dialed = dialed;
    this.onClosed = onClosed;
    this.stateMillis = context.getMillis();
    this.receivedMillis = stateMillis;
    this.outbox = new Outbox(context, this);
    this.inbox = new Inbox(this);
  }

  void setState(State newState) {
    state = newState;
    stateMillis = context.getMillis();
    receivedMillis = stateMillis;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean isSuspect() {
    return context.getMillis() - receivedMillis >= SUSPECT_MILLIS;
  }

  /** Returns the size of the neighbour's version in its latest heartbeat. */
  long getIdCount() {
    return member == null ? 0 : member.idCount;
  }

  boolean isWritable() {
    return !isClosed() && unsentMessages.isEmpty() && link.isWritable();
  }

  /** Queues a message of any size; {@link #flush} writes it. */
  void send(byte[] message) {
    if (unsentMessages.isEmpty() && message.length <= FRAGMENT_BYTES) {
      sendFrame(message);
    } else if (!isClosed()) {
      unsentMessages.add(message);
    }
  }

  void sendNow(byte[] message) {
    send(message);
    flush();
  }

  void flush() {
    while (!unsentMessages.isEmpty() && !isClosed() && link.isWritable()) {
      byte[] message = unsentMessages.element();
      int byteCount = Math.min(FRAGMENT_BYTES, message.length - unsentOffset);
      boolean isLast = unsentOffset + byteCount == message.length;
      sendFrame(
          ByteBuffer.allocate(FRAGMENT_HEADER_BYTES + byteCount)
              .put((byte) MessageType.FRAGMENT.ordinal())
              .put((byte) (isLast ? 1 : 0))
              .put(message, unsentOffset, byteCount)
              .array());
      unsentOffset = isLast ? 0 : unsentOffset + byteCount;
      if (isLast) {
        unsentMessages.remove();
      }
    }
    if (needsFlush) {
      needsFlush = false;
      link.flush();
    }
  }

  private void sendFrame(byte[] frame) {
    if (!isClosed()) {
      context.sentByteCount += frame.length;
      needsFlush = true;
      link.send(frame);
    }
  }

  /** Returns the message that {@code frame} is or completes, or null if fragments are to follow. */
  byte @Nullable [] assembleMessage(byte[] frame) {
    if (frame.length < FRAGMENT_HEADER_BYTES
        || frame[0] != MessageType.FRAGMENT.ordinal()
        || state != State.ESTABLISHED) {
      return frame;
    }
    fragmentByteCount += frame.length - FRAGMENT_HEADER_BYTES;
    if (fragmentByteCount > EditCodec.MAX_PAYLOAD_BYTES) {
      throw new MalformedDataException("message exceeds " + EditCodec.MAX_PAYLOAD_BYTES + " bytes");
    }
    fragments.add(frame);
    if (frame[1] == 0) {
      return null;
    }
    ByteBuffer message = ByteBuffer.allocate((int) fragmentByteCount);
    for (byte[] fragment : fragments) {
      message.put(fragment, FRAGMENT_HEADER_BYTES, fragment.length - FRAGMENT_HEADER_BYTES);
    }
    fragments.clear();
    fragmentByteCount = 0;
    return message.array();
  }

  /** Returns whether a fragmented message is arriving. */
  boolean isReceivingFragments() {
    return !fragments.isEmpty() && !isSuspect();
  }

  void close() {
    if (!isClosed()) {
      state = State.CLOSED;
      link.close();
      onClosed.accept(this);
    }
  }

  /** Closes the link and keeps this peer from dialing its other end for about {@code millis}. */
  void closeAndBackOff(long millis) {
    for (Member known : new Member[] {dialed, member}) {
      if (known != null) {
        known.dialAfterMillis = context.getMillis() + context.addJitter(millis);
      }
    }
    close();
  }

  /** Reports a fault of this link, and closes it. */
  void fail(String reason) {
    context.reportWarning("closed the link to " + this + ": " + reason);
    closeAndBackOff(2000);
  }

  @Override
  public String toString() {
    return member != null ? member.address.toString() : link.getRemoteHost();
  }
}
