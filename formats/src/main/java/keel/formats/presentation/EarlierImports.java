package keel.formats.presentation;

import java.util.ArrayList;
import java.util.List;
import keel.core.NodeView;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;

/** Finds the content whose meaning an import by an earlier release has not recorded. */
final class EarlierImports {
  private final Presenter presenter;
  private final ManualTree tree;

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
    NodeView step = node;
    while (step != null && !step.type().equals("dmodule")) {
      step =
          tree.getDocument().isCreatedWithParent(step.id())
              ? tree.findNode(tree.getDocument().findInitialParent(step.id()))
              : null;
    }
    return step != null;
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
