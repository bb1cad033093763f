package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.NodeView;
import keel.core.document.Document;
import keel.core.document.NodeSearch;
import keel.core.search.SearchText;
import org.junit.jupiter.api.Test;

/** Compares the scan of the records with a walk of the visible manual. */
class SearchPropertiesTest {
  @Test
  void scanFindsTheNodesThatWalkFinds() {
    RandomHistory.forEachSeed(
        200,
        history -> {
          history.stateCheck = replica -> checkSearch(replica.document, history.random);
          history.runSteps(90);
          history.synchronizeAll();
          Replica replica = history.replicas.getFirst();
          Document joiner =
              Document.open(new LiveTierStore(replica.finishCheckpoints()), 0, history.random);
          checkSearch(joiner, history.random);
        });
  }

  /** Searches for a part of one node's label, of its text, or of both. */
  static void checkSearch(Document document, Random random) {
    List<NodeView> nodes = new ArrayList<>();
    document.createSnapshot().walkSubtree(document.getRootId(), (node, _) -> nodes.add(node));
    NodeView sample = nodes.get(random.nextInt(nodes.size()));
    List<String> terms =
        SearchText.parseTerms(
            drawSubstring(sample.label(), random) + " " + drawSubstring(sample.text(), random));
    nodes.removeIf(
        node -> terms.isEmpty() || !SearchText.containsTerms(node.label(), node.text(), terms));
    List<NodeView> hits = NodeSearch.findNodes(document.createSnapshot(), terms, nodes.size() + 1);
    assertThat(hits).as("hits for %s", terms).containsExactlyInAnyOrderElementsOf(nodes);
    assertThat(hits.stream().map(hit -> !SearchText.containsTerms(hit.label(), "", terms)).toList())
        .isSorted();
    int limit = 1 + random.nextInt(3);
    assertThat(NodeSearch.findNodes(document.createSnapshot(), terms, limit))
        .isEqualTo(hits.subList(0, Math.min(limit, hits.size())));
  }

  private static String drawSubstring(String text, Random random) {
    int from = random.nextInt(text.length() + 1);
    return text.substring(from, Math.min(text.length(), from + random.nextInt(4)));
  }
}
