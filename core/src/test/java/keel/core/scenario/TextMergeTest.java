package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent changes to text and marks, and edits against an earlier revision. */
class TextMergeTest {
  private static final String TREE = "P(p'Tighten to 50 Nm now')";

  private static Scenario race(Consumer<Peer> first, Consumer<Peer> second) {
    return Scenario.parseTree(TREE).editOffline(first).editOffline(second);
  }

  @Test
  void conflictStaysOpenUntilItsHiddenSideIsTyped() {
    race(peer -> peer.replaceText("p", "0", "5"), peer -> peer.replaceText("p", "5", "6"))
        .assertConvergesTo("P(p'Tighten to 55 Nm now')", "P(p'Tighten to 60 Nm now')")
        .assertConflicts("concurrent_text:p")
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              Conflict conflict = peer.document.listConflicts().getFirst();
              assertThat(conflict.sides())
                  .extracting(Conflict.Side::value)
                  .containsExactlyInAnyOrder("Tighten to 55 Nm now", "Tighten to 60 Nm now");
              assertThat(peer.getText("p").substring(conflict.from(), conflict.to()))
                  .isEqualTo(conflict.sides().getFirst().value());
              peer.typeText("p", conflict.to(), " or so");
              peer.typeText("p", conflict.from(), "Then ");
              assertThat(peer.describeConflicts())
                  .as("after typing beside it")
                  .containsExactly("concurrent_text:p");
              peer.replaceText(
                  "p", conflict.sides().getFirst().value(), conflict.sides().getLast().value());
              Peer.synchronize(peers);
              assertThat(peers.getLast().describeConflicts()).isEmpty();
            });
  }

  @Test
  void digitGroupsAndSignsBelongToTheNumber() {
    Scenario.parseTree("P(p'at 1,500.25 bar')")
        .editOffline(peer -> peer.spliceText("p", 3, 0, "-"))
        .editOffline(peer -> peer.replaceText("p", "25", "75"))
        .assertConflicts("concurrent_text:p");
  }

  @Test
  void groupsSeparatedBySpacesAreOneNumber() {
    Scenario.parseTree("P(p'at 1 500 000 Pa')")
        .editOffline(peer -> peer.replaceText("p", "1", "2"))
        .editOffline(
            peer -> {
              peer.spliceText("p", 9, 1, "");
              peer.typeText("p", 9, "3");
            })
        .assertConvergesTo("P(p'at 1 500 300 Pa')")
        .forEachOutcome(peers -> assertResolvable(peers.getFirst(), "2 500 000", "1 500 300"));
  }

  /** One peer turns {@code text} into a number with digit groups; the other changes its 5. */
  @ParameterizedTest
  @CsvSource({
    "50, 2, 0, ' 000'",
    "500, 0, 0, '1 '",
    "5 00, 4, 0, 0",
    "5 0000, 5, 1, ''",
    "'1, 500', 1, 1, ''"
  })
  void editThatCreatesDigitGroupsChangesTheWholeNumber(
      String text, int offset, int deleteCount, String insert) {
    Scenario.parseTree("P(p'" + text + "')")
        .editOffline(peer -> peer.spliceText("p", offset, deleteCount, insert))
        .editOffline(peer -> peer.replaceText("p", "5", "6"))
        .assertConflicts("concurrent_text:p");
  }

  @Test
  void partsOfTwoJoinedParagraphsAreOneNumber() {
    List<Peer> peers = Scenario.createPeers("P(p'at 5' q'0 Pa')", 2);
    peers.getFirst().joinText("q", "p");
    Id change = peers.getFirst().replaceText("p", "0", "5");
    Peer.synchronize(peers);
    peers.getFirst().undoEdit(change);
    peers.getLast().spliceText("p", 3, 1, "6");
    Peer.synchronize(peers);
    assertThat(peers.getFirst().getText("p")).isEqualTo("at 65 Pa");
    assertResolvable(peers.getFirst(), "50", "65");
  }

  /** Checks the sides of the only conflict in "at NUMBER Pa", and replaces its range by one. */
  private static void assertResolvable(Peer peer, String chosen, String other) {
    assertThat(peer.describeConflicts()).containsExactly("concurrent_text:p");
    Conflict conflict = peer.document.listConflicts().getFirst();
    assertThat(conflict.sides())
        .extracting(Conflict.Side::value)
        .containsExactlyInAnyOrder("at " + chosen + " Pa", "at " + other + " Pa");
    peer.spliceText("p", conflict.from(), conflict.to() - conflict.from(), "at " + chosen + " Pa");
    assertThat(peer.getText("p")).isEqualTo("at " + chosen + " Pa");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void changesToDifferentWordsAreNoConflict() {
    Scenario.parseTree("P(p'Tighten the bolt now')")
        .editOffline(peer -> peer.replaceText("p", "bolt", "nut"))
        .editOffline(peer -> peer.replaceText("p", "now", "later"))
        .assertConvergesTo("P(p'Tighten the nut later')")
        .assertConflicts();
  }

  @Test
  void typingInClearedParagraphIsAConflictOfWholeTexts() {
    race(peer -> peer.spliceText("p", 0, 20, ""), peer -> peer.spliceText("p", 8, 0, "bolt "))
        .assertConvergesTo("P(p)", "P(p'Tighten bolt to 50 Nm now')")
        .assertConflicts("concurrent_text:p");
  }

  @Test
  void typingInDeletedParagraphIsListedAndRestorable() {
    race(peer -> peer.deleteNode("p"), peer -> peer.spliceText("p", 8, 0, "bolt "))
        .assertConvergesTo("P")
        .assertConflicts("edited_while_deleted:p")
        .forEachOutcome(
            peers -> {
              peers.getFirst().restoreNode("p");
              assertThat(peers.getFirst().getText("p")).isEqualTo("Tighten bolt to 50 Nm now");
            });
  }

  @Test
  void twoSplitsAndTypingNeitherDoubleNorStrandText() {
    race(peer -> peer.splitText("p", "to", "q"), peer -> peer.splitText("p", "Nm", "r"))
        .editOffline(peer -> peer.typeText("p", 20, "!!"))
        .assertConvergesTo("P(p'Tighten ' q'to 50 ' r'Nm now!!')")
        .assertConflicts();
  }

  @Test
  void twoSplitsAtOneOffsetGiveTheTailOnce() {
    race(peer -> peer.splitText("p", "50", "q"), peer -> peer.splitText("p", "50", "r"))
        .assertConvergesTo("P(p'Tighten to ' q r'50 Nm now')", "P(p'Tighten to ' r q'50 Nm now')");
  }

  @Test
  void wordConflictFollowsSplit() {
    Scenario.parseTree("P(p'Tighten it. Use 50 Nm.')")
        .editOffline(
            peer -> {
              peer.splitText("p", "Use", "q");
              peer.replaceText("q", "50", "55");
            })
        .editOffline(peer -> peer.replaceText("p", "50", "60"))
        .assertConflicts("concurrent_text:q");
  }

  @Test
  void markCoversTypingInsideButNotAtItsEnds() {
    race(
            peer -> peer.addMark("p", "50 Nm", "b"),
            peer -> {
              peer.spliceText("p", 16, 0, ")");
              peer.spliceText("p", 14, 0, "k");
              peer.spliceText("p", 11, 0, "(");
            })
        .forEachOutcome(
            peers -> assertThat(peers.getFirst().describeMarks("p")).containsExactly("b:50 kNm"));
  }

  @Test
  void equalMarksMergeAndOthersOverlap() {
    race(
            peer -> {
              peer.addMark("p", "50 Nm", "b");
              peer.addMark("p", "to 50", "i");
            },
            peer -> peer.addMark("p", "50 Nm", "b"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              assertThat(peer.describeMarks("p")).containsExactly("i:to 50", "b:50 Nm");
              peer.removeMark("p", " N", "b");
              assertThat(peer.describeMarks("p")).containsExactly("i:to 50", "b:50", "b:m");
            });
  }

  @Test
  void markSpansBothHalvesOfSplit() {
    race(peer -> peer.addMark("p", "50 Nm", "b"), peer -> peer.splitText("p", "Nm", "q"))
        .forEachOutcome(
            peers -> {
              assertThat(peers.getFirst().describeMarks("p")).containsExactly("b:50 ");
              assertThat(peers.getFirst().describeMarks("q")).containsExactly("b:Nm");
            });
  }

  @Test
  void inlineObjectStaysAtomicAndReturnsOnUndo() {
    String object = String.valueOf(Mark.OBJECT_CHARACTER);
    race(
            peer -> {
              peer.spliceText("p", 8, 0, object);
              peer.addMark("p", object, "xref");
            },
            peer -> peer.spliceText("p", 0, 0, "x"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getLast();
              peer.spliceText("p", peer.getText("p").indexOf(object) + 1, 0, "y");
              assertThat(peer.describeMarks("p")).containsExactly("xref:" + object);
              Id deletion = peer.replaceText("p", object, "");
              assertThat(peer.describeMarks("p")).isEmpty();
              peer.undoEdit(deletion);
              assertThat(peer.describeMarks("p")).containsExactly("xref:" + object);
            });
  }

  @Test
  void editsAreTransformedFromTheirRevision() {
    List<Peer> peers = Scenario.createPeers("P(p'Tighten it. Use 50 Nm now')", 2);
    Peer peer = peers.getFirst();
    Id node = peer.getId("p");
    String revision = peer.getRevision("p");
    peers.getLast().replaceText("p", "Tighten it", "Torque the bolt");
    peers.getLast().splitText("p", "Use", "q");
    Peer.synchronize(peers);
    peer.apply(
        new Operation.Splice(node, 16, 2, "55", revision),
        new Operation.AddMark(node, new Mark(19, 21, "unit", Map.of()), revision),
        new Operation.SplitText(node, 22, revision));
    assertThat(peer.renderTree()).isEqualTo("P(p'Torque the bolt. ' q'Use 55 Nm ' _'now')");
    assertThat(peer.describeMarks("q")).containsExactly("unit:Nm");
  }

  @Test
  void deletionAgainstRevisionKeepsUnseenText() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    String revision = peer.getRevision("p");
    peer.spliceText("p", 8, 0, "bolt ");
    peer.apply(new Operation.Splice(peer.getId("p"), 0, 20, "", revision));
    assertThat(peer.document.listConflicts().getFirst().sides())
        .extracting(Conflict.Side::value)
        .containsExactly("", "Tighten bolt to 50 Nm now");
  }

  @Test
  void changeToWordThatChangedSinceTheRevisionIsConflict() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getFirst();
    String revision = peer.getRevision("p");
    peers.getLast().replaceText("p", "0", "5");
    Peer.synchronize(peers);
    peer.apply(new Operation.Splice(peer.getId("p"), 11, 1, "6", revision));
    assertThat(peer.getText("p")).isEqualTo("Tighten to 60 Nm now");
    assertThat(peer.describeConflicts()).containsExactly("concurrent_text:p");
    assertThat(peer.document.listConflicts().getFirst().sides())
        .extracting(Conflict.Side::value)
        .containsExactlyInAnyOrder("Tighten to 55 Nm now", "Tighten to 60 Nm now");
  }

  @Test
  void splicesOfOneEditAgainstOneRevisionAreNoConflict() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    String revision = peer.getRevision("p");
    Id node = peer.getId("p");
    peer.apply(
        new Operation.Splice(node, 11, 1, "6", revision),
        new Operation.Splice(node, 12, 1, "5", revision));
    assertThat(peer.getText("p")).isEqualTo("Tighten to 65 Nm now");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void deletionOfWordConflictsWithChangeButNotWithDeletion() {
    Consumer<Peer> deletion = peer -> peer.replaceText("p", "50 ", "");
    race(deletion, peer -> peer.replaceText("p", "0", "5")).assertConflicts("concurrent_text:p");
    race(deletion, deletion).assertConvergesTo("P(p'Tighten to Nm now')").assertConflicts();
  }

  @Test
  void wordsAddedAtOneOffsetAreNoConflict() {
    race(peer -> peer.typeText("p", 20, " a"), peer -> peer.typeText("p", 20, " b"))
        .assertConvergesTo("P(p'Tighten to 50 Nm now a b')", "P(p'Tighten to 50 Nm now b a')")
        .assertConflicts();
  }

  @Test
  void dismissedConflictStaysClosedUntilTheNextConcurrentChange() {
    race(peer -> peer.replaceText("p", "0", "5"), peer -> peer.replaceText("p", "5", "6"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              peer.apply(new Operation.Dismiss(peer.document.listConflicts().getFirst().id()));
              Peer.synchronize(peers);
              String shown = peer.getText("p").substring(11, 13);
              peer.spliceText("p", 13, 0, "0");
              assertThat(peer.describeConflicts()).isEmpty();
              peers.getLast().spliceText("p", 11, 0, "1");
              Peer.synchronize(peers);
              assertThat(peer.document.listConflicts().getFirst().sides())
                  .extracting(Conflict.Side::value)
                  .containsExactlyInAnyOrder(
                      "Tighten to " + shown + "0 Nm now", "Tighten to 1" + shown + " Nm now");
            });
  }
}
