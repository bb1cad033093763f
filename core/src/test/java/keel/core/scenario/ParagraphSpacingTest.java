package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** An insertion that a conflict hides takes its space with it. */
class ParagraphSpacingTest {
  @Test
  void textBesidesTheInsertedWordsIsUnchanged() {
    for (int seed = 0; seed < 200; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      List<Peer> peers = Scenario.createPeers("R(a'Set it to 50 Nm. ' b'Open the drain. ')", 3);
      for (int step = 0; step < 12; step++) {
        int index = random.nextInt(peers.size());
        Peer peer = peers.get(index);
        peer.clockMillis += random.nextBoolean() ? 20_000 : 0;
        editParagraph(peer, "[" + step + "] ", random);
        if (random.nextInt(3) == 0) {
          Peer.synchronize(List.of(peer, peers.get((index + 1) % peers.size())));
        }
        assertThat(readText(peer).replaceAll("\\[\\d+\\] ", ""))
            .as("seed %d", seed)
            .isEqualTo("Set it to 50 Nm. Open the drain. ");
      }
    }
  }

  private static void editParagraph(Peer peer, String word, RandomGenerator random) {
    List<Id> ids = peer.document.getChildren(peer.getId("R"));
    int index = random.nextInt(ids.size());
    Id id = ids.get(index);
    String text = peer.document.getNode(id).text();
    int[] offsets =
        IntStream.rangeClosed(0, text.length())
            .filter(offset -> offset == 0 || text.charAt(offset - 1) == ' ')
            .toArray();
    int offset = offsets[random.nextInt(offsets.length)];
    Operation prefix = new Operation.Splice(id, 0, 0, word, null);
    int choice = random.nextInt(10);
    if (choice < 3) {
      peer.apply(new Operation.SplitText(id, offset, null), prefix);
    } else if (choice < 6 && index > 0) {
      peer.apply(new Operation.JoinText(id, ids.get(index - 1)), prefix);
    } else {
      peer.apply(new Operation.Splice(id, offset, 0, word, null));
    }
  }

  private static String readText(Peer peer) {
    return peer.document.getChildren(peer.getId("R")).stream()
        .map(id -> peer.document.getNode(id).text())
        .collect(Collectors.joining());
  }
}
