package keel.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import org.jspecify.annotations.Nullable;

/**
 * A valid tree, as a client read it node by node.
 *
 * @param nodes in document order
 */
record TreeView(List<NodeView> nodes, Map<Id, NodeView> nodesById) {
  /** Reads the tree, and checks that it is one (P4). */
  static TreeView read(DocumentView document) {
    TreeView view = new TreeView(new ArrayList<>(), new HashMap<>());
    ArrayDeque<NodeView> stack = new ArrayDeque<>();
    stack.push(document.getNode(document.getRootId()));
    int visibleCount = 0;
    while (!stack.isEmpty()) {
      NodeView node = stack.pop();
      view.nodes.add(node);
      if (view.nodesById.put(node.id(), node) != null) {
        throw new Violation("P4", "node " + node.id() + " is reachable twice");
      }
      visibleCount += node.state().isVisible() ? 1 : 0;
      List<Id> children = document.getAllChildren(node.id());
      boolean hasVisibleChild = false;
      for (Id id : children.reversed()) {
        NodeView child = document.getNode(id);
        if (!node.id().equals(child.parent())) {
          throw new Violation("P4", id + " is under " + node.id() + ", not " + child.parent());
        }
        hasVisibleChild |= child.state().isVisible();
        stack.push(child);
      }
      if (node.state() != NodeState.LIVE && hasVisibleChild != node.state().isVisible()) {
        throw new Violation(
            "P4", node.id() + " is " + node.state() + ", hasVisibleChild=" + hasVisibleChild);
      }
    }
    if (visibleCount != document.getNodeCount()) {
      throw new Violation(
          "P4", visibleCount + " nodes are reachable, but nodeCount=" + document.getNodeCount());
    }
    return view;
  }

  boolean isVisible(Id id) {
    NodeView node = nodesById.get(id);
    return node != null && node.state().isVisible();
  }

  boolean isLive(Id id) {
    NodeView node = nodesById.get(id);
    return node != null && node.state() == NodeState.LIVE;
  }

  @Nullable Id findParent(Id id) {
    NodeView node = nodesById.get(id);
    return node == null ? null : node.parent();
  }

  boolean isAncestorOrSelf(Id ancestor, Id node) {
    for (Id id = node; id != null; id = findParent(id)) {
      if (id.equals(ancestor)) {
        return true;
      }
    }
    return false;
  }

  List<NodeView> listVisibleNodes() {
    return nodes.stream().filter(node -> node.state().isVisible()).toList();
  }

  boolean isEquivalent(TreeView other) {
    return nodes.equals(other.nodes);
  }
}
