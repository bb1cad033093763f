package keel.peer.editor;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;

/**
 * Finds the visible nodes whose label and text contain all terms. Every candidate is checked
 * against the snapshot, so an outdated entry costs time but gives no wrong hit. Invariant, which
 * the caller keeps with {@link #addNodes}: each visible node has an entry with its current text.
 * Used by one thread at a time.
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

  void addNodes(DocumentView snapshot, Collection<Id> ids) {
    for (Id id : ids) {
      NodeView node = Locator.findNode(snapshot, id);
      if (node != null) {
        addNode(node);
      }
    }
  }

  /** Returns the first {@code limit} hits: the labelled nodes, then the others. */
  List<NodeView> findNodes(DocumentView snapshot, List<String> terms, int limit) {
    Map<Id, NodeView> hits = new LinkedHashMap<>();
    Predicate<Id> visitor =
        id -> {
          NodeView node = Locator.findNode(snapshot, id);
          if (node != null && node.state() != NodeState.DELETED && containsTerms(node, terms)) {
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

  private static boolean containsTerms(NodeView node, List<String> terms) {
    for (String term : terms) {
      if (SearchText.findTerm(node.text(), term, 0) < 0
          && SearchText.findTerm(node.label(), term, 0) < 0) {
        return false;
      }
    }
    return true;
  }
}
