package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.SeenText;
import keel.core.document.TextProvenance;
import keel.core.view.CachingView;
import keel.testing.ExpectedToFail;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that names the state that its author saw merges as a concurrent edit does. */
class BaseStateTest {
  private static final String TREE =
      "P(C(a'one' b'two words' c'three' d'four') D(x'five') E(y'six'))";

  private static Map<String, Function<Peer, Operation>> createRequests() {
    NodeContent content = NodeContent.of("para", "n", "new");
    Map<String, Function<Peer, Operation>> requests = new TreeMap<>();
    requests.put("delete C", peer -> new Operation.Delete(peer.getId("C")));
    requests.put("delete b", peer -> new Operation.Delete(peer.getId("b")));
    requests.put(
        "insert after b",
        peer ->
            new Operation.Insert(peer.getId("C"), new Position.After(peer.getId("b")), content));
    requests.put(
        "insert after C",
        peer ->
            new Operation.Insert(peer.getId("P"), new Position.After(peer.getId("C")), content));
    requests.put(
        "append to C", peer -> new Operation.Insert(peer.getId("C"), Position.LAST, content));
    requests.put(
        "move C into E",
        peer -> new Operation.Move(peer.getId("C"), peer.getId("E"), Position.LAST));
    requests.put(
        "move b into E",
        peer -> new Operation.Move(peer.getId("b"), peer.getId("E"), Position.LAST));
    requests.put(
        "move y after b",
        peer ->
            new Operation.Move(
                peer.getId("y"), peer.getId("C"), new Position.After(peer.getId("b"))));
    requests.put(
        "insert a warning before b",
        peer ->
            new Operation.Insert(
                peer.getId("C"),
                new Position.After(peer.getId("a")),
                NodeContent.of("warning", "w", "hot")));
    requests.put("delete a", peer -> new Operation.Delete(peer.getId("a")));
    return requests;
  }

  private static Map<String, Consumer<Peer>> createRemoteEdits() {
    Map<String, Consumer<Peer>> edits = new TreeMap<>();
    edits.put("relabel D", peer -> peer.relabelNode("D", "F"));
    edits.put("move x into C", peer -> peer.moveNode("x", "C", 0));
    edits.put("move x into b", peer -> peer.moveNode("x", "b", 0));
    edits.put("move b into D", peer -> peer.moveNode("b", "D", 0));
    edits.put("move b first", peer -> peer.moveNode("b", "C", 0));
    edits.put("move C into D", peer -> peer.moveNode("C", "D", 1));
    edits.put("indent b", peer -> peer.moveNode("b", "a", 0));
    edits.put("delete b", peer -> peer.deleteNode("b"));
    edits.put("delete C", peer -> peer.deleteNode("C"));
    edits.put("type in b", peer -> peer.replaceText("b", "two", "more"));
    edits.put("split C", peer -> peer.splitNode("C", "b", "N"));
    edits.put("split b", peer -> peer.splitText("b", "words", "t"));
    edits.put("split b at its start", peer -> peer.splitText("b", "two", "t"));
    return edits;
  }

