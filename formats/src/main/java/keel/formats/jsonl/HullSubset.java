package keel.formats.jsonl;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.exporter.ManualIndex;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.presentation.HullFilter;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Markup;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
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

  /** The nodes so far whose children get no line, or only a placeholder. */
  private final Set<Id> omittedParents = new HashSet<>();

  // The nodes of the current excluded subtree that have yet to get a placeholder.
  private final Set<Id> countedBlocks = new HashSet<>();
  private final Set<Id> countedItems = new HashSet<>();
  private final Set<Id> placeholderAncestors = new HashSet<>();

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
      return addAttribute(node, HULL_ATTRIBUTE, String.valueOf(filter.hull));
    }
    boolean hasParentLine = !omittedParents.contains(node.parent());
    if (hasParentLine && (!filter.isExcluded(node) || keptNodes.contains(node.id()))) {
      return stateStartNumber(node);
    }
    omittedParents.add(node.id());
    if (hasParentLine) {
      selectPlaceholders(node);
    }
    boolean hasNotice =
        (hasParentLine && filter.needsNotice(node)) || countedItems.remove(node.id());
    boolean isCounted = countedBlocks.remove(node.id());
    if (!placeholderAncestors.remove(node.id()) && !hasNotice && !isCounted) {
      return null;
    }
    Map<String, String> attributes = new TreeMap<>(node.attributes());
    attributes.keySet().retainAll(Set.of("override", "processing-role"));
    return new NodeView(
        node.id(),
        node.parent(),
        selectPlaceholderType(node),
        isCounted ? filter.formatNotice() : "",
        hasNotice ? filter.formatNotice() : "",
        attributes,
        List.of(),
        node.state());
  }

  /** Returns whether the latest line, that of {@code node}, only stands for it. */
  boolean isPlaceholder(NodeView node) {
    return omittedParents.contains(node.id());
  }

  /** A reader counts the lines, so each node that later numbers count needs one. */
  private void selectPlaceholders(NodeView excluded) {
    List<NodeView> blocks = presenter.listCountedBlocks(excluded);
    List<NodeView> items = presenter.listContinuedItems(excluded);
    blocks.forEach(block -> countedBlocks.add(block.id()));
    items.forEach(item -> countedItems.add(item.id()));
    Stream.concat(blocks.stream(), items.stream())
        .flatMap(
            node ->
                presenter.tree.listPath(node).stream()
                    .dropWhile(step -> !step.id().equals(excluded.id())))
        .forEach(step -> placeholderAncestors.add(step.id()));
  }

  /** The attributes of a DITA topic or map entry decide whether it is a section. */
  private String selectPlaceholderType(NodeView node) {
    ManualTree tree = presenter.tree;
    if (!tree.isSection(node)) {
      return tree.isMapEntry(node) || tree.isReferencedTopic(node) ? "topicgroup" : node.type();
    }
    return ManualTree.hasSectionType(node)
        ? node.type()
        : tree.isMapEntry(node) ? "topichead" : "section";
  }

  /** The list that {@code node} continues may be omitted. */
  private NodeView stateStartNumber(NodeView node) {
    NodeView item =
        node.attributes().containsKey("continuation")
            ? presenter.tree.findChild(node, type -> Role.fromType(type) == Role.ITEM)
            : null;
    Integer ordinal = item == null ? null : presenter.findContinuedOrdinal(item);
    return ordinal == null ? node : addAttribute(node, "startingnumber", ordinal.toString());
  }

  private static NodeView addAttribute(NodeView node, String name, String value) {
    Map<String, String> attributes = new TreeMap<>(node.attributes());
    attributes.put(name, value);
    return new NodeView(
        node.id(),
        node.parent(),
        node.type(),
        node.label(),
        node.text(),
        attributes,
        node.marks(),
        node.state());
  }

  private boolean visitNode(NodeView node, int depth) {
    if (depth > 0 && filter.isExcluded(node)) {
      // One line cannot stand for the numbers of a reused range.
      if (!PrecedingWarnings.listRetainedWarnings(presenter, node).isEmpty()
          || Stream.concat(Stream.of(node), presenter.listContinuedItems(node).stream())
              .anyMatch(item -> presenter.countItems(item) > 1)) {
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
