package keel.formats.exporter;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.Link;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.Warnings;

/** Finds the warnings outside a subtree that apply to it. */
public final class PrecedingWarnings {
  /**
   * Bounds the search. A node that is reused under more sets of conditions counts as unconditional.
   */
  private static final int MAX_ALTERNATIVE_COUNT = 16;

  private static final Set<String> DEFINITION_TYPES =
      Set.of("definitionListItem", "dlentry", "varlistentry");

  /** {@code conditions} are those of the nodes through which the search has reached it. */
  private record PendingNode(Id id, Presenter presenter, List<String> conditions) {}

  /** {@code alternatives} has the conditions around each occurrence of the warning. */
  public record Warning(Presenter presenter, Set<List<String>> alternatives) {
    /**
     * Returns the notice that states the conditions, or none if an occurrence has none. It quotes
     * the warning {@code id}, because a reference would repeat a notice inside that.
     */
    public List<Presentation.Notice> listConditionNotices(Id id) {
      if (alternatives.contains(List.of())) {
        return List.of();
      }
      NodeView node = presenter.tree.getNode(id);
      String summary = presenter.summarizeNode(node).text();
      String conditions =
          alternatives.stream()
              .map(each -> String.join("; ", each))
              .collect(Collectors.joining(". Or: "));
      return List.of(
          new Presentation.Notice(
              Role.NOTE, "About “" + summary + "”: " + conditions, Link.toNode(node)));
    }
  }

  private final Presenter presenter;
  private final ManualTree tree;
  private final Map<Id, Warning> warnings = new LinkedHashMap<>();
  private final Set<Id> ancestors = new HashSet<>();
  private final Map<Id, Set<List<String>>> visitedConditions = new HashMap<>();

  private PrecedingWarnings(Presenter presenter) {
    this.presenter = presenter;
    tree = presenter.tree;
  }

  /**
   * Returns the warnings before {@code root} that govern it, as {@link Warnings} defines that. Each
   * has the presenter for its key scope.
   */
  public static Map<Id, Warning> listWarnings(Presenter presenter, NodeView root) {
    ManualTree tree = presenter.tree;
    PrecedingWarnings finder = new PrecedingWarnings(presenter);
    List<NodeView> path = tree.listPath(root);
    path.forEach(node -> finder.ancestors.add(node.id()));
    for (int depth = 0; depth < path.size() - 1; depth++) {
      NodeView ancestor = path.get(depth);
      finder.addNotices(ancestor, List.of());
      NodeView reused = presenter.findReusedNode(ancestor);
      if (reused != null) {
        finder.searchNodes(tree.getChildren(reused), presenter.enterReuse(ancestor));
      }
      finder.searchNodes(listEarlierSiblings(tree, ancestor, path.get(depth + 1).id()), presenter);
    }
    return finder.warnings;
  }

  /** Returns the visible children of {@code parent} before {@code child}, which may be deleted. */
  private static List<Id> listEarlierSiblings(ManualTree tree, NodeView parent, Id child) {
    List<Id> siblings = tree.getChildren(parent);
    int index = siblings.indexOf(child);
    if (index >= 0 || siblings.isEmpty()) {
      return siblings.subList(0, Math.max(0, index));
    }
    return tree.getDocument().getAllChildren(parent.id()).stream()
        .takeWhile(id -> !id.equals(child))
        .filter(new HashSet<>(siblings)::contains)
        .toList();
  }

  /**
   * Returns the warnings in {@code excluded}, a subtree that a hull filter excludes, that govern
   * the content after it.
   */
  public static Map<Id, Warning> listRetainedWarnings(Presenter presenter, NodeView excluded) {
    PrecedingWarnings finder = new PrecedingWarnings(presenter);
    finder.searchNodes(List.of(excluded.id()), presenter);
    return finder.warnings;
  }

  private void searchNodes(List<Id> nodes, Presenter nodePresenter) {
    Deque<PendingNode> pending = new ArrayDeque<>();
    pushNodes(pending, nodes, nodePresenter, List.of());
    while (!pending.isEmpty()) {
      PendingNode next = pending.pop();
      NodeView node = tree.getNode(next.id);
      Set<List<String>> visited =
          visitedConditions.computeIfAbsent(node.id(), _ -> new HashSet<>());
      List<String> outerConditions =
          visited.size() < MAX_ALTERNATIVE_COUNT ? next.conditions : List.of();
      if (next.presenter.warnings.endsScope(node)
          || !presenter.isPrintedContent(node)
          || ancestors.contains(node.id())
          || !visited.add(outerConditions)) {
        continue;
      }
      if (next.presenter.warnings.isWarning(node)) {
        addWarning(node.id(), next.presenter, outerConditions);
        continue;
      }
      List<String> conditions =
          Stream.concat(
                  Stream.concat(outerConditions.stream(), describeEntry(node, next.presenter)),
                  next.presenter.listConditionNotices(node).stream().map(Presentation.Notice::text))
              .distinct()
              .toList();
      addNotices(node, conditions);
      Presenter reusePresenter = next.presenter.enterReuse(node);
      pushNodes(pending, next.presenter.listFurtherReusedNodes(node), reusePresenter, conditions);
      pushNodes(pending, tree.getChildren(node), next.presenter, conditions);
      NodeView reused = next.presenter.findReusedNode(node);
      if (reused != null) {
        pending.push(new PendingNode(reused.id(), reusePresenter, conditions));
      }
    }
  }

  /** A warning in a row or under a term applies to that one, which its first child names. */
  private Stream<String> describeEntry(NodeView node, Presenter nodePresenter) {
    boolean isRow = Role.fromType(node.type()) == Role.ROW;
    if (!isRow && !DEFINITION_TYPES.contains(node.type())) {
      return Stream.of();
    }
    return tree.getChildren(node).stream()
        .limit(1)
        .map(id -> nodePresenter.summarizeNode(tree.getNode(id)).text())
        .filter(name -> !name.isEmpty())
        .map(name -> (isRow ? "In the row “" : "Under “") + name + "”");
  }

  private static void pushNodes(
      Deque<PendingNode> pending, List<Id> ids, Presenter presenter, List<String> conditions) {
    ids.reversed().forEach(id -> pending.push(new PendingNode(id, presenter, conditions)));
  }

  private void addWarning(Id id, Presenter warningPresenter, List<String> conditions) {
    warnings
        .computeIfAbsent(id, _ -> new Warning(warningPresenter, new LinkedHashSet<>()))
        .alternatives
        .add(conditions);
  }

  private void addNotices(NodeView node, List<String> conditions) {
    for (Presentation.Notice notice : presenter.presentNode(node).notices()) {
      if (notice.role() != Role.NOTE && notice.link().node() != null) {
        addWarning(notice.link().node(), presenter, conditions);
      }
    }
  }
}
