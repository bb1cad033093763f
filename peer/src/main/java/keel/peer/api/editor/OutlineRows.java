package keel.peer.api.editor;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.xml.Titles;

/**
 * Decides which nodes are rows of the outline. Comments and hidden nodes are not. Nor is the topic
 * in a DITA map entry, or the body of a topic or module: their children are rows in their stead.
 */
final class OutlineRows {
  /** Outside an import, a longer child list is taken to hold only rows, which spares reading it. */
  private static final int MAX_FILTERED_COUNT = 1000;

  private final Presenter presenter;
  private final ManualTree tree;

  OutlineRows(Presenter presenter) {
    this.presenter = presenter;
    tree = presenter.tree;
  }

  boolean hasRow(NodeView node) {
    Role role = presenter.findRole(node);
    return role != Role.COMMENT
        && role != Role.HIDDEN
        && !tree.isTransparent(node)
        && !(Titles.isWrapper(node.type()) && presenter.summarizeNode(node).text().isEmpty());
  }

  /** Returns the first {@code limit} rows directly below that of {@code parent}. */
  List<Id> listChildRows(NodeView parent, int limit) {
    List<Id> children = tree.getChildren(parent);
    if (children.size() > MAX_FILTERED_COUNT && tree.getOrigin(parent).vocabulary() == null) {
      return children.subList(0, Math.min(limit, children.size()));
    }
    List<Id> rows = new ArrayList<>();
    Deque<Iterator<Id>> pending = new ArrayDeque<>(List.of(children.iterator()));
    while (!pending.isEmpty() && rows.size() < limit) {
      if (!pending.getFirst().hasNext()) {
        pending.pop();
        continue;
      }
      Id child = pending.getFirst().next();
      String type = tree.getType(child);
      Role role = tree.isSectionType(parent, type) ? Role.SECTION : Role.fromType(type);
      if (role == Role.OTHER
          ? hasRow(tree.getNode(child))
          : role != Role.COMMENT && role != Role.HIDDEN) {
        rows.add(child);
      } else if (role == Role.OTHER && tree.isTransparent(tree.getNode(child))) {
        pending.push(tree.getChildren(tree.getNode(child)).iterator());
      }
    }
    return rows;
  }
}
