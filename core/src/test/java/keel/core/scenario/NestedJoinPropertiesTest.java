package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import keel.core.text.Words;
import org.junit.jupiter.api.Test;

/** Offline authors each join new paragraphs, in any order, and then all of them to a common one. */
class NestedJoinPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 500);

  @Test
  void noNumberIsFusedOrLost() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Peer> peers =
          new ArrayList<>(Scenario.createPeers("R(t'Start.')", random.nextInt(2, 4)));
      Collections.shuffle(peers, random);
      List<String> words = new ArrayList<>(List.of("Start."));
      peers.forEach(peer -> joinNewParagraphs(peer, words, random));
      Peer.synchronize(peers);
      Peer peer = peers.getFirst();
      List<String> found = new ArrayList<>(Words.split(peer.getText("t")));
      assertThat(found).as("seed %d", seed).doesNotHaveDuplicates();
      peer.document.listConflicts().stream()
          .flatMap(conflict -> conflict.sides().stream())
          .filter(side -> side.value() != null)
          .forEach(
              side -> found.addAll(Words.split(side.value().replace(Words.UNKNOWN_TEXT, " "))));
      assertThat(found).as("seed %d", seed).hasSameElementsAs(words);
    }
  }

  private static void joinNewParagraphs(Peer peer, List<String> words, Random random) {
    List<String> names = new ArrayList<>(List.of("t"));
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      String word = Integer.toString(10 + words.size());
      words.add(word);
      peer.insertNode("R", names.size(), "p" + word + "''");
      peer.spliceText("p" + word, 0, 0, word);
      names.add("p" + word);
    }
    while (names.size() > 1) {
      int index = random.nextInt(1, names.size());
      String target = names.get(index - 1);
      int offset = peer.getText(target).length();
      peer.joinText(names.remove(index), target);
      peer.spliceText(target, offset, 0, " ");
    }
  }
}
