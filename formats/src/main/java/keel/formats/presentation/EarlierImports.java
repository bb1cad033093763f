package keel.formats.presentation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;
import org.jspecify.annotations.Nullable;

/** Finds the content whose meaning an import by an earlier release has not recorded. */
final class EarlierImports {
  private static final int MAX_REMOVED_ID_COUNT = 32;

  private final Presenter presenter;
  private final ManualTree tree;
  private final Map<Id, Set<Id>> importedNodesByModule = new HashMap<>();

  EarlierImports(Presenter presenter, ManualTree tree) {
    this.presenter = presenter;
    this.tree = tree;
  }

  /**
   * Returns whether {@code node} was inserted into an S1000D module after its import, without a
   * scope. It may then be a copy from any module.
   */
  boolean mayBeUnboundCopy(NodeView node) {
    return !hasInitialScope(node)
        && tree.listPath(node).stream().anyMatch(step -> step.type().equals("dmodule"))
        && !isImportedWithModule(node);
  }

  private boolean hasInitialScope(NodeView node) {
    return node.attributes().containsKey(Reserved.SCOPE)
        && !tree.getDocument().isAttributeEdited(node.id(), Reserved.SCOPE);
  }

  private boolean isImportedWithModule(NodeView node) {
    NodeView module = node;
    while (module != null && !module.type().equals("dmodule")) {
      module = tree.findNode(tree.getDocument().findInitialParent(module.id()));
    }
    return module != null
        && importedNodesByModule
            .computeIfAbsent(module.id(), this::listImportedNodes)
            .contains(node.id());
  }

  /** An import assigns consecutive counters to each node and its label, attributes and marks. */
  private Set<Id> listImportedNodes(Id module) {
    Set<Id> ids = new HashSet<>();
    NodeView node = tree.getNode(module);
    do {
      ids.add(node.id());
      node = findNextNode(node);
    } while (node != null && ids.contains(tree.getDocument().findInitialParent(node.id())));
    return ids;
  }

  /** Edits may have removed up to {@link #MAX_REMOVED_ID_COUNT} attributes and marks. */
  private @Nullable NodeView findNextNode(NodeView node) {
    int maxOffset = node.attributes().size() + node.marks().size() + MAX_REMOVED_ID_COUNT;
    NodeView next = null;
    for (int offset = 1; next == null && offset <= maxOffset; offset++) {
      next = tree.findNode(new Id(node.id().site(), node.id().counter() + offset));
    }
    return next;
  }

  /** Returns a notice if the DITA map entry {@code node} prints more than the topic it names. */
  List<Presentation.Notice> listSelectionNotices(NodeView node) {
    NodeView root = hasInitialScope(node) || !tree.isMapEntry(node) ? null : tree.findTopic(node);
    if (root == null
        || !(node.attributes().containsKey("keyref")
            || node.attributes().getOrDefault("href", "").contains("#"))) {
      return List.of();
    }
    Targets.Target named =
        presenter.targets.findTarget(new Markup(node.type(), node.attributes(), node, true));
    List<NodeView> path = named == null ? List.of() : tree.listPath(named.node());
    if (named == null || !path.contains(root)) {
      return List.of();
    }
    List<String> summaries = new ArrayList<>();
    for (NodeView ancestor : path.subList(path.indexOf(root), path.size() - 1)) {
      tree.getChildren(ancestor).stream()
          .map(tree::getNode)
          .filter(child -> !path.contains(child) && !child.type().startsWith("#"))
          .filter(child -> !Titles.isTitle(child.type()) && presenter.isPrintedContent(child))
          .map(child -> presenter.summarizeNode(child).text())
          .filter(summary -> !summary.isEmpty())
          .forEach(summary -> summaries.add("“" + summary + "”"));
    }
    return summaries.isEmpty()
        ? List.of()
        : List.of(
            new Presentation.Notice(
                Role.NOTE,
                "The map names only “%s”. The rest of its file is printed too, and may not apply: %s"
                    .formatted(presenter.formatTitle(named.node()), String.join(", ", summaries)),
                Link.toNode(named.node())));
  }
}
