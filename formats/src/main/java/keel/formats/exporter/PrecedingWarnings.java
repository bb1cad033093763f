package keel.formats.exporter;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;

/** Finds the warnings outside a subtree that apply to it. */
final class PrecedingWarnings {
  private record PendingNode(Id id, Presenter presenter) {}

  private final Presenter presenter;
  private final ManualTree tree;
  private final Map<Id, Presenter> warnings = new LinkedHashMap<>();
  private final Set<Id> visited = new HashSet<>();

  private PrecedingWarnings(Presenter presenter) {
    this.presenter = presenter;
    tree = presenter.tree;
  }

  /**
   * Returns the warnings and cautions that the section has before {@code root}, outside other
   * procedures. A procedure that is printed alone must not lose them. Each has the presenter for
   * its key scope.
   */
  static Map<Id, Presenter> listWarnings(Presenter presenter, NodeView root) {
    ManualTree tree = presenter.tree;
    PrecedingWarnings finder = new PrecedingWarnings(presenter);
    List<NodeView> path = tree.listPath(root);
    path.forEach(node -> finder.visited.add(node.id()));
    for (int depth = path.indexOf(tree.findSection(path.getLast()));
        depth < path.size() - 1;
        depth++) {
      finder.addNotices(path.get(depth));
      List<Id> siblings = tree.getChildren(path.get(depth));
      finder.searchNodes(
          siblings.subList(0, siblings.indexOf(path.get(depth + 1).id())),
          path.get(depth + 1).type());
    }
    return finder.warnings;
  }

  /** A list or item of {@code ownType} is another procedure or step. */
  private void searchNodes(List<Id> nodes, String ownType) {
    Deque<PendingNode> pending = new ArrayDeque<>();
    pushNodes(pending, nodes, presenter);
    while (!pending.isEmpty()) {
      PendingNode next = pending.pop();
      NodeView node = tree.getNode(next.id);
      Role role = next.presenter.findRole(node);
      boolean isProcedure =
          (role == Role.STEPS || role == Role.ITEM)
              && (node.type().equals(ownType) || node.type().matches("(?i).*(procedure|steps?)"));
      if (isProcedure
          || role == Role.SECTION
          || !presenter.isPrintedContent(node)
          || !visited.add(node.id())) {
        continue;
      }
      if (role == Role.WARNING || role == Role.CAUTION) {
        warnings.putIfAbsent(node.id(), next.presenter);
        continue;
      }
      addNotices(node);
      Presenter reusePresenter = next.presenter.enterReuse(node);
      pushNodes(pending, next.presenter.listFurtherReusedNodes(node), reusePresenter);
      pushNodes(pending, tree.getChildren(node), next.presenter);
      NodeView reused = next.presenter.findReusedNode(node);
      if (reused != null) {
        pending.push(new PendingNode(reused.id(), reusePresenter));
      }
    }
  }

  private static void pushNodes(Deque<PendingNode> pending, List<Id> ids, Presenter presenter) {
    ids.reversed().forEach(id -> pending.push(new PendingNode(id, presenter)));
  }

  private void addNotices(NodeView node) {
    for (Presentation.Notice notice : presenter.presentNode(node).notices()) {
      if (notice.role() != Role.NOTE && notice.link().node() != null) {
        warnings.putIfAbsent(notice.link().node(), presenter);
      }
    }
  }
}
