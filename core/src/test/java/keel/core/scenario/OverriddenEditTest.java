package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Blob;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.PendingEdit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What remains of an edit that is undone, or that a concurrent edit overrides. */
class OverriddenEditTest {
  private static final String STEPS = "P(p'Stop.' q'Vent.'(a'One' b'Two') r'Drain.')";

  @ParameterizedTest
  @ValueSource(strings = {"delete q", "insert P 1 w", "move p P 3", "move q P 3"})
  void childrenOfAnOverriddenJoinAreListedAndCanReturn(String other) {
    for (List<Peer> peers : Script.runMerges(STEPS, "join q p", other)) {
      Peer peer = peers.getFirst();
      assertThat(peer.describeConflicts()).contains("concurrent_move:a", "concurrent_move:b");
      for (String child : List.of("b", "a")) {
        peer.apply(
            new Operation.Resolve(
                peer.document.getConflicts(peer.getId(child)).getFirst().id(), 1));
      }
      assertThat(peer.document.getChildren(peer.getId("q")))
          .containsExactly(peer.getId("a"), peer.getId("b"));
    }
  }

  @Test
  void undoneInsertOverridesOnlyAJoinToIt() {
    String tree = "P(p'Stop.' q'Vent.')";
    assertThat(Script.assertMerge(tree, "insert P 1 n'New.'|undo", "join q n", tree))
        .containsExactly("concurrent_join:q");
    assertThat(Script.assertMerge(tree, "insert P 1 n'New.';undo", "join q p", "P(p'Stop.Vent.')"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"insert P 1 w, P(p w)", "delete p, P", "move p P 2, P(p)"})
  void erasedAndDeletedStepStaysDeleted(String other, String expected) {
    assertThat(Script.assertMerge("P(p q'Vent.')", "relabel q|erase q;delete q", other, expected))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 9})
  void undoneMovesChangeNoConcurrentResult(int count) {
    StringBuilder moves = new StringBuilder();
    for (int index = 0; index < count; index++) {
      moves.append("move x P ").append(2 + index % 3).append(';');
    }
    String script = moves + "undo;".repeat(count);
    assertThat(Script.assertMerge("P(x a b c)", script, "move x a 0", "P(a(x) b c)")).isEmpty();
    assertThat(Script.assertMerge("P(x a b c)", script, "delete x", "P(a b c)")).isEmpty();
  }

  @Test
  void ownUndoneTypingKeepsNoRestoredNodeAfterARestart() {
    Peer peer = Scenario.createPeers("P(p'Torque to 50 Nm.')", 1).getFirst();
    peer.deleteNode("p");
    PendingEdit restore = peer.commitEdit(List.of(new Operation.Restore(peer.getId("p"))));
    peer.undoEdit(peer.replaceText("p", "50", "65"));
    peer.restartWithoutUndoHistory();
    peer.document.getUndoHistory().setStore(_ -> restore.getInverses());
    peer.undoEdit(restore.getEdit().getId());
    assertThat(peer.renderTree()).isEqualTo("P");
  }

