package keel.formats.jsonl;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.exporter.ManualIndex;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.presentation.HullFilter;
import keel.formats.presentation.Markup;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Targets;
import keel.formats.xml.InlineContent;
import org.jspecify.annotations.Nullable;

/**
 * The lines of one hull. JSON Lines cannot spell out a reference, so it keeps an excluded node,
 * with its condition, if that holds a warning to retain or content that the kept nodes show by
 * reference.
 */
public final class HullSubset {
  private static final String HULL_ATTRIBUTE = "filteredForHull";

  private final Presenter presenter;
  private final HullFilter filter;
  private final Id root;
  private final Set<Id> keptNodes = new HashSet<>();
  private final Deque<Id> pendingRoots = new ArrayDeque<>();

  /** The nodes so far whose children get no line. */
  private final Set<Id> omittedParents = new HashSet<>();

  public HullSubset(ManualIndex index) {
    presenter = index.presenter;
    filter = presenter.hullFilter;
    root = index.ancestors.getFirst().id();
    DocumentView document = index.document;
    pendingRoots.add(root);
    while (!pendingRoots.isEmpty()) {
      document.walkSubtree(pendingRoots.remove(), (node, depth) -> visitNode(node, depth));
    }
  }

  /** Receives the nodes in preorder. Returns the content of the line of {@code node}, or null. */
  @Nullable NodeView filterNode(NodeView node) {
    if (node.id().equals(root)) {
      Map<String, String> attributes = new TreeMap<>(node.attributes());
      attributes.put(HULL_ATTRIBUTE, String.valueOf(filter.hull));
      return new NodeView(
          root,
          null,
          node.type(),
          node.label(),
          node.text(),
          attributes,
          node.marks(),
          node.state());
    }
    boolean hasParentLine = !omittedParents.contains(node.parent());
    if (hasParentLine && (!filter.isExcluded(node) || keptNodes.contains(node.id()))) {
      return node;
    }
    omittedParents.add(node.id());
    return hasParentLine && filter.needsNotice(node)
        ? new NodeView(
            node.id(),
            node.parent(),
            node.type(),
            "",
            filter.formatNotice(),
            Map.of(),
            List.of(),
            node.state())
        : null;
  }

  private boolean visitNode(NodeView node, int depth) {
    if (depth > 0 && filter.isExcluded(node)) {
      if (!PrecedingWarnings.listRetainedWarnings(presenter, node).isEmpty()) {
        keepPath(node);
      }
      return false;
    } else if (node.attributes().isEmpty() && node.marks().isEmpty()) {
      return true;
    }
    for (Presentation.Notice notice : presenter.presentNode(node).notices()) {
      keepPath(presenter.tree.findNode(notice.link().node()));
    }
    keepPath(presenter.findReusedNode(node));
    presenter.listFurtherReusedNodes(node).forEach(id -> keepPath(presenter.tree.getNode(id)));
    InlineContent.forEachElement(
        node, attributes -> keepTargets(new Markup("", attributes, node, true)));
    return true;
  }

  private void keepTargets(Markup element) {
    Targets targets = presenter.targets;
    keepPath(targets.findKeyDefinition(element, "keyref"));
    keepPath(targets.findKeyDefinition(element, "conkeyref"));
    Targets.Target reused = targets.findByUri(element, "conkeyref", "conref");
    keepPath(reused == null ? null : reused.node());
    Targets.Target linked = targets.findTarget(element);
    keepPath(
        linked != null && presenter.references.isQuotedIfExcluded(linked) ? linked.node() : null);
  }

  private void keepPath(@Nullable NodeView node) {
    for (NodeView step : node == null ? List.<NodeView>of() : presenter.tree.listPath(node)) {
      if (filter.isExcluded(step) && keptNodes.add(step.id())) {
        pendingRoots.add(step.id());
      }
    }
  }
}
