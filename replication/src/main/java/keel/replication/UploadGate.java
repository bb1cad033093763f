package keel.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a backlog of unsent edits to one well-connected neighbour, which relays it, before the
 * streams to other such neighbours start. Each would otherwise fetch all of it from this peer, and
 * on a slow uplink this peer's own requests would queue behind those copies. The delay is bounded,
 * and the streams from the neighbours are not delayed.
 */
final class UploadGate {
  private static final long MAX_DELAY_MILLIS = 3000;
  private static final long POLL_MILLIS = 50;

  /**
   * Waiting streams start this long after the relay has confirmed most of the backlog, since it has
   * yet to receive the rest and to pass it on.
   */
  private static final long RELAY_MILLIS = 500;

  /** A neighbour with fewer links may be returning too, and have no one to relay to. */
  private static final int MIN_RELAY_NEIGHBOR_COUNT = 3;

  private final Context context;
  private final UnsentEdits unsentEdits;
  private final Timer timer;
  private final List<Connection> waiting = new ArrayList<>();
  private @Nullable Connection relay;
  private long releaseMillis;

  UploadGate(Context context, UnsentEdits unsentEdits) {
    this.context = context;
    this.unsentEdits = unsentEdits;
    this.timer = new Timer(context, this::releaseStreams);
  }

  /** Starts the stream to a neighbour, now or later. A stream that has started restarts now. */
  void startStream(Connection connection) {
    boolean wasWaiting = waiting.remove(connection);
    boolean hasBacklog = unsentEdits.getEditCount() >= Merger.BULK_EDIT_COUNT;
    if (hasBacklog) {
      releaseMillis = context.getMillis() + RELAY_MILLIS;
    }
    if (connection.outbox.hasStarted()
        || connection.neighborCount < MIN_RELAY_NEIGHBOR_COUNT
        || !(hasBacklog || (wasWaiting && context.getMillis() < releaseMillis))
        || context.getMillis() - connection.stateMillis >= MAX_DELAY_MILLIS) {
      connection.outbox.startExchange();
    } else if (isBetterRelay(connection)) {
      relay = connection;
      connection.outbox.startExchange();
    } else {
      waiting.add(connection);
      timer.scheduleAt(context.getMillis() + POLL_MILLIS);
    }
  }

  /** A relay that is far behind merges nothing until it has installed a checkpoint. */
  private boolean isBetterRelay(Connection connection) {
    return relay == null
        || relay.isClosed()
        || relay.isSuspect()
        || connection.getIdCount() - relay.getIdCount() >= Connection.CHECKPOINT_ID_COUNT;
  }

  private void releaseStreams() {
    waiting.removeIf(Connection::isClosed);
    for (Connection connection : List.copyOf(waiting)) {
      startStream(connection);
      connection.flush();
    }
  }
}
