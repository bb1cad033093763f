package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.text.Words;
import org.junit.jupiter.api.Test;

/** Three peers change digits, words and paragraph breaks, and revert any of each other's edits. */
class RevertPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.revertSeedCount", 1500);

  @Test
  void revertShowsOnlyWordsThatSomeoneHasSeen() {
    int changeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      changeCount += runHistory(seed);
    }
    assertThat(changeCount).isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void revertShowsOnlySeenWordsInAHistoryThatOnceFailed() {
    runHistory(14501);
    runHistory(75692);
  }

  @Test
  void spliceAcrossAJoinIsNotRevertedInPart() {
    List.of(94299, 132123, 239420, 305182, 592443).forEach(RevertPropertiesTest::runHistory);
  }

  /** Returns the number of reverts that changed the words. */
  private static int runHistory(int seed) {
    Random random = new Random(seed);
    List<Peer> peers = Scenario.createPeers("M(p'set 50 Nm' q'then 12 bar')", 3);
    Set<String> seenWords = new HashSet<>();
    List<Object> log = new ArrayList<>();
    int changeCount = 0;
    for (int step = 0; step < 4 + seed % 16; step++) {
      Peer peer = peers.get(random.nextInt(peers.size()));
      if (random.nextBoolean()) {
        peer.receiveEdits(peers.get(random.nextInt(peers.size())).log);
      }
      List<String> words = listWords(peer);
      seenWords.addAll(words);
      String before = "\npeer " + peers.indexOf(peer) + ": " + peer.renderTree();
      if (random.nextInt(3) > 0) {
        log.add(before + " " + peer.apply(createOperation(peer, random)) + " " + peer.renderTree());
        seenWords.addAll(listWords(peer));
      } else {
        Id[] edits =
            peer.log.stream()
                .skip(1)
                .filter(_ -> random.nextInt(3) == 0)
                .map(Edit::getId)
                .toArray(Id[]::new);
        log.add(
            before
                + " "
                + peer.revertEdits(edits)
                + " reverts "
                + List.of(edits)
                + " "
                + peer.renderTree());
        assertThat(seenWords).as("seed %d: %s", seed, log).containsAll(listWords(peer));
        changeCount += words.equals(listWords(peer)) ? 0 : 1;
      }
    }
    return changeCount;
  }

  private static Operation createOperation(Peer peer, Random random) {
    List<Id> paragraphs = peer.document.getChildren(peer.getId("M"));
    int index = random.nextInt(paragraphs.size());
    Id node = paragraphs.get(index);
    int length = peer.document.getNode(node).text().length();
    int offset = random.nextInt(length + 1);
    int choice = random.nextInt(12);
    if (choice == 0) {
      return new Operation.SplitText(node, offset, null);
    } else if (choice == 1 && index > 0) {
      return new Operation.JoinText(node, paragraphs.get(index - 1));
    }
    String insert = List.of("", " ", "7", "x", " 9 kg").get(random.nextInt(5));
    return new Operation.Splice(
        node, offset, random.nextInt(Math.min(3, length - offset) + 1), insert, null);
  }

  private static List<String> listWords(Peer peer) {
    return peer.document.getChildren(peer.getId("M")).stream()
        .flatMap(id -> Words.split(peer.document.getNode(id).text()).stream())
        .toList();
  }
}
