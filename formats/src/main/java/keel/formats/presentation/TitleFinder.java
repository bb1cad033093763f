package keel.formats.presentation;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;
import org.jspecify.annotations.Nullable;

/** Finds the nodes that hold the title of a node. */
final class TitleFinder {
  /** Outside an import, a title node is looked for only up to the first block of content. */
  private static final Set<Role> LEADING_ROLES = Set.of(Role.COMMENT, Role.HIDDEN);

  private final ManualTree tree;

  TitleFinder(ManualTree tree) {
    this.tree = tree;
  }

  /** A DITA map entry and its topic share one title: the entry's label if it has one. */
  NodeView findLabelNode(NodeView node) {
    NodeView entry =
        tree.isReferencedTopic(node) ? tree.getNode(Objects.requireNonNull(node.parent())) : node;
    return entry.label().isEmpty()
        ? Objects.requireNonNullElse(tree.findTopic(entry), entry)
        : entry;
  }

  boolean hasTitle(NodeView node) {
    return !node.label().isEmpty() || findTitleNode(node) != null || findCaption(node) != null;
  }

  /** Returns the {@code caption} that is the title of a table in the HTML model. */
  @Nullable NodeView findCaption(NodeView node) {
    List<Id> children = node.type().equals("table") ? tree.getChildren(node) : List.of();
    return !children.isEmpty() && tree.getType(children.getFirst()).equals("caption")
        ? tree.getNode(children.getFirst())
        : null;
  }

  /** Returns the descendant that has the markup of the label of {@code node}. */
  @Nullable NodeView findTitleNode(NodeView node) {
    return Titles.isWrapper(node.type()) ? null : findTitleNode(node, 0);
  }

  private @Nullable NodeView findTitleNode(NodeView parent, int wrapperDepth) {
    boolean readsAll = wrapperDepth > 0 || tree.getOrigin(parent).vocabulary() != null;
    for (Id child : tree.getChildren(parent)) {
      String type = tree.getType(child);
      if (Titles.isTitle(type) && tree.getNode(child).attributes().containsKey(Reserved.LABEL)) {
        return tree.getNode(child);
      } else if (Titles.isWrapper(type) && wrapperDepth < Titles.MAX_WRAPPER_DEPTH) {
        NodeView title = findTitleNode(tree.getNode(child), wrapperDepth + 1);
        if (title != null) {
          return title;
        }
      } else if (readsAll
          ? Role.fromType(type) == Role.ROW
          : !LEADING_ROLES.contains(Role.fromType(type))) {
        break;
      }
    }
    return null;
  }
}
