package keel.replication;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.replication.Connection.State;
import org.jspecify.annotations.Nullable;

/**
 * The replication state machine of one peer: it dispatches link events and timers to the parts of
 * this package. Every method runs on the scheduler's thread.
 */
public final class Replicator implements LinkListener {
  /** The largest payload of {@link #broadcastEphemeral}. */
  public static final int MAX_EPHEMERAL_BYTES = 4096;

  private static final long HEARTBEAT_MILLIS = 500;
  private static final long REPLACEMENT_GRACE_MILLIS = 50;

  private final Context context;
  private final Overlay overlay;
  private final MemberDirectory directory;
  private final Merger merger;
  private final DeferredEditApplier deferredEdits;
  private final MessageDispatcher dispatcher;
  private final UnsentEdits unsentEdits = new UnsentEdits();
  private final Heartbeats heartbeats;
  private final CheckpointServer checkpointServer;
  private final CheckpointClient checkpointClient;
  private final HistoryTransfer history;
  private final EphemeralBroadcast ephemeral;
  private final Timer timer;

  private @Nullable Transport transport;
  private @Nullable PeerAddress advertisedAddress;
  private boolean isOnline = true;
  private long heartbeatMillis;

  /** Creates a replicator that opens no link until {@link #start}. */
  public Replicator(
      Replica replica,
      AddressStore addressStore,
      Scheduler scheduler,
      RandomGenerator random,
      ReplicationListener listener) {
    this.context = new Context(replica, scheduler, random, listener);
    this.overlay = new Overlay(context, this::onNeighborRemoved);
    ReadThrottle throttle = new ReadThrottle(context);
    this.deferredEdits = new DeferredEditApplier(context);
    this.merger = new Merger(context, throttle, deferredEdits);
    this.directory = new MemberDirectory(context, overlay, unsentEdits, addressStore);
    this.heartbeats = new Heartbeats(context, unsentEdits);
    this.checkpointServer = new CheckpointServer(context);
    this.checkpointClient = new CheckpointClient(context, merger);
    this.history = new HistoryTransfer(context);
    this.ephemeral = new EphemeralBroadcast(context);
    this.timer = new Timer(context, this::runMaintenance);
    this.dispatcher =
        new MessageDispatcher(
            context,
            merger,
            throttle,
            checkpointServer,
            checkpointClient,
            history,
            ephemeral,
            new UploadGate(context, unsentEdits),
            this::handleOverlayMessage);
    if (replica.hasManual()) {
      context.version.raiseCounters(replica.getSendableVersion());
      unsentEdits.countStoredEdits(context);
    }
  }

  /**
   * Returns the addresses in the state of an {@link AddressStore}, most recently seen first.
   *
   * @throws MalformedDataException if {@code state} is corrupt or too new
   */
  public static List<PeerAddress> listStoredAddresses(byte[] state) {
    return listStoredMembers(state, 0).stream().map(ReplicationStatus.Member::address).toList();
  }

  /** As {@link #listStoredAddresses}, with each member's lag behind {@code idCount} ids. */
  public static List<ReplicationStatus.Member> listStoredMembers(byte[] state, long idCount) {
    return MemberDirectory.listStoredMembers(state, idCount);
  }

  /**
   * Starts to connect.
   *
   * @param advertisedAddress where this peer listens; other peers replace a wildcard host by the
   *     address that they observe
   */
  public void start(Transport transport, PeerAddress advertisedAddress) {
    this.transport = transport;
    this.advertisedAddress = advertisedAddress;
    heartbeatMillis = context.getMillis();
    timer.scheduleAt(0);
    // Loading the native library takes tens of milliseconds, which a heal should not wait for.
    context
        .replica
        .getWorker()
        .execute(() -> EditCodec.decompress(EditCodec.compress(new byte[1]), 1));
  }

  /** Closes all links, saves the addresses and stops the timers. */
  public void stop() {
    transport = null;
    overlay.closeAll(false);
    checkpointClient.stop();
    directory.saveState();
  }