  @Test
  void unrelatedEditDoesNotKeepAMoveRejected() {
    List<Peer> peers = Scenario.createPeers("P(x y z w)", 3);
    Id move = peers.get(0).moveNode("x", "y", 0);
    peers.get(1).moveNode("y", "x", 0);
    peers.forEach(peer -> peers.get(2).receiveEdits(peer.log));
    peers.get(2).moveNode("w", "z", 0);
    peers.get(2).deleteNode("z");
    peers.get(0).undoEdit(move);
    Peer.synchronize(peers);
    assertThat(peers.getFirst().renderTree()).isEqualTo("P(x(y))");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void undoneRestoreKeepsAConcurrentMoveOrRestore(int rank, boolean isMove) {
    List<Peer> peers = Scenario.createPeers("P(x y)", 2);
    peers.getFirst().deleteNode("x");
    Peer.synchronize(peers);
    Id restore = peers.get(rank).restoreNode("x");
    if (isMove) {
      peers.get(1 - rank).moveNode("x", "y", 0);
    } else {
      peers.get(1 - rank).restoreNode("x");
    }
    Peer.synchronize(peers);
    peers.get(rank).undoEdit(restore);
    assertThat(peers.get(rank).renderTree()).isEqualTo(isMove ? "P(y(x))" : "P(x y)");
    assertThat(peers.get(rank).describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void bothConcurrentMovesCanBeUndoneInAnyOrder(int firstRank) {
    List<Peer> peers = Scenario.createPeers("P(x a b)", 2);
    List<Id> moves =
        List.of(peers.get(0).moveNode("x", "a", 0), peers.get(1).moveNode("x", "b", 0));
    for (int rank : List.of(firstRank, 1 - firstRank)) {
      Peer.synchronize(peers);
      peers.get(rank).undoEdit(moves.get(rank));
    }
    assertThat(peers.get(1 - firstRank).renderTree()).isEqualTo("P(x a b)");
  }

  @Test
  void oppositeChoicesOfCrossedMovesAreAConflict() {
    for (List<Peer> peers : Script.runMerges("P(x y)", "move x y 0", "move y x 0")) {
      Conflict conflict = peers.getFirst().document.listConflicts().getFirst();
      peers.getFirst().apply(new Operation.Resolve(conflict.id(), 0));
      peers.getLast().apply(new Operation.Resolve(conflict.id(), 1));
      peers.forEach(peer -> assertThat(peer.describeConflicts()).isEmpty());
      Peer.synchronize(peers);
      assertThat(peers.getFirst().describeConflicts()).isNotEmpty();
    }
  }

  @Test
  void oneAuthorsMovesCanAllBeUndoneAndRedone() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Peer peer = Scenario.createPeers("P(h(p x) e)", 1).getFirst();
      List<String> trees = new ArrayList<>(List.of(peer.renderTree()));
      List<Id> edits = new ArrayList<>();
      while (edits.size() < 6) {
        String parent = List.of("P", "h", "p", "e").get(random.nextInt(4));
        List<Id> siblings = peer.document.getChildren(peer.getId(parent));
        int index = random.nextInt(siblings.size() + 1);
        int current = siblings.indexOf(peer.getId("x"));
        if (current < 0 || index < current || index > current + 1) {
          edits.add(peer.moveNode("x", parent, index));
          trees.add(peer.renderTree());
        }
      }
      for (int pass = 0; pass < 3; pass++) {
        trees = trees.reversed();
        edits = new ArrayList<>(edits.reversed());
        for (int index = 0; index < edits.size(); index++) {
          edits.set(index, peer.undoEdit(edits.get(index)));
          assertThat(peer.renderTree())
              .as("seed %d, pass %d of %s", seed, pass, trees)
              .isEqualTo(trees.get(index + 1));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitAtTheEndLeavesAppendedText(boolean hasLaterPart) {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, hasLaterPart ? "P(p'Open. End')" : "P(p'Open. ' z'End')");
              if (hasLaterPart) {
                peer.splitText("p", "End", "z");
              }
            })
        .editOffline(
            peer -> {
              Id part =
                  peer.commitEdit(List.of(new Operation.SplitText(peer.getId("p"), 6, null)))
                      .getCreated()
                      .getFirst();
              peer.apply(new Operation.Splice(part, 0, 0, "Close.", null));
            })
        .editOffline(peer -> peer.spliceText("p", 6, 0, "Lock."))
        .assertConvergesTo("P(p'Open. Lock.' _'Close.' z'End')");
  }

  @Test
  void ownUndoIsNoForeignContentAfterARestart() {
    Peer peer = Scenario.createPeers("P", 1).getFirst();
    Id insert = peer.insertNode("P", 0, "p'Open the valve'");
    peer.undoEdit(peer.replaceText("p", "the ", ""));
    peer.revertEdits(insert); // As after a restart, it does not know the author of the later edits.
    assertThat(peer.renderTree()).isEqualTo("P");
  }

  @Test
  void undoneInsertKeepsANodeWithAnotherAuthorsHiddenSide() {
    for (int rank = 0; rank < 2; rank++) {
      List<Peer> peers = Scenario.createPeers("P", 2);
      Id insert = peers.get(rank).insertNode("P", 0, "p'50 Nm'");
      Peer.synchronize(peers);
      peers.get(0).replaceText("p", "50", "55");
      peers.get(1).replaceText("p", "50", "60");
      Peer.synchronize(peers);
      peers.get(rank).undoEdit(insert);
      assertThat(peers.get(rank).renderTree()).contains("Nm");
    }
  }

  @Test
  void typingInTheRevisionOfAnUndonePartSplitsItOffAgain() {
    Peer peer = Scenario.createPeers("P(p'Set 50 Nm')", 1).getFirst();
    peer.undoEdit(peer.splitText("p", "50", "q"));
    peer.apply(new Operation.Splice(peer.getId("q"), 0, 0, "max", peer.getRevision("q")));
    assertThat(peer.renderTree()).isEqualTo("P(p'Set ' q'max 50 Nm')");
  }

  @Test
  void warningBeforeAMovedPictureIsListed() {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, "P(g x)");
              peer.relabelNode("g", "");
              peer.setAttribute("g", Blob.ATTRIBUTE, "0".repeat(64));
            })
        .editOffline(peer -> peer.insertNode("P", 0, "w'Hot'"))
        .editOffline(peer -> peer.moveNode("g", "x", 0))
        .assertConflicts("concurrent_split:g");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneRestoreKeepsANodeThatItsAuthorHasMovedIn(boolean isUndo) {
    Peer peer = Scenario.createPeers("P(s(a) x)", 1).getFirst();
    Id delete = peer.deleteNode("s");
    Id restore = isUndo ? peer.undoEdit(delete) : peer.restoreNode("s");
    peer.moveNode("x", "s", 1);
    peer.undoEdit(restore);
    assertThat(peer.renderTree()).isEqualTo("P(s(a x))");
  }

