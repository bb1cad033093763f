package keel.core.scenario;

import static keel.core.scenario.TableTest.applyPlan;
import static keel.core.scenario.TableTest.createEntry;
import static keel.core.scenario.TableTest.createNode;
import static keel.core.scenario.TableTest.createRow;
import static keel.core.scenario.TableTest.getRow;
import static keel.core.scenario.TableTest.insertRoot;
import static keel.core.scenario.TableTest.renderGrid;
import static keel.core.scenario.TableTest.typeInCell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo that skips a part of its edits leaves no word or value that nobody has written. */
class PartialUndoTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectionThatABreakHasReplacedReturnsWholeOrNotAtAll(boolean isRevert) {
    String first = "Fit the shims of 10 or 20 mm";
    String second = "and 35 or 45 bolts too";
    int skippedCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed * 7919L);
      List<Peer> peers = Scenario.createPeers("P(a'" + first + "' b'" + second + "')", 2);
      Peer author = peers.getFirst();
      Peer colleague = peers.getLast();
      Id node = author.getId("a");
      int from = 8 + random.nextInt(first.length() - 12);
      Id edit =
          random.nextBoolean()
              ? author.apply(
                  new Operation.Splice(node, from, 1 + random.nextInt(4), "", null),
                  new Operation.SplitText(node, from, null))
              : author.apply(
                  new Operation.Splice(node, from, first.length() - from, "", null),
                  new Operation.Splice(author.getId("b"), 0, 1 + random.nextInt(12), "", null),
                  new Operation.JoinText(author.getId("b"), node));
      Peer.synchronize(peers);
      if (random.nextBoolean()) {
        colleague.replaceText("a", "Fit", "Set");
      } else {
        Id last = colleague.document.getChildren(colleague.getId("P")).getLast();
        int length = colleague.document.getNode(last).text().length();
        colleague.apply(new Operation.Splice(last, length - 3, 3, "now", null));
      }
      Peer.synchronize(peers);
      String before = author.renderTree();

      Id undo = isRevert ? author.revertEdits(edit) : author.undoEdit(edit);

      if (!author.document.listSkippedNodes(undo).isEmpty()) {
        skippedCount++;
        assertThat(author.renderTree()).as("seed %d", seed).isEqualTo(before);
      } else {
        assertThat(author.renderTree().replace("Set", "Fit").replace("now", "too"))
            .as("seed %d", seed)
            .isEqualTo("P(a'" + first + "' b'" + second + "')");
      }
    }
    assertThat(skippedCount).isBetween(100, 499);
  }

  @Test
  void keysAreNoMovedTextOfAParagraphThatContainsThem() {
    List<Peer> peers = Scenario.createPeers("P(a'Torque to 125 Nm.')", 2);
    Peer author = peers.getFirst();
    Id[] edits = {
      author.insertNode("P", 1, "b'Wait 5 minutes.'"),
      author.replaceText("a", "5", ""),
      author.replaceText("a", "2", ""),
      author.replaceText("a", "1", "90")
    };
    Peer.synchronize(peers);
    peers.getLast().replaceText("b", "minutes", "more minutes");
    Peer.synchronize(peers);

    Id revert = author.revertEdits(edits);

    assertThat(author.getText("a")).isEqualTo("Torque to 125 Nm.");
    assertThat(author.document.listSkippedNodes(revert)).containsExactly(author.getId("b"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowMoveStaysIfEitherPartOfItsMergedCellHasChanged(boolean isRevert) {
    for (int changedRow : List.of(0, 2)) {
      Peer peer = new Peer(new HashMap<>(), 0);
      insertMergedCell(peer);
      Id move =
          peer.apply(new Operation.Move(getRow(peer, 1), peer.document.getRootId(), Position.LAST));
      typeInCell(peer, changedRow, 0, "35");
      String before = renderGrid(peer);

      Id undo = isRevert ? peer.revertEdits(move) : peer.undoEdit(move);

      assertThat(renderGrid(peer)).isEqualTo(before);
      assertThat(peer.document.listSkippedNodes(undo)).isNotEmpty();
    }
  }

  @Test
  void revertsOfConcurrentCommandsKeepTheirPins() {
    List<Peer> peers = List.of(new Peer(Map.of(), 1), new Peer(Map.of(), 2));
    insertMergedCell(peers.getFirst());
    Peer.synchronize(peers);
    String expected = renderGrid(peers.getFirst());
    List<Id> inserts =
        peers.stream().map(peer -> applyPlan(peer, planner -> planner.planInsertRow(0))).toList();
    Peer.synchronize(peers);

    peers.getFirst().revertEdits(inserts.getLast());
    Peer.synchronize(peers);
    peers.getLast().revertEdits(inserts.getFirst());

    assertThat(renderGrid(peers.getLast())).isEqualTo(expected);
  }

  @Test
  void deletionsOfAnImportCannotBeReverted() {
    Peer peer = new Peer(new HashMap<>(), 0);
    peer.insertNode(null, 0, "P(a'Torque to 40 Nm.' b'Torque to 55 Nm.')");
    Id deletion =
        peer.commitEdit("", List.of(new Operation.Delete(peer.getId("a")))).getEdit().getId();

    assertThatThrownBy(() -> peer.revertEdits(deletion)).hasMessageContaining("created the manual");
  }

  @Test
  void revertBesideAConcurrentWordIsTheSameOnEachPeer() {
    List<String> words = List.of("Open", "the", "valve", "slowly", "and", "wait", "here");
    for (int removed = 0; removed < words.size() - 1; removed++) {
      for (int added = 0; added < words.size(); added++) {
        if (added == removed || added == removed + 1) {
          continue;
        }
        String text = String.join(" ", words);
        List<Peer> peers = Scenario.createPeers("P(a'" + text + "')", 2);
        Id edit = peers.getFirst().replaceText("a", words.get(removed) + " ", "");
        peers.getLast().spliceText("a", text.indexOf(words.get(added)), 0, "new ");
        Peer.synchronize(peers);

        peers.forEach(peer -> peer.revertEdits(edit));

        assertThat(peers.stream().map(peer -> peer.getText("a")))
            .containsOnly(text.replace(words.get(added), "new " + words.get(added)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoOfASeparationListsNoConflict(boolean isRevert) {
    Peer peer = Scenario.createPeers("P(a'Set it to 12' b'50 bar.')", 1).getFirst();
    Id join =
        peer.apply(
            new Operation.Splice(peer.getId("a"), 10, 2, "", null),
            new Operation.JoinText(peer.getId("b"), peer.getId("a")));

    Id restore = peer.restoreNode("b");

    Id undo = isRevert ? peer.revertEdits(restore) : peer.undoEdit(restore);

    assertThat(peer.document.listSkippedNodes(undo)).isEmpty();
    assertThat(peer.renderTree()).isEqualTo("P(a'Set it to 50 bar.')");
    assertThat(peer.describeConflicts()).isEmpty();
    peer.undoEdit(join);
    assertThat(peer.renderTree()).isEqualTo("P(a'Set it to 12' b'50 bar.')");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinIsRevertedAfterItsSeparationIs(boolean isRestore) {
    Peer peer = Scenario.createPeers("P(a'Drain the pump. ' b'Close the valve.')", 1).getFirst();
    String initial = peer.renderTree();
    Id join = peer.joinText("b", "a");
    peer.revertEdits(isRestore ? peer.restoreNode("b") : peer.undoEdit(join));

    Id revert = peer.revertEdits(join);

    assertThat(peer.document.listSkippedNodes(revert)).isEmpty();
    assertThat(peer.renderTree()).isEqualTo(initial);
  }

  @Test
  void restoreOfATextThatWasDeletedWithItsHostIsUndone() {
    Peer peer = Scenario.createPeers("P(a'Drain. ' b'Close. ' c'Vent. ')", 1).getFirst();
    peer.joinText("b", "a");
    peer.deleteNode("a");

    Id undo = peer.undoEdit(peer.restoreNode("b"));

    assertThat(peer.renderTree()).isEqualTo("P(c'Vent. ')");
    peer.undoEdit(undo);
    assertThat(peer.renderTree()).isEqualTo("P(b'Close. ' c'Vent. ')");
  }

  @Test
  void undoOfAnUnmergeSpreadsNoLaterValue() {
    List<Peer> peers = List.of(new Peer(Map.of(), 1), new Peer(Map.of(), 2));
    Peer author = peers.getFirst();
    insertMergedCell(author);
    Id unmerge = applyPlan(author, planner -> planner.planSetSpans(0, 0, 1, 1));
    Peer.synchronize(peers);
    typeInCell(peers.getLast(), 0, 0, "35");
    Peer.synchronize(peers);
    String expected = renderGrid(author);

    author.undoEdit(unmerge);

    assertThat(renderGrid(author)).isEqualTo(expected);
  }

  @Test
  void revertInAJoinedTextIsTheSameOnEachPeer() {
    List<Peer> peers = Scenario.createPeers("P(a'Open the valve slowly ' b'and wait here')", 2);
    peers.getFirst().joinText("b", "a");
    Peer.synchronize(peers);
    Id edit = peers.getFirst().replaceText("a", "slowly ", "");
    peers.getLast().spliceText("a", 0, 0, "Now ");
    Peer.synchronize(peers);

    peers.forEach(peer -> peer.revertEdits(edit));

    peers.forEach(
        peer -> assertThat(peer.getText("a")).isEqualTo("Now Open the valve slowly and wait here"));
  }

  private static void insertMergedCell(Peer peer) {
    insertRoot(
        peer,
        createNode(
            "table",
            Map.of(),
            createNode(
                "row",
                Map.of(),
                createEntry("50", Map.of("morerows", "1")),
                createEntry("M10", Map.of())),
            createRow("M12"),
            createRow("90", "M16")));
  }
}
