package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.core.search.SearchText;
import keel.simulateddisk.MemoryDisk;
import org.junit.jupiter.api.Test;

/** Compares the search of stored tables with a naive one that shares none of its matching code. */
class StoredSearchTest {
  private static final int[] ALPHABET =
      "aAbBeEkK1- \u00a0\u202f\u212a\u0301\u0308äÄéệỆЖжΣσςαἄ船体🐈".codePoints().toArray();

  private final TestRuntime runtime = new TestRuntime(1);
  private final Random random = new Random(1);
  private final Replica replica = Fixtures.createAndOpen(runtime, new MemoryDisk());
  private final List<Id> deletedNodes = new ArrayList<>();

  @Test
  void findsTheSameNodesInEveryScriptAcrossEditsAndCheckpoints() {
    List<NodeContent> paragraphs =
        Stream.generate(() -> NodeContent.of("para", drawText(3), drawText(30)))
            .limit(400)
            .toList();
    NodeContent content = new NodeContent("section", "", "", Map.of(), List.of(), paragraphs);
    Operation insert =
        new Operation.Insert(replica.getDocument().getRootId(), Position.LAST, content);
    Id section = Fixtures.save(runtime, replica, insert).created().getFirst();
    for (int round = 0; round < 30; round++) {
      for (int count = 0; count < 20; count++) {
        Fixtures.save(runtime, replica, drawOperation(section));
      }
      if (random.nextBoolean()) {
        runtime.await(replica.writeCheckpoint());
      }
      checkQueries(replica.getDocument().createSnapshot());
    }
  }

  private Operation drawOperation(Id section) {
    List<Id> children = replica.getDocument().getChildren(section);
    int index = random.nextInt(1, children.size());
    Id node = children.get(index);
    String text = replica.getDocument().getNode(node).text();
    int offset =
        text.offsetByCodePoints(0, random.nextInt(text.codePointCount(0, text.length()) + 1));
    return switch (random.nextInt(deletedNodes.isEmpty() ? 5 : 6)) {
      case 0 -> new Operation.SplitText(node, offset, null);
      case 1 -> new Operation.JoinText(node, children.get(index - 1));
      case 2 -> new Operation.Splice(node, offset, 0, drawText(4), null);
      case 3 -> new Operation.Relabel(node, drawText(4));
      case 4 -> {
        deletedNodes.add(node);
        yield new Operation.Delete(node);
      }
      default -> new Operation.Restore(deletedNodes.removeFirst());
    };
  }

  private void checkQueries(DocumentSnapshot snapshot) {
    List<NodeView> nodes = new ArrayList<>();
    snapshot.walkSubtree(snapshot.getRootId(), (node, _) -> nodes.add(node));
    List<String> contents =
        nodes.stream().map(node -> foldText(node.label() + "|" + node.text())).toList();
    for (int count = 0; count < 40; count++) {
      List<String> phrases =
          Stream.generate(() -> drawText(random.nextInt(1, 5)))
              .filter(phrase -> !foldText(phrase).isBlank())
              .limit(random.nextInt(1, 3))
              .toList();
      List<Pattern> terms = phrases.stream().map(StoredSearchTest::compilePhrase).toList();
      List<NodeView> expected = new ArrayList<>();
      for (int index = 0; index < nodes.size(); index++) {
        String content = contents.get(index);
        if (terms.stream().allMatch(term -> term.matcher(content).find())) {
          expected.add(nodes.get(index));
        }
      }
      String query = '"' + String.join("\" \"", phrases) + '"';
      assertThat(NodeSearch.findNodes(snapshot, SearchText.parseTerms(query), nodes.size()))
          .as("hits for %s", query)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private String drawText(int codePointCount) {
    int[] codePoints =
        random.ints(codePointCount, 0, ALPHABET.length).map(index -> ALPHABET[index]).toArray();
    return new String(codePoints, 0, codePointCount);
  }

  /** A space matches one or more. */
  private static Pattern compilePhrase(String phrase) {
    return Pattern.compile(Pattern.quote(foldText(phrase)).replace(" ", "\\E +\\Q"));
  }

  private static String foldText(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKD)
        .replaceAll("\\p{M}", "")
        .toUpperCase(Locale.ROOT);
  }
}
