package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;

/** Concurrent changes to the structure, labels and attributes. */
class TreeMergeTest {
  private static final String TREE = "P(C(a b c d) D)";

  private static void splitAtB(Peer peer) {
    peer.splitNode("C", "b", "N");
  }

  private static void deleteC(Peer peer) {
    peer.deleteNode("C");
  }

  private static Scenario race(Consumer<Peer> first, Consumer<Peer> second) {
    return Scenario.parseTree(TREE).editOffline(first).editOffline(second);
  }

  @Test
  void rejectedMoveFallsBackIntoDeletedParent() {
    race(
            peer -> {
              peer.relabelNode("b", "b");
              peer.moveNode("a", "D", 0);
              peer.relabelNode("b", "b");
              peer.deleteNode("C");
            },
            peer -> peer.moveNode("D", "a", 0))
        .assertConvergesTo("P(C*(a(D)))");
  }

  /** Each move's search for a cycle passes b, which then remembers its parent. */
  @Test
  void parentFollowsASplitAndItsRollback() {
    Peer peer = Scenario.createPeers("P(C(a b(x)) D(y))", 1).getFirst();
    Operation split = new Operation.Split(peer.getId("C"), peer.getId("b"), "N");
    Operation move = new Operation.Move(peer.getId("D"), peer.getId("x"), Position.FIRST);
    peer.document.prepareEdit("peer", List.of(split, move), 1000).abort();
    peer.apply(move);
    assertThat(peer.renderTree()).isEqualTo("P(C(a b(x(D(y)))))");
    peer.splitNode("C", "b", "N");
    peer.deleteNode("b");
    assertThat(peer.renderTree()).isEqualTo("P(C(a) N)");
  }

  /** When Z is resolved, X is still live but already under the deleted A. */
  @Test
  void batchRetainsTheDeletedNewAncestorOfAMovedNode() {
    List<Peer> peers = Scenario.createPeers("P(A X(W(Z)))", 3);
    Peer deleter = peers.get(0);
    Peer mover = peers.get(1);
    Peer receiver = peers.get(2);
    deleter.deleteNode("A");
    deleter.deleteNode("W");
    receiver.receiveEdits(deleter.log);
    mover.moveNode("Z", "W", 0);
    deleter.moveNode("X", "A", 0);
    deleter.deleteNode("X");
    mover.receiveEdits(deleter.log);

    receiver.receiveEdits(mover.log);

    assertThat(receiver.renderTree()).isEqualTo("P(A*(X*(W*(Z))))");
  }

  @Test
  void insertFollowsItsSuccessorAcrossSplit() {
    race(TreeMergeTest::splitAtB, peer -> peer.insertNode("C", 3, "warning"))
        .assertConvergesTo("P(C(a) N(b c warning d) D)")
        .assertConflicts();
    race(TreeMergeTest::splitAtB, peer -> peer.insertNode("C", 1, "warning"))
        .assertConvergesTo("P(C(a) N(warning b c d) D)");
  }

  @Test
  void warningFollowsItsStepWhenItsAuthorInsertedThePreviousStep() {
    Scenario.parseTree(TREE)
        .editOffline(_ -> {})
        .editOffline(_ -> {})
        .forEachOutcome(
            peers -> {
              peers.get(0).insertNode("C", 1, "x");
              Peer.synchronize(peers);
              peers.get(0).insertNode("C", 2, "warning");
              peers.get(1).splitNode("C", "b", "N");
              Peer.synchronize(peers);
              assertThat(peers.get(0).renderTree()).isEqualTo("P(C(a x) N(warning b c d) D)");
            });
  }

  @Test
  void twoSplitsGiveThreeParts() {
    race(TreeMergeTest::splitAtB, peer -> peer.splitNode("C", "d", "M"))
        .assertConvergesTo("P(C(a) N(b c) M(d) D)")
        .assertConflicts();
  }

