package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.history.ConflictBase;
import keel.core.history.MarkedText;
import keel.core.history.SideComparison;
import org.junit.jupiter.api.Test;

/** Two authors change different words of one sentence, and a reviewer takes all changes. */
class CombinationPropertiesTest {
  /** An unchanged word separates the changes: adjacent ones can need a choice of the reviewer. */
  private static final String TEXT =
      "Stop it. Set aa at bb to 10 or cc by dd in 20 as ee now. Go on.";

  private static final List<String> WORDS = List.of("aa", "bb", "10", "cc", "dd", "20", "ee");
  private static final int HISTORY_COUNT = 300;

  @Test
  void savedCombinationHasEachChangeOnce() {
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      checkHistory(seed);
    }
  }

  @Test
  void deletionThatMayCoverTheOtherChangeNeedsAChoice() {
    for (String deleted : List.of("2 washers and ", "washers and 2 ")) {
      for (String noun : List.of(" washers", " nuts")) {
        List<Peer> peers = Scenario.createPeers("R(t'Fit 2 washers and 2 nuts.')", 2);
        Peer reviewer = peers.getFirst();
        reviewer.replaceText("t", deleted, "");
        peers.getLast().replaceText("t", "2" + noun, "4" + noun);
        Peer.synchronize(peers);

        assertThat(
                compareSides(reviewer, reviewer.document.listConflicts().getFirst()).listRanges())
            .as("deleted '%s', noun '%s'", deleted, noun)
            .singleElement()
            .satisfies(range -> assertThat(range.changedSide()).isNull());
      }
    }
  }

  @Test
  void wordsThatOneSideDeletedAreNoInsertionOfTheOther() {
    for (List<String> deletions :
        List.of(
            List.of("normally ", "not normally "),
            List.of("not ", "not normally "),
            List.of(" normally", " normally open"))) {
      for (int index = 0; index < 8; index++) {
        List<Peer> created =
            Scenario.createPeers(
                "R(t'Stop the pump. Do not normally open the drain. Wait here.')", 2);
        List<Peer> peers = index % 2 == 0 ? created : created.reversed();
        peers.getFirst().replaceText("t", deletions.getFirst(), "");
        peers.getLast().replaceText("t", deletions.getLast(), "");
        peers.get(index / 2 % 2).replaceText("t", index < 4 ? "pump" : "here.", "it.");
        String expected = peers.getLast().getText("t").replaceAll(".*(Do.*drain).*", "$1");
        Peer.synchronize(peers);
        Peer peer = peers.getFirst();
        for (Conflict conflict : peer.document.listConflicts()) {
          if (compareSides(peer, conflict).listRanges().stream()
              .allMatch(range -> range.changedSide() != null)) {
            takeAllChanges(peer, conflict, index);
            assertThat(peer.getText("t")).as("%s %d", deletions, index).contains(expected);
          }
        }
      }
    }
  }

  @Test
  void baseHasTheSplitThatAnEarlierJoinNames() {
    List<Peer> peers = Scenario.createPeers("R(t'Set 10 to 20 bar. ' u'Close it. Drain it.')", 2);
    peers.getLast().splitText("u", "Drain", "v");
    Peer.synchronize(peers);
    peers.getFirst().joinText("v", "u");
    Peer.synchronize(peers);
    peers.getLast().joinText("u", "t");
    peers.getLast().replaceText("t", "20", "25");
    peers.getFirst().replaceText("t", "10", "12");
    Peer.synchronize(peers);
    takeAllChanges(peers.getFirst(), peers.getFirst().document.listConflicts().getFirst(), 0);
    assertThat(peers.getFirst().getText("t")).isEqualTo("Set 12 to 25 bar. Close it. Drain it.");
  }

  private static void checkHistory(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Peer> peers = Scenario.createPeers("R(t'" + TEXT + "')", 2);
    Peer reviewer = peers.getFirst();
    String node = random.nextBoolean() ? "t" : "u";
    if (node.equals("u")) {
      reviewer.splitText("t", "Set", "u");
      Peer.synchronize(peers);
    }
    peers.get(random.nextInt(2)).clockMillis += 60_000;
    List<String> words = new ArrayList<>(WORDS);
    Collections.shuffle(words, random);
    String expected = TEXT;
    for (int index = random.nextInt(1, 5); index >= 0; index--) {
      String replacement = random.nextBoolean() ? "x" + index : "y" + index + " z" + index;
      peers.get(index % 2).replaceText(node, words.get(index), replacement);
      expected = expected.replace(words.get(index), replacement);
    }
    if (random.nextBoolean()) {
      peers.get(random.nextInt(2)).splitText(node, node.equals("t") ? "Set" : "Go", "v");
    }
    Peer.synchronize(peers);
    takeAllChanges(reviewer, reviewer.document.listConflicts().getFirst(), seed);
    Peer.synchronize(peers);

    assertThat(
            reviewer.document.getChildren(reviewer.getId("R")).stream()
                .map(id -> reviewer.document.getNode(id).text())
                .collect(Collectors.joining()))
        .as("seed %d", seed)
        .isEqualTo(expected);
    assertThat(peers.getLast().describeConflicts()).as("seed %d", seed).isEmpty();
  }

  private static SideComparison compareSides(Peer peer, Conflict conflict) {
    Map<Id, Edit> sideEdits = new HashMap<>();
    for (Conflict.Side side : conflict.sides()) {
      peer.log.stream()
          .filter(
              edit ->
                  edit.site() == side.entry().site()
                      && edit.firstCounter() <= side.entry().counter())
          .forEach(edit -> sideEdits.put(side.entry(), edit));
    }
    ConflictBase base = peer.document.createSnapshot().startConflictBase(conflict, sideEdits);
    peer.log.forEach(base::applyEdit);
    return base.compareSides();
  }

  private static void takeAllChanges(Peer peer, Conflict conflict, int seed) {
    SideComparison comparison = compareSides(peer, conflict);
    List<Integer> sides =
        comparison.listRanges().stream().map(SideComparison.DifferingRange::changedSide).toList();
    assertThat(sides).as("seed %d: %s", seed, comparison.listRanges()).doesNotContainNull();
    MarkedText text = comparison.combineSides(sides);
    peer.apply(new Operation.ResolveText(conflict.id(), text.text(), text.marks()));
  }
}
