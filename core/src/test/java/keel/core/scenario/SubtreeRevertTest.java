package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.revert.RevertPlanner;
import org.junit.jupiter.api.Test;

/** A revert in a subtree replays few other nodes, with the result of one that replays all. */
class SubtreeRevertTest {
  private static final String MANUAL = "R(A(a'one two' b'one two') B(C(c'one two') d'one two'))";
  private static final List<String> PARAGRAPHS = List.of("a", "b", "c", "d");
  private static final List<String> SECTIONS = List.of("A", "B", "C");

  @Test
  void undoneBulkEditIsReplayedOnlyInTheSubtree() {
    Peer peer = Scenario.createPeers(MANUAL, 1).getFirst();
    peer.undoEdit(
        peer.apply(
            PARAGRAPHS.stream()
                .map(name -> new Operation.Splice(peer.getId(name), 0, 3, "six", null))
                .toArray(Operation[]::new)));

    RevertPlanner planner =
        peer.document.createSnapshot().startRevert(peer.log.subList(1, 3), peer.getId("A"));

    assertThat(planner.listSourceNodes()).containsOnly(peer.getId("a"), peer.getId("b"));
  }

  @Test
  void skippedNodesChangeNoResult() {
    for (int seed = 0; seed < 300; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      Peer peer = Scenario.createPeers(MANUAL, 1).getFirst();
      for (int step = 0; step < 8; step++) {
        try {
          editRandomly(peer, random, "new" + step);
        } catch (InvalidOperationException _) {
          // A move into its own subtree, or an edit of a deleted node.
        }
      }
      List<Edit> edits = peer.log.subList(random.nextInt(1, peer.log.size()), peer.log.size());
      Id root = peer.getId(SECTIONS.get(random.nextInt(SECTIONS.size())));
      DocumentSnapshot snapshot = peer.document.createSnapshot();

      assertThat(applyRevert(peer, snapshot.startRevert(edits, root), root))
          .as("seed %d", seed)
          .isEqualTo(applyRevert(peer, snapshot.startRevert(edits), root));
    }
  }

  private static void editRandomly(Peer peer, RandomGenerator random, String newName) {
    String paragraph = PARAGRAPHS.get(random.nextInt(PARAGRAPHS.size()));
    String section = SECTIONS.get(random.nextInt(SECTIONS.size()));
    switch (random.nextInt(10)) {
      case 0 -> peer.moveNode(paragraph, section, 0);
      case 1 -> peer.moveNode(SECTIONS.get(random.nextInt(SECTIONS.size())), section, 0);
      case 2 -> peer.splitText(paragraph, "", newName);
      case 3 -> peer.splitNode(section, paragraph, newName);
      case 4 -> peer.undoEdit(peer.log.getLast().getId());
      case 5 -> peer.deleteNode(paragraph);
      default -> peer.spliceText(paragraph, 0, 0, newName + " ");
    }
  }

  private static List<Object> applyRevert(Peer peer, RevertPlanner planner, Id root) {
    peer.log.forEach(planner::addEdit);
    var _ = planner.retainSubtree(root);
    Document copy = Document.copyOf(peer.document.createSnapshot(), new SplittableRandom(1));
    List<Operation> operations = planner.planOperations();
    if (!operations.isEmpty()) {
      copy.prepareEdit("", operations, peer.clockMillis).commit();
    }
    List<Object> nodes = new ArrayList<>();
    copy.walkSubtree(copy.getRootId(), (node, _) -> nodes.add(node));
    return nodes;
  }
}