  @Test
  void splitKeepsDeletionAndMoveOfChild() {
    race(TreeMergeTest::splitAtB, peer -> peer.deleteNode("c"))
        .assertConvergesTo("P(C(a) N(b d) D)")
        .assertConflicts();
    race(TreeMergeTest::splitAtB, peer -> peer.moveNode("c", "D", 0))
        .assertConvergesTo("P(C(a) N(b d) D(c))")
        .assertConflicts();
  }

  @Test
  void moveOrDeleteCoversAConcurrentPart() {
    race(TreeMergeTest::splitAtB, peer -> peer.moveNode("C", "D", 0))
        .assertConvergesTo("P(D(C(a) N(b c d)))")
        .assertConflicts("concurrent_split:C");
    race(TreeMergeTest::splitAtB, TreeMergeTest::deleteC)
        .assertConvergesTo("P(D)")
        .assertConflicts("concurrent_split:C");
  }

  @Test
  void moveOutOfDeletedSubtreeSurvives() {
    race(TreeMergeTest::deleteC, peer -> peer.moveNode("b", "D", 0))
        .assertConvergesTo("P(D(b))")
        .assertConflicts();
  }

  @Test
  void moveIntoDeletedChapterRetainsIt() {
    race(
            TreeMergeTest::deleteC,
            peer -> {
              peer.relabelNode("C", "Hull");
              peer.moveNode("D", "C", 0);
            })
        .assertConvergesTo("P(Hull*(D))")
        .assertConflicts("moved_while_deleted:D");
  }

  @Test
  void moveOfDeletedNodeWins() {
    race(TreeMergeTest::deleteC, peer -> peer.moveNode("C", "D", 0))
        .assertConvergesTo("P(D(C(a b c d)))")
        .assertConflicts("moved_while_deleted:C");
  }

