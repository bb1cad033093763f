package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** See journal/bugs/conflict-across-join-loses-mark.md. */
class MarkAgainstJoinTest {
  private static final List<String> PARAGRAPHS = List.of("a", "b", "c");

  @Test
  void markAfterChangesOfBothJoinedTextsIsShownOrInASide() {
    List<Peer> peers = Scenario.createPeers("R(a'Set 40 bar.' b'Vent it.' c)", 2);
    Peer author = peers.getFirst();
    peers.getLast().joinText("b", "a");
    author.replaceText("b", "ent", "");
    author.replaceText("a", "40 ", "");
    author.addMark("b", "it", "emphasis");
    Peer.synchronize(peers);

    assertThat(listMarks(author)).as("marks of the text and its sides").isNotEmpty();
  }

  @Test
  void delayedSpliceKeepsItsMarkAgainstAnEarlierSpliceOfItsSite() {
    for (String earlierText : List.of("105", "55")) {
      Peer peer = Scenario.createPeers("R(a'Use 40 Nm.' b c)", 1).getFirst();
      String revision = peer.getRevision("a");
      peer.replaceText("a", "40", earlierText);
      List<Mark> marks = List.of(new Mark(2, 3, "subscript", Map.of()));
      peer.apply(new Operation.Splice(peer.getId("a"), 4, 2, "105", revision, null, null, marks));

      assertThat(listMarks(peer)).as(earlierText).extracting(Mark::type).contains("subscript");
    }
  }

  /** Each author changes and marks random words once, and the last one joins paragraphs too. */
  @Test
  void everyMarkIsShownOrInASide() {
    for (int seed = 0; seed < Integer.getInteger("keel.marks.count", 500); seed++) {
      Random random = new Random(new Random(seed).nextLong());
      List<Peer> peers =
          Scenario.createPeers(
              "R(a'Set 40 bar now' b'Vent it twice.' c'Use 12 bolts')", random.nextInt(2, 4));
      List<String> types = new ArrayList<>();
      StringBuilder trace = new StringBuilder("seed " + seed);
      for (Peer peer : peers) {
        peer.clockMillis += random.nextInt(3) * 20_000L;
        editWords(peer, random, types, trace.append(", next peer:"));
      }
      int joinedParagraphs = random.nextInt(1, 4);
      for (int index = 2; index > 0; index--) {
        if ((joinedParagraphs & index) != 0) {
          peers.getLast().joinText(PARAGRAPHS.get(index), PARAGRAPHS.get(index - 1));
          trace.append(" join ").append(PARAGRAPHS.get(index));
        }
      }
      Peer.synchronize(peers);

      assertThat(listMarks(peers.getFirst()))
          .as(trace.toString())
          .extracting(Mark::type)
          .containsAll(types);
    }
  }

  /** Adds to {@code types} that of each mark. Nobody changes the last word of a paragraph. */
  private static void editWords(Peer peer, Random random, List<String> types, StringBuilder trace) {
    List<String> nodes = new ArrayList<>(PARAGRAPHS);
    nodes.addAll(PARAGRAPHS);
    Collections.shuffle(nodes, random);
    for (String node : nodes.subList(0, random.nextInt(nodes.size()))) {
      List<String> words = List.of(peer.getText(node).split(" ", -1));
      String word = words.get(random.nextInt(words.size() - 1));
      if (random.nextInt(3) == 0) {
        types.add("type" + types.size());
        peer.addMark(node, words.getLast(), types.getLast());
        trace.append(" mark ").append(words.getLast());
      } else {
        String replacement = random.nextBoolean() ? word + "x" : "" + random.nextInt(50, 99);
        peer.replaceText(node, word, replacement);
        trace.append(' ').append(word).append('>').append(replacement);
      }
    }
  }

  /** Returns the marks of all paragraphs and of the sides of their conflicts. */
  private static List<Mark> listMarks(Peer peer) {
    List<Mark> marks = new ArrayList<>();
    PARAGRAPHS.forEach(node -> marks.addAll(peer.getNode(node).marks()));
    peer.document.listConflicts().stream()
        .flatMap(conflict -> conflict.sides().stream())
        .forEach(side -> marks.addAll(side.marks()));
    return marks;
  }
}
