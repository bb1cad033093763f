package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys that name a cursor, on peers that exchange their edits after each key. */
class LiveTypingTest {
  private static final class Typist {
    final Peer peer;
    final String keys;
    final int offset;
    final String revision;

    Typist(Peer peer, int offset, String keys) {
      this.peer = peer;
      this.offset = offset;
      this.keys = keys;
      revision = peer.getRevision("t");
    }

    /** The first key names the revision in which the cursor was placed. */
    void typeKey(int index) {
      if (0 <= index && index < keys.length()) {
        peer.apply(
            new Operation.Splice(
                peer.getId("t"),
                Math.min(offset + index, peer.getText("t").length()),
                0,
                keys.substring(index, index + 1),
                index == 0 ? revision : peer.getRevision("t"),
                keys));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void numbersInEmptyCellAreWholeSides(int delay) {
    List<Peer> peers = Scenario.createPeers("R(t'')", 2);
    Typist first = new Typist(peers.getFirst(), 0, "2500");
    Typist second = new Typist(peers.getLast(), 0, "3000");
    for (int index = 0; index < 6; index++) {
      first.typeKey(index);
      second.typeKey(index - delay);
      Peer.synchronize(peers);
    }

    assertThat(peers.getFirst().getText("t")).isIn("2500", "3000");
    assertThat(peers.getFirst().document.listConflicts())
        .flatMap(Conflict::sides)
        .map(Conflict.Side::value)
        .containsExactlyInAnyOrder("2500", "3000");
  }

  @ParameterizedTest
  @CsvSource({"split, ''", "split, Open it.", "join, ''", "join, Open it."})
  void crossingKeysStayWholeInSplitOrJoinedParagraph(String command, String tail) {
    List<Peer> peers = Scenario.createPeers("R(s'Stop. " + tail + "' t'' u'" + tail + "')", 2);
    if (command.equals("split")) {
      Peer splitter = peers.getFirst();
      splitter.spliceText("s", "Stop. ".length(), 0, "#");
      splitter.splitText("s", "#", "t");
      splitter.spliceText("t", 0, 1, "");
    } else {
      peers.getFirst().joinText("u", "t");
    }
    Peer.synchronize(peers);
    Typist first = new Typist(peers.getFirst(), 0, "Check it. ");
    Typist second = new Typist(peers.getLast(), 0, "Wait. ");
    for (int index = 0; index < first.keys.length(); index++) {
      first.typeKey(index);
      second.typeKey(index - 2);
      Peer.synchronize(peers);
    }

    assertThat(peers.getFirst().getText("t").replaceAll(" +", " "))
        .isIn("Check it. Wait. " + tail, "Wait. Check it. " + tail);
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @Test
  void crossingKeysElsewhereInTheSentenceLeaveNoUnfinishedNumber() {
    List<Peer> peers = Scenario.createPeers("R(t'tighten the bolt to ')", 2);
    Typist first = new Typist(peers.getFirst(), 20, "1250 Nm");
    first.typeKey(0);
    Peer.synchronize(peers);
    Typist second = new Typist(peers.getLast(), 0, "Slowly and evenly ");
    for (int index = 0; index < second.keys.length(); index++) {
      first.typeKey(index + 1);
      second.typeKey(index);
      Peer.synchronize(peers);
    }

    assertThat(peers.getFirst().getText("t"))
        .isEqualTo("Slowly and evenly tighten the bolt to 1250 Nm");
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-2", "-1", "0", "1", "2"})
  void sentencesAfterEqualReplacementsStayWhole(int delay) {
    List<Peer> peers = Scenario.createPeers("R(t'Torque to 50 Nm soon')", 2);
    List<String> keys = List.of(" set 12 bolts.", " open 3 valves.");
    for (Peer peer : peers) {
      String cursor = keys.get(peers.indexOf(peer));
      String revision = peer.getRevision("t");
      peer.apply(new Operation.Splice(peer.getId("t"), 16, 4, "now", revision, cursor));
    }
    Peer.synchronize(peers);
    Typist first = new Typist(peers.getFirst(), 19, keys.getFirst());
    Typist second = new Typist(peers.getLast(), 19, keys.getLast());
    for (int index = -2; index < 18; index++) {
      first.typeKey(index);
      second.typeKey(index - delay);
      Peer.synchronize(peers);
    }

    assertThat(peers.getFirst().getText("t")).containsOnlyOnce("now").contains(keys);
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @Test
  void correctedTypingErrorMergesWithAnAppendedWord() {
    List<Peer> peers = Scenario.createPeers("R(t'Open the ')", 2);
    peers.getFirst().typeText("t", 9, "vax");
    Peer.synchronize(peers);
    peers.getFirst().spliceText("t", 11, 1, "");
    peers.getFirst().typeText("t", 11, "lve");
    peers.getLast().typeText("t", 12, " slowly");
    Peer.synchronize(peers);

    assertThat(peers.getFirst().getText("t")).isEqualTo("Open the valve slowly");
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"t", "s"})
  void firstTextRestoresAParagraphThatWasDeletedAsEmpty(String deletedNode) {
    List<Peer> peers = Scenario.createPeers("R(a'One' s(t'') b'Two')", 2);
    List.of("s", "t").forEach(node -> peers.getLast().relabelNode(node, ""));
    peers.getLast().deleteNode(deletedNode);
    Peer.synchronize(peers);
    String deletedTree = peers.getFirst().renderTree();

    Id edit = peers.getFirst().spliceText("t", 0, 0, "Close it.");
    Peer.synchronize(peers);
    assertThat(peers.getLast().renderTree()).isEqualTo("R(a'One' s(t'Close it.') b'Two')");
    assertThat(peers.getLast().describeConflicts()).isEmpty();

    peers.getFirst().undoEdit(edit);
    assertThat(peers.getFirst().renderTree()).isEqualTo(deletedTree);
  }

  @ParameterizedTest
  @CsvSource({
    "t, 0, false",
    "s, 0, false",
    "t, 6, false",
    "s, 6, false",
    "t, 6, true",
    "s, 0, true"
  })
  void undoOfARevivalKeepsTheParagraphForAConcurrentWord(
      String deletedNode, int offset, boolean isWordUndone) {
    List<Peer> peers = Scenario.createPeers("R(a'One' s(t'') b'Two')", 2);
    List.of("s", "t").forEach(node -> peers.getLast().relabelNode(node, ""));
    peers.getLast().deleteNode(deletedNode);
    Peer.synchronize(peers);
    String deletedTree = peers.getFirst().renderTree();
    Id revival = peers.getFirst().spliceText("t", 0, 0, "bolts ");
    Peer.synchronize(peers);

    peers.getFirst().undoEdit(revival);
    Id word = peers.getLast().spliceText("t", offset, 0, "Wait ");
    if (isWordUndone) {
      peers.getLast().undoEdit(word);
    }
    Peer.synchronize(peers);

    assertThat(peers.getFirst().renderTree())
        .isEqualTo(isWordUndone ? deletedTree : "R(a'One' s(t'Wait ') b'Two')");
    assertThat(peers.getFirst().describeConflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"M, 8", "1, 2", "Us, e"})
  void wordThatIsExtendedBeforeItsSpaceLeavesNoPartInASide(String prefix, String suffix) {
    List<Peer> peers = Scenario.createPeers("R(t'')", 2);
    peers.getFirst().spliceText("t", 0, 0, "B10N");
    peers.getLast().spliceText("t", 0, 0, "A11M");
    Peer.synchronize(peers);
    var conflicts = peers.getFirst().describeConflicts();

    peers.getFirst().spliceText("t", 0, 0, prefix + " ");
    peers.getFirst().spliceText("t", prefix.length(), 0, suffix);

    assertThat(peers.getFirst().describeConflicts()).isNotEmpty().isEqualTo(conflicts);
  }

  /** The site order decides whether the split ends the conflict, or the removal does. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void removalOfAHiddenLineEndsItsConflictWithASplitLine(
      int splitterIndex, boolean splitterStarts) {
    List<Peer> peers = Scenario.createPeers("R(t'Stop. 50 bar')", 2);
    Typist splitter = new Typist(peers.get(splitterIndex), 6, "125");
    Typist remover = new Typist(peers.get(1 - splitterIndex), 6, "48");
    for (Typist typist : splitterStarts ? List.of(splitter, remover) : List.of(remover, splitter)) {
      for (int index = 0; index < typist.keys.length(); index++) {
        typist.typeKey(index);
        Peer.synchronize(peers);
      }
    }
    Id node = remover.peer.getId("t");
    String revision = remover.peer.getRevision("t");
    splitter.peer.apply(
        new Operation.SplitText(node, 8, splitter.peer.getRevision("t"), splitter.keys));
    Peer.synchronize(peers);

    remover.peer.apply(new Operation.Splice(node, 6, 2, "", revision, remover.keys));
    Peer.synchronize(peers);

    assertThat(splitter.peer.getText("t")).isEqualTo("Stop. 125");
    assertThat(splitter.peer.describeConflicts()).isEmpty();
  }

  /** See journal/two-typists.md. */
  @Test
  @ExpectedToFail(symptom = "Open the v/al. to contain: .valve")
  void splitInsideAGrowingWordLeavesItWhole() {
    List<Peer> peers = Scenario.createPeers("R(t'Open the ')", 2);
    peers.getFirst().typeText("t", 9, "val");
    Peer.synchronize(peers);
    peers.getFirst().typeText("t", 12, "ve");
    peers.getLast().splitText("t", "al", "u");
    Peer.synchronize(peers);

    assertThat(DelayedTypingTest.readParagraphs(peers.getFirst())).contains("valve");
  }

  @Test
  void concurrentJoinDropsNoDigit() {
    List<Peer> peers = Scenario.createPeers("R(t'Part ' u'Open it.')", 2);
    Typist typist = new Typist(peers.getFirst(), 5, "1234567890. ");
    for (int index = 0; index < typist.keys.length(); index++) {
      typist.typeKey(index);
      if (index == 4) {
        peers.getLast().joinText("u", "t");
      }
      Peer.synchronize(peers);
    }

    assertThat(peers.getLast().getText("t")).isEqualTo("Part 1234567890. Open it.");
    assertThat(peers.getLast().describeConflicts()).isEmpty();
  }

  @Test
  void abortedKeyIsNotContinued() {
    List<Peer> peers = Scenario.createPeers("R(t'50')", 2);
    Peer peer = peers.getFirst();
    String revision = peer.getRevision("t");
    peer.document
        .prepareEdit(
            "", List.of(new Operation.Splice(peer.getId("t"), 0, 0, "1", revision, "c")), 1000)
        .abort();
    peers.getLast().spliceText("t", 2, 0, "5");
    Peer.synchronize(peers);

    peer.apply(new Operation.Splice(peer.getId("t"), 1, 0, "7", revision, "c"));

    assertThat(peer.document.listConflicts())
        .flatMap(Conflict::sides)
        .map(Conflict.Side::value)
        .containsExactly("570", "505");
  }

  @Test
  void twoClientsOfOnePeerLoseNoKey() {
    Peer peer = Scenario.createPeers("R(t'Close')", 1).getFirst();
    peer.apply(new Operation.Splice(peer.getId("t"), 0, 0, "C", peer.getRevision("t"), "first"));
    peer.apply(new Operation.Splice(peer.getId("t"), 0, 0, "W", peer.getRevision("t"), "second"));
    String revision = peer.getRevision("t");

    peer.apply(new Operation.Splice(peer.getId("t"), 2, 0, "h", revision, "first"));
    peer.apply(new Operation.Splice(peer.getId("t"), 1, 0, "a", revision, "second"));

    assertThat(peer.getText("t")).isEqualTo("WaChClose");
  }
}
