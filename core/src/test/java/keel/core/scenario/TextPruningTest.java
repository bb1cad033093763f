package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.history.KnownSides;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A text keeps a bounded part of its past, and shows no version that needs the rest. */
class TextPruningTest {
  private static final int PRUNING_REMOVAL_COUNT = 110;

  @Test
  void sideWhoseBaseWasPrunedIsFlaggedAndNeverShown() {
    List<Peer> peers = createPeers("Set it to 150 Nm. Then wait");
    Peer pruner = peers.getFirst();
    pruner.replaceText("p", "1", "");
    pruneTombstones(pruner);
    for (int count = 0; count < PRUNING_REMOVAL_COUNT; count++) {
      peers.getLast().undoEdit(peers.getLast().relabelNode("P", "Q")); // Advances its clock.
    }
    peers.getLast().replaceText("p", "0", "5");
    peers.getLast().replaceText("p", "wait", "stop");
    Peer.synchronize(peers);

    assertThat(pruner.getText("p")).isEqualTo("Set it to 50 Nm. Then stop");
    assertThat(listSides(pruner)).containsExactly("Set it to 50 Nm.", "[…] it to […]55 Nm.");
    assertThat(readWholeSides(pruner)).containsExactly("Set it to 50 Nm.", "Set it to 155 Nm.");
  }

  @Test
  void undoOfShownSideIsSkippedWhenTheHiddenSideIsIncomplete() {
    List<Peer> peers = createPeers("Set it to 150 Nm");
    Peer pruner = peers.getFirst();
    pruner.replaceText("p", "1", "");
    pruneTombstones(pruner);
    Id edit = pruner.spliceText("p", 11, 0, "9");
    peers.getLast().replaceText("p", "0", "5");
    Peer.synchronize(peers);
    assertThat(listSides(pruner)).containsExactly("Set it to 590 Nm", "[…] it to […]55 Nm");

    assertThat(pruner.document.listSkippedNodes(pruner.undoEdit(edit))).hasSize(1);
    assertThat(pruner.getText("p")).isEqualTo("Set it to 590 Nm");
    assertThat(listSides(pruner)).hasSize(2);
  }

  @Test
  void initialTextKeepsItsTombstonesWhileOthersArePruned() {
    List<Peer> peers = Scenario.createPeers("P(p'Set it to 150 Nm')", 2);
    peers.getFirst().replaceText("p", "1", "");
    pruneTombstones(peers.getFirst());
    peers.getLast().replaceText("p", "0", "5");
    Peer.synchronize(peers);

    assertThat(listSides(peers.getFirst())).containsExactly("Set it to 50 Nm", "Set it to 155 Nm");
  }

  @Test
  void numberOfWhichNoVersionIsKnownIsNotShown() {
    List<Peer> peers = createPeers("Set it to 150 Nm. Then wait");
    peers.getLast().replaceText("p", "0", "0"); // Each author prunes their own typing first.
    Peer.synchronize(peers);
    peers.getFirst().replaceText("p", "1", "");
    peers.getLast().replaceText("p", "0", "");
    pruneTombstones(peers.getFirst());
    pruneTombstones(peers.getLast(), "wait");
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("p")).isEqualTo("Set it to  Nm. Then wait");
    assertThat(listSides(peers.getFirst())).containsExactlyInAnyOrder("", "5[…]", "[…]5");
    assertThat(readWholeSides(peers.getFirst())).containsExactlyInAnyOrder("", "50", "15");

