package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.Reversion;
import org.junit.jupiter.api.Test;

/** A join of two paragraphs against each concurrent edit of them: every character shows once. */
class JoinTest {
  private static final String TREE = "P(p'Open it. ' q'Set 50 Nm. ' r'Close it.')";
  private static final Consumer<Peer> JOIN = peer -> peer.joinText("q", "p");

  private static final String TREE_WITH_EMPTY_Q = "P(p'Open it. ' q'' r'Close it.')";

  private static void insertTreeWithEmptyQ(Peer peer) {
    peer.insertNode(null, 0, TREE_WITH_EMPTY_Q);
    peer.relabelNode("q", "");
  }

  @Test
  void moveOrDeleteOfTheTargetLeavesTheTextThatItsAuthorSawApart() {
    joinAgainst(peer -> peer.deleteNode("p"))
        .assertConvergesTo("P(q'Set 50 Nm. ' r'Close it.')")
        .assertConflicts("concurrent_join:q");
    joinAgainst(peer -> peer.moveNode("p", "P", 3))
        .assertConvergesTo("P(q'Set 50 Nm. ' r'Close it.' p'Open it. ')")
        .assertConflicts("concurrent_join:q");
  }

  @Test
  void conflictOfAJoinOutlastsFurtherSplitsAndJoins() {
    joinUnseenTextAgainst(peer -> peer.insertNode("P", 1, "w'Warning'"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              peer.splitText("p", "it", "x");
              assertThat(peer.describeConflicts()).containsExactly("concurrent_join:x");
              peer.joinText("x", "p");
              assertThat(peer.describeConflicts()).containsExactly("concurrent_join:p");
            });
  }

  @Test
  void twoEqualJoinsShowTheTextOnce() {
    joinAgainst(JOIN)
        .assertConvergesTo("P(p'Open it. Set 50 Nm. ' r'Close it.')")
        .assertConflicts();
  }

