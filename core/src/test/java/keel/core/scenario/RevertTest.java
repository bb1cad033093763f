package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.replace.Replacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer reverts the edits of another one from the history alone. */
class RevertTest {
  private static final String TREE = "M(A(p'Torque to 50 Nm now' q'Check it') B)";

  private final List<Peer> peers = Scenario.createPeers(TREE, 2);
  private final Peer author = peers.getFirst();
  private final Peer reverter = peers.getLast();

  @Test
  void keepsLaterWordsOfTheSameParagraph() {
    shareEdit(author.replaceText("p", " now", ". Do it now"));
    Id mistake = shareEdit(author.replaceText("p", "Torque", "Bend"));
    reverter.replaceText("p", "now", "today");
    assertReverted(mistake, "M(A(p'Torque to 50 Nm. Do it today' q'Check it') B)");
  }

  @Test
  void skipsANumberWhoseUnitHasChangedSince() {
    Id mistake = shareEdit(author.replaceText("p", "50", "37"));
    reverter.replaceText("p", "Nm", "lbf");
    assertReverted(mistake, "M(A(p'Torque to 37 lbf now' q'Check it') B)", "p");
  }

  @Test
  void skipsPartOfAWordThatHasChangedSince() {
    Id mistake = shareEdit(author.replaceText("p", "5", "6"));
    reverter.replaceText("p", "0", "5");
    assertReverted(mistake, "M(A(p'Torque to 65 Nm now' q'Check it') B)", "p");
  }

  @Test
  void neverFusesTheSidesOfAConflict() {
    List<Id> edits = new ArrayList<>();
    Scenario.parseTree("M(p'Use 50 Nm')")
        .editOffline(peer -> edits.add(peer.replaceText("p", "50", "37")))
        .editOffline(peer -> peer.replaceText("p", "0 Nm", "5 lbf"))
        .forEachOutcome(
            merged -> {
              for (Peer peer : merged) {
                peer.revertEdits(edits.getLast());
                assertThat(peer.getText("p")).isIn("Use 50 Nm", "Use 37 Nm", "Use 55 lbf");
              }
            });
  }

  @Test
  void keepsTheMergeThatTheEditHasStored() {
    author.replaceText("p", "50", "55");
    shareEdit(reverter.replaceText("p", "50", "60"));
    assertReverted(
        shareEdit(author.replaceText("p", "now", "later")),
        "M(A(p'Torque to 60 Nm now' q'Check it') B)");
  }

  @Test
  void reopensAResolvedConflict() {
    author.replaceText("p", "50", "55");
    shareEdit(reverter.replaceText("p", "50", "60"));
    String conflict = author.document.listConflicts().getFirst().id();
    assertReverted(
        shareEdit(author.apply(new Operation.Resolve(conflict, 1))),
        "M(A(p'Torque to 60 Nm now' q'Check it') B)");
    assertThat(reverter.describeConflicts()).containsExactly("concurrent_text:p");
  }

  @Test
  void keepsAnInsertedNodeInWhichAnotherAuthorHasWritten() {
    Id mistake = shareEdit(author.insertNode("B", 0, "n'Draft'"));
    reverter.spliceText("n", 5, 0, " two");
    assertReverted(mistake, "M(A(p'Torque to 50 Nm now' q'Check it') B(n'Draft two'))", "n");
  }

  @Test
  void keepsALaterLabelAndPosition() {
    Id mistake =
        shareEdit(
            author.apply(
                new Operation.Relabel(author.getId("A"), "X"),
                new Operation.Relabel(author.getId("B"), "Y"),
                new Operation.Move(author.getId("p"), author.getId("B"), Position.LAST),
                new Operation.Move(author.getId("q"), author.getId("B"), Position.LAST)));
    reverter.relabelNode("B", "Z");
    reverter.moveNode("q", "M", 0);
    assertReverted(mistake, "M(q'Check it' A(p'Torque to 50 Nm now') Z)", "q", "B");
  }

  @Test
  void twoPeersRestoreADeletionOnce() {
    Id mistake =
        shareEdit(
            author.apply(
                new Operation.Splice(author.getId("q"), 0, 6, "", null),
                new Operation.Delete(author.getId("A"))));
    author.restart();
    author.revertEdits(mistake);
    assertReverted(mistake, "M(A(p'Torque to 50 Nm now' q'Check it') B)");
  }