  @Test
  void structuralRequestHasTheResultOfAConcurrentEdit() {
    SoftAssertions softly = new SoftAssertions();
    for (var request : createRequests().entrySet()) {
      for (var remoteEdit : createRemoteEdits().entrySet()) {
        softly
            .assertThat(runRace(request.getValue(), remoteEdit.getValue(), true))
            .as("%s against %s", request.getKey(), remoteEdit.getKey())
            .isEqualTo(runRace(request.getValue(), remoteEdit.getValue(), false));
      }
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @CsvSource({"insert a warning before b", "delete a"})
  void requestOverridesAnUnseenJoin(String requestName) {
    assertThat(
            runRequest(createRequests().get(requestName), peer -> peer.joinText("b", "a"))
                .getText("a"))
        .isEqualTo("one");
  }

  @Test
  void indentHasTheResultOfAConcurrentOne() {
    Function<Peer, Operation> indent =
        peer -> new Operation.Move(peer.getId("c"), peer.getId("b"), Position.LAST);
    Map<String, Consumer<Peer>> remoteEdits = createRemoteEdits();
    remoteEdits.put("insert before c", peer -> peer.insertNode("C", 2, "n'new'"));
    remoteEdits.forEach(
        (name, remoteEdit) -> {
          Peer delayed = runRequest(indent, remoteEdit);
          assertThat(List.<Object>of(delayed.renderTree(), delayed.describeConflicts()))
              .as(name)
              .isEqualTo(runRace(indent, remoteEdit, false));
        });
  }

  @Test
  void splitOrJoinPastAnUnseenChildIsListed() {
    List<Function<Peer, Operation>> requests =
        List.of(
            peer -> new Operation.SplitText(peer.getId("b"), 4, null),
            peer -> new Operation.JoinText(peer.getId("c"), peer.getId("b")));
    for (var request : requests) {
      assertThat(runRequest(request, peer -> peer.insertNode("b", 0, "n'new'")).describeConflicts())
          .containsExactly("changed_order:n");
    }
  }

  @Test
  void unseenInsertFollowsItsNextSiblingIntoANewSection() {
    Peer result =
        runRequest(
            peer -> new Operation.Split(peer.getId("C"), peer.getId("d"), "N"),
            peer -> peer.insertNode("C", 3, "w"));
    assertThat(result.renderTree()).contains("N(w d'four')");
  }

  /**
   * Returns the peer that has applied {@code request} after receiving the unseen {@code
   * remoteEdit}.
   */
  private static Peer runRequest(Function<Peer, Operation> request, Consumer<Peer> remoteEdit) {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getLast();
    Operation base = new Operation.Base(List.of(peer.log.getLast().getId()), Map.of());
    remoteEdit.accept(peers.getFirst());
    Peer.synchronize(peers);
    peer.apply(request.apply(peer), base);
    return peer;
  }

  @ParameterizedTest
  @CsvSource({"C, 1", "E, 0"})
  void ownEditCoversNoMoveOfAnotherAuthorOnThePeer(String destination, int conflictCount) {
    Peer peer = deleteAfterLocalMove(destination, _ -> {});
    assertThat(peer.getNode("x").state()).isEqualTo(NodeState.LIVE);
    assertThat(peer.getNode("y").state()).isEqualTo(NodeState.DELETED);
    assertThat(peer.document.listConflicts()).hasSize(conflictCount);
  }

  @Test
  void ownEditCoversNoMoveOfAnotherAuthorAfterARestart() {
    assertThat(deleteAfterLocalMove("C", Peer::restartWithoutUndoHistory).getNode("x").state())
        .isEqualTo(NodeState.LIVE);
  }

  @Test
  void deletionCoversOwnMoveAfterAnotherAuthorTypedOnThePeer() {
    Peer peer = Scenario.createPeers("R(S(a'Stop.' b'Drain.' c'Open.'))", 1).getFirst();
    List<Id> version = new ArrayList<>();
    peer.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    peer.commitEdit("Ben", List.of(new Operation.Splice(peer.getId("a"), 0, 0, "First: ", null)));
    Id ownEdit = peer.moveNode("c", "S", 1);
    peer.apply(
        new Operation.Delete(peer.getId("S")),
        new Operation.Base(version, Map.of(), List.of(ownEdit)));
    assertThat(peer.getNode("c").state()).isEqualTo(NodeState.DELETED);
    assertThat(peer.describeConflicts()).containsExactly("edited_while_deleted:a");
  }

  @Test
  void requestMergesWithAnotherClientOfItsPeerAsWithAnotherPeer() {
    SoftAssertions softly = new SoftAssertions();
    for (var request : createRequests().entrySet()) {
      for (var otherEdit : createRemoteEdits().entrySet()) {
        List<Peer> peers = Scenario.createPeers(TREE, 2);
        Peer peer = peers.getLast();
        List<Id> version = List.of(peer.log.getLast().getId());
        otherEdit.getValue().accept(peer);
        Id ownEdit = peer.setAttribute("P", "role", "own");
        peer.apply(
            request.getValue().apply(peer),
            new Operation.Base(version, Map.of(), List.of(ownEdit)));
        Peer.synchronize(peers);
        peer.restart();
        assertThat(peer.describeState()).isEqualTo(peers.getFirst().describeState());
        softly
            .assertThat(List.<Object>of(peer.renderTree(), peer.describeConflicts()))
            .as("%s against %s", request.getKey(), otherEdit.getKey())
            .isEqualTo(runRace(request.getValue(), otherEdit.getValue(), true));
      }
    }
    softly.assertAll();
  }

  /** Deletes C and y, after moving y and without seeing that x was moved to {@code destination}. */
  private static Peer deleteAfterLocalMove(String destination, Consumer<Peer> beforeDeletion) {
    Peer peer = Scenario.createPeers(TREE, 2).getLast();
    List<Id> version = new ArrayList<>();
    peer.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    peer.commitEdit(
        "Ben",
        List.of(new Operation.Move(peer.getId("x"), peer.getId(destination), Position.LAST)));
    Id ownEdit = peer.moveNode("y", "D", 0);
    beforeDeletion.accept(peer);
    peer.apply(
        new Operation.Delete(peer.getId("C")),
        new Operation.Delete(peer.getId("y")),
        new Operation.Base(version, Map.of(), List.of(ownEdit)));
    return peer;
  }

  @Test
  void retypedNumberConflictsAfterARestart() {
    List<Peer> peers = Scenario.createPeers("P(a'Torque to 50 Nm.')", 2);
    Peer peer = peers.getFirst();
    SeenText seen = readSeenText(peer);
    peers.getLast().replaceText("a", "5", "6");
    Peer.synchronize(peers);
    peer.restart();

    spliceSeenText(peer, seen, 11, 1, "5");

    assertThat(peer.getText("a")).isEqualTo("Torque to 55 Nm.");
    assertThat(listSides(peer)).containsExactly("Torque to 55 Nm.", "Torque to 60 Nm.");
  }

  @Test
  void charactersWithUnknownIdentitiesStayWholeInTheirSide() {
    Peer peer = Scenario.createPeers("P(a'Torque to 60 Nm.')", 1).getFirst();
    Id node = peer.getId("a");
    List<SeenText.SeenRun> runs =
        List.of(
            new SeenText.SeenRun(node, 0, 1, 10),
            new SeenText.SeenRun(null, 77, 1, 2),
            new SeenText.SeenRun(node, 0, 13, 4));

    spliceSeenText(peer, new SeenText("Torque to 50 Nm.", runs), 11, 1, "5");

    assertThat(listSides(peer)).containsExactly("Torque to 55 Nm.", "Torque to 60 Nm.");
    peer.restart();
    assertThat(peer.getText("a")).isEqualTo("Torque to 55 Nm.");
  }

  @Test
  void repeatedRunLosesNoText() {
    Peer peer = Scenario.createPeers("P(a'12')", 1).getFirst();
    SeenText.SeenRun run = new SeenText.SeenRun(peer.getId("a"), 0, 1, 2);

    spliceSeenText(peer, new SeenText("1212", List.of(run, run)), 0, 1, "");

    assertThat(listSides(peer)).containsExactly("212", "12");
  }

  @Test
  void keyInAnUndonePartKeepsTheTextBeforeThatPart() {
    Peer peer = Scenario.createPeers("P(a'Stop. Fit part 12')", 1).getFirst();
    Id split = peer.splitText("a", "Fit", "b");
    SeenText seen = readSeenText(peer, "b");
    peer.undoEdit(split);

    peer.apply(
        new Operation.Splice(peer.getId("b"), 11, 0, "5", "seen"),
        new Operation.Base(null, Map.of("seen", seen)));

    assertThat(peer.renderTree()).isEqualTo("P(a'Stop. Fit part 125')");
  }

  @Test
  void runsInAnotherOrderThanTheirKeysLoseNoText() {
    Peer peer = Scenario.createPeers("P(a'12')", 1).getFirst();
    Id node = peer.getId("a");
    List<SeenText.SeenRun> runs =
        List.of(new SeenText.SeenRun(node, 0, 2, 1), new SeenText.SeenRun(node, 0, 1, 1));

    spliceSeenText(peer, new SeenText("21", runs), 2, 0, "3");

    assertThat(listSides(peer)).containsExactly("213", "12");
  }

  @Test
  void describedTextMergesAsTheCachedRevisionDoes() {
    for (int seed = 0; seed < 500; seed++) {
      assertThat(runTextRace(seed, true)).as("seed %d", seed).isEqualTo(runTextRace(seed, false));
    }
  }

  /** Returns the tree and the conflicts. Checks that an undo reverts a delayed request. */
  private static List<Object> runRace(
      Function<Peer, Operation> request, Consumer<Peer> remoteEdit, boolean isDelayed) {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getLast();
    List<Id> version = new ArrayList<>();
    peer.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    remoteEdit.accept(peers.getFirst());
    String remoteTree = peers.getFirst().renderTree();
    if (isDelayed) {
      Peer.synchronize(peers);
    }
    Id edit = peer.apply(request.apply(peer), new Operation.Base(version, Map.of()));
    Peer.synchronize(peers);
    assertThat(peer.describeState()).isEqualTo(peers.getFirst().describeState());
    List<Object> result = List.of(peer.renderTree(), peer.describeConflicts());
    if (isDelayed) {
      peer.undoEdit(edit);
      assertThat(peer.renderTree()).as("undo of %s", result).isEqualTo(remoteTree);
    }
    return result;
  }

  private static List<Object> runTextRace(int seed, boolean isDescribed) {
    Random random = new Random(seed);
    List<Peer> peers = Scenario.createPeers("P(a'Torque the bolt to 50 Nm. ' b'Then wait.')", 2);
    Peer peer = peers.getFirst();
    Peer other = peers.getLast();
    if (random.nextInt(3) == 0) {
      peer.joinText("b", "a");
    }
    spliceRandomly(peer, random);
    Peer.synchronize(peers);
    SeenText seen = readSeenText(peer);
    String revision = peer.getRevision("a");
    spliceRandomly(other, random);
    if (random.nextInt(3) == 0) {
      int offset = 1 + random.nextInt(other.getText("a").length() - 1);
      other.apply(new Operation.SplitText(other.getId("a"), offset, null));
    }
    Peer.synchronize(peers);
    int offset = random.nextInt(seen.characters().length() + 1);
    int deleteCount = Math.min(random.nextInt(3), seen.characters().length() - offset);
    if (isDescribed) {
      spliceSeenText(peer, seen, offset, deleteCount, "Z");
    } else {
      peer.apply(new Operation.Splice(peer.getId("a"), offset, deleteCount, "Z", revision));
    }
    Peer.synchronize(peers);
    assertThat(peer.describeState()).isEqualTo(other.describeState());
    return List.of(peer.renderTree(), listSides(peer));
  }

  private static void spliceRandomly(Peer peer, Random random) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int length = peer.getText("a").length();
      int offset = random.nextInt(length + 1);
      String insert = List.of("7", "x", " oil ").get(random.nextInt(3));
      peer.spliceText("a", offset, Math.min(random.nextInt(4), length - offset), insert);
    }
  }

