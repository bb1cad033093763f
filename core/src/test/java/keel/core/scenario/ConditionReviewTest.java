package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Which edits review a conflict of conditions, and which combinations of marks need a review. */
class ConditionReviewTest {
  private static final String TREE =
      "R(C(S(a'Drain. Flush. ' b'Fill. Close. ' U(d'Test. ')) T(c'Vent. ')))";
  private static final String CONFLICT = "concurrent_condition:a";

  private static final Map<String, Function<Peer, Id>> CLOSING_EDITS =
      Map.of(
          "deletion", peer -> peer.deleteNode("a"),
          "deletion of the section", peer -> peer.deleteNode("S"),
          "erasure", peer -> peer.replaceText("a", "Lock it. ", ""),
          "move", peer -> peer.moveNode("a", "S", 2),
          "move out", peer -> peer.moveNode("a", "T", 0),
          "mark", peer -> setCondition(peer, "a", "H-102"),
          "repeated mark", peer -> setCondition(peer, "S", "H-101"),
          "removed mark", peer -> setCondition(peer, "S", null),
          "mark of the chapter", peer -> setCondition(peer, "C", "H-101"));

  private static Id setCondition(Peer peer, String node, String value) {
    return peer.setAttribute(node, "condition", value);
  }

  /** The last of {@code peers} types in {@code a} while the first marks {@code S}. */
  private static Id createConflict(List<Peer> peers) {
    Id mark = setCondition(peers.getFirst(), "S", "H-101");
    peers.getLast().spliceText("a", 0, 0, "Lock it. ");
    Peer.synchronize(peers);
    assertConflictNamesSection(peers, "merge");
    return mark;
  }

  /** A hull's copy keeps the section only while a side names it. */
  private static void assertConflictNamesSection(List<Peer> peers, String description) {
    Peer.synchronize(peers);
    for (Peer peer : peers) {
      assertThat(peer.describeConflicts()).as(description).containsExactly(CONFLICT);
      assertThat(peer.document.listConflicts().getFirst().sides())
          .as(description)
          .extracting(Conflict.Side::target)
          .contains(peer.getId("S"));
    }
  }

  @Test
  void undoReopensTheConflictAndRedoClosesIt() {
    CLOSING_EDITS.forEach(
        (name, command) -> {
          List<Peer> peers = Scenario.createPeers(TREE, 2);
          createConflict(peers);
          Peer peer = peers.getFirst();
          peer.restart(); // The edit then finds no node on the heap.
          Id edit = command.apply(peer);
          for (int count = 0; count < 3; count++) {
            assertThat(peer.describeConflicts()).as(name).isEmpty();
            Id undo = peer.undoEdit(edit);
            assertConflictNamesSection(peers, name);
            edit = peer.undoEdit(undo);
          }
        });
  }

  @Test
  void revertReopensTheConflictAndADismissalClosesIt() {
    CLOSING_EDITS.forEach(
        (name, command) -> {
          List<Peer> peers = Scenario.createPeers(TREE, 2);
          createConflict(peers);
          Id edit = command.apply(peers.getFirst());
          Peer.synchronize(peers);
          Peer peer = peers.getLast();
          peer.revertEdits(edit);
          assertConflictNamesSection(peers, name);
          peer.apply(new Operation.Dismiss(peer.document.listConflicts().getFirst().id()));
          assertThat(peer.describeConflicts()).as(name).isEmpty();
        });
  }

  @Test
  void undoOfItsCauseClosesAReopenedConflict() {
    CLOSING_EDITS.forEach(
        (name, command) -> {
          List<Peer> peers = Scenario.createPeers(TREE, 2);
          Id mark = createConflict(peers);
          Peer peer = peers.getFirst();
          peer.undoEdit(command.apply(peer));
          peer.undoEdit(mark);
          assertThat(peer.describeConflicts()).as(name).isEmpty();
        });
  }

