package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** A part that lacks a concurrent change of an attribute, such as a condition, is listed. */
class AttributeSplitTest {
  private static final String TREE = "R(S(a'Drain. Flush. Vent. ' b'Fill. Close.'))";

  private static Consumer<Peer> setCondition(String node, String value) {
    return peer -> peer.setAttribute(node, "condition", value);
  }

  private static Scenario createScenario(Consumer<Peer> preparation) {
    Consumer<Peer> insertTree = peer -> peer.insertNode(null, 0, TREE);
    return new Scenario(insertTree.andThen(preparation));
  }

  @Test
  void changeDuringEitherKindOfSplitIsListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("a", "diesel").andThen(setCondition("S", "tug")))
        .editOffline(
            peer -> {
              peer.splitText("a", "Flush", "t");
              peer.splitNode("S", "b", "T");
            })
        .assertConflicts("concurrent_split:a", "concurrent_split:S");
  }

  @Test
  void removalDuringASplitOfJoinedTextIsListed() {
    createScenario(setCondition("a", "diesel").andThen(peer -> peer.joinText("b", "a")))
        .editOffline(setCondition("a", null))
        .editOffline(peer -> peer.splitText("a", "Close", "t"))
        .assertConflicts("concurrent_split:a");
  }

  @Test
  void conflictIsOpenUntilEveryPartHasAChosenValue() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("a", "diesel"))
        .editOffline(
            peer -> {
              peer.splitText("a", "Flush", "t");
              peer.splitText("t", "Vent", "u");
            })
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              peer.setAttribute("t", "condition", "diesel");
              Conflict conflict = peer.document.listConflicts().getFirst();
              assertThat(conflict.attribute()).isEqualTo("condition");
              assertThat(conflict.sides())
                  .extracting(Conflict.Side::target)
                  .containsExactly(peer.getId("u"), null);
              assertThat(conflict.sides().getLast().value()).isEqualTo("diesel");
              Id edit = peer.setAttribute("u", "condition", "electric");
              assertThat(peer.describeConflicts()).isEmpty();
              peer.undoEdit(edit);
              assertThat(peer.document.listConflicts()).containsExactly(conflict);
            });
  }

  @Test
  void undoneChangeOrNewIdIsNoConflict() {
    Scenario.parseTree(TREE)
        .editOffline(
            peer -> {
              peer.undoEdit(peer.setAttribute("a", "condition", "diesel"));
              peer.setAttribute("a", "id", "drain");
            })
        .editOffline(peer -> peer.splitText("a", "Flush", "t"))
        .assertConflicts();
  }

  @Test
  void successiveChangesAndSplitsAreNoConflict() {
    List<Peer> peers = Scenario.createPeers(TREE, 3);
    List<Consumer<Peer>> steps =
        List.of(
            setCondition("a", "diesel"),
            peer -> peer.splitText("a", "Flush", "t"),
            setCondition("t", "electric"),
            peer -> peer.splitText("t", "Vent", "u"),
            setCondition("t", null),
            peer -> peer.splitText("b", "Close", "v"),
            setCondition("u", "steam"),
            peer -> peer.joinText("b", "u"),
            setCondition("a", "sail"));
    for (int index = 0; index < steps.size(); index++) {
      steps.get(index).accept(peers.get(index % peers.size()));
      Peer.synchronize(peers);
      assertThat(peers.getFirst().describeConflicts()).as("step %d", index).isEmpty();
    }
  }

  @Test
  void delayedChangeAfterAnUnseenSplitIsListed() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    Operation base = new Operation.Base(List.of(peer.log.getLast().getId()), Map.of());
    peer.splitText("a", "Flush", "t");
    peer.apply(new Operation.SetAttribute(peer.getId("a"), "condition", "diesel"), base);
    assertThat(peer.describeConflicts()).containsExactly("concurrent_split:a");
  }

  @Test
  void conflictSurvivesUndosAndChangesUntilItsResolutionChangesThePart() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("a", "diesel"))
        .editOffline(peer -> peer.splitText("a", "Flush", "t"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              peer.undoEdit(peer.undoEdit(peer.log.get(1).getId()));
              peer.undoEdit(peer.setAttribute("a", "condition", "steam"));
              assertThat(peer.describeConflicts()).containsExactly("concurrent_split:a");
              peer.apply(new Operation.Resolve(peer.document.listConflicts().getFirst().id(), 1));
              assertThat(peer.getNode("t").attributes()).containsEntry("condition", "diesel");
              assertThat(peer.describeConflicts()).isEmpty();
            });
  }

  @Test
  void undoOrRevertAlsoAppliesToLaterParts() {
    for (String former : new String[] {null, "steam"}) {
      for (boolean isRevert : List.of(false, true)) {
        Peer peer = Scenario.createPeers(TREE, 1).getFirst();
        peer.setAttribute("a", "condition", former);
        String tree = peer.renderTree();
        Id change = peer.setAttribute("a", "condition", "diesel");
        Id firstSplit = peer.splitText("a", "Flush", "t");
        Id secondSplit = peer.splitText("t", "Vent", "u");
        Id undo = isRevert ? peer.revertEdits(change) : peer.undoEdit(change);
        assertConditions(peer, former);
        Id redo = peer.undoEdit(undo);
        assertConditions(peer, "diesel");
        peer.undoEdit(redo);
        assertConditions(peer, former);
        peer.undoEdit(secondSplit);
        peer.undoEdit(firstSplit);
        assertThat(peer.renderTree()).isEqualTo(tree);
        assertThat(peer.describeConflicts()).isEmpty();
      }
    }
  }

  private static void assertConditions(Peer peer, String expected) {
    assertThat(List.of("a", "t", "u"))
        .extracting(label -> peer.getNode(label).attributes().get("condition"))
        .containsOnly(expected);
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void undoLeavesAndListsAPartThatAColleagueHasWrittenInOrMoved() {
    for (Consumer<Peer> work :
        List.<Consumer<Peer>>of(
            peer -> peer.spliceText("t", 0, 0, "Lock it. "), peer -> peer.moveNode("t", "R", 0))) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer marker = peers.getFirst();
      marker.setAttribute("a", "condition", "diesel");
      Id removal = marker.setAttribute("a", "condition", null);
      Peer.synchronize(peers);
      peers.getLast().splitText("a", "Vent", "t");
      work.accept(peers.getLast());
      Peer.synchronize(peers);
      marker.undoEdit(removal);
      assertThat(marker.getNode("t").attributes()).doesNotContainKey("condition");
      assertThat(marker.describeConflicts()).containsExactly("concurrent_split:a");
    }
  }

  @Test
  void undoThatMissesAConcurrentPartIsListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id change = peers.getFirst().setAttribute("a", "condition", "diesel");
    Peer.synchronize(peers);
    peers.getLast().splitText("a", "Flush", "t");
    peers.getFirst().undoEdit(change);
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts()).containsExactly("concurrent_split:a");
  }

  @Test
  void changeDuringTheUndoOfAJoinIsResolvedForBothParagraphs() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer joiner = peers.getFirst();
    Id join = joiner.joinText("b", "a");
    Peer.synchronize(peers);
    joiner.undoEdit(join);
    peers.getLast().setAttribute("a", "condition", "diesel");
    Peer.synchronize(peers);
    assertThat(joiner.describeConflicts()).containsExactly("concurrent_split:a");

    joiner.apply(new Operation.Resolve(joiner.document.listConflicts().getFirst().id(), 1));
    assertThat(joiner.getNode("b").attributes()).containsEntry("condition", "diesel");
    assertThat(joiner.describeConflicts()).isEmpty();
  }

  @Test
  void changeBeforeOrAfterASeparationIsNoConflict() {
    for (boolean isUndo : List.of(false, true)) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer joiner = peers.getFirst();
      Id join = joiner.joinText("b", "a");
      Peer.synchronize(peers);
      peers.getLast().setAttribute("a", "condition", "diesel");
      Peer.synchronize(peers);
      if (isUndo) {
        joiner.undoEdit(join);
      } else {
        joiner.restoreNode("b");
      }
      assertThat(joiner.getText("b")).isEqualTo("Fill. Close.");
      assertThat(joiner.describeConflicts()).isEmpty();

      joiner.splitText("a", "Flush", "t");
      joiner.setAttribute("t", "condition", "steam");
      assertThat(joiner.describeConflicts()).isEmpty();
    }
  }

  @Test
  void changeDuringTheSeparationOfJoinedTextIsListed() {
    createScenario(peer -> peer.joinText("b", "a"))
        .editOffline(setCondition("a", "diesel"))
        .editOffline(peer -> peer.restoreNode("b"))
        .assertConflicts("concurrent_split:a");
  }

  @Test
  void correctionDuringAResolutionIsListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer resolver = peers.getFirst();
    resolver.splitText("a", "Flush", "t");
    peers.getLast().setAttribute("a", "condition", "diesel");
    Peer.synchronize(peers);
    resolver.apply(new Operation.Resolve(resolver.document.listConflicts().getFirst().id(), 1));
    peers.getLast().setAttribute("a", "condition", "steam");
    Peer.synchronize(peers);
    assertThat(resolver.describeConflicts()).containsExactly("concurrent_split:a");
  }
}
