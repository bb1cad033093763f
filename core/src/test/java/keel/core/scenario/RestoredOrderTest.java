package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;

/**
 * Neither an undo nor the resolution of a {@code changed_order} conflict gives an order that nobody
 * saw.
 */
class RestoredOrderTest {
  private static final String TREE = "R(p'a b '(s'c d ' u'e ') q'f ')";

  private final List<Peer> peers = Scenario.createPeers(TREE, 2);
  private final Peer first = peers.getFirst();
  private final Peer second = peers.getLast();

  /** Splits as the editor does, and returns the edits. */
  private static List<Id> splitWithChildren(Peer peer, String node, String tail, String part) {
    List<Id> edits = new ArrayList<>(List.of(peer.splitText(node, tail, part)));
    for (Id child : peer.document.getChildren(peer.getId(node)).reversed()) {
      edits.add(peer.apply(new Operation.Move(child, peer.getId(part), Position.FIRST)));
    }
    return edits;
  }

  private static void assertResolvesTo(List<Peer> peers, String expected) {
    Peer.synchronize(peers);
    Peer peer = peers.getFirst();
    for (Conflict conflict : peer.document.listConflicts()) {
      if (conflict.kind() == Conflict.Kind.CHANGED_ORDER) {
        peer.apply(new Operation.Resolve(conflict.id(), 1));
      }
    }
    StringBuilder text = new StringBuilder();
    peer.document.walkSubtree(
        peer.document.getRootId(),
        (node, _) -> {
          text.append(node.text());
          return true;
        });
    assertThat(text.toString().strip()).as(peer.renderTree()).isEqualTo(expected);
  }

  private static void assertRaceResolvesTo(
      Consumer<Peer> firstScript, Consumer<Peer> secondScript, String expected) {
    Scenario.parseTree(TREE)
        .editOffline(firstScript)
        .editOffline(secondScript)
        .forEachOutcome(peers -> assertResolvesTo(peers, expected));
  }

  @Test
  void undoneJoinToTheParentPassesNoNewSubstep() {
    assertUndoneJoinKeepsOrder(true);
  }

  @Test
  void undoneJoinToTheParentPassesNoConcurrentSubstep() {
    assertUndoneJoinKeepsOrder(false);
  }

  private void assertUndoneJoinKeepsOrder(boolean isInsertSeen) {
    Id join = second.joinText("s", "p");
    Peer.synchronize(peers);
    first.insertNode("p", 0, "n'new '");
    if (isInsertSeen) {
      Peer.synchronize(peers);
    }
    second.undoEdit(join);
    assertResolvesTo(peers, "a b c d new e f");
  }

  @Test
  void insertAfterAJoinedSubstepStaysBeforeThePartOfThat() {
    first.splitText("s", "d", "t");
    Peer.synchronize(peers);
    first.joinText("s", "p");
    second.insertNode("p", 1, "n'new '");
    assertResolvesTo(peers, "a b c new d e f");
  }

  @Test
  void separatedSubstepStaysBeforeItsConcurrentPart() {
    Id join = first.joinText("s", "p");
    Peer.synchronize(peers);
    splitWithChildren(second, "p", "d", "t");
    first.undoEdit(join);
    assertResolvesTo(peers, "a b c d e f");
  }

  @Test
  void warningStaysBeforeTheSubstepsThatASplitLeft() {
    assertRaceResolvesTo(
        peer -> peer.splitText("p", "b", "t"),
        peer -> peer.insertNode("p", 0, "n'new '"),
        "a b new c d e f");
  }

  @Test
  void substepStaysInTheHostOfAnEmptyStep() {
    first.splitText("u", "e", "t");
    Peer.synchronize(peers);
    first.joinText("u", "s");
    second.insertNode("s", 0, "n'new '");
    assertResolvesTo(peers, "a b c d new e f");
  }

  @Test
  void redoneSplitPassesNoRestoredSubstep() {
    Id undo =
        first.apply(
            splitWithChildren(first, "p", "b", "t").reversed().stream()
                .map(Operation.Undo::new)
                .toArray(Operation[]::new));
    Peer.synchronize(peers);
    Id deletion = second.deleteNode("u");
    Peer.synchronize(peers);
    second.undoEdit(deletion);
    first.undoEdit(undo);
    assertResolvesTo(peers, "a b c d e f");
  }

  @Test
  void partOfASubstepFollowsThatIntoThePartOfItsParent() {
    assertRaceResolvesTo(
        peer -> {
          Id part =
              peer.commitEdit(List.of(new Operation.SplitText(peer.getId("p"), 4, null)))
                  .getCreated()
                  .getFirst();
          List.of("u", "s")
              .forEach(
                  child -> peer.apply(new Operation.Move(peer.getId(child), part, Position.FIRST)));
        },
        peer -> peer.splitText("s", "d", "v"),
        "a b c d e f");
  }

  @Test
  void substepFollowsTheLastOfSeveralParts() {
    assertRaceResolvesTo(
        peer -> {
          peer.splitText("s", "c", "t");
          peer.splitText("t", "d", "v");
        },
        peer -> peer.insertNode("s", 0, "n'new '"),
        "a b c d new e f");
  }

  @Test
  void eachDisplacedSubstepReturnsToItsOwnSiblings() {
    assertRaceResolvesTo(
        peer -> splitWithChildren(peer, "p", "b", "t"),
        peer -> {
          peer.insertNode("p", 2, "m'last '");
          peer.insertNode("p", 0, "n'new '");
        },
        "a b new c d e last f");
  }

  @Test
  void overriddenJoinToTheParentDisplacesNoLaterSubstep() {
    assertRaceResolvesTo(
        peer -> peer.joinText("s", "p"),
        peer -> peer.insertNode("s", 0, "n'new '"),
        "a b c d new e f");
  }

  @Test
  void laterSplitDisplacesNoSubstepOfAnEarlierOne() {
    assertRaceResolvesTo(
        peer -> peer.splitText("s", "d", "v"),
        peer -> {
          peer.splitText("s", "c", "t");
          peer.insertNode("s", 0, "n'new '");
        },
        "a b new c d e f");
  }

  @Test
  void partsOfAParentAndOfItsJoinedSubstepKeepTheirOrder() {
    first.deleteNode("u");
    first.joinText("s", "p");
    Peer.synchronize(peers);
    first.splitText("p", "d", "t");
    second.splitText("p", "c", "v");
    assertResolvesTo(peers, "a b c d f");
  }

  @Test
  void undoOfAMoveLeavesItsConflictWithADeletionOpen() {
    first.deleteNode("s");
    Id move = second.moveNode("s", "R", 2);
    Peer.synchronize(peers);
    second.undoEdit(move);
    assertThat(second.renderTree()).isEqualTo(TREE);
    assertThat(second.describeConflicts()).containsExactly("moved_while_deleted:s");
  }
}
