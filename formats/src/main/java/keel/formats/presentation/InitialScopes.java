package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.view.CachingView;
import keel.formats.xml.Reserved;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link SourceScope} of content that an earlier release imported and moved, and that
 * therefore states none, from the parents that the import gave it.
 */
final class InitialScopes {
  /**
   * A node's path at the time of its import.
   *
   * @param isChanged whether a move or split has changed it since
   * @param firstMoveCounter that of the first move on it by the importing site. A node with a
   *     higher counter was created at the new position
   */
  private record ImportedPath(Origin origin, boolean isChanged, int firstMoveCounter) {
    static final ImportedPath NONE = new ImportedPath(Origin.NONE, false, Integer.MAX_VALUE);
  }

  private final ManualTree tree;
  private final CachingView document;
  private final Map<Id, ImportedPath> paths = ManualTree.createCache();

  InitialScopes(ManualTree tree, CachingView document) {
    this.tree = tree;
    this.document = document;
  }

  /** Returns the origin of {@code node}, whose parent has {@code parentOrigin}. */
  Origin enterNode(Origin parentOrigin, NodeView node) {
    Origin origin = parentOrigin.enterNode(node);
    if (node.attributes().containsKey(Reserved.SCOPE)
        || SourceScope.listUnboundTypes(node).isEmpty()) {
      return origin;
    }
    ImportedPath path = findPath(node);
    SourceScope scope = path.origin.source();
    return path.isChanged
            && node.id().counter() < path.firstMoveCounter
            && !scope.equals(origin.source())
        ? parentOrigin.enterNode(replaceScope(node, scope.formatAttribute()))
        : origin;
  }

  private ImportedPath findPath(NodeView node) {
    Deque<NodeView> steps = new ArrayDeque<>();
    NodeView step = node;
    while (step != null && step.id().site() == node.id().site() && !paths.containsKey(step.id())) {
      steps.push(step);
      step = isImportRoot(step) ? null : tree.findNode(document.findInitialParent(step.id()));
    }
    Id parent = step != null && step.id().site() == node.id().site() ? step.id() : null;
    ImportedPath path = paths.getOrDefault(parent, ImportedPath.NONE);
    for (NodeView child : steps) {
      if (isImportRoot(child) && !child.attributes().containsKey(Reserved.SCOPE)) {
        path = new ImportedPath(Origin.NONE.enterNode(child), false, Integer.MAX_VALUE);
      } else if (!path.equals(ImportedPath.NONE)) {
        Id move = document.findMove(child.id());
        path =
            new ImportedPath(
                path.origin.enterNode(replaceScope(child, null)),
                path.isChanged || !Objects.equals(parent, child.parent()),
                move != null && move.site() == child.id().site()
                    ? Math.min(move.counter(), path.firstMoveCounter)
                    : path.firstMoveCounter);
      }
      paths.put(child.id(), path);
      parent = child.id();
    }
    return path;
  }

  private static boolean isImportRoot(NodeView node) {
    return node.attributes().containsKey(Reserved.VOCABULARY);
  }

  private static NodeView replaceScope(NodeView node, @Nullable String scope) {
    Map<String, String> attributes = new TreeMap<>(node.attributes());
    attributes.compute(Reserved.SCOPE, (_, _) -> scope);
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
}
