package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.NodeSearch;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A conflict shows one author's whole text, and has each author's whole text as a side. */
class TextConflictTest {
  private static final String TREE = "P(p'Set it to 50 Nm now')";
  private static final String TWO_SENTENCES = "P(p'Set it up. Use 50 Nm.')";

  /** Each author replaces the first occurrence of a target, at once and key by key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          to 50 Nm          | 0       | 5        | 5     | 6          | to 55 Nm    | to 60 Nm
          to 50 Nm          | 50      | 55       | 50    | 60         | to 55 Nm    | to 60 Nm
          to 50 Nm          | '50 '   | '55 '    | '50 ' | '65 '      | to 55 Nm    | to 65 Nm
          to 50 Nm          | 50 Nm   | 55 Nm    | 50 Nm | 65 Nm      | to 55 Nm    | to 65 Nm
          to 50 Nm          | 50      | 65       | Nm    | lbf·ft     | to 65 Nm    | to 50 lbf·ft
          to 50 Nm          | 50      | 60 to 65 | 50    | 55         | to 55 Nm    | to 60 to 65 Nm
          to 150 Nm         | 1       | ''       | 0     | ''         | to 50 Nm    | to 15 Nm
          to 1 500 Nm       | 1       | 2        | 5     | 2          | to 2 500 Nm | to 1 200 Nm
          Set to 50.        | Set to 50. | ''    | 50    | 65         | ''          | Set to 65.
          """)
  void concurrentReplacementsGiveOneConflictOfWholeTexts(
      String base,
      String firstTarget,
      String firstText,
      String secondTarget,
      String secondText,
      String firstSide,
      String secondSide) {
    for (boolean isKeyByKey : new boolean[] {false, true}) {
      assertConflict(
          base,
          createSplice(base.indexOf(firstTarget), firstTarget.length(), firstText, isKeyByKey),
          createSplice(base.indexOf(secondTarget), secondTarget.length(), secondText, isKeyByKey),
          firstSide,
          secondSide);
    }
  }

  @Test
  void insertionBesideADeletionIsAConflict() {
    assertConflict(
        "Use 4 12 mm bolts",
        createSplice(4, 2, "", true),
        createSplice(5, 0, " or 6", true),
        "Use 12 mm bolts",
        "Use 4 or 6 12 mm bolts");
  }

  @Test
  void numbersInsertedAtOnePointAreAConflict() {
    assertConflict("", createSplice(0, 0, "55", true), createSplice(0, 0, "65", true), "55", "65");
    assertConflict(
        "to Nm",
        createSplice(3, 0, "55 ", true),
        createSplice(3, 0, "65 ", true),
        "to 55 Nm",
        "to 65 Nm");
  }

  @Test
  void additionsToANumberAndItsUnitAreAConflict() {
    assertConflict(
        "to 5 m",
        createSplice(4, 0, "0", true),
        createSplice(6, 0, "m", true),
        "to 50 m",
        "to 5 mm");
  }

  @Test
  void equalReplacementsShowOnce() {
    Consumer<Peer> script = createSplice(10, 2, "65", true);
    Scenario.parseTree(TREE)
        .editOffline(script)
        .editOffline(script)
        .assertConvergesTo("P(p'Set it to 65 Nm now')")
        .assertConflicts();
  }

  @Test
  void threeAuthorsAreThreeSides() {
    Scenario.parseTree(TREE)
        .editOffline(peer -> peer.replaceText("p", "50", "55"))
        .editOffline(peer -> peer.replaceText("p", "50", "60"))
        .editOffline(peer -> peer.replaceText("p", "Nm", "lbf"))
        .forEachOutcome(
            peers ->
                assertThat(listSides(peers.getFirst()))
                    .containsExactlyInAnyOrder(
                        "Set it to 55 Nm now", "Set it to 60 Nm now", "Set it to 50 lbf now"));
  }

  @Test
  void splitAfterANumberThatAnotherAuthorExtendsIsAConflict() {
    Scenario.parseTree("P(p'12 bar')")
        .editOffline(peer -> peer.splitText("p", " bar", "q"))
        .editOffline(peer -> peer.spliceText("p", 2, 0, "0"))
        .assertConvergesTo("P(p'12' q' bar')")
        .forEachOutcome(
            peers -> {
              Peer peer = peers.getFirst();
              assertThat(listSides(peer)).containsExactly("12\u2029 bar", "120 bar");
              chooseSide(peer, "120 bar");
              assertThat(peer.renderTree()).isEqualTo("P(p'120 bar')");
            });
  }

  @Test
  void twoSplitsInOneNumberShowOneAuthorsParts() {
    Scenario.parseTree("P(p'1234 Nm')")
        .editOffline(peer -> peer.splitText("p", "234", "q"))
        .editOffline(peer -> peer.splitText("p", "4", "r"))
        .assertConvergesTo("P(p'1' q'234' r' Nm')", "P(p'123' q r'4 Nm')");
  }

  @Test
  void joinDoesNotFuseANumberThatAnotherAuthorChanged() {
    Scenario.parseTree("P(p'at 12' q'0 bar')")
        .editOffline(peer -> peer.joinText("q", "p"))
        .editOffline(peer -> peer.replaceText("p", "2", "5"))
        .assertConvergesTo("P(p'at 120 bar')")
        .assertConflicts("concurrent_text:p");
  }

  @Test
  void staleEditDoesNotFuseWithTextThatWasJoinedSince() {
    Peer peer = Scenario.createPeers("P(p'at 12' q'0 bar')", 1).getFirst();
    String revision = peer.getRevision("q");
    peer.joinText("q", "p");
    peer.apply(new Operation.Splice(peer.getId("q"), 0, 1, "5", revision));

    assertThat(peer.renderTree()).isEqualTo("P(p'at 120 bar')");
    assertThat(listSides(peer)).containsExactly("at 120 bar", "at 12[…]5 bar");
  }

  @Test
  void moveThatOverridesAJoinShowsNoPartOfTheJoinedNumber() {
    Scenario.parseTree("P(p'at 12' q'0 bar' D)")
        .editOffline(
            peer -> {
              peer.joinText("q", "p");
              peer.replaceText("p", "1", "3");
            })
        .editOffline(peer -> peer.moveNode("q", "D", 0))
        .assertConvergesTo("P(p'at 12' D(q'0 bar'))")
        .assertConflicts("concurrent_text:p", "moved_while_deleted:q");
  }

  @Test
  void sentencesTypedLiveAtOnePointStayWhole() {
    List<Peer> peers = Scenario.createPeers("P(p'Done. ')", 2);
    List<String> sentences = List.of("Set 55 Nm.", "Use 12 bolts.");
    for (int index = 0; index < sentences.getLast().length(); index++) {
      for (int author = 0; author < 2; author++) {
        String sentence = sentences.get(author);
        if (index < sentence.length()) {
          Peer peer = peers.get(author);
          int offset = peer.getText("p").indexOf(sentence.substring(0, index), 6) + index;
          peer.spliceText("p", offset, 0, sentence.substring(index, index + 1));
        }
      }
      Peer.synchronize(peers);
      assertThat(peers.getFirst().describeConflicts()).isEmpty();
    }
    assertThat(peers.getFirst().getText("p")).isEqualTo("Done. Set 55 Nm. Use 12 bolts.");
  }

  @Test
  void choiceHoldsAgainstAConcurrentEditOfAnotherSentence() {
    for (String value : List.of("55", "60")) {
      List<Peer> peers = createConflict(TWO_SENTENCES);
      chooseSide(peers.getFirst(), "Use " + value + " Nm.");
      peers.getLast().replaceText("p", "Set", "Turn");
      Peer.synchronize(peers);
      assertThat(peers.getLast().getText("p")).isEqualTo("Turn it up. Use " + value + " Nm.");
      assertThat(peers.getLast().describeConflicts()).isEmpty();
    }
  }

  @Test
  void conflictKeepsItsIdAndAuthorsWhenAnotherSentenceChanges() {
    List<Peer> peers = createConflict(TWO_SENTENCES);
    Peer peer = peers.getLast();
    Conflict before = getOnlyConflict(peer);
    assertThat(before.sides())
        .extracting(side -> side.entry().site())
        .containsExactly(peers.get(1).log.get(1).site(), peers.get(0).log.get(1).site());
    peer.replaceText("p", "Set", "Put");
    assertThat(getOnlyConflict(peer)).isEqualTo(before);
  }

  @Test
  void partlyTypedSideIsReplacedByTheFinishedOne() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    peers.getFirst().replaceText("p", "50", "6");
    peers.getLast().replaceText("p", "50", "55");
    peers.getLast().receiveEdits(peers.getFirst().log);
    peers.getLast().replaceText("p", "Set", "Put");
    peers.getFirst().typeText("p", 11, "0 to 65");
    Peer.synchronize(peers);
    assertThat(listSides(peers.getFirst()))
        .containsExactlyInAnyOrder("Put it to 55 Nm now", "Set it to 60 to 65 Nm now");
  }

  @Test
  void sideThatTwoAuthorsChooseIsShownOnce() {
    List<Peer> peers = Scenario.createPeers("P(p'Drain it. Set to 50. Wait.')", 2);
    peers.getFirst().replaceText("p", "50", "65");
    peers.getLast().replaceText("p", "Set to 50. ", "");
    Peer.synchronize(peers);
    peers.forEach(peer -> chooseSide(peer, "Set to 65. Wait."));
    peers.getLast().spliceText("p", 21, 0, "Lock it. ");
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("p")).isEqualTo("Drain it. Set to 65. Lock it. Wait.");
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @Test
  void everyNumberStaysASideWhileAllPeersStoreEachMerge() {
    List<Peer> peers = Scenario.createPeers("P(p'Nm')", 20);
    List<String> numbers = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      for (Peer peer : peers) {
        numbers.add(Integer.toString(numbers.size()));
        peer.spliceText("p", 0, 0, numbers.getLast() + " ");
      }
      Peer.synchronize(peers);
    }

    assertThat(String.join(" ", listSides(peers.getFirst())).split(" ", -1)).containsAll(numbers);
  }

  @Test
  void marksReturnWithTheirSide() {
    new Scenario(
            peer -> {
              peer.insertNode(null, 0, TREE);
              peer.addMark("p", "Set", "b");
            })
        .editOffline(peer -> peer.spliceText("p", 0, 19, ""))
        .editOffline(peer -> peer.replaceText("p", "50", "65"))
        .forEachOutcome(
            peers -> {
              chooseSide(peers.getFirst(), "Set it to 65 Nm now");
              assertThat(peers.getFirst().describeMarks("p")).containsExactly("b:Set");
            });
  }

  @Test
  void searchAndHistoryHaveOnlyTheAuthorsValues() {
    Peer peer = createConflict().getLast();
    for (String term : List.of("60", "55", "65")) {
      assertThat(NodeSearch.findNodes(peer.document.createSnapshot(), List.of(term), 10))
          .extracting(NodeView::text)
          .isEqualTo(term.equals("60") ? List.of("Set it to 60 Nm now") : List.of());
    }
    NodeHistory history = peer.document.createSnapshot().startHistory(peer.getId("p"));
    List<String> versions = new ArrayList<>();
    for (Edit edit : peer.log) {
      NodeVersion version = history.applyEdit(edit);
      versions.add(version.encodedAuthor() + ": " + version.text().substring(10, 15));
    }
    assertThat(versions).containsExactly("peer0: 50 Nm", "peer1: 55 Nm", "peer2: 60 Nm");
  }

  @Test
  void choiceOfAClosedConflictOrAnUnknownSideIsRefused() {
    Peer peer = createConflict().getFirst();
    String id = getOnlyConflict(peer).id();
    assertThatThrownBy(() -> peer.apply(new Operation.Resolve(id, 2)))
        .isInstanceOf(InvalidOperationException.class)
        .hasMessageContaining("side=2");
    peer.apply(new Operation.Dismiss(id));
    assertThatThrownBy(() -> peer.apply(new Operation.Resolve(id, 1)))
        .isInstanceOf(InvalidOperationException.class)
        .hasMessageContaining("closed");
  }

  @Test
  void correctionsOfOwnTypingDisplaceNoSide() {
    Consumer<Peer> typist =
        peer -> {
          peer.replaceText("p", "1", "");
          for (int count = 0; count < 1000; count++) {
            peer.spliceText("p", count % 9, 0, "x");
            peer.spliceText("p", count % 9, 1, "");
          }
        };
    assertConflict("to 150 Nm", typist, createSplice(5, 1, "5", true), "to 50 Nm", "to 155 Nm");
  }

  @Test
  void paragraphRemovedKeyByKeyLeavesTheOtherSideWhole() {
    String rest = " Nm" + " and wait".repeat(60);
    assertConflict(
        "50" + rest,
        createSplice(0, 2 + rest.length(), "Skip", true),
        createSplice(0, 1, "6", true),
        "Skip",
        "60" + rest);
  }

  @Test
  void joinThatAMoveOverridesLeavesEachWordInItsParagraph() {
    Scenario.parseTree("P(s'Close it.' t'Drain it.' D)")
        .editOffline(peer -> peer.joinText("t", "s"))
        .editOffline(peer -> peer.moveNode("t", "D", 0))
        .assertConvergesTo("P(s'Close it.' D(t'Drain it.'))");
  }

  @ParameterizedTest
  @CsvSource({"1, ''", "1, tail", "2, ''", "2, tail"})
  void editsStaySmallInAChainOfParagraphs(int authorCount, String tail) {
    List<Peer> peers = Scenario.createPeers("P(p'" + tail + "')", authorCount);
    for (int count = 0; count < 1000; count++) {
      Peer peer = peers.get(count % authorCount);
      Id last = peer.document.getChildren(peer.document.getRootId()).getLast();
      peer.apply(new Operation.Splice(last, 0, 0, "Go. ", null));
      peer.apply(new Operation.SplitText(last, 4, null));
      assertThat(peer.log.getLast().bytes().length).isLessThan(250);
      List<Edit> edits = List.copyOf(peer.log.subList(peer.log.size() - 2, peer.log.size()));
      peers.get((count + 1) % authorCount).receiveEdits(edits);
    }
  }

  @Test
  void paragraphsThatTwoAuthorsAppendDoNotInterleave() {
    List<Peer> peers = Scenario.createPeers("P(p'A. ')", 2);
    peers.getFirst().spliceText("p", 3, 0, "B. ");
    Peer.synchronize(peers);
    for (String text : List.of("C. ", "D. ", "x. ", "y. ")) {
      Peer peer = peers.get(Character.isUpperCase(text.charAt(0)) ? 0 : 1);
      Id last = peer.document.getChildren(peer.getId("P")).getLast();
      peer.apply(new Operation.SplitText(last, peer.document.getNode(last).text().length(), null));
      last = peer.document.getChildren(peer.getId("P")).getLast();
      peer.apply(new Operation.Splice(last, 0, 0, text, null));
    }
    Peer.synchronize(peers);
    Peer peer = peers.getFirst();
    assertThat(peer.document.getChildren(peer.getId("P")))
        .extracting(id -> peer.document.getNode(id).text())
        .containsExactly("A. B. ", "C. ", "D. ", "x. ", "y. ");
  }

  @Test
  void titleThatTheClientHasNotSeenStaysAsASide() {
    List<Peer> peers = Scenario.createPeers("P", 2);
    Id node = peers.getFirst().getId("P");
    List<String> titles = List.of("Pump", "Pipe");
    for (int length = 2; length <= 4; length++) {
      for (int author = 0; author < 2; author++) {
        String title = titles.get(author);
        peers
            .get(author)
            .apply(
                new Operation.Relabel(
                    node, title.substring(0, length), title.substring(0, length - 1)));
        Peer.synchronize(peers);
      }
    }
    Peer peer = peers.getFirst();
    assertThat(listSides(peer)).containsExactly("Pipe", "Pump");
    Id choice = chooseSide(peer, "Pump");
    assertThat(peer.renderTree()).isEqualTo("Pump");
    assertThat(peer.describeConflicts()).isEmpty();
    peer.undoEdit(choice);
    assertThat(listSides(peer)).containsExactly("Pipe", "Pump");
  }

  /** Returns three synchronized peers, of which the first wrote 55 and the second, later, 60. */
  private static List<Peer> createConflict() {
    return createConflict(TREE);
  }

