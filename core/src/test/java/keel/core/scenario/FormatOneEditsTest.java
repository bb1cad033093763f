package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.Change;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.MergeRules;
import keel.core.NodeRecord;
import keel.core.Operation;
import keel.core.codec.Composer;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ChangeHistory;
import keel.core.text.Words;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges and reverts edits that release 0.1.0 made; see testkit/fixtures/WriteEdits.java. */
class FormatOneEditsTest {
  private static final String TEXT = "Set 10 to 345 bar now";

  /** The edits of one site, and the text of the paragraph p that its author then saw. */
  private record Branch(String text, List<Edit> edits) {}

  private final Map<String, Id> ids = new HashMap<>();
  private final List<Edit> base = readEdits("base");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentSplicesLoseNoWordAndShowOnlyAuthoredOnes(boolean isSecondUpgraded) {
    List<Branch> branches = readBranches("splice");
    List<String> violations = new ArrayList<>();
    for (Branch first : branches) {
      for (Branch second : branches) {
        Peer peer = createPeer(1);
        if (isSecondUpgraded) {
          retypeText(peer, second.text);
        } else {
          peer.receiveEdits(second.edits);
        }
        peer.receiveEdits(first.edits);
        String violation = findViolation(peer, first.text, second.text);
        if (violation != null) {
          violations.add("%s | %s: %s".formatted(first.text, second.text, violation));
        }
      }
    }
    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentSplicesShowOnlyAuthoredWordsAfterEachAuthorHasEditedAgain(
      boolean isSecondUpgraded) {
    List<Branch> branches = readBranches("splice");
    List<String> violations = new ArrayList<>();
    for (Branch first : branches.subList(0, 50)) {
      for (Branch second : branches.subList(50, 100)) {
        Peer peer = createPeer(1);
        peer.receiveEdits(first.edits);
        peer.spliceText("p", 0, 0, "Stop. ");
        Peer other = createPeer(2);
        if (isSecondUpgraded) {
          retypeText(other, second.text);
        } else {
          other.receiveEdits(second.edits);
        }
        other.spliceText("p", second.text.length(), 0, " Done.");
        peer.receiveEdits(other.log);
        String violation = findViolation(peer, "Stop. " + first.text, second.text + " Done.");
        if (violation != null) {
          violations.add("%s | %s: %s".formatted(first.text, second.text, violation));
        }
      }
    }
    assertThat(violations).isEmpty();
  }

  @Test
  void wordThatBothFormatsReplaceLeavesNoSpace() {
    List<Edit> edits = readEdits("replaced second word");
    Peer peer = createPeer(1);
    peer.receiveEdits(edits.subList(0, 2));
    peer.replaceText("p", "A1 B2 ", "D4 ");
    peer.receiveEdits(edits);

    assertThat(peer.getText("p")).isEqualTo("A1 C3 " + TEXT);
  }

  @Test
  void unchangedWordStaysWhenNeitherFormatKnowsTheTextBeforeIt() {
    List<Edit> edits = readEdits("replaced second word");
    Peer peer = createPeer(1);
    peer.receiveEdits(edits.subList(0, 2));
    peer.spliceText("p", 3, 0, "D4 ");
    peer.replaceText("p", "A1 ", "");
    Peer typist = createPeer(2);
    typist.receiveEdits(peer.log);
    typist.spliceText("p", typist.getText("p").length(), 0, " x".repeat(120));
    peer.receiveEdits(typist.log);
    for (String character : List.of("x", " ")) { // Prunes the tombstone of A1.
      for (int count = 0; count < 120; count++) {
        peer.spliceText("p", peer.getText("p").lastIndexOf(character), 1, "");
      }
    }
    peer.receiveEdits(edits);

    assertThat(peer.getText("p")).endsWith(TEXT);
    assertThat(listSides(peer).toString()).contains("C3", "D4");
  }

  @Test
  void typingOfASiteWithoutAHeadDoesNotFuseWithAWordOfFormatOne() {
    Peer peer = createPeer(1);
    peer.spliceText("p", 15, 0, "e");
    peer.restart();
    peer.spliceText("p", 0, 0, "Stop it. ");
    peer.receiveEdits(readEdits("retyped number").subList(0, 1));

    assertThat(peer.getText("p")).isEqualTo("Stop it. Set 10 to 345 46 now");
    assertThat(peer.describeConflicts()).containsExactly("concurrent_text:p");
  }

  @Test
  void secondSpliceOfAnEditReadsTheTextThatTheFirstLeft() {
    List<Branch> branches = readBranches("splice");
    for (int index = 1; index < branches.size(); index++) {
      Peer peer = createPeer(1);
      branches.subList(index - 1, index + 1).forEach(branch -> peer.receiveEdits(branch.edits));
      String merged = peer.getText("p");
      peer.apply(
          new Operation.Splice(peer.getId("p"), 0, 0, "Stop. ", null),
          new Operation.Splice(peer.getId("p"), merged.length() + 6, 0, " Done.", null));

      assertThat(peer.getText("p")).isEqualTo("Stop. " + merged + " Done.");
    }
  }

  @Test
  void erasedWordOfFormatOneStaysErased() {
    List<Peer> peers = List.of(createPeer(1), createPeer(2));
    peers.getFirst().spliceText("p", 0, 0, "Drain it. ");
    peers.getFirst().receiveEdits(readEdits("insertion"));
    Peer.synchronize(peers);
    peers.getFirst().replaceText("p", "not ", "");
    peers.getLast().spliceText("p", 0, 0, "Stop it. ");
    Peer.synchronize(peers);

    assertThat(peers.getLast().getText("p")).isEqualTo("Stop it. Drain it. " + TEXT);
  }

  @Test
  void wordThatBothFormatsDeleteLeavesNoSpace() {
    Peer peer = createPeer(1);
    peer.replaceText("p", "bar ", "");
    peer.receiveEdits(readEdits("deletion"));

    assertThat(peer.getText("p")).isEqualTo("Set 10 to 345 now");
    assertThat(peer.document.listConflicts()).isEmpty();
  }

  @Test
  void hiddenSideOutlastsALateEditOfFormatOne() {
    for (Branch branch : readBranches("splice")) {
      for (int offset : List.of(0, 4, 10, 14, 18)) {
        Peer earlier = createPeer(1);
        earlier.spliceText("p", offset, 0, "99 ");
        Peer peer = createPeer(2);
        peer.spliceText("p", offset, 0, "22 ");
        peer.receiveEdits(earlier.log);
        peer.replaceText("p", "22 ", "");
        peer.receiveEdits(branch.edits);

        assertThat(peer.getText("p") + listSides(peer))
            .as("%s, offset %d", branch.text, offset)
            .contains("99");
      }
    }
  }

  @Test
  void releaseOfFormatTwoKeepsItsConflictWithFormatOne() {
    Peer peer = createPeer(1);
    peer.replaceText("p", "ar", "ox");
    peer.receiveEdits(readEdits("deletion"));
    DocumentSnapshot release = peer.document.createSnapshot();
    release.setRules(MergeRules.FORMAT_2);

    assertThat(release.getValueConflicts(peer.getId("p")))
        .flatExtracting(Conflict::sides)
        .extracting(Conflict.Side::value)
        .containsExactly("", "oxnow[…]");
  }

  @Test
  void hiddenWordOfFormatOneReturnsWithItsSpace() {
    List<Edit> edits = readEdits("retyped number");
    Peer peer = createPeer(1);
    peer.receiveEdits(edits.subList(0, 1));
    peer.spliceText("p", 0, 0, "First ");
    Peer later = createPeer(2);
    later.typeText("p", 14, "61 68 ");
    peer.receiveEdits(later.log);
    peer.spliceText("p", 0, 0, "Stop. ");
    peer.receiveEdits(edits);

    assertThat(peer.getText("p") + listSides(peer)).contains("46 now").doesNotContain("46now");
  }

  @Test
  void deletionOfFormatOneFusesNoWordAfterAnotherEdit() {
    List<Peer> peers = List.of(createPeer(1), createPeer(2));
    peers.getFirst().receiveEdits(readEdits("deletion"));
    peers.getFirst().spliceText("p", 0, 0, "First ");
    peers.getLast().replaceText("p", "ar", "ox");
    Peer.synchronize(peers);

    assertThat(Words.split(peers.getLast().getText("p")))
        .isSubsetOf(Words.split("First box " + TEXT));
  }

  @Test
  @ExpectedToFail(
      value = "the version of format 1 has a word whose conflict was already stored",
      symptom = "extra elements: ..J.]")
  void lateDeletionBesideAStoredConflictOfFormatOneShowsNoFragment() {
    Peer peer = createPeer(1);
    readBranches("changed letter").forEach(branch -> peer.receiveEdits(branch.edits));
    peer.spliceText("p", 0, 0, "Stop. ");
    peer.receiveEdits(readEdits("deletion"));

    assertThat(Words.split(peer.getText("p"))).isSubsetOf(Words.split("Stop. noFw nJw " + TEXT));
  }

  @Test
  void lateDeletionBesideAStoredConflictOfFormatOneListsEveryTypedWord() {
    Peer peer = createPeer(1);
    readBranches("changed letter").forEach(branch -> peer.receiveEdits(branch.edits));
    peer.spliceText("p", 0, 0, "Stop. ");
    peer.receiveEdits(readEdits("deletion"));

    assertThat(String.join("|", listSides(peer))).contains("Stop. Set 10 to 345", "noFw", "nJw");
  }

  @Test
  void deletionOfFormatOneDividesNoSurrogatePair() {
    List<Edit> edits = readEdits("erased symbol");
    List<Peer> peers = List.of(createPeer(1), createPeer(2));
    peers.forEach(peer -> peer.receiveEdits(edits.subList(0, 1)));
    peers.getFirst().replaceText("p", "3𝜎 ", "");
    peers.getLast().typeText("p", 18, "61 ");
    Peer.synchronize(peers);
    peers.getFirst().receiveEdits(edits);
    peers.getFirst().spliceText("p", 0, 0, "Stop. ");
    peers.getLast().typeText("p", 18, "68 72 ");
    Peer.synchronize(peers);

    assertThat(peers)
        .allSatisfy(peer -> assertThat(peer.getText("p") + listSides(peer)).doesNotContain("?"));
  }

  @ParameterizedTest
  @ValueSource(bytes = {2, 3})
  void conflictThatAnEarlierFormatDidNotIndexIsListed(byte formatVersion) {
    Peer peer = createPeer(1);
    peer.replaceText("p", "ar", "ox");
    peer.receiveEdits(readEdits("deletion"));
    DocumentSnapshot snapshot = peer.document.createSnapshot();
    byte[] header = snapshot.encodeHeader();
    header[0] = formatVersion;
    List<NodeRecord> unindexed = new ArrayList<>();
    snapshot
        .encodeChangedRecords()
        .forEachRemaining(record -> unindexed.add(new NodeRecord(record.key(), record.bytes())));

    Document upgraded =
        Document.openForEditing(
            MemoryNodeStore.EMPTY.withChanges(header, unindexed.iterator()),
            0,
            new SplittableRandom(1));

    assertThat(upgraded.createSnapshot().listConflicts())
        .hasSize(1)
        .isEqualTo(snapshot.listConflicts());
  }

  @Test
  void wordThatAMergeRestoresInADeletedParagraphIsAConflictInEachOrder() {
    List<Edit> edits = readEdits("erased neighbor");
    List<Peer> peers = List.of(createPeer(1), createPeer(2));
    peers.getFirst().receiveEdits(edits.subList(0, 1));
    peers.getFirst().replaceText("p", "61 62 ", "");
    peers.getFirst().receiveEdits(edits);
    peers.getLast().deleteNode("p");
    peers.getLast().receiveEdits(edits.subList(0, 1));
    Peer.synchronize(peers);

    assertThat(peers)
        .allSatisfy(
            peer ->
                assertThat(peer.document.createSnapshot().listConflicts())
                    .as(peer.getText("p") + listSides(peer))
                    .extracting(Conflict::kind)
                    .contains(Conflict.Kind.EDITED_WHILE_DELETED));
  }

  @Test
  void wordOfFormatOneIsNotPiecedTogetherFromRemovedNeighbors() {
    List<Edit> edits = readEdits("erased around");
    Peer peer = createPeer(1);
    peer.receiveEdits(edits.subList(0, 4));
    List.of("[12] ", "[2] ", "[1] ").forEach(word -> peer.replaceText("p", word, ""));
    peer.spliceText("p", 0, 0, "[7] ");
    peer.receiveEdits(edits);

    assertThat(peer.getText("p")).isIn("[12] " + TEXT, "[7] " + TEXT);
  }

  @Test
  void joinInSeveralBlocksKeepsAConcurrentPart() {
    Peer peer = createPeer(1);
    peer.receiveEdits(readEdits("split base"));
    ids.put("half", Document.listCreatedNodes(peer.log.getLast()).getFirst());
    peer.splitText("half", "bar", "tail");
    Peer reference = createPeer(2);
    reference.receiveEdits(peer.log);
    reference.receiveEdits(readEdits("join"));
    Composer composer = new Composer();
    readEdits("join").forEach(composer::addEdit);
    peer.document.merge(composer.encode(1));

    assertThat(listTexts(peer, "S"))
        .containsExactly("Set 10 to 345 ", "bar now", "Drain. Vent.", "Open.");
    assertThat(peer.document.getTreeHash()).isEqualTo(reference.document.getTreeHash());
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete and split", "move and split", "move out and split"})
  void revertOfASectionSplitAndAnEarlierEditGivesTheOriginalOrder(String name) {
    Peer peer = createPeer(1);
    List<Edit> edits = readEdits(name);
    peer.receiveEdits(edits);
    peer.revertEdits(edits.stream().map(Edit::getId).toArray(Id[]::new));

    assertThat(listTexts(peer, "S")).containsExactly(TEXT, "Drain. Vent.", "Open.");
    assertThat(peer.document.getChildren(peer.getId("R"))).containsExactly(peer.getId("S"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revertOfConcurrentSplicesKeepsAnUnselectedEdit(int storedIndex) {
    for (String name : List.of("insertion", "deletion")) {
      Branch unselected = readBranches(name).getFirst();
      List<Edit> edits = createConcurrentSplices(List.of());
      Id[] selected = edits.stream().map(Edit::getId).toArray(Id[]::new);
      edits.addAll(storedIndex, unselected.edits);
      Peer peer = createPeer(3);
      edits.forEach(edit -> peer.receiveEdits(List.of(edit)));
      List<String> sides = listSides(peer);
      assertThat(sides).hasSize(3).contains(unselected.text);

      String shownText = peer.getText("p");
      if (peer.document.listSkippedNodes(peer.revertEdits(selected)).isEmpty()) {
        assertThat(peer.getText("p")).isEqualTo(unselected.text);
      } else {
        assertThat(peer.getText("p")).isEqualTo(shownText);
        assertThat(listSides(peer)).isEqualTo(sides);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"insertion", "deletion"})
  void revertOfConcurrentSplicesIncludesAnEarlierSelectedEdit(String name) {
    List<Edit> edits = new ArrayList<>(readEdits(name));
    edits.addAll(createConcurrentSplices(edits));
    Peer peer = createPeer(3);
    peer.receiveEdits(edits);
    peer.revertEdits(edits.stream().map(Edit::getId).toArray(Id[]::new));

    assertThat(peer.getText("p")).isEqualTo(TEXT);
  }

  /** Two upgraded peers, which have {@code seenEdits}, each change one of the first two words. */
  private List<Edit> createConcurrentSplices(List<Edit> seenEdits) {
    List<Edit> edits = new ArrayList<>();
    for (String word : List.of("Set", "10")) {
      Peer peer = createPeer(edits.size() + 1);
      peer.receiveEdits(seenEdits);
      peer.replaceText("p", word, edits.isEmpty() ? "Adjust" : "27");
      edits.add(peer.log.getLast());
    }
    return edits;
  }

  @Test
  void historyNamesASectionSplit() {
    Peer peer = createPeer(1);
    peer.receiveEdits(readEdits("delete and split"));
    Edit split = peer.log.getLast();
    Id half = Document.listCreatedNodes(split).getFirst();
    ChangeHistory history =
        peer.document
            .createSnapshot()
            .readChangeHistory(List.of(half), (_, consumer) -> peer.log.forEach(consumer), false);

    assertThat(history.listChanges(half, split, split))
        .extracting(Change::kind)
        .containsExactly(Change.Kind.SPLIT);
  }

  private Peer createPeer(int rank) {
    Peer peer = new Peer(ids, rank);
    peer.receiveEdits(base);
    List<Id> created = Document.listCreatedNodes(base.getFirst());
    ids.putAll(Map.of("R", created.get(0), "S", created.get(1), "p", created.get(2)));
    return peer;
  }

  /** Turns the original text into {@code text} by the smallest splice. */
  private static void retypeText(Peer peer, String text) {
    int start = Arrays.mismatch(TEXT.toCharArray(), text.toCharArray());
    int suffixLength = Math.min(TEXT.length(), text.length()) - start;
    while (!TEXT.endsWith(text.substring(text.length() - suffixLength))) {
      suffixLength--;
    }
    peer.spliceText(
        "p",
        start,
        TEXT.length() - suffixLength - start,
        text.substring(start, text.length() - suffixLength));
  }

  private static String findViolation(Peer peer, String first, String second) {
    String shown = peer.getText("p");
    List<String> sides = listSides(peer);
    List<String> authored = Words.split(first + " " + second);
    for (String word : Words.split(shown)) {
      if (!authored.contains(word)) {
        return "nobody wrote '%s' of '%s' %s".formatted(word, shown, sides);
      }
    }
    List<String> required = new ArrayList<>(Words.split(first));
    required.retainAll(Words.split(second));
    Words.split("6 78 max kPa Wait rust. Then").stream()
        .filter((first + " " + second)::contains)
        .forEach(required::add);
    for (String word : required) {
      if (!(shown + sides).contains(word)) {
        return "'%s' is missing from '%s' %s".formatted(word, shown, sides);
      }
    }
    return null;
  }

  private static List<String> listSides(Peer peer) {
    return peer.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .map(Conflict.Side::value)
        .toList();
  }

  private static List<String> listTexts(Peer peer, String parent) {
    return peer.document.getChildren(peer.getId(parent)).stream()
        .map(id -> peer.document.getNode(id).text())
        .toList();
  }

  private static List<Edit> readEdits(String name) {
    return readBranches(name).getFirst().edits;
  }

  private static List<Branch> readBranches(String name) {
    return linesOf(FormatOneEditsTest.class.getResource("/format-1-edits.tsv")).stream()
        .map(line -> line.split("\t", -1))
        .filter(fields -> fields[0].equals(name))
        .map(
            fields ->
                new Branch(
                    fields[1],
                    Arrays.stream(fields[2].split(" ", -1))
                        .map(Base64.getDecoder()::decode)
                        .map(Edit::parse)
                        .toList()))
        .toList();
  }
}
