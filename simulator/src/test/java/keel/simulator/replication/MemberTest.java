package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.replication.PeerAddress;
import keel.replication.ReplicationStatus;
import keel.replication.engine.Replicator;
import org.junit.jupiter.api.Test;

/** What a peer remembers about devices and their addresses. */
class MemberTest {
  @Test
  void absentDeviceStaysBehindOnEveryPeerAfterAnotherGetsItsAddress() {
    SimulatedCluster cluster = new SimulatedCluster(1, 4);
    SimulatedPeer office = cluster.peers.getFirst();
    SimulatedPeer absent = cluster.peers.getLast();
    cluster.killPeer(absent);
    office.makeEdit(30);
    cluster.restartPeer(cluster.peers.getLast(), absent.address);
    cluster.joinPeer(office);
    cluster.network.runFor(700_000);
    cluster.restartPeer(office, false);

    for (SimulatedPeer peer : cluster.peers) {
      assertThat(peer.replicator.listMembers())
          .filteredOn(member -> member.deviceId() == absent.replica.getDeviceId())
          .singleElement()
          .matches(member -> member.missingIdCount() > 0 && !member.isConnected());
      assertThat(Replicator.listStoredMembers(peer.storedState, 0))
          .extracting(ReplicationStatus.Member::deviceId)
          .containsOnlyOnce(absent.replica.getDeviceId());
    }
  }

  @Test
  void givenAddressThatNeverAnsweredIsDialedAfterTwoRestarts() {
    SimulatedCluster cluster = new SimulatedCluster(2, 2);
    SimulatedPeer office = cluster.peers.getFirst();
    SimulatedPeer laptop = cluster.peers.getLast();
    PeerAddress vpnAddress = new PeerAddress("vpn", 7700);
    laptop.replicator.addAddress(vpnAddress);
    for (int count = 0; count < 2; count++) {
      cluster.network.runFor(60_000);
      laptop = cluster.restartPeer(laptop, false);
    }
    laptop.isInboundBlocked = true;
    cluster.restartPeer(office, vpnAddress);
    laptop.makeEdit(30);
    assertThat(cluster.awaitConvergence()).isLessThan(10_000);
  }

  @Test
  void addressWhoseHandshakesStallIsReportedOnce() {
    SimulatedCluster cluster = new SimulatedCluster(3, 2);
    SimulatedPeer laptop = cluster.peers.getLast();
    cluster.network.acceptsConnectionsInPartition = true;
    laptop.side = 1;
    cluster.network.runFor(120_000);
    assertThat(laptop.warnings)
        .singleElement()
        .asString()
        .contains(List.of(cluster.peers.getFirst().address.toString(), "MTU"));
  }
}
