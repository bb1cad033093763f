package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import org.junit.jupiter.api.Test;

/** Splices that name a revision keep the marks and the sides that they do not change. */
class DelayedSplicePropertiesTest {
  private static final List<String> TEXTS =
      List.of("Flush 3 lines at 104 Pa", "with 2 litres at 104 Pa.");

  @Test
  void spliceAfterAnUnseenJoinOrSplitKeepsEachExponent() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed * 7919L);
      List<Peer> peers = List.of(new Peer(new HashMap<>(), 1), new Peer(new HashMap<>(), 2));
      Peer colleague = peers.getFirst();
      Peer author = peers.get(random.nextInt(2));
      List<Id> nodes = insertParagraphs(colleague, random.nextBoolean());
      Peer.synchronize(peers);
      int index = random.nextInt(2);
      Id node = nodes.get(index);
      String revision = author.document.getRevision(node);
      List<Mark> marks = author.document.getNode(node).marks();
      if (random.nextInt(4) == 0) {
        colleague.apply(new Operation.SplitText(node, TEXTS.get(index).indexOf("at"), null));
      } else {
        Operation space =
            random.nextBoolean()
                ? new Operation.Splice(nodes.getFirst(), TEXTS.getFirst().length(), 0, " ", null)
                : new Operation.Splice(nodes.getLast(), 0, 0, " ", null);
        Operation join = new Operation.JoinText(nodes.getLast(), nodes.getFirst());
        if (random.nextBoolean()) {
          colleague.apply(space, join);
        } else {
          colleague.apply(space);
          colleague.apply(join);
        }
      }
      Peer.synchronize(peers);
      author.clockMillis += random.nextInt(2) * 60_000L;

      author.apply(
          new Operation.Splice(node, random.nextInt(7), 1, "7", revision, null, marks, List.of()));

      assertThat(
              author.document.getChildren(author.document.getRootId()).stream()
                  .map(author.document::getNode)
                  .flatMap(
                      each ->
                          each.marks().stream()
                              .map(mark -> each.text().substring(mark.from() - 2, mark.to()))))
          .as("seed %d: %s", seed, author.renderTree())
          .containsExactly("104", "104");
    }
  }

  @Test
  void orderOfSplicesInOneEditChangesNoOtherSentenceOfASide() {
    String text =
        "Drain the whole bilge line completely. Now set it to 17 bar. Then close the valve.";
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed * 7919L);
      List<Peer> peers = Scenario.createPeers("P(a'" + text.replace("17", "13") + "')", 2);
      Peer author = peers.getLast();
      peers.getFirst().replaceText("a", "13", "15");
      author.replaceText("a", "13", "17");
      Peer.synchronize(peers);
      List<String> words =
          new ArrayList<>(
              List.of("Drain ", "whole", "completely", "Now", "bar", "Then close", "valve"));
      Collections.shuffle(words, random);
      List<String> changed = words.subList(0, 3);

      author.apply(
          changed.stream()
              .map(
                  word ->
                      new Operation.Splice(
                          author.getId("a"),
                          text.indexOf(word),
                          word.length(),
                          replaceWord(word),
                          author.getRevision("a")))
              .toArray(Operation[]::new));
      Conflict conflict = author.document.listConflicts().getFirst();
      author.apply(new Operation.Resolve(conflict.id(), 1));

      String expected = text.replace("17", "15");
      for (String word : changed) {
        expected =
            List.of("Now", "bar").contains(word)
                ? expected
                : expected.replace(word, replaceWord(word));
      }
      assertThat(author.getText("a")).as("seed %d: %s", seed, changed).isEqualTo(expected);
    }
  }

  @Test
  void equalMarkOfTwoClientsOfOnePeerIsShownOnce() {
    Peer peer = Scenario.createPeers("P(a'Do not exceed Pmax.')", 1).getFirst();
    Operation mark =
        new Operation.AddMark(
            peer.getId("a"), new Mark(15, 18, "subscript", Map.of()), peer.getRevision("a"));

    peer.commitEdit("Ann", List.of(mark));
    peer.commitEdit("Ben", List.of(mark));

    assertThat(peer.describeMarks("a")).containsExactly("subscript:max");
  }

  private static String replaceWord(String word) {
    return word.endsWith(" ") ? "" : word.substring(0, 2) + "x".repeat(word.length() % 3 * 5);
  }

  private static List<Id> insertParagraphs(Peer peer, boolean hasInitialMarks) {
    List<NodeContent> paragraphs = new ArrayList<>();
    for (String text : TEXTS) {
      paragraphs.add(
          new NodeContent(
              "para",
              "",
              text,
              Map.of(),
              hasInitialMarks ? List.of(createExponent(text)) : List.of(),
              List.of()));
    }
    peer.apply(
        new Operation.Insert(
            null,
            Position.LAST,
            new NodeContent("section", "S", "", Map.of(), List.of(), paragraphs)));
    List<Id> nodes = peer.document.getChildren(peer.document.getRootId());
    for (int index = 0; index < nodes.size() && !hasInitialMarks; index++) {
      peer.apply(new Operation.AddMark(nodes.get(index), createExponent(TEXTS.get(index)), null));
    }
    return nodes;
  }

  private static Mark createExponent(String text) {
    return new Mark(text.indexOf("104") + 2, text.indexOf("104") + 3, "superscript", Map.of());
  }
}
