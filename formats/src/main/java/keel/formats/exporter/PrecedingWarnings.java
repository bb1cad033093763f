package keel.formats.exporter;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;

/** Finds the warnings outside a subtree that apply to it. */
final class PrecedingWarnings {
  private final Presenter presenter;
  private final ManualTree tree;
  private final Set<Id> warnings = new LinkedHashSet<>();
  private final Set<Id> visited = new HashSet<>();

  private PrecedingWarnings(Presenter presenter) {
    this.presenter = presenter;
    tree = presenter.tree;
  }

  /**
   * Returns the warnings and cautions that the section has before {@code root}, outside other
   * procedures. A procedure that is printed alone must not lose them.
   */
  static List<Id> listWarnings(Presenter presenter, NodeView root) {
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
    return List.copyOf(finder.warnings);
  }

  /** A list or item of {@code ownType} is another procedure or step. */
  private void searchNodes(List<Id> nodes, String ownType) {
    for (Deque<Id> pending = new ArrayDeque<>(nodes); !pending.isEmpty(); ) {
      NodeView node = tree.getNode(pending.pop());
      Role role = presenter.findRole(node);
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
        warnings.add(node.id());
        continue;
      }
      addNotices(node);
      presenter.listFurtherReusedNodes(node).reversed().forEach(pending::push);
      tree.getChildren(node).reversed().forEach(pending::push);
      Optional.ofNullable(presenter.findReusedNode(node))
          .ifPresent(reused -> pending.push(reused.id()));
    }
  }

  private void addNotices(NodeView node) {
    for (Presentation.Notice notice : presenter.presentNode(node).notices()) {
      if (notice.role() != Role.NOTE && notice.link().node() != null) {
        warnings.add(notice.link().node());
      }
    }
  }
}
