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
import keel.replication.member.Member;
import keel.replication.member.Placement;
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
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads heartbeats. Besides the periodic ones, a link gets one when its neighbour must
 * act on a change.
 *
 * <pre>
 * heartbeat = timestamps, distance flags, neighbour state, and if the sender holds the manual:
 *             device id, id count, placement, version digest, tree hash, route,
 *             the sender's unconfirmed sites with their confirmed counters,
 *             two ranges of the receiver's such sites whose history the sender stores,
 *             whether the sender awaits a heartbeat, to list further sites
 * </pre>
 */
final class Heartbeats {
  /** A far link becomes idle this long after the last edit, transfer or change of root. */
  private static final long ACTIVE_MILLIS = 15_000;

  /** The part of a heartbeat that does not wait for the next periodic one. */
  private record Urgent(
      boolean hasManual,
      boolean isComplete,
      boolean isParent,
      boolean acceptsEdits,
      boolean isActive,
      boolean isIdle,
      int distanceFlags,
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
  private final Map<Connection, Long> sentMillis = new HashMap<>();
  private long idCount;
  private long storedPartCount;
  private long rootId;

  /** The latest time at which one of the three fields above changed. */
  private long changeMillis;

  Heartbeats(
      Context context,
      Overlay overlay,
      SpanningTree tree,
      Streams streams,
      HistoryDownload history,
      UnsentEdits unsentEdits,
      DivergenceAlarm alarm) {
    this.context = context;
    this.overlay = overlay;
    this.tree = tree;
    this.streams = streams;
    this.history = history;
    this.unsentEdits = unsentEdits;
    this.alarm = alarm;
  }

  @Nullable String getDivergence() {
    return alarm.getMessage();
  }

  /** Sends a heartbeat on every link, or on those whose neighbour must act on a change. */
  void sendHeartbeats(boolean isPeriodic) {
    if (isPeriodic) {
      sent.keySet().removeIf(Connection::isClosed);
      sitesToConfirm.keySet().removeIf(Connection::isClosed);
      sentMillis.keySet().removeIf(Connection::isClosed);
    }
    recordChanges();
    for (Connection connection : context.neighbors) {
      Urgent urgent = getUrgent(connection);
      if ((isPeriodic && isDue(connection, urgent)) || !urgent.equals(sent.get(connection))) {
        queueHeartbeat(connection, MessageType.HEARTBEAT.startMessage());
        streams.openStreams(connection);
      }
      connection.flush();
    }
  }

  /** Asks each neighbour to confirm this device's edits now, also on an idle link. */
  void requestConfirmations() {
    for (Connection connection : context.neighbors) {
      queueHeartbeat(connection, MessageType.HEARTBEAT.startMessage(), true);
      connection.flush();
    }
  }

  private void recordChanges() {
    if (idCount != context.version.getIdCount()
        || storedPartCount != history.getStoredPartCount()
        || rootId != tree.getRootId()) {
      idCount = context.version.getIdCount();
      storedPartCount = history.getStoredPartCount();
      rootId = tree.getRootId();
      changeMillis = context.getMillis();
    }
  }

  private boolean isDue(Connection connection, Urgent urgent) {
    return !urgent.isIdle
        || context.getMillis() - sentMillis.getOrDefault(connection, Member.NEVER)
            >= Tuning.IDLE_HEARTBEAT_MILLIS - Tuning.HEARTBEAT_MILLIS;
  }

  private boolean isActive(Connection connection) {
    return !connection.isFar()
        || !context.replica.hasManual()
        || Math.min(context.getMillis() - changeMillis, connection.getAgeMillis()) < ACTIVE_MILLIS
        || connection.isTransferring()
        || connection.defersToGateway(Tuning.FALLBACK_MILLIS)
        || connection.isSuspect();
  }

  private Urgent getUrgent(Connection connection) {
    Replica replica = context.replica;
    boolean isActive = isActive(connection);
    return new Urgent(
        replica.hasManual(),
        replica.hasManual() && replica.isComplete(),
        connection.isParent,
        streams.acceptsEdits(connection),
        isActive,
        !isActive && !connection.remote.isActive(),
        connection.distance.encodeFlags(),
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
    sentMillis.put(connection, context.getMillis());
    connection.activeMillis =
        urgent.isActive ? Math.min(connection.activeMillis, context.getMillis()) : Long.MAX_VALUE;
    connection.roundTrip.writeTimestamps(
        writer, context.getMillis(), context.scheduler.getWallClockMillis());
    writer.writeByte(urgent.distanceFlags);
    int neighborCount = overlay.countResponsiveNeighbors();
    new NeighborState(
            urgent.hasManual,
            urgent.isComplete,
            neighborCount,
            connection.isSuspect(),
            urgent.isParent,
            urgent.acceptsEdits,
            urgent.isActive,
            urgent.isIdle,
            history.getStoredPartCount(),
            context.stalls.getAllowanceMillis())
        .writeTo(writer);
    if (context.replica.hasManual()) {
      writer.writeVarint(context.replica.getDeviceId());
      writer.writeVarint(context.version.getIdCount());
      tree.getPlacement().writeTo(writer);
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
    connection.distance.recordRoundTrip(connection.roundTrip.getLatestMillis());
    connection.distance.readFlags(reader);
    connection.remote = NeighborState.readFrom(reader);
    connection.unheardMillis =
        connection.remote.isLinkSuspect()
            ? Math.min(connection.unheardMillis, context.getMillis())
            : Long.MAX_VALUE;
    if (connection.remote.hasManual()) {
      int deviceId = reader.readInt(Integer.MAX_VALUE);
      long remoteIdCount = reader.readVarint();
      connection.sighting =
          new Sighting(
              Objects.requireNonNull(connection.member).address,
              deviceId,
              connection.link.getDeviceKey(),
              connection.roundTrip.getSightingMillis(),
              remoteIdCount,
              false,
              Placement.readFrom(reader));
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
