package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Id;
import keel.core.history.UnseenChanges;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes, undos, redos and reverts that each leave a value never merge to no value. */
class ValueUndoPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 2000);

  @Test
  void labelAndAttributeThatNobodyRemovedHaveAValue() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runHistory(seed);
    }
  }

  @Test
  void historiesThatOnceLostAValuePass() {
    List.of(2600, 2672, 3395, 6364, 7068, 8070, 17194, 18956, 19092)
        .forEach(ValueUndoPropertiesTest::runHistory);
  }

  @Test
  void removalHoldsAgainstChangesThatAreUndone() {
    List<Peer> peers = Scenario.createPeers("R(a)", 3);
    for (Peer restorer : peers.subList(1, 3)) {
      peers.getFirst().setAttribute("a", "condition", "before " + restorer.deviceId);
      restorer.receiveEdits(peers.getFirst().log);
      restorer.undoEdit(restorer.setAttribute("a", "condition", "undone"));
    }
    peers.getFirst().setAttribute("a", "condition", null);
    Peer.synchronize(peers);
    assertThat(peers.getFirst().getNode("a").attributes()).isEmpty();
  }

  @Test
  @ExpectedToFail("the undo of the revert retracts the value that the other author restores")
  void undoneRevertOfARemovalLeavesItsConcurrentUndo() {
    List<Peer> peers = Scenario.createPeers("R(a)", 2);
    peers.getFirst().setAttribute("a", "condition", "H-101");
    Id removal = peers.getFirst().setAttribute("a", "condition", null);
    Peer.synchronize(peers);
    peers.getFirst().undoEdit(removal);
    peers.getLast().undoEdit(peers.getLast().revertEdits(removal));
    Peer.synchronize(peers);
    assertThat(peers.getFirst().getNode("a").attributes()).containsKey("condition");
  }

  @Test
  void undoOfAFirstLabelIsAnUnseenChange() {
    Peer peer = Scenario.createPeers("R(a'Torque to 50 Nm.')", 1).getFirst();
    Id naming = peer.relabelNode("a", "Stainless bolts only");
    peer.undoEdit(naming);
    assertThat(
            UnseenChanges.hasUnseenChange(
                peer.document.createSnapshot().getNodes(),
                peer.getId("a"),
                id -> id.site() != naming.site() || id.counter() <= naming.counter()))
        .isTrue();
  }

  private static void runHistory(int seed) {
    Random random = new Random(seed);
    List<Peer> peers = Scenario.createPeers("R(a)", 2 + seed % 2);
    peers.getFirst().setAttribute("a", "condition", "initial");
    Peer.synchronize(peers);
    int initialEditCount = peers.getFirst().log.size();
    List<List<Id>> ownEdits = peers.stream().<List<Id>>map(_ -> new ArrayList<>()).toList();
    List<String> trace = new ArrayList<>();
    for (int step = 0; step < 14; step++) {
      int index = random.nextInt(peers.size());
      Peer peer = peers.get(index);
      List<Id> edits = ownEdits.get(index);
      int command = random.nextInt(8);
      if (command < 2) {
        peer.receiveEdits(peers.get((index + 1) % peers.size()).log);
        trace.add(index + " receives");
      } else if (command < 5 && !edits.isEmpty()) {
        Id edit = command < 4 ? edits.getLast() : edits.get(random.nextInt(edits.size()));
        edits.add(peer.undoEdit(edit));
        trace.add(index + " undoes " + edit + " in " + edits.getLast());
      } else if (command < 7 && peer.log.size() > initialEditCount) {
        Id edit = peer.log.get(random.nextInt(initialEditCount, peer.log.size())).getId();
        edits.add(peer.revertEdits(edit));
        trace.add(index + " reverts " + edit + " in " + edits.getLast());
      } else {
        String value = "value " + step;
        edits.add(
            seed % 4 < 2
                ? peer.relabelNode("a", value)
                : peer.setAttribute("a", "condition", value));
        trace.add(index + " writes " + edits.getLast());
      }
      checkHasValues(peer, seed, trace);
    }
    Peer.synchronize(peers);
    checkHasValues(peers.getFirst(), seed, trace);
  }

  private static void checkHasValues(Peer peer, int seed, List<String> trace) {
    assertThat(peer.getNode("a").label()).as("seed %d: %s", seed, trace).isNotEmpty();
    assertThat(peer.getNode("a").attributes())
        .as("seed %d: %s", seed, trace)
        .containsKey("condition");
  }
}
