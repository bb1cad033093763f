package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Merges in which one device, or one merged cell, has several concurrent versions. */
class KnownMergeFaultsTest {
  /** See journal/bugs/own-edit-covers-colleague-move.md. */
  @Test
  @ExpectedToFail(symptom = "but was: .*edited_while_deleted:c")
  void delayedDeletionCoversAnOwnKeylessEditAfterARestart() {
    Peer peer = Scenario.createPeers("R(S(a b))", 1).getFirst();
    List<Id> version = List.of(peer.log.getLast().getId());
    Id ownEdit = peer.insertNode("S", 1, "c(d)");
    peer.restartWithoutUndoHistory();
    peer.apply(
        new Operation.Delete(peer.getId("S")),
        new Operation.Base(version, Map.of(), List.of(ownEdit)));
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void delayedDeletionKeepsWhatAnotherClientOfItsPeerMovedIn() {
    Peer peer = Scenario.createPeers("P(C(a) D(x))", 1).getFirst();
    Id seenEdit = peer.log.getLast().getId();
    peer.moveNode("x", "C", 0);
    Id ownEdit = peer.relabelNode("D", "E");
    peer.apply(
        new Operation.Delete(peer.getId("C")),
        new Operation.Base(List.of(seenEdit), Map.of(), List.of(ownEdit)));
    assertThat(peer.getNode("x").state()).isEqualTo(NodeState.LIVE);
  }

  @Test
  void changesOfTwoCopiesOfAMergedCellConflict() {
    List<Peer> peers = deleteFirstRowOnTwoPeers();
    typeInCell(peers.getFirst(), 0, 1, "55");
    typeInCell(peers.getLast(), 0, 1, "60");
    Peer.synchronize(peers);
    Peer peer = peers.getFirst();
    assertThat(peer.describeConflicts()).hasSize(1);
    peer.apply(
        new Operation.Delete(peer.document.listConflicts().getFirst().sides().getLast().target()));
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void searchOmitsTheReplacedValueOfACopiedCell() {
    List<Peer> peers = deleteFirstRowOnTwoPeers();
    typeInCell(peers.getFirst(), 0, 1, "55");
    Peer.synchronize(peers);
    DocumentSnapshot snapshot = peers.getLast().document.createSnapshot();
    assertThat(NodeSearch.findNodes(snapshot, List.of("50"), 10)).isEmpty();
    assertThat(NodeSearch.findNodes(snapshot, List.of("55"), 10)).hasSize(1);
  }

  @Test
  void runStaysWholeAfterManyInsertsElsewhereInItsList() {
    List<Peer> peers = Scenario.createPeers("P(a b c)", 2);
    for (Peer peer : peers) {
      String prefix = peers.indexOf(peer) == 0 ? "x" : "y";
      peer.insertNode("P", 1, prefix + 2);
      for (int index = 0; index < 20; index++) {
        peer.insertNode("P", 4, "other");
      }
      peer.insertNode("P", 2, prefix + 3);
      for (int index = 0; index < 20; index++) {
        peer.insertNode("P", 5, "other");
      }
      peer.insertNode("P", 1, prefix + 1);
    }
    Peer.synchronize(peers);
    assertThat(peers.getFirst().renderTree()).contains("x1 x2 x3", "y1 y2 y3");
  }

  private static List<Peer> deleteFirstRowOnTwoPeers() {
    List<Peer> peers = List.of(new Peer(Map.of(), 0), new Peer(Map.of(), 1));
    insertRoot(
        peers.getFirst(),
        createNode(
            "table",
            Map.of(),
            createNode(
                "row",
                Map.of(),
                createEntry("bolt", Map.of()),
                createEntry("50", Map.of("morerows", "1"))),
            createRow("nut")));
    Peer.synchronize(peers);
    peers.forEach(peer -> applyPlan(peer, planner -> planner.planDeleteRow(0)));
    return peers;
  }
}