    peers.getFirst().replaceText("p", "wait", "stop"); // Stores the merge.
    assertThat(readWholeSides(peers.getFirst())).containsExactlyInAnyOrder("", "50", "15");
  }

  @Test
  void sideLacksAWordWhoseRemovalItsAuthorMayHaveSeen() {
    List<Peer> peers = Scenario.createPeers("P(p)", 3);
    Peer pruner = peers.getFirst();
    Peer author = peers.getLast();
    pruner.spliceText("p", 0, 0, "Open the big red valve. Set");
    Peer.synchronize(peers);
    peers.get(1).replaceText("p", "big ", "");
    pruner.replaceText("p", "big ", "");
    author.receiveEdits(pruner.log);
    pruner.replaceText("p", "red ", "");
    pruneTombstones(pruner); // One gap covers both words, and the author has seen one removal.
    author.replaceText("p", "valve", "valves");
    pruner.replaceText("p", "valve", "drain");
    Peer.synchronize(peers);

    assertThat(listSides(pruner)).anyMatch(side -> side.endsWith("valves."));
    assertThat(listSides(pruner)).noneMatch(side -> side.contains("ig"));
    assertThat(readWholeSides(pruner)).contains("red valves.");
  }

  @Test
  void archivedSideThatCannotBeReplayedKeepsWhatItsAuthorTyped() {
    List<Peer> peers = createPeers("Set it to 150 Nm");
    Peer pruner = peers.getFirst();
    Id removal = pruner.replaceText("p", "1", "");
    pruneTombstones(pruner);
    peers.getLast().replaceText("p", "50", "777");
    for (int value = 10; value < 70; value++) {
      Peer.synchronize(peers);
      pruner.spliceText("p", 10, 2, Integer.toString(value));
      peers.getLast().spliceText("p", 10, 2, Integer.toString(109 - value));
    }
    assertThat(listSides(pruner)).noneMatch(side -> side.contains("777"));

    pruner.log.removeIf(edit -> edit.getId().equals(removal));
    KnownSides known = pruner.readKnownSides(pruner.document.listConflicts().getFirst());

    assertThat(known.incompleteIndexes())
        .map(index -> known.conflict().sides().get(index).value())
        .containsExactly("[…] it to […]777 Nm");
  }

  @Test
  void prunedSideInAJoinedParagraphIsFlaggedAndNeverShown() {
    Peer pruner = mergePrunedSideInJoinedParagraph();

    assertThat(pruner.getText("p")).startsWith("Set it to 50 Nm.");
    assertThat(listSides(pruner).getLast()).contains("[…]55 Nm.");
  }

  @Test
  @ExpectedToFail(
      value = "a replay has no tree, so it cannot decide whether a join applies",
      symptom = "Expecting actual not to be null")
  void prunedSideInAJoinedParagraphIsReadFromTheHistory() {
    Peer pruner = mergePrunedSideInJoinedParagraph();

    assertThat(pruner.readSides(pruner.document.listConflicts().getFirst()).getLast())
        .isNotNull()
        .extracting(Conflict.Side::value)
        .isEqualTo("Set it to 155 Nm.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"it to", "150", "Nm", "Then"})
  void prunedSideInASplitParagraphWithAMovedPartIsReadFromTheHistory(String tail) {
    List<Peer> peers = createPeers("Set it to 150 Nm. Then wait");
    Peer pruner = peers.getFirst();
    pruner.splitText("p", tail, "q");
    pruner.moveNode("q", "P", 0);
    pruner.replaceText(pruner.getText("p").contains("150") ? "p" : "q", "1", "");
    pruneTombstones(pruner);
    peers.getLast().replaceText("p", "0", "5");
    Peer.synchronize(peers);

    assertThat(listSides(pruner)).anyMatch(side -> side.contains("[…]"));
    assertThat(readWholeSides(pruner))
        .noneMatch(side -> side.contains("[…]"))
        .anyMatch(side -> side.contains("155"));
  }

  @Test
  void prunedSideIsUnknownIfTheHistoryLacksAnyEdit() {
    List<Peer> peers = createPeers("Set it to 1150 Nm");
    Peer pruner = peers.getFirst();
    Id correction = pruner.replaceText("p", "1", "");
    Peer.synchronize(peers);
    pruner.replaceText("p", "1", "");
    pruneTombstones(pruner);
    peers.getLast().replaceText("p", "0", "5");
    Peer.synchronize(peers);
    assertThat(readWholeSides(pruner)).endsWith("Set it to 155 Nm");

    pruner.log.removeIf(edit -> edit.getId().equals(correction));
    assertThat(pruner.readSides(pruner.document.listConflicts().getFirst()).getLast()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "both sides need characters whose tombstones are pruned",
      symptom = "actual: .Set it to Nm")
  void numberThatTwoPruningAuthorsChangedShowsOneOfTheirVersions() {
    List<Peer> peers = createPeers("Set it to 150 Nm. Then wait");
    peers.getLast().replaceText("p", "0", "0");
    Peer.synchronize(peers);
    peers.getFirst().replaceText("p", "1", "");
    peers.getLast().replaceText("p", "0", "");
    pruneTombstones(peers.getFirst());
    pruneTombstones(peers.getLast(), "wait");
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("p")).containsAnyOf("to 50 Nm", "to 15 Nm");
  }

  @Test
  void unchangedWordAfterPrunedWordsOfTwoAuthorsIsShown() {
    List<Peer> peers = createPeers("A1 open it. Set it and wait");
    peers.getLast().spliceText("p", 3, 0, "B2 ");
    Peer.synchronize(peers);
    peers.getFirst().replaceText("p", "A1 ", "C3 ");
    peers.getLast().replaceText("p", "B2 ", "D4 ");
    pruneTombstones(peers.getFirst());
    pruneTombstones(peers.getLast(), "wait");
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("p")).isEqualTo("open it. Set it and wait");
    assertThat(listSides(peers.getFirst()).toString()).contains("C3", "D4");
  }

  @Test
  void prunedRemovalStillHoldsAgainstAnotherAuthorsTombstone() {
    List<Peer> peers = createPeers("Set it to 150 Nm");
    peers.getLast().replaceText("p", "150", "90");
    peers.getFirst().replaceText("p", "1", "2");
    pruneTombstones(peers.getFirst());
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("p")).isEqualTo("Set it to 250 Nm");
  }

  @Test
  void correctionsOfTwoAuthorsInAlternateWordsAreNoConflict() {
    List<Peer> peers = createPeers("a , b , ".repeat(30));
    for (int index = 0; index < 600; index++) {
      peers.get(index % 2).spliceText("p", 4 * (index % 60), 1, index % 2 == 0 ? "c" : "d");
    }
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("p")).isEqualTo("c , d , ".repeat(30));
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @Test
  void stateStaysBoundedWhileAWordIsRewritten() {
    Peer peer = Scenario.createPeers("P(p'Set it to 50 Nm now')", 1).getFirst();
    for (int count = 0; count < 5000; count++) {
      peer.spliceText("p", 10, 2, Integer.toString(10 + count % 90));
    }

    assertThat(measureLargestRecord(peer)).isLessThan(3000);
  }

  @Test
  void stateStaysBoundedWhileManySitesRewriteAWord() {
    Peer peer = Scenario.createPeers("P(p'Set it to 50 Nm now')", 1).getFirst();
    for (int count = 0; count < 2000; count++) {
      peer.restart();
      peer.spliceText("p", 10, 2, Integer.toString(10 + count % 90));
    }

    assertThat(measureLargestRecord(peer)).isLessThan(6000);
  }

  @Test
  void heldBackspaceLeavesFewBytesAndEachIntermediateText() {
    List<Peer> peers = Scenario.createPeers("P(p'at 12345" + " and wait".repeat(10) + "')", 2);
    Peer eraser = peers.getFirst();
    int initialSize = measureLargestRecord(eraser);
    for (int length = eraser.getText("p").length(); length > 4; length--) {
      if (length == 6) {
        Peer.synchronize(peers);
      }
      eraser.spliceText("p", length - 1, 1, "");
    }
    assertThat(measureLargestRecord(eraser)).isLessThan(initialSize + 60);

    peers.getLast().spliceText("p", 3, 0, "-");
    Peer.synchronize(peers);
    assertThat(listSides(eraser)).containsExactlyInAnyOrder("at 1", "at -123");
  }

  /** The first peer types {@code text}, as initial text keeps its tombstones for longer. */
  private static List<Peer> createPeers(String text) {
    List<Peer> peers = Scenario.createPeers("P(p)", 2);
    peers.getFirst().spliceText("p", 0, 0, text);
    Peer.synchronize(peers);
    return peers;
  }

  private static Peer mergePrunedSideInJoinedParagraph() {
    List<Peer> peers = Scenario.createPeers("P(p q'Then wait')", 2);
    Peer pruner = peers.getFirst();
    pruner.spliceText("p", 0, 0, "Set it to 150 Nm. ");
    pruner.joinText("q", "p");
    Peer.synchronize(peers);
    pruner.replaceText("p", "1", "");
    pruneTombstones(pruner);
    peers.getLast().replaceText("p", "0", "5");
    Peer.synchronize(peers);
    return pruner;
  }

  private static void pruneTombstones(Peer peer) {
    pruneTombstones(peer, "Set");
  }

  private static void pruneTombstones(Peer peer, String word) {
    for (int count = 0; count < PRUNING_REMOVAL_COUNT; count++) {
      peer.undoEdit(peer.replaceText("p", word, ""));
    }
  }

  private static List<String> listSides(Peer peer) {
    assertThat(peer.document.listConflicts()).hasSize(1);
    return peer.document.listConflicts().getFirst().sides().stream()
        .map(Conflict.Side::value)
        .toList();
  }

  private static List<String> readWholeSides(Peer peer) {
    return peer.readSides(peer.document.listConflicts().getFirst()).stream()
        .map(Conflict.Side::value)
        .toList();
  }

  private static int measureLargestRecord(Peer peer) {
    int[] maxByteCount = {0};
    peer.document
        .createSnapshot()
        .encodeChangedRecords()
        .forEachRemaining(
            record -> maxByteCount[0] = Math.max(maxByteCount[0], record.bytes().length));
    return maxByteCount[0];
  }
}
