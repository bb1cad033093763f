package keel.formats.presentation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.DocumentView;
import keel.core.NodeView;
import keel.core.Operation;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;

/**
 * Keeps the {@link SourceScope} of moved content that does not state it, as all that an earlier
 * release imported.
 */
public final class MovedScopes {
  private MovedScopes() {}

  /**
   * Returns {@code operations}, and a scope for each subtree that one of them moves out of its own.
   * Content that leaves its topic is no longer {@link Reserved#UNSELECTED}.
   */
  public static List<Operation> bindMovedNodes(DocumentView document, List<Operation> operations) {
    if (operations.stream().noneMatch(Operation.Move.class::isInstance)) {
      return operations;
    }
    ManualTree tree = new ManualTree(document);
    List<Operation> result = new ArrayList<>(operations);
    for (Operation operation : operations) {
      if (operation instanceof Operation.Move move) {
        NodeView node = tree.findNode(move.node());
        NodeView parent = tree.findNode(move.parent());
        if (node != null
            && node.attributes().containsKey(Reserved.UNSELECTED)
            && !move.parent().equals(node.parent())) {
          result.add(new Operation.SetAttribute(node.id(), Reserved.UNSELECTED, null));
        }
        if (node != null && parent != null && losesScope(tree, node, parent)) {
          result.add(
              new Operation.SetAttribute(
                  node.id(), Reserved.SCOPE, tree.getOrigin(node).source().formatAttribute()));
        }
      }
    }
    return result;
  }

  private static boolean losesScope(ManualTree tree, NodeView root, NodeView newParent) {
    SourceScope scope = tree.getOrigin(root).source();
    SourceScope newScope = tree.getOrigin(newParent).enterNode(root).source();
    if (scope.vocabulary() == null || scope.equals(newScope)) {
      return false;
    }
    List<Map<String, String>> unbound = new ArrayList<>();
    tree.walkNodes(
        root,
        node -> {
          if (node.attributes().containsKey(Reserved.SCOPE)) {
            return false;
          }
          InlineContent.forEachElement(
              node,
              attributes -> {
                boolean changesVocabulary =
                    !attributes.isEmpty() && scope.vocabulary() != newScope.vocabulary();
                if ((changesVocabulary || SourceScope.dependsOnScope(attributes))
                    && !attributes.containsKey(Reserved.SCOPE)) {
                  unbound.add(attributes);
                }
              });
          return unbound.isEmpty();
        });
    return !unbound.isEmpty();
  }
}
