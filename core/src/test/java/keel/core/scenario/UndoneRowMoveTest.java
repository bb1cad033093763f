package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.table.command.TablePlanner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The entries of a row count as moved only while its move to another table is in effect. */
class UndoneRowMoveTest {
  private static final List<String> SOURCE_PATH = List.of("table", "group", "row", "entry");

  /** In {@code steps}, u is an undo and r a revert of the preceding edit. */
  @ParameterizedTest
  @CsvSource({
    "row, u",
    "row, r",
    "row, uuu",
    "row, rrr",
    "row, uur",
    "row, ruu",
    "group, u",
    "group, r",
    "group, uuu",
    "group, rrr"
  })
  void undoneMoveLeavesAConcurrentDeletion(String moved, String steps) {
    List<Consumer<Peer>> deletions = new ArrayList<>(List.of(UndoneRowMoveTest::deleteColumn));
    SOURCE_PATH.forEach(
        name -> deletions.add(peer -> peer.apply(new Operation.Delete(findSource(peer, name)))));
    for (Consumer<Peer> deletion : deletions) {
      new Scenario(UndoneRowMoveTest::insertTables)
          .editOffline(peer -> applySteps(peer, moveSource(peer, moved), steps))
          .editOffline(deletion)
          .assertConflicts()
          .forEachOutcome(
              peers -> assertThat(peers.getFirst().renderTree()).doesNotContain("'M10'"));
    }
  }

  @ParameterizedTest
  @CsvSource({"row, uu", "row, rr", "row, ur", "row, ru", "group, uu", "group, rr"})
  void redoneMoveKeepsTheValueOfADeletedColumn(String moved, String steps) {
    new Scenario(UndoneRowMoveTest::insertTables)
        .editOffline(peer -> applySteps(peer, moveSource(peer, moved), steps))
        .editOffline(UndoneRowMoveTest::deleteColumn)
        .assertConflicts("moved_while_deleted:_")
        .forEachOutcome(peers -> assertThat(peers.getFirst().renderTree()).contains("'M10'"));
  }

  @ParameterizedTest
  @CsvSource({"u", "r"})
  void skippedUndoKeepsTheValueOfADeletedColumn(String steps) {
    List<Peer> peers = createPeers(3);
    Peer mover = peers.getFirst();
    Id row = findSource(mover, "row");
    Id move = moveSource(mover, "row");
    Peer.synchronize(peers.subList(0, 2));
    peers
        .get(1)
        .apply(new Operation.Move(row, mover.document.getNode(row).parent(), Position.FIRST));
    Peer.synchronize(peers.subList(0, 2));
    assertThat(mover.document.listSkippedNodes(applySteps(mover, move, steps)))
        .containsExactly(row);
    deleteColumn(peers.getLast());
    Peer.synchronize(peers);
    assertThat(mover.renderTree()).contains("'M10'");
  }

  @ParameterizedTest
  @CsvSource({"u", "r"})
  void undoAfterTheDeletionOfAnEntrySkipsNothing(String steps) {
    Peer peer = createPeers(1).getFirst();
    Id entry = findSource(peer, "entry");
    Id row = findSource(peer, "row");
    Id move = moveSource(peer, "row");
    peer.apply(new Operation.Delete(entry));
    assertThat(peer.document.listSkippedNodes(applySteps(peer, move, steps))).isEmpty();
    assertThat(findSource(peer, "row")).isEqualTo(row);
    assertThat(peer.renderTree()).doesNotContain("'M10'");
  }

  @ParameterizedTest
  @CsvSource({"row", "table", "entry"})
  void undoKeepsValuesThatOverrodeADeletion(String deleted) {
    List<Peer> peers = createPeers(2);
    Peer mover = peers.getFirst();
    Id move = moveSource(mover, "row");
    peers.getLast().apply(new Operation.Delete(findSource(peers.getLast(), deleted)));
    Peer.synchronize(peers);
    mover.undoEdit(move);
    assertThat(mover.renderTree()).containsSubsequence("'M10'", "'50'", "'M20'");
  }

  @ParameterizedTest
  @CsvSource({"u", "r"})
  void insertCanBeUndoneAfterAColleaguesUndoneMove(String steps) {
    List<Peer> peers = createPeers(2);
    Peer author = peers.getFirst();
    Id insert =
        author.apply(
            new Operation.Insert(
                findSource(author, "group"), Position.FIRST, TableTest.createRow("M8", "25")));
    Peer.synchronize(peers);
    applySteps(peers.getLast(), moveSource(peers.getLast(), "row"), steps);
    Peer.synchronize(peers);
    author.undoEdit(insert);
    assertThat(author.renderTree()).doesNotContain("'M8'");
  }

  private static List<Peer> createPeers(int count) {
    List<Peer> peers = new ArrayList<>();
    for (int rank = 0; rank < count; rank++) {
      peers.add(new Peer(Map.of(), rank));
    }
    insertTables(peers.getFirst());
    Peer.synchronize(peers);
    return peers;
  }

  private static void insertTables(Peer peer) {
    TableTest.insertRoot(
        peer,
        TableTest.createNode(
            "part", Map.of(), createTable("M10", "50"), createTable("M20", "200")));
  }

  private static NodeContent createTable(String bolt, String torque) {
    return TableTest.createNode(
        "tgroup",
        Map.of(),
        TableTest.createNode("tbody", Map.of(), TableTest.createRow(bolt, torque)));
  }

  /** Returns the first table, or its first descendant of the kind {@code name}. */
  private static Id findSource(Peer peer, String name) {
    Id id = peer.document.getRootId();
    for (int depth = 0; depth <= SOURCE_PATH.indexOf(name); depth++) {
      id = peer.document.getChildren(id).getFirst();
    }
    return id;
  }

  private static Id moveSource(Peer peer, String name) {
    Id table = peer.document.getChildren(peer.document.getRootId()).getLast();
    Id parent = name.equals("row") ? peer.document.getChildren(table).getFirst() : table;
    return peer.apply(new Operation.Move(findSource(peer, name), parent, Position.LAST));
  }

  private static Id applySteps(Peer peer, Id edit, String steps) {
    Id last = edit;
    for (int index = 0; index < steps.length(); index++) {
      last = steps.charAt(index) == 'u' ? peer.undoEdit(last) : peer.revertEdits(last);
    }
    return last;
  }

  private static void deleteColumn(Peer peer) {
    peer.commitEdit(
        new TablePlanner(peer.document, findSource(peer, "table"), peer.random)
            .planDeleteColumn(0)
            .listOperations());
  }
}