  private static List<Peer> createConflict(String tree) {
    List<Peer> peers = Scenario.createPeers(tree, 3);
    peers.get(0).replaceText("p", "0", "5");
    peers.get(1).replaceText("p", "5", "6");
    Peer.synchronize(peers);
    return peers;
  }

  private static Consumer<Peer> createSplice(
      int offset, int deleteCount, String insert, boolean isKeyByKey) {
    if (!isKeyByKey) {
      return peer -> peer.spliceText("p", offset, deleteCount, insert);
    }
    return peer -> {
      for (int index = deleteCount - 1; index >= 0; index--) {
        peer.spliceText("p", offset + index, 1, "");
      }
      peer.typeText("p", offset, insert);
    };
  }

  /** Also asserts that each side gives exactly its author's text, and that the undo reopens it. */
  private static void assertConflict(
      String base, Consumer<Peer> first, Consumer<Peer> second, String... sides) {
    for (List<Consumer<Peer>> scripts : List.of(List.of(first, second), List.of(second, first))) {
      List<Peer> peers = Scenario.createPeers("P(p'" + base + "')", 2);
      scripts.getFirst().accept(peers.getFirst());
      scripts.getLast().accept(peers.getLast());
      List<String> authored = peers.stream().map(peer -> peer.getText("p")).toList();
      Peer.synchronize(peers);
      Peer peer = peers.getFirst();
      String shown = peer.getText("p");
      Conflict conflict = getOnlyConflict(peer);
      assertThat(shown).isIn(authored);
      assertThat(listSides(peer))
          .containsExactlyInAnyOrder(sides)
          .startsWith(shown.substring(conflict.from(), conflict.to()));
      List<String> chosen = new ArrayList<>();
      for (String side : sides) {
        Id choice = chooseSide(peer, side);
        Peer.synchronize(peers);
        assertThat(peers.getLast().describeConflicts()).isEmpty();
        chosen.add(peers.getLast().getText("p"));
        peer.undoEdit(choice);
        Peer.synchronize(peers);
        assertThat(peers.getLast().getText("p")).isEqualTo(shown);
        assertThat(getOnlyConflict(peers.getLast())).isEqualTo(conflict);
      }
      assertThat(chosen).containsExactlyInAnyOrderElementsOf(authored);
    }
  }

  private static Conflict getOnlyConflict(Peer peer) {
    assertThat(peer.document.listConflicts()).hasSize(1);
    return peer.document.listConflicts().getFirst();
  }

  private static List<String> listSides(Peer peer) {
    return getOnlyConflict(peer).sides().stream().map(Conflict.Side::value).toList();
  }

  private static Id chooseSide(Peer peer, String value) {
    return peer.apply(
        new Operation.Resolve(getOnlyConflict(peer).id(), listSides(peer).indexOf(value)));
  }
}