  @Test
  void insertFollowsDeletedParentAndIsRestorable() {
    race(TreeMergeTest::deleteC, peer -> peer.insertNode("C", 0, "x(y)"))
        .assertConvergesTo("P(D)")
        .assertConflicts("edited_while_deleted:x")
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              peer.restoreNode("C");
              assertThat(peer.renderTree()).isEqualTo("P(C(x(y) a b c d) D)");
              assertThat(peer.describeConflicts()).isEmpty();
            });
  }

  @Test
  void relabelOfDeletedNodeIsConflict() {
    race(TreeMergeTest::deleteC, peer -> peer.relabelNode("a", "x"))
        .assertConflicts("edited_while_deleted:a");
  }

  @Test
  void twoMovesThatBothEndInDeletionStayDeleted() {
    Consumer<Peer> script =
        peer -> {
          peer.moveNode("a", "D", 0);
          peer.deleteNode("a");
        };
    race(script, script).assertConvergesTo("P(C(b c d) D)");
  }

  /** C is an ancestor of n only once the edits are merged. */
  @Test
  void nodeThatNoDeleterSawInsideStays() {
    Scenario.parseTree("P(C D n)")
        .editOffline(
            peer -> {
              peer.moveNode("D", "C", 0);
              peer.deleteNode("C");
            })
        .editOffline(
            peer -> {
              peer.moveNode("n", "D", 0);
              peer.relabelNode("C", "C");
              peer.deleteNode("C");
            })
        .assertConvergesTo("P(C*(D*(n)))")
        .assertConflicts("changed_order:D", "moved_while_deleted:n");
  }

  @Test
  void laterOfTwoMovesWins() {
    race(peer -> peer.moveNode("a", "D", 0), peer -> peer.moveNode("a", "b", 0))
        .assertConvergesTo("P(C(b c d) D(a))", "P(C(b(a) c d) D)")
        .assertConflicts("concurrent_move:a");
  }

  @Test
  void opposingMovesRejectTheLaterOne() {
    race(
            peer -> peer.moveNode("C", "D", 0),
            peer -> {
              peer.relabelNode("a", "a");
              peer.moveNode("D", "C", 0);
            })
        .assertConvergesTo("P(D(C(a b c d)))")
        .assertConflicts("rejected_move:D");
  }

  @Test
  void cycleOfThreeMovesRejectsOne() {
    Scenario.parseTree("P(a b c)")
        .editOffline(peer -> peer.moveNode("a", "b", 0))
        .editOffline(peer -> peer.moveNode("b", "c", 0))
        .editOffline(peer -> peer.moveNode("c", "a", 0))
        .assertConvergesTo("P(c(b(a)))", "P(a(c(b)))", "P(b(a(c)))");
  }

  @Test
  void differentLabelsAreConflictAndEqualOnesAreNot() {
    race(peer -> peer.relabelNode("D", "x"), peer -> peer.relabelNode("D", "y"))
        .assertConvergesTo("P(C(a b c d) x)", "P(C(a b c d) y)")
        .assertConflicts("concurrent_label:D");
    race(peer -> peer.relabelNode("D", "x"), peer -> peer.relabelNode("D", "x")).assertConflicts();
  }

  @Test
  void attributesConflictByName() {
    race(
            peer -> peer.setAttribute("D", "torque", "55"),
            peer -> peer.setAttribute("D", "torque", "60"))
        .assertConflicts("concurrent_attribute:D");
    race(
            peer -> peer.setAttribute("D", "torque", "55"),
            peer -> peer.setAttribute("D", "unit", "Nm"))
        .assertConflicts();
  }

  @Test
  void twoRunsOfStepsStayWholeAcrossRestart() {
    race(peer -> insertSteps(peer, "x", 2), peer -> insertSteps(peer, "y", -1))
        .assertConvergesTo(
            "P(C(a x0 x1 x2 x3 x4 y0 y1 y2 y3 y4 b c d) D)",
            "P(C(a y0 y1 y2 y3 y4 x0 x1 x2 x3 x4 b c d) D)");
  }

  @Test
  void sequentialEditsGiveNoConflict() {
    List<Consumer<Peer>> scripts =
        List.of(
            peer -> peer.moveNode("a", "D", 0),
            peer -> peer.moveNode("a", "C", 0),
            peer -> peer.moveNode("D", "P", 0),
            peer -> peer.relabelNode("a", "x"),
            peer -> peer.relabelNode("a", "y"),
            peer -> peer.setAttribute("a", "n", "1"),
            peer -> peer.setAttribute("a", "n", "2"),
            TreeMergeTest::splitAtB,
            peer -> peer.moveNode("C", "D", 0),
            TreeMergeTest::deleteC,
            peer -> peer.restoreNode("C"),
            peer -> peer.deleteNode("D"),
            peer -> peer.moveNode("a", "N", 0));
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    for (int index = 0; index < scripts.size(); index++) {
      scripts.get(index).accept(peers.get(index % 2));
      Peer.synchronize(peers);
      assertThat(peers.getFirst().describeConflicts()).as("after edit %d", index).isEmpty();
    }
    assertThat(peers.getFirst().renderTree()).isEqualTo("P(N(y b c d))");
  }

  private static void insertSteps(Peer peer, String prefix, int restartIndex) {
    for (int index = 0; index < 5; index++) {
      if (index == restartIndex) {
        peer.restart();
      }
      peer.insertNode("C", 1 + index, prefix + index);
    }
  }

  @Test
  void undoneRelabelReopensNoResolvedConflict() {
    Scenario.parseTree("R(A)")
        .editOffline(peer -> peer.relabelNode("A", "Pump"))
        .editOffline(peer -> peer.relabelNode("A", "Valve"))
        .forEachOutcome(
            peers -> {
              Peer resolver = peers.getFirst();
              resolver.apply(
                  new Operation.Resolve(resolver.document.listConflicts().getFirst().id(), 1));
              String expected = resolver.renderTree();
              peers.getLast().undoEdit(peers.getLast().relabelNode("A", "Hose"));
              Peer.synchronize(peers);
              assertThat(resolver.describeConflicts()).isEmpty();
              assertThat(resolver.renderTree()).isEqualTo(expected);
            });
  }
}
