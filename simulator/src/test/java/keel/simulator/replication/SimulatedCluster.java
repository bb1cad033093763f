package keel.simulator.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.replication.PeerAddress;
import keel.simulator.network.AccessLink;
import keel.simulator.network.SimulatedLink;
import keel.simulator.network.SimulatedNetwork;

/** The running peers of one manual on a {@link SimulatedNetwork}. */
final class SimulatedCluster {
  final SimulatedNetwork network;
  final List<SimulatedPeer> peers = new ArrayList<>();
  private final MadeEdits madeEdits = new MadeEdits();
  private int addressCount;

  /** Starts a founder, joins the others through it at once, and lets the overlay settle. */
  SimulatedCluster(long seed, int peerCount) {
    this(seed, peerCount, _ -> {});
  }

  /** {@code setUp} runs before the first packet. */
  SimulatedCluster(long seed, int peerCount, Consumer<SimulatedCluster> setUp) {
    network = new SimulatedNetwork(seed);
    SimulatedPeer founder = addPeer();
    founder.replica.hasManual = true;

    founder.makeEdit(100);
    for (int index = 1; index < peerCount; index++) {
      joinPeer(founder);
    }
    setUp.accept(this);
    network.runUntil(() -> peers.stream().allMatch(peer -> peer.replica.hasManual), 60_000);
    network.runFor(20_000);
  }

  private PeerAddress createAddress() {
    return new PeerAddress("host-" + addressCount++, 7700);
  }

  private SimulatedPeer addPeer() {
    FakeReplica replica = new FakeReplica(addressCount, madeEdits);
    peers.add(new SimulatedPeer(network, createAddress(), replica, new byte[0]));
    return peers.getLast();
  }

  SimulatedPeer joinPeer(SimulatedPeer inviter) {
    SimulatedPeer peer = addPeer();
    peer.replicator.addAddress(inviter.address);
    return peer;
  }

  void killPeer(SimulatedPeer peer) {
    peer.stop(true);
    peers.remove(peer);
  }

  SimulatedPeer restartPeer(SimulatedPeer peer, boolean hasNewAddress) {
    return restartPeer(peer, hasNewAddress ? createAddress() : peer.address);
  }

  SimulatedPeer restartPeer(SimulatedPeer peer, PeerAddress address) {
    killPeer(peer);
    peers.add(new SimulatedPeer(network, address, peer.replica, peer.storedState));
    peers.getLast().side = peer.side;
    peers.getLast().zone = peer.zone;
    peers.getLast().dialsOnlyOwnZone = peer.dialsOnlyOwnZone;
    return peers.getLast();
  }

  SimulatedPeer pickPeer() {
    return pickPeer(peers);
  }

  SimulatedPeer pickPeer(List<SimulatedPeer> candidates) {
    return candidates.get(network.random.nextInt(candidates.size()));
  }

  /** Reconnects {@code moved} through {@code link}, and lets the overlay settle. */
  void moveBehind(AccessLink link, List<SimulatedPeer> moved) {
    for (SimulatedPeer peer : moved) {
      peer.accessLink = link;
      peer.listOpenLinks().forEach(SimulatedLink::reset);
    }
    network.runFor(20_000);
  }

  /** Makes one edit on a random peer every {@code gapMillis}. */
  void runLoad(long durationMillis, long gapMillis) {
    for (long millis = 0; millis < durationMillis; millis += gapMillis) {
      SimulatedPeer peer = pickPeer();
      if (peer.replica.hasManual) {
        peer.makeEdit(30);
      }
      network.runFor(gapMillis);
    }
  }

  long countJoinsFrom(SimulatedPeer source) {
    return peers.stream().filter(peer -> source.equals(peer.joinSource)).count();
  }

  void heal() {
    peers.forEach(peer -> peer.side = 0);
  }

  /** Returns the virtual milliseconds until every peer holds every edit. */
  long awaitConvergence() {
    return network.runUntil(this::hasConverged, 30_000);
  }

  long awaitHistory() {
    return network.runUntil(
        () -> peers.stream().allMatch(peer -> peer.replica.listHistoryGaps().isEmpty()), 30_000);
  }

  boolean hasConverged() {
    return peers.stream().allMatch(peer -> peer.replica.edits.size() == madeEdits.size());
  }

  /** Unlike {@link #hasConverged}, this ignores the edits that only a killed peer holds. */
  boolean hasOneVersion() {
    return peers.stream().mapToLong(peer -> peer.replica.getVersionDigest()).distinct().count()
        == 1;
  }

  List<String> listWarnings() {
    return peers.stream().flatMap(peer -> peer.warnings.stream()).toList();
  }
}