  @Test
  void keepsThePinsOfATable() {
    Id pin = shareEdit(author.setAttribute("p", "keel-column", "2"));
    reverter.revertEdits(pin);
    assertThat(reverter.getNode("p").attributes()).containsEntry("keel-column", "2");
  }

  @Test
  void restoresValuesAfterAnUndoAndRedo() {
    author.setAttribute("B", "condition", "hull-7");
    Id mistake =
        author.apply(
            new Operation.Relabel(author.getId("B"), "X"),
            new Operation.SetAttribute(author.getId("B"), "condition", null));
    shareEdit(author.undoEdit(author.undoEdit(mistake)));
    reverter.revertEdits(reverter.revertEdits(mistake));
    assertReverted(mistake, TREE);
    assertThat(reverter.getNode("B").attributes()).containsEntry("condition", "hull-7");
  }

  @Test
  void keepsAnInsertedNodeThatAnotherAuthorHasMovedSplitOrShortened() {
    Id moved = author.insertNode("B", 0, "m");
    Id split = author.insertNode("B", 1, "S(a b)");
    Id shortened = shareEdit(author.insertNode("B", 2, "N(n'150 Nm')"));
    reverter.moveNode("m", "A", 0);
    reverter.splitNode("S", "b", "T");
    reverter.replaceText("n", "1", "");
    String expected = reverter.renderTree();
    assertReverted(moved, expected, "m");
    assertReverted(split, expected, "S");
    assertReverted(shortened, expected, "N");
  }

  @Test
  void keepsAnInsertedNodeThatAnotherAuthorHasFormatted() {
    Id mistake = shareEdit(author.insertNode("B", 0, "N(n'104 Pa')"));
    Id format = reverter.addMark("n", "4", "superscript");
    assertReverted(mistake, reverter.renderTree(), "N");
    reverter.undoEdit(format);
    assertReverted(mistake, TREE);
  }

  @Test
  void revertsTheReplacementsThatAreNotBesideLaterTyping() {
    author.replaceText("q", "it", "the pump and the pump.");
    Id mistake =
        shareEdit(
            author.apply(
                new Operation.Replace(
                    author.getId("q"), new Replacement("pump", "fan", true, false))));
    reverter.spliceText("q", reverter.getText("q").length() - 1, 0, "s");
    assertReverted(mistake, TREE.replace("it'", "the pump and the fans.'"), "q");
  }

  @Test
  void revertsARepeatedDeletionButNoNewOne() {
    Id mistake = shareEdit(author.deleteNode("A"));
    reverter.undoEdit(reverter.revertEdits(mistake));
    assertReverted(mistake, TREE);
    reverter.deleteNode("A");
    assertReverted(mistake, "M(B)", "A");
  }

  @Test
  void keepsTheSeparatorOfAJoinThatStays() {
    author.insertNode("B", 0, "J(a'Pump 2' b'50 Nm')");
    Id join = author.joinText("b", "a");
    Id comma = author.spliceText("a", 6, 0, ",");
    Id space = author.spliceText("a", 7, 0, " ");
    List<Id> undos = List.of(author.undoEdit(space), author.undoEdit(comma), author.undoEdit(join));
    Peer.synchronize(peers);
    reverter.joinText("b", "a"); // A redo by the author would be reverted with the join.
    Peer.synchronize(peers);
    undos.subList(0, 2).reversed().forEach(author::undoEdit);
    Id unrelated = shareEdit(author.replaceText("q", "Check", "Test"));
    Id revert = reverter.revertEdits(join, comma, space, unrelated);
    assertThat(reverter.getText("a")).isEqualTo("Pump 2, 50 Nm");
    assertThat(reverter.getText("q")).isEqualTo("Check it");
    assertThat(reverter.document.listSkippedNodes(revert)).isNotEmpty();
  }

