package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.TextProvenance;
import keel.core.view.CachingView;
import org.junit.jupiter.api.Test;

/** The hulls of a text change only by an author who saw it, or with a conflict. */
class ConditionTest {
  private static final String TREE =
      "R(S(a'Drain. Flush. ' b'Fill. Close. ') T(c'Vent. ' U(d'Test. ')))";

  private static Consumer<Peer> setCondition(String node, String value) {
    return peer -> peer.setAttribute(node, "condition", value);
  }

  private static Scenario createScenario(Consumer<Peer> preparation) {
    Consumer<Peer> insertTree = peer -> peer.insertNode(null, 0, TREE);
    return new Scenario(insertTree.andThen(preparation));
  }

  private static String getCondition(Peer peer, String node) {
    return peer.getNode(node).attributes().get("condition");
  }

  @Test
  void insertOrMoveIntoAConcurrentlyMarkedNodeIsListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("T", "H-101"))
        .editOffline(
            peer -> {
              peer.moveNode("a", "U", 0);
              peer.insertNode("T", 0, "e'Stop. '");
            })
        .assertConflicts("concurrent_condition:a", "concurrent_condition:e");
  }

  @Test
  void moveIntoANodeThatLosesItsMarkOrMovesUnderOneIsListed() {
    for (Consumer<Peer> change :
        List.of(setCondition("T", null), peer -> peer.moveNode("U", "S", 0))) {
      createScenario(setCondition("T", "H-101"))
          .editOffline(change)
          .editOffline(peer -> peer.moveNode("b", "U", 0))
          .assertConflicts("concurrent_condition:b");
    }
  }

  @Test
  void rearrangementInsideAMarkedNodeIsNoConflict() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101").andThen(setCondition("T", "H-102")))
        .editOffline(
            peer -> {
              peer.moveNode("c", "U", 1);
              peer.splitText("a", "Flush", "t");
              peer.joinText("b", "t");
            })
        .assertConflicts();
  }

  @Test
  void undoneMarkOrOtherAttributeIsNoConflict() {
    createScenario(setCondition("T", "H-101"))
        .editOffline(
            peer -> {
              peer.undoEdit(peer.setAttribute("T", "condition", "H-102"));
              peer.setAttribute("U", "role", "draft");
            })
        .editOffline(peer -> peer.moveNode("a", "U", 0))
        .assertConflicts();
  }

  @Test
  void delayedMoveIntoAMarkedNodeIsListed() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    Operation base = new Operation.Base(List.of(peer.log.getLast().getId()), Map.of());
    peer.setAttribute("T", "condition", "H-101");
    peer.apply(new Operation.Move(peer.getId("a"), peer.getId("U"), Position.LAST), base);
    assertThat(peer.describeConflicts()).containsExactly("concurrent_condition:a");
  }

  @Test
  void versionOfAPageCoversTheMarksOfItsAncestors() {
    List<Peer> peers = Scenario.createPeers(TREE, 3);
    peers.get(1).setAttribute("T", "condition", "H-101");
    Peer.synchronize(peers);
    Peer peer = peers.getLast();
    Id section = peer.getId("U");
    List<Id> version =
        new TextProvenance(new CachingView(peer.document))
            .listSites(List.of(section, peer.getId("d"))).stream()
                .map(site -> new Id(site, peer.document.getVersion().getCounter(site)))
                .toList();
    peer.apply(
        new Operation.Insert(section, Position.LAST, NodeContent.of("para", "", "Stop.")),
        new Operation.Splice(peer.getId("d"), 0, 0, "Lock it. ", null),
        new Operation.Base(version, Map.of()));
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void joinDuringAChangeOfEitherParagraphIsListed() {
    for (Consumer<Peer> change : List.of(setCondition("a", "H-102"), setCondition("b", null))) {
      createScenario(setCondition("a", "H-101").andThen(setCondition("b", "H-101")))
          .editOffline(change)
          .editOffline(peer -> peer.joinText("b", "a"))
          .assertConflicts("concurrent_condition:a");
    }
  }

  @Test
  void separatedTextKeepsTheMarkOfTheJoinedParagraph() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id join = peers.getFirst().joinText("b", "a");
    Peer.synchronize(peers);
    Id mark = peers.getLast().setAttribute("a", "condition", "H-102");
    Peer.synchronize(peers);
    peers.getFirst().undoEdit(join);
    Peer.synchronize(peers);
    assertThat(getCondition(peers.getLast(), "b")).isEqualTo("H-102");
    assertThat(peers.getLast().describeConflicts()).isEmpty();
    peers.getLast().undoEdit(mark);
    assertThat(peers.getLast().describeConflicts()).containsExactly("concurrent_split:a");
  }

  @Test
  void partGetsTheOpenConflictOfItsMark() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101"))
        .editOffline(setCondition("S", "H-102"))
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              String tree = peer.renderTree();
              Id split = peer.splitNode("S", "b", "V");
              assertThat(getCondition(peer, "V")).isEqualTo(getCondition(peer, "S"));
              assertThat(peer.document.listConflicts())
                  .extracting(Conflict::sides)
                  .hasSize(2)
                  .containsOnly(peer.document.listConflicts().getFirst().sides());
              peer.undoEdit(split);
              assertThat(peer.renderTree()).isEqualTo(tree);
            });
  }

  @Test
  void splitStaysIfOnePartIsMarkedBeforeOrDuringItsUndo() {
    for (boolean isSection : List.of(false, true)) {
      for (boolean isConcurrent : List.of(false, true)) {
        for (String marked : List.of(isSection ? "S" : "a", "V")) {
          List<Peer> peers = Scenario.createPeers(TREE, 2);
          Peer splitter = peers.getFirst();
          Id split =
              isSection ? splitter.splitNode("S", "b", "V") : splitter.splitText("a", "Flush", "V");
          Peer.synchronize(peers);
          String tree = splitter.renderTree();
          peers.getLast().setAttribute(marked, "condition", "H-102");
          Peer.synchronize(isConcurrent ? List.of() : peers);
          Id undo = splitter.undoEdit(split);
          Peer.synchronize(peers);
          assertThat(splitter.renderTree()).isEqualTo(tree);
          assertThat(splitter.document.listSkippedNodes(undo).isEmpty()).isEqualTo(isConcurrent);
        }
      }
    }
  }

  @Test
  void splitStaysIfAnotherAuthorRepeatsTheMarkOfAnUndoneJoin() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer splitter = peers.getFirst();
    Id split = splitter.splitText("a", "Flush", "t");
    Id mark = splitter.setAttribute("t", "condition", "H-102");
    splitter.undoEdit(splitter.joinText("t", "a"));
    splitter.undoEdit(mark);
    Peer.synchronize(peers);
    peers.getLast().setAttribute("t", "condition", "H-102");
    Peer.synchronize(peers);
    assertThat(splitter.document.listSkippedNodes(splitter.undoEdit(split))).isNotEmpty();
  }

  @Test
  void splitStaysIfAnotherAuthorHasNamedItsPart() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id split = peers.getFirst().splitText("a", "Flush", "t");
    Peer.synchronize(peers);
    peers.getLast().relabelNode("t", "Afloat");
    Peer.synchronize(peers);
    peers.getFirst().undoEdit(split);
    assertThat(peers.getFirst().renderTree()).contains("Afloat'Flush. '");
  }

  @Test
  void concurrentPartOfASplitOffMarkIsListed() {
    Scenario.parseTree(TREE)
        .editOffline(peer -> peer.splitNode("S", "b", "V"))
        .editOffline(
            peer -> {
              peer.setAttribute("S", "condition", "H-101");
              peer.splitNode("S", "a", "W");
              peer.setAttribute("S", "condition", "H-102");
            })
        .forEachOutcome(peers -> assertThat(peers.getFirst().describeConflicts()).isNotEmpty());
  }

  @Test
  void partThatLacksTheMarkOfItsDeletedSourceIsListed() {
    Scenario.parseTree(TREE)
        .editOffline(setCondition("S", "H-101"))
        .editOffline(
            peer -> {
              peer.splitNode("S", "b", "V");
              peer.deleteNode("S");
            })
        .assertConflicts("concurrent_split:S", "edited_while_deleted:S");
  }

  @Test
  void redoneSplitKeepsALaterMarkOfItsContent() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    Id undo = peer.undoEdit(peer.splitNode("S", "b", "V"));
    peer.splitNode("S", "a", "W");
    peer.setAttribute("W", "condition", "H-101");
    peer.undoEdit(undo);
    assertThat(getCondition(peer, "V")).isEqualTo("H-101");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void insertIsListedIfOneAuthorRemovesItsMarkAndAnotherSplitsItOff() {
    List<Peer> peers = Scenario.createPeers(TREE, 3);
    peers.get(0).splitNode("S", "b", "V");
    Id mark = peers.get(1).setAttribute("S", "condition", "H-101");
    peers.get(2).receiveEdits(peers.get(1).log);
    peers.get(2).insertNode("S", 2, "e'Stop. '");
    peers.get(1).undoEdit(mark);
    for (Peer target : peers) {
      for (Peer source : peers.reversed()) {
        target.receiveEdits(source.log);
        target.describeConflicts(); // The later lists are updates of this one.
      }
      assertThat(target.describeConflicts()).containsExactly("concurrent_condition:e");
    }
  }

  @Test
  void onlyARowThatIsAddedWithoutSeeingTheMarkOfItsTableIsListed() {
    Consumer<Peer> insertTable =
        peer ->
            TableTest.insertRoot(
                peer,
                TableTest.createNode(
                    "part",
                    Map.of(),
                    TableTest.createNode("table", Map.of(), TableTest.createRow("M8", "25"))));
    Function<Peer, Id> getTable =
        peer -> peer.document.getChildren(peer.document.getRootId()).getFirst();
    Consumer<Peer> insertRow =
        peer ->
            peer.apply(
                new Operation.Insert(
                    getTable.apply(peer), Position.LAST, TableTest.createRow("M10", "50")));
    Consumer<Peer> markTable =
        peer -> peer.apply(new Operation.SetAttribute(getTable.apply(peer), "condition", "H-101"));
    new Scenario(insertTable.andThen(insertRow))
        .editOffline(markTable.andThen(insertRow))
        .editOffline(insertRow)
        .assertConflicts("concurrent_condition:_");
  }

  @Test
  void onlyAnEntryWithContentThatIsAddedWithoutSeeingTheMarkOfItsTableIsListed() {
    Function<Peer, Id> getTable =
        peer -> peer.document.getChildren(peer.document.getRootId()).getFirst();
    for (String text : List.of("", "Dry")) {
      Consumer<Peer> insertTable =
          peer ->
              TableTest.insertRoot(
                  peer,
                  TableTest.createNode(
                      "part",
                      Map.of(),
                      TableTest.createNode("table", Map.of(), TableTest.createRow("M8", "25"))));
      Consumer<Peer> insertEntry =
          peer ->
              peer.apply(
                  new Operation.Insert(
                      peer.document.getChildren(getTable.apply(peer)).getFirst(),
                      Position.LAST,
                      NodeContent.of("entry", "", text)));
      Consumer<Peer> markTable =
          peer ->
              peer.apply(new Operation.SetAttribute(getTable.apply(peer), "condition", "H-101"));
      new Scenario(insertTable)
          .editOffline(markTable)
          .editOffline(insertEntry)
          .assertConflicts(
              text.isEmpty() ? new String[0] : new String[] {"concurrent_condition:_"});
      new Scenario(insertTable.andThen(markTable)).editOffline(insertEntry).assertConflicts();
    }
  }

  @Test
  void splitStaysIfAnUndoRestoresTheMarkOfOnePartDuringItsUndo() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id split = peers.getFirst().splitNode("S", "b", "V");
    Peer.synchronize(peers);
    Peer marker = peers.getLast();
    marker.setAttribute("S", "condition", "H-101");
    marker.undoEdit(marker.setAttribute("S", "condition", "H-102"));
    peers.getFirst().undoEdit(split);
    Peer.synchronize(peers);
    assertThat(marker.renderTree()).contains("V(");
  }

  @Test
  void concurrentPartOfATextThatWasMarkedWhileJoinedIsListed() {
    Scenario.parseTree(TREE)
        .editOffline(peer -> peer.splitText("b", "Close", "t"))
        .editOffline(
            peer -> {
              Id join = peer.joinText("b", "a");
              peer.setAttribute("a", "condition", "H-101");
              peer.undoEdit(join);
              peer.joinText("b", "a");
            })
        .assertConflicts("concurrent_split:b");
  }

  @Test
  void splitStaysIfTheMarkOfOnePartIsRedoneDuringItsUndo() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Id split = peers.getFirst().splitNode("S", "b", "V");
    Peer.synchronize(peers);
    Peer marker = peers.getLast();
    marker.undoEdit(marker.undoEdit(marker.setAttribute("S", "condition", "H-102")));
    peers.getFirst().undoEdit(split);
    Peer.synchronize(peers);
    assertThat(marker.renderTree()).contains("V(");
  }
}