  private static SeenText readSeenText(Peer peer) {
    return readSeenText(peer, "a");
  }

  private static SeenText readSeenText(Peer peer, String name) {
    TextProvenance composition = new TextProvenance(new CachingView(peer.document));
    return new SeenText(
        peer.getText(name),
        composition.listCharacterRuns(peer.getId(name)).stream()
            .map(
                run ->
                    new SeenText.SeenRun(
                        run.site() == 0 ? run.family() : null,
                        run.site(),
                        run.start(),
                        run.length()))
            .toList());
  }

  private static void spliceSeenText(
      Peer peer, SeenText seen, int offset, int deleteCount, String insert) {
    peer.apply(
        new Operation.Splice(peer.getId("a"), offset, deleteCount, insert, "seen"),
        new Operation.Base(null, Map.of("seen", seen)));
  }

  private static List<String> listSides(Peer peer) {
    return peer.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .map(Conflict.Side::value)
        .toList();
  }

  /** See journal/bugs/delayed-request-reorders-steps.md. */
  @Test
  @ExpectedToFail(symptom = "but was: .*edited_while_deleted:a")
  void deletionCoversOwnEditWithoutUndoHistory() {
    Peer peer = Scenario.createPeers(TREE, 1).getFirst();
    List<Id> version = List.of(peer.log.getLast().getId());
    Id ownEdit = peer.replaceText("a", "one", "first");
    peer.restartWithoutUndoHistory();
    peer.apply(
        new Operation.Delete(peer.getId("C")),
        new Operation.Base(version, Map.of(), List.of(ownEdit)));
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void moveIntoAChildThatHasLeftTerminates() {
    Peer result =
        runRequest(
            peer -> new Operation.Move(peer.getId("D"), peer.getId("x"), Position.LAST),
            peer -> peer.moveNode("x", "E", 1));
    assertThat(result.renderTree()).endsWith("E(y'six' x'five'(D)))");
  }

  @ParameterizedTest
  @CsvSource({"b, 0", "s, 4"})
  void splitThatTakesUnseenJoinedTextPastAChildIsListed(String node, int offset) {
    List<Peer> peers = Scenario.createPeers("P(b'Open it. '(s'Cut off. ' u'Drain.'))", 2);
    Peer peer = peers.getLast();
    Operation base = new Operation.Base(List.of(peer.log.getLast().getId()), Map.of());
    Operation split = new Operation.SplitText(peer.getId(node), offset, peer.getRevision(node));
    peers.getFirst().joinText("s", "b");
    Peer.synchronize(peers);
    peer.apply(split, base);
    assertThat(peer.describeConflicts()).containsExactly("changed_order:u");
  }
}