  @Test
  void doesNotRejoinAPartBehindTextThatWasJoinedSince() {
    Id split = author.splitText("p", "now", "r");
    Id move = shareEdit(author.moveNode("r", "B", 0));
    reverter.spliceText("q", 8, 0, " ");
    reverter.joinText("q", "p");
    Id revert = reverter.revertEdits(split, move);
    assertThat(reverter.getText("p")).isEqualTo("Torque to 50 Nm Check it ");
    assertThat(reverter.document.listSkippedNodes(revert)).contains(reverter.getId("r"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsConcurrentEditsInEitherStoredOrder(boolean isDeletionFirst) {
    Peer deleter = isDeletionFirst ? reverter : author;
    Peer other = isDeletionFirst ? author : reverter;
    shareEdit(author.insertNode("B", 0, "C(J(a'Open. ' b'Start.') S(c d))"));
    shareEdit(author.splitText("p", "now", "r"));
    String expected = author.renderTree();
    Id[] edits = {
      other.replaceText("p", "50", "70"),
      other.joinText("b", "a"),
      other.splitNode("S", "d", "T"),
      other.replaceText("q", "Check", "Test"),
      deleter.replaceText("p", "50", "90"),
      deleter.deleteNode("b"),
      deleter.deleteNode("S"),
      shareEdit(deleter.replaceText("q", "it", "all"))
    };
    Id revert = shareEdit(reverter.revertEdits(edits));
    assertThat(author.renderTree()).isEqualTo(expected);
    assertThat(author.describeConflicts()).isEmpty();
    assertThat(reverter.document.listSkippedNodes(revert)).isEmpty();
  }

  @Test
  void revertsConcurrentEditsOfJoinedParagraphs() {
    shareEdit(author.joinText("q", "p"));
    reverter.revertEdits(
        author.replaceText("p", "50", "70"), shareEdit(reverter.replaceText("p", "50", "90")));
    assertThat(reverter.getText("p")).startsWith("Torque to 50 Nm");
  }

  @Test
  void revertsConcurrentEditsOfBothJoinedParagraphs() {
    shareEdit(author.joinText("q", "p"));
    String expected = author.getText("p");
    Id[] edits = {
      author.spliceText("p", expected.length() - 2, 1, "7"),
      author.replaceText("p", "50", "70"),
      reverter.spliceText("p", expected.length() - 2, 1, "9"),
      shareEdit(reverter.replaceText("p", "50", "90"))
    };
    reverter.revertEdits(edits);
    assertThat(reverter.getText("p")).isEqualTo(expected);
  }

  @Test
  void keepsWorkThatFollowsConcurrentEdits() {
    Id[] edits = {
      author.replaceText("p", "50", "70"), shareEdit(reverter.replaceText("p", "50", "90"))
    };
    reverter.replaceText("p", "Torque", "Tighten");
    reverter.revertEdits(edits);
    assertThat(reverter.getText("p")).isIn("Tighten to 50 Nm now", "Tighten to 90 Nm now");
  }

  @Test
  void repeatsAMoveOrDeletionForAConcurrentlySplitPart() {
    for (String node : List.of("p", "A")) {
      for (boolean isMove : List.of(true, false)) {
        List<Peer> pair = Scenario.createPeers(TREE, 2);
        Peer peer = pair.getFirst();
        Id change = isMove ? peer.moveNode(node, "B", 0) : peer.deleteNode(node);
        if (node.equals("p")) {
          pair.getLast().splitText("p", "50 Nm now", "r");
          pair.getLast().splitText("r", "now", "s");
        } else {
          pair.getLast().splitNode("A", "q", "C");
        }
        Peer.synchronize(pair);
        String expected = peer.renderTree();

        Id repetition = peer.revertEdits(peer.revertEdits(change));

        assertThat(peer.renderTree()).isEqualTo(expected);
        assertThat(peer.document.listSkippedNodes(repetition)).isEmpty();
      }
    }
  }

  @Test
  void revertsARestoreInADeletedSection() {
    shareEdit(reverter.deleteNode("A"));
    Id restore = shareEdit(author.restoreNode("p"));
    String restoredTree = author.renderTree();

    assertReverted(restore, "M(B)");
    assertReverted(reverter.log.getLast().getId(), restoredTree);
  }

  @Test
  void keepsANodeWhoseRevertedMoveRacedWithTheDeletionOfItsSection() {
    reverter.deleteNode("A");
    reverter.revertEdits(shareEdit(author.moveNode("p", "B", 0)));

    assertThat(reverter.renderTree()).contains("Torque to 50 Nm");
  }

  private Id shareEdit(Id edit) {
    Peer.synchronize(peers);
    return edit;
  }

  private void assertReverted(Id edit, String expectedTree, String... skippedNames) {
    Id revert = shareEdit(reverter.revertEdits(edit));
    assertThat(reverter.renderTree()).isEqualTo(expectedTree);
    assertThat(reverter.document.listSkippedNodes(revert))
        .isEqualTo(Stream.of(skippedNames).map(reverter::getId).toList());
    assertThat(author.describeState()).isEqualTo(reverter.describeState());
  }
}
