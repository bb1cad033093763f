package keel.benchmarks.search;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.search.SearchText;

/**
 * A word index of one snapshot, the alternative to the peer's scan. It answers most queries faster,
 * but needs a second to build and 10 MB; see journal/editor-search.md. Used by one thread at a
 * time.
 */
final class SearchIndex {
  /** Searched first, so that a common word finds the sections about it. */
  private final WordTable labelledNodes = new WordTable();

  private final WordTable otherNodes = new WordTable();

  SearchIndex(DocumentView snapshot) {
    snapshot.walkSubtree(
        snapshot.getRootId(),
        (node, _) -> {
          addNode(node);
          return true;
        });
  }

  /** Returns the first {@code limit} hits: the labelled nodes, then the others. */
  List<NodeView> findNodes(DocumentView snapshot, List<String> terms, int limit) {
    Map<Id, NodeView> hits = new LinkedHashMap<>();
    Predicate<Id> visitor =
        id -> {
          NodeView node = snapshot.getNode(id);
          if (SearchText.containsTerms(node.label(), node.text(), terms)) {
            hits.put(id, node);
          }
          return hits.size() < limit;
        };
    labelledNodes.visitCandidates(terms, visitor);
    if (hits.size() < limit) {
      otherNodes.visitCandidates(terms, visitor);
    }
    return new ArrayList<>(hits.values());
  }

  private void addNode(NodeView node) {
    if (!node.label().isEmpty()) {
      labelledNodes.addNode(node.id(), node.label(), node.text());
    } else if (!node.text().isEmpty()) {
      otherNodes.addNode(node.id(), "", node.text());
    }
  }
}
