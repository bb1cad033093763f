package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The fault checker's workload in one paragraph: many peers replace unique numbers and format
 * random ranges, receive a part of each other's edits, and resolve no conflict.
 */
class ContendedTextPropertiesTest {
  private static final Pattern WORD = Pattern.compile("<\\d+>");
  private static final int STEP_COUNT = 80;

  private record Intent(String typed, List<String> erased) {}

  private final Map<Id, Intent> intentsByEdit = new HashMap<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("keel.seedCount", 400));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachWordThatNobodyErasedIsShownOnceOrListed(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Peer> peers =
        Scenario.createPeers("R(t'Check the valve')", random.nextInt(2, seed % 4 == 0 ? 31 : 6));
    for (int step = 0; step < STEP_COUNT; step++) {
      Peer peer = peers.get(random.nextInt(peers.size()));
      if (random.nextBoolean()) {
        deliverEdits(peers.get(random.nextInt(peers.size())), peer, random);
      } else {
        typeWord(peer, "<" + step + ">", random);
      }
      assertWordsArePresent(peer);
    }
    peers.forEach(source -> peers.getFirst().receiveEdits(source.log));
    assertWordsArePresent(peers.getFirst());
  }

  private static void deliverEdits(Peer source, Peer target, RandomGenerator random) {
    Set<Id> held = target.log.stream().map(Edit::getId).collect(Collectors.toSet());
    target.receiveEdits(
        source.log.stream()
            .filter(edit -> !held.contains(edit.getId()))
            .limit(random.nextBoolean() ? random.nextInt(1, 6) : Long.MAX_VALUE)
            .toList());
  }

  private void typeWord(Peer peer, String word, RandomGenerator random) {
    Id node = peer.getId("t");
    String text = peer.getText("t");
    List<Operation> operations = new ArrayList<>();
    if (random.nextInt(3) == 0) {
      int from = random.nextInt(text.length());
      int to = random.nextInt(from, text.length()) + 1;
      operations.add(
          random.nextBoolean()
              ? new Operation.AddMark(node, new Mark(from, to, "bold", Map.of()), null)
              : new Operation.RemoveMark(node, from, to, "bold", null));
    }
    List<Integer> starts = new ArrayList<>(List.of(0));
    WORD.matcher(text).results().forEach(match -> starts.add(match.end() + 1));
    int first = random.nextBoolean() ? 0 : random.nextInt(starts.size());
    int from = starts.get(first);
    int to = starts.get(random.nextBoolean() ? first : random.nextInt(first, starts.size()));
    operations.add(new Operation.Splice(node, from, to - from, word + " ", null));
    intentsByEdit.put(
        peer.commitEdit(operations).getEdit().getId(),
        new Intent(word, listWords(text.substring(from, to))));
  }

  private void assertWordsArePresent(Peer peer) {
    List<String> shown = listWords(peer.getText("t"));
    assertThat(shown).doesNotHaveDuplicates();
    Set<String> missing = new HashSet<>();
    for (Edit edit : peer.log.subList(1, peer.log.size())) {
      Intent intent = intentsByEdit.get(edit.getId());
      missing.add(intent.typed);
      intent.erased.forEach(missing::remove);
    }
    shown.forEach(missing::remove);
    peer.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .forEach(side -> listWords(side.value()).forEach(missing::remove));
    assertThat(missing).isEmpty();
  }

  private static List<String> listWords(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }
}
