package keel.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.Id;
import keel.testkit.network.simulation.SimulatedNetwork;

/** The running peers of one manual on a {@link SimulatedNetwork}. */
final class SimulatedCluster {
  final SimulatedNetwork network;
  final List<SimulatedPeer> peers = new ArrayList<>();
  private final Map<Id, List<Edit>> dependencies = new HashMap<>();
  private int addressCount;

  /** Starts a founder, joins the others through it at once, and lets the overlay settle. */
  SimulatedCluster(long seed, int peerCount) {
    network = new SimulatedNetwork(seed);
    SimulatedPeer founder = addPeer();
    founder.replica.hasManual = true;
    founder.replica.hasMemoryArea = true;
    founder.makeEdit(100);
    for (int index = 1; index < peerCount; index++) {
      joinPeer(founder);
    }
    network.runUntil(() -> peers.stream().allMatch(peer -> peer.replica.hasMemoryArea), 60_000);
    network.runFor(20_000);
  }

  private PeerAddress createAddress() {
    return new PeerAddress("host-" + addressCount++, 7700);
  }

  private SimulatedPeer addPeer() {
    FakeReplica replica = new FakeReplica(addressCount, dependencies);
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
    killPeer(peer);
    PeerAddress address = hasNewAddress ? createAddress() : peer.address;
    peers.add(new SimulatedPeer(network, address, peer.replica, peer.storedState));
    peers.getLast().side = peer.side;
    return peers.getLast();
  }

  SimulatedPeer pickPeer() {
    return peers.get(network.random.nextInt(peers.size()));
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

  void heal() {
    peers.forEach(peer -> peer.side = 0);
  }

  /** Returns the virtual milliseconds until every peer holds every edit. */
  long awaitConvergence() {
    return network.runUntil(
        () ->
            peers.stream()
                .allMatch(
                    peer ->
                        peer.replica.edits.size() == dependencies.size()
                            && peer.replica.getVersionDigest()
                                == peers.getFirst().replica.getVersionDigest()),
        30_000);
  }

  List<String> listWarnings() {
    return peers.stream().flatMap(peer -> peer.warnings.stream()).toList();
  }
}