  @Test
  void moveAndDeletionOfItsTargetCanBeRedone() {
    Peer peer = Scenario.createPeers("P(s(a) x)", 1).getFirst();
    Id move = peer.moveNode("x", "s", 1);
    Id undoneDelete = peer.undoEdit(peer.deleteNode("s"));
    peer.undoEdit(peer.undoEdit(move));
    peer.undoEdit(undoneDelete);
    assertThat(peer.renderTree()).isEqualTo("P");
  }

  @Test
  void secondSplitAtTheEndLeavesAppendedText() {
    List<Peer> peers = Scenario.createPeers("P(p'Stop. Open. ')", 2);
    Peer peer = peers.getFirst();
    peer.splitText("p", "Open", "q");
    Peer.synchronize(peers);
    peer.apply(new Operation.SplitText(peer.getId("q"), 6, null));
    peers.getLast().spliceText("q", 6, 0, "Lock.");
    Peer.synchronize(peers);
    assertThat(peer.getText("q")).isEqualTo("Open. Lock.");
  }

  @Test
  void undoneMoveDoesNotSurviveALargeDeletion() {
    Script.assertMerge(
        "P(s(x " + "n ".repeat(2048) + ") y)", "delete s", "move x y 0;undo", "P(y)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"move p P 2", "move q P 0"})
  void oppositeJoinsShowBothTexts(String move) {
    assertThat(
            Script.assertMerge(
                "P(p'A. ' q'B. ')", move + "|undo;join q p", "join p q", "P(q'B. A. ')"))
        .containsExactly("concurrent_join:q");
  }

  @Test
  void undoneChangeDoesNotReviveAChangedAndRemovedAttribute() {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, "P");
              peer.setAttribute("P", "hull", "1");
            })
        .editOffline(peer -> peer.undoEdit(peer.setAttribute("P", "hull", "3")))
        .editOffline(
            peer -> {
              peer.setAttribute("P", "hull", "2");
              peer.setAttribute("P", "hull", null);
            })
        .forEachOutcome(peers -> assertThat(peers.getFirst().getNode("P").attributes()).isEmpty());
  }

  @Test
  void undosOfAllChangesOfAnAttributeGiveItsFirstValue() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = Scenario.createPeers("P", 3);
      peers.getFirst().setAttribute("P", "hull", "first");
      Peer.synchronize(peers);
      List<Id> edits =
          peers.stream()
              .map(peer -> peer.setAttribute("P", "hull", "v" + peers.indexOf(peer)))
              .toList();
      int start = random.nextInt(3);
      for (int rank : List.of(start, (start + 1) % 3, (start + 2) % 3)) {
        peers.stream()
            .filter(_ -> random.nextBoolean())
            .forEach(source -> peers.get(rank).receiveEdits(source.log));
        peers.get(rank).undoEdit(edits.get(rank));
      }
      Peer.synchronize(peers);
      assertThat(peers.getFirst().getNode("P").attributes())
          .as("seed %d", seed)
          .containsEntry("hull", "first");
    }
  }

  @Test
  void secondSplitAfterOwnTypingLeavesAppendedText() {
    List<Peer> peers = Scenario.createPeers("P(p'Stop. Open. ')", 2);
    Peer peer = peers.getFirst();
    peer.splitText("p", "Open", "q");
    peer.spliceText("q", 6, 0, "Wait. ");
    Peer.synchronize(peers);
    peer.apply(new Operation.SplitText(peer.getId("q"), 12, null));
    peers.getLast().spliceText("q", 12, 0, "Lock.");
    Peer.synchronize(peers);
    assertThat(peer.getText("q")).isEqualTo("Open. Wait. Lock.");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void undoneRestoreExposesNoMoveToADeletion(int undoerIndex) {
    List<Peer> peers = Scenario.createPeers("P(x Q)", 3);
    peers.getLast().deleteNode("x");
    Peer.synchronize(peers);
    Id firstRestore = peers.get(0).restoreNode("x");
    peers.get(0).moveNode("x", "Q", 0);
    peers.get(0).relabelNode("Q", "R");
    List.of("A", "B", "P").forEach(label -> peers.get(1).relabelNode("P", label));
    Id laterRestore = peers.get(1).restoreNode("x");
    Peer.synchronize(peers);
    assertThat(peers.getLast().renderTree()).isEqualTo("P(x R)");
    peers.get(undoerIndex).undoEdit(undoerIndex == 0 ? firstRestore : laterRestore);
    peers.getLast().deleteNode("Q");
    Peer.synchronize(peers);
    assertThat(peers.getLast().renderTree()).isEqualTo(undoerIndex == 0 ? "P(x)" : "P(R*(x))");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedSplitsAtTheEndAreNotRefused(boolean typesBetweenBreaks) {
    Peer peer = Scenario.createPeers("P(p'Stop.')", 1).getFirst();
    Id node = peer.getId("p");
    int roundCount = 600;
    for (int round = 0; round < roundCount; round++) {
      Id part =
          peer.commitEdit(List.of(new Operation.SplitText(node, 5, null))).getCreated().getFirst();
      if (typesBetweenBreaks) {
        peer.apply(new Operation.SplitText(part, 0, null));
        peer.apply(new Operation.Splice(part, 0, 0, "Open.", null));
        node = part;
      }
    }
    assertThat(peer.document.getChildren(peer.getId("P")))
        .hasSize(1 + roundCount * (typesBetweenBreaks ? 2 : 1));
  }

  @Test
  void undoOfAMoveIntoAnUndonePartRevertsItsSplit() {
    Peer peer = Scenario.createPeers("P(x p'A B')", 1).getFirst();
    peer.undoEdit(peer.splitText("p", "B", "q"));
    Id deletion = peer.deleteNode("p");
    Id move = peer.moveNode("x", "q", 0);
    peer.undoEdit(deletion);
    assertThat(peer.renderTree()).isEqualTo("P(p'A ' q'B'(x))");
    peer.undoEdit(move);
    assertThat(peer.renderTree()).isEqualTo("P(x p'A B')");
  }
}
