package keel.replication;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Delays the version exchange of surplus links while this peer merges a backlog. Many peers probe a
 * laptop that is away and all reach it when it returns; each link would announce the same backlog
 * and ask for the laptop's own, on the thread that is the bottleneck. The links stay open, so a
 * link that is the only way to some edits is late by a bounded time, never lost. A link between
 * peers of very different versions is not delayed, since a checkpoint transfer may wait for it.
 */
final class ExchangeGate {
  private static final long MAX_DELAY_MILLIS = 1500;
  private static final long POLL_MILLIS = 50;

  private final Context context;
  private final Merger merger;
  private final Consumer<Connection> startExchange;
  private final Timer timer;
  private final ArrayDeque<Connection> waiting = new ArrayDeque<>();

  ExchangeGate(Context context, Merger merger, Consumer<Connection> startExchange) {
    this.context = context;
    this.merger = merger;
    this.startExchange = startExchange;
    this.timer = new Timer(context, this::releaseLinks);
  }

  /** Starts the exchange with a new neighbour, now or later. */
  void addNeighbor(Connection connection) {
    waiting.add(connection);
    long lead = connection.getIdCount() - context.version.getIdCount();
    if (isSaturated() && Math.abs(lead) < Connection.CHECKPOINT_ID_COUNT) {
      timer.scheduleAt(context.getMillis() + POLL_MILLIS);
    } else {
      waiting.removeLast();
      startExchange.accept(connection);
    }
  }

  boolean isWaiting(Connection connection) {
    return waiting.contains(connection);
  }

  private void releaseLinks() {
    while (!waiting.isEmpty()
        && (!isSaturated()
            || context.getMillis() - waiting.element().stateMillis >= MAX_DELAY_MILLIS)) {
      Connection connection = waiting.remove();
      if (!connection.isClosed()) {
        startExchange.accept(connection);
      }
    }
    if (!waiting.isEmpty()) {
      timer.scheduleAt(context.getMillis() + POLL_MILLIS);
    }
  }

  private boolean isSaturated() {
    int activeCount = 0;
    for (Connection connection : context.neighbors) {
      activeCount += connection.isSuspect() || isWaiting(connection) ? 0 : 1;
    }
    return activeCount >= Overlay.MIN_NEIGHBOR_COUNT
        && merger.getPendingEditCount() >= Merger.BULK_EDIT_COUNT;
  }
}
