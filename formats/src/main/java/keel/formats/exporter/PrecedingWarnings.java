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
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.Link;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import org.jspecify.annotations.Nullable;

/** Finds the warnings outside a subtree that apply to it. */
public final class PrecedingWarnings {
  /**
   * Bounds the search. A node that is reused under more sets of conditions counts as unconditional.
   */
  private static final int MAX_ALTERNATIVE_COUNT = 16;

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

  private final BiPredicate<NodeView, Role> isWarning;

  private PrecedingWarnings(Presenter presenter, BiPredicate<NodeView, Role> isWarning) {
    this.isWarning = isWarning;
    this.presenter = presenter;
    tree = presenter.tree;
  }

  /**
   * Returns the warnings, cautions and important notes that the enclosing sections have before
   * {@code root}, outside other procedures and sections. A procedure that is printed alone must not
   * lose them. Each has the presenter for its key scope.
   */
  static Map<Id, Warning> listWarnings(Presenter presenter, NodeView root) {
    return listWarnings(
        presenter,
        root,
        presenter.findRole(root) == Role.SECTION ? presenter.tree.findSection(root).id() : null);
  }

  /**
   * As {@link #listWarnings(Presenter, NodeView)}, for the warnings before {@code root} in its
   * ancestor {@code scope}, or in the whole manual if {@code scope} is null.
   */
  public static Map<Id, Warning> listWarnings(
      Presenter presenter, NodeView root, @Nullable Id scope) {
    ManualTree tree = presenter.tree;
    PrecedingWarnings finder =
        new PrecedingWarnings(presenter, (node, role) -> role.isWarning(node));
    List<NodeView> path = tree.listPath(root);
    path.forEach(node -> finder.ancestors.add(node.id()));
    int firstDepth = scope == null ? 0 : path.stream().map(NodeView::id).toList().indexOf(scope);
    for (int depth = firstDepth; depth < path.size() - 1; depth++) {
      finder.addNotices(path.get(depth), List.of());
      List<Id> siblings = tree.getChildren(path.get(depth));
      // A list or item of this type is another procedure or step.
      String ownType = path.get(depth + 1).type();
      finder.searchNodes(
          siblings.subList(0, siblings.indexOf(path.get(depth + 1).id())),
          (node, role) ->
              (role == Role.STEPS || role == Role.ITEM)
                  && (node.type().equals(ownType)
                      || node.type().matches("(?i).*(procedure|steps?)")));
    }
    return finder.warnings;
  }

  /**
   * Returns the warnings in {@code excluded}, a subtree that a hull filter excludes, that can apply
   * to the content after it: all but those of a whole section or procedure.
   */
  public static Map<Id, Warning> listRetainedWarnings(Presenter presenter, NodeView excluded) {
    PrecedingWarnings finder =
        new PrecedingWarnings(
            presenter,
            (node, role) -> role.isWarning(node) || presenter.hullFilter.isWarning(node));
    finder.searchNodes(
        List.of(excluded.id()),
        (node, role) ->
            role == Role.STEPS
                && node.type().matches("(?i).*procedure|steps")
                && presenter.tree.listPath(node).stream()
                    .noneMatch(step -> Role.fromType(step.type()) == Role.ITEM));
    return finder.warnings;
  }

  /** Enters no section, and no node that {@code isProcedure} accepts with its role. */
  private void searchNodes(List<Id> nodes, BiPredicate<NodeView, Role> isProcedure) {
    Deque<PendingNode> pending = new ArrayDeque<>();
    pushNodes(pending, nodes, presenter, List.of());
    while (!pending.isEmpty()) {
      PendingNode next = pending.pop();
      NodeView node = tree.getNode(next.id);
      Role role = next.presenter.findRole(node);
      Set<List<String>> visited =
          visitedConditions.computeIfAbsent(node.id(), _ -> new HashSet<>());
      List<String> outerConditions =
          visited.size() < MAX_ALTERNATIVE_COUNT ? next.conditions : List.of();
      if (isProcedure.test(node, role)
          || (role == Role.SECTION && !tree.isReferencedTopic(node))
          || !presenter.isPrintedContent(node)
          || ancestors.contains(node.id())
          || !visited.add(outerConditions)) {
        continue;
      }
      if (isWarning.test(node, role)) {
        addWarning(node.id(), next.presenter, outerConditions);
        continue;
      }
      List<String> conditions =
          Stream.concat(
                  outerConditions.stream(),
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
