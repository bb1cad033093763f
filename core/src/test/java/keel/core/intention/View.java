package keel.core.intention;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.Function;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.table.Grid;

/** An immutable copy of what one author could read at one moment. */
final class View {
  /** The indexes of the actions that the author held. */
  final BitSet actions;

  final Id root;

  /** The visible nodes, in document order. */
  final Map<Id, NodeView> nodes = new LinkedHashMap<>();

  final Map<Id, NodeView> deletedNodes = new HashMap<>();
  final List<Id> memoryRoots;

  /** The visible words, in document order. */
  final List<String> words = new ArrayList<>();

  final List<Conflict> conflicts;

  /** Null unless the root is a table. */
  final Grid grid;

  private final Map<String, Integer> ranks = new HashMap<>();
  private final Map<String, List<Id>> paths = new HashMap<>();

  View(DocumentView document, BitSet actions) {
    this.actions = (BitSet) actions.clone();
    root = document.getRootId();
    memoryRoots = document.listMemoryRoots();
    conflicts = document.listConflicts();
    document.walkSubtree(root, (node, _) -> nodes.put(node.id(), node) == null);
    for (Id memoryRoot : memoryRoots) {
      document.walkSubtree(memoryRoot, (node, _) -> deletedNodes.put(node.id(), node) == null);
    }
    deletedNodes.values().forEach(this::indexWords);
    nodes.values().forEach(node -> words.addAll(indexWords(node)));
    for (int rank = 0; rank < words.size(); rank++) {
      ranks.put(words.get(rank), rank);
    }
    grid = nodes.get(root).type().equals("table") ? Grid.read(document, root) : null;
  }

  static List<String> splitWords(String text) {
    List<String> words = new ArrayList<>();
    for (StringTokenizer tokens = new StringTokenizer(text); tokens.hasMoreTokens(); ) {
      words.add(tokens.nextToken());
    }
    return words;
  }

  boolean contains(Action action) {
    return actions.get(action.index());
  }

  boolean showsWord(String word) {
    return ranks.containsKey(word);
  }

  /** Returns false also for the text of a retained step, which is shown as deleted. */
  boolean isLiveWord(String word) {
    return showsWord(word) && nodes.get(getWordPath(word).getFirst()).state() == NodeState.LIVE;
  }

  int getRank(String word) {
    return ranks.get(word);
  }

  /** Returns the node with {@code word}, visible or deleted, and its ancestors; else no nodes. */
  List<Id> getWordPath(String word) {
    return paths.getOrDefault(word, List.of());
  }

  /** Returns {@code node} and its ancestors, upwards. */
  List<Id> getPath(Id node) {
    List<Id> path = new ArrayList<>();
    for (NodeView next = findNode(node); next != null; next = findNode(next.parent())) {
      path.add(next.id());
    }
    return path;
  }

  List<NodeView> listChildren(Id parent) {
    return nodes.values().stream().filter(node -> parent.equals(node.parent())).toList();
  }

  List<Id> listChildIds(Id parent) {
    return listChildren(parent).stream().map(NodeView::id).toList();
  }

  List<NodeView> listNodes(String type) {
    return nodes.values().stream().filter(node -> node.type().equals(type)).toList();
  }

  /** Returns the words of all sides of the text conflicts. */
  List<String> listSideWords() {
    return conflicts.stream()
        .filter(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_TEXT)
        .flatMap(conflict -> conflict.sides().stream())
        .filter(side -> side.value() != null)
        .flatMap(side -> splitWords(side.value().replace('\u2029', ' ')).stream())
        .toList();
  }

  /** Renders the visible tree as {@code name'text'(children)}, with {@code *} if retained. */
  String renderTree(Function<Id, String> names) {
    return renderNode(nodes.get(root), names);
  }

  private String renderNode(NodeView node, Function<Id, String> names) {
    List<NodeView> children = listChildren(node.id());
    return names.apply(node.id())
        + (node.label().isEmpty() ? "" : "=" + node.label())
        + (node.attributes().containsKey("condition") ? node.attributes().values() : "")
        + (node.state() == NodeState.RETAINED ? "*" : "")
        + (node.text().isEmpty() ? "" : "'" + node.text() + "'")
        + (children.isEmpty()
            ? ""
            : children.stream()
                .map(child -> renderNode(child, names))
                .collect(Collectors.joining(" ", "(", ")")));
  }

  NodeView findNode(Id id) {
    return nodes.containsKey(id) ? nodes.get(id) : deletedNodes.get(id);
  }

  private List<String> indexWords(NodeView node) {
    List<String> nodeWords = splitWords(node.text());
    List<Id> path = nodeWords.isEmpty() ? List.of() : getPath(node.id());
    nodeWords.forEach(word -> paths.put(word, path));
    return nodeWords;
  }
}