  /** Adds an address to try: from an invitation, the command line or discovery. */
  public void addAddress(PeerAddress address) {
    Member member = overlay.table.getOrAdd(address);
    if (member.instanceId == overlay.instanceId) {
      // The address was this peer's own, but DHCP may since have given it to another peer.
      member.instanceId = 0;
      timer.scheduleAt(0);
    }
    if (!member.isSeed) {
      member.isSeed = true;
      timer.scheduleAt(0);
    }
  }

  /** While offline, the peer closes and refuses all links. */
  public void setOnline(boolean isOnline) {
    this.isOnline = isOnline;
    if (!isOnline) {
      overlay.closeAll(true);
    }
    timer.scheduleAt(0);
  }

  /** Sends a local edit. Call it for each one, in order, once the edit is durable. */
  public void publishLocalEdit(Edit edit) {
    merger.addLocalEdit(edit);
    if (unsentEdits.addEdit(edit)) {
      directory.saveState();
    }
  }

  /** Reports that a checkpoint has advanced the replica's version, or has completed a join. */
  public void onDocumentReplaced() {
    merger.publishLocalEdits();
    context.version.raiseCounters(context.replica.getSendableVersion());
    for (Connection connection : context.neighbors) {
      connection.send(heartbeats.encodeHeartbeat(connection));
      dispatcher.startExchange(connection);
    }
    merger.resume();
    directory.saveState();
    context.listener.onCheckpointInstalled();
  }

  /** Reports that remote edits which the replica refused should be tried again. */
  public void onRemoteEditsUnblocked() {
    merger.resume();
  }

  /** Sends {@code payload} to the reachable peers, without order, storage or retry. */
  public void broadcastEphemeral(byte[] payload) {
    if (payload.length > MAX_EPHEMERAL_BYTES) {
      throw new IllegalArgumentException(
          "payload has " + payload.length + " bytes; expected at most " + MAX_EPHEMERAL_BYTES);
    }
    ephemeral.broadcast(payload);
  }

  /** Returns the status, in time proportional to the number of links. */
  public ReplicationStatus getStatus() {
    long pendingEditCount = merger.getPendingEditCount();
    return new ReplicationStatus(
        isOnline,
        overlay.countResponsiveNeighbors(),
        isCatchingUp(),
        pendingEditCount,
        unsentEdits.getEditCount(),
        checkpointClient.getTransfer(),
        heartbeats.getDivergence(),
        context.sentByteCount,
        context.receivedByteCount);
  }

  private boolean isCatchingUp() {
    boolean isAdvised = false;
    for (Connection connection : context.neighbors) {
      isAdvised |= checkpointClient.isAdvising(connection);
    }
    return isAdvised
        || !context.replica.hasManual()
        || checkpointClient.isDownloading()
        || merger.isPaused()
        || merger.getPendingEditCount() > 0;
  }

  /** Returns the other known devices, most recently seen first. */
  public List<ReplicationStatus.Member> listMembers() {
    return directory.listMembers();
  }

  @Override
  public void onLinkConnected(Link link) {
    Connection connection = overlay.findConnection(link);
    if (connection != null && connection.state == State.CONNECTING) {
      if (overlay.isRedundant(connection)) {
        connection.close();
      } else {
        connection.setState(State.HANDSHAKING);
      }
    }
  }

  @Override
  public void onLinkOpened(Link link) {
    Connection attempt = overlay.findConnection(link);
    if (attempt == null) {
      Connection accepted = overlay.addConnection(link, null);
      accepted.setState(State.AWAITING_HELLO);
      if (!isActive()) {
        overlay.dismiss(accepted);
      }
    } else if (attempt.dialed != null && overlay.findNeighbor(attempt.dialed) != null) {
      // A peer that was only paused is about to speak on the old link too.
      context.scheduler.schedule(() -> greetAsDialer(attempt), REPLACEMENT_GRACE_MILLIS);
    } else {
      greetAsDialer(attempt);
    }
  }

  private boolean isActive() {
    return transport != null && isOnline;
  }

  private void greetAsDialer(Connection attempt) {
    if (attempt.isClosed() || overlay.isRedundant(attempt)) {
      attempt.close();
    } else {
      attempt.setState(State.AWAITING_HELLO);
      sendHello(attempt);
      attempt.flush();
    }
  }

