package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Id;
import keel.core.history.UnseenChanges;
import org.junit.jupiter.api.Test;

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
    List.of(2600, 2672, 3218, 3395, 6364, 7068, 8070, 11295, 17194, 18956, 19092, 127438, 141770)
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
  void revertOfARevertAppliesAfterAConcurrentRemoval() {
    List<Peer> peers = Scenario.createPeers("R(a)", 2);
    peers.getFirst().setAttribute("a", "condition", "H-101");
    Peer.synchronize(peers);
    peers.getFirst().setAttribute("a", "condition", null);
    Id change = peers.getLast().setAttribute("a", "condition", "H-102");
    Peer.synchronize(peers);
    Id revert = peers.getFirst().revertEdits(change);
    Peer.synchronize(peers);
    assertThat(getCondition(peers.getLast())).isEmpty();
    peers.getLast().revertEdits(revert);
    assertThat(getCondition(peers.getLast())).isEqualTo("H-102");
  }

  @Test
  void hiddenValueDoesNotReturnWhenItsRetractionIsPruned() {
    List<Peer> peers = Scenario.createPeers("R(a)", 2);
    Peer remover = peers.getFirst();
    remover.setAttribute("a", "condition", "H-101");
    Peer.synchronize(peers);
    remover.setAttribute("a", "condition", null);
    peers.getLast().undoEdit(peers.getLast().setAttribute("a", "condition", "H-102"));
    Peer.synchronize(peers);
    for (int count = 0; count < 40; count++) {
      remover.setAttribute("a", "role", "role " + count);
      assertThat(getCondition(remover)).isEmpty();
    }
  }

  @Test
  void editThatIsRevertedAtOnceChangesNoResult() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runHistoryWithRemovals(seed);
    }
  }

  /** See journal/bugs/undone-revert-removes-attribute.md. */
  @Test
  void undoneRevertRevealsNoValueAfterSeveralRemovals() {
    List.of(815, 1124, 4092, 10138, 15018, 18039, 25470, 27413, 29428, 97829)
        .forEach(ValueUndoPropertiesTest::runHistoryWithRemovals);
  }

  /** A third peer makes one edit and reverts it, while two others set, remove and revert. */
  private static void runHistoryWithRemovals(int seed) {
    Random random = new Random(seed * 7919L);
    List<Peer> peers = Scenario.createPeers("R(a)", 3);
    List<Peer> authors = peers.subList(0, 2);
    Peer undoer = peers.getLast();
    peers.getFirst().setAttribute("a", "condition", "initial");
    Peer.synchronize(peers);
    int initialEditCount = undoer.log.size();
    List<String> trace = new ArrayList<>();
    int stepCount = 1 + random.nextInt(6);
    int undoStep = random.nextInt(stepCount);
    for (int step = 0; step < stepCount; step++) {
      Peer author = authors.get(random.nextInt(2));
      if (random.nextInt(3) == 0) {
        Peer.synchronize(authors);
        trace.add("sync");
      }
      if (step == undoStep) {
        undoer.receiveEdits(author.log);
        trace.add("fork of " + author.deviceId);
        String before = getCondition(undoer);
        Id edit = changeRandomly(undoer, initialEditCount, random, trace);
        boolean isRevert = random.nextBoolean();
        Id _ = isRevert ? undoer.revertEdits(edit) : undoer.undoEdit(edit);
        trace.add((isRevert ? "revert=" : "undo=") + getCondition(undoer));
        assertThat(getCondition(undoer)).as("seed %d: %s", seed, trace).isEqualTo(before);
      }
      changeRandomly(author, initialEditCount, random, trace);
    }
    Peer.synchronize(authors);
    undoer.receiveEdits(peers.getFirst().log);
    if (undoer.describeConflicts().isEmpty()) {
      assertThat(getCondition(undoer))
          .as("seed %d: %s", seed, trace)
          .isEqualTo(getCondition(peers.getFirst()));
    }
  }

  private static Id changeRandomly(
      Peer peer, int initialEditCount, Random random, List<String> trace) {
    peer.clockMillis = 2000L + trace.size();
    Id edit;
    String description;
    if (peer.log.size() > initialEditCount && random.nextBoolean()) {
      Id reverted = peer.log.get(random.nextInt(initialEditCount, peer.log.size())).getId();
      boolean isUndo = peer.document.getUndoHistory().hasInverses(reverted) && random.nextBoolean();
      edit = isUndo ? peer.undoEdit(reverted) : peer.revertEdits(reverted);
      description = (isUndo ? "undoes " : "reverts ") + reverted;
    } else {
      edit = peer.setAttribute("a", "condition", random.nextBoolean() ? null : "v" + trace.size());
      description = "sets";
    }
    trace.add(peer.deviceId + "@" + edit + " " + description + "=" + getCondition(peer));
    return edit;
  }

  private static String getCondition(Peer peer) {
    return peer.getNode("a").attributes().getOrDefault("condition", "");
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
