package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.scenario.RandomTreeEdits.Kind;
import keel.core.text.Words;
import org.junit.jupiter.api.Test;

/**
 * A request with an older base has the result of the same edit made offline at that base, also if
 * the edits in between are undos and redos.
 */
class DelayedRequestPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.delayedSeedCount", 3000);
  private static final String TREE =
      "R(A(a'aa ab ac ' b'ba bb '(c'ca cb ')) B(d'da db ' e'ea eb '))";

  /**
   * @param anchors the words in the request's destination, as its author saw them; none if the
   *     colleague has reordered those, as the order of two nodes in one gap is unspecified
   */
  private record Outcome(List<String> words, List<String> anchors, boolean hasConflict) {}

  @Test
  void delayedRequestHasTheWordsAndOrderOfAnOfflineEdit() {
    int comparedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<String> log = new ArrayList<>();
      Outcome offline = runHistory(seed, false, log);
      Outcome delayed;
      try {
        delayed = runHistory(seed, true, log);
      } catch (InvalidOperationException e) {
        assertThat(e).as("seed %d: %s", seed, log).hasMessageContaining("is in the subtree of");
        continue;
      }
      assertThat(delayed.words).as("seed %d: %s", seed, log).containsAll(offline.words);
      if (!delayed.hasConflict) {
        comparedCount++;
        assertThat(offline.words).as("seed %d: %s", seed, log).containsAll(delayed.words);
        assertThat(selectWords(delayed.words, offline.anchors))
            .as("seed %d: %s", seed, log)
            .isIn(
                selectWords(offline.words, offline.anchors),
                selectWords(offline.anchors, delayed.words));
      }
    }
    assertThat(comparedCount).isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void deletionKeepsANodeThatManyUndosHaveReturned() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer colleague = peers.getFirst();
    Peer author = peers.getLast();
    Id edit = colleague.moveNode("a", "B", 0);
    Peer.synchronize(peers);
    Operation base = createBase(author);
    for (int count = 0; count < 41; count++) {
      edit = colleague.undoEdit(edit);
    }
    Peer.synchronize(peers);
    author.restart();

    author.apply(new Operation.Delete(author.getId("A")), base);

    assertThat(author.describeConflicts()).containsExactly("moved_while_deleted:a");
  }

  @Test
  void deletionOrMoveOfAParagraphWhoseJoinIsUndoneIsListed() {
    for (boolean isMove : List.of(false, true)) {
      Peer peer = Scenario.createPeers(TREE, 1).getFirst();
      Id join = peer.joinText("e", "d");
      Operation base = createBase(peer);
      peer.undoEdit(join);
      Id node = peer.getId("d");

      peer.apply(
          isMove
              ? new Operation.Move(node, peer.getId("A"), Position.FIRST)
              : new Operation.Delete(node),
          base);

      assertThat(peer.describeConflicts()).contains("concurrent_join:" + (isMove ? "e" : "d"));
    }
  }

  @Test
  void redoOfADeletionKeepsANodeThatAColleagueHasMoved() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer author = peers.getFirst();
    Id undo = author.undoEdit(author.deleteNode("b"));
    Peer.synchronize(peers);
    peers.getLast().moveNode("b", "B", 0);
    Peer.synchronize(peers);

    Id redo = author.undoEdit(undo);

    assertThat(author.getNode("b").state()).isEqualTo(NodeState.LIVE);
    assertThat(author.document.listSkippedNodes(redo)).containsExactly(author.getId("b"));
  }

  private static Outcome runHistory(int seed, boolean isDelayed, List<String> log) {
    Random random = new Random(seed * 7919L);
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer author = peers.getLast();
    RandomTreeEdits colleagueEdits =
        new RandomTreeEdits(peers.getFirst(), author.getId("R"), random);
    RandomTreeEdits authorEdits = new RandomTreeEdits(author, author.getId("R"), random);
    List<Id> undoable = new ArrayList<>();
    applyEdits(colleagueEdits, 1 + random.nextInt(3), 0.3, undoable, log);
    Peer.synchronize(peers);
    Operation base = createBase(author);
    List<String> baseWords = authorEdits.listWords();
    Operation request = authorEdits.createOperation(Kind.values()[random.nextInt(3)], "nn");
    log.add("\nrequest " + request);
    applyEdits(colleagueEdits, 1 + random.nextInt(2), 0.7, undoable, log);
    List<String> colleagueWords = colleagueEdits.listWords();
    if (isDelayed) {
      Peer.synchronize(peers);
    }
    author.clockMillis += 1000;
    author.apply(request, base);
    Id destination =
        switch (request) {
          case Operation.Insert insert -> insert.parent();
          case Operation.Move move -> move.parent();
          default -> authorEdits.root();
        };
    List<String> anchors =
        author.document.getChildren(destination).stream()
            .flatMap(child -> Words.split(author.document.getNode(child).text()).stream())
            .toList();
    Peer.synchronize(peers);
    log.add("\nresult " + author.renderTree() + author.describeConflicts());
    assertThat(author.describeState()).isEqualTo(peers.getFirst().describeState());
    List<String> common = selectWords(selectWords(baseWords, anchors), colleagueWords);
    return new Outcome(
        authorEdits.listWords(),
        common.equals(selectWords(colleagueWords, common)) ? anchors : List.of(),
        !author.describeConflicts().isEmpty());
  }

  private static List<String> selectWords(List<String> words, List<String> allowed) {
    return words.stream().filter(allowed::contains).toList();
  }

  private static void applyEdits(
      RandomTreeEdits edits, int count, double undoRate, List<Id> undoable, List<String> log) {
    Random random = edits.random();
    for (int index = 0; index < count; index++) {
      Operation operation =
          !undoable.isEmpty() && random.nextDouble() < undoRate
              ? new Operation.Undo(undoable.removeLast())
              : edits.createOperation(
                  Kind.values()[random.nextInt(Kind.values().length)],
                  "w" + (char) ('a' + edits.peer().log.size()));
      undoable.add(edits.peer().apply(operation));
      log.add("\n" + operation.getClass().getSimpleName() + " " + edits.peer().renderTree());
    }
  }

  private static Operation createBase(Peer peer) {
    List<Id> version = new ArrayList<>();
    peer.document.getVersion().forEachSite((site, counter) -> version.add(new Id(site, counter)));
    return new Operation.Base(version, Map.of());
  }
}
