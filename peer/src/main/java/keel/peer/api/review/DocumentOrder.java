package keel.peer.api.review;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;

/**
 * Orders nodes as the manual shows them. A deleted node precedes its visible siblings. Used by one
 * thread.
 */
final class DocumentOrder implements Comparator<Id> {
  private final ManualTree tree;
  private final Map<Id, int[]> paths = new HashMap<>();
  private final Map<Id, Map<Id, Integer>> indexesByParent = new HashMap<>();

  DocumentOrder(ManualTree tree) {
    this.tree = tree;
  }

  @Override
  public int compare(Id first, Id second) {
    return Arrays.compare(getPath(first), getPath(second));
  }

  private int[] getPath(Id id) {
    return paths.computeIfAbsent(
        id, _ -> tree.listPath(tree.getNode(id)).stream().mapToInt(this::findIndex).toArray());
  }

  private int findIndex(NodeView node) {
    return node.parent() == null
        ? 0
        : indexesByParent
            .computeIfAbsent(node.parent(), this::indexChildren)
            .getOrDefault(node.id(), -1);
  }

  private Map<Id, Integer> indexChildren(Id parent) {
    Map<Id, Integer> indexes = new HashMap<>();
    tree.getChildren(tree.getNode(parent)).forEach(child -> indexes.put(child, indexes.size()));
    return indexes;
  }
}
