package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded properties of the {@code concurrent_text} conflict. */
class WordConflictPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 1000);
  private static final String TREE = "P(p'set valve mccl to fl Nm')";

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void sequentialEditingGivesNoConflict(int joinCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = createPeers(joinCount, random);
      List<String> history = new ArrayList<>();
      List<List<Id>> edits = List.of(new ArrayList<>(), new ArrayList<>());
      for (int step = 0; step < 25; step++) {
        int author = random.nextInt(2);
        Peer peer = peers.get(author);
        List<Id> ownEdits = edits.get(author);
        if (!ownEdits.isEmpty() && random.nextInt(6) == 0) {
          ownEdits.add(peer.undoEdit(ownEdits.get(random.nextInt(ownEdits.size()))));
          history.add("undo");
        } else {
          int length = peer.getText("p").length();
          int offset = random.nextInt(length + 1);
          ownEdits.add(
              peer.spliceText(
                  "p",
                  offset,
                  random.nextInt(Math.min(4, length - offset) + 1),
                  createText(random, "ab1  ", random.nextInt(5))));
        }
        Peer.synchronize(peers);
        history.add(peer.getText("p"));
        assertThat(peer.document.listConflicts()).as("seed %d: %s", seed, history).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void changesConflictExactlyIfTheyAreInOneWord(int joinCount) {
    for (int seed = 0; seed < 4 * SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = createPeers(joinCount, random);
      for (int step = random.nextInt(4); step > 0; step--) {
        changeWord(peers.get(random.nextInt(2)), random.nextInt(6), "abc", random);
        Peer.synchronize(peers);
      }
      String base = peers.getFirst().getText("p");
      int firstWord = random.nextInt(6);
      int secondWord = random.nextBoolean() ? firstWord : random.nextInt(6);
      String first = changeWord(peers.getFirst(), firstWord, "XY", random);
      String second = changeWord(peers.getLast(), secondWord, "UV", random);
      Peer.synchronize(peers);
      List<Conflict> conflicts = peers.getFirst().document.listConflicts();
      String description =
          "seed " + seed + ": " + List.of(base, first, second, peers.getFirst().getText("p"));
      assertThat(conflicts)
          .as(description)
          .hasSize(firstWord == secondWord ? 1 : 0)
          .isEqualTo(peers.getLast().document.listConflicts());
      if (firstWord == secondWord) {
        assertThat(conflicts.getFirst().sides())
            .as(description)
            .extracting(Conflict.Side::value)
            .containsExactlyInAnyOrder(first, second);
        Conflict conflict = conflicts.getFirst();
        Peer peer = peers.get(random.nextInt(2));
        peer.apply( // As the editor resolves it.
            new Operation.Dismiss(conflict.id()),
            new Operation.Splice(
                conflict.node(),
                conflict.from(),
                conflict.to() - conflict.from(),
                first,
                peer.getRevision("p")));
        assertThat(peer.getText("p").split(" ", -1)[firstWord]).as(description).isEqualTo(first);
        assertThat(peer.document.listConflicts()).as(description).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void changesAgainstRevisionConflictExactlyIfTheyAreInOneWord(int joinCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Peer> peers = createPeers(joinCount, random);
      Peer peer = peers.getFirst();
      for (int step = random.nextInt(4); step > 0; step--) {
        changeWord(peers.get(random.nextInt(2)), random.nextInt(6), "abc", random);
        Peer.synchronize(peers);
      }
      String[] words = peer.getText("p").split(" ", -1);
      String revision = peer.getRevision("p");
      int firstWord = random.nextInt(6);
      int secondWord = random.nextBoolean() ? firstWord : random.nextInt(6);
      String first = changeWord(peers.getLast(), firstWord, "XY", random);
      Peer.synchronize(peers);
      int from = random.nextInt(words[secondWord].length() + 1);
      int to = random.nextInt(from, words[secondWord].length() + 1);
      peer.apply(
          new Operation.Splice(
              peer.getId("p"), getWordOffset(words, secondWord) + from, to - from, "U", revision));
      String second = new StringBuilder(words[secondWord]).replace(from, to, "U").toString();
      assertThat(peer.document.listConflicts())
          .as("seed %d", seed)
          .flatExtracting(Conflict::sides)
          .extracting(Conflict.Side::value)
          .containsExactlyInAnyOrderElementsOf(
              firstWord == secondWord ? List.of(first, second) : List.of());
    }
  }

  /** Splits the paragraph at {@code joinCount} random offsets, and joins it again. */
  private static List<Peer> createPeers(int joinCount, Random random) {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getFirst();
    for (int count = 0; count < joinCount; count++) {
      int offset = random.nextInt(peer.getText("p").length() + 1);
      Operation split = new Operation.SplitText(peer.getId("p"), offset, null);
      Id part = peer.commitEdit(List.of(split)).getCreated().getFirst();
      peer.apply(new Operation.JoinText(part, peer.getId("p")));
    }
    Peer.synchronize(peers);
    return peers;
  }

  private static int getWordOffset(String[] words, int wordIndex) {
    return Arrays.stream(words, 0, wordIndex).mapToInt(word -> word.length() + 1).sum();
  }

  /** Replaces part of a word, at once or key by key, and returns the new word. */
  private static String changeWord(Peer peer, int wordIndex, String alphabet, Random random) {
    String[] words = peer.getText("p").split(" ", -1);
    int from = random.nextInt(words[wordIndex].length() + 1);
    int deleteCount = random.nextInt(words[wordIndex].length() - from + 1);
    int offset = from + getWordOffset(words, wordIndex);
    String insert = createText(random, alphabet, 1 + random.nextInt(3));
    switch (random.nextInt(3)) {
      case 0 -> peer.spliceText("p", offset, deleteCount, insert);
      case 1 -> {
        for (int index = deleteCount - 1; index >= 0; index--) {
          peer.spliceText("p", offset + index, 1, "");
        }
        peer.typeText("p", offset, insert);
      }
      default -> {
        peer.typeText("p", offset, insert);
        for (int index = 0; index < deleteCount; index++) {
          peer.spliceText("p", offset + insert.length(), 1, "");
        }
      }
    }
    return peer.getText("p").split(" ", -1)[wordIndex];
  }

  private static String createText(Random random, String alphabet, int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, alphabet.length()).forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }
}