  private void sendHello(Connection connection) {
    connection.send(
        heartbeats.encodeHello(
            connection, overlay.instanceId, Objects.requireNonNull(advertisedAddress)));
  }

  @Override
  public void onFrameReceived(Link link, byte[] frame) {
    Connection connection = overlay.findConnection(link);
    if (connection != null) {
      context.receivedByteCount += frame.length;
      connection.receivedMillis = context.getMillis();
      dispatcher.handleFrame(connection, frame);
    }
  }

  @Override
  public void onLinkWritable(Link link) {
    merger.requestRound();
  }

  @Override
  public void onLinkClosed(Link link) {
    Connection connection = overlay.findConnection(link);
    if (connection != null) {
      overlay.onFailure(connection);
      timer.scheduleAt(context.getMillis() + 50);
    }
  }

  private void handleOverlayMessage(Connection connection, MessageType type, ByteReader reader) {
    switch (type) {
      case HELLO -> onHello(connection, reader);
      case HEARTBEAT -> onHeartbeat(connection, reader);
      case GOODBYE -> overlay.onGoodbye(connection);
      case MEMBERS -> onMembers(reader);
      default -> throw new IllegalArgumentException(type + " is not an overlay message");
    }
  }

  private void onHello(Connection connection, ByteReader reader) {
    if (connection.dialed == null) {
      sendHello(connection);
      connection.flush();
    }
    if (overlay.admit(connection, heartbeats.readHello(connection, reader, overlay.table))) {
      if (context.replica.hasManual()) {
        dispatcher.addNeighbor(connection);
      }
      checkpointClient.maintainDownload();
      if (!directory.hasSavedMembers()) {
        timer.scheduleAt(0);
      }
    }
  }

  /**
   * A heartbeat in the second half of the interval brings this peer's own forward. All peers then
   * send at the same moment, so an idle one wakes for one burst and not for each link.
   */
  private void onHeartbeat(Connection connection, ByteReader reader) {
    heartbeats.readHeartbeat(connection, reader);
    long now = context.getMillis();
    if (now < heartbeatMillis && heartbeatMillis - now < HEARTBEAT_MILLIS / 2) {
      heartbeatMillis = now;
      timer.scheduleAt(0);
    }
  }

  private void onMembers(ByteReader reader) {
    overlay.table.mergeMembers(reader, context.scheduler.getWallClockMillis());
    if (context.neighbors.size() < Overlay.MIN_NEIGHBOR_COUNT) {
      timer.scheduleAt(0);
    }
  }

  private void onNeighborRemoved(Connection connection) {
    merger.onNeighborRemoved(connection);
    checkpointServer.closeUpload(connection);
    history.onNeighborRemoved(connection);
    timer.scheduleAt(0);
  }

  private void runMaintenance() {
    Transport activeTransport = transport;
    if (activeTransport == null || advertisedAddress == null) {
      return;
    }
    long now = context.getMillis();
    if (now >= heartbeatMillis) {
      if (now - heartbeatMillis > HEARTBEAT_MILLIS / 2) {
        overlay.discountPause(now - heartbeatMillis);
      }
      heartbeatMillis = now + HEARTBEAT_MILLIS;
      directory.gossipMembers(now);
      sendHeartbeats();
      deferredEdits.scheduleSlice(); // For those of a log replay or an installed checkpoint.
      boolean isCatchingUp = isCatchingUp();
      history.maintainDownload(isCatchingUp);
      if (isCatchingUp) {
        overlay.postponeGrowth();
      }
    }
    timer.scheduleAt(heartbeatMillis);
    if (isOnline) {
      overlay.table.getOrAdd(advertisedAddress).instanceId = overlay.instanceId;
      timer.scheduleAt(overlay.maintainLinks(activeTransport, unsentEdits.getEditCount() > 0));
    }
    checkpointClient.maintainDownload();
    directory.saveStateIfDue(now);
  }

  private void sendHeartbeats() {
    for (Connection connection : context.neighbors) {
      if (connection.isWritable()) {
        connection.send(heartbeats.encodeHeartbeat(connection));
      }
      connection.flush();
    }
  }
}
