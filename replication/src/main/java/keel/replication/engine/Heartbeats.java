package keel.replication.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.EditRange;
import keel.replication.Replica;
import keel.replication.catchup.HistoryDownload;
import keel.replication.member.Sighting;
import keel.replication.overlay.Overlay;
import keel.replication.overlay.Route;
import keel.replication.overlay.SpanningTree;
import keel.replication.stream.Streams;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import keel.replication.wire.NeighborState;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads heartbeats. Besides the periodic ones, a link gets one when its neighbour must
 * act on a change.
 *
 * <pre>
 * heartbeat = timestamps, neighbour state, and if the sender holds the manual:
 *             device id, id count, version digest, tree hash, route,
 *             the sender's unconfirmed sites with their confirmed counters,
 *             two ranges of the receiver's such sites whose history the sender stores,
 *             whether the sender awaits a heartbeat, to list further sites
 * </pre>
 */
final class Heartbeats {
  /** The part of a heartbeat that does not wait for the next periodic one. */
  private record Urgent(
      boolean hasManual,
      boolean isComplete,
      boolean isParent,
      boolean acceptsEdits,
      long historyPartCount,
      List<Long> path) {}

  private final Context context;
  private final Overlay overlay;
  private final SpanningTree tree;
  private final Streams streams;
  private final HistoryDownload history;
  private final UnsentEdits unsentEdits;
  private final DivergenceAlarm alarm;
  private final Map<Connection, Urgent> sent = new HashMap<>();
  private final Map<Connection, Counters> sitesToConfirm = new HashMap<>();

  Heartbeats(
      Context context,
      Overlay overlay,
      SpanningTree tree,
      Streams streams,
      HistoryDownload history,
      UnsentEdits unsentEdits) {
    this.context = context;
    this.overlay = overlay;
    this.tree = tree;
    this.streams = streams;
    this.history = history;
    this.unsentEdits = unsentEdits;
    this.alarm = new DivergenceAlarm(context);
  }

  @Nullable String getDivergence() {
    return alarm.getMessage();
  }

  /** Sends a heartbeat on every link, or on those whose neighbour must act on a change. */
  void sendHeartbeats(boolean isPeriodic) {
    if (isPeriodic) {
      sent.keySet().removeIf(Connection::isClosed);
      sitesToConfirm.keySet().removeIf(Connection::isClosed);
    }
    for (Connection connection : context.neighbors) {
      if (isPeriodic || !getUrgent(connection).equals(sent.get(connection))) {
        queueHeartbeat(connection, MessageType.HEARTBEAT.startMessage());
        streams.openStreams(connection);
      }
      connection.flush();
    }
  }

  private Urgent getUrgent(Connection connection) {
    Replica replica = context.replica;
    return new Urgent(
        replica.hasManual(),
        replica.hasManual() && replica.isComplete(),
        connection.isParent,
        streams.acceptsEdits(connection),
        connection.isInTree() ? history.getStoredPartCount() : 0,
        tree.getPath());
  }

  /** Appends a heartbeat to the start of a message in {@code writer}, and queues the result. */
  void queueHeartbeat(Connection connection, ByteWriter writer) {
    queueHeartbeat(connection, writer, false);
  }

  private void queueHeartbeat(Connection connection, ByteWriter writer, boolean awaitsReply) {
    Urgent urgent = getUrgent(connection);
    sent.put(connection, urgent);
    connection.roundTrip.writeTimestamps(
        writer, context.getMillis(), context.scheduler.getWallClockMillis());
    int neighborCount = overlay.countResponsiveNeighbors();
    new NeighborState(
            urgent.hasManual,
            urgent.isComplete,
            neighborCount,
            connection.isSuspect(),
            urgent.isParent,
            urgent.acceptsEdits,
            history.getStoredPartCount())
        .writeTo(writer);
    if (context.replica.hasManual()) {
      writer.writeVarint(context.replica.getDeviceId());
      writer.writeVarint(context.version.getIdCount());
      alarm.writeHashes(writer);
      tree.getOfferedRoute(connection).writeTo(writer);
      unsentEdits.listUnconfirmedSites().writeTo(writer);
      history
          .listStoredRanges(sitesToConfirm.getOrDefault(connection, new Counters()))
          .forEach(range -> EditRanges.writeRange(writer, range));
      writer.writeByte(awaitsReply ? 1 : 0);
    }
    connection.send(writer.toByteArray());
  }

  void readHeartbeat(Connection connection, ByteReader reader) {
    connection.roundTrip.readTimestamps(
        reader, context.getMillis(), context.scheduler.getWallClockMillis());
    connection.remote = NeighborState.readFrom(reader);
    connection.unheardMillis =
        connection.remote.isLinkSuspect()
            ? Math.min(connection.unheardMillis, context.getMillis())
            : Long.MAX_VALUE;
    if (connection.remote.hasManual()) {
      int deviceId = reader.readInt(Integer.MAX_VALUE);
      long idCount = reader.readVarint();
      connection.sighting =
          new Sighting(
              Objects.requireNonNull(connection.member).address,
              deviceId,
              connection.link.getDeviceKey(),
              connection.roundTrip.getSightingMillis(),
              idCount,
              false);
      overlay.table.recordSighting(connection.sighting);
      alarm.compareHashes(connection, reader);
      tree.onRoute(connection, Route.readFrom(reader));
      sitesToConfirm.put(connection, Counters.readFrom(reader));
      boolean hasFurtherSites =
          unsentEdits.confirmEdits(
              List.of(EditRanges.readRange(reader), EditRanges.readRange(reader)),
              listConfirmableGaps());
      boolean awaitsReply = reader.readInt(1) == 1;
      if ((hasFurtherSites || awaitsReply)
          && connection.getState() == Connection.State.ESTABLISHED) {
        queueHeartbeat(connection, MessageType.HEARTBEAT.startMessage(), hasFurtherSites);
      }
    }
  }

  /** Returns the history gaps whose edits no local file has. Salvage outdates the cached gaps. */
  private List<EditRange> listConfirmableGaps() {
    return unsentEdits.getEditCount() == 0
            || history.listGaps().isEmpty()
            || context.replica.isSalvagingHistory()
        ? List.of()
        : context.replica.listHistoryGaps();
  }
}
