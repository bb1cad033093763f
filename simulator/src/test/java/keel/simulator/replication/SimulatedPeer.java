package keel.simulator.replication;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.replication.AddressStore;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.PeerAddress;
import keel.replication.ReplicationListener;
import keel.replication.engine.Replicator;
import keel.replication.transfer.TransferKind;
import keel.replication.wire.MessageType;
import keel.replication.wire.NeighborState;
import keel.replication.wire.RoundTripMeter;
import keel.simulator.network.SimulatedLink;
import keel.simulator.network.SimulatedNetwork;
import keel.simulator.network.SimulatedProcess;

/** A simulated process with a real replicator and a {@link FakeReplica}. */
final class SimulatedPeer extends SimulatedProcess implements AddressStore, ReplicationListener {
  private static final Set<MessageType> CONTROL_TYPES =
      EnumSet.of(MessageType.HELLO, MessageType.HEARTBEAT, MessageType.GOODBYE);

  final FakeReplica replica;
  final Replicator replicator;
  int connectCount;
  int helloCount;

  /** The links, dialed or accepted, on which a neighbour has answered a version exchange. */
  final Set<Link> exchangedLinks = new HashSet<>();

  /** The requests for state that have reached other peers. */
  int stateRequestCount;

  /** The times that a neighbour has chosen this peer as its parent. */
  int adoptionCount;

  final List<String> warnings = new ArrayList<>();
  final List<String> divergences = new ArrayList<>();
  final List<byte[]> ephemeralPayloads = new ArrayList<>();

  /** The bytes that have come from other sites. */
  final Map<MessageType, Long> crossingBytes = new EnumMap<>(MessageType.class);

  /** Whether the process sends nothing but what keeps its links alive. */
  boolean sendsOnlyHeartbeats;

  byte[] storedState;

  /** Models a link whose inbound direction waits for a retransmission. */
  boolean dropsRequests;

  /** The process that has sent the latest part, and the same until this peer had the manual. */
  SimulatedProcess partSource;

  SimulatedProcess joinSource;

  CompletableFuture<Void> lastMerge = CompletableFuture.completedFuture(null);

  private final long site;
  private final Set<Link> childLinks = new HashSet<>();

  SimulatedPeer(SimulatedNetwork network, PeerAddress address, FakeReplica replica, byte[] state) {
    super(network, address);
    this.replica = replica;
    this.storedState = state;
    this.site = network.random.nextLong(1, Long.MAX_VALUE);
    replica.peer = this;
    replicator = new Replicator(replica, this, this, network.random.split(), this);
    replicator.start(
        (target, timeoutMillis) -> {
          connectCount++;
          return connect(target, timeoutMillis);
        },
        new PeerAddress("0.0.0.0", address.port()));
  }

  static long countReceivedBytes(List<SimulatedPeer> peers) {
    return peers.stream().mapToLong(peer -> peer.replicator.getStatus().receivedByteCount()).sum();
  }

  static long countSentBytes(List<SimulatedPeer> peers) {
    return peers.stream().mapToLong(peer -> peer.replicator.getStatus().sentByteCount()).sum();
  }

  /** Makes an edit whose body is incompressible. */
  Edit makeEdit(int byteCount) {
    return makeEdit(byteCount, 1 + byteCount / 4);
  }

  Edit makeEdit(int byteCount, int idCount) {
    byte[] body = new byte[byteCount];
    network.random.nextBytes(body);
    Edit edit = replica.createEdit(site, idCount, body);
    replicator.publishLocalEdit(edit);
    return edit;
  }

  void makeEdits(int editCount, int byteCount) {
    for (int index = 0; index < editCount; index++) {
      makeEdit(byteCount);
    }
  }

  @Override
  protected LinkListener getLinkListener() {
    return replicator;
  }

  @Override
  protected void receiveFrame(Link link, byte[] frame) {
    MessageType type = MessageType.parse(frame[0]);
    SimulatedProcess sender = ((SimulatedLink) link).getRemoteEnd().owner;
    if (sender.zone != zone) {
      crossingBytes.merge(type, (long) frame.length, Long::sum);
    }
    if (sender instanceof SimulatedPeer peer
        && peer.sendsOnlyHeartbeats
        && !CONTROL_TYPES.contains(type)) {
      return;
    }
    if (type == MessageType.REQUEST && sender instanceof SimulatedPeer peer) {
      ByteReader request = new ByteReader(frame, 1, frame.length);
      var _ = request.readVarint();
      peer.stateRequestCount += request.readByte() == TransferKind.STATE.ordinal() ? 1 : 0;
    }
    helloCount += type == MessageType.HELLO ? 1 : 0;
    if (type == MessageType.SUMMARY) {
      exchangedLinks.add(link);
    }
    if (type == MessageType.HEARTBEAT) {
      recordRole(link, new ByteReader(frame, 1, frame.length));
    }
    if (dropsRequests && frame[0] == MessageType.REQUEST.ordinal()) {
      return;
    }
    if (frame[0] == MessageType.PART.ordinal()) {
      partSource = ((SimulatedLink) link).getRemoteEnd().owner;
      joinSource = replica.hasManual ? joinSource : partSource;
    }
    super.receiveFrame(link, frame);
  }

  boolean isParentOf(SimulatedPeer other) {
    return listOpenLinks().stream()
        .anyMatch(link -> childLinks.contains(link) && other.equals(link.getRemoteEnd().owner));
  }

  private void recordRole(Link link, ByteReader heartbeat) {
    new RoundTripMeter().readTimestamps(heartbeat, 0, 0);
    var _ = heartbeat.readByte();
    if (NeighborState.readFrom(heartbeat).isChild()) {
      adoptionCount += childLinks.add(link) ? 1 : 0;
    } else {
      childLinks.remove(link);
    }
  }

  @Override
  public byte[] readState() {
    return storedState;
  }

  @Override
  public CompletableFuture<Void> writeState(byte[] state) {
    storedState = state;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void onWarning(String message) {
    warnings.add(message);
  }

  @Override
  public void onTrace(String line) {
    System.out.println(address.host() + " " + line);
  }

  @Override
  public void onDivergence(String message) {
    divergences.add(message);
  }

  @Override
  public void onEphemeral(byte[] payload) {
    ephemeralPayloads.add(payload);
  }
}
