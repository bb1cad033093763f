package keel.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The unsent count of edits that this run did not publish as local ones. */
class ConfirmationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 2);
  private final SimulatedPeer author = cluster.peers.getLast();

  @Test
  void salvagedEditsAreUnsent() {
    author.replicator.setOnline(false);
    for (int index = 0; index < 100; index++) {
      author.replica.createEdit(7, 5, new byte[10]);
    }
    author.replicator.onDocumentReplaced();
    cluster.network.runFor(100);
    assertThat(getCount(author)).isEqualTo(100);

    author.replicator.setOnline(true);
    cluster.network.runUntil(() -> getCount(author) == 0, 10_000);
  }

  @Test
  void editIsUnsentUntilANeighborHasSyncedIt() {
    cluster.peers.getFirst().replica.isSyncing = false;
    author.makeEdit(30);
    cluster.awaitConvergence();
    cluster.network.runFor(10_000);
    assertThat(getCount(author)).isEqualTo(1);

    cluster.peers.getFirst().replica.isSyncing = true;
    cluster.network.runUntil(() -> getCount(author) == 0, 3000);
  }

  @Test
  void hundredsOfSitesAreConfirmedTogether() {
    author.replicator.setOnline(false);
    for (int site = 1; site <= 700; site++) {
      author.replicator.publishLocalEdit(author.replica.createEdit(site, 5, new byte[10]));
    }
    author.replicator.setOnline(true);
    cluster.awaitConvergence();
    cluster.awaitHistory();

    cluster.network.runUntil(() -> getCount(author) == 0, 3000);
  }

  @Test
  void lostConfirmationsRaiseTheCountUntilTheNextLink() {
    author.makeEdits(40, 30);
    cluster.network.runUntil(() -> getCount(author) == 0, 3000);
    author.side = 1;
    author.makeEdits(2, 30);
    author.storedState = new byte[0];
    SimulatedPeer restarted = cluster.restartPeer(author, false);
    cluster.network.runFor(100);
    assertThat(getCount(restarted)).isEqualTo(42);

    cluster.heal();
    cluster.network.runUntil(() -> getCount(restarted) == 0, 10_000);
  }

  @Test
  void discardedConfirmationsRaiseTheCountUntilANeighborRepeatsThem() {
    author.makeEdits(40, 30);
    cluster.network.runUntil(() -> getCount(author) == 0, 3000);
    author.replicator.discardConfirmations();
    cluster.network.runUntil(() -> getCount(author) == 0, 3000);

    author.side = 1;
    author.replicator.discardConfirmations();
    cluster.network.runFor(100);
    assertThat(getCount(author)).isEqualTo(40);
    SimulatedPeer restarted = cluster.restartPeer(author, false);
    cluster.network.runFor(100);
    assertThat(getCount(restarted)).isEqualTo(40);

    cluster.heal();
    cluster.network.runUntil(() -> getCount(restarted) == 0, 10_000);
  }

  @Test
  void stateConfirmsNoEditWhileSalvageMayRestoreItsHistory() {
    SimulatedPeer source = cluster.peers.getFirst();
    source.replicator.setOnline(false);
    SimulatedPeer neighbor = cluster.joinPeer(author);
    cluster.network.runUntil(() -> neighbor.replica.hasManual, 10_000);
    neighbor.replica.isHistoryWritable = false;
    author.replica.isHistoryWritable = false;
    author.replica.isSalvagingHistory = true;
    author.replica.localSites.add(7L);
    author.replicator.setOnline(false);
    for (int index = 0; index < 2000; index++) {
      source.replicator.publishLocalEdit(source.replica.createEdit(7, 5, new byte[100]));
    }
    source.replicator.setOnline(true);
    cluster.network.runUntil(() -> neighbor.replica.version.getCounter(7) == 10_000, 30_000);
    source.replicator.setOnline(false);
    author.replicator.setOnline(true);
    cluster.network.runUntil(() -> author.replica.version.getCounter(7) == 10_000, 30_000);
    cluster.network.runFor(10_000);
    assertThat(getCount(author)).isPositive();

    author.replica.isSalvagingHistory = false;
    cluster.network.runUntil(() -> getCount(author) == 0, 10_000);
  }

  private static int getCount(SimulatedPeer peer) {
    return peer.replicator.getStatus().unsentEditCount();
  }
}
