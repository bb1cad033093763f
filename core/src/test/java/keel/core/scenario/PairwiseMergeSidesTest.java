package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Three authors insert and delete whole words in one paragraph, and synchronize in pairs. */
class PairwiseMergeSidesTest {
  private static final Pattern WORD = Pattern.compile("\\S+ ?");
  private static final int ROUND_COUNT = 7;
  private static final int[] EDIT_COUNTS = {0, 2, 6, 30, 170};

  /** See journal/bugs/whole-side-keeps-gap.md. */
  @Test
  @ExpectedToFail(
      value = "a side keeps a gap after its replay",
      symptom = "Expecting empty but was: \\[\\d")
  void everySideIsReadWholeFromTheHistory() {
    assertThat(listIncompleteSides(1097)).isEmpty();
  }

  private static List<Integer> listIncompleteSides(long seed) {
    Random random = new Random(seed);
    List<Peer> peers = Scenario.createPeers("P(p't1x t2x t3x t4x t5x t6x t7x t8x ')", 3);
    int tokenCount = 10;
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (Peer peer : peers) {
        for (int count = EDIT_COUNTS[random.nextInt(EDIT_COUNTS.length)]; count > 0; count--) {
          editWord(peer, random, "t" + tokenCount++ + "x ");
        }
      }
      List<Peer> pair = new ArrayList<>(peers);
      pair.remove(round % peers.size());
      Peer.synchronize(pair);
    }
    Peer.synchronize(peers);
    Peer reader = peers.getFirst();
    return reader.document.listConflicts().stream()
        .flatMap(conflict -> reader.readKnownSides(conflict).incompleteIndexes().stream())
        .toList();
  }

  private static void editWord(Peer peer, Random random, String token) {
    List<MatchResult> words = WORD.matcher(peer.getText("p")).results().toList();
    MatchResult word = words.isEmpty() ? null : words.get(random.nextInt(words.size()));
    if (words.size() > 4 && random.nextInt(words.size() > 10 ? 3 : 2) > 0) {
      peer.spliceText("p", word.start(), word.group().length(), "");
    } else {
      peer.spliceText("p", word == null ? 0 : word.start(), 0, token);
    }
  }
}