  @Test
  void undoOfAnEarlierMarkLeavesTheConflictOpen() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id mark = setCondition(peers.getFirst(), "C", "H-101;H-102");
    Peer.synchronize(peers);
    createConflict(peers);
    peers.getFirst().undoEdit(mark);
    assertConflictNamesSection(peers, "undo");
  }

  @Test
  void undoOfAMarkReopensTheConflictInALaterPart() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getFirst();
    setCondition(peer, "S", "H-101");
    peers.getLast().spliceText("a", 7, 0, "Lock it. ");
    Peer.synchronize(peers);
    Id mark = setCondition(peer, "C", "H-101");
    peer.splitText("a", "Lock", "t");
    peer.undoEdit(mark);
    assertThat(peer.describeConflicts()).contains("concurrent_condition:t");
  }

  @Test
  void concurrentMarksOnOnePathAreListed() {
    for (Consumer<Peer> change :
        List.<Consumer<Peer>>of(
            peer -> setCondition(peer, "S", "H-101"),
            peer -> setCondition(peer, "C", "H-101"),
            peer -> peer.setAttribute("a", "product", "H-101"),
            peer -> {
              setCondition(peer, "T", "H-101");
              peer.moveNode("a", "T", 0);
            })) {
      Scenario.parseTree(TREE)
          .editOffline(change)
          .editOffline(peer -> setCondition(peer, "a", "H-102"))
          .assertConflicts(CONFLICT);
    }
  }

  @Test
  void moveUnderAMarkWithinAConcurrentlyMarkedSectionIsListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    setCondition(peers.getFirst(), "U", "H-102");
    Peer.synchronize(peers);
    setCondition(peers.getFirst(), "S", "H-101");
    peers.getLast().moveNode("a", "U", 0);
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts()).containsExactly(CONFLICT);
  }

  @Test
  void moveOutOfAConcurrentlyMarkedSectionIsListedUntilItsReview() {
    for (String command : List.of("dismissal", "mark", "undo")) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer marker = peers.getFirst();
      marker.spliceText("a", 0, 0, "Lock it. ");
      Id mark = setCondition(marker, "S", "H-101");
      peers.getLast().moveNode("a", "T", 0);
      assertConflictNamesSection(peers, command);
      String conflictId = marker.document.listConflicts().getFirst().id();
      Id _ =
          switch (command) {
            case "dismissal" -> marker.apply(new Operation.Dismiss(conflictId));
            case "mark" -> setCondition(marker, "T", "H-101");
            default -> marker.undoEdit(mark);
          };
      Peer.synchronize(peers);
      assertThat(marker.describeConflicts()).as(command).isEmpty();
    }
  }

  @Test
  void undoneEditOfTheSectionLeavesTheConflictOfADepartedNodeOpen() {
    for (String name : List.of("deletion of the section", "repeated mark", "removed mark")) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer marker = peers.getFirst();
      setCondition(marker, "S", "H-101");
      peers.getLast().moveNode("a", "T", 0);
      Peer.synchronize(peers);
      marker.undoEdit(CLOSING_EDITS.get(name).apply(marker));
      assertThat(marker.describeConflicts()).as(name).containsExactly(CONFLICT);
    }
  }

  @Test
  void equalOrRemovedMarkOnOnePathIsNoConflict() {
    Scenario.parseTree(TREE)
        .editOffline(peer -> setCondition(peer, "S", "H-101"))
        .editOffline(peer -> setCondition(peer, "a", "H-101"))
        .assertConflicts();
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    setCondition(peers.getFirst(), "S", "H-101");
    Peer.synchronize(peers);
    setCondition(peers.getFirst(), "S", null);
    setCondition(peers.getLast(), "a", "H-102");
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @Test
  void conflictOfTwoMarksClosesByADismissalMarkOrUndo() {
    for (String command : List.of("dismissal", "mark", "undo")) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer peer = peers.getFirst();
      Id mark = setCondition(peer, "S", "H-101");
      setCondition(peers.getLast(), "a", "H-102");
      Peer.synchronize(peers);
      String conflictId = peer.document.listConflicts().getFirst().id();
      Id edit =
          switch (command) {
            case "dismissal" -> peer.apply(new Operation.Dismiss(conflictId));
            case "mark" -> setCondition(peer, "S", "H-101;H-102");
            default -> peer.undoEdit(mark);
          };
      assertThat(peer.describeConflicts()).as(command).isEmpty();
      peer.undoEdit(edit);
      assertThat(peer.describeConflicts()).as(command).containsExactly(CONFLICT);
    }
  }

  /** See journal/bugs/queued-key-takes-later-mark.md. */
  @Test
  @ExpectedToFail(value = "a revision has no marks of hulls", symptom = "conflicts of a queued key")
  void keyWhoseRevisionPrecedesAMarkIsListed() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer typist = peers.getLast();
    String revision = typist.getRevision("a");
    setCondition(peers.getFirst(), "S", "H-101");
    Peer.synchronize(peers);
    typist.apply(new Operation.Splice(typist.getId("a"), 0, 0, "Lock it. ", revision));
    assertThat(typist.describeConflicts()).as("conflicts of a queued key").contains(CONFLICT);
  }

  /** See journal/conditions.md. */
  @Test
  @ExpectedToFail(value = "an undo is an arrival", symptom = "conflicts of an undone deletion")
  void undoneDeletionUnderAConcurrentMarkIsNoConflict() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    setCondition(peers.getFirst(), "S", "H-101");
    peers.getLast().undoEdit(peers.getLast().deleteNode("a"));
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts())
        .as("conflicts of an undone deletion")
        .isEmpty();
  }
}