  @Test
  void editsAfterTwoEqualJoinsMerge() {
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.replaceText("p", "50", "55")))
        .editOffline(JOIN.andThen(peer -> peer.replaceText("p", "it. ", "all. ")))
        .assertConvergesTo("P(p'Open all. Set 55 Nm. ' r'Close it.')")
        .assertConflicts();
  }

  @Test
  void twoUndoneSplitsShowTheTextOnce() {
    Consumer<Peer> script = peer -> peer.undoEdit(peer.splitText("q", "50", "x"));
    Scenario.parseTree(TREE)
        .editOffline(script)
        .editOffline(script)
        .assertConvergesTo(TREE)
        .assertConflicts();
  }

  @Test
  void concurrentTypingDeletingAndMarkingApplyToTheJoinedText() {
    joinAgainst(
            peer -> {
              peer.spliceText("p", 9, 0, "Wait. ");
              peer.replaceText("q", " Nm", "");
              peer.spliceText("q", 0, 0, "Then: ");
              peer.addMark("q", "50", "b");
            })
        .assertConvergesTo("P(p'Open it. Wait. Then: Set 50. ' r'Close it.')")
        .assertConflicts()
        .forEachOutcome(
            peers -> assertThat(peers.getFirst().describeMarks("p")).containsExactly("b:50"));
  }

  @Test
  void concurrentChangesOfAJoinedWordConflictAtItsNewOffset() {
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.spliceText("p", 14, 1, "5")))
        .editOffline(peer -> peer.spliceText("q", 4, 1, "6"))
        .assertConflicts("concurrent_text:p")
        .forEachOutcome(
            peers -> {
              Conflict conflict = peers.getFirst().document.listConflicts().getFirst();
              assertThat(peers.getFirst().getText("p").substring(conflict.from(), conflict.to()))
                  .isIn("Set 55 Nm.", "Set 60 Nm.");
            });
  }

  @Test
  void typingAtTheStartOfTheJoinedTextConflictsWithAChangeOfItsFirstWord() {
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.spliceText("p", 9, 0, "Re")))
        .editOffline(peer -> peer.replaceText("q", "Set", "Test"))
        .assertConflicts("concurrent_text:p");
  }

  @Test
  void joinedTextFollowsTheTailOfASplitTarget() {
    joinAgainst(peer -> peer.splitText("p", "it", "x"))
        .assertConvergesTo("P(p'Open ' x'it. Set 50 Nm. ' r'Close it.')")
        .assertConflicts();
  }

  @Test
  void tailOfASplitJoinedParagraphStaysSeparate() {
    joinAgainst(peer -> peer.splitText("q", "50", "x"))
        .assertConvergesTo("P(p'Open it. Set ' x'50 Nm. ' r'Close it.')")
        .assertConflicts();
  }

  @Test
  void splitsBeforeAndAfterAJoinKeepTheirOrder() {
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.splitText("p", "Nm", "y")))
        .editOffline(peer -> peer.splitText("q", "50", "x"))
        .assertConvergesTo("P(p'Open it. Set ' x'50 ' y'Nm. ' r'Close it.')")
        .assertConflicts();
  }

  @Test
  void emptyPartBetweenTwoEqualSplitsIsAConflictUntilItIsDeleted() {
    Scenario.parseTree("P(q'Set 50 Nm. ')")
        .editOffline(peer -> peer.splitText("q", "50", "x"))
        .editOffline(peer -> peer.splitText("q", "50", "y"))
        .assertConvergesTo("P(q'Set ' x y'50 Nm. ')", "P(q'Set ' y x'50 Nm. ')")
        .assertConflicts("concurrent_split:q")
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              Id empty = peer.document.listConflicts().getFirst().sides().getFirst().target();
              assertThat(peer.document.getNode(empty).text()).isEmpty();
              peer.apply(new Operation.Delete(empty));
              assertThat(peer.describeConflicts()).isEmpty();
            });
  }

  @Test
  void chainedJoinsGiveOneParagraphInAnyOrder() {
    String expected = "P(p'Open it. Set 50 Nm. Close it.')";
    Consumer<Peer> joinLast = peer -> peer.joinText("r", "q");
    joinAgainst(joinLast).assertConvergesTo(expected).assertConflicts();
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.joinText("r", "p")))
        .editOffline(joinLast.andThen(JOIN))
        .assertConvergesTo(expected)
        .assertConflicts();
  }

  @Test
  void deletionOfTheJoinedParagraphRemovesItsText() {
    joinAgainst(peer -> peer.deleteNode("q"))
        .assertConvergesTo("P(p'Open it. ' r'Close it.')")
        .assertConflicts();
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.replaceText("p", "50", "55")))
        .editOffline(peer -> peer.deleteNode("q"))
        .assertConflicts("edited_while_deleted:q");
  }

  @Test
  void editsBeforeAJoinConflictWithADeletionOfTheJoinedParagraph() {
    Scenario.parseTree(TREE_WITH_EMPTY_Q)
        .editOffline(JoinTest::typeAndJoin)
        .editOffline(
            peer -> {
              peer.relabelNode("q", "Step");
              peer.deleteNode("q");
            })
        .assertConflicts("edited_while_deleted:q");
  }

  @Test
  void conflictsBelowAJoinedAndDeletedNodeDoNotDependOnTheOrderOfDelivery() {
    Scenario.parseTree("P(p'Open it. ' q(c'Wait.'))")
        .editOffline(
            peer -> {
              peer.spliceText("c", 0, 0, "Then: ");
              peer.moveNode("c", "p", 0);
              peer.relabelNode("q", "Step");
              peer.joinText("q", "p");
            })
        .editOffline(
            peer -> {
              peer.relabelNode("p", "first");
              peer.relabelNode("p", "second"); // So the move is later than that of the join.
              peer.moveNode("c", "q", 0);
              peer.deleteNode("q");
            })
        .assertConflicts("concurrent_move:c", "moved_while_deleted:c");
  }

  @Test
  void deletionOfTheTargetIsAConflictAndARestoreShowsBothTexts() {
    joinUnseenTextAgainst(peer -> peer.deleteNode("p"))
        .assertConvergesTo("P(r'Close it.')")
        .assertConflicts("edited_while_deleted:p")
        .forEachOutcome(
            peers -> {
              peers.getFirst().restoreNode("p");
              assertThat(peers.getFirst().getText("p")).isEqualTo("Open it. Set 50 Nm. ");
            });
  }

  @Test
  void deletionOfTheTargetIsAConflictIfItSawOnlyAnOverriddenJoin() {
    List<Peer> peers = Scenario.createPeers(TREE, 3);
    JOIN.accept(peers.get(0));
    peers.get(1).moveNode("q", "P", 1);
    Peer.synchronize(peers.subList(1, 3));
    Peer.synchronize(peers.subList(0, 2));
    peers.get(0).deleteNode("p");
    JOIN.accept(peers.get(2));
    Peer.synchronize(peers);
    assertThat(peers.get(0).describeConflicts()).containsExactly("concurrent_join:q");
  }

  @Test
  void tailThatSurvivesADeletionAfterAJoinOrSplitIsAConflict() {
    Consumer<Peer> split = peer -> peer.splitText("q", "Nm", "y");
    Scenario.parseTree(TREE)
        .editOffline(JOIN.andThen(peer -> peer.deleteNode("p")))
        .editOffline(split)
        .assertConvergesTo("P(y'Nm. ' r'Close it.')")
        .assertConflicts("concurrent_join:p");
    Scenario.parseTree(TREE)
        .editOffline(
            peer -> {
              peer.splitText("q", "50", "x");
              peer.deleteNode("x");
            })
        .editOffline(split)
        .assertConvergesTo("P(p'Open it. ' q'Set ' r'Close it.')")
        .assertConflicts();
  }

  @Test
  void twoDeletersWhoEachSawOneJoinOfAChainDidNotSeeItsEnd() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    peers.getFirst().joinText("r", "q");
    peers.getFirst().replaceText("p", "Open", "Vent");
    JOIN.accept(peers.getLast());
    peers.forEach(peer -> peer.deleteNode("p"));
    Peer.synchronize(peers);
    assertThat(peers.getFirst().describeConflicts())
        .containsExactly("concurrent_join:q", "concurrent_join:r");
  }

  @Test
  void movedParagraphIsNotJoined() {
    joinAgainst(peer -> peer.moveNode("q", "P", 3))
        .assertConvergesTo("P(p'Open it. ' r'Close it.' q'Set 50 Nm. ')")
        .assertConflicts("moved_while_deleted:q");
  }

  @Test
  void moveOfTheTargetIsAConflict() {
    joinUnseenTextAgainst(peer -> peer.moveNode("p", "P", 3))
        .assertConvergesTo("P(r'Close it.' p'Open it. Set 50 Nm. ')")
        .assertConflicts("concurrent_join:p");
  }

  @Test
  void insertBetweenTheJoinedParagraphsIsAConflict() {
    joinUnseenTextAgainst(peer -> peer.insertNode("P", 1, "w'Warning'"))
        .assertConvergesTo("P(p'Open it. Set 50 Nm. ' w'Warning' r'Close it.')")
        .assertConflicts("concurrent_join:p");
  }

  @Test
  void joinsToTwoTargetsShowTheTextOnceAndConflict() {
    joinUnseenTextAgainst(
            peer -> {
              peer.insertNode("P", 1, "w'Wait. '");
              peer.joinText("q", "w");
            })
        .assertConvergesTo(
            "P(p'Open it. Set 50 Nm. ' w'Wait. ' r'Close it.')",
            "P(p'Open it. ' w'Wait. Set 50 Nm. ' r'Close it.')")
        .forEachOutcome(
            peers ->
                assertThat(peers.getFirst().describeConflicts())
                    .singleElement()
                    .asString()
                    .startsWith("concurrent_join"));
  }

  @Test
  void splitTakesAlongAllTextThatWasJoinedToOneTarget() {
    joinUnseenTextAgainst(
            peer -> {
              peer.insertNode("P", 1, "w'Wait now. '");
              peer.joinText("w", "p");
            })
        .assertConvergesTo("P(p'Open it. Wait now. Set 50 Nm. ' r'Close it.')")
        .forEachOutcome(
            peers -> {
              peers.getFirst().splitText("p", "now", "x");
              assertThat(peers.getFirst().renderTree())
                  .isEqualTo("P(p'Open it. Wait ' x'now. Set 50 Nm. ' r'Close it.')");
              assertThat(peers.getFirst().describeConflicts()).isEmpty();
            });
  }

  @Test
  void oppositeJoinsAreAConflictAndShowBothTexts() {
    joinUnseenTextAgainst(
            peer -> {
              peer.moveNode("p", "P", 2);
              peer.joinText("p", "q");
            })
        .assertConvergesTo("P(q'Set 50 Nm. Open it. ' r'Close it.')")
        .assertConflicts("concurrent_join:q");
  }

  @Test
  void laterEditsOfAJoinedParagraphRaiseNoConflict() {
    Peer peer = createPeer();
    JOIN.accept(peer);
    peer.insertNode("P", 1, "w'Wait. '");
    peer.replaceText("p", "50", "55");
    assertThat(peer.describeConflicts()).isEmpty();
    peer.moveNode("p", "P", 3);
    assertThat(peer.describeConflicts()).isEmpty();
    assertThat(peer.document.createSnapshot().getMemoryArea().searchSubtrees("55", null, 9))
        .isEmpty();
    peer.deleteNode("p");
    assertThat(peer.describeConflicts()).isEmpty();
    assertThat(peer.document.createSnapshot().getMemoryArea().searchSubtrees("55", null, 9))
        .extracting(subtree -> subtree.root().text())
        .containsExactly("Open it. Set 55 Nm. ");
  }

  @Test
  void joinToAParentInTheOtherHalfOfItsSplitRaisesNoConflict() {
    Peer peer = Scenario.createPeers("P(C(a p'Open it.'))", 1).getFirst();
    peer.splitNode("C", "p", "N");
    peer.moveNode("N", "C", 0);
    peer.joinText("p", "N");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void editsAgainstRevisionsFromBeforeAJoinApplyToTheJoinedText() {
    Peer peer = createPeer();
    String first = peer.getRevision("p");
    String second = peer.getRevision("q");
    JOIN.accept(peer);
    peer.apply(new Operation.Splice(peer.getId("p"), 9, 0, "Wait. ", first));
    peer.apply(new Operation.Splice(peer.getId("q"), 4, 2, "55", second));
    assertThat(peer.getText("p")).isEqualTo("Open it. Wait. Set 55 Nm. ");
  }

  @Test
  void undoOfAJoinKeepsWhatOthersTypedInEitherPart() {
    List<Peer> peers = Scenario.createPeers("P(p'Open it. ' q'Set 50 Nm. ')", 2);
    peers.getFirst().insertNode("q", 0, "c");
    Id join = peers.getFirst().joinText("q", "p");
    Peer.synchronize(peers);
    assertThat(peers.getLast().renderTree()).isEqualTo("P(p'Open it. Set 50 Nm. '(c))");
    peers.getLast().replaceText("p", "50", "55");
    peers.getLast().replaceText("p", "Open", "Vent");
    Peer.synchronize(peers);
    Id undo = peers.getFirst().undoEdit(join);
    assertThat(peers.getFirst().renderTree()).isEqualTo("P(p'Vent it. ' q'Set 55 Nm. '(c))");
    peers.getFirst().undoEdit(undo);
    assertThat(peers.getFirst().renderTree()).isEqualTo("P(p'Vent it. Set 55 Nm. '(c))");
  }

  @Test
  void undoAndRedoOfAJoinKeepAConcurrentDeletionAndItsConflict() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer joiner = peers.getFirst();
    joiner.replaceText("q", "50", "55");
    Id edit = joiner.joinText("q", "p");
    peers.getLast().deleteNode("q");
    Peer.synchronize(peers);
    for (int count = 0; count < 2; count++) {
      edit = joiner.undoEdit(edit);
      assertThat(joiner.renderTree()).isEqualTo("P(p'Open it. ' r'Close it.')");
      assertThat(joiner.describeConflicts()).containsExactly("edited_while_deleted:q");
    }
  }

  @Test
  void undoOfAJoinKeepsALaterDeletionOfTheJoinedText() {
    for (String deleted : List.of("p", "S")) {
      List<Peer> peers = Scenario.createPeers("P(S(p'Open it. ' q'Set 50 Nm. '))", 2);
      Id join = peers.getFirst().joinText("q", "p");
      Peer.synchronize(peers);
      peers.getLast().deleteNode(deleted);
      Peer.synchronize(peers);
      peers.getFirst().undoEdit(join);
      assertThat(peers.getFirst().renderTree()).isEqualTo(peers.getLast().renderTree());
    }
  }

  @Test
  void undoOfAJoinSeparatesTheTextFromAConcurrentlyDeletedTarget() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id join = peers.getFirst().joinText("q", "p");
    peers.getLast().deleteNode("p");
    Peer.synchronize(peers);
    peers.getFirst().undoEdit(join);
    assertThat(peers.getFirst().renderTree()).isEqualTo("P(q'Set 50 Nm. ' r'Close it.')");
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @Test
  void historyOfTheTargetIncludesTheJoinedText() {
    Peer peer = createPeer();
    Id join = peer.joinText("q", "p");
    peer.replaceText("p", "50", "55");
    peer.undoEdit(join);
    assertThat(listTextVersions(peer, "p"))
        .containsExactly("Open it. ", "Open it. Set 50 Nm. ", "Open it. Set 55 Nm. ", "Open it. ");
  }

  /** The state no longer names w, the target of the join that lost. */
  @Test
  void historyContinuesAfterASplitHasRedirectedAJoin() {
    List<Peer> peers = Scenario.createPeers(TREE_WITH_EMPTY_Q, 3);
    peers.getFirst().relabelNode("q", "");
    Peer.synchronize(peers);
    peers.getFirst().insertNode("P", 1, "w'Wait. '");
    peers.getFirst().joinText("q", "w");
    Peer peer = peers.get(1);
    typeAndJoin(peers.getLast());
    peer.insertNode("P", 1, "v'Stop now. '");
    peer.joinText("v", "p");
    Peer.synchronize(peers);
    peer.splitText("p", "now", "x");
    assertThat(peer.getText("x")).isEqualTo("now. Set 50 Nm. ");
    peer.restoreNode("q");
    peer.replaceText("q", "50", "55");
    assertThat(listTextVersions(peer, "q")).endsWith("Set 50 Nm. ", "Set 55 Nm. ");
  }

  @Test
  void revertOfAnEmptiedPartIgnoresAMarkThatSpansIt() {
    Peer peer = createPeer();
    peer.splitText("q", "50", "x");
    Id split = peer.splitText("x", " Nm", "y");
    List<Id> joins = List.of(peer.joinText("x", "q"), peer.joinText("y", "q"));
    peer.addMark("q", "Set 50 Nm", "b");
    joins.reversed().forEach(peer::undoEdit);
    peer.replaceText("x", "50", "");
    NodeHistory history = peer.document.createSnapshot().startHistory(peer.getId("x"));
    NodeVersion earlier =
        peer.log.stream()
            .map(history::applyEdit)
            .filter(version -> version != null && version.edit().equals(split))
            .findFirst()
            .orElseThrow();
    peer.apply(
        history
            .createReversion(earlier)
            .planOperations(Set.of(Reversion.Field.TEXT), peer.getRevision("x"))
            .toArray(Operation[]::new));
    assertThat(peer.getText("x")).isEqualTo("50");
    assertThat(peer.describeMarks("x")).isEmpty();
  }

  @Test
  void joinNeedsALiveNodeDirectlyAfterItsTarget() {
    Peer peer = createPeer();
    for (String[] pair : new String[][] {{"r", "p"}, {"p", "q"}, {"p", "p"}, {"P", "p"}}) {
      assertThatThrownBy(() -> peer.joinText(pair[0], pair[1]))
          .isInstanceOf(InvalidOperationException.class)
          .hasMessageContaining("neither the previous sibling");
    }
    peer.deleteNode("r");
    assertThatThrownBy(() -> peer.joinText("r", "q")).hasMessageContaining("expected live");
    JOIN.andThen(JOIN).accept(peer);
    assertThat(peer.renderTree()).isEqualTo("P(p'Open it. Set 50 Nm. ')");
  }

  private static List<String> listTextVersions(Peer peer, String name) {
    NodeHistory history = peer.document.createSnapshot().startHistory(peer.getId(name));
    return peer.log.stream()
        .map(history::applyEdit)
        .filter(Objects::nonNull)
        .map(NodeVersion::text)
        .toList();
  }

  private static Peer createPeer() {
    return Scenario.createPeers(TREE, 1).getFirst();
  }

  private static Scenario joinAgainst(Consumer<Peer> script) {
    return Scenario.parseTree(TREE).editOffline(JOIN).editOffline(script);
  }

  /** The other peer sees q empty, so it writes no keep marker and the join stays in effect. */
  private static Scenario joinUnseenTextAgainst(Consumer<Peer> other) {
    return new Scenario(JoinTest::insertTreeWithEmptyQ)
        .editOffline(
            peer -> {
              peer.relabelNode("q", "q"); // Typing in a labelled node writes no keep marker.
              typeAndJoin(peer);
            })
        .editOffline(other);
  }

  private static void typeAndJoin(Peer peer) {
    peer.spliceText("q", 0, 0, "Set 50 Nm. ");
    JOIN.accept(peer);
  }

  @Test
  void undoneReplacementInJoinedTextIsNoEditOfADeletedNode() {
    List<Peer> peers = Scenario.createPeers("P(s'Stop. ' t'Set 50 Nm')", 2);
    Peer peer = peers.getFirst();
    peer.joinText("t", "s");
    Peer.synchronize(peers);
    peers.getLast().deleteNode("s");
    Id undo = peer.undoEdit(peer.replaceText("s", "50", "65"));
    Peer.synchronize(peers);
    assertThat(peer.describeConflicts()).isEmpty();
    peer.undoEdit(undo);
    assertThat(peer.describeConflicts()).containsExactly("edited_while_deleted:s");
  }
}
